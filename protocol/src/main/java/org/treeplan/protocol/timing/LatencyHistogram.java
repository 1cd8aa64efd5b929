package org.treeplan.protocol.timing;

/** Counts agents by their latest latency, in powers of two, and tells which latencies are slow. */
public final class LatencyHistogram {
  private final int[] countsByBucket = new int[Long.SIZE];
  private int totalCount;

  /** Replaces an agent's {@code previousNanos}, which is negative before its first answer. */
  public void replaceLatency(long previousNanos, long latencyNanos) {
    if (previousNanos < 0) {
      totalCount++;
    } else {
      countsByBucket[getBucket(previousNanos)]--;
    }
    countsByBucket[getBucket(latencyNanos)]++;
  }

  /**
   * Returns whether {@code latencyNanos} exceeds both the shortest timeout and 2 to 4 times the
   * median.
   */
  public boolean isSlow(long latencyNanos) {
    if (latencyNanos <= AdaptiveTimeout.MIN_NANOS) {
      return false;
    }
    int fasterCount = 0;
    for (int bucket = getBucket(latencyNanos) - 2; bucket >= 0; bucket--) {
      fasterCount += countsByBucket[bucket];
    }
    return 2 * fasterCount > totalCount;
  }

  private static int getBucket(long nanos) {
    return Long.SIZE - Long.numberOfLeadingZeros(nanos);
  }
}
