package org.treeplan.node.ledgerapi;

import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.treeplan.core.calendar.DeliveryDay;
import org.treeplan.node.config.ClusterConfig;
import org.treeplan.node.series.InputErrors;
import org.treeplan.protocol.ledger.Ledger;
import org.treeplan.protocol.ledger.LedgerState;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.run.JoinPeriod;
import org.treeplan.protocol.run.RunPhase;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.run.RunStatus;
import org.treeplan.protocol.run.RunTerms;
import org.treeplan.protocol.runtime.RefusedException;

/**
 * Stores the daily schedule in the ledger and opens its runs. It has no state of its own: a run's
 * nonce derives from its date, so restarts and competing leaders open each run exactly once.
 */
final class RunScheduler {
  private final Ledger ledger;
  private final ClusterConfig cluster;
  private final InstantSource clock;

  RunScheduler(Ledger ledger, ClusterConfig cluster, InstantSource clock) {
    this.ledger = ledger;
    this.cluster = cluster;
    this.clock = clock;
  }

  /** Stores a schedule that is valid on every day, and applies it to its run if that is joining. */
  CompletableFuture<DailySchedule.View> storeSchedule(DailySchedule schedule, WriteRequest write) {
    return write
        .commitSettings(state -> createUpdate(state, schedule))
        .thenCompose(
            done -> ledger.read(state -> createView(state, StoredSettings.findSchedule(state))));
  }

  CompletableFuture<DailySchedule.View> clearSchedule(WriteRequest write) {
    List<Command.PutSetting> removal = List.of(StoredSettings.encodeSchedule(null));
    return write
        .commitSettings(state -> new Command.Reconfigure(state.getRevision(), removal, List.of()))
        .thenCompose(done -> ledger.read(this::getView));
  }

  DailySchedule.View getView(LedgerState state) {
    return createView(state, findDueSchedule(state));
  }

  private DailySchedule.View createView(
      LedgerState state, Optional<DailySchedule> checkedSchedule) {
    Optional<DailySchedule> schedule = StoredSettings.findSchedule(state);
    return new DailySchedule.View(
        cluster.timeZone(),
        cluster.slotSeconds(),
        schedule.orElse(null),
        schedule.map(this::findNextOccurrence).orElse(null),
        checkedSchedule.flatMap(daily -> findProblem(state, daily)).orElse(null));
  }

  /** Opens the run that is due, if any, and blocks until the ledger has responded. */
  void openDueRun() {
    // The local check keeps an idle ledger's log empty.
    if (isOverdue(ledger.getLocalState())) {
      openRun(
          ledger,
          state -> findDueSchedule(state).map(schedule -> createNextRequest(state, schedule)));
    }
  }

  /**
   * Opens the run that {@code findRequest} derives from the latest state, if any, and blocks until
   * the ledger has responded. A change of that state before the commit repeats the derivation.
   */
  static void openRun(Ledger ledger, Function<LedgerState, Optional<RunRequest>> findRequest) {
    StoredSettings.commitUpdate(
            ledger,
            state ->
                new Command.Reconfigure(
                    state.getRevision(), List.of(), findRequest.apply(state).stream().toList()),
            command ->
                command.requests().isEmpty() ? CompletableFuture.allOf() : ledger.execute(command))
        .join();
  }

  /** Returns whether a run should be open by now but is not. */
  boolean isOverdue(LedgerState state) {
    return findDueSchedule(state).isPresent();
  }

  /** Returns the schedule, unless its cutoff for {@code date} has passed. */
  Optional<DailySchedule> findSchedule(LedgerState state, LocalDate date) {
    return StoredSettings.findSchedule(state)
        .filter(schedule -> !date.isBefore(findNextOccurrence(schedule).date()));
  }

  static Optional<RunStatus> findScheduledRun(LedgerState state, LocalDate date) {
    return RunRequests.findRun(state, deriveNonce(date));
  }

  /** If {@code date} has a result, the request takes from it what the schedule and inputs omit. */
  RunRequest createRequest(
      LedgerState state, DailySchedule schedule, LocalDate date, DailyInputs inputs) {
    return createRequest(
        state, schedule, schedule.createOccurrence(date.minusDays(1), cluster.timeZone()), inputs);
  }

  private RunRequest createRequest(
      LedgerState state,
      DailySchedule schedule,
      DailySchedule.Occurrence occurrence,
      DailyInputs inputs) {
    LocalDate date = occurrence.date();
    Instant now = clock.instant();
    DeliveryDay day = RunRequests.createDay(date, cluster);
    OpenRunBody body = schedule.createBody(day);
    body.applyOverrides(inputs);
    body.date = date;
    body.setImpliedCost();
    RunRequests.findAmendedRequest(state, body, cluster, now)
        .or(() -> RunRequests.findAbandonedRequest(state, body, cluster, now))
        .ifPresent(
            base -> {
              body.inheritSettings(base);
              Caps.liftConflictingLowerLimit(body, base);
            });
    body.cutoff = occurrence.cutoff();
    Instant openAt = RunRequests.selectLater(now, occurrence.openAt().toInstant());
    // A run that opens late, after an outage, still lets homes join before round 0.
    body.startAt =
        RunRequests.selectLater(
                occurrence.startAt().toInstant(),
                JoinPeriod.computeJoinDeadline(now, body.cutoff.toInstant()))
            .atOffset(ZoneOffset.UTC);
    RunRequest request =
        RunRequests.createRequest(
                state,
                body,
                deriveNonce(date),
                cluster,
                openAt,
                RunTerms.create(RunTerms.Condition.ALWAYS, RunTerms.SCHEDULE),
                Caps.Lifted.NONE)
            .withFixedStart();
    return schedule.gateClosure() == null && state.isAmendment(request)
        ? request
        : request.withGateClosure(occurrence.gateClosure().toInstant().toEpochMilli());
  }

  private Command.Reconfigure createUpdate(LedgerState state, DailySchedule schedule) {
    LocalDate nextDate = findNextOccurrence(schedule).date();
    // One of the next two days has 24 hours, and stands for all such days.
    nextDate
        .datesUntil(nextDate.plusYears(1))
        .filter(
            date ->
                date.isBefore(nextDate.plusDays(2))
                    || DeliveryDay.computeDaySeconds(date, cluster.timeZone())
                        != Duration.ofDays(1).toSeconds())
        .forEach(date -> createRequest(state, schedule, date, new DailyInputs()));
    StoredSettings.streamInputDates(state)
        .filter(date -> !date.isBefore(nextDate))
        .forEach(
            date ->
                InputErrors.parseAt(
                    "with the inputs of " + date,
                    () -> {
                      DailyInputs inputs = StoredSettings.getInputs(state, date);
                      // The operator can no longer name the cost of a date that has started.
                      if (!RunRequests.hasStartedRun(state, date)) {
                        schedule.createBody().requireNamedCostChange(inputs);
                      }
                      return createRequest(state, schedule, date, inputs);
                    }));
    Command.PutSetting setting = StoredSettings.encodeSchedule(schedule);
    boolean isUnchanged = state.findSetting(setting.key()).equals(Optional.of(setting.value()));
    return new Command.Reconfigure(
        state.getRevision(),
        List.of(setting),
        isUnchanged
            ? List.of()
            : state.listRuns().stream()
                .filter(run -> run.phase() == RunPhase.JOINING)
                .map(RunStatus::request)
                .filter(RunScheduler::isScheduled)
                .map(run -> applySchedule(state, schedule, run))
                .toList());
  }

  /**
   * Returns the replacement of the joining {@code run}, which keeps its times if the new cutoff has
   * passed.
   */
  private RunRequest applySchedule(LedgerState state, DailySchedule schedule, RunRequest run) {
    LocalDate date = LocalDate.parse(run.date());
    DailyInputs inputs = StoredSettings.getInputs(state, date);
    if (!date.isBefore(findNextOccurrence(schedule).date())) {
      return createRequest(state, schedule, date, inputs);
    }
    var occurrence =
        new DailySchedule.Occurrence(
            date,
            clock.instant().atOffset(ZoneOffset.UTC),
            Instant.ofEpochMilli(run.startAtMillis()).atOffset(ZoneOffset.UTC),
            Instant.ofEpochMilli(run.gateClosureMillis()).atOffset(ZoneOffset.UTC),
            Instant.ofEpochMilli(run.cutoffMillis()).atOffset(ZoneOffset.UTC));
    return createRequest(state, schedule, occurrence, inputs);
  }

  private Optional<String> findProblem(LedgerState state, DailySchedule schedule) {
    try {
      if (findScheduledRun(state, findNextOccurrence(schedule).date()).isEmpty()) {
        state.validateRun(createNextRequest(state, schedule), clock.millis());
      }
      return Optional.empty();
    } catch (RefusedException e) {
      return Optional.of(e.getMessage());
    }
  }

  private Optional<DailySchedule> findDueSchedule(LedgerState state) {
    return StoredSettings.findSchedule(state)
        .filter(
            schedule -> {
              DailySchedule.Occurrence next = findNextOccurrence(schedule);
              return !clock.instant().isBefore(next.openAt().toInstant())
                  && findScheduledRun(state, next.date()).isEmpty();
            });
  }

  private RunRequest createNextRequest(LedgerState state, DailySchedule schedule) {
    LocalDate date = findNextOccurrence(schedule).date();
    return createRequest(state, schedule, date, StoredSettings.getInputs(state, date));
  }

  private DailySchedule.Occurrence findNextOccurrence(DailySchedule schedule) {
    return schedule.findNextOccurrence(clock.instant(), cluster.timeZone());
  }

  static boolean isScheduled(RunRequest request) {
    return request.nonce() == deriveNonce(LocalDate.parse(request.date()));
  }

  private static long deriveNonce(LocalDate date) {
    return RunRequests.deriveNonce("schedule " + date);
  }
}
