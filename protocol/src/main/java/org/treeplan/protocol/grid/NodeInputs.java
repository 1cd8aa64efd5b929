package org.treeplan.protocol.grid;

import java.time.LocalDate;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.LongBinaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.grid.Grid;
import org.treeplan.core.grid.SlotLimits;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.runtime.RefusedException;

/** The stored curves of all nodes and dates, in ascending order of both. Immutable. */
public record NodeInputs(List<NodeInput> entries) {
  public static final NodeInputs NONE = new NodeInputs(List.of());

  /** With three curves each, they take up to 35 MB of a replica's heap and of its snapshots. */
  public static final int MAX_ENTRY_COUNT = 10_000;

  /** Replaces the entries that have the date and the node of one of {@code changes}. */
  public NodeInputs applyChanges(List<NodeInput> changes) {
    Comparator<NodeInput> order =
        Comparator.comparing(NodeInput::date).thenComparing(NodeInput::nodeId);
    Map<NodeInput, NodeInput> merged = new TreeMap<>(order);
    Stream.concat(entries.stream(), changes.stream()).forEach(input -> merged.put(input, input));
    List<NodeInput> kept =
        merged.values().stream().filter(input -> !input.curves().equals(SlotLimits.NONE)).toList();
    RefusedException.Reason.INVALID.require(
        kept.size() <= MAX_ENTRY_COUNT,
        "the inputs would cover %d pairs of a node and a date, expected at most %d; set later dates later",
        kept.size(),
        MAX_ENTRY_COUNT);
    return new NodeInputs(kept);
  }

  /** Returns the curves of the ISO {@code date}, by node id. */
  public Map<String, SlotLimits> getCurves(String date) {
    Map<String, SlotLimits> curves = new LinkedHashMap<>();
    streamEntries(date).forEach(input -> curves.put(input.nodeId(), input.curves()));
    return curves;
  }

  /** Throws {@link RefusedException} unless the inputs of the run's date have its slots. */
  public void requireSlotsOf(RunRequest request) {
    streamEntries(request.date())
        .forEach(
            input ->
                RefusedException.Reason.INVALID.require(
                    input.slotSeconds() == request.slotSeconds(),
                    "the inputs of node '%s' have slots of %d s, but the run has slots of %d s",
                    input.nodeId(),
                    input.slotSeconds(),
                    request.slotSeconds()));
  }

  /**
   * Returns {@code nodes} with their curves in each slot that the run may count. After midnight, a
   * curve that has ended continues with that of the next date, or else repeats by local time. Of
   * two dates' limits, the stricter applies.
   */
  List<Grid.Node> applyTo(List<Grid.Node> nodes, RunRequest request) {
    RunRequest whole = request.withLookaheadIncluded(true);
    Map<String, SlotLimits> ownCurves = getCurves(request.date());
    Map<String, SlotLimits> nextCurves =
        whole.includesLookahead()
            ? getCurves(LocalDate.parse(request.date()).plusDays(1).toString())
            : Map.of();
    int[] daySlots =
        whole.includesLookahead()
            ? whole.getHorizon().mapToDaySlots()
            : IntStream.range(0, whole.getSlotCount()).toArray();
    return nodes.stream()
        .map(
            node ->
                new Resolver(
                        ownCurves.getOrDefault(node.id(), SlotLimits.NONE),
                        nextCurves.getOrDefault(node.id(), SlotLimits.NONE),
                        daySlots,
                        whole.getDaySlotCount())
                    .applyTo(node))
        .toList();
  }

  private Stream<NodeInput> streamEntries(String date) {
    return entries.stream().filter(input -> input.date().equals(date));
  }

  private record Resolver(SlotLimits own, SlotLimits next, int[] daySlots, int daySlotCount) {
    Grid.Node applyTo(Grid.Node node) {
      LongBinaryOperator selectOwn = (ownWatts, nextWatts) -> ownWatts;
      return node.withSlots(
          new SlotLimits(
              resolveCurve(SlotLimits::importWatts, node.importLimitWatts(), Math::min),
              resolveCurve(SlotLimits::exportWatts, node.exportLimitWatts(), Math::min),
              resolveCurve(SlotLimits::otherLoadWatts, 0, selectOwn)));
    }

    /** {@code merge} applies where both dates have a value. */
    private long[] resolveCurve(
        Function<SlotLimits, long[]> getCurve, long defaultWatts, LongBinaryOperator merge) {
      long[] ownWatts = getCurve.apply(own);
      long[] nextWatts = getCurve.apply(next);
      long[] watts = new long[ownWatts.length + nextWatts.length == 0 ? 0 : daySlots.length];
      for (int slot = 0; slot < watts.length; slot++) {
        int nextSlot = slot - daySlotCount;
        boolean hasNext = nextSlot >= 0 && nextSlot < nextWatts.length;
        if (slot < ownWatts.length) {
          watts[slot] =
              hasNext ? merge.applyAsLong(ownWatts[slot], nextWatts[nextSlot]) : ownWatts[slot];
        } else if (hasNext) {
          watts[slot] = nextWatts[nextSlot];
        } else {
          watts[slot] = daySlots[slot] < ownWatts.length ? ownWatts[daySlots[slot]] : defaultWatts;
        }
        watts[slot] = watts[slot] == Objective.MAX_CURVE_VALUE ? defaultWatts : watts[slot];
      }
      return watts;
    }
  }
}
