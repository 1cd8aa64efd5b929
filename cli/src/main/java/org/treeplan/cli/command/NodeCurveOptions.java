package org.treeplan.cli.command;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.treeplan.node.ledgerapi.DailyInputs;
import org.treeplan.node.ledgerapi.NodeInputsBody;
import org.treeplan.node.series.Curve;
import org.treeplan.node.series.CurveSelection;
import org.treeplan.node.series.NodeScope;
import org.treeplan.node.series.Resampling;
import org.treeplan.node.series.SeriesUnit;
import picocli.CommandLine.Option;

/** The options with which {@code inputs set} gives curves to nodes instead of the total. */
final class NodeCurveOptions {
  private static final String NODE_PLACEHOLDER = "{node}";

  @Option(
      names = "--node",
      paramLabel = "ID",
      description =
          "Apply the limits and --other-load to this node of the grid. Repeatable; in the name of a file, column or row, "
              + NODE_PLACEHOLDER
              + " stands for each.")
  private Set<String> nodeIds = new LinkedHashSet<>();

  @Option(
      names = "--other-load",
      paramLabel = "FILE",
      description = "With --node: its load besides the homes, which counts against its limits.")
  private @Nullable Path otherLoadFile;

  @Option(
      names = "--other-load-column",
      paramLabel = "NAME",
      description = CurveOptions.COLUMN_DESCRIPTION)
  private @Nullable String otherLoadColumn;

  @Option(
      names = "--other-load-rows",
      paramLabel = CurveOptions.ROWS_LABEL,
      description = CurveOptions.ROWS_DESCRIPTION)
  private Map<String, String> otherLoadRows = new LinkedHashMap<>();

  @Option(
      names = "--other-load-zero-gaps",
      description = "Read 0 W wherever no row with a start and an end applies.")
  private boolean hasZeroGaps;

  boolean hasNodes() {
    return !nodeIds.isEmpty();
  }

  /** Returns the curves of the nodes, or empty if the command is for the total of all homes. */
  Optional<NodeInputsBody> readNodes(
      CurveOptions curves,
      @Nullable String cost,
      Optional<SeriesUnit> unit,
      CurveAligner aligner,
      List<String> gridNodeIds)
      throws IOException {
    CurveSelection selection =
        CurveOptions.createSelection("--other-load", otherLoadFile, otherLoadColumn, otherLoadRows);
    if (nodeIds.isEmpty() && otherLoadFile != null) {
      throw new IllegalArgumentException("--other-load requires --node");
    }
    if (hasZeroGaps && otherLoadFile == null) {
      throw new IllegalArgumentException("--other-load-zero-gaps requires --other-load");
    }
    Curve.GapPolicy gapPolicy = hasZeroGaps ? Curve.GapPolicy.ZERO : Curve.GapPolicy.REFUSE;
    List<NodeInputsBody.Node> nodes = new ArrayList<>();
    for (NodeScope scope : NodeScope.createScopes(nodeIds, gridNodeIds)) {
      String nodeId = scope.getNodeId();
      CurveOptions.CurveReader reader =
          curves.createReader(
              unit,
              Optional.empty(),
              aligner,
              name -> name.replace(NODE_PLACEHOLDER, nodeId),
              curve -> curve.requireNode(scope).requirePowerLimit(nodeId));
      DailyInputs inputs = new DailyInputs();
      curves.applyTo(inputs, reader);
      if (cost != null || inputs.prices != null || inputs.targetWatts != null) {
        throw new IllegalArgumentException(
            "--cost, --prices and --target hold for all homes; set them without --node");
      }
      if (otherLoadFile == null
          && inputs.upperLimitWatts == null
          && inputs.lowerLimitWatts == null) {
        throw new IllegalArgumentException(
            "--node requires --upper-limit, --lower-limit or --other-load");
      }
      nodes.add(
          new NodeInputsBody.Node(
              nodeId,
              inputs.upperLimitWatts,
              inputs.lowerLimitWatts,
              reader.readWatts(
                  otherLoadFile,
                  selection,
                  Resampling.MEAN,
                  curve -> curve.requireNode(scope).toLoad(gapPolicy, nodeId))));
    }
    return nodes.isEmpty() ? Optional.empty() : Optional.of(new NodeInputsBody(nodes));
  }
}
