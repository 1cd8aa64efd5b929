package org.treeplan.node.raft;

import java.lang.reflect.Field;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.util.TimeDuration;

/**
 * Doubles the maximum election timeout after each term without a leader. A voter syncs its vote
 * before it answers, so no election ends while a majority's syncs exceed the timeout. The minimum
 * stays, since it sets the heartbeat interval. See journal/2207-slow-majority.md. Called from one
 * thread.
 */
final class ElectionBackoff {
  static final long CHECK_INTERVAL_MILLIS = 100;

  private static final long MAX_TIMEOUT_MILLIS = 16 * RatisSettings.MAX_ELECTION_TIMEOUT_MILLIS;

  /** A new leader's followers may still be syncing their terms. */
  private static final long RESET_DELAY_MILLIS = 3000;

  private final RaftServer.Division division;
  private long timeoutMillis = RatisSettings.MAX_ELECTION_TIMEOUT_MILLIS;
  private long term;
  private boolean hasTermFailed;
  private long ledMillis;

  ElectionBackoff(RaftServer.Division division) {
    this.division = division;
    term = division.getInfo().getCurrentTerm();
  }

  /** Must be called every {@link #CHECK_INTERVAL_MILLIS}. */
  void updateTimeout() {
    long currentTerm = division.getInfo().getCurrentTerm();
    if (division.getInfo().getLeaderId() != null) {
      hasTermFailed = false;
      ledMillis += CHECK_INTERVAL_MILLIS;
      if (ledMillis >= RESET_DELAY_MILLIS) {
        setTimeout(RatisSettings.MAX_ELECTION_TIMEOUT_MILLIS);
      }
    } else if (currentTerm > term) {
      if (hasTermFailed) {
        setTimeout(Math.min(MAX_TIMEOUT_MILLIS, 2 * timeoutMillis));
      }
      hasTermFailed = true;
      ledMillis = 0;
    }
    term = currentTerm;
  }

  /** Ratis reads the field for each timer, but has no setter. */
  private void setTimeout(long millis) {
    if (millis != timeoutMillis) {
      timeoutMillis = millis;
      try {
        Field field = division.properties().getClass().getDeclaredField("rpcTimeoutMax");
        field.setAccessible(true);
        field.set(division.properties(), TimeDuration.valueOf(millis, TimeUnit.MILLISECONDS));
      } catch (ReflectiveOperationException e) {
        throw new LinkageError("cannot set Ratis's election timeout", e);
      }
    }
  }
}
