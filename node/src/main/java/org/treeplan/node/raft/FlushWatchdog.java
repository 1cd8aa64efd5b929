package org.treeplan.node.raft;

import java.util.Arrays;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.raftlog.RaftLog;

/**
 * Detects a leader whose disk is stalled or slow, compared with a majority of the other replicas.
 * Ratis commits nothing beyond the leader's flush index, and the leader's heartbeats prevent an
 * election. See journal/1301-slow-leader.md. Called from one thread.
 */
final class FlushWatchdog {
  /** Advances time with each check, so that a pause of the whole process does not count. */
  static final long CHECK_INTERVAL_MILLIS = 100;

  /** Commits that have waited this long in total have cost more than an election. */
  private static final long MAX_DELAY_MILLIS = 2000;

  /**
   * A sync may end this much later than the followers' without counting, plus the duration of
   * theirs: equally slow disks start their syncs at different times.
   */
  private static final long TOLERATED_LAG_MILLIS = 200;

  /** The total delay falls by this much per check without lag: the limit is forgotten in 40 s. */
  private static final long DECAY_MILLIS = 5;

  /** Longer than a request's timeout, so a disk that is merely busy is not reported. */
  private static final long STALL_TIMEOUT_MILLIS = 5000;

  private final RaftServer.Division division;
  private long lastFlushIndex = RaftLog.INVALID_LOG_INDEX;
  private long stallMillis;
  private long awaitedIndex = RaftLog.INVALID_LOG_INDEX;
  private long lagMillis;
  private long delayMillis;
  private long probedIndex = RaftLog.INVALID_LOG_INDEX;
  private long probeMillis;
  private long followerSyncMillis;

  FlushWatchdog(RaftServer.Division division) {
    this.division = division;
  }

  /** Returns true from when this replica must stop leading until its disk has caught up. */
  boolean checkDiskIsSlow() {
    RaftLog log = division.getRaftLog();
    measureFollowers(log.getNextIndex() - 1);
    if (log.getFlushIndex() >= Math.min(awaitedIndex, log.getNextIndex() - 1)) {
      awaitedIndex = findFollowerQuorumIndex();
      lagMillis = 0;
      delayMillis = Math.max(0, Math.min(delayMillis, MAX_DELAY_MILLIS) - DECAY_MILLIS);
    } else {
      lagMillis += CHECK_INTERVAL_MILLIS;
      delayMillis +=
          lagMillis >= TOLERATED_LAG_MILLIS + followerSyncMillis ? CHECK_INTERVAL_MILLIS : 0;
    }
    return delayMillis >= MAX_DELAY_MILLIS;
  }

  /** Returns true while this replica, in any role, has had unsynced entries and has synced none. */
  boolean checkDiskIsStalled() {
    RaftLog log = division.getRaftLog();
    long flushIndex = log.getFlushIndex();
    boolean isWaiting = flushIndex == lastFlushIndex && flushIndex < log.getNextIndex() - 1;
    stallMillis = isWaiting ? stallMillis + CHECK_INTERVAL_MILLIS : 0;
    lastFlushIndex = flushIndex;
    return stallMillis >= STALL_TIMEOUT_MILLIS;
  }

  /** Times how long a majority without this leader takes to sync an entry. */
  private void measureFollowers(long lastIndex) {
    long syncedIndex = findFollowerQuorumIndex();
    if (syncedIndex < probedIndex && division.getInfo().isLeader()) {
      probeMillis += CHECK_INTERVAL_MILLIS;
    } else if (lastIndex != probedIndex) {
      followerSyncMillis = probeMillis;
      probeMillis = 0;
      probedIndex = lastIndex;
    }
  }

  /** Returns the highest index that a majority without this leader has synced, or -1. */
  private long findFollowerQuorumIndex() {
    long[] matchIndexes = division.getInfo().getFollowerMatchIndices();
    int quorumSize = division.getGroup().getPeers().size() / 2 + 1;
    if (matchIndexes == null || matchIndexes.length < quorumSize) {
      return RaftLog.INVALID_LOG_INDEX;
    }
    Arrays.sort(matchIndexes);
    return matchIndexes[matchIndexes.length - quorumSize];
  }
}
