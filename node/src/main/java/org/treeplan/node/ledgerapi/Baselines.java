package org.treeplan.node.ledgerapi;

import java.time.LocalDate;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.protocol.ledger.LedgerState;
import org.treeplan.protocol.run.RunPhase;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.run.RunStatus;

/**
 * Computes a {@link BaselineView}. Round 0 alone is no baseline: that of a later run holds earlier
 * moves, and a day's plans include the load that the previous day's result moved past midnight.
 */
record Baselines(LedgerState state) {
  /** Requires that {@code run} has a round. */
  BaselineView createBaseline(RunStatus run) {
    RunStatus first = findFirstRun(run);
    Optional<RunStatus> previous = findPreviousResult(first);
    Function<Optional<String>, long[]> computeWatts =
        nodeId -> {
          long[] watts = findWatts(first, listRoundZeroTotals(first), nodeId).orElseThrow();
          long[] carried =
              previous.flatMap(result -> findCarriedWatts(result, nodeId)).orElse(new long[0]);
          for (int slot = 0; slot < Math.min(carried.length, watts.length); slot++) {
            watts[slot] -= carried[slot];
          }
          return watts;
        };
    RunRequest request = first.request();
    long[] total = computeWatts.apply(Optional.empty());
    return new BaselineView(
        first.id(),
        previous.map(RunStatus::id).orElse(null),
        Arrays.copyOf(total, request.getDaySlotCount()),
        request.computeDayPeakWatts(total),
        listNodeIds(first).stream()
            .map(id -> RoundView.NodeTotal.create(id, computeWatts.apply(Optional.of(id)), request))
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

  private Optional<long[]> findCarriedWatts(RunStatus result, Optional<String> nodeId) {
    RunRequest request = result.request();
    return findShiftWatts(result, nodeId)
        .map(
            shift ->
                CarriedLoad.computeWatts(
                    shift,
                    request.getHorizon().mapToDaySlots(),
                    request.getDaySlotCount(),
                    !request.countsUnderPrices() && !state.hasOnlyLongPlans(result.id())));
  }

  /** Without a stored sum of the anchors, the estimate includes later homes and revisions. */
  private Optional<long[]> findShiftWatts(RunStatus result, Optional<String> nodeId) {
    List<long[]> shifts = state.sumLatestShifts(result.id());
    if (!shifts.isEmpty()) {
      return findWatts(result, shifts, nodeId);
    }
    RunStatus first = findFirstRun(result);
    Optional<long[]> before = findWatts(first, listRoundZeroTotals(first), nodeId);
    Optional<long[]> after =
        findWatts(result, result.latestRound().orElseThrow().listZoneTotals(), nodeId);
    if (before.isEmpty() || after.isEmpty()) {
      return Optional.empty();
    }
    long[] shift = after.get();
    Arrays.setAll(shift, slot -> shift[slot] - before.get()[slot]);
    return after;
  }

  private List<long[]> listRoundZeroTotals(RunStatus run) {
    return state.getRounds(run.id()).get(0).listZoneTotals();
  }

  /** Returns a copy of the total of the node {@code nodeId}, or of all homes if that is empty. */
  private static Optional<long[]> findWatts(
      RunStatus run, List<long[]> zoneTotals, Optional<String> nodeId) {
    if (nodeId.isEmpty()) {
      return Optional.of(Aggregate.getWatts(Aggregate.sum(zoneTotals)));
    }
    return Optional.of(listNodeIds(run).indexOf(nodeId.get()))
        .filter(index -> index >= 0)
        .map(index -> run.runGrid().grid().computeNodeTotals(zoneTotals).get(index))
        .map(total -> Arrays.copyOf(total, run.request().getSlotCount()));
  }

  private static List<String> listNodeIds(RunStatus run) {
    return run.runGrid().grid().nodes().stream().map(node -> node.id()).toList();
  }
}
