package org.treeplan.protocol.tree;

import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.treeplan.protocol.agent.AgentContext;
import org.treeplan.protocol.message.AgentMessage;
import org.treeplan.protocol.message.AgentMessage.Pool;
import org.treeplan.protocol.message.Scope;
import org.treeplan.protocol.message.Timing;
import org.treeplan.protocol.run.TreeSettings;

/** Opens the masked sums of one report if they have enough movers, and otherwise passes them up. */
final class PoolResolver {
  private final AgentContext context;
  private final Scope scope;
  private final AgentMessage.Down down;
  private final HolderRequests holders;
  private final ReportBuilder report;
  private final Consumer<Optional<Pool>> onResolved;
  private int pendingRequestCount;
  private boolean finished;

  /** Creates a resolver. {@code onResolved} receives the pool of the report. */
  PoolResolver(
      AgentContext context,
      Scope scope,
      AgentMessage.Down down,
      HolderRequests holders,
      ReportBuilder report,
      Consumer<Optional<Pool>> onResolved) {
    this.context = context;
    this.scope = scope;
    this.down = down;
    this.holders = holders;
    this.report = report;
    this.onResolved = onResolved;
  }

  void start(boolean hasHolders) {
    BitSet parts = report.getPoolParts();
    if (parts.isEmpty() || !hasHolders) {
      finish(Optional.empty());
      return;
    }
    Pool pool = report.mergePools(parts);
    TreeSettings settings = context.getRequest().tree();
    int cohortCount = context.getTopology(scope.layout()).getTree().getCohortCount();
    List<BitSet> groups =
        report.groupPoolParts(
            settings,
            isRoot() ? settings.minMovers() : settings.computePoolingThreshold(cohortCount));
    if (!groups.isEmpty() && (!scope.kind().isJoin() || isJoinComplete(pool))) {
      openGroups(scope.kind().isJoin() ? List.of(parts) : groups, pool);
    } else if (isRoot()) {
      finish(Optional.empty());
    } else {
      forwardPool(parts, pool);
    }
  }

  private void openGroups(List<BitSet> groups, Pool pool) {
    Timing timing = down.timing();
    Runnable close = () -> finish(isRoot() ? Optional.of(pool) : Optional.empty());
    pendingRequestCount = groups.size();
    for (BitSet group : groups) {
      holders.openPool(
          group,
          report.mergePools(group),
          proposal -> {
            report.addProposal(proposal);
            if (--pendingRequestCount == 0) {
              finish(Optional.empty());
            } else if (timing.closesEarly() && pendingRequestCount == groups.size() - 1) {
              // Both holders are up, so a group that is still missing lacks the mask of a child.
              context.schedule(timing.getGraceNanos(Timing.Step.POOLS), close);
            }
          });
    }
    // No parent waits for the root, and a join that times out must be repeated at random plans.
    context.schedule(
        isRoot() && scope.kind().isJoin() ? timing.memberTimeoutNanos() : timing.hopTimeoutNanos(),
        close);
  }

  private void forwardPool(BitSet parts, Pool pool) {
    holders.forwardParts(
        parts,
        down.parentTeam(),
        () -> {
          pendingRequestCount = 0;
          finish(Optional.of(pool));
        });
    if (scope.kind().isJoin()) {
      // All joins end in one pool, which a single missing mask would spoil.
      pendingRequestCount = 1;
      context.schedule(down.timing().hopTimeoutNanos(), () -> finish(Optional.empty()));
    } else {
      finish(Optional.of(pool));
    }
  }

  /** Joins are opened only at the root, which records them at once. */
  private boolean isJoinComplete(Pool pool) {
    return isRoot() && !down.deferredJoinerCounts().contains(report.countMembers(pool.cohorts()));
  }

  private boolean isRoot() {
    return scope.cohort() == 0;
  }

  private void finish(Optional<Pool> pool) {
    if (!finished) {
      finished = true;
      if (scope.kind().isJoin() && pendingRequestCount > 0) {
        // A holder that is always this late would block every join of the subtree.
        report.markFailed(scope.cohort());
      }
      onResolved.accept(pool);
    }
  }
}
