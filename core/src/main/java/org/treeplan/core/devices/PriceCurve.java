package org.treeplan.core.devices;

import java.util.Arrays;
import java.util.function.IntPredicate;
import java.util.function.IntToDoubleFunction;
import java.util.random.RandomGenerator;

/** A guess at a run's prices, which a home cannot know when it writes its candidates. Immutable. */
public final class PriceCurve {
  /**
   * A start is delayed by less than this, so that homes with equal windows do not start at once.
   */
  static final int MAX_DELAY_MINUTES = 10;

  private static final int KNOT_MINUTES = 10;
  private static final int[] PERIOD_MINUTES = {24 * 60, 14 * 60, 7 * 60};
  private static final double MAX_LOAD_WEIGHT = 1.0;

  private final double[] prefixSums;

  private PriceCurve(double[] prefixSums) {
    this.prefixSums = prefixSums;
  }

  /**
   * Returns a random multiple of the home's own load, which resembles its neighbors', plus random
   * waves.
   *
   * @param baseWatts one value per minute
   */
  static PriceCurve drawPrices(int[] baseWatts, RandomGenerator random) {
    double mean = Arrays.stream(baseWatts).average().orElse(0);
    double deviation =
        Math.sqrt(
            Arrays.stream(baseWatts)
                .mapToDouble(watts -> Math.pow(watts - mean, 2))
                .average()
                .orElse(0));
    double loadWeight = random.nextDouble(MAX_LOAD_WEIGHT) / Math.max(1, deviation);
    double[] phases = random.doubles(PERIOD_MINUTES.length).toArray();
    double[] amplitudes = random.doubles(PERIOD_MINUTES.length).toArray();
    double[] sums = new double[baseWatts.length + 1];
    double noise = 0;
    for (int minute = 0; minute < baseWatts.length; minute++) {
      if (minute % KNOT_MINUTES == 0) {
        noise = 0;
        for (int wave = 0; wave < phases.length; wave++) {
          double turns = phases[wave] + (double) minute / PERIOD_MINUTES[wave];
          noise += amplitudes[wave] * StrictMath.sin(2 * Math.PI * turns);
        }
      }
      sums[minute + 1] = sums[minute] + loadWeight * (baseWatts[minute] - mean) + noise;
    }
    return new PriceCurve(sums);
  }

  double sumPrices(int fromMinute, int toMinute) {
    return prefixSums[toMinute] - prefixSums[fromMinute];
  }

  /**
   * Returns the allowed start from {@code first} through {@code last} with the least {@code cost},
   * among those that a random delay leaves, or -1 if there is none.
   */
  static int findCheapestStart(
      int first,
      int last,
      IntPredicate isAllowed,
      IntToDoubleFunction cost,
      RandomGenerator random) {
    int delay = random.nextInt(MAX_DELAY_MINUTES);
    int best = -1;
    double bestCost = Double.POSITIVE_INFINITY;
    for (int start = first + delay % Math.max(1, last - first + 1);
        start <= last;
        start += MAX_DELAY_MINUTES) {
      double startCost = isAllowed.test(start) ? cost.applyAsDouble(start) : bestCost;
      if (startCost < bestCost) {
        best = start;
        bestCost = startCost;
      }
    }
    return best;
  }
}
