package org.treeplan.node.ledgerapi;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.treeplan.core.cost.Limits;
import org.treeplan.protocol.run.TreeSettings;

/**
 * A run and the summary of its latest committed round, as JSON.
 *
 * @param state {@code joining}, {@code optimizing}, {@code final}, {@code abandoned}, or {@code
 *     discarded} for a dry run or an unmet {@code onlyIfMet} that has ended
 * @param openedBy a credential's name or {@code (schedule)}; null for a run of an earlier release
 * @param assessment of a dry run or an {@code onlyIfMet}, once its search has stopped or it has a
 *     round
 * @param revisedCount the homes that have begun to wait since the run became final
 * @param amends the id of the run whose result this one starts from
 * @param amendedLoad the latest round against the result of {@code amends}, over the whole horizon
 * @param frozenSlotCount the first slots, which the run does not change and leaves out of its cost,
 *     bound and gap
 * @param liftedLimitSlots the unfrozen slots in which {@code amends} had a stricter limit
 * @param gateClosure when the search begins, unless many homes are disconnected; null for a run of
 *     an earlier release
 * @param waitingCount connected agents whose latest plans await an update; 0 before round 0
 * @param offsetCount the waiting homes, connected or not: their latest plans lack the plan at which
 *     the latest round counts them. The peak and the limit violations refer to the counted plans
 * @param lowerBoundFixedCount the homes that the bound takes as fixed: offline, without plans or
 *     waiting
 * @param lowerBoundWaitingCount those of them that were waiting
 * @param baselinePeakWatts the peak of round 0
 * @param peakBeforeWatts the peak of the date without optimization; see {@link BaselineView}
 * @param certifiedGap (peak - lower bound) / (baseline peak - lower bound), with the peak cost of
 *     the whole horizon. Null for an amendment, whose round 0 is already optimized
 * @param limitViolations in the unfrozen slots; a warning names any others
 * @param stopReason why the search has ended; null unless the run is final
 * @param upperLimitWatts empty without a limit, and null in a slot that has none
 * @param replacedBy the later, final run that stands for this date
 * @param statusCounts the number of homes by {@link AgentView#status}; empty past retention
 * @param estimatedCount the homes that count against an enforced node's limits at their standard
 *     profiles, because their plans are in the zone of another
 * @param foreignCount the homes in the total of a node that they are not connected to
 * @param omittedNodeIds nodes that have enough homes, but are not enforced
 * @param uncheckedNodeIds those, and the nodes that are too small
 */
public record RunView(
    String id,
    int revision,
    String state,
    @Nullable String openedBy,
    boolean dryRun,
    boolean onlyIfMet,
    boolean rolling,
    OpenRunBody.@Nullable Reduction reduce,
    @Nullable AssessmentView assessment,
    LocalDate date,
    ZoneId timeZone,
    OffsetDateTime dayStart,
    int slotSeconds,
    int slotCount,
    int frozenSlotCount,
    @Nullable String amends,
    @Nullable LoadChange amendedLoad,
    @JsonSetter(nulls = Nulls.AS_EMPTY) List<Integer> liftedLimitSlots,
    OffsetDateTime startAt,
    @Nullable OffsetDateTime gateClosure,
    OffsetDateTime cutoff,
    @JsonProperty("finalize") OpenRunBody.Finalization finalization,
    @Nullable OffsetDateTime startedAt,
    @Nullable OffsetDateTime finalizedAt,
    String cost,
    double burdenWeight,
    int agentCount,
    int joinedCount,
    int waitingCount,
    int offsetCount,
    int revisedCount,
    @Nullable Integer latestRound,
    @Nullable Long baselinePeakWatts,
    @Nullable Long peakBeforeWatts,
    @Nullable Long peakWatts,
    @Nullable Long lookaheadPeakWatts,
    @Nullable Long lowerBoundWatts,
    @Nullable Integer lowerBoundFixedCount,
    @Nullable Integer lowerBoundWaitingCount,
    @Nullable Double certifiedGap,
    List<Limits.Violation> limitViolations,
    @Nullable String stopReason,
    @JsonSetter(nulls = Nulls.AS_EMPTY) List<InfeasibleLimit> infeasibleLimits,
    TreeSettings settings,
    Tree tree,
    List<@Nullable Long> lowerLimitWatts,
    List<@Nullable Long> upperLimitWatts,
    @Nullable String replacedBy,
    Map<String, Integer> statusCounts,
    List<Warning> warnings,
    @JsonSetter(nulls = Nulls.AS_EMPTY) List<NodeView> nodes,
    int estimatedCount,
    int foreignCount,
    List<String> omittedNodeIds,
    @JsonSetter(nulls = Nulls.AS_EMPTY) List<String> uncheckedNodeIds) {
  /** The response of {@code GET /v1/runs} and {@code GET /v1/current-runs}. */
  public record Listing(List<RunView> runs) {}

  /**
   * A limit that no selection of the connected homes meets.
   *
   * @param nodeId null for the run's limits on the total
   * @param minShortfallWatts every selection is at least this far outside the limit in some slot
   * @param fixedCount the homes that the proof takes as fixed; null for a run of an earlier release
   * @param waitingCount those of them that were waiting
   */
  public record InfeasibleLimit(
      @Nullable String nodeId,
      long minShortfallWatts,
      @Nullable Integer fixedCount,
      @Nullable Integer waitingCount) {}

  /**
   * The tree as its root last reported it.
   *
   * @param rootAgentId null before the first report
   * @param offlineCount joined agents that are disconnected or silent
   * @param maskedJoinerCount connected agents whose latest plans are not counted, also before round
   *     0
   * @param faultyAgentIds devices that are excluded because their messages failed a check
   */
  public record Tree(
      int epoch,
      @Nullable String rootAgentId,
      List<String> rootChildAgentIds,
      int cohortCount,
      int failedCohortCount,
      int replyCount,
      int offlineCount,
      int maskedJoinerCount,
      long latencyMicros,
      int iterationCount,
      boolean converged,
      List<String> faultyAgentIds) {}

  @JsonIgnore
  public boolean isFinal() {
    return state.equals("final");
  }

  /** Returns whether this is a dry run or an unmet {@code onlyIfMet} that has ended. */
  @JsonIgnore
  public boolean isDiscarded() {
    return state.equals("discarded");
  }

  /** Returns whether this run has ended without a round. */
  @JsonIgnore
  public boolean isAbandoned() {
    return state.equals("abandoned") || isDiscarded();
  }

  /** Returns whether this run is abandoned, but leaves the earlier result of its date in force. */
  @JsonIgnore
  public boolean isCancelled() {
    return isDiscarded() || hasWarning(RunWarnings.CANCELLED_CODE);
  }

  /** Only the warning covers a node that has gained or lost homes. */
  public boolean meetsLimits() {
    if (isDiscarded()) {
      return dryRun && assessment != null && assessment.meetsLimits();
    }
    return limitViolations.isEmpty()
        && nodes.stream().noneMatch(NodeView::exceeded)
        && !hasWarning(GridWarnings.NOT_MET);
  }

  /** Returns whether the total misses a limit in a slot that the run cannot change. */
  public boolean hasFrozenViolations() {
    return hasWarning(RunWarnings.FROZEN_LIMITS_CODE);
  }

  boolean hasWarning(String code) {
    return warnings.stream().anyMatch(warning -> warning.code().equals(code));
  }
}
