package org.treeplan.cli.grid;

import org.jspecify.annotations.Nullable;
import org.treeplan.cli.local.ClusterSpec;
import org.treeplan.node.ledgerapi.GridBody;
import picocli.CommandLine.Option;

/** The option that permits small zones. */
public final class SmallZoneOption {
  @Option(
      names = "--min-node-movers",
      paramLabel = "N",
      description =
          "Also enforce nodes of fewer than 1,000 homes, if 2N of their homes accept sums of only N changes; at least 5 (default: off).")
  private @Nullable Integer minNodeMovers;

  public boolean isSet() {
    return minNodeMovers != null;
  }

  public GridBody applyTo(GridBody grid) {
    if (minNodeMovers != null) {
      GridBody.requireMinNodeMovers("--min-node-movers", minNodeMovers);
    }
    return new GridBody(grid.nodes(), minNodeMovers);
  }

  /** Returns {@code spec} with agents that accept the small zones. */
  public ClusterSpec lowerFloor(ClusterSpec spec) {
    return minNodeMovers == null
        ? spec
        : spec.withFloor(Math.min(spec.minMoversFloor(), minNodeMovers));
  }
}
