package org.treeplan.protocol.host;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.protocol.agent.AgentDirectory;
import org.treeplan.protocol.agent.LedgerClient;
import org.treeplan.protocol.agent.RunContext;
import org.treeplan.protocol.member.AgentIdentity;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.message.Query;
import org.treeplan.protocol.message.Reply;
import org.treeplan.protocol.registry.HostRecord;
import org.treeplan.protocol.run.RunPhase;
import org.treeplan.protocol.run.RunSpec;
import org.treeplan.protocol.run.TopologyCache;
import org.treeplan.protocol.runtime.BackgroundExecutor;
import org.treeplan.protocol.runtime.LruCache;
import org.treeplan.protocol.runtime.RefusedException;
import org.treeplan.protocol.runtime.Scheduler;

/**
 * The protocol side of a host process: it follows the ledger's runs and delivers messages to its
 * agents. It runs on one {@link Scheduler}; {@link #receive} must be called there, and the other
 * methods are thread-safe. Futures fail with {@link RefusedException}.
 */
public final class HostNode implements HostQueries {
  private static final long WATCH_INTERVAL_NANOS = 5_000_000_000L;
  private static final int MAX_LOADING_RUNS = 16;
  private static final int MAX_QUEUED_MESSAGES = 4096;
  private static final int REMEMBERED_RUN_COUNT = 64;

  /** The ledger's wall clock minus this host's monotonic clock, in milliseconds. */
  private volatile OptionalLong ledgerClockOffset = OptionalLong.empty();

  private final HostEnvironment environment;
  private final Scheduler scheduler;
  private final List<AgentIdentity> identities;
  private final LedgerClient ledger;
  private final AgentDirectory directory;
  private final Executor background;
  private final SelectionService selections;
  private final BackupUploader backups;
  private final Map<Long, HostedRun> runs = new HashMap<>();

  /** The deliveries that wait for a run's definition. */
  private final Map<Long, List<Consumer<HostedRun>>> loadingRuns = new HashMap<>();

  private final LruCache<Long, Boolean> finalRuns = new LruCache<>(REMEMBERED_RUN_COUNT);
  private int watchedReplicaIndex;

  public HostNode(HostEnvironment environment, int host, List<AgentIdentity> identities) {
    this.environment = environment;
    this.identities = identities;
    scheduler = environment.scheduler();
    ledger = new LedgerClient(scheduler, environment.network(), environment.random());
    directory = new AgentDirectory(scheduler, ledger);
    background = new BackgroundExecutor(scheduler);
    selections = new SelectionService(scheduler, ledger, environment.plans(), identities);
    backups = new BackupUploader(scheduler, environment.random(), selections::storeBackups);
    watchedReplicaIndex = host;
  }

  public void start() {
    scheduler.execute(this::watchRuns);
  }

  public void receive(int peer, Message message) {
    if (message instanceof Message.Envelope envelope) {
      withRun(envelope.run(), run -> run.receiveEnvelope(peer, envelope));
    } else if (peer < 0) {
      receiveFromReplica(peer, message);
    }
  }

  @Override
  public CompletableFuture<Selections> getSelections(String runId, OptionalInt round) {
    return querySelections(new Query.RoundSelector(runId, false, round.stream().boxed().findAny()));
  }

  @Override
  public CompletableFuture<Selections> getSelectionsForDate(String date) {
    return querySelections(new Query.RoundSelector(date, true, Optional.empty()));
  }

  public CompletableFuture<List<HostRecord>> findHosts(int[] hosts) {
    return callOnScheduler(
        () -> ledger.fetchPages(hosts, Query.GetHosts::new, Reply.Hosts.class, Reply.Hosts::hosts));
  }

  @Override
  public CompletableFuture<Boolean> isJoinedWithOtherPlans(int agent, String date, PlanSet plans) {
    return callOnScheduler(
        () ->
            runs.values().stream()
                .map(HostedRun::getSpec)
                .filter(spec -> spec.request().date().equals(date))
                .max(Comparator.comparingLong(RunSpec::key))
                .map(spec -> selections.isJoinedWithOtherPlans(spec, agent, plans))
                .orElse(CompletableFuture.completedFuture(false)));
  }

  @Override
  public OptionalLong getLedgerTimeMillis() {
    return ledgerClockOffset.stream().map(offset -> offset + getMonotonicMillis()).findAny();
  }

  private CompletableFuture<Selections> querySelections(Query.RoundSelector selector) {
    CompletableFuture<Selections> result = new CompletableFuture<>();
    scheduler.execute(() -> selections.querySelections(selector, result));
    return result;
  }

  private <T> CompletableFuture<T> callOnScheduler(Supplier<CompletableFuture<T>> call) {
    return CompletableFuture.completedFuture(call).thenComposeAsync(Supplier::get, scheduler);
  }

  private void receiveFromReplica(int replica, Message message) {
    if (message instanceof Message.LedgerResponse response) {
      ledger.receive(replica, response);
    } else if (message instanceof Message.Invite invite) {
      withRun(invite.run(), run -> run.receiveInvite(invite));
    } else if (message instanceof Message.HeartbeatReply reply) {
      withRun(reply.summary().run(), run -> run.receiveHeartbeatReply(reply));
    } else if (message instanceof Message.RunList list) {
      receiveRunList(list);
    }
  }

  private void watchRuns() {
    scheduler.schedule(WATCH_INTERVAL_NANOS, this::watchRuns);
    for (HostedRun run : runs.values()) {
      // Keeps the plans of an open run in memory.
      var unused = loadDate(run.getSpec());
    }
    // Rotating also leaves a replica that answers but is cut off from the log.
    List<Integer> replicas = environment.network().getReplicas();
    environment
        .network()
        .send(
            replicas.get(Math.floorMod(watchedReplicaIndex++, replicas.size())),
            new Message.Watch());
  }

  private void receiveRunList(Message.RunList list) {
    ledgerClockOffset = OptionalLong.of(list.ledgerTimeMillis() - getMonotonicMillis());
    Set<Long> unfinished = new HashSet<>();
    for (Message.RunSummary summary : list.runs()) {
      if (summary.phase() != RunPhase.FINAL) {
        unfinished.add(summary.run());
        withRun(summary.run(), run -> run.openConnections(summary.layout()));
      } else {
        backups.addRun(summary);
      }
    }
    // A replica that knows a run and does not list it as unfinished has seen it become final.
    for (HostedRun run : List.copyOf(runs.values())) {
      RunSpec spec = run.getSpec();
      if (spec.number() <= list.runCount() && !unfinished.contains(spec.key())) {
        run.stop();
        runs.remove(spec.key());
        finalRuns.computeIfAbsent(spec.key(), unused -> true);
      }
    }
  }

  /** Runs {@code action} on a run, first fetching its definition if this host has not seen it. */
  private void withRun(long key, Consumer<HostedRun> action) {
    HostedRun run = runs.get(key);
    if (run != null) {
      action.accept(run);
      return;
    }
    if (!finalRuns.containsKey(key)
        && !loadingRuns.containsKey(key)
        && loadingRuns.size() < MAX_LOADING_RUNS) {
      loadingRuns.put(key, new ArrayList<>());
      ledger.call(new Query.GetSpec(key), reply -> loadPlans(key, reply));
    }
    List<Consumer<HostedRun>> queued = loadingRuns.get(key);
    if (queued != null && queued.size() < MAX_QUEUED_MESSAGES + identities.size()) {
      queued.add(action);
    }
  }

  private void loadPlans(long key, Reply reply) {
    if (reply instanceof Reply.Spec loaded) {
      CompletableFuture<?> loading = loadDate(loaded.spec());
      if (!loading.isDone()) {
        // A separate task, so that the future does not hide its exceptions.
        var unused =
            loading.whenComplete(
                (result, failure) -> scheduler.execute(() -> finishLoading(key, reply)));
        return;
      }
    }
    finishLoading(key, reply);
  }

  private CompletableFuture<?> loadDate(RunSpec spec) {
    return environment.plans().loadDate(spec.request().date(), scheduler);
  }

  private void finishLoading(long key, Reply reply) {
    List<Consumer<HostedRun>> queued = Objects.requireNonNull(loadingRuns.remove(key));
    if (reply instanceof Reply.Spec loaded) {
      TopologyCache topologies = environment.topologies().get();
      RunContext context =
          new RunContext(
              loaded.spec(),
              topologies.getRoster(loaded.spec()),
              topologies,
              scheduler,
              background,
              environment.network(),
              ledger,
              directory,
              environment.faults());
      HostedRun run = new HostedRun(context, environment, identities);
      runs.put(key, run);
      queued.forEach(action -> action.accept(run));
    }
  }

  private long getMonotonicMillis() {
    return TimeUnit.NANOSECONDS.toMillis(scheduler.getNanoTime());
  }
}
