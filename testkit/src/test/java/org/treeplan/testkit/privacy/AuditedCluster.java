package org.treeplan.testkit.privacy;

import static org.treeplan.testkit.simulation.EventQueue.SECOND;

import java.util.List;
import java.util.stream.IntStream;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.optimize.SearchSettings;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.run.TreeSettings;
import org.treeplan.testkit.simulation.ClusterShape;
import org.treeplan.testkit.simulation.LinkModel;
import org.treeplan.testkit.simulation.Simulation;
import org.treeplan.testkit.simulation.check.CheckedCluster;

/**
 * A simulated cluster of 8 hosts with the default {@code min_movers}, whose runs share one date.
 */
final class AuditedCluster {
  static final int SLOT_COUNT = 48;
  static final int MIN_MOVERS = TreeSettings.DEFAULT_MIN_MOVERS;
  static final long START_NANOS = 8 * SECOND;

  final CheckedCluster cluster;
  final Simulation simulation;
  final RunRequest request;
  private final PrivacyAudit audit;

  AuditedCluster(long seed, int agentCount) {
    cluster =
        new CheckedCluster(
            seed, new ClusterShape(agentCount, 8, 0, 3, SLOT_COUNT, LinkModel.DATA_CENTER));
    simulation = cluster.getSimulation();
    audit = PrivacyAudit.observeCluster(cluster);
    request = openRun(0);
  }

  RunRequest openRun(long delayNanos) {
    RunRequest opened =
        cluster.createRequest(
            TreeSettings.create(2, 50, MIN_MOVERS, 1),
            new SearchSettings(Objective.of("peak"), 8, false),
            delayNanos + START_NANOS,
            delayNanos + 3 * START_NANOS,
            false);
    cluster.openRun(opened, delayNanos);
    return opened;
  }

  /** Submits generated plans for {@code firstAgent} and all later agents. */
  void submitPlansFrom(int firstAgent) {
    cluster.submitPlans(
        request, IntStream.range(firstAgent, simulation.getShape().agentCount()), 0);
  }

  /** Returns all sums that any peer can open once the runs are final. */
  List<OpenedSum> executeRuns() {
    simulation.startMachines();
    cluster.awaitFinalRuns();
    return audit.verifyOpenableSums();
  }

  int countUnjoinedAgents() {
    return cluster.getLatestRun().getLatestRound().standardProfileCount();
  }
}
