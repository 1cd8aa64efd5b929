package org.treeplan.node.ledgerapi;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.treeplan.core.calendar.DeliveryDay;
import org.treeplan.core.calendar.Horizon;
import org.treeplan.core.cost.Limits;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.cost.Weights;
import org.treeplan.node.series.InputErrors;

/** The cost function and the per-slot values of a run, as JSON. A null field is not set. */
@JsonInclude(JsonInclude.Include.NON_NULL)
public class DailyInputs {
  public @Nullable String cost;

  @JsonSetter(contentNulls = Nulls.FAIL)
  public long @Nullable [] targetWatts;

  @JsonSetter(contentNulls = Nulls.FAIL)
  public double @Nullable [] prices;

  @JsonSetter(contentNulls = Nulls.FAIL)
  public long @Nullable [] lowerLimitWatts;

  @JsonSetter(contentNulls = Nulls.FAIL)
  public long @Nullable [] upperLimitWatts;

  static DailyInputs of(Objective objective) {
    DailyInputs inputs = new DailyInputs();
    inputs.cost = objective.name();
    if (objective.name().equals("price")) {
      inputs.prices =
          Arrays.stream(objective.curve())
              .mapToDouble(price -> (double) price / Objective.PRICE_SCALE)
              .toArray();
    } else {
      inputs.targetWatts = convertEmptyToNull(objective.curve());
    }
    inputs.lowerLimitWatts = convertEmptyToNull(objective.limits().lowerWatts());
    inputs.upperLimitWatts = convertEmptyToNull(objective.limits().upperWatts());
    return inputs;
  }

  /**
   * Replaces the fields that {@code overrides} sets. Another cost drops the prices, and a target
   * unless it requires one. Another kind of curve drops the cost.
   */
  void applyOverrides(DailyInputs overrides) {
    if (overrides.hasCurve() || (overrides.cost != null && !keepsCurveFor(overrides.cost))) {
      cost = hasSameCurveKind(overrides) ? cost : null;
      prices = overrides.prices;
      targetWatts = overrides.targetWatts;
    }
    if (overrides.cost != null) {
      cost = overrides.cost;
    }
    if (overrides.lowerLimitWatts != null) {
      lowerLimitWatts = overrides.lowerLimitWatts;
    }
    if (overrides.upperLimitWatts != null) {
      upperLimitWatts = overrides.upperLimitWatts;
    }
  }

  /** Returns the parts that are set independently: the cost with its curve, and each limit. */
  List<DailyInputs> splitInputs() {
    List<DailyInputs> parts = Stream.generate(DailyInputs::new).limit(3).toList();
    parts.get(0).cost = cost;
    parts.get(0).prices = prices;
    parts.get(0).targetWatts = targetWatts;
    parts.get(1).lowerLimitWatts = lowerLimitWatts;
    parts.get(2).upperLimitWatts = upperLimitWatts;
    return parts;
  }

  /** Returns the default of each part that these inputs set and {@code schedule} does not. */
  Optional<DailyInputs> findResets(DailyInputs schedule) {
    DailyInputs resets = new DailyInputs();
    resets.cost = hasCost() && !schedule.hasCost() ? resets.selectCost() : null;
    resets.lowerLimitWatts =
        lowerLimitWatts != null && schedule.lowerLimitWatts == null ? new long[0] : null;
    resets.upperLimitWatts =
        upperLimitWatts != null && schedule.upperLimitWatts == null ? new long[0] : null;
    return Optional.of(resets)
        .filter(
            unused ->
                resets.hasCost()
                    || resets.lowerLimitWatts != null
                    || resets.upperLimitWatts != null);
  }

  /** Refuses {@code overrides} that would change this cost without naming another. */
  void requireNamedCostChange(DailyInputs overrides) {
    if (overrides.cost == null && overrides.hasCurve() && !hasSameCurveKind(overrides)) {
      throw InputErrors.createError(
          "the cost in force is \"%s\", which takes no %s; to replace it, give these inputs --cost %s (the field cost)"
              .formatted(
                  selectCost(),
                  overrides.prices == null ? "target" : "prices",
                  overrides.selectCost()));
    }
  }

  /** Returns whether a cost is named, or implied by a curve. */
  boolean hasCost() {
    return cost != null || hasCurve();
  }

  /** Names the cost that a curve implies, so that it replaces the cost of any defaults. */
  void setImpliedCost() {
    if (hasCurve()) {
      cost = selectCost();
    }
  }

  /** Completes these inputs from {@code defaults}, which it modifies. */
  void applyDefaults(DailyInputs defaults) {
    if (defaults.hasCost()) {
      defaults.requireNamedCostChange(this);
    }
    defaults.applyOverrides(this);
    applyOverrides(defaults);
  }

  /** Maps each curve of 24 wall-clock hours to the slots of {@code day}. */
  void alignToDay(DeliveryDay day) {
    if (prices != null && prices.length == day.getWallClockSlotCount()) {
      double[] values = prices;
      prices = Horizon.streamWallClockSlots(day).mapToDouble(slot -> values[slot]).toArray();
    }
    targetWatts = alignWatts(targetWatts, day);
    lowerLimitWatts = alignWatts(lowerLimitWatts, day);
    upperLimitWatts = alignWatts(upperLimitWatts, day);
  }

  Objective createObjective(Weights weights) {
    String name = selectCost();
    if (name.equals("price") ? targetWatts != null : prices != null) {
      throw new IllegalArgumentException(
          "cost \"" + name + "\" takes no " + (name.equals("price") ? "target" : "prices"));
    }
    long[] absent = new long[0];
    return new Objective(
        name,
        prices == null
            ? requireNonNullElse(targetWatts, absent)
            : Arrays.stream(prices).mapToLong(DailyInputs::convertPrice).toArray(),
        weights,
        new Limits(
            requireNonNullElse(lowerLimitWatts, absent),
            requireNonNullElse(upperLimitWatts, absent)));
  }

  private boolean keepsCurveFor(String costName) {
    return costName.equals(selectCost()) || (targetWatts != null && requiresTarget(costName));
  }

  private static boolean requiresTarget(String costName) {
    try {
      Objective.of(costName);
      return false;
    } catch (IllegalArgumentException missingCurve) {
      return !costName.equals("price");
    }
  }

  private boolean hasCurve() {
    return prices != null || targetWatts != null;
  }

  private boolean hasSameCurveKind(DailyInputs other) {
    return (prices == null) == (other.prices == null)
        && (targetWatts == null) == (other.targetWatts == null);
  }

  /** Returns {@code cost}, or else the cost that the curve implies. */
  private String selectCost() {
    return requireNonNullElse(
        cost, prices != null ? "price" : targetWatts != null ? "target" : "peak");
  }

  private static long @Nullable [] alignWatts(long @Nullable [] watts, DeliveryDay day) {
    return watts == null || watts.length != day.getWallClockSlotCount()
        ? watts
        : Horizon.streamWallClockSlots(day).mapToLong(slot -> watts[slot]).toArray();
  }

  private static long @Nullable [] convertEmptyToNull(long[] values) {
    return values.length == 0 ? null : values;
  }

  private static long convertPrice(double price) {
    if (!Double.isFinite(price)) {
      throw new IllegalArgumentException("prices contains " + price + ", expected finite numbers");
    }
    return Math.round(price * Objective.PRICE_SCALE);
  }
}
