package org.treeplan.protocol.host;

import java.time.LocalDate;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.treeplan.protocol.agent.LedgerClient;
import org.treeplan.protocol.member.PlanSource;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.message.Query;
import org.treeplan.protocol.message.Reply;
import org.treeplan.protocol.run.RunPhase;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.runtime.RefusedException;
import org.treeplan.protocol.runtime.Scheduler;
import org.treeplan.protocol.timing.Timeouts;

/**
 * Keeps the {@link RoundStore} current. It fetches a run's tokens when the search settles and when
 * the run closes, and then exchanges the backups. If the connection is lost in between, it stores
 * the committed tokens of the last poll. Runs on the host's scheduler. See
 * journal/0181-instructions.md.
 */
final class RoundSynchronizer {
  private static final Logger LOG = LoggerFactory.getLogger(RoundSynchronizer.class);

  /** Spreads the queries that are not urgent over 2 s per 40,000 agents. */
  private static final long SPREAD_NANOS_PER_AGENT = 50_000;

  private static final int HOMES_PER_BACKUP_TURN = 2000;
  private static final long DISK_RETRY_NANOS = 1_000_000_000;

  private static final class RunState {
    @Nullable PolledTokens polled;
    int storedRound = -1;
    int fetchedRound = -1;

    /** The last round, until it is stored as final. */
    @Nullable KnownRound closed;

    /** The date of a run whose last round has been fetched. */
    @Nullable String resultDate;

    /** The agent numbers whose backups lack their latest home state. */
    final Set<Integer> revisedAgents = new HashSet<>();

    /** When this host first asked for the last round. */
    OptionalLong closedNanos = OptionalLong.empty();

    boolean isComplete;

    /** Whether a restore has made all homes' backups due again, and they have yet to be stored. */
    boolean isReopened;

    void reopen() {
      isReopened = resultDate != null;
      closedNanos = OptionalLong.empty();
    }
  }

  private final Scheduler scheduler;
  private final RandomGenerator random;
  private final RoundStore store;
  private final PlanSource plans;
  private final LedgerClient ledger;
  private final BackupService backups;
  private final LongSupplier ledgerTimeMillis;
  private final Map<Long, RunState> states = new HashMap<>();
  private List<Message.RunSummary> listedRuns = List.of();
  private boolean isFetching;
  private boolean isScheduled;
  private boolean hasRunList;
  private long knownRestoreMillis;
  private volatile boolean hasReadBackups;

  RoundSynchronizer(
      HostEnvironment environment,
      LedgerClient ledger,
      BackupService backups,
      LongSupplier ledgerTimeMillis) {
    scheduler = environment.scheduler();
    random = environment.random();
    store = environment.rounds();
    plans = environment.plans();
    this.ledger = ledger;
    this.backups = backups;
    this.ledgerTimeMillis = ledgerTimeMillis;
  }

  void recordPoll(PolledTokens polled) {
    getState(polled.getSpec().key()).polled = polled;
  }

  /** A restore has the backups of an earlier time, so each result is synchronized again. */
  void receiveRunList(List<Message.RunSummary> runs, long restoredAtMillis) {
    if (hasRunList && restoredAtMillis != knownRestoreMillis) {
      states.values().forEach(RunState::reopen);
    }
    knownRestoreMillis = restoredAtMillis;
    listedRuns = runs;
    hasRunList = true;
    states.keySet().retainAll(listKeys());
    storeFinalRounds();
    synchronizeDueRun();
  }

  void storePolledTokens() {
    for (RunState state : states.values()) {
      PolledTokens polled = state.polled;
      // The ledger's time is known from the first run list.
      if (polled != null && !listedRuns.isEmpty() && polled.getLatestRound() > state.storedRound) {
        state.storedRound = polled.getLatestRound();
        storeRound(
            polled.getSpec().request().date(), polled.captureRound(ledgerTimeMillis.getAsLong()));
      }
    }
  }

  boolean isListed(long run) {
    return listKeys().contains(run);
  }

  /** Thread-safe. */
  boolean hasReadBackups() {
    return hasReadBackups;
  }

  /** Replaces the backup of {@code agent} in the newest result for the ISO {@code date}. */
  void notifyPlans(int agent, String date) {
    if (store.hasHomeState(agent, date)) {
      findResultState(date).ifPresent(state -> state.revisedAgents.add(agent));
      synchronizeDueRun();
    }
  }

  /** Stores the round that stands for the ISO {@code date}, and reads its backups. */
  CompletableFuture<KnownRound> fetchResult(String date) {
    return fetchTokens(
            new Query.GetTokens(
                new Query.RoundSelector(date, true, Optional.empty()), Optional.empty()))
        .thenCompose(
            reply -> {
              KnownRound round = KnownRound.create(reply, ledgerTimeMillis.getAsLong());
              storeRound(round);
              return reply.isLast()
                  ? backups.restoreBackups(reply).thenApply(restored -> round)
                  : CompletableFuture.completedFuture(round);
            });
  }

  /**
   * Completes once the host has the result that {@code request} amends, and its backups. An old
   * disk must not offer its plans before that.
   */
  CompletableFuture<?> loadBase(RunRequest request) {
    return request.findBase().filter(base -> !backups.hasRestored(base)).isPresent()
        ? fetchResult(request.date())
        : CompletableFuture.completedFuture(request);
  }

  /**
   * Completes, on any thread, once the plans of {@code request} have the load that the previous
   * date moves past midnight. Round 0 follows that date's final entry at once, and may overtake the
   * run list.
   */
  CompletableFuture<?> loadPreviousResult(RunRequest request) {
    String date = LocalDate.parse(request.date()).minusDays(1).toString();
    boolean isPending =
        listedRuns.stream()
            .filter(run -> run.isClosed() && run.id().startsWith(date))
            .anyMatch(
                run ->
                    getState(run.run()).resultDate == null || getState(run.run()).closed != null);
    CompletableFuture<?> fetched =
        isPending ? fetchResult(date) : CompletableFuture.completedFuture(date);
    return fetched.thenCompose(result -> store.runAfterUpdates(() -> {}));
  }

  private CompletableFuture<Reply.Tokens> fetchTokens(Query.GetTokens query) {
    return ledger
        .fetch(query, Reply.Tokens.class)
        .thenCompose(
            reply -> plans.loadDate(reply.request().date(), scheduler).thenApply(loaded -> reply));
  }

  private Optional<RunState> findResultState(String date) {
    return states.entrySet().stream()
        .filter(entry -> date.equals(entry.getValue().resultDate))
        .max(Map.Entry.comparingByKey())
        .map(Map.Entry::getValue);
  }

  /** A closed run cannot change, so its final entry needs no further query. */
  private void storeFinalRounds() {
    for (Message.RunSummary run : listedRuns) {
      RunState state = getState(run.run());
      if (run.phase() == RunPhase.FINAL && state.closed != null) {
        storeRound(state.closed.toFinal(ledgerTimeMillis.getAsLong()));
        state.closed = null;
      }
    }
  }

  private void synchronizeDueRun() {
    if (hasRunList && listedRuns.stream().allMatch(run -> !run.isClosed() || hasRead(run.run()))) {
      hasReadBackups = true;
    }
    findDueRun()
        .ifPresent(
            run -> {
              if (run.isClosed() || ledger.hasPrefetchedReply(run.createTokenQuery())) {
                fetchRound(run);
              } else if (!isScheduled) {
                isScheduled = true;
                scheduler.schedule(
                    random.nextLong(1 + SPREAD_NANOS_PER_AGENT * run.agentCount()),
                    () -> {
                      isScheduled = false;
                      findDueRun().ifPresent(this::fetchRound);
                    });
              }
            });
  }

  private boolean hasRead(long run) {
    return backups.hasRestored(run) || getState(run).isComplete;
  }

  /** One run is fetched at a time: closed runs first, and of those the newest. */
  private Optional<Message.RunSummary> findDueRun() {
    return listedRuns.stream()
        .filter(run -> !isFetching && isDue(run, getState(run.run())))
        .max(
            Comparator.comparing(Message.RunSummary::isClosed)
                .thenComparingLong(Message.RunSummary::run));
  }

  private static boolean isDue(Message.RunSummary run, RunState state) {
    return state.isComplete
        ? state.isReopened || !state.revisedAgents.isEmpty()
        : run.isClosed() || run.settledRound().orElse(-1) > state.fetchedRound;
  }

  private void fetchRound(Message.RunSummary run) {
    isFetching = true;
    RunState state = getState(run.run());
    if (run.isClosed() && state.closedNanos.isEmpty()) {
      state.closedNanos = OptionalLong.of(scheduler.getNanoTime());
    }

    var unused =
        fetchTokens(run.createTokenQuery())
            .thenCompose(round -> storeFetchedRound(round, state, run.agentCount()))
            .whenComplete(
                (reply, failure) -> {
                  if (failure != null) {
                    handleFailure(run, state, failure);
                  }
                  if (failure != null
                      && failure.getCause() instanceof RefusedException refused
                      && refused.getCause() != null) {
                    // The cause is the disk, which fails at once, and not a timeout of the ledger.
                    scheduler.schedule(DISK_RETRY_NANOS, this::finishFetch);
                  } else {
                    finishFetch();
                  }
                });
  }

  private void finishFetch() {
    isFetching = false;
    synchronizeDueRun();
  }

  /**
   * Polls can still arrive while no request gets through, so this also counts as a lost connection.
   */
  private void handleFailure(Message.RunSummary run, RunState state, Throwable failure) {
    storePolledTokens();
    if (!(failure.getCause() instanceof RefusedException refused
        && refused.getReason() == RefusedException.Reason.UNAVAILABLE)) {
      LOG.warn("Cannot synchronize the selections of run {}", run.id(), failure);
      state.isComplete = true;
      state.isReopened = false;
      state.revisedAgents.clear();
    }
  }

  private CompletableFuture<?> storeFetchedRound(
      Reply.Tokens reply, RunState state, int agentCount) {
    KnownRound round = KnownRound.create(reply, ledgerTimeMillis.getAsLong());
    state.fetchedRound = reply.round();
    if (reply.round() >= state.storedRound && !state.isComplete) {
      state.storedRound = reply.round();
      storeRound(round);
      state.closed = reply.isLast() && !round.isFinal() ? round : null;
    }
    if (!reply.isLast()) {
      return CompletableFuture.completedFuture(round);
    }
    state.polled = null;
    state.resultDate = reply.request().date();
    storeFinalRounds();
    return backups
        .restoreBackups(reply)
        .thenCompose(restored -> awaitBackupTurn(reply, state, agentCount))
        .thenCompose(isDue -> storeBackups(reply, round, state));
  }

  /** All homes learn of a run's close at once. A host of several agents paces its own backups. */
  private CompletableFuture<?> awaitBackupTurn(Reply.Tokens reply, RunState state, int agentCount) {
    int[] agents = reply.agents();
    boolean isFirst =
        agents.length == 1
            && (state.isReopened || (!state.isComplete && reply.backedUpRows().isEmpty()));
    int turn = isFirst ? agents[0] % Math.max(1, agentCount) / HOMES_PER_BACKUP_TURN : 0;
    var isDue = new CompletableFuture<Boolean>();
    long nowNanos = scheduler.getNanoTime();
    long delayNanos =
        Timeouts.BACKUP_NANOS_PER_HOME * HOMES_PER_BACKUP_TURN * turn
            - (nowNanos - state.closedNanos.orElse(nowNanos));
    if (delayNanos <= 0) {
      isDue.complete(true);
    } else {
      scheduler.schedule(delayNanos, () -> isDue.complete(true));
    }
    return isDue;
  }

  /** An earlier process may have taken a request that it could not back up. */
  private CompletableFuture<?> storeBackups(Reply.Tokens reply, KnownRound round, RunState state) {
    String date = reply.request().date();
    boolean isNewestResult = findResultState(date).filter(state::equals).isPresent();
    Set<Integer> agents = new HashSet<>(state.revisedAgents);
    state.revisedAgents.clear();
    boolean isEveryAgentDue = !state.isComplete || state.isReopened;
    state.isReopened = false;
    for (int row = 0; isEveryAgentDue && row < reply.agents().length; row++) {
      int agent = reply.agents()[row];
      if (!reply.backedUpRows().get(row) || (isNewestResult && store.hasHomeState(agent, date))) {
        agents.add(agent);
      }
    }
    if (reply.archive().isPresent()) {
      // Only the backup of the earlier release has the counted plan.
      reply.backedUpRows().stream().forEach(row -> agents.remove(reply.agents()[row]));
    }
    return backups
        .storeBackups(round, Arrays.stream(reply.agents()).filter(agents::contains).toArray())
        .whenComplete(
            (stored, failure) -> {
              if (failure == null) {
                LOG.info("Backed up the selections of run {}", reply.runId());
                state.isComplete = true;
              } else {
                state.revisedAgents.addAll(agents);
              }
            });
  }

  private void storeRound(KnownRound round) {
    storeRound(round.request().date(), known -> round);
  }

  private void storeRound(String date, Function<KnownRounds, KnownRound> createRound) {

    store.updateRounds(date, known -> known.withRound(createRound.apply(known)));
  }

  private Set<Long> listKeys() {
    return listedRuns.stream().map(Message.RunSummary::run).collect(Collectors.toSet());
  }

  private RunState getState(long run) {
    return states.computeIfAbsent(run, unused -> new RunState());
  }
}
