package org.treeplan.node.plans;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.treeplan.core.calendar.DeliveryDay;
import org.treeplan.node.http.Json;

/** Takes the setpoints out of a plan's JSON payload, and puts them back. */
public final class Payloads {
  private static final ObjectReader READER =
      Json.MAPPER
          .reader()
          .with(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
          .without(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES);

  private Payloads() {}

  /** Replaces each series of {@code payload} by null, and returns them. */
  static List<Setpoint> extractSetpoints(JsonNode payload, PlanSeries plan) {
    var setpoints = new ArrayList<Setpoint>();
    if (payload instanceof ObjectNode members) {
      for (var member : members.properties()) {
        JsonNode array = member.getValue();
        if (array.isArray() && array.valueStream().allMatch(Payloads::isSeriesElement)) {
          IntToDoubleFunction getValue =
              index -> array.get(index).isNull() ? Double.NaN : array.get(index).doubleValue();
          plan.readSetpoint(member.getKey(), array.size(), getValue)
              .filter(series -> !series.isEmpty())
              .ifPresent(series -> setpoints.add(new Setpoint(member.getKey(), series)));
        }
      }
      setpoints.forEach(setpoint -> members.putNull(setpoint.name()));
    }
    return setpoints;
  }

  /**
   * Returns the annotation of a plan that has {@code slotCount} slots from the start of {@code
   * day}.
   */
  public static Submission.Annotation parseAnnotation(
      Optional<String> id, Optional<String> payload, DeliveryDay day, int slotCount) {
    Optional<JsonNode> tree = payload.map(Payloads::parseJson);
    PlanSeries plan = PlanSeries.ofSlots(day, slotCount);
    List<Setpoint> setpoints = tree.map(json -> extractSetpoints(json, plan)).orElse(List.of());
    return new Submission.Annotation(id, tree.map(Json::format), setpoints);
  }

  /**
   * Returns {@code payload} with an array for each setpoint of {@code curve}. An element is the
   * value in the middle of its step, so that a device can take it.
   */
  public static Optional<String> formatPayload(
      Optional<String> payload, PlanCurve curve, int stepSeconds) {
    if (curve.setpoints().isEmpty()
        || !(payload.map(Payloads::parseJson).orElseGet(Json.MAPPER::createObjectNode)
            instanceof ObjectNode members)) {
      return payload;
    }
    for (Setpoint setpoint : curve.setpoints()) {
      StepSeries series = setpoint.series();
      members.putPOJO(
          setpoint.name(),
          IntStream.range(0, curve.getEndSecond() / stepSeconds)
              .mapToObj(step -> toNumber(series.getValue(step * stepSeconds + stepSeconds / 2)))
              .toList());
    }
    return Optional.of(Json.format(members));
  }

  /** Returns an integer for a whole {@code value}, and null for NaN. */
  public static @Nullable Number toNumber(double value) {
    if (Double.isNaN(value)) {
      return null;
    }
    if (value == (int) value) {
      return (int) value;
    }
    return value;
  }

  private static boolean isSeriesElement(JsonNode element) {
    return element.isNumber() || element.isNull();
  }

  private static JsonNode parseJson(String text) {
    try {
      return READER.readTree(text);
    } catch (JsonProcessingException e) {
      throw new IllegalStateException("a stored payload is not JSON", e);
    }
  }
}
