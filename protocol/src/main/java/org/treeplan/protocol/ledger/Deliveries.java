package org.treeplan.protocol.ledger;

import static org.treeplan.protocol.runtime.RefusedException.Reason.CONFLICT;
import static org.treeplan.protocol.runtime.RefusedException.Reason.INVALID;
import static org.treeplan.protocol.runtime.RefusedException.Reason.NOT_FOUND;

import java.time.Instant;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.optimize.SearchSettings;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.protocol.attendance.AttendanceTable;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.registry.Registry;
import org.treeplan.protocol.run.Amendment;
import org.treeplan.protocol.run.JoinPeriod;
import org.treeplan.protocol.run.RunKind;
import org.treeplan.protocol.run.RunPhase;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.run.RunSpec;
import org.treeplan.protocol.runtime.RefusedException;

/**
 * Opens and ends the delivery runs, which sum the homes' meter readings after a delivery day.
 *
 * <p>A delivery run has the roster, the zones and the seen history of the date's result, and starts
 * from its tokens and totals. A home with readings waits for an update from its counted plan to its
 * metered load, so masks, checksums and the disclosure rule apply as to any update. The next
 * delivery run of the date starts from the tokens of this one, which makes a late or corrected
 * reading another update. The run's total minus the result's is therefore the covered homes'
 * metered load minus their counted plans. See journal/1860-delivery-runs.md.
 */
record Deliveries(RunCatalog runs) {
  Stream<RunRecord> streamRuns(String date) {
    return runs.streamByDate(date, RunKind.DELIVERY);
  }

  /** A repeated {@code command} returns the run that it opened before. */
  RunRecord openRun(Command.OpenDelivery command, Registry registry, long nowMillis) {
    String date = command.date();
    List<RunRecord> earlier = streamRuns(date).toList();
    Optional<RunRecord> repeated =
        earlier.stream().filter(run -> run.getRequest().nonce() == command.nonce()).findAny();
    if (repeated.isPresent()) {
      return repeated.get();
    }
    RunRecord base = selectBase(command, nowMillis);
    RunRecord result = runs.findResult(date).orElseThrow();
    int number = runs.getOpenedCount() + 1;
    var spec =
        new RunSpec(
            runs.createKey(date, number, nowMillis),
            number,
            createId(date, earlier),
            nowMillis,
            createRequest(command, result.getRequest(), nowMillis)
                .withAmendment(
                    new Amendment(
                        base.getResidentSpec().key(), result.getResidentSpec().key(), true)),
            result.getSpec().roster(),
            result.getSpec().runGrid());
    RunRecord run =
        runs.createRun(
            spec,
            AttendanceTable.EMPTY,
            new StandardProfiles(registry, result.getProfiles().getAddedAgents()),
            result.getHistoryKey());
    run.inheritTokens(base, listStartTotals(base));
    runs.add(run);
    return run;
  }

  /** Returns the run that {@code command} would continue, or throws {@link RefusedException}. */
  RunRecord selectBase(Command.OpenDelivery command, long nowMillis) {
    String date = command.date();
    RunRecord result = requireResult(command, nowMillis);
    long resultKey = result.getResidentSpec().key();
    RunRecord base =
        streamRuns(date)
            .filter(run -> run.getPhase() == RunPhase.FINAL && getResultKey(run) == resultKey)
            .reduce(result, (older, newer) -> newer);
    CONFLICT.require(
        result.hasSelections() && base.hasSelections(),
        "the selections of run %s are past retention, so no more readings can be counted for %s",
        result.getResidentSpec().id(),
        date);
    return base;
  }

  /**
   * Returns the agent numbers that the final delivery run {@code number} has never counted at
   * readings, which still have the tokens of the result. No token tells of a withdrawal.
   */
  int[] listUnmeteredAgents(int number) {
    RunRecord run = getRun(number);
    RunRecord result = runs.getByKey(getResultKey(run));
    run.requireSelections(result.hasSelections());
    return IntStream.range(0, run.getTokens().getSize())
        .filter(index -> run.getTokens().get(index).equals(result.getTokens().get(index)))
        .map(run.getRosterIndex()::getAgentNumber)
        .toArray();
  }

  RunRecord getRun(int number) {
    return runs.streamByKind(RunKind.DELIVERY)
        .filter(run -> run.getResidentSpec().number() == number)
        .findAny()
        .orElseThrow();
  }

  /** Only the new run's tokens are needed from now on. */
  void finalizeRun(RunRecord run, long nowMillis) {
    run.finalizeRun(nowMillis);
    run.discardEarlierRounds();
    String date = run.getRequest().date();
    streamRuns(date)
        .filter(other -> !other.equals(run) && other.hasSelections())
        .forEach(RunRecord::discardSelections);
  }

  /**
   * Ends the delivery run of the ISO {@code date} at its latest round. Two runs cannot extend one
   * seen history, and a planning run never waits for a delivery run.
   */
  void endUnfinishedRun(String date, long nowMillis) {
    streamRuns(date)
        .filter(run -> run.getPhase().isActive())
        .findAny()
        .ifPresent(run -> finalizeRun(run, nowMillis));
  }

  /** Deletes the final runs that ended before {@code beforeMillis}, except each date's last one. */
  void deleteReplacedRuns(long beforeMillis) {
    Map<String, RunRecord> earlierByDate = new HashMap<>();
    for (RunRecord run :
        runs.streamByKind(RunKind.DELIVERY)
            .filter(run -> run.getPhase() == RunPhase.FINAL)
            .toList()) {
      RunRecord earlier = earlierByDate.put(run.getRequest().date(), run);
      if (earlier != null && earlier.getExpiryMillis() < beforeMillis) {
        runs.deleteRun(earlier, run);
      }
    }
  }

  private RunRecord requireResult(Command.OpenDelivery command, long nowMillis) {
    String date = command.date();
    RunRecord result =
        runs.findResult(date)
            .orElseThrow(() -> new RefusedException(NOT_FOUND, date + " has no final result"));
    RunRequest request = result.getRequest();
    long dayEndMillis = request.getSlotStartMillis(request.getDaySlotCount());
    CONFLICT.require(
        nowMillis >= dayEndMillis,
        "the delivery day %s ends at %s; collect its readings after that",
        date,
        Instant.ofEpochMilli(dayEndMillis));
    INVALID.require(
        command.cutoffMillis() > nowMillis,
        "cutoff %s is not after the ledger's time, %s",
        Instant.ofEpochMilli(command.cutoffMillis()),
        Instant.ofEpochMilli(nowMillis));
    CONFLICT.require(
        !result.isConverted() && !request.search().isClassic(),
        "run %s is classic or was stored by an earlier release, so no readings can be counted for it",
        result.getResidentSpec().id());
    for (RunRecord other : runs.listUnfinished()) {
      CONFLICT.require(
          other.getKind() != RunKind.DELIVERY && !other.getRequest().date().equals(date),
          "run %s is unfinished; wait until it is final",
          other.getResidentSpec().id());
    }
    return result;
  }

  /** The latest of the {@code earlier} runs is never deleted. */
  private static String createId(String date, List<RunRecord> earlier) {
    String prefix = date + "-delivery-";
    return prefix
        + (1
            + earlier.stream()
                .mapToInt(
                    run -> Integer.parseInt(run.getResidentSpec().id().substring(prefix.length())))
                .max()
                .orElse(0));
  }

  private static RunRequest createRequest(
      Command.OpenDelivery command, RunRequest result, long nowMillis) {
    return new RunRequest(
        command.nonce(),
        result.date(),
        result.timeZone(),
        result.dayStartMillis(),
        result.slotSeconds(),
        Arrays.copyOf(result.profileShape(), result.getDaySlotCount()),
        JoinPeriod.computeJoinDeadline(
                Instant.ofEpochMilli(nowMillis), Instant.ofEpochMilli(command.cutoffMillis()))
            .toEpochMilli(),
        command.cutoffMillis(),
        /* finalizeWhenConverged= */ true,
        result.tree(),
        SearchSettings.create(Objective.of("peak")));
  }

  /** A result's lookahead, local costs and moved count are no part of a delivery run's total. */
  private static List<long[]> listStartTotals(RunRecord base) {
    if (base.getKind() == RunKind.DELIVERY) {
      return base.getLatestTotals();
    }
    int slotCount = base.getRequest().getDaySlotCount();
    return base.getLatestTotals().stream()
        .map(total -> Arrays.copyOf(Arrays.copyOf(total, slotCount), Aggregate.getWidth(slotCount)))
        .toList();
  }

  private static long getResultKey(RunRecord run) {
    return run.getRequest().amendment().orElseThrow().firstRun();
  }
}
