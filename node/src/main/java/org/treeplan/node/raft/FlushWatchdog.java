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

  /** A sync may take this much longer than the followers' without counting. */
  private static final long TOLERATED_LAG_MILLIS = 200;

  /** The total delay falls by this much per check without lag: the limit is forgotten in 40 s. */
  private static final long DECAY_MILLIS = 5;

  private final RaftServer.Division division;
  private long awaitedIndex = RaftLog.INVALID_LOG_INDEX;
  private long lagMillis;
  private long delayMillis;

  FlushWatchdog(RaftServer.Division division) {
    this.division = division;
  }

  /** Returns true from when this replica must stop leading until its disk has caught up. */
  boolean checkDiskIsSlow() {
    RaftLog log = division.getRaftLog();
    if (log.getFlushIndex() >= Math.min(awaitedIndex, log.getNextIndex() - 1)) {
      awaitedIndex = findFollowerQuorumIndex();
      lagMillis = 0;
      delayMillis = Math.max(0, Math.min(delayMillis, MAX_DELAY_MILLIS) - DECAY_MILLIS);
    } else {
      lagMillis += CHECK_INTERVAL_MILLIS;
      delayMillis += lagMillis >= TOLERATED_LAG_MILLIS ? CHECK_INTERVAL_MILLIS : 0;
    }
    return delayMillis >= MAX_DELAY_MILLIS;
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
