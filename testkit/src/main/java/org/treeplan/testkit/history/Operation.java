package org.treeplan.testkit.history;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.math.BigInteger;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One HTTP call and its response. The times of all operations come from one monotonic clock.
 *
 * @param status the HTTP status, or {@link #NO_RESPONSE}
 */
record Operation(Call call, Instant invokedAt, Instant returnedAt, int status, Body body) {
  static final int NO_RESPONSE = 0;

  enum Kind {
    RUNS,
    ROUNDS,
    ROUND,
    SELECTIONS,
    /** A request for selections with a credential that does not own them. */
    UNAUTHORIZED
  }

  /** A null {@code round} requests the latest round. {@code run} is empty for {@link Kind#RUNS}. */
  record Call(String server, Kind kind, String run, @Nullable Integer round) {}

  record Body(List<RunState> runs, List<RoundTotal> rounds, List<HostAnswer> answers) {
    static final Body EMPTY = new Body(List.of(), List.of(), List.of());
  }

  record RunState(
      String id,
      String date,
      String cost,
      Instant cutoff,
      @Nullable Instant startedAt,
      @Nullable Instant finalizedAt,
      @Nullable Integer latestRound,
      @Nullable String amends,
      int frozenSlotCount) {}

  record RoundTotal(
      int round,
      @JsonProperty("final") boolean isFinal,
      int iteration,
      long elapsedMs,
      List<Long> totalWatts,
      List<BigInteger> cost,
      int agentCount,
      int standardProfileCount,
      int movedCount) {
    /** Clears the only field that may change after the commit. */
    RoundTotal withoutFinalFlag() {
      return new RoundTotal(
          round,
          false,
          iteration,
          elapsedMs,
          totalWatts,
          cost,
          agentCount,
          standardProfileCount,
          movedCount);
    }
  }

  /**
   * The selections of one host, reduced on receipt.
   *
   * @param unresolvedCount agents that have lost their plans, and are absent from {@code sum}
   * @param errors the first differences from the roster and the plan files
   */
  record HostAnswer(
      int round,
      @JsonProperty("final") boolean isFinal,
      SelectionSum sum,
      int unresolvedCount,
      Profiles profiles,
      List<String> errors) {}

  /**
   * The standard profiles in a host's answer.
   *
   * @param joinedWattHours the declared energy of the agents that are not at a standard profile
   * @param newWattsByEnergy the profiles that no earlier answer had, by declared watt-hours
   */
  record Profiles(
      List<Long> totalWatts,
      long joinedWattHours,
      long joinedAbsoluteWattHours,
      Map<Long, List<Long>> newWattsByEnergy) {}

  /** {@code hash} identifies which agent selected which plan. */
  record SelectionSum(
      List<Long> watts,
      long localCost,
      int agentCount,
      int standardProfileCount,
      int movedCount,
      long hash) {}

  @Override
  public String toString() {
    return "%s %s from %s to %s".formatted(call.server, call.kind, invokedAt, returnedAt);
  }
}
