package org.treeplan.protocol.tree;

import java.util.OptionalLong;

/** Chooses which of a role's numbered candidates is active and which is on standby. */
public final class Failover {
  /** A candidate that was replaced more recently than this is assumed to be still down. */
  private static final long RECOVERY_NANOS = 2_000_000_000L;

  private final int candidateCount;
  private int active;
  private int standby;
  private int lastDrawn;
  private OptionalLong standbyFailedNanos = OptionalLong.empty();
  private boolean activeHasReplied;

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
    activeHasReplied |= candidate == active;
  }

  /**
   * Replaces {@code candidate}: by the standby unless that has just failed too, since it is warm.
   */
  public void recordFailure(int candidate, long nowNanos) {
    if (candidate != active) {
      return;
    }
    if (standbyFailedNanos.isPresent()
        && (!activeHasReplied || nowNanos - standbyFailedNanos.getAsLong() < RECOVERY_NANOS)) {
      active = drawCandidate();
    } else {
      active = standby;
      standby = candidate;
      standbyFailedNanos = OptionalLong.of(nowNanos);
    }
    activeHasReplied = false;
  }

  public void replaceStandby() {
    standby = drawCandidate();
    standbyFailedNanos = OptionalLong.empty();
  }

  private int drawCandidate() {
    do {
      lastDrawn = (lastDrawn + 1) % candidateCount;
    } while (lastDrawn == active || lastDrawn == standby);
    return lastDrawn;
  }
}
