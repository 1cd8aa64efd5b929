package org.treeplan.node.hostapi;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.net.URLEncoder;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.treeplan.core.calendar.DeliveryDay;
import org.treeplan.core.calendar.StandardProfile;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.optimize.SearchSettings;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.node.config.AgentConfig;
import org.treeplan.node.config.ClusterConfig;
import org.treeplan.node.config.Endpoint;
import org.treeplan.node.config.HostConfig;
import org.treeplan.node.devices.DeviceStore;
import org.treeplan.node.http.Json;
import org.treeplan.node.http.TestServer;
import org.treeplan.node.plans.MeterStore;
import org.treeplan.node.plans.PlanStore;
import org.treeplan.node.plans.RoundFiles;
import org.treeplan.node.plans.ValueBudget;
import org.treeplan.protocol.host.Admission;
import org.treeplan.protocol.host.HostQueries;
import org.treeplan.protocol.host.KnownRound;
import org.treeplan.protocol.host.KnownRounds;
import org.treeplan.protocol.host.OpenRun;
import org.treeplan.protocol.host.Selections;
import org.treeplan.protocol.member.AgentIdentity;
import org.treeplan.protocol.member.Selection;
import org.treeplan.protocol.member.Selection.Kind;
import org.treeplan.protocol.member.TestTokens;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.run.TreeSettings;
import org.treeplan.protocol.runtime.HostRefusal;
import org.treeplan.protocol.runtime.RefusedException;
import org.treeplan.protocol.token.TokenTable;

/** Drives the routes over TLS with a real plan store and scripted protocol answers. */
class HostApiTest {
  private static final String DATE = "2027-10-31";
  private static final DeliveryDay DAY =
      new DeliveryDay(LocalDate.parse(DATE), ZoneId.of("Europe/Amsterdam"), 900);
  private static final String PLANS_PATH = "/v1/agents/a/plans/" + DATE;
  private static final String SELECTION_PATH = "/v1/agents/a/selection/" + DATE;
  private static final long OPENED_AT_MILLIS = 1_000_000;
  private static final String INSTRUCTION_PATH = "/v1/agents/a/instruction/" + DATE;
  private static final String OPT_OUT_PATH = "/v1/agents/a/opt-out/" + DATE;
  private static final String LIST_PATH = "/v1/runs/run-1/selections";

  private static final RunRequest REQUEST =
      new RunRequest(
          1,
          DATE,
          DAY.timeZone().getId(),
          DAY.getStart().toEpochMilli(),
          900,
          StandardProfile.createShape(DAY),
          0,
          0,
          false,
          TreeSettings.create(4, 512, 32, 1),
          SearchSettings.create(Objective.of("peak")));

  static final class ScriptedHost implements HostQueries {
    /** Lets a test change the state in the middle of a request. */
    volatile Runnable onTimeQuery = () -> {};

    volatile BiConsumer<Integer, String> onPlans = (agent, date) -> {};

    volatile int wrongSecretAgent = -1;
    volatile int removedAgent = -1;
    volatile List<Selection> selections = List.of();
    volatile Admission admission = Admission.AT_START;
    volatile boolean hasQuorum = true;
    volatile Optional<Supplier<CompletableFuture<Long>>> openingQuery = Optional.empty();
    volatile boolean hasLedgerTime = true;
    volatile long openedAtMillis = OPENED_AT_MILLIS;
    volatile Optional<HostRefusal> refusal = Optional.empty();
    volatile Duration ledgerClockOffset = Duration.ZERO;

    @Override
    public void notifyPlans(int agent, String date) {
      onPlans.accept(agent, date);
    }

    @Override
    public CompletableFuture<Selections> getSelections(String runId, OptionalInt round) {

      return hasQuorum
          ? CompletableFuture.completedFuture(
              new Selections(runId, REQUEST, round.orElse(9), true, selections, OPENED_AT_MILLIS))
          : CompletableFuture.failedFuture(
              new RefusedException(RefusedException.Reason.UNAVAILABLE, "no quorum"));
    }

    @Override
    public CompletableFuture<Selections> getSelectionsForDate(String date) {
      return getSelections("run-1", OptionalInt.empty());
    }

    @Override
    public CompletableFuture<Long> findOpeningMillis(int agent, String date) {
      if (openingQuery.isPresent()) {
        return openingQuery.get().get();
      }
      return getSelectionsForDate(date).thenApply(unused -> openedAtMillis);
    }

    @Override
    public CompletableFuture<Admission> checkAdmission(int agent, String date, PlanSet plans) {
      return CompletableFuture.completedFuture(hasQuorum ? admission : Admission.UNKNOWN);
    }

    @Override
    public boolean isRemoved(int agent) {
      return agent == removedAgent;
    }

    @Override
    public boolean hasReadBackups() {
      return hasQuorum;
    }

    @Override
    public boolean isConnected() {
      return hasQuorum;
    }

    @Override
    public Optional<HostRefusal> findRefusal() {
      return refusal;
    }

    @Override
    public Optional<OpenRun> findOpenRun(String date) {
      return Optional.empty();
    }

    @Override
    public boolean hasEnrolledSecret(int agent) {
      return agent != wrongSecretAgent;
    }

    @Override
    public OptionalLong getLedgerTimeMillis() {
      onTimeQuery.run();
      return hasLedgerTime
          ? OptionalLong.of(Instant.now().plus(ledgerClockOffset).toEpochMilli())
          : OptionalLong.empty();
    }
  }

  @TempDir Path directory;
  @TempDir Path roundDirectory;
  private RoundFiles rounds;
  private final ScriptedHost host = new ScriptedHost();
  private PlanStore store;
  private TestServer server;

  @BeforeEach
  void startServer() throws IOException {
    Endpoint unused = Endpoint.createLoopback(1);
    var cluster =
        new ClusterConfig(
            List.of(new ClusterConfig.Replica(unused, unused, unused)), DAY.timeZone(), 900);
    var config =
        new HostConfig(
            1,
            0,
            "home",
            cluster,
            null,
            unused,
            "host-token",
            List.of(
                new AgentConfig("a", 0, new byte[32], "a-token", 100_000, 32, false),
                new AgentConfig("b", 1, new byte[32], "b-token", 100_000, 32, false)));
    store = new PlanStore(directory);
    rounds = new RoundFiles(roundDirectory);
    server =
        new TestServer(
            new HostApi(
                config,
                host,
                new HomePlans(
                    config,
                    store,
                    rounds,
                    new DeviceStore(directory.resolve("devices"), config.cluster().timeZone()),
                    new MeterStore(directory.resolve("meter"), store)),
                new SignInRoute("", directory),
                new PrivacyFloors(directory, (agent, floor) -> {})));
  }

  @AfterEach
  void stopServer() {
    server.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"a?b", "a#b", "a;b", "a b", "a+b", "50%", "a%20b", "Zoë", "{a}", "..;a"})
  void passesEncodedAgentIdToBothRoutes(String id) {
    String path = "/v1/agents/" + URLEncoder.encode(id, StandardCharsets.UTF_8).replace("+", "%20");
    String expected = "agent " + id + " is not on this host";
    TestServer.assertProblem(
        server.sendRequest("PUT", path + "/plans/" + DATE, "host-token", ""), 404, expected);
    TestServer.assertProblem(
        server.sendRequest("GET", path + "/selection/" + DATE, "host-token", ""), 404, expected);
  }

  @Test
  void returnsTheCountedVersionsPayloadAfterALaterSubmission() throws Exception {
    assertThat(putPlans(PLANS_PATH, 1, "first", 200).path("slot_count").asInt()).isEqualTo(100);
    selectNewestPlan();
    host.admission = Admission.NEXT_RUN;
    assertThat(
            putPlans(PLANS_PATH + "?next_run=true", 2, "second", 200)
                .path("next_run_only")
                .asBoolean())
        .isTrue();
    assertThat(getJson(SELECTION_PATH, "a-token", 200).toString())
        .contains(
            "\"payload\":{\"mode\":\"first\"}",
            "\"final\":true",
            "\"counted_as\":\"plan\"",
            "\"id\":\"night\"",
            "\"start\":\"2027-10-31T00:00:00+02:00\"",
            "\"duration\":\"PT25H\"",
            "\"values\":[1000,");
  }

  @Test
  void theSelectionReportsASubmissionThatRacedTheJoin() throws Exception {
    putPlans(PLANS_PATH, 1, "first", 200);
    selectNewestPlan();
    assertThat(getJson(SELECTION_PATH, "a-token", 200).get("has_newer_plans").asBoolean())
        .isFalse();
    putPlans(PLANS_PATH, 2, "second", 200);
    assertThat(getJson(SELECTION_PATH, "a-token", 200).get("has_newer_plans").asBoolean()).isTrue();
  }

  @Test
  void acceptsARevisionAfterTheStartWithoutPromisingItsAdmission() throws Exception {
    assertThat(putPlans(PLANS_PATH, 1, "", 200).toString())
        .contains("\"admission\":\"at_start\"", "\"next_run_only\":false");
    selectNewestPlan();
    host.admission = Admission.IF_COST_ALLOWS;

    assertThat(putPlans(PLANS_PATH, 2, "", 200).toString())
        .contains("\"admission\":\"if_cost_allows\"", "\"next_run_only\":null");
  }

  @ParameterizedTest
  @CsvSource({
    "AT_START,at_start,true",
    "BEFORE_GATE,if_cost_allows,true",
    "IF_COST_ALLOWS,if_cost_allows,false",
    "NEXT_RUN,next_run,false",
    "UNKNOWN,unknown,null"
  })
  void theReceiptSaysWhetherThePlansCameBeforeGateClosure(
      Admission admission, String expectedAdmission, String expectedAnswer) throws Exception {
    host.admission = admission;

    JsonNode receipt = putPlans(PLANS_PATH, 1, "", 200);

    assertThat(receipt.get("admission").asText()).isEqualTo(expectedAdmission);
    assertThat(receipt.get("before_gate_closure").asText()).isEqualTo(expectedAnswer);
  }

  @Test
  void nextRunHidesARevisionFromTheOpenRunEvenAfterARestart() throws Exception {
    for (int kilowatts = 1; kilowatts <= 20; kilowatts++) {
      putPlans(PLANS_PATH + "?next_run=true", kilowatts, "", 200);
    }

    PlanStore restarted = new PlanStore(directory);
    assertThat(restarted.findCurrent(0, DATE).orElseThrow().getPlans().getWatts(0))
        .containsOnly(1000);
    assertThat(restarted.findLatest(0, DATE).orElseThrow().getPlans().getWatts(0))
        .containsOnly(20_000);
  }

  @Test
  void revisionsThatNoRunCountsAreNotKept() throws Exception {
    for (int kilowatts = 1; kilowatts <= 20; kilowatts++) {
      putPlans(PLANS_PATH, kilowatts, "", 200);
      assertThat(store.findCurrent(0, DATE)).isPresent();
      store.unloadIdleDates();
      store.unloadIdleDates();
    }

    assertThat(store.getVersions(0, DATE)).hasSize(1);
  }

  @Test
  void storedPlansCanBeSubmittedAgainAndDeletionKeepsOnlyTheDefault() throws Exception {
    getJson(PLANS_PATH, "a-token", 404);
    parseResponse(server.sendRequest("DELETE", PLANS_PATH, "a-token", ""), 404);
    putPlans(PLANS_PATH, 1, "first", 200);
    JsonNode body = getJson(PLANS_PATH, "a-token", 200);
    ObjectNode alternative = body.get("plans").get(0).deepCopy();
    body.withArrayProperty("plans")
        .insert(0, alternative.put("id", "other").put("default", false).put("cost", 0.25));

    parseResponse(server.sendRequest("PUT", PLANS_PATH, "a-token", body.toString()), 200);
    assertThat(getJson(PLANS_PATH, "a-token", 200)).isEqualTo(body);
    getJson(PLANS_PATH, "b-token", 403);
    parseResponse(server.sendRequest("DELETE", PLANS_PATH, "b-token", ""), 403);
    JsonNode receipt = parseResponse(server.sendRequest("DELETE", PLANS_PATH, "a-token", ""), 200);
    assertThat(receipt.toString()).contains("\"opted_out\":true", "\"plan_count\":1");
    assertThat(getJson(PLANS_PATH, "a-token", 200)).isEqualTo(body);
  }

  @Test
  void anOptOutOutlastsSubmissionsAndRestartsUntilItIsUndone() throws Exception {
    putTwoPlans(1);
    parseResponse(server.sendRequest("PUT", OPT_OUT_PATH, "a-token", ""), 200);
    assertThat(putTwoPlans(2).toString()).contains("\"opted_out\":true", "\"plan_count\":1");
    stopServer();
    startServer();
    assertThat(getJson(PLANS_PATH, "a-token", 200).get("plans")).hasSize(2);
    JsonNode day = getJson("/v1/agents/a/days/" + DATE, "a-token", 200);
    assertThat(day.get("plans").get(day.get("chosen_index").asInt()).get("id").asText())
        .isEqualTo("usual");

    parseResponse(server.sendRequest("DELETE", OPT_OUT_PATH, "a-token", ""), 200);

    PlanSet restored = new PlanStore(directory).findCurrent(0, DATE).orElseThrow().getPlans();
    assertThat(restored.getDefaultIndex()).isEqualTo(1);
    assertThat(restored.getWatts(0)).containsOnly(2000);
  }

  @ParameterizedTest
  @CsvSource({"PUT,1", "DELETE,2"})
  void anOptOutWithoutPlansAppliesToTheFirstSubmission(String lastMethod, int expectedPlanCount)
      throws Exception {
    setHoursAfterDayStart(-7 * 24);
    parseResponse(server.sendRequest("PUT", OPT_OUT_PATH, "a-token", ""), 200);
    parseResponse(server.sendRequest(lastMethod, OPT_OUT_PATH, "a-token", ""), 200);
    stopServer();
    startServer();

    assertThat(getJson(OPT_OUT_PATH, "a-token", 200).get("opted_out").asBoolean())
        .isEqualTo(expectedPlanCount == 1);
    assertThat(store.hasPersistentOptOut(1, DATE)).isFalse();
    assertThat(putTwoPlans(1).get("plan_count").asInt()).isEqualTo(expectedPlanCount);
    parseResponse(server.sendRequest("DELETE", OPT_OUT_PATH, "a-token", ""), 200);
    assertThat(putTwoPlans(2).get("plan_count").asInt()).isEqualTo(2);
  }

  @ParameterizedTest
  @CsvSource({"-1,400", "0,200", "60,200", "61,400"})
  void limitsTheDatesOfOptOutsWithoutPlans(int daysAhead, int expectedStatus) throws Exception {
    setHoursAfterDayStart(12 - daysAhead * 24);
    parseResponse(server.sendRequest("PUT", OPT_OUT_PATH, "a-token", ""), expectedStatus);
    assertThat(store.listDates().contains(DATE)).isEqualTo(expectedStatus == 200);
  }

  @Test
  void deletedPlansReturnWithAnUndoOrTheNextSubmission() throws Exception {
    putTwoPlans(1);
    parseResponse(server.sendRequest("DELETE", PLANS_PATH, "a-token", ""), 200);
    assertThat(
            parseResponse(server.sendRequest("DELETE", OPT_OUT_PATH, "a-token", ""), 200)
                .get("plan_count")
                .asInt())
        .isEqualTo(2);
    parseResponse(server.sendRequest("DELETE", PLANS_PATH, "a-token", ""), 200);
    assertThat(putTwoPlans(1).get("plan_count").asInt()).isEqualTo(2);
  }

  @ParameterizedTest
  @CsvSource({
    "GET,days",
    "GET,days/" + DATE,
    "GET,schedule",
    "GET,opt-out/" + DATE,
    "PUT,opt-out/" + DATE,
    "DELETE,opt-out/" + DATE
  })
  void householdRoutesRequireTheAgentsToken(String method, String route) throws Exception {
    putTwoPlans(1);
    parseResponse(server.sendRequest(method, "/v1/agents/a/" + route, "unknown", ""), 401);
    parseResponse(server.sendRequest(method, "/v1/agents/a/" + route, "b-token", ""), 403);
    parseResponse(server.sendRequest(method, "/v1/agents/a/" + route, "a-token", ""), 200);
  }

  @Test
  void theStatusListsOnlyTheTokensAgents() throws Exception {
    getJson("/v1/status", "unknown", 401);
    assertThat(getJson("/v1/status", "b-token", 200).get("agent_ids"))
        .map(JsonNode::asText)
        .containsExactly("b");
    assertThat(getJson("/v1/status", "host-token", 200).get("agent_ids")).hasSize(2);
  }

  @Test
  void servesTheInstructionAfterARestartWithoutTheLedger() throws Exception {
    host.hasQuorum = false;
    getJson(INSTRUCTION_PATH, "a-token", 404);
    putPlans(PLANS_PATH, 1, "first", 200);
    assertThat(getJson(INSTRUCTION_PATH, "a-token", 200).toString())
        .contains("\"source\":\"default\"", "\"confirmed_at\":null", "\"duration\":\"PT25H\"");
    storeFinalRound();
    host.wrongSecretAgent = 0;
    assertThat(getJson(INSTRUCTION_PATH, "a-token", 503).toString())
        .contains("not the enrolled one");
    host.wrongSecretAgent = -1;

    stopServer();
    startServer();

    getJson(SELECTION_PATH, "a-token", 503);
    getJson(INSTRUCTION_PATH, "b-token", 403);
    assertThat(getJson(INSTRUCTION_PATH, "a-token", 200).toString())
        .contains(
            "\"source\":\"selection\"",
            "\"confirmed_at\":\"1970-01-01T00:00:05Z\"",
            "\"final\":true",
            "\"payload\":{\"mode\":\"first\"}",
            "\"values\":[1000,");
    putPlans(PLANS_PATH + "?next_run=true", 2, "second", 200);
    assertThat(getJson(INSTRUCTION_PATH, "a-token", 200).toString())
        .contains("\"source\":\"selection\"", "\"has_newer_plans\":true");
  }

  @Test
  void plansForTheRestOfTheDayContinueTheInstruction() throws Exception {
    putPlans(PLANS_PATH, 1, "", 200);
    storeFinalRound();
    putLoads(12, 25, 400, 18, 20);
    setHoursAfterDayStart(12);

    putLoads(12, 25, 200, 18, 20);
    assertThat(getInstructedWatts(47, 48, 72)).containsExactly(1000, 0, 4000);
  }

  @Test
  void anOptOutKeepsALoadThatHasAlreadyRun() throws Exception {
    putLoads(0, 25, 200, 18, 2);
    storeFinalRound(DATE, 1);
    setHoursAfterDayStart(12);
    putLoads(0, 25, 200, 18, 2);

    parseResponse(server.sendRequest("DELETE", PLANS_PATH, "a-token", ""), 200);

    assertThat(getInstructedWatts(8, 72)).containsExactly(4000, 0);
  }

  @Test
  void aDamagedRoundFileLeavesTheDefaultPlan() throws Exception {
    putPlans(PLANS_PATH, 1, "", 200);
    storeFinalRound();
    byte[] content = Files.readAllBytes(roundDirectory.resolve(DATE));
    content[content.length - 1] ^= 1;
    Files.write(roundDirectory.resolve(DATE), content);

    stopServer();
    startServer();

    assertThat(getJson(INSTRUCTION_PATH, "a-token", 200).path("source").asText())
        .isEqualTo("default");
  }

  @Test
  void servesAndReportsAnInstructionThatCouldNotBeWritten() throws Exception {
    putPlans(PLANS_PATH, 1, "", 200);
    Path obstacle = Files.createDirectory(roundDirectory.resolve(DATE));
    storeFinalRound();
    assertThat(getJson(INSTRUCTION_PATH, "a-token", 200).path("source").asText())
        .isEqualTo("selection");
    assertThat(getJson("/health", "none", 200).path("status").asText()).isEqualTo("degraded");

    Files.delete(obstacle);
    rounds.retryWrites();
    rounds.close();

    assertThat(getJson("/health", "none", 200).path("status").asText()).isEqualTo("ok");
    assertThat(new RoundFiles(roundDirectory).getRounds(DATE).rounds()).hasSize(1);
  }

  @Test
  void storesPlansWhileTheLedgerIsUnreachable() throws Exception {
    host.hasQuorum = false;
    assertThat(putPlans(PLANS_PATH, 1, "", 200).hasNonNull("next_run_only")).isFalse();
    assertThat(store.getVersions(0, DATE)).hasSize(1);
  }

  @Test
  void aRefusedSubmissionKeepsTheEarlierPlans() throws Exception {
    putPlans(PLANS_PATH, 1, "", 200);
    assertThat(putPlans(PLANS_PATH, 3600, "", 400).path("detail").asText())
        .contains("plan 0", "slot 0", "power limit");
    assertThat(store.getVersions(0, DATE).get(0).getWatts(0)).containsOnly(1000);
  }

  @Test
  void theLargestSelectionFitsHomeAssistantsAttributeLimit() throws Exception {
    putPlans(PLANS_PATH, -100, "x".repeat(12_277), 200);
    selectNewestPlan();
    assertThat(getJson(SELECTION_PATH, "a-token", 200).toString()).hasSizeBetween(12_288, 16_384);
  }

  @Test
  void tokensCoverOnlyTheirOwnAgents() throws Exception {
    getJson(SELECTION_PATH, "operator-token", 401);
    getJson(SELECTION_PATH, "b-token", 403);
    getJson(LIST_PATH, "a-token", 403);
    getJson("/v1/agents/c/selection/" + DATE, "a-token", 403);
    getJson("/v1/agents/c/selection/" + DATE, "host-token", 404);
    putPlans("/v1/agents/b/plans/" + DATE, 1, "", 403);
  }

  @Test
  void anAgentThatLostItsPlansIsNamedAndNeverAnswered() throws Exception {
    host.selections =
        List.of(
            new Selection(0, Kind.UNRESOLVED, -1, new int[0], Optional.empty()),
            new Selection(1, Kind.STANDARD_PROFILE, -1, new int[] {5}, Optional.empty()));
    assertThat(getJson(SELECTION_PATH, "host-token", 409).path("detail").asText())
        .contains("submit the same plans");
    assertThat(getJson(LIST_PATH + "?round=3", "host-token", 200))
        .isEqualTo(
            Json.MAPPER.readTree(
                """
        {"run": "run-1", "round": 3, "final": true, "unresolved_agent_ids": ["a"], "selections":
         [{"agent_id": "b", "counted_as": "standard_profile", "plan_index": null, "watts": [5]}]}
        """));
  }

  @Test
  void mapsFailuresToStatusCodes() throws Exception {
    putPlans("/v1/agents/a/plans/tomorrow", 1, "", 400);
    getJson(LIST_PATH + "?round=-1", "host-token", 400);
    getJson(SELECTION_PATH, "a-token", 404);
    host.hasQuorum = false;
    getJson(SELECTION_PATH, "a-token", 503);
    Files.createFile(directory.resolve(DATE));
    putPlans(PLANS_PATH, 1, "", 507);
  }

  @Test
  void limitsTheSubmissionRatePerAgent() throws Exception {
    int requestCount = 0;
    while (requestCount < 1000
        && server.sendRequest("PUT", PLANS_PATH, "a-token", "").statusCode() != 429) {
      requestCount++;
    }
    assertThat(requestCount).isBetween(PlanWrites.SUBMISSION_BURST, 999);
    assertThat(server.sendRequest("PUT", "/v1/agents/b/plans/" + DATE, "b-token", "").statusCode())
        .isEqualTo(400);
  }

  @Test
  void refusesABodyWhoseParseTreeWouldExhaustASmallHeap() {
    for (String value : List.of("1,", "[],", "{},")) {
      String values = value.repeat(ValueBudget.MAX_VALUE_COUNT);
      TestServer.assertProblem(
          server.sendRequest("PUT", PLANS_PATH, "a-token", "{\"values\":[" + values + "1]}"),
          413,
          "80000 values");
    }
  }

  @Test
  void reportsAWrongSecretInHealthAndSelection() throws Exception {
    host.wrongSecretAgent = 0;
    assertThat(getJson("/health", "none", 200).toString())
        .contains("degraded", "not the enrolled one");
    assertThat(getJson(SELECTION_PATH, "a-token", 503).path("detail").asText())
        .contains("not the enrolled one");
    getJson("/v1/agents/b/selection/" + DATE, "b-token", 404);
  }

  @Test
  void refusesThePlansOfARemovedAgentOnASharedHost() throws Exception {
    host.removedAgent = 0;

    putPlans(PLANS_PATH, 1, "first", 403);

    assertThat(getJson("/v1/status", "a-token", 200).path("refusal").asText()).isEqualTo("revoked");
    assertThat(getJson("/v1/status", "b-token", 200).hasNonNull("refusal")).isFalse();
  }

  @Test
  void healthReportsClockSkew() throws Exception {
    assertThat(getJson("/health", "none", 200).path("status").asText()).isEqualTo("ok");
    host.ledgerClockOffset = Duration.ofDays(335).plusHours(1);
    JsonNode health = getJson("/health", "none", 200);
    assertThat(health.path("status").asText()).isEqualTo("degraded");
    assertThat(Duration.ofSeconds(health.path("clock_skew_seconds").asLong()).toDays())
        .isEqualTo(-335);
  }

  @Test
  void openApiDescribesEveryRoute() throws Exception {
    assertThat(server.verifyOpenApi().getPaths()).containsKey("/v1/runs/{id}/selections");
  }

  /** Stores a final round that counts agent 0 at its only plan. */
  private void storeFinalRound() {
    storeFinalRound(DATE, 0);
  }

  private void storeFinalRound(String date, int planIndex) {
    PlanSet plans = store.getVersions(0, DATE).get(0);
    var identity = new AgentIdentity(0, new byte[32], 32, 100_000, false);
    TokenTable tokens = TokenTable.create(1);
    tokens.set(
        0, TestTokens.createReply(identity, REQUEST, Optional.empty(), plans, planIndex).token());
    var round =
        new KnownRound(
            1,
            "run-1",
            OPENED_AT_MILLIS,
            REQUEST,
            new KnownRound.Confirmation(9, true, 5000),
            new long[0],
            new int[] {0},
            tokens,
            new long[0],
            new BitSet());
    rounds.updateRounds(date, unused -> new KnownRounds(List.of(round)));
    rounds.close();
  }

  private void setHoursAfterDayStart(int hours) {
    host.ledgerClockOffset =
        Duration.between(Instant.now(), DAY.getStart()).plusHours(hours).plusMinutes(1);
  }

  /** Submits one plan per element of {@code loadHours}, with 4 kW in that hour. */
  private JsonNode putLoads(int startHour, int endHour, int expectedStatus, int... loadHours)
      throws Exception {
    var plans =
        Arrays.stream(loadHours)
            .mapToObj(
                loadHour ->
                    Map.of(
                        "start",
                        DAY.getStart().plus(Duration.ofHours(startHour)),
                        "duration",
                        Duration.ofHours(endHour - startHour),
                        "unit",
                        "kW",
                        "values",
                        IntStream.range(startHour, endHour)
                            .map(hour -> hour == loadHour ? 4 : 0)
                            .toArray()))
            .toList();
    return parseResponse(
        server.sendRequest("PUT", PLANS_PATH, "a-token", Json.format(Map.of("plans", plans))),
        expectedStatus);
  }

  private int[] getInstructedWatts(int... slots) throws Exception {
    JsonNode values = getJson(INSTRUCTION_PATH, "a-token", 200).path("values");
    return Arrays.stream(slots).map(slot -> values.get(slot).asInt()).toArray();
  }

  private void selectNewestPlan() {
    PlanSet plans = store.getVersions(0, DATE).get(0);
    store.pinVersion(0, DATE, plans);
    host.selections =
        List.of(new Selection(0, Kind.PLAN, 0, plans.getWatts(0), Optional.of(plans)));
  }

  private JsonNode putPlans(String path, int kilowatts, String mode, int expectedStatus)
      throws Exception {
    String body =
        Json.format(
            Map.of(
                "plans",
                List.of(
                    Map.of(
                        "id",
                        "night",
                        "start",
                        DAY.getStart(),
                        "duration",
                        "P1D",
                        "unit",
                        "kW",
                        "values",
                        Collections.nCopies(25, kilowatts),
                        "payload",
                        Map.of("mode", mode)))));
    return parseResponse(server.sendRequest("PUT", path, "a-token", body), expectedStatus);
  }

  /** Submits a plan of {@code kilowatts}, followed by the default plan. */
  private JsonNode putTwoPlans(int kilowatts) throws IOException {
    ObjectNode other =
        Json.MAPPER
            .createObjectNode()
            .put("start", DAY.getStart().toString())
            .put("duration", "P1D")
            .put("unit", "kW");
    ObjectNode usual =
        other.deepCopy().put("id", "usual").put("default", true).putPOJO("values", new int[25]);
    other.putPOJO("values", Collections.nCopies(25, kilowatts));
    return parseResponse(
        server.sendRequest(
            "PUT", PLANS_PATH, "a-token", Json.format(Map.of("plans", List.of(other, usual)))),
        200);
  }

  private JsonNode getJson(String path, String token, int expectedStatus) throws Exception {
    return parseResponse(server.sendRequest("GET", path, token, ""), expectedStatus);
  }

  static JsonNode parseResponse(HttpResponse<String> response, int expectedStatus)
      throws IOException {
    assertThat(response.statusCode()).as(response.body()).isEqualTo(expectedStatus);
    return Json.MAPPER.readTree(response.body());
  }
}
