package org.treeplan.protocol.root;

import java.util.concurrent.TimeUnit;
import org.treeplan.core.search.SlowHomeRule;
import org.treeplan.protocol.message.MemberCounts;
import org.treeplan.protocol.message.RoleTask;
import org.treeplan.protocol.run.RunSpec;
import org.treeplan.protocol.timing.Timeouts;

/**
 * Collects the replies to an update while the search goes on. Roll calls that await nobody
 * alternate with moves, until no member is pending. No round is proposed meanwhile: it would void
 * those replies, and leave less room for a rise. Times are in milliseconds until the run closes.
 *
 * <pre>
 * roll call -> ((moves | partial update) -> roll call)* -> update
 * </pre>
 */
final class UpdateOverlap {
  /** The prices of a search without a larger share of the roster would be of little use. */
  private static final double MAX_WAITING_SHARE = 0.1;

  /** A move that awaits the slow homes is not repeated, so it may lack only this share. */
  private static final double MAX_UNSWEPT_SHARE = 0.005;

  /**
   * A smaller share awaits the last update, unless that is overdue: the slow members of the cohorts
   * that a partial one loses must reply again.
   */
  private static final double MIN_PARTIAL_SHARE = 0.02;

  /** A partial update needs this multiple of the pending members, and of {@code min_movers}. */
  private static final int PARTIAL_FACTOR = 4;

  /** Between two roll calls, the search runs for this multiple of the duration of one. */
  private static final int SEARCH_TIME_FACTOR = 5;

  private static final long MIN_SEARCH_MILLIS = 1_250;

  /** Each partial update may lose a tenth of its cohorts. */
  private static final int MAX_PARTIAL_COUNT = 3;

  /** A slow member must reply again if one of its holders is replaced. */
  private static final long MAX_DURATION_MILLIS =
      TimeUnit.NANOSECONDS.toMillis(2 * Timeouts.MAX_LATENCY_NANOS);

  private final int agentCount;
  private final int minMovers;
  private boolean isOpen;
  private boolean hasRollCall;
  private boolean hasPendingMembers;
  private int remainingPartialCount;
  private long boundMillis;
  private long previousMillis;
  private long nextRollCallMillis;
  private long deadlineMillis;

  UpdateOverlap(RunSpec spec) {
    agentCount = spec.roster().getAgentCount();
    minMovers = spec.request().tree().minMovers();
  }

  /** Starts with a roll call, or with one move. The last bound needs {@code newBoundMillis}. */
  void open(RoleTask.Decide task, long newBoundMillis) {
    boundMillis = newBoundMillis;
    isOpen = true;
    hasRollCall = false;
    remainingPartialCount = MAX_PARTIAL_COUNT;
    previousMillis = task.millisUntilFinal();
    nextRollCallMillis = previousMillis;
  }

  boolean isOpen() {
    return isOpen;
  }

  boolean hasPendingMembers() {
    return hasPendingMembers;
  }

  /** Takes the outcome of an iteration. The last roll call closes the overlap. */
  void recordIteration(RoleTask.Decide task, boolean isRollCall) {
    long nowMillis = task.millisUntilFinal();
    if (isRollCall) {
      if (!hasRollCall) {
        hasRollCall = true;
        deadlineMillis = nowMillis - Math.min(MAX_DURATION_MILLIS, (nowMillis - boundMillis) / 4);
      }
      nextRollCallMillis =
          Math.max(
              deadlineMillis,
              nowMillis
                  - Math.max(MIN_SEARCH_MILLIS, SEARCH_TIME_FACTOR * (previousMillis - nowMillis)));
      hasPendingMembers = task.memberCounts().pendingCount() > 0;
      isOpen = hasPendingMembers && nowMillis > deadlineMillis;
    }
    previousMillis = nowMillis;
  }

  /** Returns whether so many members have replied that the search should not go on without them. */
  boolean claimPartialUpdate(MemberCounts counts, SlowHomeRule rule) {
    boolean isOverdue =
        rule == SlowHomeRule.AWAIT || previousMillis - deadlineMillis < MAX_DURATION_MILLIS / 3;
    int preparedCount = counts.updateCount() - counts.pendingCount();
    boolean isDue =
        remainingPartialCount > 0
            && preparedCount > PARTIAL_FACTOR * Math.max(minMovers, counts.pendingCount())
            && (isOverdue
                ? !lacksFewMembers(counts)
                : preparedCount > MIN_PARTIAL_SHARE * agentCount);
    if (isDue) {
      remainingPartialCount--;
      // The members of lost cohorts are asked again at once.
      nextRollCallMillis = previousMillis;
    }
    return isDue;
  }

  private boolean lacksFewMembers(MemberCounts counts) {
    return Math.max(counts.updateCount(), counts.pendingCount()) <= MAX_UNSWEPT_SHARE * agentCount;
  }

  /** Returns whether the next iteration can be a move instead of a roll call. */
  boolean permitsMove(RoleTask.Decide task, SlowHomeRule rule) {
    MemberCounts counts = task.memberCounts();
    return task.millisUntilFinal() > nextRollCallMillis
        && (rule == SlowHomeRule.AWAIT
            ? lacksFewMembers(counts)
            : counts.updateCount() <= MAX_WAITING_SHARE * agentCount);
  }
}
