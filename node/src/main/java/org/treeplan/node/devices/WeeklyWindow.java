package org.treeplan.node.devices;

import java.time.Duration;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneId;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.treeplan.core.validation.Arguments;

/**
 * Local times on some days of the week. {@code until} is on the next day unless it follows {@code
 * from}.
 *
 * @param weekdays on which the window opens, from 1 for Monday to 7 for Sunday
 */
record WeeklyWindow(List<Integer> weekdays, LocalTime from, LocalTime until) {
  static final String TIME_PATTERN = "HH:mm";
  private static final int DAY_MINUTES = 24 * 60;
  private static final int WEEK_MINUTES = 7 * DAY_MINUTES;

  WeeklyWindow {
    Arguments.requirePresent("from", from);
    Arguments.requirePresent("until", until);
  }

  /**
   * Returns the sorted {@code values} from 1 to {@code max}, or all of those if they are omitted.
   */
  static List<Integer> normalizeNumbers(String name, @Nullable List<Integer> values, int max) {
    if (values == null) {
      return IntStream.rangeClosed(1, max).boxed().toList();
    }
    Arguments.requireAtLeast("the length of " + name, values.size(), 1);
    for (Integer value : values) {
      Arguments.requirePresent("an element of " + name, value);
      Arguments.requireRange("an element of " + name, value, 1, max);
    }
    return values.stream().distinct().sorted().toList();
  }

  static int toWholeMinutes(String name, Duration duration, Duration max) {
    Arguments.requirePresent(name, duration);
    if (duration.compareTo(Duration.ofMinutes(1)) < 0
        || duration.compareTo(max) > 0
        || !duration.equals(Duration.ofMinutes(duration.toMinutes()))) {
      throw new IllegalArgumentException(
          "%s is %s, expected whole minutes from PT1M to %s".formatted(name, duration, max));
    }
    return (int) duration.toMinutes();
  }

  /** Returns the length on a day without a clock change. */
  int countMinutes() {
    return Math.floorMod((until.toSecondOfDay() - from.toSecondOfDay()) / 60 - 1, DAY_MINUTES) + 1;
  }

  /** Returns the minutes of the week that the window covers. */
  IntStream streamWeekMinutes() {
    return weekdays.stream()
        .mapToInt(weekday -> (weekday - 1) * DAY_MINUTES + from.toSecondOfDay() / 60)
        .flatMap(start -> IntStream.range(start, start + countMinutes()))
        .map(minute -> minute % WEEK_MINUTES);
  }

  /** Empty unless the window opens on {@code date}. */
  Optional<Session> findSession(LocalDate date, ZoneId zone, long wattMinutes) {
    return Optional.of(date)
        .filter(day -> weekdays.contains(day.getDayOfWeek().getValue()))
        .map(day -> day.atTime(from))
        .map(
            start ->
                Session.ofWindow(
                    start.atZone(zone).toInstant(),
                    start.plusMinutes(countMinutes()).atZone(zone).toInstant(),
                    wattMinutes));
  }
}
