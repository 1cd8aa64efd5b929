package org.treeplan.node.ledgerapi;

import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneId;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.treeplan.protocol.ledger.Ledger;
import org.treeplan.protocol.ledger.LedgerState;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.run.RunPhase;
import org.treeplan.protocol.run.RunStatus;

/**
 * Opens the delivery runs of a ledger that has a daily schedule: on the morning after each delivery
 * day, and again for late readings. It has no state of its own, so a new leader or the end of an
 * outage opens each due run once.
 */
record DeliveryScheduler(Ledger ledger, ZoneId timeZone, InstantSource clock) {
  private static final Logger LOG = LoggerFactory.getLogger(DeliveryScheduler.class);

  /** Precedes the default schedule, and follows the cutoff of a rolling amendment. */
  private static final LocalTime COLLECTION_TIME = LocalTime.of(6, 11);

  /**
   * The days after a delivery day on which its readings are collected. After the last, the ledger
   * soon forgets the date's seen totals, and no reading counts as novel.
   */
  private static final List<Integer> COLLECTION_DAYS = List.of(1, 2, 7);

  private static final Duration WINDOW = Duration.ofMinutes(5);

  /** A run that becomes final later than this after its cutoff was interrupted by an outage. */
  private static final Duration MAX_FINALIZATION_DELAY = Duration.ofMinutes(1);

  static Command.OpenDelivery createCommand(long nonce, LocalDate date, Instant now) {
    return new Command.OpenDelivery(nonce, date.toString(), now.plus(WINDOW).toEpochMilli());
  }

  /** Opens the run that is due, if any, and blocks until the ledger has responded. */
  void openDueRun() {
    // The local check keeps an idle ledger's log empty.
    findDueCommand(ledger.getLocalState(), clock.instant())
        .ifPresent(
            command ->
                ledger
                    .execute(command)
                    .thenRun(() -> LOG.info("Collecting the meter readings of {}", command.date()))
                    .exceptionally(
                        failure -> {
                          LOG.warn(
                              "Cannot collect the readings of {}: {}",
                              command.date(),
                              failure.getMessage());
                          return null;
                        })
                    .join());
  }

  /** A delivery run yields to every run that is about to poll the homes, or is polling them. */
  Optional<Command.OpenDelivery> findDueCommand(LedgerState state, Instant now) {
    long endMillis = now.plus(WINDOW).toEpochMilli();
    if (StoredSettings.findSchedule(state).isEmpty()
        || state.listUnfinishedSpecs().stream()
            .anyMatch(spec -> spec.getStartAtMillis() < endMillis)) {
      return Optional.empty();
    }
    LocalDate today = LocalDate.ofInstant(now, timeZone);
    List<String> dates =
        IntStream.rangeClosed(1, Collections.max(COLLECTION_DAYS))
            .mapToObj(age -> today.minusDays(age).toString())
            .toList();
    return state.listResults(dates).stream()
        .flatMap(result -> findDueCommand(state, result, now).stream())
        .filter(command -> state.canOpenDelivery(command, now.toEpochMilli()))
        .findFirst();
  }

  private static boolean isCompleted(RunStatus run) {
    return run.phase() == RunPhase.FINAL
        && run.finalizedAtMillis()
            <= run.request().cutoffMillis() + MAX_FINALIZATION_DELAY.toMillis();
  }

  private Optional<Command.OpenDelivery> findDueCommand(
      LedgerState state, RunStatus result, Instant now) {
    LocalDate date = LocalDate.parse(result.request().date());
    List<RunStatus> runs = DeliveryView.listRuns(state, result);
    return COLLECTION_DAYS.stream()
        .map(days -> date.plusDays(days).atTime(COLLECTION_TIME).atZone(timeZone).toInstant())
        .filter(time -> !time.isAfter(now))
        .max(Comparator.naturalOrder())
        .filter(
            time ->
                runs.stream()
                    .noneMatch(
                        run ->
                            isCompleted(run)
                                && run.request().cutoffMillis()
                                    >= time.plus(WINDOW).toEpochMilli()))
        .map(
            time ->
                createCommand(
                    RunRequests.deriveNonce(
                        "delivery "
                            + result.id()
                            + " "
                            + runs.stream().mapToInt(RunStatus::number).max().orElse(0)),
                    date,
                    now));
  }
}
