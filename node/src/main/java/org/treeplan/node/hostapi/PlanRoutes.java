package org.treeplan.node.hostapi;

import io.github.bucket4j.Bucket;
import io.javalin.http.Context;
import io.javalin.http.Header;
import io.javalin.http.HttpResponseException;
import io.javalin.http.HttpStatus;
import io.javalin.http.TooManyRequestsResponse;
import java.io.IOException;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.LocalDate;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.treeplan.core.calendar.DeliveryDay;
import org.treeplan.core.calendar.Horizon;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.node.config.AgentConfig;
import org.treeplan.node.config.ClusterConfig;
import org.treeplan.node.http.Requests;
import org.treeplan.node.plans.CsvPlans;
import org.treeplan.node.plans.FollowedPlan;
import org.treeplan.node.plans.JsonPlans;
import org.treeplan.node.plans.PlanStore;
import org.treeplan.node.plans.Submission;
import org.treeplan.node.series.InputErrors;
import org.treeplan.protocol.host.Admission;
import org.treeplan.protocol.host.HostQueries;
import org.treeplan.protocol.runtime.RefusedException;
import org.treeplan.protocol.runtime.RefusedException.Reason;

/**
 * Stores and returns an agent's candidate plans. A refused request leaves the earlier plans in
 * place.
 */
final class PlanRoutes {
  static final int MAX_BODY_BYTES = Requests.MAX_BODY_BYTES;

  /** An agent may send this many submissions at once, and one per second after that. */
  static final int SUBMISSION_BURST = 300;

  /** Keeps opt-outs without plans from exhausting the plan store's limit on dates. */
  private static final int MAX_OPT_OUT_DAYS_AHEAD = 60;

  /** Bounds the bodies whose parsed plans wait for the ledger or the disk. */
  private static final int MAX_PENDING_BYTES = MAX_BODY_BYTES;

  /** A submission needs only the disk, so a busy ledger must not make its client time out. */
  private static final int LEDGER_TIMEOUT_SECONDS = 10;

  private static final List<String> CSV_PARAMETERS =
      List.of("unit", "time_zone", "decimal", "next_run");

  private static final Logger LOG = LoggerFactory.getLogger(PlanRoutes.class);

  /**
   * {@code nextRunOnly}: the date's newest run will not count the plans; null while that is
   * undecided or unknown.
   */
  record Receipt(
      String agentId,
      LocalDate date,
      int planCount,
      int slotCount,
      int defaultIndex,
      String admission,
      @Nullable Boolean nextRunOnly,
      boolean optedOut) {}

  /** {@code optedOut}: later submissions for the date are reduced to their default plan. */
  record OptOutState(String agentId, LocalDate date, boolean optedOut) {}

  private interface PlanWriter<T> {
    T writePlans() throws IOException;
  }

  private final ClusterConfig cluster;
  private final HostQueries host;
  private final PlanStore store;
  private final FixedSlots fixedSlots;
  private final Map<Integer, Bucket> rateLimits = new ConcurrentHashMap<>();

  private final Semaphore pendingBytes = new Semaphore(MAX_PENDING_BYTES);

  PlanRoutes(ClusterConfig cluster, HostQueries host, PlanStore store, FixedSlots fixedSlots) {
    this.cluster = cluster;
    this.host = host;
    this.store = store;
    this.fixedSlots = fixedSlots;
  }

  void putPlans(Context context, AgentConfig agent) {
    checkRate(context, agent);
    DeliveryDay day = parseDay(cluster, context.pathParam("date"));
    byte[] body = Requests.readBody(context, MAX_BODY_BYTES);
    int byteCount = body.length;
    Submission submission =
        fixedSlots.readSubmission(
            agent,
            day,
            followed -> parseSubmission(context, body, followed, agent.powerLimitWatts()));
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
          return submitPlans(context, agent, day, submission)
              .whenComplete((unused, failure) -> pendingBytes.release(byteCount));
        });
  }

  void getPlans(Context context, AgentConfig agent) {
    DeliveryDay day = parseDay(cluster, context.pathParam("date"));
    context.json(PlanView.listPlans(getLatestSubmission(agent, day), day));
  }

  void getOptOut(Context context, AgentConfig agent) {
    LocalDate date = parseDay(cluster, context.pathParam("date")).date();
    context.json(
        new OptOutState(
            agent.id(), date, store.hasPersistentOptOut(agent.number(), date.toString())));
  }

  void setOptOut(Context context, AgentConfig agent, boolean isOptedOut, LocalDate today) {
    checkRate(context, agent);
    DeliveryDay day = parseDay(cluster, context.pathParam("date"));
    String date = day.date().toString();
    LocalDate lastDate = today.plusDays(MAX_OPT_OUT_DAYS_AHEAD);
    if (isOptedOut
        && (day.date().isBefore(today) || day.date().isAfter(lastDate))
        && store.findLatestSubmission(agent.number(), date).isEmpty()) {
      throw new RefusedException(
          Reason.INVALID,
          "date is %s, expected %s to %s for an opt-out without plans"
              .formatted(date, today, lastDate));
    }
    storePlans(
            agent,
            date,
            () -> store.setOptOut(agent.number(), date, isOptedOut, createRestriction(agent, day)))
        .ifPresentOrElse(
            stored -> context.future(() -> sendReceipt(context, agent, day, stored, true)),
            () -> getOptOut(context, agent));
  }

  private UnaryOperator<Submission> createRestriction(AgentConfig agent, DeliveryDay day) {
    return latest -> fixedSlots.findFollowedPlan(agent, day).restrictPlans(latest);
  }

  /** Opts out until the agent's next submission. */
  void deletePlans(Context context, AgentConfig agent) {
    checkRate(context, agent);
    DeliveryDay day = parseDay(cluster, context.pathParam("date"));
    String date = day.date().toString();
    Submission stored =
        storePlans(
            agent,
            date,
            () ->
                store
                    .revisePlans(
                        agent.number(),
                        date,
                        latest ->
                            createRestriction(agent, day)
                                .apply(
                                    latest.optOut().isPresent()
                                        ? latest
                                        : latest.withOptOut(false)))
                    .orElseThrow(() -> refuseMissingPlans(agent, day)));
    context.future(() -> sendReceipt(context, agent, day, stored, true));
  }

  private Submission getLatestSubmission(AgentConfig agent, DeliveryDay day) {
    return store
        .findLatestSubmission(agent.number(), day.date().toString())
        .orElseThrow(() -> refuseMissingPlans(agent, day));
  }

  static RefusedException refuseMissingPlans(AgentConfig agent, DeliveryDay day) {
    return new RefusedException(
        Reason.NOT_FOUND, "agent " + agent.id() + " has no plans for " + day.date());
  }

  /**
   * Stores the plans before it asks what the run does with them, so that no join can come between.
   */
  private CompletableFuture<?> submitPlans(
      Context context, AgentConfig agent, DeliveryDay day, Submission submission) {
    String date = day.date().toString();
    Executor executor = context.req().getAsyncContext()::start;
    CompletableFuture<Long> reservation =
        "true".equals(context.queryParam("next_run"))
            ? host.findOpeningMillis(agent.number(), date)
                .orTimeout(LEDGER_TIMEOUT_SECONDS, TimeUnit.SECONDS)
            : CompletableFuture.completedFuture(0L);
    return reservation
        .handleAsync(
            (openedAtMillis, failure) -> {
              // Without the ledger, any run that has opened by now may be the current one.
              long afterMillis =
                  failure == null
                      ? openedAtMillis
                      : host.getLedgerTimeMillis().orElseGet(System::currentTimeMillis);
              return storePlans(
                  agent,
                  date,
                  () ->
                      store.submitPlans(
                          agent.number(), date, submission.withReservation(afterMillis)));
            },
            executor)
        .thenCompose(
            stored ->
                sendReceipt(context, agent, day, stored, !reservation.isCompletedExceptionally()));
  }

  private CompletableFuture<Void> sendReceipt(
      Context context,
      AgentConfig agent,
      DeliveryDay day,
      Submission stored,
      boolean queriesLedger) {
    PlanSet plans = stored.plans();
    CompletableFuture<Admission> query =
        queriesLedger
            ? host.checkAdmission(agent.number(), day.date().toString(), plans)
                .completeOnTimeout(Admission.UNKNOWN, LEDGER_TIMEOUT_SECONDS, TimeUnit.SECONDS)
            : CompletableFuture.completedFuture(Admission.UNKNOWN);
    return query.thenAcceptAsync(
        admission ->
            context.json(
                new Receipt(
                    agent.id(),
                    day.date(),
                    plans.getPlanCount(),
                    plans.getSlotCount(),
                    plans.getDefaultIndex(),
                    admission.name().toLowerCase(Locale.ROOT),
                    switch (admission) {
                      case AT_START, COUNTED -> false;
                      case NEXT_RUN -> true;
                      case IF_COST_ALLOWS, UNKNOWN -> null;
                    },
                    stored.optOut().isPresent())),
        context.req().getAsyncContext()::start);
  }

  private <T> T storePlans(AgentConfig agent, String date, PlanWriter<T> writer) {
    try {
      T stored = writer.writePlans();
      host.notifyPlans(agent.number(), date);
      return stored;
    } catch (IOException e) {
      LOG.error(
          "Cannot store plans for {}; check the data directory's disk: {}", date, e.toString());
      throw new HttpResponseException(
          HttpStatus.INSUFFICIENT_STORAGE.getCode(),
          "the plans could not be synced to disk ("
              + e.getMessage()
              + "); free space and submit them again");
    }
  }

  private void checkRate(Context context, AgentConfig agent) {
    Bucket bucket =
        rateLimits.computeIfAbsent(
            agent.number(),
            number ->
                Bucket.builder()
                    .withNanosecondPrecision()
                    .addLimit(
                        limit ->
                            limit.capacity(SUBMISSION_BURST).refillGreedy(1, Duration.ofSeconds(1)))
                    .build());
    if (!bucket.tryConsume(1)) {
      context.header(Header.RETRY_AFTER, "1");
      throw new TooManyRequestsResponse(
          "agent "
              + agent.id()
              + " exceeds the limit of 1 submission per second after a burst of "
              + SUBMISSION_BURST);
    }
  }

  static DeliveryDay parseDay(ClusterConfig cluster, String date) {
    try {
      return new DeliveryDay(
          Requests.parseDate("date", date), cluster.timeZone(), cluster.slotSeconds());
    } catch (IllegalArgumentException | DateTimeException e) {
      throw new RefusedException(
          Reason.INVALID, "date " + date + " is not supported: " + e.getMessage());
    }
  }

  /** Synchronized to bound memory: a parse tree is many times larger than its {@code body}. */
  private synchronized Submission parseSubmission(
      Context context, byte[] body, FollowedPlan followed, int maxWatts) {
    Horizon horizon = host.getHorizon(followed.day());

    if (!String.valueOf(context.contentType()).toLowerCase(Locale.ROOT).startsWith("text/csv")) {
      return new JsonPlans(horizon, followed, maxWatts).parseSubmission(body);
    }
    for (String name : context.queryParamMap().keySet()) {
      if (!CSV_PARAMETERS.contains(name)) {
        throw new RefusedException(
            Reason.INVALID,
            "unknown parameter "
                + InputErrors.quoteText(name)
                + ", expected one of "
                + CSV_PARAMETERS);
      }
    }
    var options =
        new CsvPlans.Options(
            Optional.ofNullable(context.queryParam("unit")),
            Optional.ofNullable(context.queryParam("time_zone")),
            Optional.ofNullable(context.queryParam("decimal")));
    return new CsvPlans(horizon, followed, maxWatts, options).parseSubmission(body);
  }
}
