package org.treeplan.protocol.coordinator;

import java.util.Optional;
import org.treeplan.protocol.message.IterationKind;
import org.treeplan.protocol.message.MemberCounts;
import org.treeplan.protocol.message.RoleResult;
import org.treeplan.protocol.run.TreeHealth;
import org.treeplan.protocol.topology.CohortTree;

/** Assembles the {@link TreeHealth} of a run from what its epochs observe. */
final class HealthReporter {
  private final CoordinatedRun run;
  private RoleResult.SearchStatus status = new RoleResult.SearchStatus(0, false);
  private int activeCount;
  private int waitingCount;
  private int releasedCohortCount = Integer.MAX_VALUE;
  private long iterationNanos;

  HealthReporter(CoordinatedRun run) {
    this.run = run;
  }

  void recordDecision(MemberCounts memberCounts, RoleResult.SearchStatus rootStatus) {
    status = rootStatus;
    activeCount = memberCounts.activeCount();
    waitingCount = memberCounts.waitingCount();
  }

  void recordIteration(Iteration iteration, long durationNanos) {
    if (iteration.getKind() == IterationKind.MOVE || iteration.getKind() == IterationKind.DRY_RUN) {
      releasedCohortCount = iteration.countReleasedCohorts() + iteration.countSkippedCohorts();
      iterationNanos = durationNanos;
    }
  }

  TreeHealth createHealth(Layout layout) {
    CohortTree tree = layout.getTree();
    return new TreeHealth(
        run.getAgentNumber(run.root),
        tree.getChildren(0).stream()
            .mapToObj(layout::chooseCollector)
            .flatMap(Optional::stream)
            .mapToInt(collector -> run.getAgentNumber(collector.agent()))
            .toArray(),
        tree.getCohortCount(),
        Math.max(0, tree.getCohortCount() - releasedCohortCount),
        activeCount,
        waitingCount,
        iterationNanos / 1000,
        status.iterationCount(),
        status.isIdle(),
        run.attendance.streamFaulty().map(run::getAgentNumber).toArray(),
        run.attendance.hasUncoveredChanges(),
        run.waitingMembers.countReverted(),
        run.lookaheadPolicy.hasOnlyLongPlans());
  }
}
