package org.treeplan.protocol.message;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;
import org.treeplan.protocol.crypto.MaskKeys;
import org.treeplan.protocol.privacy.SumSize;

/** The plaintext of a {@link Sealed} message. */
public sealed interface SealedContent {
  /**
   * Holder to the holder that leads its pool.
   *
   * @param counts a {@link SumSize} in words of fixed width, so the ciphertext's length hides it
   * @param countChecksum of {@code counts}. A damaged count would withhold the pool, and name
   *     nobody
   */
  record ForwardedMasks(MaskSum masks, int[] counts, int countChecksum) implements SealedContent {
    public ForwardedMasks {
      SumSize.fromWords(counts);
    }

    public ForwardedMasks(MaskSum masks, int[] counts) {
      this(masks, counts, Arrays.hashCode(counts));
    }

    /** Returns whether the {@code width} masks and the counts match their checksums. */
    public boolean isIntact(int width) {
      return masks.isIntact(width) && Arrays.hashCode(counts) == countChecksum;
    }
  }

  /**
   * Holder to collector: a random part of its masks, without which their remainder opens nothing.
   * Only the seed travels, because a collector receives hundreds of pads.
   */
  record Pad(byte[] seed, long residual) implements SealedContent {
    public static final int SEED_BYTES = 32;

    public Pad {
      if (seed.length != SEED_BYTES) {
        throw new IllegalArgumentException(
            "seed has length " + seed.length + ", expected " + SEED_BYTES);
      }
    }

    public static Pad create(RandomGenerator random, int width) {
      byte[] seed = new byte[SEED_BYTES];
      random.nextBytes(seed);
      return new Pad(seed, ReplyLayout.computeResidual(expandSeed(seed, width)));
    }

    private static long[] expandSeed(byte[] seed, int width) {
      long[] words = new long[width];
      // The first half is the mask key, and the second selects the AES key.
      ByteBuffer selector = ByteBuffer.wrap(seed, SEED_BYTES / 2, SEED_BYTES / 2);
      MaskKeys keys = new MaskKeys(selector.getLong(), /* keyCount= */ 1);
      keys.setKey(0, seed);
      keys.addMask(words, 0, selector.getLong());
      return words;
    }

    public MaskSum getMasks(int width) {
      return new MaskSum(expandSeed(seed, width), residual);
    }
  }

  /**
   * A sum of masks in the {@link ReplyLayout}. The delta section is zero if it stays masked.
   *
   * @param residual {@link ReplyLayout#computeResidual} of {@code words}, summed separately
   */
  record MaskSum(long[] words, long residual) {
    /** Returns whether there are {@code width} words that match the residual. */
    public boolean isIntact(int width) {
      return words.length == width && ReplyLayout.computeResidual(words) == residual;
    }

    public MaskSum subtractPad(Pad pad) {
      long[] remainder = pad.getMasks(words.length).words();
      Arrays.setAll(remainder, index -> words[index] - remainder[index]);
      return new MaskSum(remainder, residual - pad.residual());
    }
  }

  /**
   * Collector to its parent.
   *
   * @param statistics the statistics section, summed over {@code memberCount} members
   */
  record Report(List<Proposal> proposals, long[] statistics, int memberCount)
      implements SealedContent {}

  /** Root to its deputy. */
  record DepositedMask(RoundMask mask) implements SealedContent {}

  /** The opened delta section of whole pools. It is accepted or dropped with their tokens. */
  record Proposal(long[] words, int[] pools) {}
}
