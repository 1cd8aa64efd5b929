package org.treeplan.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.testkit.simulation.SimulatedDate.PEAK;
import static org.treeplan.testkit.simulation.SimulatedDate.SLOT_COUNT;
import static org.treeplan.testkit.simulation.SimulatedDate.addLoad;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.run.TreeSettings;
import org.treeplan.testkit.privacy.PrivacyAudit;

/** Revisions of homes whose candidates charge at different times of the night. */
class LookaheadUpdateTest {
  private static final int HOME_COUNT = 200;
  private static final int REVISING_COUNT = 40;
  private static final int PLAN_SLOT_COUNT = SLOT_COUNT + 48;

  /** A rise of all slots leaves the lookahead's part as it is, and one of the night does not. */
  @ParameterizedTest
  @CsvSource({"0, 144", "60, 20", "100, 20", "60, 84"})
  void anAmendmentCountsEveryRise(int firstSlot, int slotCount) {
    SimulatedDate date =
        SimulatedDate.createEnrolled(
            IntStream.range(0, HOME_COUNT).mapToObj(agent -> createHome(agent, 0, 0)).toList());
    PrivacyAudit audit = PrivacyAudit.observeCluster(date.cluster);
    date.executeRun(createRequest(date));

    date.submitPlans(
        IntStream.range(0, REVISING_COUNT), agent -> createHome(agent, firstSlot, slotCount));
    date.executeRun(createRequest(date));

    assertThat(date.getStatus().waitingCount()).isZero();
    assertThat(audit.verifyOpenableSums()).isNotEmpty();
  }

  /**
   * An opt-out that takes a charge back from after midnight changes the energy of the day, so a
   * split needs 64 such homes. Every home that the rule permits is counted, also by a later
   * amendment, and the others are reported.
   */
  @ParameterizedTest
  @CsvSource({"1, 70, 33", "20, 70, 52", "64, 70, 32", "40, 60, 100", "52, 78, 84"})
  void anOptOutThatChangesTheEnergyNeedsAsManyOthersAsAnyUpdate(
      int nightCount, int dayCount, int maxWaitingCount) {
    List<PlanSet> homes =
        IntStream.range(0, HOME_COUNT).mapToObj(LookaheadUpdateTest::createEveningHome).toList();
    SimulatedDate date = SimulatedDate.createEnrolled(homes);
    PrivacyAudit audit = PrivacyAudit.observeCluster(date.cluster);
    date.executeRun(createRequest(date));
    IntPredicate isMoved =
        agent -> !Arrays.equals(date.getCountedWatts(agent), homes.get(agent).getWatts(0));
    Map<Boolean, List<Integer>> movedByIsNight =
        IntStream.range(0, HOME_COUNT)
            .filter(isMoved)
            .boxed()
            .collect(Collectors.partitioningBy(LookaheadUpdateTest::chargesAtNight));
    int[] optOuts =
        Stream.concat(
                movedByIsNight.get(true).subList(0, nightCount).stream(),
                movedByIsNight.get(false).subList(0, dayCount).stream())
            .mapToInt(Integer::intValue)
            .toArray();

    date.setOptedOut(IntStream.of(optOuts), true);
    date.executeRun(createRequest(date));

    assertThat(date.getStatus().waitingCount())
        .isLessThanOrEqualTo(maxWaitingCount)
        .isEqualTo(IntStream.of(optOuts).filter(isMoved).count());

    date.setOptedOut(IntStream.range(0, HOME_COUNT), true);
    date.executeRun(createRequest(date));

    assertThat(date.getStatus().waitingCount())
        .isEqualTo(IntStream.range(0, HOME_COUNT).filter(isMoved).count());
    assertThat(
            IntStream.range(0, HOME_COUNT)
                .filter(isMoved)
                .boxed()
                .collect(
                    Collectors.partitioningBy(
                        LookaheadUpdateTest::chargesAtNight, Collectors.counting()))
                .values())
        .as("waiting homes of each kind, once all have opted out")
        .allMatch(count -> count < 2 * TreeSettings.DEFAULT_MIN_MOVERS);
    assertThat(audit.verifyOpenableSums()).isNotEmpty();
  }

  private static boolean chargesAtNight(int agent) {
    return agent % 5 < 2;
  }

  /** It charges at 19:00 by default, and otherwise in the morning or the next night. */
  private static PlanSet createEveningHome(int agent) {
    SplittableRandom random = new SplittableRandom(agent);
    int[] baseWatts = random.ints(PLAN_SLOT_COUNT, 200, 600).toArray();
    int chargeWatts = random.nextInt(2_000, 4_000);
    int firstSlot = chargesAtNight(agent) ? SLOT_COUNT : 0;
    return SimulatedDate.createPlans(
        IntStream.range(0, 8)
            .mapToObj(
                index ->
                    addLoad(
                        baseWatts,
                        index == 0 ? 76 : firstSlot + random.nextInt(42),
                        6,
                        chargeWatts))
            .toArray(int[][]::new));
  }

  private static RunRequest createRequest(SimulatedDate date) {
    return date.createRequest(PEAK, 120, true).withLookahead(PLAN_SLOT_COUNT - SLOT_COUNT, PEAK);
  }

  /** Returns the plans of {@code agent}, with 900 W more in {@code slotCount} slots. */
  private static PlanSet createHome(int agent, int firstSlot, int slotCount) {
    SplittableRandom random = new SplittableRandom(agent);
    int[] baseWatts =
        addLoad(random.ints(PLAN_SLOT_COUNT, 200, 600).toArray(), firstSlot, slotCount, 900);
    int chargeWatts = random.nextInt(200, 4_000);
    return SimulatedDate.createPlans(
        IntStream.range(0, 8)
            .mapToObj(
                index ->
                    addLoad(
                        baseWatts,
                        index == 0 ? SLOT_COUNT : random.nextInt(96, 138),
                        6,
                        chargeWatts))
            .toArray(int[][]::new));
  }
}
