package org.treeplan.node.plans;

import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import org.treeplan.core.calendar.DeliveryDay;

/**
 * What a home's devices are told for {@code day}, which new plans must continue.
 *
 * @param curve on a day without plans, the rest of the previous day's instruction
 * @param nowSecond since the start of {@code day}; negative before it
 * @param acceptsRollingDay whether a plan of 24 hours stands for {@code day} despite a clock change
 */
public record FollowedPlan(
    DeliveryDay day, PlanCurve curve, int nowSecond, boolean acceptsRollingDay) {
  public FollowedPlan(DeliveryDay day, PlanCurve curve, int nowSecond) {
    this(day, curve, nowSecond, false);
  }

  /**
   * Returns this for a rolling optimizer at {@code now}. Around midnight, its 24 hours count from
   * now and do not follow the wall clock, and its next results will cover the rest of a long day.
   */
  public FollowedPlan withRollingPlans(Instant now) {
    return new FollowedPlan(
        day, curve, nowSecond, Duration.between(day.getStart(), now).abs().toMinutes() < 120);
  }

  public static FollowedPlan createEmpty(DeliveryDay day) {
    return new FollowedPlan(day, PlanCurve.EMPTY, -1);
  }

  /** Returns whether a plan may omit the time before {@code second}. */
  boolean canStartAt(long second) {
    int slotSeconds = day.slotSeconds();
    return nowSecond >= 0
        && (second <= curve.getEndSecond()
            || (second < getDaySeconds(day)
                && second / slotSeconds <= nowSecond / slotSeconds + 1));
  }

  public static int getDaySeconds(DeliveryDay day) {
    return day.getSlotCount() * day.slotSeconds();
  }

  /** Names an instant in a message, with its slot counted from the start of {@code day}. */
  static String describeSlot(DeliveryDay day, int second) {
    return "slot %s (%s)"
        .formatted(
            second / day.slotSeconds(),
            OffsetDateTime.ofInstant(day.getStart().plusSeconds(second), day.timeZone()));
  }

  static String describeDifference(DeliveryDay day, PlanCurve.Difference difference) {
    return "%s is %s W in %s, where the instruction has %s W"
        .formatted(
            difference.name(),
            formatWatts(difference.value()),
            describeSlot(day, difference.second()),
            formatWatts(difference.otherValue()));
  }

  private static String formatWatts(double watts) {
    return BigDecimal.valueOf(watts).stripTrailingZeros().toPlainString();
  }
}
