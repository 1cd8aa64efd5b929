package org.treeplan.protocol.privacy;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.treeplan.protocol.crypto.SplitMix;

/**
 * A sketch of the loads at which one zone's total counts its homes, relative to round 0. Each home
 * adds a keyed linear hash of each delta to one secret bucket. A move that undoes an offset
 * therefore restores the bucket, in whichever order the two are added, which a {@link
 * SelectionSketch} misses.
 *
 * @param offsets the buckets of all batches; missing words are 0
 * @param moves those of all moves
 */
public record LoadSketch(long[] offsets, long[] moves) {
  public static final int WIDTH = 24;
  public static final LoadSketch ZERO = new LoadSketch(new long[0], new long[0]);

  /** Proving this many homes takes about 80. */
  private static final int MAX_DISTANCE = 48;

  /** A sum of 2^20 replies fills an eighth of a signed field, as a standard deviation. */
  private static final int FIELD_BITS = 21;

  private static final int FIELDS_PER_WORD = Long.SIZE / FIELD_BITS;
  private static final int BUCKET_COUNT = WIDTH * FIELDS_PER_WORD;
  private static final int MODULUS = 4093;

  /**
   * Returns the words for the first {@code slotCount} watts of a delta under a home's {@code key}.
   */
  public static long[] encodeDelta(long[] watts, int slotCount, long key) {
    long hash = 0;
    for (int slot = 0; slot < slotCount; slot++) {
      if (watts[slot] != 0) {
        hash += SplitMix.mix(key, slot) % MODULUS * watts[slot];
      }
    }
    long[] words = new long[WIDTH];
    addResidue(words, Math.floorMod(key, BUCKET_COUNT), hash);
    return words;
  }

  public LoadSketch addOffsets(long[] words) {
    return new LoadSketch(sumBuckets(offsets, words), moves);
  }

  public LoadSketch addMoves(long[] words) {
    return new LoadSketch(offsets, sumBuckets(moves, words));
  }

  boolean hasLoadsOf(LoadSketch other) {
    return countLoadDifferences(other) == 0;
  }

  /**
   * Returns whether moves undo so many of the offsets between the two totals that fewer than {@code
   * minMovers} homes provably differ. Offsets that no move undoes hide each other as a batch.
   */
  boolean cancelsOffsetsSince(LoadSketch other, int minMovers) {
    return !Arrays.equals(offsets, other.offsets)
        && countLoadDifferences(other)
            < Math.min(Math.min(minMovers, MAX_DISTANCE), countDifferences(offsets, other.offsets));
  }

  private int countLoadDifferences(LoadSketch other) {
    return countDifferences(sumBuckets(offsets, moves), sumBuckets(other.offsets, other.moves));
  }

  private static int countDifferences(long[] first, long[] second) {
    return (int)
        IntStream.range(0, BUCKET_COUNT)
            .filter(bucket -> getField(first, bucket) != getField(second, bucket))
            .count();
  }

  /** Returns the reduced sum, which is empty if it is 0. */
  private static long[] sumBuckets(long[] first, long[] second) {
    long[] sum = new long[WIDTH];
    for (int bucket = 0; bucket < BUCKET_COUNT; bucket++) {
      addResidue(sum, bucket, getField(first, bucket) + getField(second, bucket));
    }
    return Arrays.equals(sum, new long[WIDTH]) ? new long[0] : sum;
  }

  /** Residues are centered on 0, so a sum of replies grows only with the root of their number. */
  private static void addResidue(long[] words, int bucket, long value) {
    long residue = Math.floorMod(value + MODULUS / 2, (long) MODULUS) - MODULUS / 2;
    words[bucket / FIELDS_PER_WORD] += residue << (bucket % FIELDS_PER_WORD * FIELD_BITS);
  }

  private static long getField(long[] words, int bucket) {
    long rest = bucket / FIELDS_PER_WORD < words.length ? words[bucket / FIELDS_PER_WORD] : 0;
    long field = 0;
    for (int index = 0; index <= bucket % FIELDS_PER_WORD; index++) {
      field = (rest << (Long.SIZE - FIELD_BITS)) >> (Long.SIZE - FIELD_BITS);
      rest = (rest - field) >> FIELD_BITS;
    }
    return field;
  }
}
