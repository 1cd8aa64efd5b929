package org.treeplan.core.calendar;

import java.util.Arrays;
import java.util.Optional;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.treeplan.core.plan.PlanSet;

/**
 * The public load at which an agent is counted until it joins a run: a residential load shape
 * scaled by the agent's declared daily energy.
 *
 * <p>A shape holds, for each slot, microwatts per watt-hour of daily energy.
 */
public final class StandardProfile {
  private static final long MICROWATTS_PER_WATT = 1_000_000;
  private static final int SECONDS_PER_HOUR = 3600;
  private static final int SECONDS_PER_DAY = 86_400;

  /** A late joiner's plan must usually lower the cost. See journal/0056-late-joins.md. */
  private static final int MARGIN_PERCENT = 5;

  /** Relative load by local hour: a synthetic curve with a morning and an evening peak. */
  private static final int[] HOURLY_WEIGHTS = {
    78, 68, 63, 62, 63, 70, 88, 108, 108, 100, 96, 98, 100, 96, 94, 98, 112, 132, 144, 142, 132,
    120, 106, 90
  };

  private StandardProfile() {}

  /**
   * Returns the shape of a calendar day. Each slot takes the weight of its local hour, so a DST
   * transition omits or repeats one hour; the shape is then scaled to the full daily energy.
   */
  public static int[] createShape(DeliveryDay day) {
    var start = day.getStart().atZone(day.timeZone());
    return createShape(
        day.getSlotCount(),
        day.getSlotCount() * day.slotSeconds(),
        slot -> start.plusSeconds((long) slot * day.slotSeconds()).getHour());
  }

  /** Returns the shape for plans without a calendar, whose slots are taken to span 24 hours. */
  public static int[] createShape(int slotCount) {
    return createShape(
        slotCount, SECONDS_PER_DAY, slot -> slot * HOURLY_WEIGHTS.length / slotCount);
  }

  private static int[] createShape(int slotCount, int daySeconds, IntUnaryOperator slotToHour) {
    int[] weights =
        IntStream.range(0, slotCount).map(slotToHour).map(hour -> HOURLY_WEIGHTS[hour]).toArray();
    return scaleValues(
        weights,
        MICROWATTS_PER_WATT * SECONDS_PER_HOUR * slotCount,
        (long) daySeconds * Arrays.stream(weights).sum());
  }

  /**
   * Returns the shape of {@code totalWatts} per watt-hour that its agents have declared. It is
   * empty if their energies mostly cancel, or if the shape could overflow at {@code maxWattHours}.
   */
  public static Optional<int[]> fitShape(
      long[] totalWatts, long[] declaredWattHours, long maxWattHours) {
    double netWattHours = (double) Arrays.stream(declaredWattHours).sum();
    if (2 * netWattHours <= Arrays.stream(declaredWattHours).map(Math::abs).sum()) {
      return Optional.empty();
    }
    long[] shape =
        Arrays.stream(totalWatts)
            .map(watts -> Math.round(watts / netWattHours * MICROWATTS_PER_WATT))
            .toArray();
    double magnitude = Arrays.stream(shape).asDoubleStream().map(Math::abs).sum();
    return magnitude > Integer.MAX_VALUE || magnitude * maxWattHours > 0x1p62
        ? Optional.empty()
        : Optional.of(Arrays.stream(shape).mapToInt(Math::toIntExact).toArray());
  }

  /**
   * Scales {@code shape} to {@code dailyWattHours}, negative for a net producer, plus the margin.
   */
  public static int[] computeWatts(int[] shape, long dailyWattHours) {
    return scaleValues(
        shape,
        dailyWattHours + Math.abs(dailyWattHours) * MARGIN_PERCENT / 100,
        MICROWATTS_PER_WATT);
  }

  /**
   * Returns the energy of a plan that spans 24 hours, raised to the next whole kWh. The profile
   * thus holds more energy than the plan that replaces it and never equals it: a zero delta would
   * not count toward {@code min_movers}, so agents with all-zero default plans could not join.
   */
  public static long estimateDailyWattHours(int[] defaultPlanWatts) {
    return estimateDailyWattHours(defaultPlanWatts, SECONDS_PER_DAY);
  }

  /** Like {@link #estimateDailyWattHours(int[])}, for a plan that spans {@code daySeconds}. */
  public static long estimateDailyWattHours(int[] defaultPlanWatts, int daySeconds) {
    long wattSum = Arrays.stream(defaultPlanWatts).asLongStream().sum();
    return 1000
        * divideCeiling(
            wattSum * daySeconds + 1, 1000L * SECONDS_PER_HOUR * defaultPlanWatts.length);
  }

  /** Rounds up the prefix sums, not the values, so that rounding errors do not accumulate. */
  private static int[] scaleValues(int[] values, long numerator, long denominator) {
    int[] scaled = new int[values.length];
    long prefixSum = 0;
    long previous = 0;
    for (int i = 0; i < values.length; i++) {
      prefixSum += values[i];
      // The undivided product overflows if a shape was fitted to agents with far less energy.
      long current =
          prefixSum * (numerator / denominator)
              + divideCeiling(prefixSum * (numerator % denominator), denominator);
      scaled[i] =
          (int) Math.max(-PlanSet.MAX_WATTS, Math.min(PlanSet.MAX_WATTS, current - previous));
      previous = current;
    }
    return scaled;
  }

  private static long divideCeiling(long dividend, long divisor) {
    return -Math.floorDiv(-dividend, divisor);
  }
}
