package org.treeplan.node.ledgerapi;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.node.http.TestServer.assertProblem;
import static org.treeplan.node.http.TestServer.readSuccess;

import java.io.IOException;
import java.net.http.HttpResponse;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.Collections;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.treeplan.core.cost.Objective;
import org.treeplan.protocol.ledger.LedgerFormat;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.run.RunRequest;

/** Which prices, targets and limits a run gets from the schedule and from its date. */
class DailyInputsTest {
  private static final String PATH = "/v1/inputs/2027-01-12";
  private static final String RUN_ID = "2027-01-12-1";
  private static final String OPEN_AT = "2027-01-11T12:00:00+01:00";

  /** No home joins, so round 0 is committed only then. */
  private static final String CUTOFF = "2027-01-11T15:00:00+01:00";

  private static final String LATER_CUTOFF = "2027-01-11T16:00:00+01:00";

  @AutoClose private final TestReplica replica = new TestReplica();

  @ParameterizedTest
  @CsvSource({
    "2027-03-28,8,12,price,prices,1000000",
    "2027-03-28,8,12,target,target_watts,1",
    "2027-10-31,12,8,price,prices,1000000",
    "2027-10-31,12,8,target,target_watts,1"
  })
  void followsTheWallClockOnATransitionDay(
      LocalDate date, int endSlot, int resumeSlot, String cost, String field, long scale) {
    String slots = Arrays.toString(LongStream.range(0, 96).toArray());
    readSuccess(
        putSchedule(
            "'cost': '%s', '%s': %s, 'lower_limit_watts': %s, 'upper_limit_watts': %s"
                .formatted(cost, field, slots, slots, slots)));
    replica.advanceClock(date.minusDays(1) + "T11:30:00Z");

    long[] expected =
        LongStream.concat(LongStream.range(0, endSlot), LongStream.range(resumeSlot, 96)).toArray();
    Objective objective = replica.getObjective(date + "-1");
    assertThat(Arrays.stream(objective.curve()).map(value -> value / scale).toArray())
        .isEqualTo(expected);
    assertThat(objective.limits().lowerWatts()).isEqualTo(expected);
    assertThat(objective.limits().upperWatts()).isEqualTo(expected);
  }

  @Test
  void aScheduledLookaheadTakesTheMorningOfLaterPrices() {
    readSuccess(putSchedule("'lookahead_hours': 6, " + formatCurve("prices", 1)));
    replica.advanceClock(OPEN_AT);
    readSuccess(patchInputs("prices", 2));
    assertThat(getHorizonObjective().curve()).hasSize(120).containsOnly(2_000_000);
    assertProblem(putSchedule("'lookahead_hours': 25"), 400, "lookahead_hours");
  }

  @Test
  void aCurveOfTheWholeHorizonSurvivesLaterInputsAndARestart() throws IOException {
    long[] limit = LongStream.range(0, 144).toArray();
    readSuccess(
        replica.sendRequest(
            "POST",
            "/v1/runs",
            "{'date': '2027-01-12', 'cutoff': '%s', 'upper_limit_watts': %s}"
                .formatted(CUTOFF, Arrays.toString(limit))));
    readSuccess(patchPrices(2));
    replica.restartFromSnapshot();
    assertThat(getHorizonObjective().limits().upperWatts()).isEqualTo(limit);
    assertThat(replica.getObjective(RUN_ID).limits().upperWatts()).hasSize(96);
  }

  @Test
  void refusesAScheduleThatFitsOnlyTheNextDay() {
    replica.advanceClock("2027-03-27T09:00:00+01:00");
    String limit = "'upper_limit_watts': " + Collections.nCopies(92, 5);
    assertProblem(putSchedule(limit), 400, "92 values, expected 96");
    readSuccess(replica.sendRequest("PATCH", "/v1/inputs/2027-03-28", "{" + limit + "}"));
  }

  @Test
  void reportsAStoredScheduleThatCannotOpen() {
    String json = formatSchedule("'upper_limit_watts': [1]").replace('\'', '"');
    replica.append(LedgerFormat.encodeCommand(new Command.PutSetting("schedule.v1", json))).join();
    replica.advanceClock(OPEN_AT);
    assertThat(replica.sendRequest("GET", "/metrics", "").body())
        .contains("treeplan_schedule_overdue 1.0");
    assertThat(replica.getJson("/v1/schedule").get("problem").asText()).contains("expected 96");
  }

  @Test
  void appliesAScheduleChangeToTheOpenRun() {
    readSuccess(putSchedule("'cost': 'price', " + formatCurve("prices", 1)));
    replica.advanceClock(OPEN_AT);
    readSuccess(putSchedule("'cost': 'price', " + formatCurve("prices", 2)));
    replica.advanceClock(CUTOFF);
    assertThat(replica.getObjective(RUN_ID).curve()).containsOnly(2_000_000);
    assertThat(replica.getJson("/v1/runs").findValuesAsText("state")).containsExactly("final");
  }

  @Test
  void combinesInputsFromBeforeAndAfterOpeningOnTheirDateOnly() throws IOException {
    readSuccess(putSchedule(formatCurve("lower_limit_watts", 3)));
    readSuccess(patchInputs("upper_limit_watts", 7));
    replica.restartFromSnapshot();
    replica.advanceClock(OPEN_AT);
    readSuccess(patchPrices(2));
    replica.restartFromSnapshot();
    replica.advanceClock("2027-01-12T12:00:00+01:00");

    Objective objective = replica.getObjective(RUN_ID);
    assertThat(objective.curve()).containsOnly(2_000_000);
    assertThat(objective.limits().lowerWatts()).containsOnly(3);
    assertThat(objective.limits().upperWatts()).containsOnly(7);
    assertThat(replica.listRunIds("")).containsExactly("2027-01-13-1", RUN_ID);
    assertThat(replica.getObjective("2027-01-13-1").name()).isEqualTo("peak");
    assertThat(replica.getObjective("2027-01-13-1").limits().upperWatts()).isEmpty();
  }

  @Test
  void givesAManualRunTheInputsThatItDoesNotSet() {
    readSuccess(patchPrices(2));
    readSuccess(patchInputs("upper_limit_watts", 7));
    String body =
        "{'date': '2027-01-12', 'cutoff': '%s', %s}"
            .formatted(CUTOFF, formatCurve("upper_limit_watts", 9));
    readSuccess(replica.sendRequest("POST", "/v1/runs", body));
    readSuccess(patchInputs("lower_limit_watts", 1));

    assertThat(replica.getObjective(RUN_ID).curve()).containsOnly(2_000_000);
    assertThat(replica.getObjective(RUN_ID).limits().lowerWatts()).containsOnly(1);
    assertThat(replica.getObjective(RUN_ID).limits().upperWatts()).containsOnly(9);
    assertProblem(replica.sendRequest("DELETE", PATH, ""), 409, "no schedule");
    assertThat(replica.sendRequest("POST", "/v1/runs", body).body()).contains("2027-01-12-2");
  }

  @Test
  void revertsTheOpenRunToTheSchedule() {
    readSuccess(putSchedule("'cost': 'rss', " + formatCurve("target_watts", 1)));
    readSuccess(patchInputs("target_watts", 2));
    replica.advanceClock(OPEN_AT);
    assertThat(replica.getObjective(RUN_ID).name()).isEqualTo("rss");
    assertThat(replica.getObjective(RUN_ID).curve()).containsOnly(2);
    assertThat(readSuccess(replica.sendRequest("DELETE", PATH, ""))).isEmpty();
    assertThat(replica.getObjective(RUN_ID).curve()).containsOnly(1);
  }

  @Test
  void appliesInputsThatRaceWithTheOpening() {
    readSuccess(putSchedule(""));
    replica.beforeNextAppend.set(() -> replica.advanceClock(OPEN_AT));
    readSuccess(patchPrices(2));
    assertThat(replica.getObjective(RUN_ID).curve()).containsOnly(2_000_000);
  }

  @Test
  void refusesInputsThatRaceWithTheStartOrFollowIt() {
    readSuccess(putSchedule(""));
    replica.advanceClock(OPEN_AT);
    replica.beforeNextAppend.set(() -> replica.advanceClock(CUTOFF));
    assertProblem(patchPrices(2), 409, "has started");
    assertProblem(patchPrices(2), 409, RUN_ID + " has started");
    assertThat(replica.getJson(PATH)).isEmpty();
    assertThat(replica.getObjective(RUN_ID).name()).isEqualTo("peak");
  }

  @Test
  void appliesAScheduleThatRacesWithADepositAfterItsCommit() {
    readSuccess(putSchedule(""));
    replica.advanceClock(OPEN_AT);
    Runnable commit = replica.depositFirstJoin();
    Executor delayed = CompletableFuture.delayedExecutor(300, TimeUnit.MILLISECONDS);
    replica.beforeNextAppend.set(() -> delayed.execute(commit));

    readSuccess(putSchedule(formatCurve("upper_limit_watts", 7)));

    assertThat(replica.getRun(RUN_ID).joinedCount()).isEqualTo(1);
  }

  @Test
  void refusesInputsThatNoRunCouldUse() {
    readSuccess(patchInputs("upper_limit_watts", 7));
    assertProblem(putSchedule(formatCurve("lower_limit_watts", 8)), 400, "inputs of 2027-01-12");
    readSuccess(putSchedule(formatCurve("lower_limit_watts", 3)));
    assertProblem(patchInputs("upper_limit_watts", 2), 400, "exceeds the upper limit");
    assertProblem(
        replica.sendRequest("PATCH", PATH, "{'cost': 'price', 'prices': [1]}"), 400, "expected 96");
    assertProblem(replica.sendRequest("PATCH", "/v1/inputs/2027-01-10", "{}"), 400, "date is");
    assertProblem(
        replica.server.sendRequest("PATCH", PATH, TestReplica.READER_TOKEN, "{}"),
        403,
        "read-only");
    assertThat(replica.getJson(PATH).at("/upper_limit_watts/0").asInt()).isEqualTo(7);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "'cost': 'peak'", "'cost': 'variance'"})
  void changesTheSchedulesCostOnlyIfAnotherIsNamed(String options) {
    readSuccess(putSchedule(options));
    assertProblem(patchInputs("prices", 2), 400, "--cost price");
    assertProblem(patchInputs("target_watts", 2), 400, "--cost target");
    assertThat(replica.getJson(PATH)).isEmpty();

    readSuccess(patchPrices(2));
    readSuccess(patchInputs("prices", 3));
    readSuccess(putSchedule(options));
    replica.advanceClock(OPEN_AT);
    assertThat(replica.getObjective(RUN_ID).curve()).containsOnly(3_000_000);
  }

  @Test
  void replacesTheSchedulesPricesByANamedPeak() {
    readSuccess(putSchedule(formatCurve("prices", 1)));
    readSuccess(replica.sendRequest("PATCH", PATH, "{'cost': 'peak'}"));
    replica.advanceClock(OPEN_AT);
    assertThat(replica.getObjective(RUN_ID).name()).isEqualTo("peak");
  }

  @Test
  void refusesAScheduleWhoseCostEarlierInputsWouldChange() {
    readSuccess(patchInputs("prices", 2));
    assertProblem(putSchedule(""), 400, "inputs of 2027-01-12: the cost in force is");
    readSuccess(replica.sendRequest("PATCH", PATH, "{'cost': 'price'}"));
    readSuccess(putSchedule(""));
  }

  @Test
  void keepsTheCostOfAnOpenOrAmendedRun() {
    readSuccess(openRun(CUTOFF, "'fresh': false"));
    assertProblem(patchInputs("prices", 2), 400, "--cost price");
    replica.advanceClock(CUTOFF);
    assertProblem(openRun(LATER_CUTOFF, formatCurve("prices", 2)), 400, "--cost price");
    readSuccess(openRun(LATER_CUTOFF, "'cost': 'price', " + formatCurve("prices", 2)));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 6, 12, 24})
  void cropsInputsOfTheLongestHorizonToTheRuns(int lookaheadHours) {
    long[] limit = LongStream.range(0, 192).toArray();
    readSuccess(
        replica.sendRequest(
            "PATCH", PATH, "{'upper_limit_watts': " + Arrays.toString(limit) + "}"));
    readSuccess(openRun(CUTOFF, "'lookahead_hours': " + lookaheadHours));
    assertThat(getHorizonObjective().limits().upperWatts())
        .isEqualTo(Arrays.copyOf(limit, 96 + 4 * lookaheadHours));
  }

  @Test
  void namesTheLimitsOfALookaheadThatItExcludes() {
    long[] limit =
        LongStream.range(0, 192)
            .map(slot -> slot >= 88 && slot < 104 ? 1_000_000 : Objective.MAX_CURVE_VALUE)
            .toArray();
    readSuccess(openRun(CUTOFF, "'upper_limit_watts': " + Arrays.toString(limit)));
    replica.advanceClock(CUTOFF);
    assertThat(replica.getJson("/v1/runs/" + RUN_ID).findValuesAsText("message"))
        .anyMatch(
            message ->
                message.contains("not checked in slots 96-103 (00:00-02:00 on the next day)"));
  }

  @Test
  void acceptsInputsAfterARestoreHasAbandonedTheDatesAmendment() {
    readSuccess(openRun(CUTOFF, formatCurve("prices", 2)));
    replica.advanceClock(CUTOFF);
    readSuccess(openRun(LATER_CUTOFF, formatCurve("prices", 2)));
    replica.append(LedgerFormat.encodeCommand(new Command.MarkRestored(1))).join();

    readSuccess(patchInputs("upper_limit_watts", 7));
    readSuccess(openRun(LATER_CUTOFF, formatCurve("prices", 3)));

    assertThat(replica.getObjective("2027-01-12-3").limits().upperWatts()).containsOnly(7);
  }

  @Test
  void aManualRunAfterAnOutageTakesTheSchedulesOptions() {
    readSuccess(
        putSchedule(
            "'burden_weight': 0.1, 'max_iterations': 9, " + formatCurve("upper_limit_watts", 7)));
    readSuccess(patchPrices(2));
    replica.advanceClock(CUTOFF);

    readSuccess(openRun(LATER_CUTOFF, "'max_iterations': 5"));
    readSuccess(openRun(LATER_CUTOFF, "'no_limits': true"));
    readSuccess(openRun(LATER_CUTOFF, "'fresh': true"));

    assertThat(replica.getObjective(RUN_ID).limits().upperWatts()).containsOnly(7);
    assertThat(replica.getObjective(RUN_ID).curve()).containsOnly(2_000_000);
    assertThat(replica.getRequest(RUN_ID).search().burdenWeight()).isEqualTo(0.1);
    assertThat(replica.getRequest(RUN_ID).search().maxIterations()).isEqualTo(5);
    assertThat(replica.getObjective("2027-01-12-2").limits().upperWatts()).isEmpty();
    assertThat(replica.getObjective("2027-01-12-3").limits().upperWatts()).isEmpty();
  }

  @Test
  void theCurveOfAManualRunReplacesTheSchedulesCost() {
    readSuccess(putSchedule("'cost': 'variance'"));

    readSuccess(openRun(LATER_CUTOFF, formatCurve("prices", 2)));

    assertThat(replica.getObjective(RUN_ID).name()).isEqualTo("price");
    assertProblem(
        replica.sendRequest(
            "POST", "/v1/runs", "{'date': '+999999999-12-31', 'cutoff': '%s'}".formatted(CUTOFF)),
        400,
        "date");
  }

  @Test
  void liftsTheInheritedLimitsButKeepsTheAmendmentsOwn() {
    readSuccess(patchInputs("upper_limit_watts", 7));
    readSuccess(openRun(CUTOFF, formatCurve("prices", 2)));
    replica.includeLookahead();
    replica.advanceClock(CUTOFF);
    readSuccess(openRun(LATER_CUTOFF, "'no_limits': true, " + formatCurve("lower_limit_watts", 9)));

    RunRequest amendment = replica.getRequest("2027-01-12-2");
    Objective objective = amendment.search().objective();
    assertThat(amendment.findBase()).isPresent();
    assertThat(objective.curve()).containsOnly(2_000_000);
    assertThat(objective.limits().upperWatts()).isEmpty();
    assertThat(objective.limits().lowerWatts()).containsOnly(9);
  }

  @ParameterizedTest
  @CsvSource({"true", "false"})
  void keepsTheStoredTargetForAnotherCostThatRequiresOne(boolean hasSchedule) {
    if (hasSchedule) {
      readSuccess(putSchedule("'cost': 'rss', " + formatCurve("target_watts", 1)));
    }
    readSuccess(patchInputs("target_watts", 2));

    readSuccess(openRun(CUTOFF, "'cost': 'rss'"));

    assertThat(replica.getObjective(RUN_ID).name()).isEqualTo("rss");
    assertThat(replica.getObjective(RUN_ID).curve()).containsOnly(2);
  }

  @Test
  void acceptsAScheduleWithAnotherCostOnceTheStoredPricesAreFixed() {
    readSuccess(patchInputs("prices", 2));
    assertProblem(putSchedule(""), 400, "--cost price");
    readSuccess(openRun("2027-01-11T10:00:00+01:00", "'finalize': 'cutoff'"));
    replica.advanceClock("2027-01-11T10:00:00+01:00");

    readSuccess(putSchedule(""));

    replica.advanceClock(OPEN_AT);
    assertThat(replica.getObjective("2027-01-12-2").name()).isEqualTo("price");
  }

  private HttpResponse<String> openRun(String cutoff, String fields) {
    return replica.sendRequest(
        "POST", "/v1/runs", "{'date': '2027-01-12', 'cutoff': '%s', %s}".formatted(cutoff, fields));
  }

  private HttpResponse<String> patchPrices(int price) {
    return replica.sendRequest(
        "PATCH", PATH, "{'cost': 'price', " + formatCurve("prices", price) + "}");
  }

  private HttpResponse<String> patchInputs(String field, int value) {
    return replica.sendRequest("PATCH", PATH, "{" + formatCurve(field, value) + "}");
  }

  private HttpResponse<String> putSchedule(String options) {
    return replica.sendRequest("PUT", "/v1/schedule", formatSchedule(options));
  }

  private static String formatSchedule(String options) {
    return "{'open_at': '12:00', 'start_at': '14:30', 'cutoff': '15:00', 'options': {%s}}"
        .formatted(options);
  }

  private static String formatCurve(String field, int value) {
    return "'" + field + "': " + Collections.nCopies(96, value);
  }

  private Objective getHorizonObjective() {
    return replica.getRequest(RUN_ID).withLookaheadIncluded(true).search().objective();
  }
}
