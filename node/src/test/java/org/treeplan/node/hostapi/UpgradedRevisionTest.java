package org.treeplan.node.hostapi;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.node.plans.Submission;
import org.treeplan.protocol.host.KnownRound;

/**
 * A home was moved by one hour, and then got a new default plan beside the selected one. Release
 * 25b67d8 served that default plan, as the nearest shift.
 */
class UpgradedRevisionTest extends HomeRoutesFixture {
  private KnownRound round;

  @BeforeEach
  void reviseAfterTheResult() throws IOException {
    storePlans(createCharge(19), createCharge(18));
    round = ledger.openRun(now, false).commitPlan(store, 1).createRound(now, List.of());
    storePlans(createCharge(2), createCharge(18));
  }

  @Test
  void aChargeThatHasRunIsNotRepeatedAfterTheUpgrade() throws IOException {
    storeRound(convertToEarlierRelease(round));
    setHour(16);
    restartHost();
    assertChargeStartsAt(2);

    storeRound(round);
    assertChargeStartsAt(2);
  }

  @Test
  void aRoundOfThisReleaseKeepsTheCountedLoad() throws IOException {
    storeRound(round);

    assertChargeStartsAt(18);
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
