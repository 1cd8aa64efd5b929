package org.treeplan.testkit.privacy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Guesses the addends of a sum of deltas. Shifting one appliance makes two upward and two downward
 * steps of one height, so the decoder combines steps of nearly equal height. Most guesses are
 * wrong.
 */
final class StepDecoder {
  /** The relative error of a recovered delta, and the relative difference of matching steps. */
  private static final double TOLERANCE = 0.01;

  /** Bounds the guesses per height to 28 * 28 + 8 * 8. */
  private static final int MAX_MATCHES_PER_DIRECTION = 8;

  private StepDecoder() {}

  static List<long[]> guessDeltas(long[] sum) {
    long[] steps = new long[sum.length];
    Arrays.setAll(steps, slot -> sum[slot] - sum[Math.floorMod(slot - 1, sum.length)]);
    // A site that is 100 times larger than all other movers together needs no decoding.
    List<long[]> guesses = new ArrayList<>(List.of(sum));
    for (long height : Arrays.stream(steps).filter(step -> step > 0).distinct().toArray()) {
      List<int[]> downwardSets = listMatchingSlots(steps, -height);
      for (int[] upward : listMatchingSlots(steps, height)) {
        for (int[] downward : downwardSets) {
          if (upward.length == downward.length) {
            addGuesses(guesses, steps, upward, downward);
          }
        }
      }
    }
    return guesses;
  }

  /** Returns whether {@code guess} is within 1% of {@code delta} in the L1 norm. */
  static boolean isRecovered(long[] delta, long[] guess) {
    long error = 0;
    long norm = 0;
    for (int slot = 0; slot < delta.length; slot++) {
      error += Math.abs(guess[slot] - delta[slot]);
      norm += Math.abs(delta[slot]);
    }
    return error <= TOLERANCE * norm;
  }

  /** Returns every set of one or two slots whose steps match {@code height}. */
  private static List<int[]> listMatchingSlots(long[] steps, long height) {
    int[] slots =
        IntStream.range(0, steps.length)
            .filter(slot -> Math.abs(steps[slot] - height) <= TOLERANCE * Math.abs(height))
            .limit(MAX_MATCHES_PER_DIRECTION)
            .toArray();
    List<int[]> sets = new ArrayList<>();
    for (int i = 0; i < slots.length; i++) {
      sets.add(new int[] {slots[i]});
      for (int j = 0; j < i; j++) {
        sets.add(new int[] {slots[j], slots[i]});
      }
    }
    return sets;
  }

  /** Steps define a vector up to a constant, so each of its levels is tried as zero. */
  private static void addGuesses(List<long[]> guesses, long[] steps, int[] upward, int[] downward) {
    int[] slots = IntStream.concat(Arrays.stream(upward), Arrays.stream(downward)).toArray();
    long meanHeight =
        Arrays.stream(slots).mapToLong(slot -> Math.abs(steps[slot])).sum() / slots.length;
    long[] levels = new long[steps.length];
    for (int stepSlot : slots) {
      for (int slot = stepSlot; slot < levels.length; slot++) {
        levels[slot] += Long.signum(steps[stepSlot]) * meanHeight;
      }
    }
    Arrays.stream(levels)
        .distinct()
        .forEach(zero -> guesses.add(Arrays.stream(levels).map(level -> level - zero).toArray()));
  }
}
