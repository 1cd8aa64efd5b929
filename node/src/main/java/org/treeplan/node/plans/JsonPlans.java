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
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.treeplan.core.calendar.DeliveryDay;
import org.treeplan.core.calendar.Horizon;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.node.http.Json;
import org.treeplan.node.series.InputErrors;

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

  private interface DocumentReader<T> {
    T readDocument(JsonParser parser, ValueBudget budget) throws IOException;
  }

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
    return parseJson(body, this::parseDocument);
  }

  /** Parses all of {@code body}, within the limits of one plan. */
  static JsonNode parseTree(byte[] body) {
    return parseJson(
        body,
        (parser, budget) -> {
          JsonNode tree = READER.readTree(parser);
          requireEnd(parser);
          return tree == null ? MissingNode.getInstance() : tree;
        });
  }

  private static void requireEnd(JsonParser parser) throws IOException {
    if (parser.nextToken() != null) {
      throw new JsonParseException(parser, "found text after the end of the document");
    }
  }

  private static <T> T parseJson(byte[] body, DocumentReader<T> reader) {
    var budget = new ValueBudget();
    try (JsonParser parser = budget.wrapParser(READER.createParser(body))) {
      return reader.readDocument(parser, budget);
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
    requireEnd(parser);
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
      series =
          new JsonSchedule(day, maxWatts, followed.acceptsRollingDay())
              .parseRows(plan)
              .toPlan(followed);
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

  static String getText(JsonNode plan, String name) {
    return findText(plan, name).orElseThrow(() -> InputErrors.createError(name + " is missing"));
  }

  static Optional<String> findText(JsonNode plan, String name) {
    return findField(plan, name)
        .map(value -> value.isValueNode() ? value.asText() : value.toString());
  }

  private static Optional<JsonNode> findField(JsonNode plan, String name) {
    return Optional.ofNullable(plan.get(name)).filter(value -> !value.isNull());
  }
}
