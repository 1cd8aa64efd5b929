package org.treeplan.node.ledgerapi;

import io.javalin.config.RoutesConfig;
import io.javalin.http.Context;
import java.time.Instant;
import java.time.InstantSource;
import java.time.LocalDate;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.treeplan.core.calendar.DeliveryDay;
import org.treeplan.core.calendar.Horizon;
import org.treeplan.core.cost.Weights;
import org.treeplan.node.config.ClusterConfig;
import org.treeplan.node.http.Requests;
import org.treeplan.protocol.ledger.Ledger;
import org.treeplan.protocol.ledger.LedgerState;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.registry.ApiCredential.Role;
import org.treeplan.protocol.run.Lookahead;
import org.treeplan.protocol.run.RunPhase;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.run.RunStatus;
import org.treeplan.protocol.runtime.RefusedException;
import org.treeplan.protocol.runtime.RefusedException.Reason;

/**
 * The routes of one date's inputs. One ledger entry stores a change and applies it to the date's
 * joining runs, so an accepted change cannot miss the start. See journal/0126-daily-inputs.md.
 */
record InputRoutes(
    Ledger ledger, RunScheduler scheduler, ClusterConfig cluster, InstantSource clock) {
  private static final String PATH = "/v1/inputs/{date}";

  void registerRoutes(RoutesConfig routes) {
    LedgerAccess access = new LedgerAccess(ledger);
    routes.get(
        PATH,
        context -> {
          LocalDate date = parseDate(context);
          Requests.sendJson(
              context,
              access.readState(
                  context, Role.READ_ONLY, state -> StoredSettings.getInputs(state, date)));
        });
    routes.patch(
        PATH,
        context ->
            Requests.sendJson(context, access.runAsOperator(context, () -> setInputs(context))));
    routes.delete(
        PATH,
        context ->
            Requests.sendJson(
                context,
                access.runAsOperator(context, () -> commitChange(context, this::createRemoval))));
  }

  private static LocalDate parseDate(Context context) {
    return Requests.parseDate("date", context.pathParam("date"));
  }

  private CompletableFuture<DailyInputs> setInputs(Context context) {
    DailyInputs change = Requests.readJson(context, DailyInputs.class);
    return commitChange(
        context,
        (state, date) -> RunRequests.refuseInvalid(() -> createUpdate(state, date, change)));
  }

  /** Returns the path's date, or refuses one whose inputs cannot be changed. */
  static LocalDate parseChangedDate(Context context, ClusterConfig cluster, InstantSource clock) {
    LocalDate date = parseDate(context);
    LocalDate today = LocalDate.ofInstant(clock.instant(), cluster.timeZone());
    if (date.isBefore(today) || date.isAfter(today.plusYears(1))) {
      throw new RefusedException(
          Reason.INVALID,
          "date is %s, expected %s to %s".formatted(date, today, today.plusYears(1)));
    }
    return date;
  }

  private CompletableFuture<DailyInputs> commitChange(
      Context context, BiFunction<LedgerState, LocalDate, Command.Reconfigure> createCommand) {
    LocalDate date = parseChangedDate(context, cluster, clock);
    return new WriteRequest(ledger, context)
        .commitSettings(state -> createCommand.apply(state, date))
        .thenCompose(done -> ledger.read(state -> StoredSettings.getInputs(state, date)));
  }

  private Command.Reconfigure createUpdate(LedgerState state, LocalDate date, DailyInputs change) {
    List<RunRequest> joining = listJoiningRuns(state, date);
    DailyInputs inputs = StoredSettings.getInputs(state, date);
    Optional<DailySchedule> schedule = scheduler.findSchedule(state, date);
    if (schedule.isPresent() || inputs.hasCost()) {
      DailyInputs inForce = schedule.map(DailySchedule::createBody).orElseGet(OpenRunBody::new);
      inForce.applyOverrides(inputs);
      inForce.requireNamedCostChange(change);
    }
    inputs.applyOverrides(change);
    schedule.ifPresentOrElse(
        daily -> scheduler.createRequest(state, daily, date, inputs),
        () -> validateInputs(date, inputs));
    LocalDate confirmedToday =
        LocalDate.ofInstant(
            Instant.ofEpochMilli(state.getConfirmedMillis(clock.millis())), cluster.timeZone());
    Stream<Command.PutSetting> expired =
        StoredSettings.streamInputDates(state)
            .filter(confirmedToday::isAfter)
            .map(past -> StoredSettings.encodeInputs(past, null));
    return new Command.Reconfigure(
        state.getRevision(),
        Stream.concat(expired, Stream.of(StoredSettings.encodeInputs(date, inputs))).toList(),
        joining.stream()
            .flatMap(
                request -> RunRequests.reviseRequest(request, change, clock.instant()).stream())
            .toList());
  }

  private void validateInputs(LocalDate date, DailyInputs inputs) {
    DeliveryDay day = RunRequests.createDay(date, cluster);
    Lookahead.cropToDay(
            Horizon.ofHours(day, Horizon.DEFAULT_LOOKAHEAD_HOURS),
            inputs.createObjective(Weights.NONE))
        .validate(day.getSlotCount());
  }

  private Command.Reconfigure createRemoval(LedgerState state, LocalDate date) {
    if (StoredSettings.streamInputDates(state).noneMatch(date::equals)) {
      return new Command.Reconfigure(state.getRevision(), List.of(), List.of());
    }
    // The scheduled run would otherwise inherit the cleared inputs from the date's result.
    Optional<DailyInputs> resets =
        scheduler
            .findSchedule(state, date)
            .filter(unused -> RunRequests.hasStartedRun(state, date))
            .flatMap(
                schedule ->
                    StoredSettings.getInputs(state, date).findResets(schedule.createBody()));
    return new Command.Reconfigure(
        state.getRevision(),
        List.of(StoredSettings.encodeInputs(date, resets.orElse(null))),
        listJoiningRuns(state, date).stream()
            .map(request -> revertToSchedule(state, request, resets.orElseGet(DailyInputs::new)))
            .toList());
  }

  private RunRequest revertToSchedule(LedgerState state, RunRequest request, DailyInputs resets) {
    LocalDate date = LocalDate.parse(request.date());
    return scheduler
        .findSchedule(state, date)
        .map(schedule -> scheduler.createRequest(state, schedule, date, resets))
        .filter(scheduled -> scheduled.nonce() == request.nonce())
        .orElseThrow(
            () ->
                new RefusedException(
                    Reason.CONFLICT,
                    "an open run for "
                        + date
                        + " has no schedule to revert to; set other inputs instead"));
  }

  /**
   * Refuses a date whose runs have all started, since no run would use the change. A conditional
   * run may be discarded, so it takes no inputs.
   */
  private List<RunRequest> listJoiningRuns(LedgerState state, LocalDate date) {
    List<RunStatus> runs =
        state.listRuns().stream()
            .filter(
                run ->
                    run.request().date().equals(date.toString())
                        && run.phase() != RunPhase.ABANDONED
                        && !(run.phase() == RunPhase.JOINING
                            && run.request().terms().isConditional()))
            .toList();
    List<RunRequest> joining =
        runs.stream()
            .filter(run -> run.phase() == RunPhase.JOINING)
            .map(RunStatus::request)
            .toList();
    boolean opensLater =
        scheduler.findSchedule(state, date).isPresent()
            && RunScheduler.findScheduledRun(state, date).isEmpty();
    if (RunRequests.hasStartedRun(state, date) && joining.isEmpty() && !opensLater) {
      throw new RefusedException(
          Reason.CONFLICT,
          "run %s has started, so its inputs are fixed; amend the day with %s"
              .formatted(
                  runs.get(runs.size() - 1).id(), Warning.formatRepeatCommand(date.toString())));
    }
    return joining;
  }
}
