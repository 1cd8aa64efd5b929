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
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.protocol.agent.GatewayListWatcher;
import org.treeplan.protocol.agent.LedgerClient;
import org.treeplan.protocol.agent.RunContext;
import org.treeplan.protocol.authority.DropReason;
import org.treeplan.protocol.authority.RunAuthority;
import org.treeplan.protocol.member.AgentIdentity;
import org.treeplan.protocol.member.MeterSource;
import org.treeplan.protocol.member.MeteredDay;
import org.treeplan.protocol.member.RunHistory;
import org.treeplan.protocol.member.RunSlots;
import org.treeplan.protocol.message.Call;
import org.treeplan.protocol.message.IterationKind;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.message.Poll;
import org.treeplan.protocol.message.Query;
import org.treeplan.protocol.message.Reply;
import org.treeplan.protocol.privacy.RosterPolicy;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.run.RunSpec;
import org.treeplan.protocol.runtime.AgentFaults;
import org.treeplan.protocol.runtime.BackgroundExecutor;
import org.treeplan.protocol.runtime.HostRefusal;
import org.treeplan.protocol.runtime.LruCache;
import org.treeplan.protocol.runtime.PriorityExecutor;
import org.treeplan.protocol.runtime.RefusedException;
import org.treeplan.protocol.runtime.Scheduler;
import org.treeplan.protocol.timing.Timeouts;
import org.treeplan.protocol.topology.RosterIndex;

/**
 * The protocol side of a host process: it follows the ledger's runs and delivers messages to its
 * agents. It runs on one {@link Scheduler}; {@link #receive} must be called there, and the other
 * methods are thread-safe. Futures fail with {@link RefusedException}.
 */
public final class HostNode implements HostQueries {

  private static final int MAX_LOADING_RUNS = 16;
  private static final int MAX_QUEUED_MESSAGES = 64;
  private static final int REMEMBERED_RUN_COUNT = 64;
  private static final long LOAD_RETRY_NANOS = 1_000_000_000;

  private final LedgerClock ledgerClock = new LedgerClock();

  /** Outlasts a restart, and ends when a gateway accepts this host again. */
  private volatile boolean isRevoked;

  /** The runs with higher numbers have opened after this process started. */
  private int initialRunCount = Integer.MAX_VALUE;

  private final HostEnvironment environment;
  private final Scheduler scheduler;
  private final int host;
  private final List<AgentIdentity> identities;
  private final Map<Integer, AgentIdentity> identitiesByNumber;
  private final LedgerClient ledger;

  private final Uplink uplink;
  private final SecretCheck secretCheck;
  private final FloorReporter floors;
  private final PriorityExecutor background;
  private final SelectionService selections;
  private final RoundSynchronizer synchronizer;
  private final RunVerifier verifier;
  private final AdmissionService admissions;
  private final Map<Long, HostedRun> runs = new HashMap<>();
  private Optional<GatewayListWatcher> gatewayWatcher = Optional.empty();

  /** The definitions of {@link #runs}, newest first, for other threads. */
  private final Map<Long, OpenRun> openRuns =
      new ConcurrentSkipListMap<>(Comparator.reverseOrder());

  /** The deliveries that wait for a run's definition. */
  private final Map<Long, List<Consumer<HostedRun>>> loadingRuns = new HashMap<>();

  private final LruCache<Long, Boolean> finalRuns = new LruCache<>(REMEMBERED_RUN_COUNT);

  public HostNode(HostEnvironment environment, int host, List<AgentIdentity> identities) {
    this.environment = environment;
    this.host = host;
    this.identities = identities;
    isRevoked = environment.rounds().readRevocation();
    scheduler = environment.scheduler();

    uplink =
        new Uplink(scheduler, environment.network(), host, identities.size() > 1, this::onDetached);
    ledger =
        new LedgerClient(
            scheduler,
            environment.network()::getReplicas,
            uplink::getGateway,
            this::sendRequest,
            environment.random());
    background = new BackgroundExecutor(scheduler);

    identitiesByNumber =
        identities.stream()
            .collect(Collectors.toMap(AgentIdentity::getNumber, identity -> identity));
    floors = new FloorReporter(scheduler, ledger, host, identities, this::getLedgerTimeMillis);
    secretCheck = new SecretCheck(environment, ledger, background, identitiesByNumber, floors);
    var backups = new BackupService(environment, ledger, identitiesByNumber, this::invalidatePlans);
    selections = new SelectionService(environment, ledger, backups, identitiesByNumber.keySet());
    synchronizer =
        new RoundSynchronizer(
            environment, ledger, backups, () -> getLedgerTimeMillis().orElseThrow());
    verifier = new RunVerifier(environment, ledger, synchronizer, this::stopRun);
    admissions = new AdmissionService(ledger, environment, synchronizer, identitiesByNumber, runs);
  }

  /**
   * Calls {@code listener} on the scheduler with each list of gateways and replicas that follows
   * {@code known}. Call it before {@link #start}.
   */
  public void watchGateways(Reply.Gateways known, Consumer<Reply.Gateways> listener) {
    gatewayWatcher = Optional.of(new GatewayListWatcher(ledger, known, listener));
  }

  public void start() {
    scheduler.execute(uplink::start);
    scheduler.execute(secretCheck::start);
    scheduler.execute(
        () ->
            secretCheck.whenDone(
                () ->
                    synchronizer.startBackups(
                        secretCheck::hasEnrolledSecret, secretCheck.hasBackups())));
  }

  public void receive(int peer, Message message) {
    if (message instanceof Message.RunUpdate update) {
      ledger.runWithPrefetchedReply(
          update.query(), update.reply(), () -> receive(peer, update.list()));
      return;
    }
    if (!environment.drops().check(uplink.accept(peer, message), DropReason.WRONG_SENDER)) {
      return;
    }
    if (message instanceof Message.HostPoll poll) {
      receivePoll(poll);
    } else if (message instanceof Message.RunList list) {
      receiveRunList(list);
    } else if (message instanceof Message.Forwarded forwarded
        && forwarded.call() instanceof Call.RoleRequest request) {
      withRun(request.run(), run -> run.receiveRequest(forwarded.peer(), request));
    } else if (message instanceof Message.Forwarded forwarded
        && forwarded.call() instanceof Call.LedgerResponse response) {
      ledger.receive(forwarded.peer(), response);
    } else {
      environment.drops().recordDrop(DropReason.WRONG_SENDER);
    }
  }

  /**
   * Must be called on the scheduler when the connection to {@code peer} has closed or was refused.
   */
  public void onDisconnected(int peer) {
    uplink.onDisconnected(peer);
    environment
        .network()
        .findRefusal()
        .ifPresent(refusal -> setRevoked(refusal == HostRefusal.REVOKED));
  }

  private void setRevoked(boolean value) {
    if (isRevoked != value) {
      isRevoked = value;
      environment.rounds().storeRevocation(value);
    }
  }

  private void onDetached() {
    synchronizer.onDetached();
  }

  /** Stores what the agents have learned from polls. Must be called on the scheduler. */
  public void storePolledTokens() {
    synchronizer.storePolledTokens();
  }

  @Override
  public void notifyPlans(int agent, String date) {
    scheduler.execute(
        () -> {
          invalidatePlans(date, agent);
          synchronizer.notifyPlans(agent, date);
        });
  }

  /** Tells a delivery run of the ISO {@code date} that {@code agent} has stored other readings. */
  public void notifyReadings(int agent, String date) {
    scheduler.execute(
        () ->
            runs.values().stream()
                .filter(run -> run.getSpec().request().getKind().countsReadings())
                .filter(run -> run.getSpec().request().date().equals(date))
                .forEach(run -> run.notifyPlans(agent)));
  }

  /** Changes an agent's privacy floor, also in the unfinished runs. */
  public void setMinMoversFloor(int agent, int floor) {
    Objects.requireNonNull(identitiesByNumber.get(agent)).setMinMoversFloor(floor);
    scheduler.execute(
        () -> {
          runs.values().forEach(run -> run.notifyPlans(agent));
          floors.reportFloor();
        });
  }

  private void invalidatePlans(String date, int agent) {
    selections.invalidateRound(date);
    runs.values().stream()
        .filter(run -> run.getSpec().request().date().equals(date))
        .forEach(run -> run.notifyPlans(agent));
  }

  @Override
  public boolean hasReadBackups() {
    return synchronizer.hasReadBackups();
  }

  @Override
  public CompletableFuture<Selections> getSelections(String runId, OptionalInt round) {
    return querySelections(new Query.RoundSelector(runId, false, round.stream().boxed().findAny()));
  }

  @Override
  public CompletableFuture<Selections> getSelectionsForDate(String date) {
    return querySelections(new Query.RoundSelector(date, true, Optional.empty()));
  }

  @Override
  public CompletableFuture<Long> findOpeningMillis(int agent, String date) {
    return callOnScheduler(() -> admissions.findOpeningMillis(agent, date));
  }

  @Override
  public CompletableFuture<Admission> checkAdmission(int agent, String date, PlanSet plans) {
    return callOnScheduler(() -> admissions.checkAdmission(agent, date, plans));
  }

  @Override
  public Optional<OpenRun> findOpenRun(String date) {
    return openRuns.values().stream().filter(run -> run.request().date().equals(date)).findFirst();
  }

  @Override
  public Optional<HostRefusal> findRefusal() {
    return environment
        .network()
        .findRefusal()
        .or(() -> Optional.of(HostRefusal.REVOKED).filter(unused -> isRevoked));
  }

  @Override
  public boolean isRemoved(int agent) {
    return secretCheck.isRemoved(agent);
  }

  @Override
  public boolean isConnected() {
    return uplink.isAttached();
  }

  @Override
  public boolean hasEnrolledSecret(int agent) {
    return secretCheck.hasEnrolledSecret(agent);
  }

  @Override
  public OptionalLong getLedgerTimeMillis() {
    return ledgerClock.getMillis(getMonotonicMillis());
  }

  private CompletableFuture<Selections> querySelections(Query.RoundSelector selector) {
    CompletableFuture<Selections> result =
        findRefusal()
            .map(refusal -> CompletableFuture.<Selections>failedFuture(createException(refusal)))
            .orElseGet(() -> callOnScheduler(() -> selections.queryRound(selector)));
    // The refusal may arrive while the query waits for the ledger.
    return result.exceptionallyCompose(
        failure ->
            CompletableFuture.failedFuture(
                findRefusal().map(HostNode::createException).orElse(failure)));
  }

  private static Throwable createException(HostRefusal refusal) {
    return new RefusedException(RefusedException.Reason.UNAVAILABLE, refusal.getMessage());
  }

  private <T> CompletableFuture<T> callOnScheduler(Supplier<CompletableFuture<T>> call) {
    return CompletableFuture.completedFuture(call).thenComposeAsync(Supplier::get, scheduler);
  }

  private void sendRequest(int replica, Call.LedgerRequest request, boolean isRetry) {
    if (isRetry) {
      uplink.suspectGateway();
    }

    uplink.send(new Message.Forwarded(replica, request));
  }

  private void receivePoll(Message.HostPoll message) {
    Poll poll = message.poll();
    Consumer<HostedRun> deliver =
        run -> {
          run.receivePoll(message);
          if (run.getSpec().request().getKind().selectsPlans()) {
            synchronizer.recordPoll(run.getPolledTokens());
          }
        };
    if (poll.hasRounds() || poll.kind() != IterationKind.UPDATE) {
      withRun(poll.getRun(), deliver);
      return;
    }
    withRun(
        poll.getRun(),
        run -> {
          // A separate task, so that the future does not hide its exceptions.
          var unused =
              synchronizer
                  .loadPreviousResult(run.getSpec().request())
                  .whenComplete(
                      (loaded, failure) ->
                          scheduler.execute(() -> withRun(poll.getRun(), deliver)));
        });
  }

  private void receiveRunList(Message.RunList list) {
    setRevoked(false);
    initialRunCount = initialRunCount == Integer.MAX_VALUE ? list.runCount() : initialRunCount;
    ledgerClock.updateTime(list.ledgerTimeMillis(), getMonotonicMillis());
    long queueingNanos = Timeouts.computeQueueingNanos(list.hostCount());
    uplink.setHostCount(list.hostCount());
    ledger.setQueueingNanos(queueingNanos, uplink::isAttached);
    gatewayWatcher.ifPresent(watcher -> watcher.compareHash(list.gatewayListHash()));
    secretCheck.compareRevocationHash(list.revocationHash());
    Set<Long> unfinished = new HashSet<>();
    for (Message.RunSummary summary : list.runs()) {
      if (!summary.isClosed()) {
        unfinished.add(summary.run());
        // Keeps the plans of an open run in memory.
        withRun(
            summary.run(),
            run -> {
              var unused = loadDate(run.getSpec());
            });
      }
    }
    synchronizer.receiveRunList(list);
    // A replica that knows a run and does not list it as unfinished has seen it close.
    for (HostedRun run : List.copyOf(runs.values())) {
      RunSpec spec = run.getSpec();
      if (spec.number() <= list.runCount() && !unfinished.contains(spec.key())) {
        stopRun(spec.key());
        finalRuns.computeIfAbsent(spec.key(), unused -> true);
      }
    }
    verifier.receiveRunList(list, runs.values());
  }

  private void stopRun(long key) {
    Optional.ofNullable(runs.remove(key)).ifPresent(HostedRun::stop);
    openRuns.remove(key);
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

      requestSpec(key);
    }
    List<Consumer<HostedRun>> queued = loadingRuns.get(key);
    if (queued != null && queued.size() < MAX_QUEUED_MESSAGES) {
      queued.add(action);
    }
  }

  private void requestSpec(long key) {
    ledger.call(new Query.GetSpec(key), reply -> secretCheck.whenDone(() -> loadPlans(key, reply)));
  }

  private void loadPlans(long key, Reply reply) {
    if (!(reply instanceof Reply.Spec definition)) {
      loadingRuns.remove(key);
      return;
    }
    RunSpec spec = definition.spec();
    CompletableFuture<Set<Integer>> restingAgents =
        RestDays.findRestingAgents(environment, identities, spec);
    CompletableFuture<RunHistory> history =
        synchronizer
            .loadBase(spec.request())
            .thenCompose(base -> loadMeteredDay(spec.request()))
            .thenCompose(day -> StoredHistory.load(definition, environment, host, day));
    CompletableFuture<?> prepared = history.thenCompose(stored -> preparePlans(spec));
    // A separate task, so that the future does not hide its exceptions.
    var unused =
        CompletableFuture.allOf(restingAgents, prepared)
            .whenComplete(
                (loaded, failure) -> {
                  if (failure == null) {
                    scheduler.execute(
                        () -> finishLoading(definition, history.join(), restingAgents.join()));
                  } else {
                    scheduler.execute(
                        () -> scheduler.schedule(LOAD_RETRY_NANOS, () -> requestSpec(key)));
                  }
                });
  }

  /** The result cannot change while a delivery run of its date is unfinished. */
  private CompletableFuture<Optional<MeteredDay>> loadMeteredDay(RunRequest request) {
    if (!request.getKind().countsReadings()) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    MeterSource meters = environment.meters();
    return meters
        .loadDate(
            request.date(),
            identities.stream().mapToInt(AgentIdentity::getNumber).toArray(),
            scheduler)
        .thenCompose(loaded -> getSelectionsForDate(request.date()))
        .thenApply(
            result ->
                Optional.of(
                    new MeteredDay(new RunSlots(result.request()), result::findSelection, meters)));
  }

  private CompletableFuture<?> preparePlans(RunSpec spec) {
    return spec.request().getKind().countsReadings()
        ? loadDate(spec)
        : environment.plans().prepareRun(spec.request(), spec.openedAtMillis(), scheduler);
  }

  private CompletableFuture<?> loadDate(RunSpec spec) {
    return environment.plans().loadDate(spec.request().date(), scheduler);
  }

  private void finishLoading(Reply.Spec loaded, RunHistory history, Set<Integer> restingAgents) {
    long key = loaded.spec().key();
    List<Consumer<HostedRun>> queued = Objects.requireNonNull(loadingRuns.remove(key));

    RunSpec spec =
        loaded.createHostSpec(
            host, identities.stream().mapToInt(AgentIdentity::getNumber).min().orElse(0));
    RosterPolicy policy =
        new RosterPolicy(
            new RosterIndex(spec.roster(), loaded.firstEnrolledHost()), spec.request().tree());
    RunContext context =
        new RunContext(
            policy,
            new RunAuthority(spec, loaded.seedCommitment(), policy, environment.cryptography()),
            scheduler,
            background,
            environment.cryptography(),
            environment.random(),
            agent ->
                isRemoved(agent) ? AgentFaults.OFFLINE : environment.faults().getDelayNanos(agent),
            environment.drops(),
            restingAgents);
    HostedRun run =
        new HostedRun(
            context,
            history,
            uplink,
            environment.plans(),
            identities,
            secretCheck::hasEnrolledSecret,
            /* hasSeenOpening= */ spec.number() > initialRunCount);

    runs.put(key, run);
    if (!spec.request().terms().isDryRun() && spec.request().getKind().selectsPlans()) {
      openRuns.put(key, new OpenRun(spec, policy));
    }
    queued.forEach(action -> action.accept(run));
  }

  private long getMonotonicMillis() {
    return TimeUnit.NANOSECONDS.toMillis(scheduler.getNanoTime());
  }
}
