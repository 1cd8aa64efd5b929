package org.treeplan.core.calendar;

import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import org.treeplan.core.plan.PlanSet;

/**
 * A calendar day in a time zone, divided into equal slots from local midnight. With 15-minute slots
 * it has 96 slots, or 92 or 100 on the day of a daylight saving time (DST) transition.
 */
public record DeliveryDay(LocalDate date, ZoneId timeZone, int slotSeconds) {
  public DeliveryDay {
    long daySeconds = computeDaySeconds(date, timeZone);
    if (slotSeconds <= 0
        || daySeconds == 0
        || daySeconds % slotSeconds != 0
        || daySeconds / slotSeconds > PlanSet.MAX_SLOT_COUNT) {
      throw new IllegalArgumentException(
          "a slot of %s s does not divide %s in %s (%s s) into 1 to %s slots"
              .formatted(slotSeconds, date, timeZone, daySeconds, PlanSet.MAX_SLOT_COUNT));
    }
  }

  public Instant getStart() {
    return date.atStartOfDay(timeZone).toInstant();
  }

  public int getSlotCount() {
    return (int) (computeDaySeconds(date, timeZone) / slotSeconds);
  }

  /** Returns whether a DST transition makes this day shorter or longer than 24 hours. */
  public boolean hasTransition() {
    return computeDaySeconds(date, timeZone) != Duration.ofDays(1).toSeconds();
  }

  /** Returns the slot count of a 24-hour day. */
  public int getWallClockSlotCount() {
    return (int) (Duration.ofDays(1).toSeconds() / slotSeconds);
  }

  /** Returns the slot of a 24-hour day that has the same local time as {@code slot}. */
  public int getWallClockSlot(int slot) {
    Instant start = getStart().plusSeconds((long) slot * slotSeconds);
    return start.atZone(timeZone).toLocalTime().toSecondOfDay() / slotSeconds;
  }

  public static long computeDaySeconds(LocalDate date, ZoneId timeZone) {
    return Duration.between(date.atStartOfDay(timeZone), date.plusDays(1).atStartOfDay(timeZone))
        .toSeconds();
  }
}
