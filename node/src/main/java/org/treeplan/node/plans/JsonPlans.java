package org.treeplan.node.plans;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.Period;
import java.time.temporal.TemporalAmount;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.treeplan.core.calendar.DeliveryDay;
import org.treeplan.core.calendar.Horizon;
import org.treeplan.node.http.Json;
import org.treeplan.node.series.InputErrors;
import org.treeplan.node.series.InputText;
import org.treeplan.node.series.SeriesUnit;
import org.treeplan.node.series.Timeline;
import org.treeplan.node.series.Timestamp;

/** Parses a JSON submission, whose plans are FlexMeasures schedules or EMHASS responses. */
public final class JsonPlans {
  /** Tolerates NaN so that its slot can be named, and keeps the digits of a payload's numbers. */
  private static final ObjectReader READER =
      Json.MAPPER
          .reader()
          .with(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
          .with(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
          .without(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES);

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

  private final Horizon horizon;
  private final FollowedPlan followed;
  private final DeliveryDay day;
  private final long maxWatts;

  /** {@code maxWatts} is the largest magnitude that a value may have. */
  public JsonPlans(Horizon horizon, FollowedPlan followed, long maxWatts) {
    this.horizon = horizon;
    this.followed = followed;
    day = horizon.day();
    this.maxWatts = maxWatts;
  }

  /** Throws a {@link RefusedException} that names the plan, the slot and the cause. */
  public Submission parseSubmission(byte[] body) {
    JsonNode document = readDocument(body);
    List<JsonNode> plans;
    if (document.has("plan") || document.has("values")) {
      plans = List.of(document);
    } else if (document.path("plans").isArray()
        && document.size() == (document.has("beta") ? 2 : 1)) {
      plans = document.path("plans").valueStream().toList();
    } else {
      throw InputErrors.createError(
          "expected a JSON object whose only field is the array \"plans\", besides an optional \"beta\"");
    }
    PlanValues.checkPlanCount(plans.size());
    var candidates = new ArrayList<Candidate>();
    for (JsonNode plan : plans) {
      candidates.add(
          InputErrors.parseAt(
              Candidate.describePlan(candidates.size(), plan.path("id").asText("")),
              () -> parsePlan(plan)));
    }
    return Candidate.createSubmission(
        horizon, followed, candidates, findText(document, "beta").map(PlanValues::parseBeta));
  }

  private static JsonNode readDocument(byte[] body) {
    try {
      return READER.readTree(InputText.decodeText(body));
    } catch (JsonProcessingException e) {
      String line = e.getLocation() == null ? "" : " at line " + e.getLocation().getLineNr();
      throw InputErrors.createError(
          "malformed JSON"
              + line
              + ": "
              + e.getOriginalMessage()
              + " (CSV requires Content-Type: text/csv)");
    } catch (NumberFormatException e) {
      throw InputErrors.createError("malformed JSON number: " + e.getMessage());
    }
  }

  private Candidate parsePlan(JsonNode plan) {
    if (!plan.isObject()) {
      throw InputErrors.createError("expected a JSON object with start, duration, unit and values");
    }
    Optional<String> payload = findField(plan, "payload").map(Json::format);
    PlanSeries series;
    if (plan.has("plan")) {
      for (String name : List.of("values", "unit", "sign-convention")) {
        if (plan.has(name)) {
          throw InputErrors.createError("the field " + name + " does not apply to an EMHASS plan");
        }
      }
      EmhassPlan emhass = EmhassPlan.fromResponse(plan);
      series = emhass.readColumn(EmhassPlan.GRID_COLUMN, followed, maxWatts);
      payload = payload.or(() -> Optional.of(emhass.createPayload(followed)));
    } else {
      series = parseSchedule(plan);
    }
    String isDefault = findText(plan, "default").orElse("false");
    if (!isDefault.matches("true|false")) {
      throw InputErrors.createError(
          "default is " + InputErrors.quoteText(isDefault) + ", expected true or false");
    }
    return new Candidate(
        series,
        PlanValues.parseLocalCost(findText(plan, "cost").orElse("0")),
        isDefault.equals("true"),
        new Submission.Annotation(findText(plan, "id"), payload));
  }

  private PlanSeries parseSchedule(JsonNode plan) {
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
    SeriesUnit unit = SeriesUnit.parse(getText(plan, "unit"));
    int sign = parseSign(plan);
    JsonNode values = plan.path("values");
    if (!values.isArray() || values.isEmpty()) {
      throw InputErrors.createError("values is missing or empty, expected an array of numbers");
    }
    String startText = getText(plan, "start");
    Instant start = InputErrors.parseAt("start", () -> Timestamp.parseInstant(startText));
    Duration duration = parseDuration(getText(plan, "duration"), start);
    Timeline timeline = Timeline.divideEvenly(start, duration, values.size());
    // Such values follow the wall clock, so cropping them would shift most of the day by an hour.
    if (duration.equals(Duration.ofDays(1)) && day.hasTransition()) {
      throw timeline.createMismatchError("ignore the daylight saving time transition", day);
    }
    return PlanSeries.create(
        followed,
        timeline,
        slot -> PlanValues.hasDigit(values.get(slot).asText()),
        (slot, stepSeconds) ->
            InputErrors.parseAt(
                "slot " + slot,
                () -> {
                  double value = sign * InputText.parseNumber(values.get(slot).asText());
                  return PlanValues.checkWatts(unit.convertToWatts(value, stepSeconds), maxWatts);
                }));
  }

  /** As in ISO 8601, {@code P1D} is a calendar day and {@code PT24H} is 24 hours. */
  private Duration parseDuration(String text, Instant start) {
    try {
      TemporalAmount amount = text.contains("T") ? Duration.parse(text) : Period.parse(text);
      return Duration.between(start, start.atZone(day.timeZone()).plus(amount).toInstant());
    } catch (DateTimeException | ArithmeticException e) {
      throw InputErrors.createError(
          "duration is "
              + InputErrors.quoteText(text)
              + ", expected the ISO 8601 duration of all values, such as PT24H");
    }
  }

  private static int parseSign(JsonNode plan) {
    String convention = findText(plan, "sign-convention").orElse("consumption-positive");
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

  private static String getText(JsonNode plan, String name) {
    return findText(plan, name).orElseThrow(() -> InputErrors.createError(name + " is missing"));
  }

  private static Optional<String> findText(JsonNode plan, String name) {
    return findField(plan, name)
        .map(value -> value.isValueNode() ? value.asText() : value.toString());
  }

  private static Optional<JsonNode> findField(JsonNode plan, String name) {
    return Optional.ofNullable(plan.get(name)).filter(value -> !value.isNull());
  }
}
