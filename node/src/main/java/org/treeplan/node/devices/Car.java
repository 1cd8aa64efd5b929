package org.treeplan.node.devices;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.OptBoolean;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneId;
import java.util.Comparator;
import java.util.List;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.core.validation.Arguments;

/**
 * A charger, which is off or draws any power between its two limits.
 *
 * @param minPowerWatts if omitted, the charger can only be switched
 * @param sessions if omitted, the car charges only after an event
 */
public record Car(Integer maxPowerWatts, Integer minPowerWatts, List<WeeklySession> sessions)
    implements DeviceDescription {
  private static final int MAX_SESSION_COUNT = 21;

  /** When the car is usually plugged in, and what it then needs. */
  public record WeeklySession(
      List<Integer> weekdays,
      @JsonFormat(pattern = WeeklyWindow.TIME_PATTERN, lenient = OptBoolean.FALSE) LocalTime from,
      @JsonFormat(pattern = WeeklyWindow.TIME_PATTERN) LocalTime until,
      Double energyKwh) {
    public WeeklySession {
      weekdays = WeeklyWindow.normalizeNumbers("weekdays", weekdays, 7);
      Arguments.requirePresent("energy_kwh", energyKwh);
    }

    WeeklyWindow toWindow() {
      return new WeeklyWindow(weekdays, from, until);
    }
  }

  public Car {
    Arguments.requirePresent("max_power_watts", maxPowerWatts);
    Arguments.requireRange("max_power_watts", maxPowerWatts, 1, PlanSet.MAX_WATTS);
    minPowerWatts = minPowerWatts == null ? maxPowerWatts : minPowerWatts;
    Arguments.requireRange("min_power_watts", minPowerWatts, 1, maxPowerWatts);
    sessions = sessions == null ? List.of() : sessions;
    Arguments.requireRange("the length of sessions", sessions.size(), 0, MAX_SESSION_COUNT);
    for (int index = 0; index < sessions.size(); index++) {
      WeeklySession session = sessions.get(index);
      Arguments.requirePresent("an element of sessions", session);
      try {
        Session.requireCapacity(
            session.energyKwh(), maxPowerWatts, session.toWindow().countMinutes());
      } catch (IllegalArgumentException e) {
        throw new IllegalArgumentException("sessions[" + index + "]: " + e.getMessage(), e);
      }
    }
    int[] minutes =
        sessions.stream()
            .flatMapToInt(each -> each.toWindow().streamWeekMinutes())
            .sorted()
            .toArray();
    for (int index = 1; index < minutes.length; index++) {
      if (minutes[index] == minutes[index - 1]) {
        throw new IllegalArgumentException(
            "two sessions overlap on weekday %s at %s"
                .formatted(
                    minutes[index] / (24 * 60) + 1,
                    LocalTime.MIDNIGHT.plusMinutes(minutes[index])));
      }
    }
  }

  @Override
  public int computeMaxWatts() {
    return maxPowerWatts;
  }

  @Override
  public List<Session> listSessions(LocalDate date, ZoneId zone) {
    return sessions.stream()
        .flatMap(
            each ->
                each
                    .toWindow()
                    .findSession(date, zone, Session.toWattMinutes(each.energyKwh()))
                    .stream())
        .sorted(Comparator.comparing(Session::start))
        .toList();
  }
}
