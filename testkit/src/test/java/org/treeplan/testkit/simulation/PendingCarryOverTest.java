package org.treeplan.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.testkit.simulation.EventQueue.SECOND;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.treeplan.protocol.run.RunStatus;

class PendingCarryOverTest {
  @Test
  void round0HasThePlansThatAStoredRoundIsStillRevising() {
    assertThat(computeFirstTotal(4 * SECOND)).isEqualTo(computeFirstTotal(0));
  }

  /**
   * Returns round 0, if an update of one host's rounds revises its plans after {@code delayNanos}.
   */
  private static long[] computeFirstTotal(long delayNanos) {
    var cluster = new EnrolledCluster();
    cluster.submitPlans(1, 0, EnrolledCluster.HOME_COUNT, 0);
    var update = new CompletableFuture<Boolean>();
    cluster.simulation.getHosts().get(0).getDisk().setPendingUpdate(update);
    cluster
        .simulation
        .getEvents()
        .schedule(
            delayNanos,
            () -> {
              cluster.submitPlans(1, 0, 1, 1);
              update.complete(true);
            });

    RunStatus run = cluster.completeRun(cluster.createRequest(1));

    return cluster.state.getRounds(run.id()).get(0).total();
  }
}
