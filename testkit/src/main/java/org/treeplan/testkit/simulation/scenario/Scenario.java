package org.treeplan.testkit.simulation.scenario;

import java.util.List;
import java.util.function.LongSupplier;
import org.treeplan.testkit.privacy.PrivacyAudit;
import org.treeplan.testkit.simulation.Violation;
import org.treeplan.testkit.simulation.check.CheckedCluster;

/**
 * A cluster with runs and faults scheduled. Observers and a mutation can be added before {@link
 * #execute}.
 *
 * @param healNanos the final state is checked no earlier than this, when all machines are up again
 * @param laterRuns each opens a run once the earlier ones are checked, and returns its own {@code
 *     healNanos}
 */
public record Scenario(CheckedCluster cluster, long healNanos, List<LongSupplier> laterRuns) {
  public Scenario(CheckedCluster cluster, long healNanos) {
    this(cluster, healNanos, List.of());
  }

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
    finishRuns(healNanos);
    laterRuns.forEach(run -> finishRuns(run.getAsLong()));
  }

  private void finishRuns(long endNanos) {
    cluster.awaitFinalRuns();
    cluster.getSimulation().getEvents().runUntil(() -> false, endNanos);
    cluster.checkFinalState();
  }
}
