package org.treeplan.node.hostapi;

import io.javalin.http.Context;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.treeplan.core.calendar.DeliveryDay;
import org.treeplan.node.config.AgentConfig;
import org.treeplan.node.http.Requests;
import org.treeplan.node.plans.FollowedPlan;
import org.treeplan.node.plans.Overlap;
import org.treeplan.node.plans.PlanVersion;
import org.treeplan.node.plans.Submission;
import org.treeplan.protocol.runtime.RefusedException;
import org.treeplan.protocol.runtime.RefusedException.Reason;

/**
 * Stores and returns an agent's candidate plans. A refused request leaves the earlier plans in
 * place.
 */
final class PlanRoutes {
  static final int MAX_BODY_BYTES = Requests.MAX_BODY_BYTES;

  /** Bounds the bodies whose parsed plans wait for the ledger or the disk. */
  private static final int MAX_PENDING_BYTES = MAX_BODY_BYTES;

  private final HomeSchedule schedule;
  private final PlanEditor editor;
  private final PlanWrites writes;
  private final SubmissionParser parser;
  private final Semaphore pendingBytes = new Semaphore(MAX_PENDING_BYTES);

  PlanRoutes(HomeSchedule schedule, PlanEditor editor, PlanWrites writes, SubmissionParser parser) {
    this.schedule = schedule;
    this.editor = editor;
    this.writes = writes;
    this.parser = parser;
  }

  void putPlans(Context context, AgentConfig agent) {
    long sequence = writes.admitRequest(context, agent);
    DeliveryDay day = schedule.parseDay(context.pathParam("date"));
    byte[] body = Requests.readBody(context, MAX_BODY_BYTES);
    int byteCount = body.length;
    boolean isForNextRun = QueryParameters.parseBoolean(context, "next_run");
    var options =
        new PlanEditor.Options(
            QueryParameters.parseChoice(context, "elapsed", List.of("ignore")).isPresent(),
            QueryParameters.parseChoice(context, "overlap", List.of("add", "replace"))
                .map(name -> Overlap.valueOf(name.toUpperCase(Locale.ROOT)))
                .orElse(Overlap.UNSTATED),
            QueryParameters.parseChoice(context, "night", List.of("served", "backup"))
                .map(name -> PlanEditor.IncludedNight.valueOf(name.toUpperCase(Locale.ROOT)))
                .orElse(PlanEditor.IncludedNight.UNSTATED),
            0,
            0,
            Optional.empty());
    FollowedPlan followed = schedule.findFollowedPlan(agent, day);
    boolean isRolling = options.ignoresElapsed() && options.overlap() == Overlap.REPLACE;
    Submission submission =
        parser.parseSubmission(
            context,
            body,
            isRolling ? followed.withRollingPlans(schedule.getNow()) : followed,
            agent.powerLimitWatts());
    context.future(
        () -> {
          if (!pendingBytes.tryAcquire(byteCount)) {
            return CompletableFuture.failedFuture(
                new RefusedException(
                    Reason.UNAVAILABLE,
                    "pending submissions exceed the limit of "
                        + MAX_PENDING_BYTES
                        + " bytes; retry"));
          }
          return submitPlans(context, agent, day, submission, options, isForNextRun, sequence)
              .whenComplete((unused, failure) -> pendingBytes.release(byteCount));
        });
  }

  void getPlans(Context context, AgentConfig agent) {
    DeliveryDay day = schedule.parseDay(context.pathParam("date"));
    editor.requireCurrentPlans(agent, day);
    PlanVersion latest =
        schedule
            .store()
            .findLatest(agent.number(), day.date().toString())
            .filter(version -> !version.isRestored())
            .orElseThrow(() -> refuseMissingPlans(agent, day));
    Requests.sendLargeJson(context, () -> PlanView.listPlans(latest.getSubmitted(), day));
  }

  static RefusedException refuseMissingPlans(AgentConfig agent, DeliveryDay day) {
    return new RefusedException(
        Reason.NOT_FOUND, "agent " + agent.id() + " has no plans for " + day.date());
  }

  /**
   * Stores the plans before it asks what the run does with them, so that no join can come between.
   */
  private CompletableFuture<?> submitPlans(
      Context context,
      AgentConfig agent,
      DeliveryDay day,
      Submission submission,
      PlanEditor.Options options,
      boolean isForNextRun,
      long sequence) {
    String date = day.date().toString();
    Executor executor = context.req().getAsyncContext()::start;
    CompletableFuture<Long> reservation =
        isForNextRun
            ? schedule
                .host()
                .findOpeningMillis(agent.number(), date)
                .orTimeout(PlanWrites.LEDGER_TIMEOUT_SECONDS, TimeUnit.SECONDS)
            : CompletableFuture.completedFuture(0L);
    return reservation
        .handleAsync(
            (openedAtMillis, failure) -> {
              // Without the ledger, any run that has opened by now may be the current one.
              long afterMillis =
                  failure == null ? openedAtMillis : editor.estimateOpeningMillis(day);
              return writes.storePlans(
                  agent,
                  day,
                  sequence,
                  Set.of(RequestOrder.Target.PLANS),
                  () ->
                      editor.submitPlans(
                          agent, day, submission, options.withReservation(afterMillis)));
            },
            executor)
        .thenCompose(
            stored ->
                writes.sendReceipt(
                    context, agent, day, stored, !reservation.isCompletedExceptionally()));
  }
}
