package org.treeplan.protocol.message;

import java.util.List;
import org.treeplan.protocol.privacy.SumSize;

/** The plaintext of a {@link Sealed} message. */
public sealed interface SealedContent {
  /**
   * Holder to the holder that leads its pool.
   *
   * @param counts a {@link SumSize} in words of fixed width, so the ciphertext's length hides it
   */
  record ForwardedMasks(MaskSum masks, int[] counts) implements SealedContent {
    public ForwardedMasks {
      SumSize.fromWords(counts);
    }
  }

  /** Holder to collector. */
  record ReleasedMasks(MaskSum masks) implements SealedContent {}

  /**
   * A sum of masks in the {@link ReplyLayout}. The delta section is zero if it stays masked.
   *
   * @param residual {@link ReplyLayout#computeResidual} of {@code words}, summed separately
   */
  record MaskSum(long[] words, long residual) {}

  /**
   * Collector to its parent.
   *
   * @param statistics the statistics section, summed over {@code memberCount} members
   */
  record Report(List<Proposal> proposals, long[] statistics, int memberCount)
      implements SealedContent {}

  /** The opened delta section of whole pools. It is accepted or dropped with their tokens. */
  record Proposal(long[] words, int[] pools) {}
}
