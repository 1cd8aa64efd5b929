package org.treeplan.node.ledgerapi;

import java.util.ArrayList;
import java.util.List;
import org.treeplan.node.series.InputErrors;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.run.RunStatus;

/** Finds the node limits that a run does not meet. */
final class GridWarnings {
  static final String NOT_MET = "node_limit_not_met";

  private GridWarnings() {}

  static List<Warning> listWarnings(RunStatus run, List<NodeView> nodes) {
    List<Warning> warnings = new ArrayList<>();
    RunRequest request = run.request();
    List<NodeView> violated = nodes.stream().filter(NodeView::exceeded).toList();
    if (!violated.isEmpty() && RunWarnings.isSearching(run)) {
      String ids = InputErrors.quoteItems(violated.stream().map(NodeView::nodeId).toList());
      warnings.add(
          new Warning(
              NOT_MET, "Limits are not met yet at " + ids + ".", RunWarnings.WAIT_STEP, null));
    } else {
      String nextStep =
          "Tell the grid operator, or get more flexible plans or a higher limit and amend the day with %s."
              .formatted(Warning.formatRepeatCommand(request.date()));
      for (NodeView node : violated) {
        node.describeViolations((start, end) -> SlotRanges.describePeriod(request, start, end))
            .forEach(message -> warnings.add(new Warning(NOT_MET, message, nextStep, null)));
      }
    }
    return warnings;
  }
}
