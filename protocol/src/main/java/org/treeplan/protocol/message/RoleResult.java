package org.treeplan.protocol.message;

import java.util.List;
import java.util.Optional;
import org.treeplan.protocol.run.Assessment;
import org.treeplan.protocol.run.TreeHealth;

/** The answer to a {@link RoleTask}. */
public sealed interface RoleResult {
  /** The agent cannot or must not carry out the task. */
  record Declined() implements RoleResult {}

  /** Accepts an invitation. The first root's {@code seedShare} enters the placement seed. */
  record Acceptance(long seedShare) implements RoleResult {}

  /** The answer to {@link RoleTask.AgreeKeys}. Any later check will have those keys. */
  record KeysAccepted() implements RoleResult {}

  /**
   * A holder's part of the check of a list. None of it depends on a plan.
   *
   * @param residuals {@link ReplyLayout#computeResidual} of each listed member's mask
   * @param checksum the sum of {@code countMask} and {@code residuals}
   */
  record ListChecked(long countMask, long[] residuals, long checksum) implements RoleResult {}

  /**
   * The masks of a holder, or the report of a collector.
   *
   * @param padCiphertext a part of forwarded masks that is sealed to the collector instead; empty
   *     if the list could be opened by itself and the run has no lookahead
   * @param opensDelta whether the masks of the delta section are released
   * @param lookaheadMoverCount of the whole pool, in answer to {@link RoleTask.Release#DELTA}
   * @param remainder the masks that are released to a collector, less the pad in {@code ciphertext}
   * @param hasPad tells an absent {@code padCiphertext} from one that a faulty device has emptied
   * @param nightMoverCount those of the lookahead movers that change their night
   */
  record SealedOutput(
      byte[] ciphertext,
      byte[] padCiphertext,
      boolean opensDelta,
      int lookaheadMoverCount,
      Optional<SealedContent.MaskSum> remainder,
      boolean hasPad,
      int nightMoverCount)
      implements RoleResult {
    public SealedOutput(byte[] ciphertext) {
      this(ciphertext, new byte[0], false, 0, Optional.empty(), false, 0);
    }
  }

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
   * The root's answer. The coordinator applies its components in their order.
   *
   * @param approvedPools the pools whose tokens replace the working ones
   * @param revertedZones the zones whose working tokens return to those of the last round
   * @param round to be committed; before round 0 its total is the sum of the default plans
   * @param keepsTokens whether the working tokens become the {@link RoundNotice.Source#KEPT} ones
   * @param order present with {@link Action#ITERATE}
   * @param assessment of a conditional run's last round, to be recorded before {@code round}
   */
  record Decision(
      int[] approvedPools,
      int[] revertedZones,
      Optional<RoundNotice> round,
      boolean keepsTokens,
      Action action,
      Optional<Order> order,
      SearchStatus status,
      Optional<Assessment> assessment)
      implements RoleResult {}

  /** The answer to {@link RoleTask.SealRound}, with the {@link RoundMask} for each deputy. */
  record SealedRound(RoundProposal maskedRound, List<Sealed> masks) implements RoleResult {}

  /** The answer to {@link RoleTask.RevealDeposit}. */
  record RevealedMask(RoundMask mask) implements RoleResult {}

  /** The answer to {@link RoleTask.VerifyDeposit} if the round matches. */
  record DepositVerified() implements RoleResult {}

  /** The answer to {@link RoleTask.Reveal}. */
  record RevealedRound(RoundProposal round) implements RoleResult {}

  /** The root's part of the {@link TreeHealth}. */
  record SearchStatus(int iterationCount, boolean isIdle) {}
}
