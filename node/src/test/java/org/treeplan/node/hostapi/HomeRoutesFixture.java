package org.treeplan.node.hostapi;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.treeplan.core.calendar.DeliveryDay;
import org.treeplan.node.config.AgentConfig;
import org.treeplan.node.config.ClusterConfig;
import org.treeplan.node.config.Endpoint;
import org.treeplan.node.config.HostConfig;
import org.treeplan.node.http.Json;
import org.treeplan.node.http.TestServer;
import org.treeplan.node.plans.PlanStore;
import org.treeplan.node.plans.RoundFiles;
import org.treeplan.node.storage.DurableFiles;
import org.treeplan.protocol.host.KnownRound;

/** One home's routes, with real stores and scripted rounds. */
abstract class HomeRoutesFixture {
  static final ZoneId ZONE = ZoneId.of("Europe/Amsterdam");
  static final DeliveryDay TODAY = new DeliveryDay(LocalDate.parse("2027-02-02"), ZONE, 900);
  static final DeliveryDay TOMORROW = new DeliveryDay(TODAY.date().plusDays(1), ZONE, 900);
  static final AgentConfig AGENT =
      new AgentConfig("a", 0, new byte[32], "a-token", 100_000, 32, false);
  static final int CAR_WATTS = 4000;

  final HostApiTest.ScriptedHost host = new HostApiTest.ScriptedHost();
  final TestRounds ledger = new TestRounds(AGENT, TODAY);
  @TempDir Path directory;
  Instant now;
  volatile Duration localClockError = Duration.ZERO;
  PlanStore store;
  RoundFiles rounds;
  TestServer server;
  HostApi api;

  @BeforeEach
  void startServer() throws IOException {
    setHour(-10);
    startHost();
  }

  void restartHost() throws IOException {
    stopServer();
    startHost();
  }

  private void startHost() throws IOException {
    Endpoint unused = Endpoint.createLoopback(1);
    var cluster =
        new ClusterConfig(List.of(new ClusterConfig.Replica(unused, unused, unused)), ZONE, 900);
    store = new PlanStore(directory.resolve("plans"));
    rounds =
        new RoundFiles(
            directory.resolve("rounds"),
            () -> Instant.now().plus(host.ledgerClockOffset).plus(localClockError));
    api =
        new HostApi(
            new HostConfig(1, 0, "home", cluster, null, unused, "host-token", List.of(AGENT)),
            host,
            store,
            rounds,
            new SignInRoute("", directory));
    server = new TestServer(api);
  }

  @AfterEach
  void stopServer() {
    server.close();
  }

  void setHour(int hour) {
    now = TODAY.getStart().plus(Duration.ofHours(hour)).plusSeconds(60);
    host.ledgerClockOffset = Duration.between(Instant.now(), now);
  }

  void commitPlan(int planIndex) {
    storeRound(ledger.openRun(now, false).commitPlan(store, planIndex).createRound(now, List.of()));
  }

  void storeRound(KnownRound round) {
    host.openedAtMillis = round.openedAtMillis();
    rounds.updateRounds(round.request().date(), known -> known.withRound(round));
    rounds.close();
  }

  void finalizeNightCharge() throws IOException {
    assertThat(submitPlans(TODAY, "", createCarPlan(TODAY, 0, 36, 26))).isEqualTo(200);
    commitPlan(0);
    putPlans(TOMORROW, 2, 19);
    storeRound(
        new TestRounds(AGENT, TOMORROW)
            .openRun(now, false)
            .commitPlan(store, 0)
            .createRound(now, List.of()));
    setHour(16);
  }

  void loseDisk() throws IOException {
    DurableFiles.deleteRecursively(directory.resolve("plans"));
    DurableFiles.deleteRecursively(directory.resolve("rounds"));
    restartHost();
  }

  /**
   * Returns a plan from {@code startHour} to {@code endHour}, with power and one setpoint from
   * midnight.
   */
  static Map<String, Object> createPlan(
      DeliveryDay day, int startHour, int endHour, int[] watts, String device, int[] setpoints) {
    return Map.of(
        "start",
        day.getStart().plus(Duration.ofHours(startHour)),
        "duration",
        Duration.ofHours(endHour - startHour),
        "unit",
        "W",
        "values",
        Arrays.copyOfRange(watts, 4 * startHour, 4 * endHour),
        "payload",
        Map.of(device, Arrays.copyOfRange(setpoints, 4 * startHour, 4 * endHour)));
  }

  static Map<String, Object> createCarPlan(
      DeliveryDay day, int startHour, int endHour, int... chargingHours) {
    return createPlan(
        day,
        startHour,
        endHour,
        createSeries(chargingHours),
        "P_deferrable0",
        createSeries(chargingHours));
  }

  /** Returns the status of the response. */
  int submitPlans(DeliveryDay day, String query, Object... plans) {
    return fetchStatus("PUT", "plans/" + day.date() + query, Json.format(Map.of("plans", plans)));
  }

  int fetchStatus(String method, String route, String body) {
    return server.sendRequest(method, "/v1/agents/a/" + route, "a-token", body).statusCode();
  }

  /**
   * Checks the power and the setpoints of both days, in hours since the start of {@link #TODAY}.
   */
  void assertChargingHours(Integer... expectedHours) throws IOException {
    assertChargingHours(List.of("/watts", "/setpoints/P_deferrable0"), expectedHours);
  }

  void assertChargingHours(List<String> pointers, Integer... expectedHours) throws IOException {
    var slots = new ArrayList<JsonNode>();
    for (DeliveryDay day : List.of(TODAY, TOMORROW)) {
      sendRequest("GET", "schedule?date=" + day.date(), "").get("slots").forEach(slots::add);
    }
    for (String pointer : pointers) {
      assertThat(
              IntStream.range(0, slots.size())
                  .filter(slot -> slots.get(slot).at(pointer).asInt() >= CAR_WATTS)
                  .map(slot -> slot / 4)
                  .distinct())
          .as(pointer)
          .containsExactly(expectedHours);
    }
  }

  /**
   * Submits one plan of 36 hours per element of {@code chargingHours}. Each includes the previous
   * day's car in {@code fixedHour}, and uses a battery after its own midnight.
   */
  void putPlans(DeliveryDay day, int fixedHour, int... chargingHours) throws IOException {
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

  static int[] createSeries(int... hours) {
    return IntStream.range(0, 144)
        .map(slot -> Arrays.stream(hours).anyMatch(hour -> hour == slot / 4) ? CAR_WATTS : 0)
        .toArray();
  }

  /** Returns the hours since the start of {@link #TODAY} in which the car is yet to charge. */
  List<Integer> listScheduledHours() throws IOException {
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

  JsonNode getInstruction(DeliveryDay day) throws IOException {
    return sendRequest("GET", "instruction/" + day.date(), "");
  }

  JsonNode sendRequest(String method, String route, String body) throws IOException {
    return HostApiTest.parseResponse(
        server.sendRequest(method, "/v1/agents/a/" + route, "a-token", body), 200);
  }
}
