package org.treeplan.node.ledgerapi;

import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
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
  CompletableFuture<DailySchedule.View> storeSchedule(DailySchedule schedule) {
    return StoredSettings.commitUpdate(ledger, state -> createUpdate(state, schedule))
        .thenCompose(
            done -> ledger.read(state -> createView(state, StoredSettings.findSchedule(state))));
  }

  CompletableFuture<DailySchedule.View> clearSchedule() {
    List<Command.PutSetting> removal = List.of(StoredSettings.encodeSchedule(null));
    return StoredSettings.commitUpdate(
            ledger, state -> new Command.Reconfigure(state.getRevision(), removal, List.of()))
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
      StoredSettings.commitUpdate(
              ledger,
              state ->
                  new Command.Reconfigure(
                      state.getRevision(),
                      List.of(),
                      findDueSchedule(state)
                          .map(schedule -> createNextRequest(state, schedule))
                          .stream()
                          .toList()))
          .join();
    }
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

  RunRequest createRequest(DailySchedule schedule, LocalDate date, DailyInputs inputs) {
    Instant now = clock.instant();
    DeliveryDay day = RunRequests.createDay(date, cluster);
    DailySchedule.Occurrence occurrence =
        schedule.createOccurrence(date.minusDays(1), cluster.timeZone());
    OpenRunBody body = schedule.createBody();
    if (body.slotCount == null || body.slotCount == day.getWallClockSlotCount()) {
      body.slotCount = day.getSlotCount();
      body.alignToDay(day);
    }
    body.applyOverrides(inputs);
    body.date = date;
    body.cutoff = occurrence.cutoff();
    Instant openAt = RunRequests.selectLater(now, occurrence.openAt().toInstant());
    // A run that opens late, after an outage, still lets homes join before round 0.
    body.startAt =
        RunRequests.selectLater(
                occurrence.startAt().toInstant(),
                JoinPeriod.computeJoinDeadline(now, body.cutoff.toInstant()))
            .atOffset(ZoneOffset.UTC);
    return RunRequests.createRequest(body, deriveNonce(date), cluster, openAt).withFixedStart();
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
        .forEach(date -> createRequest(schedule, date, new DailyInputs()));
    StoredSettings.streamInputDates(state)
        .filter(date -> !date.isBefore(nextDate))
        .forEach(
            date ->
                InputErrors.parseAt(
                    "with the inputs of " + date,
                    () -> {
                      DailyInputs inputs = StoredSettings.getInputs(state, date);
                      schedule.createBody().requireNamedCostChange(inputs);
                      return createRequest(schedule, date, inputs);
                    }));
    Command.PutSetting setting = StoredSettings.encodeSchedule(schedule);
    boolean changesOpenRun =
        !state.findSetting(setting.key()).equals(Optional.of(setting.value()))
            && findScheduledRun(state, nextDate)
                .filter(run -> run.phase() == RunPhase.JOINING)
                .isPresent();
    return new Command.Reconfigure(
        state.getRevision(),
        List.of(setting),
        changesOpenRun ? List.of(createNextRequest(state, schedule)) : List.of());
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
    return createRequest(schedule, date, StoredSettings.getInputs(state, date));
  }

  private DailySchedule.Occurrence findNextOccurrence(DailySchedule schedule) {
    return schedule.findNextOccurrence(clock.instant(), cluster.timeZone());
  }

  private static long deriveNonce(LocalDate date) {
    return RunRequests.deriveNonce("schedule " + date);
  }
}
