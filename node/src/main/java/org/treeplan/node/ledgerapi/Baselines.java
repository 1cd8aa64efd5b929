package org.treeplan.node.ledgerapi;

import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import org.treeplan.core.grid.Grid;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.protocol.ledger.LedgerState;
import org.treeplan.protocol.run.Conversion;
import org.treeplan.protocol.run.RunGrid;
import org.treeplan.protocol.run.RunPhase;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.run.RunStart;
import org.treeplan.protocol.run.RunStatus;

/**
 * Computes a {@link BaselineView}. Round 0 alone is no baseline: that of a later run holds earlier
 * moves, and a day's plans include the load that the previous day's result moved past midnight.
 *
 * <p>The ledger gets no sum of an update, so it cannot tell plans that changed after round 0 from
 * moves. Both count as the difference between a run's result and its start.
 */
record Baselines(LedgerState state, NodeAccess access) {
  /** Stands for all homes among the ids of nodes, none of which is empty. */
  private static final String ALL_HOMES = "";

  /** Requires that {@code run} has a round. */
  BaselineView createBaseline(RunStatus run) {
    return createBaseline(run, run.runGrid());
  }

  /** Like {@link #createBaseline(RunStatus)}, without nodes. */
  BaselineView createTotalBaseline(RunStatus run) {
    return createBaseline(run, RunGrid.NONE);
  }

  private BaselineView createBaseline(RunStatus run, RunGrid tree) {
    RunStatus first = findFirstRun(run);
    Optional<RunStatus> previous = findPreviousResult(first);
    Map<String, long[]> wattsById = sumByNode(first, listRoundZeroTotals(first, tree), tree);
    RunStart start = state.getSummedStart(first.id());
    int revisedCount = previous.isPresent() ? start.revisedNightCount() : 0;
    long maxCancelledWatts = revisedCount * (start.limitWatts() / Math.max(1, first.joinedCount()));
    previous.ifPresent(result -> subtractCarriedLoad(wattsById, result, tree, maxCancelledWatts));
    RunRequest request = first.request();
    long[] total = Objects.requireNonNull(wattsById.remove(ALL_HOMES));
    return new BaselineView(
        first.id(),
        previous.map(RunStatus::id).orElse(null),
        revisedCount,
        Arrays.copyOf(total, request.getDaySlotCount()),
        access.selectLookahead(request, total),
        request.computeDayPeakWatts(total),
        wattsById.entrySet().stream()
            .map(
                node ->
                    RoundView.NodeTotal.create(
                        new Grid.Node(node.getKey(), Grid.NO_NODE, 0, 0),
                        node.getValue(),
                        request,
                        access))
            .toList());
  }

  /** Subtracts what {@code previous} has moved into the date's round 0, {@code wattsById}. */
  private void subtractCarriedLoad(
      Map<String, long[]> wattsById, RunStatus previous, RunGrid tree, long maxCancelledWatts) {
    Map<String, long[]> plannedById = sumByNode(previous, listLatestTotals(previous, tree), tree);
    int daySlotCount = previous.request().getDaySlotCount();
    computeCarriedWatts(listAmendedRuns(previous), tree)
        .forEach(
            (id, carried) -> {
              long[] watts = wattsById.getOrDefault(id, new long[0]);
              long[] planned = plannedById.get(id);
              for (int slot = 0; slot < Math.min(carried.length, watts.length); slot++) {
                long missingWatts =
                    planned == null ? 0 : planned[daySlotCount + slot] - watts[slot];
                watts[slot] -=
                    CarriedLoad.subtractCancelledWatts(
                        carried[slot], Math.min(missingWatts, maxCancelledWatts));
              }
            });
  }

  /**
   * Returns the first final run that homes joined and that has the date and slots of {@code run}. A
   * run without homes moves nobody, whatever an earlier run found, so it is its own first run.
   */
  private RunStatus findFirstRun(RunStatus run) {
    return state.listRuns(run.request().date()).stream()
        .filter(other -> run.joinedCount() > 0 && other.number() < run.number())
        .filter(other -> other.phase() == RunPhase.FINAL && other.joinedCount() > 0)
        .filter(other -> other.request().getSlotCount() == run.request().getSlotCount())
        .filter(other -> other.request().getDaySlotCount() == run.request().getDaySlotCount())
        .findFirst()
        .orElse(run);
  }

  /** Returns the previous day's result as of round 0 of {@code run}, if its moves reach it. */
  private Optional<RunStatus> findPreviousResult(RunStatus run) {
    return state.listRuns(LocalDate.parse(run.request().date()).minusDays(1).toString()).stream()
        .filter(other -> other.phase() == RunPhase.FINAL && !isRolling(other))
        .filter(other -> other.finalizedAtMillis() <= run.startedAtMillis())
        .reduce((older, newer) -> newer)
        .filter(other -> run.joinedCount() > 0 && other.request().includesLookahead())
        .filter(other -> other.request().slotSeconds() == run.request().slotSeconds());
  }

  /** Returns {@code result} and the runs that it has amended, newest first. */
  private List<RunStatus> listAmendedRuns(RunStatus result) {
    List<RunStatus> runs = new ArrayList<>();
    for (RunStatus run : state.listRuns(result.request().date())) {
      if (run.phase() == RunPhase.FINAL && run.number() <= result.number() && !isRolling(run)) {
        if (run.request().findBase().isEmpty()) {
          runs.clear();
        }
        runs.add(0, run);
      }
    }
    return runs;
  }

  /** A rolling amendment moves little, and no baseline may change when retention deletes it. */
  private static boolean isRolling(RunStatus run) {
    return run.request().terms().isRolling();
  }

  /** {@code runs} are those of {@link #listAmendedRuns}. */
  private Map<String, long[]> computeCarriedWatts(List<RunStatus> runs, RunGrid tree) {
    RunStatus result = runs.get(0);
    RunRequest request = result.request();
    Optional<Conversion> conversion = state.findConversion(result.id());
    boolean hasOnlyPrices =
        runs.stream().allMatch(run -> run.request().search().objective().isPrice());
    boolean repeatsMorning =
        conversion
            .map(Conversion::repeatsMorning)
            .orElse(!runs.get(runs.size() - 1).health().hasOnlyLongPlans() && !hasOnlyPrices);
    long[] total = result.latestTotal().orElseThrow();
    Map<String, long[]> wattsById = sumMovedWatts(runs, tree);
    conversion
        .map(Conversion::movedTotals)
        .filter(moved -> moved.words().length > 0)
        .ifPresent(moved -> wattsById.putAll(sumByNode(result, moved.splitTotal(total), tree)));
    int[] daySlots = request.getHorizon().mapToDaySlots();
    wattsById.replaceAll(
        (id, moved) ->
            CarriedLoad.computeWatts(moved, daySlots, request.getDaySlotCount(), repeatsMorning));
    return wattsById;
  }

  /** Sums each run's result minus its start, which already has the profiles of new homes. */
  private Map<String, long[]> sumMovedWatts(List<RunStatus> runs, RunGrid tree) {
    Map<String, long[]> sums = new HashMap<>();
    for (RunStatus run : runs) {
      RunStart first =
          tree.grid().isEmpty() ? state.getSummedStart(run.id()) : state.getStart(run.id());
      Map<String, long[]> before = sumByNode(run, first.zoneTotals(), tree);
      sumByNode(run, listLatestTotals(run, tree), tree)
          .forEach(
              (id, after) -> {
                long[] start = Objects.requireNonNull(before.get(id));
                long[] sum = sums.computeIfAbsent(id, unused -> new long[after.length]);
                Arrays.setAll(sum, slot -> sum[slot] + after[slot] - start[slot]);
              });
    }
    return sums;
  }

  /**
   * Without nodes in {@code tree}, this and the next method give the sum, which is never on disk.
   */
  private List<long[]> listRoundZeroTotals(RunStatus run, RunGrid tree) {
    return tree.grid().isEmpty()
        ? List.of(state.getFirstTotal(run.id()))
        : state.getRounds(run.id()).get(0).listZoneTotals();
  }

  private static List<long[]> listLatestTotals(RunStatus run, RunGrid tree) {
    return tree.grid().isEmpty()
        ? List.of(run.latestTotal().orElseThrow())
        : run.latestRound().orElseThrow().listZoneTotals();
  }

  /**
   * Returns the watts of {@link #ALL_HOMES}, and of each node of {@code tree} whose total the
   * caller reads both there and in {@code run}. A zone of {@code run} stays with its lowest node
   * that {@code tree} has and that is not withheld, so no difference isolates one that is.
   */
  private Map<String, long[]> sumByNode(RunStatus run, List<long[]> zoneTotals, RunGrid tree) {
    Map<String, long[]> wattsById = new LinkedHashMap<>();
    wattsById.put(ALL_HOMES, Aggregate.getWatts(Aggregate.sum(zoneTotals)));
    List<Grid.Node> nodes = tree.grid().nodes();
    if (nodes.isEmpty()) {
      return wattsById;
    }
    Map<String, Integer> indexes = new HashMap<>();
    nodes.forEach(node -> indexes.put(node.id(), indexes.size()));
    Grid grid = run.runGrid().grid();
    int[] treeNodes = new int[grid.nodes().size()];
    Arrays.setAll(
        treeNodes,
        node ->
            access.isWithheld(run.runGrid(), node)
                ? Grid.NO_NODE
                : indexes.getOrDefault(grid.nodes().get(node).id(), Grid.NO_NODE));
    List<Integer> zoneNodes =
        IntStream.range(0, grid.getZoneCount())
            .mapToObj(
                zone ->
                    Arrays.stream(grid.findPath(zone))
                        .map(node -> treeNodes[node])
                        .filter(node -> node != Grid.NO_NODE)
                        .findFirst()
                        .orElse(Grid.NO_NODE))
            .toList();
    List<long[]> totals = new Grid(nodes, zoneNodes).computeNodeTotals(zoneTotals);
    Arrays.stream(treeNodes)
        .filter(node -> node != Grid.NO_NODE && access.canReadTotal(tree, node))
        .sorted()
        .forEach(node -> wattsById.put(nodes.get(node).id(), Aggregate.getWatts(totals.get(node))));
    return wattsById;
  }
}
