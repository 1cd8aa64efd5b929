package org.treeplan.testkit.simulation;

import static org.treeplan.testkit.simulation.EventQueue.MILLISECOND;

import java.util.random.RandomGenerator;

/**
 * The TCP path between any two machines.
 *
 * @param uplinkBitsPerSecond a host's sending rate, shared by all its connections
 * @param packetLossRate the share of packets that TCP retransmits, which delays their connection
 */
public record LinkModel(long roundTripNanos, long uplinkBitsPerSecond, double packetLossRate) {
  public static final LinkModel DATA_CENTER = new LinkModel(MILLISECOND, 1_000_000_000, 0);
  public static final LinkModel HOME = new LinkModel(40 * MILLISECOND, 10_000_000, 0.01);

  private static final int PACKET_PAYLOAD_BYTES = 1_400;

  /** IP and TCP headers, and a TLS record. */
  private static final int PACKET_OVERHEAD_BYTES = 80;

  private static final long MIN_RETRANSMISSION_TIMEOUT_NANOS = 200 * MILLISECOND;

  long computeTransmissionNanos(int byteCount) {
    double bitCount = 8.0 * (byteCount + countPackets(byteCount) * PACKET_OVERHEAD_BYTES);
    return (long) (bitCount * EventQueue.SECOND / uplinkBitsPerSecond);
  }

  /**
   * The loss of a message's last packet costs a retransmission timeout; that of another, a round
   * trip.
   */
  long drawRetransmissionNanos(int byteCount, RandomGenerator random) {
    long maxDelayNanos = 0;
    for (int remaining = countPackets(byteCount); remaining > 0; remaining--) {
      long delayNanos = 0;
      while (random.nextDouble() < packetLossRate) {
        boolean timedOut = remaining == 1 || delayNanos > 0;
        delayNanos =
            2 * delayNanos + roundTripNanos + (timedOut ? MIN_RETRANSMISSION_TIMEOUT_NANOS : 0);
      }
      maxDelayNanos = Math.max(maxDelayNanos, delayNanos);
    }
    return maxDelayNanos;
  }

  private static int countPackets(int byteCount) {
    return byteCount / PACKET_PAYLOAD_BYTES + 1;
  }
}
