package org.treeplan.core.cost;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.core.validation.Arguments;

/**
 * What a run minimizes, in this order: the violation of its limits, if it has any; the named global
 * cost, or with weights the weighted sum; the sum of local costs.
 *
 * @param curve the cost function's parameter per slot: a target in watts, prices in millionths, or
 *     empty
 * @param lookaheadSlotCount how many of the last slots follow the delivery day
 * @param frozenSlotCount how many of the first slots cannot change, and are left out of the cost
 */
public record Objective(
    String name,
    long[] curve,
    Weights weights,
    Limits limits,
    int lookaheadSlotCount,
    int frozenSlotCount) {
  /** Integer units per unit of price. */
  public static final long PRICE_SCALE = 1_000_000;

  /** The largest magnitude in a curve or limit. Its product with a slot count fits a long. */
  public static final long MAX_CURVE_VALUE = 1_000_000_000_000_000L;

  public Objective {
    CostFunctions.createFunction(name, curve);
  }

  public Objective(String name, long[] curve, Weights weights, Limits limits) {
    this(name, curve, weights, limits, 0);
  }

  public Objective(
      String name, long[] curve, Weights weights, Limits limits, int lookaheadSlotCount) {
    this(name, curve, weights, limits, lookaheadSlotCount, 0);
  }

  public static Objective of(String name, long... curve) {
    return new Objective(name, curve, Weights.NONE, Limits.NONE);
  }

  public Objective withWeights(Weights newWeights) {
    return new Objective(name, curve, newWeights, limits, lookaheadSlotCount, frozenSlotCount);
  }

  public Objective withLimits(Limits newLimits) {
    return new Objective(name, curve, weights, newLimits, lookaheadSlotCount, frozenSlotCount);
  }

  public Objective withFrozenSlotCount(int count) {
    return new Objective(name, curve, weights, limits, lookaheadSlotCount, count);
  }

  /** Returns the same objective for vectors without the frozen slots. */
  public Objective dropFrozenSlots() {
    return frozenSlotCount == 0
        ? this
        : new Objective(
            name,
            dropFrozenSlots(curve),
            weights,
            new Limits(dropFrozenSlots(limits.lowerWatts()), dropFrozenSlots(limits.upperWatts())),
            lookaheadSlotCount);
  }

  /** Returns a curve or an {@link Aggregate} without the frozen slots; it may be {@code words}. */
  public long[] dropFrozenSlots(long[] words) {
    return frozenSlotCount == 0 || words.length == 0
        ? words
        : Arrays.copyOfRange(words, frozenSlotCount, words.length);
  }

  public CostFunction getCostFunction() {
    CostFunction function = CostFunctions.createFunction(name, curve);
    return function instanceof PeakCost && lookaheadSlotCount > 0
        ? new LookaheadPeakCost(lookaheadSlotCount)
        : function;
  }

  /** Returns whether this is the peak without weights or limits. */
  public boolean isPlainPeak() {
    return getCostFunction().isPeak() && weights.isZero() && limits.isEmpty();
  }

  /** Returns whether each agent's best plan is independent of the other agents' plans. */
  public boolean isSeparable() {
    return isPrice() && weights.alpha() == 0 && limits.isEmpty();
  }

  /**
   * Returns whether the global cost is linear, so that no home's move can make up for another's.
   */
  public boolean isPrice() {
    return name.equals("price");
  }

  /** Returns the exact cost of a total in the {@link Aggregate} layout. */
  public Cost computeCost(long[] aggregate) {
    if (frozenSlotCount > 0) {
      return dropFrozenSlots().computeCost(dropFrozenSlots(aggregate));
    }
    CostFunction function = getCostFunction();
    BigInteger globalCost = function.computeExact(Aggregate.getWatts(aggregate));
    double scale = function.getScale(Aggregate.getSlotCount(aggregate), weights.unitWatts());
    List<BigInteger> terms = new ArrayList<>();
    if (!limits.isEmpty()) {
      terms.add(BigInteger.valueOf(limits.computeViolationWatts(aggregate)));
    }
    terms.add(weights.isZero() ? globalCost : weights.computeExact(globalCost, scale, aggregate));
    terms.add(BigInteger.valueOf(Aggregate.getLocalCost(aggregate)));
    return new Cost(terms);
  }

  /** Returns the unweighted global cost for reports, with power in {@link Weights#unitWatts}. */
  public double computeGlobalCost(long[] watts) {
    if (frozenSlotCount > 0) {
      return dropFrozenSlots().computeGlobalCost(dropFrozenSlots(watts));
    }
    CostFunction function = getCostFunction();
    return function.computeExact(watts).doubleValue()
        / function.getScale(watts.length, weights.unitWatts());
  }

  /** Throws {@link IllegalArgumentException} unless this applies to {@code slotCount} slots. */
  public void validate(int slotCount) {
    Arguments.requireRange("slot count", slotCount, 1, PlanSet.MAX_SLOT_COUNT);
    Arguments.requireRange("frozen slot count", frozenSlotCount, 0, slotCount - 1);
    validateCurve(name.equals("price") ? "the price vector" : "the target", curve, slotCount);
    validateCurve("the lower limit", limits.lowerWatts(), slotCount);
    validateCurve("the upper limit", limits.upperWatts(), slotCount);
  }

  private static void validateCurve(String description, long[] values, int slotCount) {
    if (values.length != 0 && values.length != slotCount) {
      throw new IllegalArgumentException(
          "%s has %s values, expected %s, one per slot"
              .formatted(description, values.length, slotCount));
    }
    for (int slot = 0; slot < values.length; slot++) {
      if (values[slot] < -MAX_CURVE_VALUE || values[slot] > MAX_CURVE_VALUE) {
        throw new IllegalArgumentException(
            "%s is %s in slot %s, expected a magnitude of at most %s"
                .formatted(description, values[slot], slot, MAX_CURVE_VALUE));
      }
    }
  }
}
