package org.treeplan.core.optimize;

import java.util.Arrays;
import java.util.SplittableRandom;
import org.treeplan.core.plan.PlanSet;

/**
 * Draws the changes that hide other homes' joins in a sum. A home whose own {@code beta} is 1 has
 * asked not to move, and is never drawn.
 */
public final class CoverChooser {
  /** Raises the exponent of the share for a change that is not neutral at the current prices. */
  private static final double RELUCTANCE = 2;

  /** A change that is nearly certain cancels between two sums, so the rest go to a random plan. */
  private static final double MAX_PREDICTABLE_SHARE = 0.5;

  private CoverChooser() {}

  /** Returns a random plan with probability {@code share}, and otherwise the default plan. */
  public static int chooseJoin(PlanSet plans, double share, long privateRandomSeed) {
    SplittableRandom random = new SplittableRandom(privateRandomSeed);
    return mayMove(plans) && random.nextDouble() < share
        ? random.nextInt(plans.getPlanCount())
        : plans.getDefaultIndex();
  }

  /**
   * Returns the working plan, or another, preferably the one whose price is closest. The
   * probability of the latter is {@code share} for an indifferent home, less for others, and 1 if
   * {@code share} is.
   */
  public static int chooseMove(
      PlanSet plans, MemberSignal signal, int workingIndex, double share, long privateRandomSeed) {
    SplittableRandom random = new SplittableRandom(privateRandomSeed);
    double draw = random.nextDouble();
    if (draw >= share || !mayMove(plans)) {
      return workingIndex;
    }
    int[] prices = signal.prices();
    int[] working = plans.getWatts(workingIndex);
    int bestIndex = workingIndex;
    double bestImbalance = Double.POSITIVE_INFINITY;
    for (int index = 0; index < plans.getPlanCount(); index++) {
      int[] watts = plans.getWatts(index);
      double net = 0;
      double gross = 1;
      for (int slot = 0; slot < prices.length; slot++) {
        double change = (double) prices[slot] * (watts[slot] - working[slot]);
        net += change;
        gross += Math.abs(change);
      }
      if (Math.abs(net) / gross < bestImbalance && !Arrays.equals(watts, working)) {
        bestImbalance = Math.abs(net) / gross;
        bestIndex = index;
      }
    }
    if (draw >= StrictMath.pow(share, 1 + RELUCTANCE * bestImbalance)
        || bestIndex == workingIndex) {
      return workingIndex;
    }
    if (draw < MAX_PREDICTABLE_SHARE) {
      return bestIndex;
    }
    return random
        .ints(0, plans.getPlanCount())
        .filter(index -> !Arrays.equals(plans.getWatts(index), working))
        .findFirst()
        .orElseThrow();
  }

  /**
   * Returns the plan that lies furthest in a random direction. With the same seed, similar plan
   * sets thus give similar plans.
   */
  public static int chooseExtremePlan(PlanSet plans, int workingIndex, long directionSeed) {
    if (!mayMove(plans)) {
      return workingIndex;
    }
    double[] direction =
        new SplittableRandom(directionSeed).doubles(plans.getSlotCount(), -1, 1).toArray();
    int bestIndex = workingIndex;
    double bestProjection = computeProjection(plans.getWatts(workingIndex), direction);
    for (int index = 0; index < plans.getPlanCount(); index++) {
      double projection = computeProjection(plans.getWatts(index), direction);
      if (projection > bestProjection) {
        bestProjection = projection;
        bestIndex = index;
      }
    }
    return bestIndex;
  }

  private static double computeProjection(int[] watts, double[] direction) {
    double projection = 0;
    for (int slot = 0; slot < watts.length; slot++) {
      projection += direction[slot] * watts[slot];
    }
    return projection;
  }

  private static boolean mayMove(PlanSet plans) {
    return plans.getBeta().orElse(0.0) < 1;
  }
}
