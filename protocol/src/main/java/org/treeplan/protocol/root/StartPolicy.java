package org.treeplan.protocol.root;

import java.util.concurrent.TimeUnit;
import org.treeplan.protocol.message.MemberCounts;
import org.treeplan.protocol.message.RoleTask;
import org.treeplan.protocol.run.RunSpec;
import org.treeplan.protocol.timing.Timeouts;

/** Decides when a run without round 0 warms up, and when it opens the joins. */
final class StartPolicy {
  /** The first sets up keys, and the others replace slow and faulty roles. None delays a start. */
  private static final int DRY_RUN_COUNT = 3;

  /** What an awaited poll and its sums take per agent: 7 to 9 s for 1,000,000. */
  private static final long ITERATION_NANOS_PER_AGENT = 8_000;

  private final RunSpec spec;
  private final int agentCount;
  private int dryRunCount;

  /** When the previous decision ordered a dry run, the time until the start; otherwise 0. */
  private long dryRunMillisUntilStart;

  /** The least time that the next dry run takes. It must not delay the start. */
  private long nextDryRunMillis;

  StartPolicy(RunSpec spec) {
    this.spec = spec;
    agentCount = spec.roster().getAgentCount();
    nextDryRunMillis = TimeUnit.NANOSECONDS.toMillis(ITERATION_NANOS_PER_AGENT * agentCount);
  }

  Root.State selectState(RoleTask.Decide task) {
    MemberCounts memberCounts = task.memberCounts();
    boolean canStart = spec.canStart(task.millisUntilStart(), memberCounts.waitingCount());
    if (dryRunMillisUntilStart > 0) {
      // The later ones poll fewer members than the first.
      nextDryRunMillis =
          Math.max(0, dryRunMillisUntilStart - task.millisUntilStart())
              / (dryRunCount == 1 ? 2 : 1);
      dryRunMillisUntilStart = 0;
    }
    if (dryRunCount < DRY_RUN_COUNT
        && task.millisUntilStart() > nextDryRunMillis
        && !canStart
        && task.millisUntilStart() <= Timeouts.WARM_UP_MILLIS
        && isMajority(memberCounts.presentCount())) {
      dryRunCount++;
      dryRunMillisUntilStart = task.millisUntilStart();
      return Root.State.WARMING_UP;
    }
    // The standard profiles take their shape from the joins, so these should be most of the roster.
    return canStart
            && memberCounts.waitingCount() >= spec.request().tree().minMovers()
            && (isMajority(memberCounts.waitingCount()) || isPastHalfOfWindow(task))
        ? Root.State.JOINING
        : Root.State.WAITING;
  }

  private static boolean isPastHalfOfWindow(RoleTask.Decide task) {
    return -task.millisUntilStart() >= task.millisUntilFinal();
  }

  /**
   * Slow homes are awaited at the start. If round 0 is overdue, they join afterwards instead. A few
   * missing homes cost another attempt, so the wait is never shorter than one.
   */
  static long getJoinWaitNanos(RoleTask.Decide task) {
    return Math.max(
        2 * Timeouts.REPOLL_NANOS + ITERATION_NANOS_PER_AGENT * task.memberCounts().presentCount(),
        Timeouts.MAX_LATENCY_NANOS + TimeUnit.MILLISECONDS.toNanos(task.millisUntilStart()));
  }

  /** Absent homes keep their selections, so a run that ends at convergence does not await them. */
  boolean canStartAmendment(RoleTask.Decide task) {
    int presentCount = task.memberCounts().presentCount();
    return (spec.canStart(task.millisUntilStart(), presentCount) && presentCount > 0)
        || (spec.request().finalizeWhenConverged() && isMajority(presentCount));
  }

  private boolean isMajority(int count) {
    return 2 * count > agentCount;
  }
}
