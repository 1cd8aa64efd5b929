package org.treeplan.node.ledgerapi;

import java.time.LocalDate;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.treeplan.core.grid.Grid;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.protocol.ledger.LedgerState;
import org.treeplan.protocol.run.Conversion;
import org.treeplan.protocol.run.RunPhase;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.run.RunStatus;

/**
 * Computes a {@link BaselineView}. Round 0 alone is no baseline: that of a later run holds earlier
 * moves, and a day's plans include the load that the previous day's result moved past midnight.
 *
 * <p>The ledger gets no sum of an update, so it cannot tell plans that changed after round 0 from
 * moves. Both count as the difference between a run's result and its round 0.
 */
record Baselines(LedgerState state) {
  /** The node {@code id} of {@code tree}, the grid of the run that the baseline is for. */
  private record TreeNode(Grid tree, Map<String, Integer> indexes, String id) {
    /** A zone of an {@code earlier} grid stays with its lowest node that {@code tree} has. */
    boolean suppliesZone(Grid earlier, int zone) {
      int lowest =
          Arrays.stream(earlier.findPath(zone))
              .map(node -> indexes.getOrDefault(earlier.nodes().get(node).id(), Grid.NO_NODE))
              .filter(node -> node != Grid.NO_NODE)
              .findFirst()
              .orElse(Grid.NO_NODE);
      return IntStream.iterate(
              lowest, node -> node != Grid.NO_NODE, node -> tree.nodes().get(node).parentIndex())
          .anyMatch(node -> tree.nodes().get(node).id().equals(id));
    }
  }

  /** Requires that {@code run} has a round. */
  BaselineView createBaseline(RunStatus run) {
    RunStatus first = findFirstRun(run);
    Optional<RunStatus> previous = findPreviousResult(first);
    List<RunStatus> previousRuns = previous.map(this::listAmendedRuns).orElse(List.of());
    Function<Optional<TreeNode>, long[]> computeWatts =
        node -> {
          long[] watts = findWatts(first, listRoundZeroTotals(first), node).orElseThrow();
          long[] carried =
              previousRuns.isEmpty() ? new long[0] : computeCarriedWatts(previousRuns, node);
          for (int slot = 0; slot < Math.min(carried.length, watts.length); slot++) {
            watts[slot] -= carried[slot];
          }
          return watts;
        };
    Grid tree = run.runGrid().grid();
    Map<String, Integer> indexes = new HashMap<>();
    tree.nodes().forEach(node -> indexes.put(node.id(), indexes.size()));
    RunRequest request = first.request();
    long[] total = computeWatts.apply(Optional.empty());
    return new BaselineView(
        first.id(),
        previous.map(RunStatus::id).orElse(null),
        Arrays.copyOf(total, request.getDaySlotCount()),
        Arrays.copyOfRange(total, request.getDaySlotCount(), request.getSlotCount()),
        request.computeDayPeakWatts(total),
        listNodeIds(tree).stream()
            .filter(listNodeIds(first.runGrid().grid())::contains)
            .map(
                id ->
                    RoundView.NodeTotal.create(
                        id,
                        computeWatts.apply(Optional.of(new TreeNode(tree, indexes, id))),
                        request))
            .toList());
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
        .filter(other -> other.phase() == RunPhase.FINAL)
        .filter(other -> other.finalizedAtMillis() <= run.startedAtMillis())
        .reduce((older, newer) -> newer)
        .filter(other -> run.joinedCount() > 0 && other.request().includesLookahead())
        .filter(other -> other.request().slotSeconds() == run.request().slotSeconds());
  }

  /** Returns {@code result} and the runs that it has amended, newest first. */
  private List<RunStatus> listAmendedRuns(RunStatus result) {
    Map<String, RunStatus> runsById =
        state.listRuns(result.request().date()).stream()
            .collect(Collectors.toMap(RunStatus::id, run -> run));
    return Stream.iterate(
            Optional.of(result),
            Optional::isPresent,
            run -> run.orElseThrow().request().findBase().map(state::getRunId).map(runsById::get))
        .map(Optional::orElseThrow)
        .toList();
  }

  /** {@code runs} are those of {@link #listAmendedRuns}. */
  private long[] computeCarriedWatts(List<RunStatus> runs, Optional<TreeNode> node) {
    RunStatus result = runs.get(0);
    RunRequest request = result.request();
    Optional<Conversion> conversion = state.findConversion(result.id());
    boolean hasOnlyPrices =
        runs.stream().allMatch(run -> run.request().search().objective().isPrice());
    boolean repeatsMorning =
        conversion
            .map(Conversion::repeatsMorning)
            .orElse(!runs.get(runs.size() - 1).health().hasOnlyLongPlans() && !hasOnlyPrices);
    long[] total = result.latestRound().orElseThrow().total();
    return CarriedLoad.computeWatts(
        conversion
            .map(Conversion::movedTotals)
            .filter(moved -> moved.words().length > 0)
            .flatMap(moved -> findWatts(result, moved.splitTotal(total), node))
            .orElseGet(() -> sumMovedWatts(runs, node)),
        request.getHorizon().mapToDaySlots(),
        request.getDaySlotCount(),
        repeatsMorning);
  }

  /** Sums each run's result minus its round 0, which already has the profiles of new homes. */
  private long[] sumMovedWatts(List<RunStatus> runs, Optional<TreeNode> node) {
    long[] sum = new long[runs.get(0).request().getSlotCount()];
    for (RunStatus run : runs) {
      Optional<long[]> before = findWatts(run, listRoundZeroTotals(run), node);
      Optional<long[]> after =
          findWatts(run, run.latestRound().orElseThrow().listZoneTotals(), node);
      if (before.isPresent() && after.isPresent()) {
        Arrays.setAll(sum, slot -> sum[slot] + after.get()[slot] - before.get()[slot]);
      }
    }
    return sum;
  }

  private List<long[]> listRoundZeroTotals(RunStatus run) {
    return state.getRounds(run.id()).get(0).listZoneTotals();
  }

  /** Returns a copy of the total of {@code node}, or of all homes if that is empty. */
  private static Optional<long[]> findWatts(
      RunStatus run, List<long[]> zoneTotals, Optional<TreeNode> node) {
    if (node.isEmpty()) {
      return Optional.of(Aggregate.getWatts(Aggregate.sum(zoneTotals)));
    }
    Grid grid = run.runGrid().grid();
    if (!listNodeIds(grid).contains(node.get().id())) {
      return Optional.empty();
    }
    long[] total = new long[zoneTotals.get(0).length];
    IntStream.range(0, grid.getZoneCount())
        .filter(zone -> node.get().suppliesZone(grid, zone))
        .forEach(zone -> Aggregate.add(total, zoneTotals.get(zone)));
    return Optional.of(Arrays.copyOf(total, run.request().getSlotCount()));
  }

  private static List<String> listNodeIds(Grid grid) {
    return grid.nodes().stream().map(Grid.Node::id).toList();
  }
}
