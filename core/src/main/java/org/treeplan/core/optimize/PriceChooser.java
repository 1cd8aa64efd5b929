package org.treeplan.core.optimize;

import java.util.Arrays;
import java.util.SplittableRandom;
import org.treeplan.core.cost.Weights;
import org.treeplan.core.plan.PlanSet;

/**
 * A member's response to prices. Thread-safe.
 *
 * <p>Reading the full plans is bound by memory latency, so a typical plan set is cached in about 1
 * KB: its differences from the first plan and its pairwise distances
 * (journal/0012-plan-scoring.md).
 */
final class PriceChooser implements MemberChooser {
  private static final double MIN_DAMPING_FACTOR = 0.1;

  /** The range of the noise of a {@link RateRule} in temperatures. It separates equal members. */
  private static final double RATE_NOISE = 0.3;

  private static final double LOG_2 = StrictMath.log(2);
  private static final int MAX_CACHED_PLAN_COUNT = 20;
  private static final int MAX_CACHED_ENTRY_COUNT = 640;
  private static final int INTS_PER_CACHE_LINE = 16;
  private static final int SLOT_BITS = 11;
  private static final int SLOT_MASK = (1 << SLOT_BITS) - 1;

  private final PlanSet plans;
  private final Weights ownWeights;
  private final boolean refusesHigherLocalCost;

  /**
   * The start index of each plan's entries, then the entries: {@code difference << SLOT_BITS |
   * slot} for every nonzero difference from the first plan, and a 0 after each plan. Empty if the
   * plans are not cached.
   */
  private final int[] entries;

  /** The lower triangle of the squared distances between plans; empty if {@link #entries} is. */
  private final float[] squaredDistances;

  private final long[] localCosts;
  private final GumbelNoise noise;

  /** The largest distance of a plan from the first. */
  private final double sizeWatts;

  /** Keeps the compiler from removing the loads of {@link #prefetchCache}. */
  @SuppressWarnings("UnusedVariable")
  private int prefetchSink;

  PriceChooser(PlanSet plans, Weights weights, GumbelNoise noise) {
    this.noise = noise;
    ownWeights = weights.applyOwnBeta(plans.getBeta());
    refusesHigherLocalCost = plans.refusesHigherLocalCost();
    this.plans = plans;
    int planCount = plans.getPlanCount();
    int[] first = plans.getWatts(0);
    int[] buffer = new int[planCount + MAX_CACHED_ENTRY_COUNT];
    int length = planCount;
    int maxDifference = 1;
    for (int plan = 0; plan < planCount; plan++) {
      int[] watts = plans.getWatts(plan);
      buffer[plan] = length;
      for (int slot = 0; slot < first.length; slot++) {
        int difference = watts[slot] - first[slot];
        maxDifference = Math.max(maxDifference, Math.abs(difference));
        if (difference != 0 && length < buffer.length) {
          buffer[length++] = (difference << SLOT_BITS) | slot;
        }
      }
      length++;
    }

    localCosts = new long[planCount];
    Arrays.setAll(localCosts, plans::getLocalCost);
    boolean isCached =
        planCount <= MAX_CACHED_PLAN_COUNT
            && length < buffer.length
            && maxDifference <= Integer.MAX_VALUE >> SLOT_BITS;
    entries = Arrays.copyOf(buffer, isCached ? length : 0);
    squaredDistances = new float[isCached ? getPairIndex(planCount, 0) : 0];
    if (isCached) {
      cacheSquaredDistances();
    }
    float maxSquare = 0;
    for (int plan = 1; plan < planCount; plan++) {
      maxSquare = Math.max(maxSquare, getSquaredDistance(plan, 0));
    }
    sizeWatts = Math.sqrt(maxSquare);
  }

  /** Expands each squared distance into products of the sparse {@link #entries}, which is exact. */
  private void cacheSquaredDistances() {
    long[] squaredNorms = new long[localCosts.length];
    for (int plan = 1; plan < squaredNorms.length; plan++) {
      squaredNorms[plan] = multiplyDifferences(plan, plan);
      for (int other = 0; other < plan; other++) {
        squaredDistances[getPairIndex(plan, other)] =
            (float)
                (squaredNorms[plan] + squaredNorms[other] - 2 * multiplyDifferences(plan, other));
      }
    }
  }

  /** Returns the dot product of two cached plans' differences from the first plan. */
  private long multiplyDifferences(int plan, int other) {
    int[] first = plans.getWatts(0);
    int[] watts = plans.getWatts(plan);
    long sum = 0;
    for (int index = entries[other]; entries[index] != 0; index++) {
      int slot = entries[index] & SLOT_MASK;
      sum += (long) (watts[slot] - first[slot]) * (entries[index] >> SLOT_BITS);
    }
    return sum;
  }

  @Override
  public int choosePlan(
      MemberSignal signal,
      int workingIndex,
      int inheritedIndex,
      long privateRandomSeed,
      long[] statistics) {
    prefetchCache();
    SplittableRandom random = new SplittableRandom(privateRandomSeed);
    ChoiceRule rule = signal.rule();
    double dampingFactor = MIN_DAMPING_FACTOR + random.nextDouble();
    double threshold = dampingFactor * rule.threshold();
    LogitRule logit = rule.logit();
    double noisePrice = logit.temperature() * sizeWatts;
    double workingNoise = noisePrice == 0 ? 0 : noise.getValue(logit.clock(), workingIndex);
    double damping =
        dampingFactor
            * (rule.damping()
                + noisePrice * logit.inverseFreezeWatts() * logit.inverseFreezeWatts());
    // The maximum of (noise - threshold) * norm - damping * norm^2 over all norms of a change.
    double slope = rule.noise() - threshold;
    double maxNoiseGain = slope <= 0 ? 0 : slope * slope / (4 * damping);
    int[] prices = signal.prices();
    int[] weights = signal.boundWeights();
    long workingPrice = 0;
    long workingWeight = 0;
    long regret = 0;
    int bestIndex = workingIndex;
    boolean isInherited = hasSameWatts(workingIndex, inheritedIndex);
    double bestScore = isInherited ? -rule.inheritedPlanPrice() : 0;
    RateRule rate = rule.rate();
    if (rate.temperature() > 0) {
      bestScore += rate.temperature() * (rate.bias() - approximateLog(1 - random.nextFloat()));
    }
    int plan = workingIndex;
    do {
      // Both sums are exact up to a constant, and share one loop because its exit is mispredicted.
      long price = 0;
      long weight = 0;
      if (entries.length == 0) {
        int[] watts = plans.getWatts(plan);
        for (int slot = 0; slot < watts.length; slot++) {
          price += (long) prices[slot] * watts[slot];
          weight += (long) weights[slot] * watts[slot];
        }
      } else {
        int index = entries[plan];
        for (int entry = entries[index]; entry != 0; entry = entries[++index]) {
          price += (long) prices[entry & SLOT_MASK] * (entry >> SLOT_BITS);
          weight += (long) weights[entry & SLOT_MASK] * (entry >> SLOT_BITS);
        }
      }
      if (plan == workingIndex) {
        workingPrice = price;
        workingWeight = weight;
      }
      regret = Math.max(regret, workingWeight - weight);
      double score =
          (double) (price - workingPrice) + computeLocalCostPrice(signal, workingIndex, plan);
      if (noisePrice > 0) {
        score += noisePrice * (workingNoise - noise.getValue(logit.clock(), plan));
      }
      if (plan != workingIndex && rate.temperature() > 0) {
        double logNorm = approximateLog(getSquaredDistance(plan, workingIndex)) / 2;
        score +=
            rate.temperature()
                * (rate.sizeExponent() * logNorm + RATE_NOISE * random.nextDouble(-1, 1));
      }
      if (plan != workingIndex && score - maxNoiseGain < bestScore) {
        float distance = getSquaredDistance(plan, workingIndex);
        score +=
            damping * distance
                + Math.sqrt(distance) * (threshold + rule.noise() * random.nextDouble(-1, 1));
        if (score < bestScore && distance > 0 && signal.curvature().widthWatts() > 0) {
          score +=
              signal
                  .curvature()
                  .computeSurcharge(plans.getWatts(workingIndex), plans.getWatts(plan));
        }
        // A mover with unchanged watts would count toward min_movers without hiding any other.
        if (distance > 0
            && !(refusesHigherLocalCost && localCosts[plan] > localCosts[workingIndex])
            && (score < bestScore || (score == bestScore && plan == plans.getDefaultIndex()))) {
          bestScore = score;
          bestIndex = plan;
        }
      }
      plan = plan + 1 == localCosts.length ? 0 : plan + 1;
    } while (plan != workingIndex);
    statistics[0] = PlanChooser.toRegretUnits(regret);
    return bestIndex;
  }

  /** Returns the natural logarithm within 0.06, from the exponent and the mantissa. */
  private static double approximateLog(float value) {
    return (Float.floatToRawIntBits(value) * 0x1p-23 - Float.MAX_EXPONENT) * LOG_2;
  }

  private boolean hasSameWatts(int plan, int other) {
    return other != PlanChooser.NO_PLAN && (plan == other || getSquaredDistance(plan, other) == 0);
  }

  private float getSquaredDistance(int plan, int other) {
    return entries.length > 0
        ? squaredDistances[getPairIndex(plan, other)]
        : computeSquaredDistance(plan, other);
  }

  private double computeLocalCostPrice(MemberSignal signal, int workingIndex, int plan) {
    long squareChange =
        ownWeights.alpha() == 0
            ? 0
            : plans.getSquaredLocalCost(plan) - plans.getSquaredLocalCost(workingIndex);
    return signal
        .localCostPrices()
        .computePrice(
            ownWeights,
            (double) (localCosts[plan] - localCosts[workingIndex]),
            (double) squareChange);
  }

  /** Loads each cache line once, so that the misses overlap instead of following each other. */
  private void prefetchCache() {
    int sum = (int) (localCosts[0] + localCosts[localCosts.length - 1]);
    for (int index = 0; index < entries.length; index += INTS_PER_CACHE_LINE) {
      sum += entries[index];
    }
    for (int index = 0; index < squaredDistances.length; index += INTS_PER_CACHE_LINE) {
      sum += Float.floatToRawIntBits(squaredDistances[index]);
    }
    prefetchSink = sum;
  }

  private float computeSquaredDistance(int plan, int other) {
    int[] watts = plans.getWatts(plan);
    int[] otherWatts = plans.getWatts(other);
    double sum = 0;
    for (int slot = 0; slot < watts.length; slot++) {
      double difference = watts[slot] - otherWatts[slot];
      sum += difference * difference;
    }
    return (float) sum;
  }

  private static int getPairIndex(int plan, int other) {
    int row = Math.max(plan, other);
    return row * (row - 1) / 2 + Math.min(plan, other);
  }
}
