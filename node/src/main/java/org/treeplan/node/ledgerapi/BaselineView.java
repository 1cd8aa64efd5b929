package org.treeplan.node.ledgerapi;

import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The load of a run's date without any optimization, as JSON. Every saving is measured against it.
 *
 * @param run the run whose round 0 holds the date's default plans
 * @param previousRun the previous day's result, whose moved load is taken out; null if there is
 *     none with a lookahead
 * @param revisedHomeCount the homes that revised that night after its first result. If there are
 *     any, the moved load that remains is an estimate
 * @param lookaheadWatts round 0 of {@code run} after the delivery day; empty without a lookahead
 * @param nodes those that {@code run} and the queried run both enforce, with the subtrees of the
 *     latter
 */
public record BaselineView(
    String run,
    @Nullable String previousRun,
    int revisedHomeCount,
    long[] totalWatts,
    long[] lookaheadWatts,
    long peakWatts,
    List<RoundView.NodeTotal> nodes) {

  /** Returns the baseline of the node {@code nodeId}, or of all homes if that is null. */
  public Optional<long[]> findWatts(@Nullable String nodeId) {
    return nodeId == null
        ? Optional.of(totalWatts)
        : nodes.stream()
            .filter(node -> node.nodeId().equals(nodeId))
            .findAny()
            .map(RoundView.NodeTotal::totalWatts);
  }
}
