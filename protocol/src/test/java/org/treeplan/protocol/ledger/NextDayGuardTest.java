package org.treeplan.protocol.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.treeplan.core.calendar.StandardProfile;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.optimize.SearchSettings;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.message.Reply;
import org.treeplan.protocol.run.Amendment;
import org.treeplan.protocol.run.RunPhase;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.run.TreeSettings;

/** No home joins, so a run's rounds consist of standard profiles. */
class NextDayGuardTest {
  private static final String AMENDMENT = "2027-01-12-2";
  private static final Objective PEAK = Objective.of("peak");

  private final LedgerState state = new LedgerState(TestRegistries.createRegistry(0), 3);
  private long nowMillis;
  private byte version = LedgerFormat.VERSION;
  private boolean endsAtConvergence;

  @BeforeEach
  void finalizeTheFirstDay() {
    openRun("2027-01-12", 100_000, Amendment.REQUESTED);
    finalizeAtCutoff("2027-01-12-1");
  }

  @ParameterizedTest
  @CsvSource({"900000,true", "1100000,false"})
  void freezesAtTheOpeningIfTheNextDayIsDueFirst(long nextCutoffMillis, boolean expected) {
    openRun("2027-01-13", nextCutoffMillis, Amendment.REQUESTED);
    openRun("2027-01-12", 1_000_000, Amendment.REQUESTED);

    assertThat(isFrozen()).isEqualTo(expected);
  }

  @Test
  void freezesAtTheOpeningIfTheNextDayEndsAtConvergence() {
    endsAtConvergence = true;
    openRun("2027-01-13", 5_000_000, Amendment.REQUESTED);
    openRun("2027-01-12", 1_000_000, Amendment.REQUESTED);

    assertThat(isFrozen()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"500000,true", "1030000,true", "1100000,false"})
  void freezesAnAmendmentWhenTheNextDayOpens(long nextCutoffMillis, boolean expected) {
    openRun("2027-01-12", 1_000_000, Amendment.REQUESTED);
    long key = getKey(AMENDMENT);
    openRun("2027-01-13", nextCutoffMillis, Amendment.REQUESTED);

    assertThat(isFrozen()).isEqualTo(expected);
    assertThat(apply(new Command.ClaimEpoch(key, 0, 5, 11)))
        .isInstanceOf(expected ? Reply.Refused.class : Reply.Done.class);
    assertThat(state.getRun(AMENDMENT).phase()).isEqualTo(RunPhase.JOINING);
    assertThat(state.getRun(AMENDMENT).request().startAtMillis() > nowMillis).isEqualTo(expected);
  }

  @Test
  void endsAnAmendmentWithRoundsAJoinPeriodBeforeTheNextDayStarts() {
    openRun("2027-01-12", 1_000_000, Amendment.REQUESTED);
    state.readRuns(runs -> runs.getById(AMENDMENT)).startWithoutRoot(nowMillis);
    endsAtConvergence = true;
    openRun("2027-01-13", 5_000_000, Amendment.REQUESTED);

    assertThat(state.getRun(AMENDMENT).phase()).isEqualTo(RunPhase.FINAL);
    RunRequest next = state.getRun("2027-01-13-1").request();
    assertThat(next.waitsForStart()).isTrue();
    assertThat(next.startAtMillis()).isEqualTo(nowMillis + 30_000);
  }

  @Test
  void reopensAnAmendmentWithoutRounds() {
    version = 5;
    openRun("2027-01-12", 1_000_000, Amendment.REQUESTED);
    long key = getKey(AMENDMENT);
    finalizeTheNextDay();

    assertThat(isFrozen()).isTrue();
    assertThat(state.getRun(AMENDMENT).phase()).isEqualTo(RunPhase.JOINING);
    assertThat(state.getRun(AMENDMENT).request().startAtMillis()).isGreaterThan(nowMillis);
    assertThat(apply(new Command.ClaimEpoch(key, 0, 5, 11))).isInstanceOf(Reply.Refused.class);
  }

  @ParameterizedTest
  @CsvSource({"true,FINAL", "false,OPTIMIZING"})
  void endsAnAmendmentWithRoundsUnlessAnEarlierReleaseOpenedIt(
      boolean tracksNextDay, RunPhase expected) {
    openRun("2027-01-12", 1_000_000, new Amendment(List.of(), false, false, tracksNextDay, false));
    state.readRuns(runs -> runs.getById(AMENDMENT)).startWithoutRoot(nowMillis);
    finalizeTheNextDay();

    assertThat(state.getRun(AMENDMENT).phase()).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"2027-01-20,2027-01-21", "2027-01-21,2027-01-20"})
  void freezesAFirstRunBesideARunOfTheNextDay(String firstDate, String secondDate) {
    openRun(firstDate, 1_000_000, Amendment.REQUESTED);
    openRun(secondDate, 1_000_000, Amendment.REQUESTED);

    assertThat(isFrozen("2027-01-20-1")).isTrue();
    assertThat(isFrozen("2027-01-21-1")).isFalse();
  }

  @Test
  void freezesAFirstRunOnceItsHomesAddTheLookahead() {
    String id = "2027-01-20-1";
    openRun("2027-01-20", 1_000_000, Amendment.REQUESTED);
    long key = getKey(id);
    apply(new Command.SetHorizon(key, 0, false));
    openRun("2027-01-21", 500_000, Amendment.REQUESTED);
    finalizeAtCutoff("2027-01-21-1");
    assertThat(getKey(id)).isEqualTo(key);

    apply(new Command.SetHorizon(key, 0, true));

    assertThat(isFrozen(id)).isTrue();
  }

  @Test
  void letsAFirstRunSearchUntilAJoinPeriodBeforeTheNextDayStarts() {
    String id = "2027-01-20-1";
    openRun("2027-01-20", 1_000_000, Amendment.REQUESTED);
    state.readRuns(runs -> runs.getById(id)).startWithoutRoot(nowMillis);

    openRun("2027-01-21", 900_000, Amendment.REQUESTED);

    RunRequest next = state.getRun("2027-01-21-1").request();
    assertThat(next.waitsForStart()).isTrue();
    assertThat(next.startAtMillis()).isEqualTo(500_000);
    nowMillis = 469_999;
    apply(new Command.FinalizeIfDue(getKey(id)));
    assertThat(state.getRun(id).phase()).isEqualTo(RunPhase.OPTIMIZING);
    nowMillis++;
    apply(new Command.FinalizeIfDue(getKey(id)));
    assertThat(state.getRun(id).phase()).isEqualTo(RunPhase.FINAL);
  }

  @Test
  void startsTheNextDayAJoinPeriodAfterAFirstRunHasConverged() {
    String id = "2027-01-20-1";
    endsAtConvergence = true;
    openRun("2027-01-20", 10_000_000, Amendment.REQUESTED);
    state.readRuns(runs -> runs.getById(id)).startWithoutRoot(nowMillis);
    openRun("2027-01-21", 90_000_000, Amendment.REQUESTED);
    apply(new Command.Reconfigure(0, List.of(), List.of(state.getRun("2027-01-21-1").request())));
    nowMillis += 10_000;

    apply(new Command.FinalizeRun(getKey(id), 0));

    assertThat(state.getRun("2027-01-21-1").request().startAtMillis())
        .isEqualTo(nowMillis + 30_000);
  }

  @Test
  void freezesNoFirstRunForANextDayThatCouldWait() {
    endsAtConvergence = true;
    openRun("2027-01-21", 90_000_000, Amendment.REQUESTED);
    openRun("2027-01-20", 1_000_000, Amendment.REQUESTED);

    assertThat(isFrozen("2027-01-20-1")).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"true", "false"})
  void postponesANextDayThatCanWaitUntilAFirstRunIsFinal(boolean isNextDayFirst) {
    endsAtConvergence = true;
    if (isNextDayFirst) {
      openRun("2027-01-21", 90_000_000, Amendment.REQUESTED);
    }
    openRun("2027-01-20", 1_000_000, Amendment.REQUESTED);
    if (!isNextDayFirst) {
      openRun("2027-01-21", 90_000_000, Amendment.REQUESTED);
    }
    long nextKey = getKey("2027-01-21-1");
    apply(new Command.SetHorizon(getKey("2027-01-20-1"), 0, true));

    assertThat(isFrozen("2027-01-20-1")).isFalse();
    assertThat(getKey("2027-01-21-1")).isEqualTo(nextKey);
    assertThat(state.getRun("2027-01-21-1").request().waitsForStart()).isTrue();
    assertThat(state.getRun("2027-01-21-1").request().startAtMillis()).isEqualTo(1_030_000);

    state.readRuns(runs -> runs.getById("2027-01-20-1")).startWithoutRoot(nowMillis);
    apply(new Command.FinalizeRun(getKey("2027-01-20-1"), 0));

    assertThat(state.getRun("2027-01-21-1").request().startAtMillis())
        .isEqualTo(nowMillis + 30_000);
  }

  @ParameterizedTest
  @CsvSource({"1900000,false", "90000000,true"})
  void freezesAFirstRunIfTheNextDayCannotWait(long nextCutoffMillis, boolean hasRound) {
    endsAtConvergence = true;
    openRun("2027-01-21", nextCutoffMillis, Amendment.REQUESTED);
    if (hasRound) {
      state.readRuns(runs -> runs.getById("2027-01-21-1")).startWithoutRoot(nowMillis);
    }
    openRun("2027-01-20", 1_000_000, Amendment.REQUESTED);

    assertThat(isFrozen("2027-01-20-1")).isTrue();
  }

  private void finalizeTheNextDay() {
    openRun("2027-01-13", 500_000, Amendment.REQUESTED);
    finalizeAtCutoff("2027-01-13-1");
  }

  private void finalizeAtCutoff(String id) {
    nowMillis = state.getRun(id).request().cutoffMillis();
    apply(new Command.FinalizeIfDue(getKey(id)));
  }

  private void openRun(String date, long cutoffMillis, Amendment amendment) {
    RunRequest request =
        new RunRequest(
            state.listRuns().size() + 1,
            date,
            "UTC",
            LocalDate.parse(date).atStartOfDay(ZoneOffset.UTC).toInstant().toEpochMilli(),
            3600,
            StandardProfile.createShape(24),
            nowMillis,
            cutoffMillis,
            endsAtConvergence,
            TreeSettings.create(4, 512, 32, 1),
            SearchSettings.create(PEAK));
    assertThat(
            apply(
                new Command.OpenRun(
                    request
                        .withLookahead(12, PEAK)
                        .withLookaheadIncluded(true)
                        .withAmendment(amendment))))
        .isInstanceOf(Reply.Opened.class);
  }

  private boolean isFrozen() {
    return isFrozen(AMENDMENT);
  }

  private boolean isFrozen(String id) {
    return state.getRun(id).request().amendment().orElseThrow().freezesNextDay();
  }

  private long getKey(String id) {
    return state.readRuns(runs -> runs.getById(id).getSpec().key());
  }

  private Reply apply(Command command) {
    byte[] entry = LedgerFormat.encodeCommand(command);
    entry[0] = version;
    return LedgerFormat.REPLY.decode(state.apply(entry, nowMillis));
  }
}
