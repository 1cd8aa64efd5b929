package org.treeplan.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.testkit.simulation.EnrolledCluster.HOME_COUNT;
import static org.treeplan.testkit.simulation.EnrolledCluster.MIN_MOVERS;

import java.util.Arrays;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.optimize.SearchSettings;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.protocol.attendance.AgentStatus;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.run.RunStatus;

/** At noon, the homes have been served another plan than the ledger knows. */
class ServedPlanCountTest {
  private static final int LOAD_WATTS = 3000;
  private static final int FROZEN_SLOT_COUNT = 13;

  /** The homes that a random split leaves out, in a zone with a lower {@code min_movers}. */
  private static final int SPLIT_SIZE = 8;

  private final EnrolledCluster cluster = new EnrolledCluster();

  @Test
  void anAmendmentCountsAMissedLoadWithoutNewPlansButForARandomGroup() {
    submitPlans(18, 7);
    RunStatus first = cluster.completeRun(createPricedRequest(0));
    assertThat(first.latestRound().orElseThrow().total()[7]).isEqualTo(LOAD_WATTS * HOME_COUNT);
    servePlan(18);

    RunStatus run =
        cluster.completeRun(createPricedRequest(0).withFrozenSlotCount(FROZEN_SLOT_COUNT));

    assertThat(run.latestRound().orElseThrow().total()[18])
        .isEqualTo(LOAD_WATTS * (HOME_COUNT - SPLIT_SIZE));
    assertThat(run.waitingCount()).isEqualTo(SPLIT_SIZE);
    assertThat(run.epoch()).as("epoch of the amendment's only root").isOne();
  }

  @Test
  void aFirstRunCountsALoadThatALostRunHasMovedPastMidnight() {
    submitPlans(7, 26);
    servePlan(26);

    RunStatus run =
        cluster.completeRun(createPricedRequest(12).withFrozenSlotCount(FROZEN_SLOT_COUNT));

    assertThat(run.latestRound().orElseThrow().total()[26]).isEqualTo(LOAD_WATTS * HOME_COUNT);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, MIN_MOVERS - 1})
  void tooFewLoadsPastMidnightLeaveTheRunWithoutALookahead(int movedCount) {
    submitPlans(7, 26);
    servePlan(7);
    servePlan(26, movedCount);

    RunStatus run =
        cluster.completeRun(createPricedRequest(12).withFrozenSlotCount(FROZEN_SLOT_COUNT));

    assertThat(Aggregate.getSlotCount(run.latestRound().orElseThrow().total())).isEqualTo(24);
    assertThat(cluster.state.getAttendance(run.id()).countAgents(AgentStatus.WAITING))
        .isEqualTo(run.waitingCount())
        .isZero();
  }

  @Test
  void theFirstRunAfterARestoreCountsLoadsPastMidnightButForARandomGroup() {
    submitPlans(7, 26);
    servePlan(26);
    cluster.execute(new Command.MarkRestored(1));

    RunStatus run =
        cluster.completeRun(createPricedRequest(12).withFrozenSlotCount(FROZEN_SLOT_COUNT));

    assertThat(run.latestRound().orElseThrow().total()[26])
        .isGreaterThanOrEqualTo(LOAD_WATTS * (HOME_COUNT - SPLIT_SIZE));
    assertThat(run.waitingCount()).isEqualTo(SPLIT_SIZE);
  }

  /** The price rises with the slot. */
  private RunRequest createPricedRequest(int lookaheadSlotCount) {
    RunRequest request = cluster.createRequest(0);
    return request
        .withSearch(SearchSettings.create(createPrices(24)), request.startAtMillis())
        .withLookahead(lookaheadSlotCount, createPrices(24 + lookaheadSlotCount));
  }

  private static Objective createPrices(int slotCount) {
    return Objective.of("price", LongStream.rangeClosed(1, slotCount).toArray());
  }

  private void submitPlans(int defaultSlot, int otherSlot) {
    for (int home = 0; home < HOME_COUNT; home++) {
      cluster.simulation.submitPlans(
          home,
          cluster.createRequest(0).date(),
          SimulatedDate.createPlans(createWatts(defaultSlot), createWatts(otherSlot)));
    }
  }

  private void servePlan(int loadSlot) {
    servePlan(loadSlot, HOME_COUNT);
  }

  private void servePlan(int loadSlot, int homeCount) {
    for (int home = 0; home < homeCount; home++) {
      cluster
          .simulation
          .getHosts()
          .get(home)
          .getDisk()
          .setServedWatts(
              home, cluster.createRequest(0).date(), Arrays.copyOf(createWatts(loadSlot), 12));
    }
  }

  /** The next morning repeats a load at 07:00, so a plan with that one changes no lookahead. */
  private static int[] createWatts(int loadSlot) {
    int[] watts = new int[36];
    watts[loadSlot] = LOAD_WATTS;
    watts[20] = LOAD_WATTS;
    watts[24 + 7] = LOAD_WATTS;
    return watts;
  }
}
