package org.treeplan.node.ledgerapi;

import io.javalin.config.RoutesConfig;
import io.javalin.http.Context;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.Closeable;
import java.time.InstantSource;
import java.time.ZoneId;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.treeplan.node.config.ClusterConfig;
import org.treeplan.node.dashboard.Pages;
import org.treeplan.node.http.HttpApi;
import org.treeplan.node.http.Requests;
import org.treeplan.node.raft.ReplicaHealth;
import org.treeplan.node.tls.CertificateAuthority;
import org.treeplan.protocol.ledger.Ledger;
import org.treeplan.protocol.registry.ApiCredential.Role;
import org.treeplan.protocol.runtime.RefusedException;

/** What a replica offers the operator: routes, dashboard, metrics, daily schedule and run log. */
public final class LedgerApi implements HttpApi, Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(LedgerApi.class);

  /** By about this much, {@code finalized_at} follows the commit of the final entry. */
  private static final long CONFIRMATION_INTERVAL_MILLIS = 50;

  private record Health(String status, boolean leader, ZoneId timeZone) {}

  private final Ledger ledger;
  private final ClusterConfig cluster;
  private final LedgerAccess access;
  private final RunRoutes runRoutes;
  private final EnrollmentRoutes enrollmentRoutes;
  private final RunScheduler scheduler;
  private final RollingAmendments rollingAmendments;
  private final ErasureScheduler erasureScheduler;
  private final RunLogger runLogger;
  private final LedgerMetrics metrics;
  private final ReplicaRoutes replicaRoutes;
  private final InstantSource clock;
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(task -> new Thread(task, "schedule"));
  private String lastScheduleError = "";
  private CompletableFuture<?> confirmation = CompletableFuture.allOf();

  /** Succeeds once the stored log is replayed. Until then the local state shows past runs. */
  private CompletableFuture<?> replay = CompletableFuture.failedFuture(new CancellationException());

  public LedgerApi(
      Ledger ledger,
      ClusterConfig cluster,
      int replicaIndex,
      CertificateAuthority authority,
      Supplier<CompletableFuture<List<ReplicaHealth>>> pollReplicas,
      InstantSource clock) {
    this.ledger = ledger;
    this.cluster = cluster;
    this.access = new LedgerAccess(ledger);
    this.runRoutes = new RunRoutes(ledger, cluster, clock);
    this.enrollmentRoutes = new EnrollmentRoutes(ledger, cluster, authority, clock);
    this.scheduler = new RunScheduler(ledger, cluster, clock);
    this.rollingAmendments = new RollingAmendments(ledger, cluster, clock);
    this.erasureScheduler =
        new ErasureScheduler(ledger, replicaIndex, cluster.listReplicaRecords());
    this.runLogger = new RunLogger(clock.instant());
    this.metrics = new LedgerMetrics(ledger, scheduler, clock);
    this.replicaRoutes = new ReplicaRoutes(ledger, cluster, replicaIndex, pollReplicas);
    this.clock = clock;
  }

  /** Starts opening scheduled runs and logging the state of runs, until {@link #close}. */
  public void startTimer() {
    var unused = timer.scheduleWithFixedDelay(this::runPeriodicTasks, 1, 1, TimeUnit.SECONDS);
    var unusedConfirmations =
        timer.scheduleWithFixedDelay(
            this::confirmFinalRun, 0, CONFIRMATION_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
  }

  void confirmFinalRun() {
    if (ledger.isLeader() && confirmation.isDone()) {
      confirmation = ledger.confirmFinalRun();
    }
  }

  @Override
  public void close() {
    timer.shutdownNow();
  }

  @Override
  public void registerRoutes(RoutesConfig routes) {
    routes.get("/", context -> Pages.sendPage(context, Pages.renderDashboard()));
    runRoutes.registerRoutes(routes);
    new AgentRoutes(ledger, clock).registerRoutes(routes);
    new SummaryRoutes(ledger, clock).registerRoutes(routes);
    new DeliveryRoutes(ledger, clock).registerRoutes(routes);
    new InputRoutes(ledger, scheduler, cluster, clock).registerRoutes(routes);
    new GridRoutes(ledger, clock).registerRoutes(routes);
    new NodeInputRoutes(ledger, cluster, clock).registerRoutes(routes);
    enrollmentRoutes.registerRoutes(routes);
    replicaRoutes.registerRoutes(routes);
    routes.get(
        "/v1/schedule",
        context ->
            Requests.sendJson(context, access.readState(context, Role.GRID, scheduler::getView)));
    routes.put("/v1/schedule", this::putSchedule);
    routes.delete(
        "/v1/schedule",
        context ->
            Requests.sendJson(
                context,
                access.runAsOperator(
                    context, () -> scheduler.clearSchedule(new WriteRequest(ledger, context)))));
  }

  @Override
  public String getOpenApiResource() {
    return "/org/treeplan/node/ledgerapi/openapi.yaml";
  }

  @Override
  public CompletableFuture<?> checkHealth() {
    return ledger
        .checkWritable()
        .thenApply(writable -> new Health("ok", ledger.isLeader(), cluster.timeZone()));
  }

  @Override
  public void registerMetrics(MeterRegistry registry) {
    metrics.registerGauges(registry);
  }

  @Override
  public void refreshMetrics() {
    metrics.refreshGauges();
  }

  void runPeriodicTasks() {
    try {
      if (replay.isCompletedExceptionally()) {
        replay = checkHealth();
      } else if (replay.isDone()) {
        runLogger.logChanges(ledger.getLocalState(), clock.instant());
        erasureScheduler.eraseIfDue(clock.instant());
      }
      if (ledger.isLeader()) {
        try {
          scheduler.openDueRun();
        } finally {
          // A refused daily run must not stop the others.
          rollingAmendments.openDueRuns();
          new DeliveryScheduler(ledger, cluster.timeZone(), clock).openDueRun();
        }
      }
      lastScheduleError = "";
    } catch (RuntimeException e) {
      String error =
          e.getCause() instanceof RefusedException refusal ? refusal.getMessage() : e.toString();
      if (!error.equals(lastScheduleError)) {
        LOG.error(
            "The scheduled run cannot be opened: {}. It is retried until the cutoff; 'treeplan schedule set' changes its settings",
            error);
      }
      lastScheduleError = error;
    }
  }

  private void putSchedule(Context context) {
    Requests.sendJson(
        context,
        access.runAsOperator(
            context,
            () ->
                scheduler.storeSchedule(
                    Requests.readJson(context, DailySchedule.class),
                    new WriteRequest(ledger, context))));
  }
}
