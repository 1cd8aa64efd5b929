package org.treeplan.protocol.message;

import java.util.Optional;
import org.treeplan.protocol.run.TreeHealth;

/** The answer to a {@link RoleTask}. */
public sealed interface RoleResult {
  /** The agent cannot or must not carry out the task. */
  record Declined() implements RoleResult {}

  /** Accepts an invitation. The first root's {@code seedShare} enters the placement seed. */
  record Acceptance(long seedShare) implements RoleResult {}

  /**
   * A holder's part of the check of a list. None of it depends on a plan.
   *
   * @param residuals {@link ReplyLayout#computeResidual} of each listed member's mask
   * @param checksum the sum of {@code countMask} and {@code residuals}
   */
  record ListChecked(long countMask, long[] residuals, long checksum) implements RoleResult {}

  record SealedOutput(byte[] ciphertext) implements RoleResult {}

  /** The approved change of a collector's subtree. */
  record Feedback(long[] delta) implements RoleResult {}

  /** What the coordinator does after it has applied a {@link Decision}. */
  enum Action {
    ITERATE,
    /** Returns to the latest committed round, and sends it to the root. */
    RELOAD,
    FINALIZE
  }

  /**
   * The root's answer.
   *
   * @param approvedPools the pools whose tokens replace the working ones
   * @param round to be committed; before round 0 its total is the sum of the joins
   * @param deferredBlinding of a round that the root may propose later, or 0. When it changes, that
   *     round has the working tokens
   * @param order present with {@link Action#ITERATE}
   */
  record Decision(
      int[] approvedPools,
      Optional<RoundProposal> round,
      long deferredBlinding,
      Action action,
      Optional<Order> order,
      SearchStatus status)
      implements RoleResult {}

  /** The root's part of the {@link TreeHealth}. */
  record SearchStatus(int iterationCount, boolean isIdle, boolean hasRejectedJoins) {}
}
