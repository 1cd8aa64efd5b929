package org.treeplan.testkit.privacy;

import static org.treeplan.testkit.simulation.EventQueue.SECOND;

import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.optimize.SearchSettings;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.run.Amendment;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.run.TreeSettings;
import org.treeplan.testkit.simulation.ClusterShape;
import org.treeplan.testkit.simulation.LinkModel;
import org.treeplan.testkit.simulation.Observer;
import org.treeplan.testkit.simulation.Simulation;
import org.treeplan.testkit.simulation.check.CheckedCluster;

/** A simulated cluster with the default {@code min_movers}, whose runs share one date. */
final class AuditedCluster {
  /** Who the agents are. Stand-ins share 8 hosts. */
  enum RosterKind {
    STAND_INS(0),
    ENROLLED(1),
    MIXED(0.75),
    MOSTLY_STAND_INS(0.3),
    FEW_ENROLLED(0.25);

    private final double enrolledShare;

    RosterKind(double enrolledShare) {
      this.enrolledShare = enrolledShare;
    }
  }

  static final int SLOT_COUNT = 48;
  static final int MIN_MOVERS = TreeSettings.DEFAULT_MIN_MOVERS;
  static final long START_NANOS = 8 * SECOND;

  final CheckedCluster cluster;
  final Simulation simulation;
  final RunRequest request;
  final int lastAgent;
  final PrivacyAudit audit;
  private final Objective objective;
  private boolean isStarted;

  AuditedCluster(RosterKind kind, int agentCount) {
    this(kind, agentCount, "peak");
  }

  AuditedCluster(RosterKind kind, int agentCount, String cost) {
    cluster =
        new CheckedCluster(
            1,
            new ClusterShape(agentCount, 8, 0, 3, SLOT_COUNT, LinkModel.DATA_CENTER)
                .withEnrolledHomes((int) (kind.enrolledShare * agentCount)));
    simulation = cluster.getSimulation();
    audit = PrivacyAudit.observeCluster(cluster);
    objective = PrivacyCommand.createObjective(cost, agentCount, SLOT_COUNT);
    request = openRun(false);
    lastAgent = agentCount - 1;
  }

  /** Opens an amendment or a fresh run. */
  RunRequest openRun(boolean amends) {
    RunRequest fresh =
        cluster.createRequest(
            TreeSettings.create(2, 50, MIN_MOVERS, 1),
            new SearchSettings(objective, 8, false),
            START_NANOS,
            3 * START_NANOS,
            false);
    RunRequest opened = amends ? fresh.withAmendment(Amendment.REQUESTED) : fresh;
    cluster.openRun(opened, 0);
    return opened;
  }

  /** Submits generated plans for all agents but the last {@code missingCount}. */
  void submitPlansExcept(int missingCount) {
    cluster.submitPlans(request, IntStream.rangeClosed(0, lastAgent - missingCount), 0);
  }

  void scheduleSubmission(long delayNanos, int agent, int revision) {
    simulation
        .getEvents()
        .schedule(delayNanos, () -> cluster.submitPlans(request, IntStream.of(agent), revision));
  }

  void observeMessages(Consumer<Message> consumer) {
    simulation.addObserver(
        new Observer() {
          @Override
          public void onSend(int from, int to, Message message, byte[] bytes) {
            consumer.accept(message);
          }
        });
  }

  /** Returns all sums that any peer can open once the runs are final. */
  List<OpenedSum> executeRuns() {
    if (!isStarted) {
      simulation.startMachines();
    }
    isStarted = true;
    cluster.awaitFinalRuns();
    return audit.verifyOpenableSums();
  }

  int countUnjoinedAgents() {
    return cluster.getLatestRun().getLatestRound().standardProfileCount();
  }
}
