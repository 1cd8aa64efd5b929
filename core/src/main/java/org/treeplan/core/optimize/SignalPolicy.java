package org.treeplan.core.optimize;

import java.util.Optional;

/** Sets the signals of one run and decides when they can gain no more. Not thread-safe. */
interface SignalPolicy {
  Signal createSignal(long[] total);

  /**
   * Learns from the answer to {@code sent}, which the run's {@link Progress} has already recorded.
   *
   * @return whether the search is finished
   */
  boolean update(Signal sent, IterationOutcome outcome, Optional<Certificate> certificate);

  Controller.Checkpoint getCheckpoint();

  /** Restarts the {@link Progress} because agents have joined or returned. */
  void resume();

  /** Returns how far the next signal has frozen large loads: 1 at first, and then more. */
  default double computeRigidity() {
    return 1;
  }

  /** Returns whether the next signal repeats the weights of the best bound. */
  default boolean repeatsBestBound() {
    return false;
  }

  /** Returns whether {@code sent}, the signal of the last update, has given the best bound. */
  default boolean hasBestBound(Signal sent) {
    return false;
  }

  default boolean needsReshuffle() {
    return false;
  }
}
