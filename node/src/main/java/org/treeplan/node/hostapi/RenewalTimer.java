package org.treeplan.node.hostapi;

import java.time.Duration;
import java.time.Instant;

/**
 * Decides when a host renews today's generated candidates: once per slot, but not while a run may
 * be choosing among the present ones. Rolling amendments can be open at the start of every slot, so
 * a renewal waits for their end. Confined to one thread.
 */
final class RenewalTimer {
  /** A host learns that a run has ended before it has the final round. */
  private static final Duration RESULT_DELAY = Duration.ofSeconds(30);

  private boolean isDue;
  private Instant busyAt = Instant.EPOCH;

  /**
   * Returns whether to renew now. Call it every second.
   *
   * @param isBusy whether today has an open run, or may have one that this host does not know
   */
  boolean takeRenewal(Instant now, boolean isNewSlot, boolean isBusy) {
    busyAt = isBusy ? now : busyAt;
    boolean isIdle = Duration.between(busyAt, now).abs().compareTo(RESULT_DELAY) > 0;
    boolean renews = (isDue || isNewSlot) && isIdle;
    isDue = (isDue || isNewSlot) && !isIdle;
    return renews;
  }
}
