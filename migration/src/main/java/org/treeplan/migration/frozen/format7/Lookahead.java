package org.treeplan.migration.frozen.format7;

import java.util.Arrays;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.treeplan.core.calendar.Horizon;
import org.treeplan.core.cost.Limits;
import org.treeplan.core.cost.Objective;

/**
 * The slots after the delivery day that a run optimizes too, if enough agents have plans for them.
 *
 * @param curve the objective's curve in these slots; empty if the day has none, like each of the
 *     {@code limits}
 */
public record Lookahead(int slotCount, long[] curve, Limits limits) {

  /** Crops the curves that cover {@code horizon} or the day's longest horizon to the day. */
  public static Objective cropToDay(Horizon horizon, Objective objective) {
    int maxSlotCount = Horizon.ofHours(horizon.day(), Horizon.MAX_LOOKAHEAD_HOURS).getSlotCount();
    return mapCurves(
            objective,
            values ->
                values.length == horizon.getSlotCount() || values.length == maxSlotCount
                    ? Arrays.copyOf(values, horizon.day().getSlotCount())
                    : values)
        .withFrozenSlotCount(objective.frozenSlotCount());
  }

  Objective appendTo(Objective day) {
    return new Objective(
        day.name(),
        concatenate(day.curve(), curve),
        day.weights(),
        new Limits(
            concatenate(day.limits().lowerWatts(), limits.lowerWatts()),
            concatenate(day.limits().upperWatts(), limits.upperWatts())),
        slotCount,
        day.frozenSlotCount());
  }

  private static Objective mapCurves(Objective objective, UnaryOperator<long[]> mapper) {
    UnaryOperator<long[]> mapPresent = values -> values.length == 0 ? values : mapper.apply(values);
    return new Objective(
        objective.name(),
        mapPresent.apply(objective.curve()),
        objective.weights(),
        new Limits(
            mapPresent.apply(objective.limits().lowerWatts()),
            mapPresent.apply(objective.limits().upperWatts())));
  }

  private static long[] concatenate(long[] first, long[] second) {
    return LongStream.concat(Arrays.stream(first), Arrays.stream(second)).toArray();
  }
}
