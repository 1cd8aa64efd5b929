package org.treeplan.node.hostapi;

import io.github.bucket4j.Bucket;
import io.javalin.http.Context;
import io.javalin.http.Header;
import io.javalin.http.HttpResponseException;
import io.javalin.http.HttpStatus;
import io.javalin.http.TooManyRequestsResponse;
import java.io.IOException;
import java.time.Duration;
import java.time.LocalDate;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.treeplan.core.calendar.DeliveryDay;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.node.config.AgentConfig;
import org.treeplan.node.plans.PlanStore;
import org.treeplan.node.plans.PlanVersion;
import org.treeplan.protocol.host.Admission;
import org.treeplan.protocol.host.HostQueries;
import org.treeplan.protocol.runtime.RefusedException;

/** What all requests that change plans share: the rate limit, disk errors and the receipt. */
final class PlanWrites {
  /** An agent may send this many submissions at once, and one per second after that. */
  static final int SUBMISSION_BURST = 300;

  /** A submission needs only the disk, so a busy ledger must not make its client time out. */
  static final int LEDGER_TIMEOUT_SECONDS = 10;

  private static final Logger LOG = LoggerFactory.getLogger(PlanWrites.class);

  /**
   * {@code nextRunOnly}: the date's newest run will not count the plans; null while that is
   * undecided or unknown. {@code beforeGateClosure}: the plans came before that run's gate closed;
   * null if that is unknown or does not matter.
   */
  record Receipt(
      String agentId,
      LocalDate date,
      int planCount,
      int slotCount,
      int defaultIndex,
      String admission,
      @Nullable Boolean nextRunOnly,
      @Nullable Boolean beforeGateClosure,
      boolean optedOut,
      List<IneligiblePlan> ineligible) {}

  record IneligiblePlan(int planIndex, @Nullable String id, String reason) {}

  interface PlanWriter<T> {
    T writePlans() throws IOException;
  }

  private final HomeSchedule schedule;

  private final HostQueries host;
  private final PlanStore store;
  private final RequestOrder order = new RequestOrder();
  private final Map<Integer, Bucket> rateLimits = new ConcurrentHashMap<>();

  PlanWrites(HomeSchedule schedule) {
    this.schedule = schedule;

    host = schedule.host();
    store = schedule.store();
  }

  /** Applies the rate limit, and returns the sequence number of the request. */
  long admitRequest(Context context, AgentConfig agent) {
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
    return order.recordArrival();
  }

  <T> T storePlans(
      AgentConfig agent,
      DeliveryDay day,
      long sequence,
      Set<RequestOrder.Target> targets,
      PlanWriter<T> writer) {

    return order.applyRequest(
        agent.number(), day.date(), sequence, targets, () -> storePlans(day, writer));
  }

  static <T> T storePlans(DeliveryDay day, PlanWriter<T> writer) {
    try {
      return writer.writePlans();
    } catch (IOException | RefusedException e) {
      if (e instanceof RefusedException refused && !(refused.getCause() instanceof IOException)) {
        throw refused;
      }
      LOG.error(
          "Cannot store plans for {}; check the data directory's disk: {}",
          day.date(),
          e.toString());
      throw new HttpResponseException(
          HttpStatus.INSUFFICIENT_STORAGE.getCode(),
          "the plans could not be synced to disk ("
              + e.getMessage()
              + "); free space and submit them again");
    }
  }

  CompletableFuture<Void> sendReceipt(
      Context context,
      AgentConfig agent,
      DeliveryDay day,
      PlanVersion stored,
      boolean queriesLedger) {
    PlanSet plans = stored.getPlans();
    List<IneligiblePlan> ineligible = listIneligible(agent, day, stored);
    CompletableFuture<Admission> query =
        queriesLedger
            ? checkAdmission(agent, day.date().toString(), stored)
            : CompletableFuture.completedFuture(Admission.UNKNOWN);
    return query.thenAcceptAsync(
        admission ->
            context.json(
                new Receipt(
                    agent.id(),
                    day.date(),
                    stored.isOptedOut() ? 1 : plans.getPlanCount(),
                    plans.getSlotCount(),
                    stored.isOptedOut() ? 0 : plans.getDefaultIndex(),
                    (admission == Admission.BEFORE_GATE ? Admission.IF_COST_ALLOWS : admission)
                        .name()
                        .toLowerCase(Locale.ROOT),
                    switch (admission) {
                      case AT_START, COUNTED -> false;
                      case NEXT_RUN -> true;
                      case BEFORE_GATE, IF_COST_ALLOWS, UNKNOWN -> null;
                    },
                    switch (admission) {
                      case AT_START, BEFORE_GATE -> true;
                      case IF_COST_ALLOWS, NEXT_RUN -> false;
                      case COUNTED, UNKNOWN -> null;
                    },
                    stored.isOptedOut(),
                    ineligible)),
        context.req().getAsyncContext()::start);
  }

  private List<IneligiblePlan> listIneligible(
      AgentConfig agent, DeliveryDay day, PlanVersion version) {
    var reasons = new TreeMap<Integer, String>();
    version
        .getTerms()
        .continuation()
        .exclusions()
        .forEach(exclusion -> reasons.put(exclusion.planIndex(), exclusion.reason()));
    try {
      findCurrentPlan(agent, day, version).ifPresent(plan -> reasons.putAll(plan.exclusions()));
    } catch (RefusedException e) {
      LOG.warn("Cannot read the instruction for {}: {}", day.date(), e.getMessage());
    }
    return reasons.entrySet().stream()
        .map(
            entry ->
                new IneligiblePlan(
                    entry.getKey(),
                    version.getSubmitted().getAnnotation(entry.getKey()).id().orElse(null),
                    entry.getValue()))
        .toList();
  }

  private Optional<DayPlan> findCurrentPlan(
      AgentConfig agent, DeliveryDay day, PlanVersion version) {
    return schedule
        .findPlan(agent, day)
        .filter(plan -> plan.getVersion().getTerms().source().equals(version.getTerms().source()));
  }

  private CompletableFuture<Admission> checkAdmission(
      AgentConfig agent, String date, PlanVersion version) {
    return !version.isReserved() && store.canPinVersion(agent.number(), date, version.getPlans())
        ? host.checkAdmission(agent.number(), date, version.getPlans())
            .completeOnTimeout(Admission.UNKNOWN, LEDGER_TIMEOUT_SECONDS, TimeUnit.SECONDS)
        : CompletableFuture.completedFuture(Admission.NEXT_RUN);
  }
}
