package org.treeplan.node.ledgerapi;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.treeplan.core.cost.Limits;
import org.treeplan.core.cost.Objective;
import org.treeplan.node.series.InputErrors;
import org.treeplan.protocol.run.RunGrid;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.run.RunStatus;

/** Names the limits that the operator has set and that a run does not check. */
final class UncheckedLimits {
  private static final String NODE_CODE = "node_not_enforced";

  private UncheckedLimits() {}

  static List<Warning> listWarnings(RunStatus run) {
    List<Warning> warnings = new ArrayList<>();
    RunRequest request = run.request();
    RunGrid grid = run.runGrid();
    if (!grid.omittedNodeIds().isEmpty()) {
      warnings.add(
          new Warning(
              NODE_CODE,
              "Limits are not enforced at %s, because %sthe totals would reveal a small group of homes."
                  .formatted(
                      InputErrors.quoteItems(grid.omittedNodeIds()),
                      request.findBase().isPresent()
                          ? "the amended result lacks the node or counts other homes there, or "
                          : ""),
              "For later days, connect every home to a node that is large enough; see 'treeplan grid show'.",
              null));
    }
    if (!grid.smallNodeIds().isEmpty()) {
      warnings.add(
          new Warning(
              NODE_CODE,
              "Limits are not checked at %s, with too few homes for a private total. They may be exceeded."
                  .formatted(InputErrors.quoteItems(grid.smallNodeIds())),
              "Check these nodes by other means, or limit a larger node above them; see 'treeplan grid show'.",
              null));
    }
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
