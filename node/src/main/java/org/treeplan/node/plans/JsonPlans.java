package org.treeplan.node.plans;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.Period;
import java.time.ZonedDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.treeplan.core.calendar.DeliveryDay;
import org.treeplan.core.calendar.Horizon;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.node.http.Json;
import org.treeplan.node.series.InputErrors;
import org.treeplan.node.series.InputText;
import org.treeplan.node.series.SeriesUnit;
import org.treeplan.node.series.Timeline;
import org.treeplan.node.series.Timestamp;

/** Parses a JSON submission, whose plans are FlexMeasures schedules or EMHASS responses. */
public final class JsonPlans {
  /** Bounds the parser's buffers, which need four times the length of a string. */
  private static final int MAX_STRING_LENGTH = 100_000;

  /** Tolerates NaN so that its slot can be named, and keeps the digits of a payload's numbers. */
  private static final ObjectReader READER =
      Json.MAPPER
          .reader()
          .with(
              Json.MAPPER
                  .getFactory()
                  .rebuild()
                  .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
                  .streamReadConstraints(
                      StreamReadConstraints.builder().maxStringLength(MAX_STRING_LENGTH).build())
                  .build())
          .without(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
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
    var budget = new ValueBudget();
    try (JsonParser parser = budget.wrapParser(READER.createParser(body))) {
      return parseDocument(parser, budget);
    } catch (JsonProcessingException e) {
      String line = e.getLocation() == null ? "" : " at line " + e.getLocation().getLineNr();
      throw InputErrors.createError(
          "malformed JSON"
              + line
              + ": "
              + e.getOriginalMessage()
              + " (CSV requires Content-Type: text/csv)");
    } catch (IOException | NumberFormatException e) {
      throw InputErrors.createError("malformed JSON: " + e.getMessage());
    }
  }

  private Submission parseDocument(JsonParser parser, ValueBudget budget) throws IOException {
    ObjectNode fields = Json.MAPPER.createObjectNode();
    Optional<List<Candidate>> listed = Optional.empty();
    if (parser.nextToken() == JsonToken.START_OBJECT) {
      for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
        if (parser.nextToken() == JsonToken.START_ARRAY && name.equals("plans")) {
          listed = Optional.of(parsePlanArray(parser, budget));
        } else {
          fields.set(name, READER.readTree(parser));
        }
      }
    }
    parser.skipChildren();
    if (parser.nextToken() != null) {
      throw new JsonParseException(parser, "found text after the end of the document");
    }
    boolean isValid =
        listed.isPresent()
            ? fields.size() == (fields.has("beta") ? 1 : 0)
            : fields.has("plan") || fields.has("values");
    if (!isValid) {
      throw InputErrors.createError(
          "expected a JSON object whose only field is the array \"plans\", besides an optional \"beta\"");
    }
    return Candidate.createSubmission(
        horizon,
        followed,
        listed.orElseGet(() -> List.of(parsePlan(0, fields))),
        findText(fields, "beta").map(PlanValues::parseBeta));
  }

  /** Holds the parse tree of one plan at a time. A candidate retains one value per step. */
  private List<Candidate> parsePlanArray(JsonParser parser, ValueBudget budget) throws IOException {
    var candidates = new ArrayList<Candidate>();
    int planCount = 0;
    for (; parser.nextToken() != JsonToken.END_ARRAY; planCount++) {
      int retainedCount = budget.getValueCount();
      JsonNode plan = READER.readTree(parser);
      if (planCount < PlanSet.MAX_PLAN_COUNT) {
        candidates.add(parsePlan(planCount, plan));
      }
      budget.releaseValues(retainedCount + plan.path("plan").size() + plan.path("values").size());
    }
    PlanValues.checkPlanCount(planCount);
    return candidates;
  }

  private Candidate parsePlan(int index, JsonNode plan) {
    return InputErrors.parseAt(
        Candidate.describePlan(index, plan.path("id").asText("")), () -> convertPlan(plan));
  }

  private Candidate convertPlan(JsonNode plan) {
    if (!plan.isObject()) {
      throw InputErrors.createError("expected a JSON object with start, duration, unit and values");
    }
    Optional<JsonNode> payload = findField(plan, "payload");
    var setpoints = new ArrayList<Setpoint>();
    PlanSeries series;
    if (plan.has("plan")) {
      for (String name : List.of("values", "unit", "sign-convention")) {
        if (plan.has(name)) {
          throw InputErrors.createError("the field " + name + " does not apply to an EMHASS plan");
        }
      }
      EmhassPlan emhass = EmhassPlan.fromResponse(plan);
      series = emhass.readColumn(EmhassPlan.GRID_COLUMN, followed, maxWatts);
      if (payload.isEmpty()) {
        setpoints.addAll(emhass.readSetpoints(followed));
        payload = Optional.of(Json.MAPPER.createObjectNode());
      }
    } else {
      series = parseSchedule(plan);
    }
    payload.ifPresent(json -> setpoints.addAll(Payloads.extractSetpoints(json, series)));
    String isDefault = findText(plan, "default").orElse("false");
    if (!isDefault.matches("true|false")) {
      throw InputErrors.createError(
          "default is " + InputErrors.quoteText(isDefault) + ", expected true or false");
    }
    return new Candidate(
        series,
        PlanValues.parseLocalCost(findText(plan, "cost").orElse("0")),
        isDefault.equals("true"),
        new Submission.Annotation(findText(plan, "id"), payload.map(Json::format), setpoints));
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
    String durationText = getText(plan, "duration");
    Duration duration = parseDuration(durationText, start, values.size());
    Timeline timeline = Timeline.divideEvenly(start, duration, values.size());
    // Such values follow the wall clock, so cropping them would shift most of the day by an hour.
    if (duration.equals(Duration.ofDays(1))
        && !durationText.matches("P1DT[1-9].*")
        && day.hasTransition()
        && !followed.acceptsRollingDay()
        && start.equals(day.getStart())) {
      throw timeline.createMismatchError(
          "ignore the daylight saving time transition (send the day's own hours, or 25 hours or more)",
          day);
    }
    // Text drops nested arrays and objects, for which the budget is not charged after this plan.
    List<String> cells = values.valueStream().map(JsonNode::asText).toList();
    return PlanSeries.create(
        followed,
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
