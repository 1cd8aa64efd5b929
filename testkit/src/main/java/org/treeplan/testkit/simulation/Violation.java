package org.treeplan.testkit.simulation;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A broken invariant. */
public final class Violation extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** What the simulator checks. */
  public enum Invariant {
    /** A round is acknowledged only after the log has synced it. */
    DURABLE,
    /**
     * Each reply leads to a submitted plan and changes no frozen slot. Each committed total, also
     * per zone, is the sum of such plans and profiles.
     */
    EXACT,
    /** No round raises the cost, except an amendment's first with an update or an opt-out. */
    MONOTONE,
    /** Queries, which run throughout, return the latest committed round and its plans. */
    LINEARIZABLE,
    /** The privacy audit passes. */
    PRIVATE,
    /**
     * The run is final by its cutoff, and each available home has had a turn. No zone keeps {@code
     * min_movers} novel plans unopened, and the last update stays out only if it raises the cost or
     * the worst shortfall. No run ends before its deposit is committed or given up.
     */
    LIVE,
    /**
     * No healthy home is named as faulty. In {@code DEVICE_FAULTS}, a device whose damage a
     * checksum covers is named.
     */
    CONTAINED,
    /**
     * A run that exceeds a limit says so, and calls it infeasible only if a central search misses
     * it. With the default budget and 1,000 homes per zone, it meets every limit that this search
     * meets with 3% to spare.
     */
    PERSISTENT,
    /**
     * An available home is {@code waiting} exactly if its latest plans lack its counted plan.
     * Otherwise it follows that plan.
     */
    REPORTED,
    /**
     * Proofs, bounds and {@code optimal} hold with the offline and waiting homes fixed. Checked up
     * to 1,000 homes, without a lookahead.
     */
    CLAIMED,
    /** Only the current epoch commits. */
    FENCED,
    /** A repeated seed gives the same trace. */
    DETERMINISTIC,
    /** No protocol task throws. */
    NO_EXCEPTION
  }

  private final Invariant invariant;

  public Violation(Invariant invariant, String message, @Nullable Throwable cause) {
    super(invariant + ": " + message, cause);
    this.invariant = invariant;
  }

  public static void require(boolean condition, Invariant invariant, Supplier<String> message) {
    if (!condition) {
      throw new Violation(invariant, message.get(), null);
    }
  }

  public Invariant getInvariant() {
    return invariant;
  }
}
