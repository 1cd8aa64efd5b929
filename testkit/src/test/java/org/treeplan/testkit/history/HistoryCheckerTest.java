package org.treeplan.testkit.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.treeplan.testkit.history.Operation.Body;
import org.treeplan.testkit.history.Operation.Call;
import org.treeplan.testkit.history.Operation.Kind;
import org.treeplan.testkit.history.Operation.RoundTotal;
import org.treeplan.testkit.history.Operation.RunState;
import org.treeplan.testkit.history.SelectionReducer.Entry;
import org.treeplan.testkit.history.Verdict.Property;

/** Each test extends a valid history of rounds 0 and 1 with the symptom of one defect. */
class HistoryCheckerTest {
  private static final String RUN = "run";
  private static final int CUTOFF_SECONDS = 1000;
  private static final Entry A_DEFAULT = new Entry("a", 0, new long[] {3000, 0});
  private static final Entry A_MOVED = new Entry("a", 1, new long[] {0, 3000});
  private static final Entry B_DEFAULT = new Entry("b", 0, new long[] {2000, 500});
  private static final RoundTotal ROUND_0 = createRound(0, false, 5000, 500, 0);
  private static final RoundTotal ROUND_1 = createRound(1, false, 2000, 3500, 1);
  private static final RoundTotal FINAL_ROUND_1 = createRound(1, true, 2000, 3500, 1);

  @TempDir private Path directory;
  private final List<Operation> operations = new ArrayList<>();
  private SelectionReducer reducer;
  private int nowSeconds;

  private String state = "optimizing";
  private List<Long> upperLimitWatts = List.of();

  @BeforeEach
  void recordValidHistory() throws IOException {
    Files.writeString(directory.resolve("agent_a.plans"), "0:3,0\n1:0,3\n");
    Files.writeString(directory.resolve("agent_b.plans"), "0:2,0.5\n1:2.1,0.4\n");
    createReducer(null);
    readRun(0, null);
    readLatestRound(ROUND_0);
    readSelections(0, A_DEFAULT, B_DEFAULT);
    readLatestRound(ROUND_1);
  }

  @Test
  void acceptsAValidHistoryFile() throws IOException {
    readLatestRound(FINAL_ROUND_1);
    readRun(1, Instant.ofEpochSecond(nowSeconds));
    readSelections(1, A_MOVED, B_DEFAULT);
    addOperation(Kind.UNAUTHORIZED, null, 403, Body.EMPTY);
    addOperation(Kind.ROUND, null, 503, Body.EMPTY);
    Path file = directory.resolve("history.jsonl");
    try (HistoryFile history = new HistoryFile(file, List.of("host"))) {
      for (Operation operation : operations) {
        history.appendLine(operation);
      }
    }
    assertThat(
            HistoryChecker.checkFile(file, new Exemptions(Set.of(), (run, host) -> 0)).toString())
        .contains("rounds summed over all agents: 2")
        .endsWith("verdict: PASS");
  }

  @Test
  void detectsADoubleCountedBatch() {
    readLatestRound(createRound(2, false, 2000 + 2 * 100, 3500 - 2 * 100, 2));
    readSelections(2, A_MOVED, new Entry("b", 1, new long[] {2100, 400}));
    assertViolation(Property.EXACT_TOTAL);
  }

  @Test
  void detectsARoundLostToASkippedFsync() {
    addOperation(Kind.ROUND, 1, 404, Body.EMPTY);
    assertViolation(Property.DURABILITY);
  }

  @Test
  void detectsAGapInTheRounds() {
    addOperation(Kind.ROUNDS, null, 200, new Body(List.of(), List.of(ROUND_1), List.of()));
    assertViolation(Property.DURABILITY);
  }

  @Test
  void detectsALostRun() {
    addOperation(Kind.RUNS, null, 200, Body.EMPTY);
    assertViolation(Property.DURABILITY);
  }

  @Test
  void detectsAStaleReadAtAReplica() {
    readLatestRound(ROUND_0);
    assertViolation(Property.LINEARIZABILITY);
  }

  @Test
  void detectsAHostThatIsBehindAReplica() {
    addOperation(Kind.SELECTIONS, null, 200, createAnswer(0, A_DEFAULT, B_DEFAULT));
    assertViolation(Property.LINEARIZABILITY);
  }

  @Test
  void acceptsAnOlderRoundFromAConcurrentRead() {
    nowSeconds -= 2;
    readLatestRound(ROUND_0);
    assertThat(checkHistory(Set.of())).isEmpty();
  }

  @Test
  void detectsARoundForkedByAnUnfencedRoot() {
    readLatestRound(createRound(1, false, 5000, 500, 0));
    assertViolation(Property.IMMUTABILITY);
  }

  @Test
  void detectsAChangedSelection() {
    readSelections(0, A_MOVED, B_DEFAULT);
    assertViolation(Property.IMMUTABILITY);
  }

  @Test
  void detectsARisingPeak() {
    readLatestRound(createRound(2, false, 5000, 500, 0));
    assertViolation(Property.MONOTONIC_COST);
  }

  @Test
  void detectsARisingLocalCostAtTheSamePeak() {
    readLatestRound(createRound(2, false, 2000, 3500, 2));
    assertViolation(Property.MONOTONIC_COST);
  }

  @Test
  void detectsAMisreportedCost() {
    readLatestRound(
        new RoundTotal(
            2,
            false,
            2,
            0,
            ROUND_1.totalWatts(),
            List.of(BigInteger.ONE, BigInteger.ONE),
            2,
            0,
            1));
    assertViolation(Property.MONOTONIC_COST);
  }

  @Test
  void detectsAMissingAgent() {
    readSelections(2, A_MOVED);
    assertViolation(Property.VALID_SELECTION);
  }

  @Test
  void detectsADuplicateAgent() {
    readSelections(2, A_MOVED, B_DEFAULT, B_DEFAULT);
    assertViolation(Property.VALID_SELECTION);
  }

  @Test
  void detectsAPlanOfAnotherAgent() {
    readSelections(2, A_MOVED, new Entry("b", 0, A_DEFAULT.watts()));
    assertViolation(Property.VALID_SELECTION);
  }

  @Test
  void detectsAJoinedAgentAtItsStandardProfile() {
    readSelections(2, A_MOVED, new Entry("b", null, new long[] {1000, 1713}));
    assertViolation(Property.VALID_SELECTION);
  }

  @Test
  void requiresOneStandardProfileForEachDeclaredEnergy() {
    assertThat(findProfileErrors(1000, 1713)).isEmpty();
    assertThat(findProfileErrors(1713, 1000)).hasSize(1);
  }

  /** Agent a declares 37 kWh and agent b 31 kWh, so b's profile is 31 * 1.05 / 37 of a's plan. */
  @ParameterizedTest
  @CsvSource({
    "2640, 0, true",
    "2642, 0, false",
    "2514, 0, false",
    "0, 2640, false",
    "1000, 1713, false"
  })
  void requiresTheShapeAndScaleOfTheJoinedAgents(long first, long second, boolean isValid) {
    assertThat(checkBaseline(A_DEFAULT, new Entry("b", null, new long[] {first, second})))
        .isEqualTo(isValid ? Set.of() : Set.of(Property.VALID_SELECTION));
  }

  @ParameterizedTest
  @CsvSource({"1713, true", "1600, false"})
  void requiresTheDeclaredEnergyIfNobodyHasJoined(long second, boolean isValid) {
    assertThat(
            checkBaseline(
                new Entry("a", null, new long[] {1000, 2238}),
                new Entry("b", null, new long[] {1000, second})))
        .isEqualTo(isValid ? Set.of() : Set.of(Property.VALID_SELECTION));
  }

  /** The standard profile or the earlier default plan, plus a change, is no plan. */
  @ParameterizedTest
  @CsvSource({
    "estimate, , 2740, -100",
    "estimate, , 2640, 0",
    "plan, 1, 2740, -100",
    "plan, 1, 1600, 900"
  })
  void refusesALoadThatIsNoSubmittedPlan(
      String countedAs, @Nullable Integer planIndex, long first, long second) {
    checkBaseline(A_DEFAULT, new Entry("b", null, new long[] {2640, 0}));
    readSelections(
        1, A_DEFAULT, Entry.create("b", countedAs, planIndex, new long[] {first, second}, null));
    assertViolation(Property.VALID_SELECTION);
  }

  /** The revision's second plan is -400 W and +400 W from its default plan. */
  @ParameterizedTest
  @CsvSource({"1, 600, 1400, 0", "0, 2000, 500, 0", "1, 1600, 900, 1"})
  void acceptsOnlyWholePlansOfARevisingAgent(int planIndex, long first, long second, int errorCount)
      throws IOException {
    Path original = Files.createDirectory(directory.resolve("2030-01-01"));
    Files.copy(directory.resolve("agent_b.plans"), original.resolve("agent_b.plans"));
    Path revised = Files.createDirectory(directory.resolve("2030-01-01-revised"));
    Files.writeString(revised.resolve("agent_b.plans"), "0:1,1\n1:0.6,1.4\n");
    createReducer(null);
    readRun(0, null);
    readSelections(0, A_DEFAULT, B_DEFAULT);

    Body body = createAnswer(1, A_DEFAULT, new Entry("b", planIndex, new long[] {first, second}));

    assertThat(body.answers().get(0).errors()).hasSize(errorCount);
  }

  @Test
  void detectsAConnectedAgentWithoutAFinalPlan() {
    assertThat(checkBaseline(A_DEFAULT, new Entry("b", null, new long[] {2640, 0}))).isEmpty();
    readRun(0, Instant.ofEpochSecond(nowSeconds));

    assertViolation(Property.PARTICIPATION);
    assertThat(checkHistory(new Exemptions(Set.of(), (run, host) -> 1))).isEmpty();
  }

  /** Agent b is at its plan, or at its standard profile. */
  @ParameterizedTest
  @CsvSource({
    "0, selected, 0, 0, true",
    "0, offline, 0, 0, true",
    "0, offline, 0, 1, false",
    ", offline, 0, 1, true",
    ", offline, 0, 2, false",
    "0, waiting, 1, 1, false",
    "0, selected, 1, 0, false",
    "0, selected, 0, 1, false",
    ", no_plans, 0, 0, true",
    ", selected, 0, 0, false",
    ", waiting, 1, 1, true",
    ", waiting, 1, 0, false"
  })
  void comparesStatusesAndCountsWithTheSelections(
      @Nullable Integer planIndex,
      String status,
      int waitingCount,
      int offsetCount,
      boolean isValid) {
    long[] profile = {2640, 0};
    checkBaseline(A_DEFAULT, new Entry("b", null, profile));
    var entry = new Entry("b", planIndex, planIndex == null ? profile : B_DEFAULT.watts());
    var response =
        new SelectionReducer.Response(RUN, 1, true, List.of(A_DEFAULT, entry), List.of());
    addOperation(
        Kind.SELECTIONS,
        1,
        200,
        new Body(List.of(), List.of(), List.of(reducer.reduceResponse("host", response))));
    Map<String, Integer> counts = new HashMap<>(Map.of("selected", 1));
    counts.merge(status, 1, Integer::sum);
    counts.put("waiting", waitingCount);
    var agents =
        List.of(new Operation.AgentStatus("a", "selected"), new Operation.AgentStatus("b", status));
    int joinedCount = planIndex == null ? 1 : 2;
    Body body = Body.of(new Operation.Attendance(agents, counts, joinedCount, offsetCount));
    addOperation(Kind.STATUSES, null, 200, body);
    addOperation(Kind.COUNTS, null, 200, body);

    assertThat(checkHistory(Set.of())).isEqualTo(isValid ? Set.of() : Set.of(Property.ATTENDANCE));
  }

  @Test
  void detectsARoundAfterTheFinalRound() {
    readLatestRound(FINAL_ROUND_1);
    readLatestRound(createRound(2, false, 2000, 3500, 1));
    assertViolation(Property.FINALITY);
  }

  @Test
  void detectsAnUnfinishedRunAfterTheCutoffUnlessItMayBeLate() {
    nowSeconds = CUTOFF_SECONDS + 1;
    readLatestRound(ROUND_1);
    assertViolation(Property.FINALITY);
    assertThat(checkHistory(Set.of(RUN))).isEmpty();
  }

  @Test
  void detectsALateFinalization() {
    readSelections(1, A_MOVED, B_DEFAULT);
    readRun(1, Instant.ofEpochSecond(CUTOFF_SECONDS + 1));
    assertViolation(Property.FINALITY);
  }

  @Test
  void acceptsAnAmendmentThatKeepsItsFrozenSlots() {
    readAmendment(1, 1, A_MOVED);
    assertThat(checkHistory(Set.of())).isEmpty();
  }

  @Test
  void detectsAnAmendmentThatChangesAFrozenSlot() {
    readAmendment(1, 1, A_DEFAULT);
    assertViolation(Property.AMENDMENT);
  }

  @Test
  void detectsAnAmendmentThatChangesTooFewAgents() {
    readAmendment(0, 2, A_DEFAULT);
    assertViolation(Property.AMENDMENT);
  }

  @Test
  void detectsAnAmendmentThatChangesAnOfflineAgent() {
    readAmendment(0, 1, A_DEFAULT);
    assertThat(checkHistory(Set.of())).isEmpty();
    assertThat(
            checkHistory(new Exemptions(Set.of(), (run, host) -> 0, Map.of("second", Set.of("a")))))
        .containsExactly(Property.AMENDMENT);
  }

  @Test
  void detectsARoundOfADiscardedRun() {
    state = "discarded";
    readRun(0, null);
    assertThat(checkHistory(Set.of())).contains(Property.CONDITION);
  }

  @ParameterizedTest
  @CsvSource({"1000000, false", "1, true"})
  void detectsAConditionalRoundAboveItsLimit(long limitWatts, boolean expected) {
    upperLimitWatts = List.of(limitWatts, limitWatts);
    readRun(0, null);

    assertThat(checkHistory(Set.of()).contains(Property.CONDITION)).isEqualTo(expected);
  }

  @Test
  void detectsARunThatIgnoresItsInputs() {
    var inputs = new Operation.Inputs("2030-01-01", List.of(1.0, 2.0), List.of());
    addOperation(
        "", Kind.INPUTS, null, 200, new Body(List.of(), List.of(), List.of(), inputs, null, null));
    assertViolation(Property.DAILY_INPUTS);
  }

  @ParameterizedTest
  @CsvSource({"2000, 0", "500, 1"})
  void requiresAShortPlanToRepeatItsMorning(long lookaheadWatts, int errorCount) {
    Body body =
        createAnswer(
            0,
            new Entry("a", 0, new long[] {3000, 0, 3000}),
            new Entry("b", 0, new long[] {2000, 500, lookaheadWatts}));
    assertThat(body.answers().get(0).errors()).hasSize(errorCount);
  }

  @Test
  void requiresTheDeclaredFallbackCurve() {
    createReducer(LongStream.range(0, 24).boxed().toList());
    readRun(0, null);
    assertThat(findProfileErrors(0, 12, 0)).isEmpty();
    assertThat(findProfileErrors(0, 12, 12)).hasSize(1);
  }

  @Test
  void detectsAnUnauthorizedRead() {
    addOperation(Kind.UNAUTHORIZED, null, 200, Body.EMPTY);
    assertViolation(Property.ACCESS_CONTROL);
  }

  @Test
  void detectsAServerError() {
    addOperation(Kind.ROUND, null, 500, Body.EMPTY);
    assertViolation(Property.VALID_STATUS);
  }

  @Test
  void rejectsAHistoryWithoutEvidence() {
    readRun(1, Instant.ofEpochSecond(nowSeconds));
    assertViolation(Property.COVERAGE);
    operations.clear();
    assertViolation(Property.COVERAGE);
  }

  private static RoundTotal createRound(
      int round, boolean isFinal, long firstWatts, long secondWatts, int movedCount) {
    return new RoundTotal(
        round,
        isFinal,
        round,
        0,
        List.of(firstWatts, secondWatts),
        List.of(
            BigInteger.valueOf(Math.max(firstWatts, secondWatts)),
            BigInteger.valueOf(movedCount * 1_000_000L)),
        2,
        0,
        movedCount);
  }

  private Body createAnswer(int round, Entry... entries) {
    var response = new SelectionReducer.Response(RUN, round, false, List.of(entries), List.of());
    return new Body(List.of(), List.of(), List.of(reducer.reduceResponse("host", response)));
  }

  private List<String> findProfileErrors(long... watts) {
    return createAnswer(0, A_DEFAULT, new Entry("b", null, watts)).answers().get(0).errors();
  }

  /** Replaces the history by a round 0 of two selections, and checks it. */
  private Set<Property> checkBaseline(Entry first, Entry second) {
    operations.clear();
    readRun(0, null);
    readSelections(0, first, second);
    var sum = operations.get(1).body().answers().get(0).sum();
    var cost = createRound(0, false, sum.watts().get(0), sum.watts().get(1), 0).cost();
    readLatestRound(
        new RoundTotal(0, false, 0, 0, sum.watts(), cost, 2, sum.standardProfileCount(), 0));
    return checkHistory(Set.of());
  }

  private void createReducer(@Nullable List<Long> fallbackWatts) {
    var host =
        new Deployment.Server("host", "host", "", "", List.of("a", "b"), null, fallbackWatts);
    reducer =
        new SelectionReducer(new PlanCatalog(directory, new Deployment("", "", List.of(host))));
  }

  /** Ends the run, and adds an amendment in which agent a has {@code selection}. */
  private void readAmendment(int frozenSlotCount, int minMovers, Entry selection) {
    readFinalSelections(RUN, A_MOVED);
    List<RunState> runs =
        List.of(
            createRun(RUN, 1, Instant.ofEpochSecond(nowSeconds), 0, 1),
            createRun("second", 1, null, frozenSlotCount, minMovers));
    addOperation(Kind.RUNS, null, 200, new Body(runs, List.of(), List.of()));
    readFinalSelections("second", selection);
  }

  private void readFinalSelections(String run, Entry first) {
    var response =
        new SelectionReducer.Response(run, 1, true, List.of(first, B_DEFAULT), List.of());
    addOperation(
        run,
        Kind.SELECTIONS,
        1,
        200,
        new Body(List.of(), List.of(), List.of(reducer.reduceResponse("host", response))));
  }

  private void readRun(int latestRound, @Nullable Instant finalizedAt) {
    addOperation(
        Kind.RUNS,
        null,
        200,
        new Body(List.of(createRun(RUN, latestRound, finalizedAt, 0, 1)), List.of(), List.of()));
  }

  private RunState createRun(
      String id,
      int latestRound,
      @Nullable Instant finalizedAt,
      int frozenSlotCount,
      int minMovers) {
    var run =
        new RunState(
            id,
            "2030-01-01",
            "peak",
            Instant.ofEpochSecond(CUTOFF_SECONDS),
            Instant.EPOCH,
            finalizedAt,
            latestRound,
            id.equals(RUN) ? null : RUN,
            frozenSlotCount,
            ZoneId.of("UTC"),
            43_200,
            2,
            new Operation.Settings(minMovers),
            List.of(),
            upperLimitWatts,
            state,
            false,
            !upperLimitWatts.isEmpty());
    reducer.recordRun(run);
    return run;
  }

  private void readLatestRound(RoundTotal round) {
    addOperation(Kind.ROUND, null, 200, new Body(List.of(), List.of(round), List.of()));
  }

  private void readSelections(int round, Entry... entries) {
    addOperation(Kind.SELECTIONS, round, 200, createAnswer(round, entries));
  }

  private void addOperation(Kind kind, @Nullable Integer round, int status, Body body) {
    addOperation(RUN, kind, round, status, body);
  }

  private void addOperation(String run, Kind kind, @Nullable Integer round, int status, Body body) {
    operations.add(
        new Operation(
            new Call(kind == Kind.SELECTIONS ? "host" : "ledger", kind, run, round),
            Instant.ofEpochSecond(nowSeconds),
            Instant.ofEpochSecond(nowSeconds + 1),
            status,
            body));
    nowSeconds += 2;
  }

  private Set<Property> checkHistory(Set<String> lateRunIds) {
    return checkHistory(new Exemptions(lateRunIds, (run, host) -> 0));
  }

  private Set<Property> checkHistory(Exemptions exemptions) {
    return HistoryChecker.checkHistory(new History(List.of("host"), operations), exemptions)
        .getViolatedProperties();
  }

  private void assertViolation(Property expected) {
    assertThat(checkHistory(Set.of())).containsExactly(expected);
  }
}
