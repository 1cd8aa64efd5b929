package org.treeplan.node.ledgerapi;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.treeplan.core.cost.Limits;
import org.treeplan.core.grid.Grid;
import org.treeplan.protocol.run.RunRequest;

/**
 * A committed round, as JSON.
 *
 * @param cost in lexicographic order. For a caller that cannot read every node's total, a positive
 *     shortfall of the nodes is replaced by a number that only falls with each round
 * @param globalCost the unweighted value of the cost function, with power in the run's cost unit
 * @param lookaheadWatts the total in the slots after the delivery day; empty if the run has none,
 *     and unless the caller is the operator
 * @param lowerBoundAgentCount the agents that the bound lets choose any plan; all others are fixed
 * @param lowerBoundWaitingCount those of the fixed agents that were waiting
 * @param meanLocalCost the mean over the agents that are counted at a plan
 * @param movedCount the agents that are counted at a plan other than their default plan
 * @param limitViolations the slots in which the total is outside the run's limits
 * @param nodes the total of each enforced node; absent in a {@link Listing}
 */
public record RoundView(
    String run,
    int round,
    int iteration,
    @JsonProperty("final") boolean isFinal,
    long elapsedMs,
    long[] totalWatts,
    long[] lookaheadWatts,
    long peakWatts,
    List<String> cost,
    double globalCost,
    @Nullable Long lowerBoundWatts,
    @Nullable Integer lowerBoundAgentCount,
    @Nullable Integer lowerBoundWaitingCount,
    int agentCount,
    int standardProfileCount,
    double meanLocalCost,
    long movedCount,
    List<Limits.Violation> limitViolations,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<NodeTotal> nodes) {
  /**
   * The exact total of the homes in one node's zones. The last four arrays cover the day and the
   * lookahead, and are absent unless the run has such a curve.
   *
   * @param otherLoadWatts counts against the limits beside the total
   * @param estimatedWatts the part of that load which is {@link SlotLimits#estimatedWatts}
   */
  public record NodeTotal(
      String nodeId,
      long[] totalWatts,
      long[] lookaheadWatts,
      @JsonInclude(JsonInclude.Include.NON_NULL) long @Nullable [] otherLoadWatts,
      @JsonInclude(JsonInclude.Include.NON_NULL) long @Nullable [] estimatedWatts,
      @JsonInclude(JsonInclude.Include.NON_NULL) long @Nullable [] importLimitsWatts,
      @JsonInclude(JsonInclude.Include.NON_NULL) long @Nullable [] exportLimitsWatts) {
    /** Splits {@code watts} into the delivery day and the lookahead of {@code request}. */
    static NodeTotal create(Grid.Node node, long[] watts, RunRequest request, NodeAccess access) {
      BiFunction<long[], IntToLongFunction, long @Nullable []> listWatts =
          (curve, getWatts) ->
              curve.length == 0
                  ? null
                  : IntStream.range(0, request.getSlotCount()).mapToLong(getWatts).toArray();
      return new NodeTotal(
          node.id(),
          Arrays.copyOf(watts, request.getDaySlotCount()),
          access.selectLookahead(request, watts),
          listWatts.apply(
              node.slots().otherLoadWatts().length > 0
                  ? node.slots().otherLoadWatts()
                  : node.slots().estimatedWatts(),
              node::getOtherLoadWatts),
          listWatts.apply(node.slots().estimatedWatts(), node::getEstimatedWatts),
          listWatts.apply(node.slots().importWatts(), node::getImportLimitWatts),
          listWatts.apply(node.slots().exportWatts(), node::getExportLimitWatts));
    }
  }

  /** The response of {@code GET /v1/runs/{id}/rounds}, oldest first. */
  public record Listing(List<RoundView> rounds) {}
}
