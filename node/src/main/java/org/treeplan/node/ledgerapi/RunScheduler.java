package org.treeplan.node.ledgerapi;

import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.InstantSource;
import java.time.ZoneOffset;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.treeplan.node.config.ClusterConfig;
import org.treeplan.node.http.Json;
import org.treeplan.protocol.ledger.Ledger;
import org.treeplan.protocol.ledger.LedgerState;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.run.RunPhase;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.runtime.RefusedException;

/**
 * Stores the daily schedule in the ledger and opens its runs. It has no state of its own: a run's
 * nonce derives from its date, so restarts and competing leaders open each run exactly once.
 */
final class RunScheduler {
  /** The suffix is the version of the stored JSON. */
  private static final String SETTING_KEY = "schedule.v1";

  private final Ledger ledger;
  private final ClusterConfig cluster;
  private final InstantSource clock;

  RunScheduler(Ledger ledger, ClusterConfig cluster, InstantSource clock) {
    this.ledger = ledger;
    this.cluster = cluster;
    this.clock = clock;
  }

  /** Refuses a schedule whose next run would have invalid settings. */
  CompletableFuture<DailySchedule.View> storeSchedule(DailySchedule schedule) {
    Instant now = clock.instant();
    RunRequest request =
        createRequest(schedule, schedule.findNextOccurrence(now, cluster.timeZone()), now);
    return storeSetting(Json.format(schedule), Optional.of(request));
  }

  CompletableFuture<DailySchedule.View> clearSchedule() {
    return storeSetting("", Optional.empty());
  }

  DailySchedule.View getView(LedgerState state) {
    return createView(state, findDueRequest(state));
  }

  private DailySchedule.View createView(LedgerState state, Optional<RunRequest> checkedRequest) {
    Optional<DailySchedule> schedule =
        state
            .findSetting(SETTING_KEY)
            .map(json -> Json.parse(json.getBytes(StandardCharsets.UTF_8), DailySchedule.class));
    return new DailySchedule.View(
        cluster.timeZone(),
        cluster.slotSeconds(),
        schedule.orElse(null),
        schedule
            .map(daily -> daily.findNextOccurrence(clock.instant(), cluster.timeZone()))
            .orElse(null),
        checkedRequest.flatMap(request -> findProblem(state, request)).orElse(null));
  }

  private Optional<String> findProblem(LedgerState state, RunRequest request) {
    try {
      state.validateRun(request, clock.millis());
      return Optional.empty();
    } catch (RefusedException e) {
      return Optional.of(e.getMessage());
    }
  }

  /** Opens the run that is due, if any, and blocks until the ledger has responded. */
  void openDueRun() {
    // The local check keeps an idle ledger's log empty; the read excludes an outdated schedule.
    if (findDueRequest(ledger.getLocalState()).isPresent()) {
      ledger
          .read(this::findDueRequest)
          .join()
          .ifPresent(request -> ledger.execute(new Command.OpenRun(request)).join());
    }
  }

  /** Returns the request of the run that should be open by now but is not. */
  Optional<RunRequest> findDueRequest(LedgerState state) {
    Instant now = clock.instant();
    DailySchedule.View view = createView(state, Optional.empty());
    DailySchedule.Occurrence next = view.nextRun();
    if (view.schedule() == null || next == null || now.isBefore(next.openAt().toInstant())) {
      return Optional.empty();
    }
    return Optional.of(createRequest(view.schedule(), next, now))
        .filter(request -> !hasRun(state, request));
  }

  private static boolean hasRun(LedgerState state, RunRequest request) {
    return state.listRuns().stream()
        .anyMatch(
            run -> run.request().nonce() == request.nonce() && run.phase() != RunPhase.ABANDONED);
  }

  private RunRequest createRequest(
      DailySchedule schedule, DailySchedule.Occurrence occurrence, Instant now) {
    OpenRunBody body =
        Json.MAPPER.convertValue(
            Objects.requireNonNullElseGet(schedule.options(), RunOptions::new), OpenRunBody.class);
    body.date = occurrence.date();
    body.cutoff = occurrence.cutoff();
    // A run that opens late, after an outage, still lets homes join before round 0.
    body.startAt =
        RunRequests.selectLater(
                occurrence.startAt().toInstant(),
                RunRequests.computeJoinDeadline(now, body.cutoff.toInstant()))
            .atOffset(ZoneOffset.UTC);
    return RunRequests.createRequest(
            body, RunRequests.deriveNonce("schedule " + body.date), cluster, now)
        .withFixedStart();
  }

  private CompletableFuture<DailySchedule.View> storeSetting(
      String value, Optional<RunRequest> nextRequest) {
    return ledger
        .execute(new Command.PutSetting(SETTING_KEY, value))
        .thenCompose(done -> ledger.read(state -> createView(state, nextRequest)));
  }
}
