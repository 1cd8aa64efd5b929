package org.treeplan.protocol.tree;

import java.util.OptionalLong;

/** Chooses which of a role's numbered candidates is active and which is on standby. */
public final class Failover {
  /** Shorter silences, such as garbage collection pauses, cause no switch. */
  private static final long SUSPICION_NANOS = 100_000_000;

  /** A candidate that was replaced more recently than this is assumed to be still down. */
  private static final long RECOVERY_NANOS = 3_000_000_000L;

  private final int candidateCount;
  private int active;
  private int standby;
  private int lastDrawn;
  private OptionalLong silentSinceNanos = OptionalLong.empty();
  private OptionalLong switchedAtNanos = OptionalLong.empty();

  public Failover(int candidateCount, int active, int standby) {
    this.candidateCount = candidateCount;
    this.active = active;
    this.standby = standby;
    lastDrawn = Math.max(active, standby);
  }

  public int getActive() {
    return active;
  }

  public int getStandby() {
    return standby;
  }

  public void recordReply(int candidate) {
    if (candidate == active) {
      silentSinceNanos = OptionalLong.empty();
    }
  }

  /**
   * Records that {@code candidate}, asked at {@code askedNanos}, has not replied by {@code
   * nowNanos}.
   */
  public void recordMiss(int candidate, long askedNanos, long nowNanos) {
    if (candidate != active) {
      return;
    }
    silentSinceNanos = OptionalLong.of(silentSinceNanos.orElse(askedNanos));
    if (nowNanos - silentSinceNanos.getAsLong() < SUSPICION_NANOS) {
      return;
    }
    if (switchedAtNanos.isPresent()
        && silentSinceNanos.getAsLong() - switchedAtNanos.getAsLong() < RECOVERY_NANOS) {
      active = drawCandidate();
    } else {
      active = standby;
      standby = candidate;
    }
    switchedAtNanos = OptionalLong.of(nowNanos);
    silentSinceNanos = OptionalLong.empty();
  }

  public void replaceStandby() {
    standby = drawCandidate();
  }

  private int drawCandidate() {
    do {
      lastDrawn = (lastDrawn + 1) % candidateCount;
    } while (lastDrawn == active || lastDrawn == standby);
    return lastDrawn;
  }
}
