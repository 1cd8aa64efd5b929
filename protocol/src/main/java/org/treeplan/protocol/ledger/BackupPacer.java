package org.treeplan.protocol.ledger;

/**
 * Decides when a host is asked to back up final plans. The backups of many hosts must not compete
 * with a run that is near its cutoff, or with the selection queries that follow it.
 */
final class BackupPacer {
  private static final int MAX_UNPACED_HOSTS = 128;
  private static final long URGENT_MILLIS = 600_000;
  private static final long SPREAD_MILLIS_PER_HOST = 100;
  private static final long MAX_SPREAD_MILLIS = 300_000;

  private long lastUrgentMillis;

  void recordUnfinishedRun(long cutoffMillis, long nowMillis) {
    if (cutoffMillis - nowMillis < URGENT_MILLIS) {
      lastUrgentMillis = nowMillis;
    }
  }

  void recordFinalization(long nowMillis) {
    lastUrgentMillis = nowMillis;
  }

  /**
   * Returns how many hosts may upload. They become due evenly between one and two spreads after the
   * last urgent run.
   */
  int countDueHosts(int hostCount, long nowMillis) {
    if (hostCount <= MAX_UNPACED_HOSTS) {
      return hostCount;
    }
    long spreadMillis = Math.min(MAX_SPREAD_MILLIS, SPREAD_MILLIS_PER_HOST * hostCount);
    long dueMillis = Math.min(spreadMillis, nowMillis - lastUrgentMillis - spreadMillis);
    return dueMillis < 0 ? 0 : (int) Math.min(hostCount, 1 + dueMillis * hostCount / spreadMillis);
  }
}
