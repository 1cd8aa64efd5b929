package org.treeplan.protocol.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.protocol.ledger.TestLedger.DATE;
import static org.treeplan.protocol.ledger.TestLedger.HOME_COUNT;

import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.treeplan.core.cost.Limits;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.cost.Weights;
import org.treeplan.core.optimize.Certificate;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.core.plan.Freeze;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.run.Amendment;
import org.treeplan.protocol.run.Round;
import org.treeplan.protocol.run.RunPhase;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.run.RunSpec;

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
  void neverMovesTheFreezeBackwards() {
    amendResult(3);

    assertThat(amendResult(1).getRequest().getFreeze()).isEqualTo(new Freeze(3, 4));
    ledger.assertRefused(new Command.OpenRun(ledger.createFreshRequest(DATE, 2)), "frozen slots");
  }

  @Test
  void refusesARoundThatChangesAFrozenSlot() {
    RunRecord run = ledger.openRun(ledger.createRequest(DATE).withFrozenSlotCount(1));

    ledger.assertRefused(ledger.prepareMove(run, -1, -1, -1, -1), "changes a frozen slot");
    ledger.execute(ledger.prepareMove(run, 0, -1, -1, -1));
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

  @Test
  void countsANewHomeFromTheFirstUnfrozenSlot() {
    ledger.enrollHome("new", 10_000);

    for (int frozenSlotCount : List.of(2, 3)) {
      RunRecord run = amendResult(frozenSlotCount);
      int[] watts = run.getRequest().computeProfile(10_000, new int[0]);
      long[] before = getTotal(base);

      assertThat(watts[2]).isPositive();
      assertThat(run.getProfiles().getFirstCountedSlot(HOME_COUNT)).isEqualTo(2);
      assertThat(getTotal(run))
          .startsWith(before[0], before[1], before[2] + watts[2], before[3] + watts[3]);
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

  @Test
  void raisesTheCostOnlyInTheFirstRoundAndByAnUpdate() {
    RunRecord run = ledger.openRun(ledger.createRequest(DATE));
    ledger.assertRefused(ledger.prepareMove(run, 9, 9, 9, 9), "cost is worse");

    Command.CommitRound update = ledger.prepareRound(run, true, Optional.empty(), 9, 9, 9, 9);
    ledger.execute(update);

    ledger.assertRefused(
        ledger.prepareRound(run, true, Optional.empty(), 1, 1, 1, 1), "cost is worse");
    assertThat(ledger.state.getRounds(run.getSpec().id()))
        .singleElement()
        .extracting(Round::total)
        .isEqualTo(update.content().total());
  }

  @Test
  void refusesABoundAboveThePeak() {
    RunRecord run = ledger.openRun(ledger.createRequest(DATE));
    long peakWatts = Aggregate.getPeakWatts(getTotal(base)) - 1;

    ledger.assertRefused(prepareBound(run, peakWatts + 1), "above the round's peak");
    ledger.execute(prepareBound(run, peakWatts));
  }

  @Test
  void acceptsABoundAboveThePeakOfATotalThatViolatesALimit() {
    RunRequest request = ledger.createRequest(DATE);
    long[] lowerWatts = {30_000_000, 0, 0, 0};
    var objective =
        new Objective("peak", new long[0], Weights.NONE, new Limits(lowerWatts, new long[0]));
    RunRecord run =
        ledger.openRun(
            request.withSearch(request.search().withObjective(objective), request.startAtMillis()));

    ledger.execute(
        ledger.prepareRound(
            run, false, Optional.of(new Certificate(30_000_000, 15, 0)), 1, 0, 0, 0));

    assertThat(ledger.state.getRounds(run.getSpec().id())).hasSize(2);
  }

  private Command prepareBound(RunRecord run, long watts) {
    return ledger.prepareRound(
        run, false, Optional.of(new Certificate(watts, 15, 0)), -1, -1, -1, -1);
  }

  private RunRecord amendResult(int frozenSlotCount) {
    return ledger.finalizeRun(
        ledger.openRun(ledger.createRequest(DATE).withFrozenSlotCount(frozenSlotCount)));
  }

  private static long[] getTotal(RunRecord run) {
    return run.findLatestRound().orElseThrow().total();
  }
}
