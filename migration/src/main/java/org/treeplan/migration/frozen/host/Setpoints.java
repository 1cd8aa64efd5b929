package org.treeplan.migration.frozen.host;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.node.NullNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.IntPredicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A plan's payload, and those of its members that have one number per slot.
 *
 * @param payload JSON text
 */
public record Setpoints(Optional<String> payload, SortedMap<String, List<Number>> seriesByName) {
  public static final Setpoints NONE =
      new Setpoints(Optional.empty(), Collections.emptySortedMap());

  /**
   * The next day's plans include these devices as fixed load, with no setpoint. They plan a battery
   * and curtailment anew from midnight.
   */
  private static final Pattern DEFERRABLE_LOAD = Pattern.compile("(?i)P_deferrable\\d+");

  /** Positive while the battery discharges. */
  static final String BATTERY = "P_batt";

  static final String CURTAILMENT = "P_PV_curtailment";

  /** Stands for a slot without a setpoint, which is {@code null} in JSON. */
  private static final Number GAP = Double.NaN;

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
                  && member.valueStream().anyMatch(JsonNode::isNumber)
                  && member.valueStream().allMatch(value -> value.isNumber() || value.isNull())) {
                seriesByName.put(
                    name,
                    member
                        .valueStream()
                        .map(value -> value.isNull() ? GAP : value.numberValue())
                        .toList());
              }
            });
    return new Setpoints(payload, seriesByName);
  }

  /** Reads the result of {@link #formatSeries}. */
  public static Setpoints parseSeries(Optional<String> text) {
    return text.isEmpty() ? NONE : parsePayload(text, 1, Integer.MAX_VALUE);
  }

  /** Returns the series alone, as a JSON object. */
  public Optional<String> formatSeries() {
    return seriesByName.isEmpty()
        ? Optional.empty()
        : Optional.of(formatPayload(Json.MAPPER.createObjectNode(), seriesByName));
  }

  /**
   * Takes the values of {@code followed}, if it has any, in the slots that pass {@code isKept}. A
   * deferrable load that only one of the two plans names is off in the slots of the other, if that
   * has any series.
   */
  public Setpoints keepSlots(Setpoints followed, IntPredicate isKept) {
    if (followed.seriesByName.isEmpty()) {
      return this;
    }
    var merged = new TreeMap<>(seriesByName);
    followed.seriesByName.forEach(
        (name, series) -> {
          boolean isLoad = DEFERRABLE_LOAD.matcher(name).matches();
          List<Number> own =
              seriesByName.getOrDefault(name, Collections.nCopies(isLoad ? getSlotCount() : 0, 0));
          // For any other series, 0 is a value, so it ends before a gap.
          int keptEnd =
              IntStream.range(0, series.size())
                      .takeWhile(slot -> isLoad || slot < own.size() || isKept.test(slot))
                      .filter(isKept)
                      .max()
                      .orElse(-1)
                  + 1;
          if (keptEnd > 0) {
            merged.put(
                name,
                replaceValues(
                    padValues(own, keptEnd, seriesByName.isEmpty() ? GAP : 0), series, isKept));
          }
        });
    merged.replaceAll(
        (name, series) ->
            followed.seriesByName.containsKey(name) || !DEFERRABLE_LOAD.matcher(name).matches()
                ? series
                : replaceValues(series, Collections.nCopies(followed.getSlotCount(), 0), isKept));
    return withSeries(merged);
  }

  /** Like {@link #formatSeries}, for the power setpoints. */
  public Optional<String> formatLoads() {
    var devices = new TreeMap<>(seriesByName);
    devices.keySet().removeIf(name -> !isPower(name));
    return new Setpoints(Optional.empty(), devices).formatSeries();
  }

  /** Returns the series that {@code other} has too. */
  Setpoints retainNames(Setpoints other) {
    var common = new TreeMap<>(seriesByName);
    common.keySet().retainAll(other.seriesByName.keySet());
    return new Setpoints(Optional.empty(), common);
  }

  /** Returns these series with those of {@code source} that are among {@code names}. */
  Setpoints copySeries(Setpoints source, List<String> names) {
    var merged = new TreeMap<>(seriesByName);
    names.forEach(name -> merged.put(name, source.seriesByName.getOrDefault(name, List.of())));
    return new Setpoints(Optional.empty(), merged);
  }

  /**
   * Returns by how many watts the battery and the curtailment lower the power in {@code slot} more
   * than those of {@code other}. Each counts only if both have a setpoint for it.
   */
  public int subtractSupply(Setpoints other, int slot) {
    return subtractTotal(other, BATTERY, slot) - subtractTotal(other, CURTAILMENT, slot);
  }

  private int subtractTotal(Setpoints other, String name, int slot) {
    OptionalDouble own = findTotal(name, slot);
    return own.isEmpty()
        ? 0
        : (int)
            Math.round(own.getAsDouble() - other.findTotal(name, slot).orElse(own.getAsDouble()));
  }

  /**
   * Returns the power {@code watts} without the battery and the curtailment, if {@code other} has
   * such setpoints too.
   */
  int[] omitSupply(int[] watts, Setpoints other) {
    if (!namesSupply() || !other.namesSupply()) {
      return watts;
    }
    return IntStream.range(0, watts.length)
        .map(
            slot ->
                (int)
                    Math.round(
                        watts[slot]
                            + findTotal(BATTERY, slot).orElse(0)
                            - findTotal(CURTAILMENT, slot).orElse(0)))
        .toArray();
  }

  /** Returns the series with {@code watts} as the only deferrable load. */
  Setpoints withOnlyLoad(String name, int[] watts) {
    var series = new TreeMap<>(seriesByName);
    series.keySet().removeIf(DEFERRABLE_LOAD.asMatchPredicate());
    series.put(name, Arrays.stream(watts).<Number>mapToObj(value -> value).toList());
    return new Setpoints(Optional.empty(), series);
  }

  public boolean namesSupply() {
    return seriesByName.keySet().stream()
        .anyMatch(name -> name.startsWith(BATTERY) || name.startsWith(CURTAILMENT));
  }

  boolean namesLoads() {
    return streamDeferrableLoads().findAny().isPresent();
  }

  int[] getWatts(String name, int slotCount) {
    return IntStream.range(0, slotCount).map(slot -> (int) getValue(name, slot)).toArray();
  }

  /**
   * Applies the change from {@code included} to {@code current} where this plan repeats a setpoint
   * of {@code included}.
   */
  public Setpoints updateRepeatedLoads(Setpoints included, Setpoints current) {
    if (!current.namesLoads()) {
      return this;
    }
    var updated = new TreeMap<>(seriesByName);
    updated.replaceAll(
        (name, series) ->
            IntStream.range(0, series.size())
                .<Number>mapToObj(
                    slot -> {
                      double includedWatts = included.getValue(name, slot);
                      double change = current.getValue(name, slot) - includedWatts;
                      if (includedWatts == 0
                          || change == 0
                          || getValue(name, slot) == 0
                          || !DEFERRABLE_LOAD.matcher(name).matches()) {
                        return series.get(slot);
                      }
                      return (int) Math.max(0, Math.round(getValue(name, slot) + change));
                    })
                .toList());
    return withSeries(updated);
  }

  /**
   * Adds the deferrable loads of {@code other} where this plan leaves the device off, unless {@code
   * isRemoved} holds.
   */
  public Setpoints addLoads(Setpoints other, BiPredicate<String, Integer> isRemoved) {
    var merged = new TreeMap<>(seriesByName);
    for (String name :
        other
            .streamDeferrableLoads()
            .filter(load -> other.sumValues(load, slot -> true) != 0)
            .toList()) {
      List<Number> added = Objects.requireNonNull(other.seriesByName.get(name));
      List<Number> own =
          merged.getOrDefault(
              name, Collections.nCopies(seriesByName.isEmpty() ? added.size() : getSlotCount(), 0));
      merged.put(
          name,
          replaceValues(
              own,
              added,
              slot ->
                  getValue(name, slot) == 0
                      && other.getValue(name, slot) != 0
                      && !isRemoved.test(name, slot)));
    }
    return withSeries(merged);
  }

  /**
   * Returns the setpoint {@code name}, or else the sum of those per unit, such as {@code P_batt_1}.
   */
  OptionalDouble findTotal(String name, int slot) {
    return hasValue(name, slot)
        ? OptionalDouble.of(getValue(name, slot))
        : seriesByName.keySet().stream()
            .filter(unit -> unit.startsWith(name + "_") && hasValue(unit, slot))
            .mapToDouble(unit -> getValue(unit, slot))
            .reduce(Double::sum);
  }

  /**
   * Compares these setpoints, of a plan with the power {@code watts}, with those of an instruction.
   *
   * @param isCarried the devices and slots in which a plan includes a load of the previous day
   *     without its setpoint
   */
  LoadChanges compareLoads(
      int[] watts,
      int filledSlotCount,
      Setpoints followed,
      int[] followedWatts,
      BiPredicate<String, Integer> isCarried) {
    if (!namesLoads() || !followed.namesLoads()) {
      return LoadChanges.UNKNOWN;
    }
    int followedSlotCount = followed.getSlotCount();
    int slotCount = Math.max(getSlotCount(), followedSlotCount);
    // A plan that starts later is stored with the instruction's power, but without its setpoints.
    // It can be read and sent again in that form, unless a battery could explain the equal power.
    IntPredicate isFilled =
        slot ->
            mayBeFilled(slot, watts, followedWatts)
                && (slot < filledSlotCount || !followed.runsOtherDevice(slot));
    int[] comparedSlots = IntStream.range(0, slotCount).filter(isFilled.negate()).toArray();
    var wattsByDevice = new ArrayList<int[]>();
    var otherSlots = new BitSet();
    for (String name : streamNames(followed).toList()) {
      boolean isLoad = DEFERRABLE_LOAD.matcher(name).matches();
      int[] changes = new int[slotCount];
      for (int slot : comparedSlots) {
        double change = getValue(name, slot) - followed.getValue(name, slot);
        // An instruction that continues a backup has power past the end of its setpoints.
        boolean isUnknown = slot >= followedSlotCount && slot < followedWatts.length;
        if (isLoad && !isUnknown && !(isCarried.test(name, slot) && getValue(name, slot) == 0)) {
          changes[slot] = (int) change;
        } else if (change != 0) {
          otherSlots.set(slot);
        }
      }
      if (isLoad) {
        wattsByDevice.add(changes);
      }
    }
    return new LoadChanges(
        wattsByDevice,
        otherSlots,
        getSlotCount() >= watts.length
            && followedSlotCount >= Math.min(watts.length, followedWatts.length));
  }

  /** Returns whether {@code slot} has the instruction's power and no setpoint but 0. */
  boolean mayBeFilled(int slot, int[] watts, int[] followedWatts) {
    return slot < Math.min(watts.length, followedWatts.length)
        && watts[slot] == followedWatts[slot]
        && seriesByName.keySet().stream().allMatch(name -> getValue(name, slot) == 0);
  }

  /**
   * Returns whether {@code slot} is at or past {@code endSlot}, and the device {@code name} has
   * been on since before that end.
   */
  public boolean continuesLoad(String name, int slot, int endSlot) {
    return endSlot > 0
        && slot >= endSlot
        && IntStream.rangeClosed(endSlot - 1, slot).allMatch(index -> getValue(name, index) != 0);
  }

  private boolean runsOtherDevice(int slot) {
    return seriesByName.keySet().stream()
        .anyMatch(
            name ->
                isPower(name)
                    && !DEFERRABLE_LOAD.matcher(name).matches()
                    && getValue(name, slot) != 0);
  }

  private Stream<String> streamNames(Setpoints other) {
    return Stream.concat(seriesByName.keySet().stream(), other.seriesByName.keySet().stream())
        .distinct();
  }

  /**
   * Returns the power of all deferrable loads in the slots [{@code start}, {@code end}), if any is
   * named.
   */
  public Optional<int[]> sumDeferrableLoads(int start, int end) {
    List<String> names = streamDeferrableLoads().toList();
    return names.isEmpty()
        ? Optional.empty()
        : Optional.of(
            IntStream.range(start, end)
                .map(slot -> (int) names.stream().mapToDouble(name -> getValue(name, slot)).sum())
                .toArray());
  }

  /** Returns the series without their first {@code slotCount} slots. */
  public Setpoints dropSlots(int slotCount) {
    var rest = new TreeMap<>(seriesByName);
    rest.replaceAll((name, series) -> series.stream().skip(slotCount).toList());
    return new Setpoints(Optional.empty(), rest);
  }

  Stream<String> streamDeferrableLoads() {
    return seriesByName.keySet().stream().filter(DEFERRABLE_LOAD.asMatchPredicate());
  }

  double sumValues(String name, IntPredicate isIncluded) {
    return IntStream.range(0, getSlotCount())
        .filter(isIncluded)
        .mapToDouble(slot -> getValue(name, slot))
        .sum();
  }

  /**
   * Returns how many values differ from those of {@code other} in the slots that pass {@code
   * isCompared}.
   */
  long countDifferences(Setpoints other, IntPredicate isCompared) {
    return streamNames(other)
        .mapToLong(
            name ->
                IntStream.range(0, Math.max(getSlotCount(), other.getSlotCount()))
                    .filter(isCompared)
                    .filter(slot -> getValue(name, slot) != other.getValue(name, slot))
                    .count())
        .sum();
  }

  double getValue(String name, int slot) {
    return hasValue(name, slot)
        ? Objects.requireNonNull(seriesByName.get(name)).get(slot).doubleValue()
        : 0;
  }

  private boolean hasValue(String name, int slot) {
    List<Number> series = seriesByName.getOrDefault(name, List.of());
    return slot < series.size() && !GAP.equals(series.get(slot));
  }

  private static boolean isPower(String name) {
    return name.startsWith("P_");
  }

  private int getSlotCount() {
    return seriesByName.values().stream().mapToInt(List::size).max().orElse(0);
  }

  private static List<Number> padValues(List<Number> series, int minSize, Number padding) {
    return IntStream.range(0, Math.max(series.size(), minSize))
        .<Number>mapToObj(slot -> slot < series.size() ? series.get(slot) : padding)
        .toList();
  }

  /** A payload without setpoints is the owner's own format, and stays as it is. */
  private Setpoints withSeries(SortedMap<String, List<Number>> other) {
    if (seriesByName.isEmpty() || seriesByName.equals(other)) {
      return new Setpoints(payload, other);
    }
    if (!(readTree(payload) instanceof ObjectNode document)
        || seriesByName.keySet().stream().noneMatch(name -> document.path(name).isArray())) {
      return new Setpoints(payload, other);
    }
    return new Setpoints(Optional.of(formatPayload(document, other)), other);
  }

  private static String formatPayload(ObjectNode document, Map<String, List<Number>> seriesByName) {
    seriesByName.forEach(
        (name, series) ->
            document.putPOJO(
                name,
                series.stream()
                    .map(value -> GAP.equals(value) ? NullNode.getInstance() : value)
                    .toList()));
    return Json.format(document);
  }

  private static List<Number> replaceValues(
      List<Number> own, List<Number> other, IntPredicate isReplaced) {
    return IntStream.range(0, own.size())
        .mapToObj(slot -> (slot < other.size() && isReplaced.test(slot) ? other : own).get(slot))
        .toList();
  }

  private static JsonNode readTree(Optional<String> payload) {
    try {
      return READER.readTree(payload.orElse("null"));
    } catch (JsonProcessingException e) {
      throw new IllegalStateException("a stored payload is not JSON", e);
    }
  }
}
