package org.treeplan.protocol.message;

import java.nio.ByteBuffer;
import java.util.List;
import org.treeplan.protocol.crypto.MaskKeys;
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

  /** What a collector subtracts from a masked pool. */
  sealed interface PoolMasks extends SealedContent {
    MaskSum getMasks(int width);
  }

  /** Holder to collector. */
  record ReleasedMasks(MaskSum masks) implements PoolMasks {
    @Override
    public MaskSum getMasks(int width) {
      return masks;
    }
  }

  /**
   * Holder to collector: a random part of the masks that it has forwarded. A pool can have hundreds
   * of them, so only their seeds travel.
   */
  record Pad(byte[] seed, long residual) implements PoolMasks {
    public static final int SEED_BYTES = 32;

    public Pad {
      if (seed.length != SEED_BYTES) {
        throw new IllegalArgumentException(
            "seed has length " + seed.length + ", expected " + SEED_BYTES);
      }
    }

    public static long[] expandSeed(byte[] seed, int width) {
      long[] words = new long[width];
      // The first half is the mask key, and the second selects the AES key.
      ByteBuffer selector = ByteBuffer.wrap(seed, SEED_BYTES / 2, SEED_BYTES / 2);
      MaskKeys keys = new MaskKeys(selector.getLong(), /* keyCount= */ 1);
      keys.setKey(0, seed);
      keys.addMask(words, 0, selector.getLong());
      return words;
    }

    @Override
    public MaskSum getMasks(int width) {
      return new MaskSum(expandSeed(seed, width), residual);
    }
  }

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

  /** Root to its deputy. */
  record DepositedRound(RoundProposal round) implements SealedContent {}

  /** The opened delta section of whole pools. It is accepted or dropped with their tokens. */
  record Proposal(long[] words, int[] pools) {}
}
