package org.treeplan.node.ledgerapi;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.treeplan.core.cost.Limits;
import org.treeplan.core.cost.Objective;
import org.treeplan.node.series.InputErrors;
import org.treeplan.protocol.ledger.LedgerState;
import org.treeplan.protocol.run.NodeCap;
import org.treeplan.protocol.run.RunPhase;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.run.RunStatus;
import org.treeplan.protocol.run.RunTerms;

/**
 * Keeps the caps of committed reductions in force. Every amendment inherits them, whatever the
 * schedule and the date's inputs say. Only the operator's request for a run lifts any.
 */
final class Caps {
  /** The caps that a request lifts. */
  enum Lifted {
    NONE,
    TOTAL,
    ALL;

    /** {@code body} must not yet be completed from the inputs or the amended result. */
    static Lifted findIn(OpenRunBody body) {
      if (Boolean.TRUE.equals(body.noLimits)) {
        return ALL;
      }
      return body.upperLimitWatts == null ? NONE : TOTAL;
    }
  }

  private Caps() {}

  /** Adds the caps of the date's newest final run to {@code request}, unless that is fresh. */
  static RunRequest inheritCaps(LedgerState state, RunRequest request, Lifted lifted) {
    Optional<RunStatus> result = findFinalRun(state, request.date(), Integer.MAX_VALUE);
    if (result.isEmpty() || request.amendment().isEmpty() || lifted == Lifted.ALL) {
      return request;
    }
    RunTerms inherited = result.get().request().terms();
    return applyTotalCaps(
        request.withTerms(
            request
                .terms()
                .withCaps(Optional.empty(), listUnfrozenCaps(inherited, request))
                .withTotalCaps(lifted == Lifted.TOTAL ? new long[0] : inherited.totalCapWatts())));
  }

  /**
   * Removes the lower limit of {@code body} where it exceeds a cap of {@code base}. Nobody could
   * correct the refused request of a scheduled run.
   */
  static void liftConflictingLowerLimit(OpenRunBody body, RunRequest base) {
    long[] lowerWatts = body.lowerLimitWatts;
    if (lowerWatts != null) {
      body.lowerLimitWatts =
          IntStream.range(0, lowerWatts.length)
              .mapToLong(
                  slot ->
                      lowerWatts[slot] > base.terms().getTotalCapWatts(slot)
                          ? -Objective.MAX_CURVE_VALUE
                          : lowerWatts[slot])
              .toArray();
    }
  }

  /** Lowers the upper limit of {@code request} to the caps in its terms. */
  static RunRequest applyTotalCaps(RunRequest request) {
    if (request.terms().totalCapWatts().length == 0) {
      return request;
    }
    RunRequest whole = request.withLookaheadIncluded(true);
    Objective objective = whole.search().objective();
    long[] upperWatts = new long[whole.getSlotCount()];
    Arrays.setAll(
        upperWatts,
        slot ->
            Math.min(
                objective.limits().getUpperWatts(slot), request.terms().getTotalCapWatts(slot)));
    return RunRequests.refuseInvalid(
        () ->
            request.withObjective(
                objective.withLimits(new Limits(objective.limits().lowerWatts(), upperWatts))));
  }

  static List<Warning> listWarnings(LedgerState state, RunStatus run, NodeAccess access) {
    List<Warning> warnings = new ArrayList<>(listLiftedCaps(state, run, access));
    RunRequest request = run.request();
    Limits limits = request.search().objective().limits();
    BitSet slots = new BitSet();
    IntStream.range(request.getFrozenSlotCount(), request.getDaySlotCount())
        .filter(slot -> request.terms().getTotalCapWatts(slot) < Objective.MAX_CURVE_VALUE)
        .filter(slot -> limits.getLowerWatts(slot) == -Objective.MAX_CURVE_VALUE)
        .forEach(slots::set);
    if (!slots.isEmpty()) {
      warnings.add(
          new Warning(
              "lower_limit_lifted",
              "The total has a cap and no lower limit in %s."
                  .formatted(
                      SlotRanges.describeSlots(
                          slots, (start, end) -> SlotRanges.describePeriod(request, start, end))),
              "To enforce the lower limit there, run with --lower-limit and --upper-limit.",
              null));
    }
    return warnings;
  }

  /** Names the caps of the preceding result that {@code run} lacks in an unfrozen slot. */
  private static List<Warning> listLiftedCaps(LedgerState state, RunStatus run, NodeAccess access) {
    RunRequest request = run.request();
    RunTerms terms = request.terms();
    Optional<RunStatus> result =
        request.findBase().isPresent()
            ? state.findBase(run)
            : findFinalRun(state, request.date(), run.number());
    if (result.isEmpty()) {
      return List.of();
    }
    RunTerms earlier = result.get().request().terms();
    List<String> names = new ArrayList<>();
    if (IntStream.range(request.getFrozenSlotCount(), request.getDaySlotCount())
        .anyMatch(slot -> terms.getTotalCapWatts(slot) > earlier.getTotalCapWatts(slot))) {
      names.add("the total");
    }
    List<String> nodeIds =
        listUnfrozenCaps(earlier, request).stream()
            .filter(cap -> terms.nodeCaps().stream().noneMatch(kept -> kept.implies(cap)))
            .map(NodeCap::nodeId)
            .distinct()
            .filter(access::canList)
            .toList();
    if (!nodeIds.isEmpty()) {
      names.add("node " + InputErrors.quoteItems(nodeIds));
    }
    return names.isEmpty()
        ? List.of()
        : List.of(
            new Warning(
                "caps_lifted",
                "This run lifts the caps that run %s had on %s."
                    .formatted(result.get().id(), String.join(" and on ", names)),
                "To set them again, repeat --reduce.",
                null));
  }

  private static List<NodeCap> listUnfrozenCaps(RunTerms terms, RunRequest request) {
    return terms.nodeCaps().stream()
        .filter(cap -> cap.getEndSlot() > request.getFrozenSlotCount())
        .toList();
  }

  /** Returns the newest final run of {@code date} below {@code endNumber}, even a hidden one. */
  private static Optional<RunStatus> findFinalRun(LedgerState state, String date, int endNumber) {
    return state.listRuns(date).stream()
        .filter(run -> run.phase() == RunPhase.FINAL && run.number() < endNumber)
        .reduce((older, newer) -> newer);
  }
}
