package org.treeplan.node.ledgerapi;

import java.nio.charset.StandardCharsets;
import java.time.LocalDate;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.treeplan.node.http.Json;
import org.treeplan.protocol.ledger.Ledger;
import org.treeplan.protocol.ledger.LedgerState;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.runtime.RefusedException;
import org.treeplan.protocol.timing.Timeouts;

/** The schedule and the inputs of each date in the ledger. Keys hold the version of the JSON. */
final class StoredSettings {
  private static final String SCHEDULE_KEY = "schedule.v1";
  private static final String INPUTS_PREFIX = "inputs.v1.";
  private static final Executor DELAYED_EXECUTOR =
      CompletableFuture.delayedExecutor(100, TimeUnit.MILLISECONDS);

  private StoredSettings() {}

  static Optional<DailySchedule> findSchedule(LedgerState state) {
    return findValue(state, SCHEDULE_KEY, DailySchedule.class);
  }

  static DailyInputs getInputs(LedgerState state, LocalDate date) {
    return findValue(state, INPUTS_PREFIX + date, DailyInputs.class).orElseGet(DailyInputs::new);
  }

  static Stream<LocalDate> streamInputDates(LedgerState state) {
    return state.listSettingKeys().stream()
        .filter(key -> key.startsWith(INPUTS_PREFIX))
        .map(key -> LocalDate.parse(key.substring(INPUTS_PREFIX.length())));
  }

  static Command.PutSetting encodeSchedule(@Nullable DailySchedule schedule) {
    return new Command.PutSetting(SCHEDULE_KEY, schedule == null ? "" : Json.format(schedule));
  }

  static Command.PutSetting encodeInputs(LocalDate date, @Nullable DailyInputs inputs) {
    return new Command.PutSetting(INPUTS_PREFIX + date, inputs == null ? "" : Json.format(inputs));
  }

  /**
   * Derives a command from the latest state and commits it; repeats if the state has changed. A run
   * that the command would open again may first commit a deposited round.
   */
  static CompletableFuture<Void> commitUpdate(
      Ledger ledger,
      Function<LedgerState, Command.Reconfigure> createCommand,
      Function<Command.Reconfigure, CompletableFuture<?>> executeCommand) {
    return ledger
        .read(state -> createCommand.apply(state).withRunRevision(state.getRunRevision()))
        .thenCompose(
            command ->
                executeCommand
                    .apply(command)
                    .thenAccept(reply -> {})
                    .exceptionallyCompose(
                        failure ->
                            isStale(ledger, command, failure)
                                .thenCompose(
                                    stale ->
                                        stale
                                            ? commitUpdate(ledger, createCommand, executeCommand)
                                            : CompletableFuture.failedFuture(failure))));
  }

  private static CompletableFuture<Boolean> isStale(
      Ledger ledger, Command.Reconfigure command, Throwable failure) {
    return RefusedException.Reason.CONFLICT.isCauseOf(failure)
        ? awaitChange(ledger, command, System.nanoTime() + Timeouts.MAX_LATENCY_NANOS)
        : CompletableFuture.completedFuture(false);
  }

  /** Returns whether {@code command} is stale, once no deposit blocks it or at the deadline. */
  private static CompletableFuture<Boolean> awaitChange(
      Ledger ledger, Command.Reconfigure command, long deadlineNanos) {
    return ledger
        .read(state -> state.isBlockedByDeposit(command))
        .thenCompose(
            isBlocked ->
                isBlocked && System.nanoTime() - deadlineNanos < 0
                    ? CompletableFuture.runAsync(() -> {}, DELAYED_EXECUTOR)
                        .thenCompose(unused -> awaitChange(ledger, command, deadlineNanos))
                    : ledger.read(state -> !state.isCurrent(command)));
  }

  private static <T> Optional<T> findValue(LedgerState state, String key, Class<T> type) {
    return state
        .findSetting(key)
        .map(json -> Json.parse(json.getBytes(StandardCharsets.UTF_8), type));
  }
}
