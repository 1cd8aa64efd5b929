package org.treeplan.node.raft;

/**
 * Decides when the leader orders a snapshot. Writing one competes with the log for the disk, so it
 * waits for an idle log unless the log has reached its size limit. Called from one thread, once per
 * second.
 */
final class SnapshotPolicy {
  private static final long IDLE_LIMIT_BYTES = 16 << 20;
  private static final long BUSY_LIMIT_BYTES = 256 << 20;
  private static final long IDLE_BYTES_PER_SECOND = 32 << 10;

  /**
   * Many homes revise their plans all day, so a log that takes this long to reach the size of a
   * snapshot is idle too.
   */
  private static final long IDLE_GROWTH_SECONDS = 600;

  private static final int MIN_IDLE_SECONDS = 10;

  private long previousLogBytes;
  private long idleSeconds;

  /**
   * {@code logBytes} counts the entries after the latest snapshot, and {@code snapshotBytes}
   * estimates the next.
   */
  boolean isSnapshotDue(long logBytes, long snapshotBytes) {
    long idleBytes = Math.max(IDLE_BYTES_PER_SECOND, snapshotBytes / IDLE_GROWTH_SECONDS);
    idleSeconds = logBytes - previousLogBytes <= idleBytes ? idleSeconds + 1 : 0;
    previousLogBytes = logBytes;
    return idleSeconds >= MIN_IDLE_SECONDS
        ? logBytes >= Math.max(IDLE_LIMIT_BYTES, snapshotBytes / 4)
        : logBytes >= Math.max(BUSY_LIMIT_BYTES, snapshotBytes * 2);
  }
}
