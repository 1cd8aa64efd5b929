package org.treeplan.node.mqtt;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import org.treeplan.core.calendar.DeliveryDay;

/**
 * Turns samples of a home's power into slot means. A sample holds until the next, but for at most
 * {@link #MAX_HOLD}. A slot has a mean only if samples cover all of it. Not thread-safe.
 */
final class PowerSampler {
  /** Many sensors publish only changes, so a constant load may be silent for this long. */
  static final Duration MAX_HOLD = Duration.ofMinutes(15);

  /** The mean power of the slot that starts at {@code start}. */
  record SlotMean(Instant start, int watts) {}

  private final Function<Instant, DeliveryDay> findDay;
  private final List<SlotMean> completed = new ArrayList<>();

  private double heldWatts;
  private Instant heldUntil = Instant.MIN;
  private Instant integratedUntil = Instant.MIN;

  private Instant slotStart = Instant.MIN;
  private long coveredMillis;
  private double wattMillis;

  PowerSampler(Function<Instant, DeliveryDay> findDay) {
    this.findDay = findDay;
  }

  /** {@code watts} is NaN if the sensor has no value. {@code time} has whole milliseconds. */
  void addSample(Instant time, double watts) {
    integrateUntil(time);
    if (time.isBefore(integratedUntil)) {
      // The clock was set back, and the slot must not count a period twice.
      slotStart = Instant.MIN;
    }
    integratedUntil = time;
    heldWatts = watts;
    heldUntil = Double.isNaN(watts) ? time : time.plus(MAX_HOLD);
  }

  /** Returns the slots that have been completed by {@code now} since the previous call. */
  List<SlotMean> takeMeans(Instant now) {
    integrateUntil(now);
    List<SlotMean> means = List.copyOf(completed);
    completed.clear();
    return means;
  }

  private void integrateUntil(Instant time) {
    Instant end = Collections.min(List.of(time, heldUntil));
    while (integratedUntil.isBefore(end)) {
      DeliveryDay day = findDay.apply(integratedUntil);
      long slotMillis = 1000L * day.slotSeconds();
      Instant start =
          integratedUntil.minusMillis(
              Duration.between(day.getStart(), integratedUntil).toMillis() % slotMillis);
      if (!start.equals(slotStart)) {
        slotStart = start;
        coveredMillis = 0;
        wattMillis = 0;
      }
      Instant stepEnd = Collections.min(List.of(end, start.plusMillis(slotMillis)));
      long stepMillis = Duration.between(integratedUntil, stepEnd).toMillis();
      coveredMillis += stepMillis;
      wattMillis += heldWatts * (double) stepMillis;
      integratedUntil = stepEnd;
      if (coveredMillis == slotMillis) {
        completed.add(new SlotMean(start, (int) Math.rint(wattMillis / (double) slotMillis)));
      }
    }
  }
}
