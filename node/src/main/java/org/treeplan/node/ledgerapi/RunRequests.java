package org.treeplan.node.ledgerapi;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.treeplan.core.calendar.DeliveryDay;
import org.treeplan.core.calendar.Horizon;
import org.treeplan.core.calendar.StandardProfile;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.optimize.SearchSettings;
import org.treeplan.core.validation.Arguments;
import org.treeplan.node.config.ClusterConfig;
import org.treeplan.node.http.Json;
import org.treeplan.protocol.ledger.LedgerState;
import org.treeplan.protocol.privacy.RosterPolicy;
import org.treeplan.protocol.registry.Registry;
import org.treeplan.protocol.run.Amendment;
import org.treeplan.protocol.run.JoinPeriod;
import org.treeplan.protocol.run.RunPhase;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.run.RunStatus;
import org.treeplan.protocol.run.RunTerms;
import org.treeplan.protocol.runtime.RefusedException;
import org.treeplan.protocol.runtime.RefusedException.Reason;
import org.treeplan.protocol.topology.RosterIndex;

/** Validates an {@link OpenRunBody} and completes it with the calendar and the defaults. */
final class RunRequests {
  private static final long OPTIMIZATION_WINDOW_MILLIS = Duration.ofMinutes(30).toMillis();
  private static final long MAX_DEFAULT_GATE_DELAY_MILLIS = Duration.ofMinutes(2).toMillis();
  private static final int SECONDS_PER_DAY = 86_400;

  /** A mistyped cutoff would otherwise hold one of the ledger's few unfinished runs for years. */
  private static final Duration MAX_RUN_DURATION = Duration.ofDays(31);

  private RunRequests() {}

  static long deriveNonce(String idempotencyKey) {
    return UUID.nameUUIDFromBytes(idempotencyKey.getBytes(StandardCharsets.UTF_8))
        .getLeastSignificantBits();
  }

  /** Throws an {@code INVALID} refusal that names the field of {@code body} that is wrong. */
  static RunRequest createRequest(
      LedgerState state,
      OpenRunBody body,
      long nonce,
      ClusterConfig cluster,
      Instant now,
      RunTerms terms,
      Caps.Lifted lifted) {
    RunRequest converted = refuseInvalid(() -> convertBody(body, nonce, cluster, now));
    RunRequest request =
        Caps.inheritCaps(state, freezeEnrolledHomes(state, converted).withTerms(terms), lifted);
    if (body.gateClosure != null) {
      return request.withGateClosure(body.gateClosure.toInstant().toEpochMilli());
    }
    long windowMillis = request.cutoffMillis() - request.startAtMillis();
    return request.finalizeWhenConverged() || state.isAmendment(request)
        ? request.withGateClosure(request.startAtMillis())
        : request.withGateDelay(Math.min(windowMillis / 2, MAX_DEFAULT_GATE_DELAY_MILLIS));
  }

  /** A fresh run of stand-ins may plan elapsed slots, but enrolled homes have followed theirs. */
  private static RunRequest freezeEnrolledHomes(LedgerState state, RunRequest request) {
    long frozenCount = countFrozenSlots(request, 0);
    if (request.amendment().isPresent() || frozenCount == 0) {
      return request;
    }
    RosterIndex roster = state.createRosterIndex(state.readRegistry(Registry::createRoster));
    if (!new RosterPolicy(roster, request.tree()).includesEnrolledHomes()) {
      return request;
    }
    Reason.CONFLICT.require(
        frozenCount < request.getSlotCount(),
        "every slot of %s begins before cutoff %s, and no run changes the elapsed slots of enrolled homes",
        request.date(),
        Instant.ofEpochMilli(request.cutoffMillis()));
    return request.withFrozenSlotCount((int) frozenCount);
  }

  /** Returns {@code request} with other inputs, or empty if {@code change} changes nothing. */
  static Optional<RunRequest> reviseRequest(RunRequest request, DailyInputs change, Instant now) {
    Objective previous = request.withLookaheadIncluded(true).search().objective();
    DailyInputs inputs = DailyInputs.of(previous);
    inputs.requireNamedCostChange(change);
    inputs.applyOverrides(change);
    Objective objective =
        inputs.createObjective(previous.weights()).withFrozenSlotCount(previous.frozenSlotCount());

    RunRequest revised =
        Caps.applyTotalCaps(JoinPeriod.prepareReopening(request, now).withObjective(objective));
    DailyInputs revisedInputs =
        DailyInputs.of(revised.withLookaheadIncluded(true).search().objective());
    return Json.format(revisedInputs).equals(Json.format(DailyInputs.of(previous)))
        ? Optional.empty()
        : Optional.of(revised);
  }

  /** Returns the result that {@code body} amends, if a run can inherit its settings. */
  static Optional<RunRequest> findAmendedRequest(
      LedgerState state, OpenRunBody body, ClusterConfig cluster, Instant now) {
    if (body.date == null || isFresh(body, cluster, now)) {
      return Optional.empty();
    }
    return findCompatibleRequest(
        state.listResults(List.of(body.date.toString())).stream(), body, cluster);
  }

  /** Returns the result that a restore hides, or the abandoned amendment of that result. */
  static Optional<RunRequest> findAbandonedRequest(
      LedgerState state, OpenRunBody body, ClusterConfig cluster, Instant now) {
    if (body.date == null || isFresh(body, cluster, now)) {
      return Optional.empty();
    }
    String date = body.date.toString();
    Optional<RunStatus> abandoned =
        state.listRuns(date).stream()
            .filter(
                run ->
                    run.phase() == RunPhase.FINAL
                        || (run.request().findBase().isPresent()
                            && !run.request().terms().isConditional()))
            .reduce((older, newer) -> newer)
            .filter(unused -> state.listResults(List.of(date)).isEmpty());
    return findCompatibleRequest(abandoned.stream(), body, cluster)
        .filter(body::acceptsLookaheadOf);
  }

  /** Returns whether {@code inputs} differ from those of every run of {@code date}. */
  static boolean areInputsUnused(
      LedgerState state, LocalDate date, DailyInputs inputs, Instant now) {
    return state.listRuns(date.toString()).stream()
        .filter(run -> run.phase() == RunPhase.FINAL || !run.request().terms().isConditional())
        .noneMatch(run -> hasInputs(run.request(), inputs, now));
  }

  private static boolean hasInputs(RunRequest request, DailyInputs inputs, Instant now) {
    try {
      return reviseRequest(request, inputs, now).isEmpty();
    } catch (IllegalArgumentException | RefusedException e) {
      // The inputs are for another cost or other slots.
      return false;
    }
  }

  private static Optional<RunRequest> findCompatibleRequest(
      Stream<RunStatus> runs, OpenRunBody body, ClusterConfig cluster) {
    return runs.map(RunStatus::request)
        .filter(base -> !base.search().isClassic())
        .filter(
            base ->
                base.getDaySlotCount()
                    == countSlots(body, createDay(LocalDate.parse(base.date()), cluster)))
        .findAny();
  }

  /**
   * Returns {@code body} completed from {@code schedule}, unless it is fresh or has other slots.
   */
  static OpenRunBody applySchedule(
      OpenRunBody body, DailySchedule schedule, ClusterConfig cluster, Instant now) {
    DeliveryDay day = createDay(Objects.requireNonNull(body.date), cluster);
    OpenRunBody scheduled = schedule.createBody(day);
    if (isFresh(body, cluster, now) || countSlots(body, day) != countSlots(scheduled, day)) {
      return body;
    }
    scheduled.applyOverrides(body);
    ObjectNode fields = Json.MAPPER.valueToTree(scheduled);
    fields.setAll(Json.MAPPER.<ObjectNode>valueToTree(body));
    return Json.MAPPER.convertValue(fields, OpenRunBody.class);
  }

  /** A run that a restore has abandoned hides the earlier result, so the next is a first run. */
  static boolean hasStartedRun(LedgerState state, LocalDate date) {
    return state.listRuns(date.toString()).stream()
            .anyMatch(run -> run.phase() == RunPhase.OPTIMIZING)
        || !state.listResults(List.of(date.toString())).isEmpty();
  }

  /** Returns the run that the request with {@code nonce} has opened. */
  static Optional<RunStatus> findRun(LedgerState state, long nonce) {
    return state.listRuns().stream()
        .filter(run -> run.request().nonce() == nonce)
        .filter(run -> run.phase() != RunPhase.ABANDONED || state.isCancelled(run.id()))
        .findAny();
  }

  static DeliveryDay createDay(LocalDate date, ClusterConfig cluster) {
    Reason.INVALID.require(
        date.getYear() >= 1970 && date.getYear() <= 9999,
        "date is %s, expected a year from 1970 to 9999",
        date);
    return refuseInvalid(() -> new DeliveryDay(date, cluster.timeZone(), cluster.slotSeconds()));
  }

  /**
   * Converts an {@link IllegalArgumentException} of {@code action} to an {@code INVALID} refusal.
   */
  static <T> T refuseInvalid(Supplier<T> action) {
    try {
      return action.get();
    } catch (IllegalArgumentException e) {
      throw new RefusedException(Reason.INVALID, String.valueOf(e.getMessage()));
    }
  }

  private static RunRequest convertBody(
      OpenRunBody body, long nonce, ClusterConfig cluster, Instant now) {
    if (body.date == null || body.cutoff == null) {
      throw new IllegalArgumentException(
          (body.date == null ? "date" : "cutoff") + ": required field is missing");
    }
    Instant cutoff = body.cutoff.toInstant();
    if (cutoff.isBefore(Instant.EPOCH) || cutoff.isAfter(now.plus(MAX_RUN_DURATION))) {
      throw new IllegalArgumentException(
          "cutoff is "
              + body.cutoff
              + ", expected an instant in the next "
              + MAX_RUN_DURATION.toDays()
              + " days");
    }
    DeliveryDay day = createDay(body.date, cluster);
    int slotCount = countSlots(body, day);
    boolean followsCalendar = slotCount == day.getSlotCount();
    SearchSettings search = body.createSearchSettings();
    if (!followsCalendar) {
      search.objective().validate(slotCount);
      if (Objects.requireNonNullElse(body.lookaheadHours, 0) != 0) {
        throw new IllegalArgumentException(
            "lookahead_hours requires the calendar's slots, but slot_count is " + slotCount);
      }
    }
    Horizon horizon =
        Horizon.ofHours(
            day, Objects.requireNonNullElse(body.lookaheadHours, Horizon.DEFAULT_LOOKAHEAD_HOURS));
    RunRequest request =
        new RunRequest(
            nonce,
            body.date.toString(),
            cluster.timeZone().getId(),
            day.getStart().toEpochMilli(),
            followsCalendar ? day.slotSeconds() : SECONDS_PER_DAY / slotCount,
            followsCalendar
                ? StandardProfile.createShape(day)
                : StandardProfile.createShape(slotCount),
            selectStartAt(body, now, cutoff).toEpochMilli(),
            cutoff.toEpochMilli(),
            body.finalize == OpenRunBody.Finalization.CONVERGED,
            body.createTreeSettings(ThreadLocalRandom.current().nextInt(Integer.MAX_VALUE)),
            search);
    return applyAmendment(
        body,
        isFresh(body, cluster, now),
        followsCalendar
            ? request.withLookahead(horizon.lookaheadSlotCount(), search.objective())
            : request);
  }

  private static int countSlots(OpenRunBody body, DeliveryDay day) {
    return Objects.requireNonNullElse(body.slotCount, day.getSlotCount());
  }

  /** No home follows a day that has ended, or the result of a classic run. */
  private static boolean isFresh(OpenRunBody body, ClusterConfig cluster, Instant now) {
    return Boolean.TRUE.equals(body.fresh)
        || Boolean.TRUE.equals(body.classic)
        || Objects.requireNonNull(body.date).isBefore(LocalDate.ofInstant(now, cluster.timeZone()));
  }

  private static RunRequest applyAmendment(OpenRunBody body, boolean isFresh, RunRequest request) {
    int leadMinutes =
        Objects.requireNonNullElse(body.leadMinutes, OpenRunBody.DEFAULT_LEAD_MINUTES);
    Arguments.requireRange("lead_minutes", leadMinutes, 0, SECONDS_PER_DAY / 60);
    if (isFresh) {
      return request;
    }
    long frozenCount = countFrozenSlots(request, leadMinutes);
    if (frozenCount >= request.getSlotCount()) {
      throw new IllegalArgumentException(
          "every slot of %s begins before cutoff %s plus lead_minutes %s; set an earlier cutoff, or fresh to plan the elapsed slots of stand-ins"
              .formatted(
                  request.date(), Instant.ofEpochMilli(request.cutoffMillis()), leadMinutes));
    }
    return request.withAmendment(Amendment.REQUESTED).withFrozenSlotCount((int) frozenCount);
  }

  /** Homes follow their earlier instruction until the run is final, which may be at its cutoff. */
  private static long countFrozenSlots(RunRequest request, int leadMinutes) {
    long frozenMillis =
        request.cutoffMillis()
            + Duration.ofMinutes(leadMinutes).toMillis()
            - request.dayStartMillis();
    return Math.max(0, -Math.floorDiv(-frozenMillis, 1000L * request.slotSeconds()));
  }

  private static Instant selectStartAt(OpenRunBody body, Instant now, Instant cutoff) {
    Instant gate = body.gateClosure == null ? null : body.gateClosure.toInstant();
    if (gate != null && !gate.isBefore(cutoff)) {
      throw new IllegalArgumentException(
          "gate_closure " + body.gateClosure + " is not before cutoff " + body.cutoff);
    }
    if (body.startAt != null) {
      if (!body.startAt.toInstant().isBefore(cutoff)) {
        throw new IllegalArgumentException(
            "start_at " + body.startAt + " is not before cutoff " + body.cutoff);
      }
      if (gate != null && gate.isBefore(body.startAt.toInstant())) {
        throw new IllegalArgumentException(
            "gate_closure " + body.gateClosure + " is before start_at " + body.startAt);
      }
      return selectLater(now, body.startAt.toInstant());
    }
    Instant joinDeadline = JoinPeriod.computeJoinDeadline(now, cutoff);
    Instant windowStart = cutoff.minusMillis(OPTIMIZATION_WINDOW_MILLIS);
    // A gate that is not after the start would close as soon as all homes have plans.
    boolean startsAtOnce =
        body.finalize == OpenRunBody.Finalization.CONVERGED
            || (gate != null && !gate.isAfter(windowStart));
    return startsAtOnce ? joinDeadline : selectLater(joinDeadline, windowStart);
  }

  static Instant selectLater(Instant first, Instant second) {
    return first.isAfter(second) ? first : second;
  }
}
