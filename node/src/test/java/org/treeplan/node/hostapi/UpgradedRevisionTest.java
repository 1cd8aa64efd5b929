package org.treeplan.node.hostapi;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.node.plans.Submission;
import org.treeplan.node.storage.DurableFiles;
import org.treeplan.protocol.host.KnownRound;

/** Release 25b67d8 chose among revised plans by other rules, and kept no record of its choice. */
class UpgradedRevisionTest extends HomeRoutesFixture {
  @Test
  void aChargeThatHasRunIsNotRepeatedAfterTheUpgrade() throws IOException {
    KnownRound round = reviseAfterTheResult();
    storeRound(convertToEarlierRelease(round));
    setHour(16);
    restartHost();
    assertChargeStartsAt(2);

    storeRound(round);
    assertChargeStartsAt(2);
  }

  @Test
  void aRoundOfThisReleaseKeepsTheCountedLoad() throws IOException {
    storeRound(reviseAfterTheResult());

    assertChargeStartsAt(18);
  }

  @Test
  void reservedPlansThatAnAmendmentHasActivatedStayInForce() throws IOException {
    setHour(-9);
    assertThat(submitPlans(TODAY, "", createCarPlan(TODAY, 0, 36, 26))).isEqualTo(200);
    storeRound(
        convertToEarlierRelease(
            ledger.openRun(now, false).commitPlan(store, 0).createRound(now, List.of())));
    setHour(-8);
    assertThat(submitPlans(TODAY, "?next_run=true", createCarPlan(TODAY, 0, 36, 17)))
        .isEqualTo(200);
    setHour(16);
    storeRound(
        convertToEarlierRelease(
            ledger.openRun(now, true).commitPlan(store, 0).createRound(now, List.of())));
    setHour(19);
    DurableFiles.deleteRecursively(directory.resolve("rounds/served"));

    restartHost();

    assertChargingHours(17);
  }

  /** The home is moved by one hour, and then gets a new default plan beside the selected one. */
  private KnownRound reviseAfterTheResult() throws IOException {
    storePlans(createCharge(19), createCharge(18));
    KnownRound round = ledger.openRun(now, false).commitPlan(store, 1).createRound(now, List.of());
    storePlans(createCharge(2), createCharge(18));
    return round;
  }

  private void assertChargeStartsAt(int hour) throws IOException {
    assertThat(getInstruction(TODAY).get("values"))
        .map(value -> value.asInt())
        .containsExactly(Arrays.stream(createCharge(hour)).boxed().toArray(Integer[]::new));
  }

  /** These have no request time, like those of an earlier release. */
  private void storePlans(int[]... watts) throws IOException {
    store.submitPlans(
        0,
        TODAY.date().toString(),
        new Submission(new PlanSet(watts, new long[watts.length], 0), List.of()));
  }

  private static int[] createCharge(int hour) {
    int[] watts = new int[TODAY.getSlotCount()];
    Arrays.fill(watts, 4 * hour, 4 * (hour + 4), CAR_WATTS);
    return watts;
  }

  private static KnownRound convertToEarlierRelease(KnownRound round) {
    return new KnownRound(
        round.run(),
        round.runId(),
        round.openedAtMillis(),
        round.request(),
        round
            .confirmation()
            .map(
                stored ->
                    new KnownRound.Confirmation(
                        stored.round(),
                        stored.isFinal(),
                        stored.timeMillis(),
                        new int[0],
                        false,
                        false)),
        round.totalWatts(),
        round.agents(),
        round.tokens(),
        List.of(),
        round.initialTotalWatts());
  }
}
