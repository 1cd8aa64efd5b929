package org.treeplan.testkit.simulation;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A broken invariant. */
public final class Violation extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** What the simulator checks. docs/testing.md defines each. */
  public enum Invariant {
    DURABLE,
    EXACT,
    MONOTONE,
    LINEARIZABLE,
    PRIVATE,
    LIVE,
    CONTAINED,
    PERSISTENT,
    REPORTED,
    CLAIMED,
    FENCED,
    DETERMINISTIC,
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
