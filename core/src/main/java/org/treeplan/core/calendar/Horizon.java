package org.treeplan.core.calendar;

import java.time.Instant;
import java.time.LocalTime;
import java.time.zone.ZoneOffsetTransition;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.core.validation.Arguments;

/** A delivery day and the first {@code lookaheadSlotCount} slots after it. */
public record Horizon(DeliveryDay day, int lookaheadSlotCount) {
  public static final int DEFAULT_LOOKAHEAD_HOURS = 12;
  public static final int MAX_LOOKAHEAD_HOURS = 24;

  private static final int SECONDS_PER_HOUR = 3600;

  /** Rounds {@code lookaheadHours} down to whole slots, and to the slots that a plan can have. */
  public static Horizon ofHours(DeliveryDay day, int lookaheadHours) {
    Arguments.requireRange("lookahead_hours", lookaheadHours, 0, MAX_LOOKAHEAD_HOURS);
    return ofSeconds(day, (long) lookaheadHours * SECONDS_PER_HOUR);
  }

  /** Like {@link #ofHours}, for any non-negative duration. */
  public static Horizon ofSeconds(DeliveryDay day, long lookaheadSeconds) {
    return new Horizon(
        day,
        (int)
            Math.min(
                lookaheadSeconds / day.slotSeconds(), PlanSet.MAX_SLOT_COUNT - day.getSlotCount()));
  }

  public int getSlotCount() {
    return day.getSlotCount() + lookaheadSlotCount;
  }

  public Instant getEnd() {
    return day.getStart().plusSeconds((long) getSlotCount() * day.slotSeconds());
  }

  /** Returns, for each slot of the horizon, the slot of the delivery day at the same local time. */
  public int[] mapToDaySlots() {
    Instant start = day.getStart();
    int daySlotCount = day.getSlotCount();
    int[] daySlots = IntStream.range(0, daySlotCount + lookaheadSlotCount).toArray();
    ZoneOffsetTransition transition =
        day.timeZone().getRules().nextTransition(start.minusSeconds(1));
    if (transition == null || transition.getInstant().isAfter(getEnd())) {
      Arrays.setAll(daySlots, slot -> slot % daySlotCount);
      return daySlots;
    }
    for (int slot = daySlotCount; slot < daySlots.length; slot++) {
      LocalTime time =
          LocalTime.ofInstant(start.plusSeconds((long) slot * day.slotSeconds()), day.timeZone());
      long seconds =
          day.date().atTime(time).atZone(day.timeZone()).toEpochSecond() - start.getEpochSecond();
      daySlots[slot] = (int) Math.min(seconds / day.slotSeconds(), daySlotCount - 1);
    }
    return daySlots;
  }

  /**
   * Returns the slots of a 24-hour curve that apply to {@code day}, in order. If the day skips an
   * hour, they cover its longest horizon, because the lookahead cannot repeat that hour from the
   * day.
   */
  public static IntStream streamWallClockSlots(DeliveryDay day) {
    Horizon horizon =
        ofHours(day, day.getSlotCount() < day.getWallClockSlotCount() ? MAX_LOOKAHEAD_HOURS : 0);
    return IntStream.range(0, horizon.getSlotCount()).map(day::getWallClockSlot);
  }

  /**
   * Crops or extends {@code values}, which cover the day, to the result of {@link #mapToDaySlots}.
   */
  public static int[] fitValues(int[] values, int[] daySlots) {
    return fitValues(values, values, daySlots);
  }

  /** Like {@link #fitValues(int[], int[])}, but takes the missing values from {@code source}. */
  public static int[] fitValues(int[] values, int[] source, int[] daySlots) {
    int[] fitted =
        values.length == daySlots.length ? values : Arrays.copyOf(values, daySlots.length);
    for (int slot = values.length; slot < fitted.length; slot++) {
      fitted[slot] = source[daySlots[slot]];
    }
    return fitted;
  }
}
