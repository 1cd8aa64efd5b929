package org.treeplan.node.plans;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.Period;
import java.time.ZonedDateTime;
import java.util.List;
import java.util.Set;
import org.treeplan.core.calendar.DeliveryDay;
import org.treeplan.node.series.InputErrors;
import org.treeplan.node.series.InputText;
import org.treeplan.node.series.SeriesUnit;
import org.treeplan.node.series.Timeline;
import org.treeplan.node.series.Timestamp;

/**
 * Reads a FlexMeasures schedule: start, duration, unit and values.
 *
 * @param maxWatts the largest magnitude that a value may have
 * @param acceptsRollingDay whether 24 hours from midnight are elapsed time, even on a day with a
 *     DST transition
 */
record JsonSchedule(DeliveryDay day, long maxWatts, boolean acceptsRollingDay) {
  private static final List<String> SCHEDULE_FIELDS =
      List.of(
          "start",
          "duration",
          "unit",
          "values",
          "sign-convention",
          "id",
          "cost",
          "default",
          "payload");
  private static final Set<String> IGNORED_FLEXMEASURES_FIELDS =
      Set.of("status", "message", "scheduler_info");

  PowerRows parseRows(JsonNode plan) {
    plan.fieldNames()
        .forEachRemaining(
            name -> {
              if (!SCHEDULE_FIELDS.contains(name) && !IGNORED_FLEXMEASURES_FIELDS.contains(name)) {
                throw InputErrors.createError(
                    "unknown field "
                        + InputErrors.quoteText(name)
                        + ", expected one of "
                        + SCHEDULE_FIELDS);
              }
            });
    SeriesUnit unit = SeriesUnit.parse(JsonPlans.getText(plan, "unit"));
    int sign = parseSign(plan);
    JsonNode values = plan.path("values");
    if (!values.isArray() || values.isEmpty()) {
      throw InputErrors.createError("values is missing or empty, expected an array of numbers");
    }
    String startText = JsonPlans.getText(plan, "start");
    Instant start = InputErrors.parseAt("start", () -> Timestamp.parseInstant(startText));
    String durationText = JsonPlans.getText(plan, "duration");
    Duration duration = parseDuration(durationText, start, values.size());
    Timeline timeline = Timeline.divideEvenly(start, duration, values.size());
    // Such values follow the wall clock, so cropping them would shift most of the day by an hour.
    if (duration.equals(Duration.ofDays(1))
        && !durationText.matches("P1DT[1-9].*")
        && day.hasTransition()
        && !acceptsRollingDay
        && start.equals(day.getStart())) {
      throw timeline.createMismatchError(
          "ignore the daylight saving time transition (send the day's own hours, or 25 hours or more)",
          day);
    }
    // Text drops nested arrays and objects, for which the budget is not charged after this plan.
    List<String> cells = values.valueStream().map(JsonNode::asText).toList();
    return new PowerRows(
        timeline,
        slot -> PlanValues.hasDigit(cells.get(slot)),
        (slot, stepSeconds) ->
            InputErrors.parseAt(
                "slot " + slot,
                () -> {
                  double value = sign * InputText.parseNumber(cells.get(slot));
                  return PlanValues.checkWatts(unit.convertToWatts(value, stepSeconds), maxWatts);
                }));
  }

  /**
   * As in ISO 8601, {@code P1D} is a calendar day and {@code PT24H} is 24 hours. The day of {@code
   * P1DT1H} has 24 hours, as in FlexMeasures, unless only a calendar day gives steps that divide an
   * hour.
   */
  private Duration parseDuration(String text, Instant start, int stepCount) {
    try {
      int timeIndex = text.indexOf('T');
      if (timeIndex < 0) {
        return convertPeriod(Period.parse(text), start);
      }
      Duration exact = Duration.parse(text);
      boolean dividesHour = exact.toSeconds() <= 0 || 3600L * stepCount % exact.toSeconds() == 0;
      return dividesHour || !text.contains("D")
          ? exact
          : convertPeriod(Period.parse(text.substring(0, timeIndex)), start)
              .plus(Duration.parse("P" + text.substring(timeIndex)));
    } catch (DateTimeException | ArithmeticException e) {
      throw InputErrors.createError(
          "duration is "
              + InputErrors.quoteText(text)
              + ", expected the ISO 8601 duration of all values, such as PT24H");
    }
  }

  /** A day whose midnight a transition skips starts at 01:00, and still ends at midnight. */
  private Duration convertPeriod(Period period, Instant start) {
    ZonedDateTime end =
        start.equals(day.getStart())
            ? day.date().plus(period).atStartOfDay(day.timeZone())
            : start.atZone(day.timeZone()).plus(period);
    return Duration.between(start, end.toInstant());
  }

  private static int parseSign(JsonNode plan) {
    return JsonPlans.findText(plan, "sign-convention").map(JsonSchedule::parseSign).orElse(1);
  }

  /** Returns the factor that makes consumption positive. */
  static int parseSign(String convention) {
    return switch (convention) {
      case "consumption-positive" -> 1;
      case "production-positive" -> -1;
      default ->
          throw InputErrors.createError(
              "sign-convention is "
                  + InputErrors.quoteText(convention)
                  + ", expected consumption-positive or production-positive");
    };
  }
}
