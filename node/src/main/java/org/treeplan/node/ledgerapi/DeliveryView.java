package org.treeplan.node.ledgerapi;

import java.time.Instant;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.treeplan.core.grid.Grid;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.core.plan.Flexibility;
import org.treeplan.protocol.attendance.DeliveryCounts;
import org.treeplan.protocol.ledger.LedgerState;
import org.treeplan.protocol.run.RunGrid;
import org.treeplan.protocol.run.RunPhase;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.run.RunStatus;

/**
 * What the homes of one node, or all homes, have delivered on one date, as JSON.
 *
 * @param run the date's result
 * @param deliveryRun the latest final delivery run of that result; null before the first
 * @param nodeId null for all homes
 * @param meteredHomeCount the homes whose readings are in {@link Slot#actualWatts}
 * @param gapSlotCount the slots without a reading, summed over those homes
 * @param waitingHomeCount see {@link DeliveryCounts}, like the next two; null for a node
 * @param orderedWattHours the energy by which the plan is below the baseline; null without one
 * @param deliveredWattHours the part of it that was delivered; null also without a metered home
 */
public record DeliveryView(
    LocalDate date,
    String run,
    @Nullable String deliveryRun,
    @Nullable Instant collectedAt,
    @Nullable String nodeId,
    int homeCount,
    int meteredHomeCount,
    long gapSlotCount,
    @Nullable Integer waitingHomeCount,
    @Nullable Integer unreachedHomeCount,
    @Nullable Integer withoutReadingsHomeCount,
    @Nullable Long orderedWattHours,
    @Nullable Long deliveredWattHours,
    List<Slot> slots) {
  private static final int SECONDS_PER_HOUR = 3600;

  /** The response of {@code GET /v1/delivery}, by ascending date. */
  public record Listing(List<DeliveryView> days) {}

  /** The response of {@code GET /v1/delivery/{date}/unmetered-homes}. */
  public record UnmeteredHomes(String deliveryRun, List<String> agentIds) {}

  /**
   * The mean power in one slot. The last three values are those of {@link Flexibility}.
   *
   * @param baselineWatts null if the date's first run was conditional, and for a node that was
   *     added after it
   * @param actualWatts the readings, plus the counted plans of the other homes and of the gaps;
   *     null without a metered home
   */
  public record Slot(
      int slot,
      OffsetDateTime start,
      OffsetDateTime end,
      @Nullable Long baselineWatts,
      long plannedWatts,
      @Nullable Long actualWatts,
      @Nullable Long orderedFlexWatts,
      @Nullable Long deliveredFlexWatts,
      @Nullable Long powerDeficiencyWatts) {}

  /**
   * Returns empty if the final {@code result} has no exact total for {@code nodeId} that the caller
   * may read.
   */
  static Optional<DeliveryView> create(
      LedgerState state, RunStatus result, @Nullable String nodeId, NodeAccess access) {
    RunGrid grid = nodeId == null ? RunGrid.NONE : result.runGrid();
    int node = nodeId == null ? Grid.NO_NODE : grid.findExactNode(nodeId);
    if (nodeId != null && (node == Grid.NO_NODE || !access.canReadTotal(grid, node))) {
      return Optional.empty();
    }
    RunRequest request = result.request();
    Optional<RunStatus> delivery = findFinalRun(state, result);
    Optional<long[]> metered = delivery.map(run -> selectTotal(run, node));
    int meteredCount = Math.toIntExact(metered.map(Aggregate::getMovedCount).orElse(0L));
    Optional<long[]> baseline = findBaseline(state, result, nodeId, access);
    Optional<long[]> actual = metered.filter(total -> meteredCount > 0);
    DeliveryCounts counts =
        delivery.map(run -> state.getDeliveryCounts(run.number())).orElse(DeliveryCounts.NONE);
    long[] planned = selectTotal(result, node);
    List<Slot> slots =
        IntStream.range(0, request.getDaySlotCount())
            .mapToObj(
                slot ->
                    createSlot(
                        request,
                        slot,
                        baseline.map(watts -> watts[slot]),
                        planned[slot],
                        actual.map(watts -> watts[slot])))
            .toList();
    return Optional.of(
        new DeliveryView(
            LocalDate.parse(request.date()),
            result.id(),
            delivery.map(RunStatus::id).orElse(null),
            delivery.map(run -> Instant.ofEpochMilli(run.finalizedAtMillis())).orElse(null),
            nodeId,
            nodeId == null ? result.agentCount() : grid.countNodeAgents()[node],
            meteredCount,
            metered.map(Aggregate::getLocalCost).orElse(0L),
            nodeId == null ? counts.waitingCount() : null,
            nodeId == null ? counts.unreachedCount() : null,
            nodeId == null ? counts.withoutReadingsCount() : null,
            sumReductions(slots, slot -> Optional.ofNullable(slot.orderedFlexWatts), request),
            sumReductions(slots, slot -> Optional.ofNullable(slot.deliveredFlexWatts), request),
            slots));
  }

  /** Returns the delivery runs that continue the date's {@code result}, oldest first. */
  static List<RunStatus> listRuns(LedgerState state, RunStatus result) {
    String date = result.request().date();
    return state.listDeliveryRuns(date).stream()
        .filter(run -> run.number() > result.number())
        .toList();
  }

  static Optional<RunStatus> findFinalRun(LedgerState state, RunStatus result) {
    return listRuns(state, result).stream()
        .filter(run -> run.phase() == RunPhase.FINAL)
        .reduce((older, newer) -> newer);
  }

  /** Round 0 of a conditional first run is optimized, so it would understate the flexibility. */
  private static Optional<long[]> findBaseline(
      LedgerState state, RunStatus result, @Nullable String nodeId, NodeAccess access) {
    var baselines = new Baselines(state, access);
    BaselineView baseline =
        nodeId == null ? baselines.createTotalBaseline(result) : baselines.createBaseline(result);
    return state.getRun(baseline.run()).request().terms().isConditional()
        ? Optional.empty()
        : baseline.findWatts(nodeId);
  }

  private static long[] selectTotal(RunStatus run, int node) {
    return node == Grid.NO_NODE
        ? run.latestTotal().orElseThrow()
        : run.runGrid()
            .grid()
            .computeNodeTotals(run.latestRound().orElseThrow().listZoneTotals())
            .get(node);
  }

  private static Slot createSlot(
      RunRequest request, int slot, Optional<Long> baseline, long planned, Optional<Long> actual) {
    ZoneId zone = ZoneId.of(request.timeZone());
    Optional<Flexibility> flex =
        baseline.flatMap(base -> actual.map(watts -> new Flexibility(base, planned, watts)));
    return new Slot(
        slot,
        OffsetDateTime.ofInstant(Instant.ofEpochMilli(request.getSlotStartMillis(slot)), zone),
        OffsetDateTime.ofInstant(Instant.ofEpochMilli(request.getSlotStartMillis(slot + 1)), zone),
        baseline.orElse(null),
        planned,
        actual.orElse(null),
        baseline.map(base -> planned - base).orElse(null),
        flex.map(Flexibility::getDeliveredWatts).orElse(null),
        flex.map(Flexibility::getDeficiencyWatts).orElse(null));
  }

  private static @Nullable Long sumReductions(
      List<Slot> slots, Function<Slot, Optional<Long>> findWatts, RunRequest request) {
    return slots.stream()
        .flatMap(slot -> findWatts.apply(slot).stream())
        .map(watts -> Math.max(0, -watts))
        .reduce(Long::sum)
        .map(sum -> sum * request.slotSeconds() / SECONDS_PER_HOUR)
        .orElse(null);
  }
}
