package org.treeplan.node.devices;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.OptBoolean;
import java.time.Duration;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneId;
import java.util.List;
import org.treeplan.core.calendar.Horizon;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.core.validation.Arguments;

/** A boiler or an appliance that runs once within each window, without an interruption. */
public record Appliance(
    Integer powerWatts,
    Duration duration,
    @JsonFormat(pattern = WeeklyWindow.TIME_PATTERN, lenient = OptBoolean.FALSE) LocalTime from,
    @JsonFormat(pattern = WeeklyWindow.TIME_PATTERN) LocalTime until,
    List<Integer> weekdays)
    implements DeviceDescription {

  /** A run that starts before midnight then ends within its date's plans. */
  private static final Duration MAX_DURATION = Duration.ofHours(Horizon.DEFAULT_LOOKAHEAD_HOURS);

  public Appliance {
    Arguments.requirePresent("power_watts", powerWatts);
    Arguments.requireRange("power_watts", powerWatts, 1, PlanSet.MAX_WATTS);
    weekdays = WeeklyWindow.normalizeNumbers("weekdays", weekdays, 7);
    int windowMinutes = new WeeklyWindow(weekdays, from, until).countMinutes();
    if (WeeklyWindow.toWholeMinutes("duration", duration, MAX_DURATION) > windowMinutes) {
      throw new IllegalArgumentException(
          "duration is %s, but the window from %s until %s has %s minutes"
              .formatted(duration, from, until, windowMinutes));
    }
  }

  @Override
  public int computeMaxWatts() {
    return powerWatts;
  }

  long computeWattMinutes() {
    return powerWatts * duration.toMinutes();
  }

  /** A window that a clock change makes too short is extended. */
  @Override
  public List<Session> listSessions(LocalDate date, ZoneId zone) {
    return new WeeklyWindow(weekdays, from, until)
            .findSession(date, zone, computeWattMinutes())
            .map(run -> run.withEarliestEnd(run.start().plus(duration)))
            .stream()
            .toList();
  }
}
