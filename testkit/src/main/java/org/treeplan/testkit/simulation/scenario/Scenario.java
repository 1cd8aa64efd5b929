package org.treeplan.testkit.simulation.scenario;

import org.treeplan.testkit.privacy.PrivacyAudit;
import org.treeplan.testkit.simulation.Violation;
import org.treeplan.testkit.simulation.check.CheckedCluster;

/**
 * A cluster with runs and faults scheduled. Observers and a mutation can be added before {@link
 * #execute}.
 *
 * @param healNanos the final state is checked no earlier than this, when all machines are up again
 */
public record Scenario(CheckedCluster cluster, long healNanos) {
  /** Runs until all runs are final, or throws the first {@link Violation}. */
  public void execute() {

    PrivacyAudit audit = PrivacyAudit.observeCluster(cluster);
    executeWithoutAudit();
    audit.verifyOpenableSums();
  }

  /**
   * Like {@link #execute}, for a defect that the privacy audit would report before its own check.
   */
  public void executeWithoutAudit() {
    cluster.getSimulation().startMachines();
    cluster.awaitFinalRuns();
    cluster.getSimulation().getEvents().runUntil(() -> false, healNanos);
    cluster.checkFinalState();
  }
}
