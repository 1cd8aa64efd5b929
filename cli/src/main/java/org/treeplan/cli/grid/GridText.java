package org.treeplan.cli.grid;

import java.io.IOException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import org.treeplan.node.http.CsvText;
import org.treeplan.node.ledgerapi.GridView;
import org.treeplan.node.ledgerapi.NodeView;
import org.treeplan.node.ledgerapi.RoundView;
import org.treeplan.node.ledgerapi.RunView;
import org.treeplan.node.series.InputErrors;

/** Formats the grid and a run's nodes as text and as CSV. */
public final class GridText {
  private GridText() {}

  /** Returns lines that say which nodes are enforced. */
  public static String describeGrid(GridView grid) {
    if (grid.nodes().isEmpty()) {
      return "No grid is set.\n";
    }
    return "Grid: %s of %s nodes are enforced.\n"
            .formatted(grid.listNodeIds(GridView.Status.ENFORCED).size(), grid.nodes().size())
        + describeNodes(grid, GridView.Status.TOO_SMALL, "Not enforced, with fewer than")
        + describeNodes(
            grid,
            GridView.Status.OMITTED,
            grid.minNodeMovers() == null
                ? "Not enforced, so that no totals differ by fewer than"
                : "Not enforced, because small zones are permitted by fewer than")
        + describeCoverage(grid.estimatedCount(), grid.foreignCount())
        + (grid.unassignedCount() == 0
            ? ""
            : "Homes that are connected to no node: " + grid.unassignedCount() + ".\n");
  }

  /** Returns the columns of {@code grid.csv}, with each node's home count and status. */
  public static String formatGridCsv(GridView grid) throws IOException {
    StringBuilder text =
        new StringBuilder("node_id,parent_id,import_limit_kw,export_limit_kw,home_count,status\n");
    for (GridView.Node node : grid.nodes()) {
      CsvText.FORMAT.printRecord(
          text,
          CsvText.escapeText(node.nodeId()),
          CsvText.escapeText(Objects.requireNonNullElse(node.parentId(), "")),
          formatKilowatts(node.importLimitWatts()),
          formatKilowatts(node.exportLimitWatts()),
          node.homeCount(),
          node.status().getName());
    }
    return text.toString();
  }

  public static String formatTotalsCsv(RoundView round) throws IOException {
    StringBuilder text = new StringBuilder("node_id,slot,watts\n");
    for (RoundView.NodeTotal node : round.nodes()) {
      for (int slot = 0; slot < node.totalWatts().length; slot++) {
        CsvText.FORMAT.printRecord(
            text, CsvText.escapeText(node.nodeId()), slot, node.totalWatts()[slot]);
      }
    }
    return text.toString();
  }

  /** Returns how many node limits are met and which are not checked, or empty without a grid. */
  public static Optional<String> summarizeLimits(RunView run) {
    List<String> parts = new ArrayList<>();
    int nodeCount = run.nodes().size();
    if (nodeCount > 0) {
      long violatedCount = run.nodes().stream().filter(NodeView::exceeded).count();
      parts.add(
          (violatedCount == 0 ? "met at " + nodeCount : "NOT MET at " + violatedCount)
              + " of "
              + nodeCount
              + " enforced nodes");
    }
    if (!run.uncheckedNodeIds().isEmpty()) {
      parts.add("NOT CHECKED at " + InputErrors.quoteItems(run.uncheckedNodeIds()));
    }
    return parts.isEmpty() ? Optional.empty() : Optional.of(String.join("; ", parts));
  }

  /** Returns the summary and one line per unmet limit, or nothing without a grid. */
  public static String describeLimits(RunView run) {
    return summarizeLimits(run).map(summary -> "Node limits: " + summary + "\n").orElse("")
        + describeCoverage(run.estimatedCount(), run.foreignCount())
        + run.nodes().stream()
            .flatMap(node -> node.describeViolations((start, end) -> "").stream())
            .map(sentence -> sentence + "\n")
            .collect(Collectors.joining());
  }

  private static String describeCoverage(int estimatedCount, int foreignCount) {
    return NodeView.describeCoverage(estimatedCount, foreignCount)
        .map(text -> text + "\n")
        .orElse("");
  }

  private static String describeNodes(GridView grid, GridView.Status status, String cause) {
    List<String> ids = grid.listNodeIds(status);
    return ids.isEmpty()
        ? ""
        : "%s %s homes: %s.\n".formatted(cause, grid.minHomeCount(), InputErrors.quoteItems(ids));
  }

  private static String formatKilowatts(long watts) {
    return BigDecimal.valueOf(watts, 3).stripTrailingZeros().toPlainString();
  }
}
