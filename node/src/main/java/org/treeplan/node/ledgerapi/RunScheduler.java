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
import org.treeplan.protocol.run.RunRequest;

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
    RunRequest unused =
        createRequest(schedule, schedule.findNextOccurrence(now, cluster.timeZone()), now);
    return storeSetting(Json.format(schedule));
  }

  CompletableFuture<DailySchedule.View> clearSchedule() {
    return storeSetting("");
  }

  DailySchedule.View getView(LedgerState state) {
    Optional<DailySchedule> schedule =
        state
            .findSetting(SETTING_KEY)
            .map(json -> Json.parse(json.getBytes(StandardCharsets.UTF_8), DailySchedule.class));
    return new DailySchedule.View(
        cluster.timeZone(),
        schedule.orElse(null),
        schedule
            .map(daily -> daily.findNextOccurrence(clock.instant(), cluster.timeZone()))
            .orElse(null));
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
    DailySchedule.View view = getView(state);
    DailySchedule.Occurrence next = view.nextRun();
    if (view.schedule() == null || next == null || now.isBefore(next.openAt().toInstant())) {
      return Optional.empty();
    }
    return Optional.of(createRequest(view.schedule(), next, now))
        .filter(
            request ->
                state.listRuns().stream()
                    .noneMatch(run -> run.request().nonce() == request.nonce()));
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
        body, RunRequests.deriveNonce("schedule " + body.date), cluster, now);
  }

  private CompletableFuture<DailySchedule.View> storeSetting(String value) {
    return ledger
        .execute(new Command.PutSetting(SETTING_KEY, value))
        .thenCompose(done -> ledger.read(this::getView));
  }
}
