package org.treeplan.node.ledgerapi;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A committed round, as JSON.
 *
 * @param lowerBoundAgentCount the agents that the bound lets choose any plan; all others are fixed
 * @param meanLocalCost the mean over the agents that are counted at a plan
 * @param movedCount the agents that are counted at a plan other than their default plan
 */
public record RoundView(
    String run,
    int round,
    int iteration,
    @JsonProperty("final") boolean isFinal,
    long elapsedMs,
    long[] totalWatts,
    long peakWatts,
    List<String> cost,
    @Nullable Long lowerBoundWatts,
    @Nullable Integer lowerBoundAgentCount,
    int agentCount,
    int standardProfileCount,
    double meanLocalCost,
    long movedCount) {
  /** The response of {@code GET /v1/runs/{id}/rounds}, oldest first. */
  public record Listing(List<RoundView> rounds) {}
}
