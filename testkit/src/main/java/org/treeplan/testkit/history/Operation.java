package org.treeplan.testkit.history;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.math.BigInteger;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZonedDateTime;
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
    /** The list of a final run's homes. */
    STATUSES,
    /** A final run's counts of homes. */
    COUNTS,
    /** An acknowledged change of a date's inputs. */
    INPUTS,
    /** A request for selections with a credential that does not own them. */
    UNAUTHORIZED
  }

  /** A null {@code round} requests the latest round. {@code run} is empty for {@link Kind#RUNS}. */
  record Call(String server, Kind kind, String run, @Nullable Integer round) {}

  record Body(
      List<RunState> runs,
      List<RoundTotal> rounds,
      List<HostAnswer> answers,
      @Nullable Inputs inputs,
      @Nullable NodeSums nodes,
      @Nullable Attendance attendance) {
    static final Body EMPTY = new Body(List.of(), List.of(), List.of());

    Body(List<RunState> runs, List<RoundTotal> rounds, List<HostAnswer> answers) {
      this(runs, rounds, answers, null, null, null);
    }

    static Body of(Attendance attendance) {
      return new Body(List.of(), List.of(), List.of(), null, null, attendance);
    }

    Body withNodes(@Nullable NodeSums sums) {
      return new Body(runs, rounds, answers, inputs, sums, attendance);
    }
  }

  /** One value per slot of {@code date}. */
  record Inputs(String date, List<Double> prices, List<Long> upperLimitWatts) {}

  /** {@link Kind#STATUSES} has only {@code agents}, and {@link Kind#COUNTS} only the rest. */
  record Attendance(
      List<AgentStatus> agents,
      Map<String, Integer> statusCounts,
      int joinedCount,
      int offsetCount) {}

  record AgentStatus(String agentId, String status) {}

  /**
   * What a round counts for an agent. An earlier plan is one that a revision in its files lacks.
   */
  enum CountedLoad {
    LATEST_PLAN,
    EARLIER_PLAN,

    PROFILE
  }

  record Settings(int minMovers) {}

  record RunState(
      String id,
      String date,
      String cost,
      Instant cutoff,
      @Nullable Instant startedAt,
      @Nullable Instant finalizedAt,
      @Nullable Integer latestRound,
      @Nullable String amends,
      int frozenSlotCount,
      ZoneId timeZone,
      int slotSeconds,
      int slotCount,
      Settings settings,
      List<@Nullable Long> lowerLimitWatts,
      List<@Nullable Long> upperLimitWatts,
      String state,
      boolean dryRun,
      boolean onlyIfMet) {
    boolean isDiscarded() {
      return "discarded".equals(state);
    }

    ZonedDateTime getSlotStart(int slot) {
      return LocalDate.parse(date).atStartOfDay(timeZone).plusSeconds((long) slot * slotSeconds);
    }

    /** Maps a slot of the lookahead to the delivery day's slot at the same local time. */
    int toDaySlot(int slot) {
      return slot < slotCount
          ? slot
          : (int)
              (Duration.between(
                          getSlotStart(0), getSlotStart(0).with(getSlotStart(slot).toLocalTime()))
                      .toSeconds()
                  / slotSeconds);
    }
  }

  /** {@code totalWatts} includes the lookahead. */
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
   * @param wattsHashesByAgent empty except in a host's first complete answer for a final round
   * @param loadsByAgent like {@code wattsHashesByAgent}, without those at a latest plan
   * @param errors the first differences from the roster and the plan files
   */
  record HostAnswer(
      int round,
      @JsonProperty("final") boolean isFinal,
      SelectionSum sum,
      int unresolvedCount,
      Profiles profiles,
      Map<String, Long> wattsHashesByAgent,
      Map<String, CountedLoad> loadsByAgent,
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

  /**
   * {@code hash} identifies which agent selected which plan, and {@code slotHashes} each agent's
   * value in each slot.
   */
  record SelectionSum(
      List<Long> watts,
      long localCost,
      int agentCount,
      int standardProfileCount,
      int movedCount,
      long hash,
      List<Long> slotHashes) {}

  @Override
  public String toString() {
    return "%s %s from %s to %s".formatted(call.server, call.kind, invokedAt, returnedAt);
  }
}
