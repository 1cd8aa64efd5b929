package org.treeplan.node.ledgerapi;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The load of a run's date without any optimization, as JSON. Every saving is measured against it.
 *
 * @param run the run whose round 0 holds the date's default plans
 * @param previousRun the previous day's result, whose moved load is taken out; null if there is
 *     none with a lookahead
 * @param lookaheadWatts round 0 of {@code run} after the delivery day; empty without a lookahead
 * @param nodes those that {@code run} and the queried run both enforce, with the subtrees of the
 *     latter
 */
public record BaselineView(
    String run,
    @Nullable String previousRun,
    long[] totalWatts,
    long[] lookaheadWatts,
    long peakWatts,
    List<RoundView.NodeTotal> nodes) {}
