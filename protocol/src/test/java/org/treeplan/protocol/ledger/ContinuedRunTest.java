package org.treeplan.protocol.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.protocol.ledger.TestLedger.DATE;
import static org.treeplan.protocol.ledger.TestLedger.HOME_COUNT;

import java.time.Duration;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.protocol.member.AgentIdentity;
import org.treeplan.protocol.member.SelectionReader;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.run.Amendment;
import org.treeplan.protocol.run.RunPhase;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.run.RunSpec;
import org.treeplan.protocol.run.ZoneTotals;
import org.treeplan.protocol.token.Token;
import org.treeplan.protocol.token.TokenTable;

/** Runs that continue a result after the roster, the plans or the clock have changed. */
class ContinuedRunTest {
  private final TestLedger ledger = new TestLedger();
  private final RunRecord base =
      ledger.completeFirstRun(
          ledger.createRequest(DATE), 20_000_000, 20_000_000, 20_000_000, 20_000_000);

  @Test
  void countsAHomeWithANewDeviceOnce() {
    ledger.removeAgent(0);
    ledger.enrollHome("home0", 10_000);

    for (int amendment = 0; amendment < 2; amendment++) {
      RunRecord run = amendResult(0);
      assertThat(getTotal(run)).isEqualTo(getTotal(base));
      assertThat(run.getSpec().roster().ranges()).isEqualTo(base.getSpec().roster().ranges());
      assertThat(run.getSpec().omittedHomeCount()).isOne();
    }
  }

  @Test
  void keepsSlotsFrozenThatLackAForcedMoveWithinOnePlanSet() {
    RunRecord run = ledger.openRun(ledger.createRequest(DATE).withFrozenSlotCount(3));
    ledger.commitMove(run, getTotal(base), true);
    ledger.finalizeRun(run);

    assertThat(amendResult(1).getRequest().getFrozenSlotCount()).isEqualTo(3);
  }

  @Test
  void takesTheNewDeviceOfAHomeThatHadNotJoined() {
    ledger.removeAgent(HOME_COUNT - 1);
    ledger.enrollHome("home" + (HOME_COUNT - 1), 10_000);

    assertThat(amendResult(0).getSpec().roster().streamAgents())
        .hasSize(HOME_COUNT)
        .endsWith(HOME_COUNT);
  }

  @Test
  void keepsFrozenSlotsAfterARemoval() {
    ledger.removeAgent(HOME_COUNT - 1);

    assertThat(getTotal(amendResult(2))).startsWith(Arrays.copyOf(getTotal(base), 2));
  }

  @ParameterizedTest
  @CsvSource({"6,false", "5,true"})
  void countsANewHomeFromTheFirstUnfrozenSlot(byte formatVersion, boolean countsFrozenSlots) {
    ledger.formatVersion = formatVersion;
    ledger.enrollHome("new", 10_000);

    for (int frozenSlotCount : List.of(2, 3)) {
      RunRecord run = amendResult(frozenSlotCount);
      int[] watts =
          new SelectionReader(
                  new AgentIdentity(HOME_COUNT, new byte[32], 2, 10_000, false),
                  null,
                  run.getSpec().key(),
                  run.getRequest())
              .resolve(
                  Token.STANDARD_PROFILE,
                  10_000,
                  new int[0],
                  ledger.state.readRuns(
                      runs -> Inheritance.listEarlierTokens(runs, run, new int[] {HOME_COUNT})),
                  0)
              .countedWatts();
      assertThat(IntStream.of(watts).mapToObj(value -> value > 0))
          .containsExactly(countsFrozenSlots, countsFrozenSlots, true, true);
      assertThat(getTotal(run))
          .startsWith(
              IntStream.range(0, 4)
                  .mapToLong(slot -> getTotal(base)[slot] + watts[slot])
                  .toArray());
    }
  }

  @ParameterizedTest
  @CsvSource({"1,0", "2,2"})
  void addsFallbackCurvesOnlyAsASumOfMinMovers(int homeCount, int expectedAddedCount) {
    int[] curve = IntStream.range(400, 424).toArray();
    IntStream.range(0, homeCount).forEach(home -> ledger.enrollHome("new" + home, 10_000, curve));

    assertThat(amendResult(0).getTokens().getSize()).isEqualTo(HOME_COUNT + expectedAddedCount);
  }

  @Test
  void scalesAFittedShapeToTheLargestEnergy() {
    ledger.enrollHome("large", 20_000_000_000L);

    assertThat(getTotal(amendResult(0))[0]).isGreaterThan(getTotal(base)[0]);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void keepsSlotsFrozenOnlyIfTheyLackARevision(boolean isRevision) {
    RunRecord run = ledger.openRun(ledger.createRequest(DATE).withFrozenSlotCount(3));
    TokenTable tokens = run.getTokens().copy();
    tokens.set(0, new Token(2, (byte) 1, isRevision ? 8 : 7, 0));
    var content = TestRounds.createContent(getTotal(base), tokens, 0);
    ledger.execute(
        TestRounds.createCommit(
            run.getSpec().key(),
            0,
            3,
            0,
            new Command.RoundContent(
                content.total(),
                run.getHead().baseline().round().blinding(),
                content.updates(),
                0,
                content.zoneTotals(),
                content.zoneBlindings(),
                content.addedOffsets())));
    ledger.finalizeRun(run);

    assertThat(amendResult(1).getRequest().getFrozenSlotCount()).isEqualTo(isRevision ? 3 : 1);
    RunRequest fresh = ledger.createFreshRequest(DATE, 2);
    if (isRevision) {
      ledger.assertRefused(new Command.OpenRun(fresh), "frozen slots");
    } else {
      assertThat(ledger.openRun(fresh).getRequest().getFrozenSlotCount()).isZero();
    }
  }

  @Test
  void ordersRunsAfterAFastClock() {
    ledger.advanceClock(Duration.ofHours(-1));

    RunRecord run = amendResult(0);

    assertThat(run.getSpec().key()).isGreaterThan(base.getSpec().key());
    assertThat(run.getSpec().openedAtMillis()).isGreaterThan(base.getSpec().openedAtMillis());
    assertThat(run.getPhase()).as("phase before the cutoff").isEqualTo(RunPhase.FINAL);
  }

  @Test
  void keepsTheOpeningTimeOfAReopenedRun() {
    RunRequest request = ledger.createRequest(DATE);
    RunSpec first = ledger.openRun(request).getSpec();
    ledger.advanceClock(Duration.ofSeconds(1));

    ledger.execute(new Command.Reconfigure(0, List.of(), List.of(request)));

    assertThat(ledger.getRun(first.id()).getSpec().openedAtMillis())
        .isEqualTo(first.openedAtMillis());
  }

  @Test
  void keepsTheHigherMinMoversOfTheResult() {
    String date = "2027-01-20";
    ledger.completeFirstRun(ledger.createFreshRequest(date, 6), 9, 9, 9, 9);

    assertThat(ledger.openRun(ledger.createFreshRequest(date, 5)).getRequest().tree().minMovers())
        .isEqualTo(6);
  }

  @Test
  void knowsTheAnchorsAfterARunThatNobodyJoined() {
    String date = "2027-01-20";
    ledger.finalizeRun(ledger.openRun(ledger.createRequest(date)));

    assertThat(ledger.openRun(ledger.createRequest(date)).getAnchors().hasTotals()).isTrue();
  }

  @Test
  void refusesARunBesideThatOfEnrolledHomes() {
    TestLedger mixed = new TestLedger(10);
    mixed.openRun(mixed.createRequest(DATE));

    mixed.assertRefused(new Command.OpenRun(mixed.createFreshRequest(DATE, 4)), "is unfinished");
  }

  @Test
  void protectsEnrolledHomesAfterAnAmendmentThatLeftThemOut() {
    TestLedger mixed = new TestLedger(10);
    mixed.completeFirstRun(mixed.createFreshRequest(DATE, 3), 9, 9, 9, 9);
    mixed.finalizeRun(
        mixed.openRun(mixed.createFreshRequest(DATE, 4).withAmendment(Amendment.REQUESTED)));

    mixed.assertRefused(
        new Command.OpenRun(mixed.createFreshRequest(DATE, 4)), "leaves out the enrolled homes");
    assertThat(mixed.openRun(mixed.createRequest(DATE)).getRequest().tree().minMovers())
        .isEqualTo(3);
  }

  @Test
  void keepsAZoneAtItsSizeAfterRemovals() {
    String date = "2027-01-20";
    ledger.setFeeders(0, 1);
    ledger.finalizeRun(ledger.openRun(ledger.createRequest(date)));
    IntStream.of(0, 2, 4, 6, 8).forEach(ledger::removeAgent);

    assertThat(ledger.openRun(ledger.createRequest(date)).getSpec().getGrid().nodes()).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void raisesTheCostWithoutNewPlansOnlyForRevisedShifts(boolean hasRevisedShifts) {
    RunRecord run = ledger.openRun(ledger.createRequest(DATE).withFrozenSlotCount(1));
    long[] change = TestRounds.createTotal(0, 1000, 1000, 1000);
    var content =
        new Command.RoundContent(
            Aggregate.sum(List.of(getTotal(base), change)),
            run.getHead().baseline().round().blinding()
                + TestRounds.createContent(change, TokenTable.create(0), 0).blinding(),
            List.of(),
            0,
            ZoneTotals.NONE,
            new long[0],
            ZoneTotals.NONE);
    var commit =
        new Command.CommitRound(
            run.getSpec().key(),
            0,
            3,
            0,
            content,
            1,
            Optional.empty(),
            new byte[0],
            Optional.empty(),
            hasRevisedShifts,
            new BitSet());

    if (hasRevisedShifts) {
      ledger.execute(commit);
      assertThat(ledger.state.getRounds(run.getSpec().id()))
          .singleElement()
          .extracting(round -> round.total())
          .isEqualTo(content.total());
    } else {
      ledger.assertRefused(commit, "cost is worse");
    }
  }

  private RunRecord amendResult(int frozenSlotCount) {
    return ledger.finalizeRun(
        ledger.openRun(ledger.createRequest(DATE).withFrozenSlotCount(frozenSlotCount)));
  }

  private static long[] getTotal(RunRecord run) {
    return run.findLatestRound().orElseThrow().total();
  }
}
