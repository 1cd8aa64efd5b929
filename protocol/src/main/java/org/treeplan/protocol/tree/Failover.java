package org.treeplan.protocol.tree;

import java.util.BitSet;
import java.util.OptionalLong;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/** Chooses which of a role's numbered candidates is active and which is on standby. */
public final class Failover {
  /** A candidate that was replaced more recently than this is assumed to be still down. */
  private static final long RECOVERY_NANOS = 2_000_000_000L;

  /** A candidate that has never replied gets this long to open its connections. */
  private static final long SETUP_NANOS = 800_000_000;

  private final int candidateCount;
  private final BitSet repliedCandidates = new BitSet();
  private OptionalLong replacedNanos = OptionalLong.empty();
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
    repliedCandidates.set(candidate);
    activeHasReplied |= candidate == active;
  }

  /**
   * Replaces {@code candidate}: by the standby, since it is warm, unless that has just failed too
   * or another candidate has a higher {@code healthScore}.
   */
  public void recordFailure(int candidate, long nowNanos, IntUnaryOperator healthScore) {
    boolean isConnecting =
        !repliedCandidates.get(active)
            && replacedNanos.isPresent()
            && nowNanos - replacedNanos.getAsLong() < SETUP_NANOS;
    if (candidate != active || isConnecting) {
      return;
    }
    replacedNanos = OptionalLong.of(nowNanos);
    int fresh = findHealthiest(healthScore);
    boolean standbySuspected =
        standbyFailedNanos.isPresent()
            && (!activeHasReplied || nowNanos - standbyFailedNanos.getAsLong() < RECOVERY_NANOS);
    if (standbySuspected || healthScore.applyAsInt(standby) < healthScore.applyAsInt(fresh)) {
      active = fresh;
      lastDrawn = fresh;
    } else {
      active = standby;
      standby = candidate;
      standbyFailedNanos = OptionalLong.of(nowNanos);
    }
    activeHasReplied = false;
  }

  public void replaceStandby(IntUnaryOperator healthScore) {
    standby = findHealthiest(healthScore);
    lastDrawn = standby;
    standbyFailedNanos = OptionalLong.empty();
  }

  /** Returns the unused candidate with the highest score; ties go to the next in rotation. */
  private int findHealthiest(IntUnaryOperator healthScore) {
    return IntStream.rangeClosed(1, candidateCount)
        .map(step -> (lastDrawn + step) % candidateCount)
        .filter(candidate -> candidate != active && candidate != standby)
        .reduce(
            (best, next) ->
                healthScore.applyAsInt(next) > healthScore.applyAsInt(best) ? next : best)
        .orElseThrow();
  }
}
