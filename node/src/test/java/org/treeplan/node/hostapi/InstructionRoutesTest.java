package org.treeplan.node.hostapi;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.treeplan.core.calendar.DeliveryDay;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.node.config.AgentConfig;
import org.treeplan.node.config.ClusterConfig;
import org.treeplan.node.config.Endpoint;
import org.treeplan.node.config.HostConfig;
import org.treeplan.node.http.Json;
import org.treeplan.node.http.TestServer;
import org.treeplan.node.plans.PlanStore;
import org.treeplan.node.plans.RoundFiles;
import org.treeplan.protocol.host.KnownRound;

/** Follows one home's car through the routes, with a real plan store and scripted rounds. */
class InstructionRoutesTest {
  private static final ZoneId ZONE = ZoneId.of("Europe/Amsterdam");
  private static final DeliveryDay TODAY =
      new DeliveryDay(LocalDate.parse("2027-02-02"), ZONE, 900);
  private static final DeliveryDay TOMORROW = new DeliveryDay(TODAY.date().plusDays(1), ZONE, 900);
  private static final AgentConfig AGENT =
      new AgentConfig("a", 0, new byte[32], "a-token", 100_000, 32, false);
  private static final int CAR_WATTS = 4000;

  private final HostApiTest.ScriptedHost host = new HostApiTest.ScriptedHost();
  private final TestRounds ledger = new TestRounds(AGENT, TODAY);
  @TempDir Path directory;
  private Instant now;
  private PlanStore store;
  private RoundFiles rounds;
  private TestServer server;

  @BeforeEach
  void startServer() throws IOException {
    Endpoint unused = Endpoint.createLoopback(1);
    var cluster =
        new ClusterConfig(List.of(new ClusterConfig.Replica(unused, unused, unused)), ZONE, 900);
    store = new PlanStore(directory.resolve("plans"));
    rounds = new RoundFiles(directory.resolve("rounds"));
    server =
        new TestServer(
            new HostApi(
                new HostConfig(1, 0, "home", cluster, null, unused, "host-token", List.of(AGENT)),
                host,
                store,
                rounds,
                new SignInRoute("", directory, directory)));
    setHour(-10);
  }

  @AfterEach
  void stopServer() {
    server.close();
  }

  @Test
  void aLongPlanHasTheClustersSlotsBeforeAnyResult() throws IOException {
    putPlans(TODAY, -1, 19);

    JsonNode instruction = getInstruction(TODAY);

    assertThat(instruction.get("duration").asText()).isEqualTo("PT36H");
    assertThat(instruction.get("slot_seconds").asInt()).isEqualTo(900);
    assertThat(listScheduledHours()).containsExactly(19);
  }

  @Test
  void undoingAnOptOutRestoresAllCandidatesAndTheConfirmedPlan() throws IOException {
    putPlans(TODAY, -1, 18, 2, 14, 20, 22, 26);
    commitPlan(1);
    setHour(12);
    JsonNode plans = sendRequest("GET", "plans/" + TODAY.date(), "");
    JsonNode confirmed = getInstruction(TODAY);

    assertThat(sendRequest("PUT", "opt-out/" + TODAY.date(), "").get("plan_count").asInt())
        .isEqualTo(1);
    assertThat(getInstruction(TODAY).get("id")).isEqualTo(confirmed.get("id"));
    assertThat(getInstruction(TODAY).get("default").asBoolean()).isFalse();
    stopServer();
    startServer();
    setHour(13);
    sendRequest("DELETE", "opt-out/" + TODAY.date(), "");

    assertThat(sendRequest("GET", "plans/" + TODAY.date(), "")).isEqualTo(plans);
    assertThat(getInstruction(TODAY)).isEqualTo(confirmed);
    setHour(72);
    assertThat(sendRequest("GET", "days", "").at("/days/0/id")).isEqualTo(confirmed.get("id"));
  }

  @Test
  void undoingAnOptOutDoesNotChargeTheCarTwice() throws IOException {
    putPlans(TODAY, -1, 18, 22);
    commitPlan(1);
    setHour(12);
    sendRequest("PUT", "opt-out/" + TODAY.date(), "");
    setHour(20);

    sendRequest("DELETE", "opt-out/" + TODAY.date(), "");

    assertThat(getInstruction(TODAY).get("source").asText()).isEqualTo("nearest");
    assertThat(listScheduledHours()).isEmpty();
  }

  @Test
  void anAmendmentCarriesItsChangeIntoTomorrowsPlans() throws IOException {
    putPlans(TODAY, -1, 18, 26);
    commitPlan(0);
    setHour(12);
    putPlans(TOMORROW, -1, 19, 21);
    JsonNode submitted = sendRequest("GET", "plans/" + TOMORROW.date(), "");
    setHour(13);

    commitPlan(1);
    sendRequest("PUT", "plans/" + TOMORROW.date(), submitted.toString());

    assertThat(listScheduledHours()).containsExactly(26, 43);
    PlanSet offered =
        new PlanStore(directory.resolve("plans"))
            .findLatestVersion(0, TOMORROW.date().toString(), Long.MAX_VALUE)
            .orElseThrow();
    assertThat(IntStream.range(0, 2).map(index -> offered.getWatts(index)[8]))
        .containsOnly(CAR_WATTS);
    assertThat(sendRequest("GET", "plans/" + TOMORROW.date(), "")).isEqualTo(submitted);
  }

  @Test
  void theSetpointsOfADayIncludeThePreviousDaysCar() throws IOException {
    putPlans(TODAY, -1, 18, 26);
    commitPlan(1);
    setHour(26);
    assertThat(sendRequest("GET", "schedule", "").at("/slots/0/setpoints/P_deferrable0").asInt())
        .isEqualTo(CAR_WATTS);
    assertThat(sendRequest("GET", "schedule?date=" + TOMORROW.date(), "").get("slots")).hasSize(48);

    setHour(12);
    putPlans(TOMORROW, 2, 19);
    setHour(26);

    JsonNode instruction = getInstruction(TOMORROW);
    assertThat(instruction.at("/values/8").asInt()).isEqualTo(CAR_WATTS);
    assertThat(instruction.at("/payload/P_deferrable0/8").asInt()).isEqualTo(CAR_WATTS);
    assertThat(instruction.at("/payload/P_deferrable0/76").asInt()).isEqualTo(CAR_WATTS);
    assertThat(instruction.at("/payload/P_batt/8").asInt()).as("planned anew").isZero();
    assertThat(sendRequest("GET", "schedule", "").at("/slots/0/setpoints/P_deferrable0").asInt())
        .isEqualTo(CAR_WATTS);
  }

  @Test
  void aRevisionFollowsTheCandidateThatIsNearestToTheCommittedShift() throws IOException {
    putPlans(TODAY, -1, 18, 2, 4);
    commitPlan(1);

    putPlans(TODAY, -1, 18, 4, 22, 2);

    assertThat(getInstruction(TODAY).get("source").asText()).isEqualTo("nearest");
    assertThat(listScheduledHours()).containsExactly(2);
  }

  @Test
  void aHomeCanOptOutAfterAnyNumberOfCountedRevisions() throws IOException {
    for (int hour = 0; hour < 30; hour++) {
      putPlans(TODAY, -1, hour, hour + 1);
      ledger.openRun(now, false).commitPlan(store, 1);
    }
    stopServer();
    startServer();

    assertThat(sendRequest("PUT", "opt-out/" + TODAY.date(), "").get("opted_out").asBoolean())
        .isTrue();
    assertThat(listScheduledHours()).containsExactly(29);
    assertThat(store.getVersions(0, TODAY.date().toString())).hasSize(31);
  }

  private void setHour(int hour) {
    now = TODAY.getStart().plus(Duration.ofHours(hour)).plusSeconds(60);
    host.ledgerClockOffset = Duration.between(Instant.now(), now);
  }

  private void commitPlan(int planIndex) {
    KnownRound round =
        ledger.openRun(now, false).commitPlan(store, planIndex).createRound(now, List.of());
    rounds.updateRounds(TODAY.date().toString(), known -> known.withRound(round, Set.of()));
    rounds.close();
  }

  /**
   * Submits one plan of 36 hours per element of {@code chargingHours}. Each includes the previous
   * day's car in {@code fixedHour}, and uses a battery after its own midnight.
   */
  private void putPlans(DeliveryDay day, int fixedHour, int... chargingHours) throws IOException {
    var plans =
        Arrays.stream(chargingHours)
            .mapToObj(
                hour ->
                    Map.of(
                        "id",
                        "at " + hour,
                        "start",
                        day.getStart(),
                        "duration",
                        "PT36H",
                        "unit",
                        "W",
                        "values",
                        createSeries(hour, fixedHour),
                        "payload",
                        Map.of("P_deferrable0", createSeries(hour), "P_batt", createSeries(26))))
            .toList();
    sendRequest("PUT", "plans/" + day.date(), Json.format(Map.of("plans", plans)));
  }

  private static int[] createSeries(int... hours) {
    return IntStream.range(0, 144)
        .map(slot -> Arrays.stream(hours).anyMatch(hour -> hour == slot / 4) ? CAR_WATTS : 0)
        .toArray();
  }

  /** Returns the hours since the start of {@link #TODAY} in which the car is yet to charge. */
  private List<Integer> listScheduledHours() throws IOException {
    return sendRequest("GET", "schedule", "")
        .get("slots")
        .valueStream()
        .filter(slot -> slot.get("watts").asInt() > 0)
        .map(
            slot ->
                (int)
                    Duration.between(TODAY.getStart(), Instant.parse(slot.get("start").asText()))
                        .toHours())
        .distinct()
        .toList();
  }

  private JsonNode getInstruction(DeliveryDay day) throws IOException {
    return sendRequest("GET", "instruction/" + day.date(), "");
  }

  private JsonNode sendRequest(String method, String route, String body) throws IOException {
    return HostApiTest.parseResponse(
        server.sendRequest(method, "/v1/agents/a/" + route, "a-token", body), 200);
  }
}
