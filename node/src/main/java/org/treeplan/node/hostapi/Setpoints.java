package org.treeplan.node.hostapi;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.treeplan.core.plan.FixedLoad;
import org.treeplan.node.http.Json;

/**
 * A plan's payload, and those of its members that have one number per slot.
 *
 * @param payload JSON text
 */
record Setpoints(Optional<String> payload, SortedMap<String, List<Number>> seriesByName) {
  static final Setpoints NONE = new Setpoints(Optional.empty(), Collections.emptySortedMap());

  /**
   * The next day's plans include these devices as fixed load, with no setpoint. They plan a battery
   * and curtailment anew from midnight.
   */
  private static final Pattern DEFERRABLE_LOAD = Pattern.compile("(?i)P_deferrable\\d+");

  private static final ObjectReader READER =
      Json.MAPPER
          .reader()
          .with(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
          .without(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES);

  /** A series covers the {@code daySlotCount} slots of the day, and may end before its plan. */
  static Setpoints parsePayload(Optional<String> payload, int daySlotCount, int planSlotCount) {
    var seriesByName = new TreeMap<String, List<Number>>();
    readTree(payload)
        .forEachEntry(
            (name, member) -> {
              if (member.isArray()
                  && member.size() >= daySlotCount
                  && member.size() <= planSlotCount
                  && member.valueStream().allMatch(JsonNode::isNumber)) {
                seriesByName.put(name, member.valueStream().map(JsonNode::numberValue).toList());
              }
            });
    return new Setpoints(payload, seriesByName);
  }

  /** Takes the values of {@code followed} in the fixed slots of {@code load}, as the power does. */
  Setpoints keepFixedSlots(Setpoints followed, FixedLoad load) {
    var merged = new TreeMap<>(seriesByName);
    followed.seriesByName.forEach(
        (name, series) ->
            merged.computeIfPresent(name, (key, own) -> replaceValues(own, series, load::isFixed)));
    return withSeries(merged);
  }

  /**
   * Adds the deferrable loads of {@code previous} from its {@code firstSlot} on, wherever this plan
   * leaves the device off.
   */
  Setpoints addDeferrableLoads(Setpoints previous, int firstSlot) {
    var merged = new TreeMap<>(seriesByName);
    previous.seriesByName.forEach(
        (name, series) -> {
          List<Number> carried = series.subList(firstSlot, series.size());
          if (DEFERRABLE_LOAD.matcher(name).matches()
              && carried.stream().anyMatch(Setpoints::isOn)) {
            int slotCount =
                seriesByName.values().stream().mapToInt(List::size).max().orElse(carried.size());
            List<Number> own = merged.getOrDefault(name, Collections.nCopies(slotCount, 0));
            merged.put(name, replaceValues(own, carried, slot -> !isOn(own.get(slot))));
          }
        });
    return withSeries(merged);
  }

  Map<String, Number> getValues(int slot) {
    var values = new TreeMap<String, Number>();
    seriesByName.forEach(
        (name, series) -> {
          if (slot < series.size()) {
            values.put(name, series.get(slot));
          }
        });
    return values;
  }

  /** A payload without setpoints is the owner's own format, and stays as it is. */
  private Setpoints withSeries(SortedMap<String, List<Number>> other) {
    if (seriesByName.isEmpty() || seriesByName.equals(other)) {
      return new Setpoints(payload, other);
    }
    ObjectNode document = (ObjectNode) readTree(payload);
    other.forEach(document::putPOJO);
    return new Setpoints(Optional.of(Json.format(document)), other);
  }

  private static List<Number> replaceValues(
      List<Number> own, List<Number> other, IntPredicate isReplaced) {
    return IntStream.range(0, own.size())
        .mapToObj(slot -> (slot < other.size() && isReplaced.test(slot) ? other : own).get(slot))
        .toList();
  }

  private static boolean isOn(Number watts) {
    return watts.doubleValue() != 0;
  }

  private static JsonNode readTree(Optional<String> payload) {
    try {
      return READER.readTree(payload.orElse("null"));
    } catch (JsonProcessingException e) {
      throw new IllegalStateException("a stored payload is not JSON", e);
    }
  }
}
