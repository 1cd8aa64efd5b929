package org.treeplan.node.ledgerapi;

import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.treeplan.core.grid.Grid;
import org.treeplan.core.search.StopReason;
import org.treeplan.core.search.StopReport;
import org.treeplan.node.config.ClusterConfig;
import org.treeplan.protocol.attendance.UpdateDemand;
import org.treeplan.protocol.ledger.Ledger;
import org.treeplan.protocol.ledger.LedgerState;
import org.treeplan.protocol.run.Amendment;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.run.RunStatus;
import org.treeplan.protocol.run.RunTerms;
import org.treeplan.protocol.run.Shortfall;

/**
 * Once per interval of the schedule, amends the results of today and tomorrow if they need it.
 *
 * <p>An amendment's cutoff is the lead time before a multiple of the interval. With 15 minutes, it
 * opens at 17:08, is final by 17:10, and changes the slots from 17:15 on. Its nonce derives from
 * the date and that cutoff, so competing leaders open it once. Not thread-safe.
 */
final class RollingAmendments {
  private static final long MAX_WINDOW_MILLIS = Duration.ofMinutes(2).toMillis();
  private static final long LEAD_MILLIS =
      Duration.ofMinutes(OpenRunBody.DEFAULT_LEAD_MINUTES).toMillis();

  private final Ledger ledger;
  private final ClusterConfig cluster;
  private final InstantSource clock;

  /** The latest cutoff for which each date was examined, which takes a pass over the roster. */
  private final Map<LocalDate, Instant> examinedCutoffs = new HashMap<>();

  RollingAmendments(Ledger ledger, ClusterConfig cluster, InstantSource clock) {
    this.ledger = ledger;
    this.cluster = cluster;
    this.clock = clock;
  }

  /** Opens the amendments that are due, and blocks until the ledger has responded. */
  void openDueRuns() {
    Instant now = clock.instant();
    LedgerState local = ledger.getLocalState();
    Optional<Instant> cutoff =
        StoredSettings.findSchedule(local)
            .map(DailySchedule::amendEvery)
            .flatMap(interval -> findDueCutoff(interval, now));
    if (cutoff.isEmpty()) {
      return;
    }
    LocalDate today = LocalDate.ofInstant(now, cluster.timeZone());
    examinedCutoffs.keySet().removeIf(today::isAfter);
    try {
      openRunIfNeeded(today, cutoff.get(), now);
    } finally {
      // A refusal for today must not stop tomorrow's amendment.
      openRunIfNeeded(today.plusDays(1), cutoff.get(), now);
    }
  }

  private void openRunIfNeeded(LocalDate date, Instant cutoff, Instant now) {
    if (!cutoff.equals(examinedCutoffs.get(date))
        && !hasUnfinishedRun(ledger.getLocalState(), date)) {
      RunScheduler.openRun(ledger, state -> findRequest(state, date, cutoff, now));
      examinedCutoffs.put(date, cutoff);
    }
  }

  /** An amendment opens in the first half of its window, or not at all. */
  private static Optional<Instant> findDueCutoff(Duration interval, Instant now) {
    long intervalMillis = interval.toMillis();
    long windowMillis = Math.min(MAX_WINDOW_MILLIS, intervalMillis);
    long lateMillis =
        Math.floorMod(now.toEpochMilli() + windowMillis + LEAD_MILLIS, intervalMillis);
    return Optional.of(Instant.ofEpochMilli(now.toEpochMilli() - lateMillis + windowMillis))
        .filter(unused -> lateMillis <= windowMillis / 2);
  }

  private static boolean hasUnfinishedRun(LedgerState state, LocalDate date) {
    return state.listRuns(date.toString()).stream().anyMatch(run -> run.phase().isActive());
  }

  private Optional<RunRequest> findRequest(
      LedgerState state, LocalDate date, Instant cutoff, Instant now) {
    long nonce = RunRequests.deriveNonce("rolling " + date + " " + cutoff);
    OpenRunBody body = new OpenRunBody();
    body.date = date;
    body.cutoff = cutoff.atOffset(ZoneOffset.UTC);
    body.rolling = true;
    return state.listResults(List.of(date.toString())).stream()
        .filter(result -> canAmend(state, result, cutoff))
        .filter(
            result -> !hasUnfinishedRun(state, date) && RunRequests.findRun(state, nonce).isEmpty())
        .findAny()
        .flatMap(
            result ->
                Optional.of(
                        new RequestFactory(state, cluster, now)
                            .createRequest(body, nonce, RunTerms.SCHEDULE))
                    .filter(request -> needsAmendment(state, result, request)));
  }

  private static boolean needsAmendment(LedgerState state, RunStatus result, RunRequest request) {
    UpdateDemand demand = state.getUpdateDemand(result.id());
    Map<String, Long> shortfallWatts = new HashMap<>(state.computeInheritedShortfalls(request));
    if (!demand.hasChangedAgents()) {
      findSearchedShortfalls(result).forEach(shortfallWatts::remove);
    }
    return hasWaitingZone(result, demand) || !shortfallWatts.isEmpty();
  }

  /** A classic result, or one without a calendar, is an experiment. */
  private static boolean canAmend(LedgerState state, RunStatus result, Instant cutoff) {
    RunRequest request = result.request();
    long lastSlotMillis = request.getSlotStartMillis(request.getDaySlotCount() - 1);
    return request.lookahead().isPresent()
        && !request.search().isClassic()
        && result.joinedCount() > 0
        && state.isAmendment(request.withAmendment(Amendment.REQUESTED))
        && cutoff.toEpochMilli() + LEAD_MILLIS <= lastSlotMillis;
  }

  /**
   * Homes that a rolling amendment has left waiting need a revision or a reconnection. A
   * conditional one opens no update.
   */
  private static boolean hasWaitingZone(RunStatus result, UpdateDemand demand) {
    RunTerms terms = result.request().terms();
    boolean wasAttempt = terms.isRolling() && !terms.isConditional();
    int[] minMovers = result.runGrid().zoneMinMovers();
    return IntStream.range(0, demand.agentCounts().length)
        .filter(zone -> demand.changedZones().get(zone) || !wasAttempt)
        .anyMatch(
            zone ->
                demand.agentCounts()[zone]
                    >= (minMovers.length == 0
                        ? result.request().tree().minMovers()
                        : minMovers[zone]));
  }

  /**
   * Returns, by node id, the shortfalls that another search would leave: those that {@code result}
   * has proved, and all of a rolling amendment whose search has ended by itself.
   */
  private static Map<String, Long> findSearchedShortfalls(RunStatus result) {
    Grid grid = result.runGrid().grid();
    Map<String, Long> watts = new HashMap<>(Shortfall.indexByNodeId(grid, result.listShortfalls()));
    Optional<StopReport> report = result.findStopReport();
    if (!result.request().terms().isRolling()
        || report.filter(stop -> stop.reason() != StopReason.DEADLINE).isEmpty()) {
      watts
          .keySet()
          .retainAll(
              report.stream()
                  .flatMap(stop -> stop.proofs().stream())
                  .map(proof -> Shortfall.getNodeId(grid, proof.nodeIndex()))
                  .collect(Collectors.toSet()));
    }
    return watts;
  }
}
