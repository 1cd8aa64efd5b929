package org.treeplan.cli.export;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.treeplan.node.ledgerapi.NodeView;
import org.treeplan.node.ledgerapi.RoundView;
import org.treeplan.node.ledgerapi.RunView;
import org.treeplan.node.series.InputErrors;

/**
 * The total of a final run or of one node, with the local start and end of each slot. Also the JSON
 * export.
 *
 * @param nodeNumber from 1 among the run's nodes, or 0 for all homes
 * @param standardProfileCount null for a node
 * @param estimatedCount see {@link NodeView#estimatedCount}; null if 0. {@code slots} has their
 *     profiles
 * @param foreignCount likewise; {@code slots} has their load less their profiles
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record TotalExport(
    String run,
    @JsonIgnore int revision,
    int round,
    @Nullable String nodeId,
    @JsonIgnore int nodeNumber,
    LocalDate date,
    ZoneId timeZone,
    int slotSeconds,
    int agentCount,
    @Nullable Integer standardProfileCount,
    @Nullable Integer estimatedCount,
    @Nullable Integer foreignCount,
    long peakWatts,
    List<Slot> slots) {
  /** The mean power in one slot, consumption positive. */
  public record Slot(int slot, OffsetDateTime start, OffsetDateTime end, long watts) {}

  /**
   * Returns the total of the node {@code nodeId}, or of all homes if that is null. Throws {@link
   * IllegalArgumentException} unless {@code run} enforces the node and its slots cover its day.
   */
  public static TotalExport create(RunView run, RoundView round, @Nullable String nodeId) {
    int node = nodeId == null ? -1 : getNodeIndex(run, nodeId);
    RoundView.NodeTotal total = nodeId == null ? null : getNodeTotal(round, nodeId);
    long[] watts = total == null ? round.totalWatts() : addEstimate(total.totalWatts(), total);
    IntFunction<OffsetDateTime> getSlotStart =
        slot ->
            run.dayStart()
                .atZoneSameInstant(run.timeZone())
                .plusSeconds((long) slot * run.slotSeconds())
                .toOffsetDateTime();
    if (!getSlotStart
        .apply(run.slotCount())
        .isEqual(run.date().plusDays(1).atStartOfDay(run.timeZone()).toOffsetDateTime())) {
      throw new IllegalArgumentException(
          "run %s has no timestamps: its %s slots do not divide %s in %s"
              .formatted(run.id(), run.slotCount(), run.date(), run.timeZone()));
    }
    List<Slot> slots =
        IntStream.range(0, run.slotCount())
            .mapToObj(
                slot ->
                    new Slot(
                        slot, getSlotStart.apply(slot), getSlotStart.apply(slot + 1), watts[slot]))
            .toList();
    return new TotalExport(
        run.id(),
        run.revision(),
        round.round(),
        nodeId,
        node + 1,
        run.date(),
        run.timeZone(),
        run.slotSeconds(),
        node < 0 ? round.agentCount() : run.nodes().get(node).homeCount(),
        node < 0 ? round.standardProfileCount() : null,
        node < 0 || run.nodes().get(node).estimatedCount() == 0
            ? null
            : run.nodes().get(node).estimatedCount(),
        node < 0 || run.nodes().get(node).foreignCount() == 0
            ? null
            : run.nodes().get(node).foreignCount(),
        Arrays.stream(watts).max().orElseThrow(),
        slots);
  }

  static long[] addEstimate(long[] totalWatts, RoundView.NodeTotal node) {
    long[] watts = totalWatts.clone();
    long[] estimatedWatts = node.estimatedWatts();
    if (estimatedWatts != null) {
      Arrays.setAll(watts, slot -> watts[slot] + estimatedWatts[slot]);
    }
    return watts;
  }

  /** Says why the slots are not the exact load of the node's homes, if they are not. */
  public Optional<String> describeEstimate() {
    return estimatedCount == null && foreignCount == null
        ? Optional.empty()
        : Optional.of(
            "the load of node '%s' is an estimate: it has %s of its homes at their standard profiles, and %s homes that are not listed at it"
                .formatted(
                    nodeId,
                    Objects.requireNonNullElse(estimatedCount, 0),
                    Objects.requireNonNullElse(foreignCount, 0)));
  }

  static RoundView.NodeTotal getNodeTotal(RoundView round, String nodeId) {
    return round.nodes().stream()
        .filter(node -> node.nodeId().equals(nodeId))
        .findAny()
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "only an operator credential reads the total of node '%s' in run %s, because it would reveal a small group of homes"
                        .formatted(nodeId, round.run())));
  }

  private static int getNodeIndex(RunView run, String nodeId) {
    List<String> ids = run.nodes().stream().map(NodeView::nodeId).toList();
    if (!ids.contains(nodeId)) {
      throw new IllegalArgumentException(
          "run %s has no total for node '%s'; it enforces %s"
              .formatted(
                  run.id(), nodeId, ids.isEmpty() ? "no nodes" : InputErrors.quoteItems(ids)));
    }
    return ids.indexOf(nodeId);
  }

  /** Returns CSV. No field is free text, so none needs quoting. */
  public String formatCsv() {
    DateTimeFormatter iso = DateTimeFormatter.ISO_OFFSET_DATE_TIME;
    return slots.stream()
        .map(
            slot ->
                "%s,%s,%s,%s"
                    .formatted(
                        slot.slot(),
                        iso.format(slot.start()),
                        iso.format(slot.end()),
                        slot.watts()))
        .collect(Collectors.joining("\n", "slot,start,end,watts\n", "\n"));
  }
}
