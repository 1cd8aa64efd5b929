package org.treeplan.node.ledgerapi;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.treeplan.core.cost.Limits;
import org.treeplan.core.cost.Objective;
import org.treeplan.node.series.InputErrors;
import org.treeplan.protocol.run.NodeCoverage;
import org.treeplan.protocol.run.RunGrid;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.run.RunStatus;

/** Names the limits that the operator has set and that a run does not check. */
final class UncheckedLimits {
  private static final String NODE_CODE = "node_not_enforced";

  private UncheckedLimits() {}

  static List<Warning> listWarnings(RunStatus run, NodeAccess access) {
    List<Warning> warnings = new ArrayList<>();
    RunRequest request = run.request();
    RunGrid grid = run.runGrid();
    List<String> omittedIds = access.filterNodeIds(grid.omittedNodeIds());
    List<String> smallIds = access.filterNodeIds(grid.smallNodeIds());
    boolean hasSmallZones = grid.zoneMinMovers().length > 0;
    if (!omittedIds.isEmpty()) {
      warnings.add(
          new Warning(
              NODE_CODE,
              "Limits are not enforced at %s, because %s%s."
                  .formatted(
                      InputErrors.quoteItems(omittedIds),
                      request.findBase().isPresent()
                          ? "the amended result lacks the node or counts other homes there, or "
                          : "",
                      hasSmallZones
                          ? "too few of its homes have a privacy floor that permits a small zone"
                          : "the totals would reveal a small group of homes"),
              "For later days, connect every home to a node that is large enough; see 'treeplan grid show'.",
              null));
    }
    if (!smallIds.isEmpty()) {
      warnings.add(
          new Warning(
              NODE_CODE,
              "Limits are not checked at %s, with too few homes for a private total. They may be exceeded."
                  .formatted(InputErrors.quoteItems(smallIds)),
              "Check these nodes by other means, or limit a larger node above them; see 'treeplan grid show' and --min-node-movers.",
              null));
    }
    NodeCoverage coverage = grid.coverage();
    NodeView.describeCoverage(coverage.estimatedHomeCount(), coverage.foreignHomeCount())
        .ifPresent(
            message ->
                warnings.add(
                    new Warning(
                        "node_load_estimated",
                        message,
                        "Leave a margin in these nodes' limits, list every home in homes.csv, and ask households to permit small zones on their page.",
                        null)));
    BitSet slots = run.latestRound().isPresent() ? findExcludedSlots(request) : new BitSet();
    if (!slots.isEmpty()) {
      warnings.add(
          new Warning(
              "limits_not_checked",
              "The limits are not checked in %s, because too few homes have plans past midnight."
                  .formatted(
                      SlotRanges.describeSlots(
                          slots, (start, end) -> SlotRanges.describePeriod(request, start, end))),
              "Set them for the next day with 'treeplan inputs set'.",
              null));
    }
    return warnings;
  }

  /**
   * Returns the slots of an excluded lookahead with a limit that does not just repeat the day's.
   */
  private static BitSet findExcludedSlots(RunRequest request) {
    BitSet slots = new BitSet();
    RunRequest whole = request.withLookaheadIncluded(true);
    if (whole.getSlotCount() == request.getSlotCount()) {
      return slots;
    }
    int[] daySlots = whole.getHorizon().mapToDaySlots();
    Limits limits = whole.search().objective().limits();
    for (long[] watts : List.of(limits.lowerWatts(), limits.upperWatts())) {
      for (int slot = request.getSlotCount(); slot < watts.length; slot++) {
        if (Math.abs(watts[slot]) < Objective.MAX_CURVE_VALUE
            && watts[slot] != watts[daySlots[slot]]) {
          slots.set(slot);
        }
      }
    }
    return slots;
  }
}
