package org.treeplan.node.raft;

import java.io.IOException;
import java.util.Arrays;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.LeaderElectionManagementRequest;
import org.apache.ratis.protocol.TransferLeadershipRequest;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.raftlog.RaftLog;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes a leader step down when its disk lags behind a majority of the replicas. Ratis commits
 * nothing beyond the leader's flush index, and the leader's heartbeats prevent an election. The
 * replica is no candidate until its disk has caught up. Called from one thread.
 */
final class FlushWatchdog {
  static final long CHECK_INTERVAL_MILLIS = 250;

  private static final Logger LOG = LoggerFactory.getLogger(FlushWatchdog.class);

  /** Beyond this lag every request times out, so an election costs less than waiting. */
  private static final long MAX_LAG_MILLIS = RatisLog.TIMEOUT.toMillis();

  private final RaftServer.Division division;
  private final ClientId clientId = ClientId.randomId();
  private long awaitedIndex = RaftLog.INVALID_LOG_INDEX;

  /** Advances with each check, so that a pause of the whole process does not count. */
  private long lagMillis;

  private long callId;

  FlushWatchdog(RaftServer.Division division) {
    this.division = division;
  }

  void checkFlushIndex() {
    RaftLog log = division.getRaftLog();
    if (log.getFlushIndex() >= Math.min(awaitedIndex, log.getNextIndex() - 1)) {
      if (lagMillis >= MAX_LAG_MILLIS) {
        LOG.info("The disk has synced log index {}; this replica may lead again", awaitedIndex);
        setElectionsPaused(false);
      }
      awaitedIndex = findFollowerQuorumIndex();
      lagMillis = 0;
      return;
    }
    lagMillis += CHECK_INTERVAL_MILLIS;
    if (lagMillis >= MAX_LAG_MILLIS && division.getInfo().isLeader()) {
      LOG.warn(
          "The leader steps down: its disk has not synced log index {} for {} ms. Check this disk.",
          awaitedIndex,
          lagMillis);
      setElectionsPaused(true);
      requestStepDown();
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

  private void setElectionsPaused(boolean isPaused) {
    var group = division.getMemberId().getGroupId();
    var unused =
        division
            .getRaftServer()
            .leaderElectionManagementAsync(
                isPaused
                    ? LeaderElectionManagementRequest.newPause(
                        clientId, division.getId(), group, ++callId)
                    : LeaderElectionManagementRequest.newResume(
                        clientId, division.getId(), group, ++callId))
            .join();
  }

  /** If the request fails, the next check repeats it. */
  private void requestStepDown() {
    try {
      var unused =
          division
              .getRaftServer()
              .transferLeadershipAsync(
                  new TransferLeadershipRequest(
                      clientId,
                      division.getId(),
                      division.getMemberId().getGroupId(),
                      ++callId,
                      null,
                      MAX_LAG_MILLIS));
    } catch (IOException e) {
      LOG.warn("Cannot step down: {}", e.getMessage());
    }
  }
}
