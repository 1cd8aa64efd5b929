package org.treeplan.protocol.host;

import java.time.LocalDate;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.IntPredicate;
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

  private static final long DISK_RETRY_NANOS = 1_000_000_000;
  private static final long ERROR_RETRY_NANOS = 30 * DISK_RETRY_NANOS;

  private static final class RunState {
    @Nullable PolledTokens polled;
    int storedRound = -1;
    int fetchedRound = -1;

    /** The last round, until it is stored as final. */
    @Nullable KnownRound closed;

    /** When this host first asked for the last round. */
    OptionalLong closedNanos = OptionalLong.empty();

    /** Present once the last round is stored, with the lost plans that it counts. */
    Optional<BackupUploader.Result> result = Optional.empty();

    /** Whether a fetch has failed although the ledger was reachable. */
    boolean hasFailed;

    /** Set after such a failure, so that the other runs go first. */
    boolean awaitsRetry;
  }

  private final Scheduler scheduler;
  private final RandomGenerator random;
  private final RoundStore store;
  private final PlanSource plans;
  private final LedgerClient ledger;
  private final BackupService backups;
  private final HomeStateReader homeStates;
  private final BackupUploader uploader;
  private final LongSupplier ledgerTimeMillis;
  private final Map<Long, RunState> states = new HashMap<>();
  private List<Message.RunSummary> listedRuns = List.of();
  private boolean isFetching;

  /** The ledger's reply to the latest fetch. Cancelling it ends that fetch, unless it is done. */
  private CompletableFuture<?> pendingReply = CompletableFuture.allOf();

  /** Whether the latest fetch asks for a last round, through the current gateway. */
  private boolean awaitsLastRound;

  private boolean isScheduled;
  private boolean hasRunList;
  private boolean hasCheckedSecrets;
  private boolean mayHaveBackups;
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
    homeStates =
        new HomeStateReader(environment, ledger, backups.getIdentities(), this::finishHomeStates);
    uploader = new BackupUploader(environment, ledger, backups, homeStates, ledgerTimeMillis);
  }

  /** Call it once the agents' secrets have been checked. */
  void startBackups(IntPredicate hasEnrolledSecret, boolean hasBackups) {
    hasCheckedSecrets = true;
    mayHaveBackups |= hasBackups;
    uploader.start(hasEnrolledSecret);
    synchronizeBackups();
  }

  void recordPoll(PolledTokens polled) {
    getState(polled.getSpec().key()).polled = polled;
  }

  /** A restore has the backups of an earlier time, so all are merged and stored again. */
  void receiveRunList(Message.RunList list) {
    uploader.setHostCount(list.hostCount());
    if (hasRunList && list.restoredAtMillis() != knownRestoreMillis) {
      mayHaveBackups = true;
      homeStates.reset();
      uploader.addCountedPlans();
    }
    knownRestoreMillis = list.restoredAtMillis();
    listedRuns = list.runs();
    hasRunList = true;
    states.keySet().retainAll(listKeys());
    storeFinalRounds();
    cancelObsoleteFetch();
    synchronizeDueRun();
  }

  /** Call it when the host leaves its gateway, which loses the pending queries. */
  void onDetached() {
    awaitsLastRound = false;
    storePolledTokens();
  }

  /** A last round must not wait for the retries of another query, which take up to 9 s each. */
  private void cancelObsoleteFetch() {
    if (listedRuns.stream()
        .filter(run -> run.isClosed() && isDue(run, getState(run.run())))
        .anyMatch(run -> !awaitsLastRound || ledger.hasPrefetchedReply(run.createTokenQuery()))) {
      pendingReply.cancel(false);
    }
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

  /** Replaces the backups of {@code agent} for the ISO {@code date} and for its devices. */
  void notifyPlans(int agent, String date) {
    uploader.notifyPlans(agent, date);
  }

  /** Stores the round that stands for the ISO {@code date}, and reads its backups. */
  CompletableFuture<KnownRound> fetchResult(String date) {
    return ledger
        .fetch(
            new Query.GetTokens(
                new Query.RoundSelector(date, true, Optional.empty()), Optional.empty()),
            Reply.Tokens.class)
        .thenCompose(this::loadPlans)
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
   * Completes once the host has the result that {@code request} amends, and the backups of its
   * date. An old disk must not offer its plans before that.
   */
  CompletableFuture<?> loadBase(RunRequest request) {
    CompletableFuture<?> base =
        request.findBase().filter(run -> !backups.hasRestored(run)).isPresent()
            ? fetchResult(request.date())
            : CompletableFuture.completedFuture(request);
    return base.thenCompose(loaded -> homeStates.getLatestAttempt())
        .thenAccept(
            attempt ->
                RefusedException.Reason.UNAVAILABLE.require(
                    attempt.hasRestored(request.date()),
                    "the backups for %s could not be restored",
                    request.date()));
  }

  /**
   * Completes, on any thread, once the plans of {@code request} have the load that the previous
   * date moves past midnight. Round 0 follows that date's final entry at once, and may overtake the
   * run list, so a run that is listed as open may have ended too.
   */
  CompletableFuture<?> loadPreviousResult(RunRequest request) {
    String date = LocalDate.parse(request.date()).minusDays(1).toString();
    boolean isPending =
        listedRuns.stream()
            .filter(run -> run.id().startsWith(date))
            .anyMatch(
                run -> getState(run.run()).result.isEmpty() || getState(run.run()).closed != null);
    CompletableFuture<?> fetched =
        isPending ? fetchResult(date) : CompletableFuture.completedFuture(date);
    return fetched.thenCompose(result -> store.runAfterUpdates(() -> {}));
  }

  private CompletableFuture<Reply.Tokens> loadPlans(Reply.Tokens reply) {
    return plans.loadDate(reply.request().date(), scheduler).thenApply(loaded -> reply);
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
    synchronizeBackups();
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

  /** The home states follow the results, under which they are restored. */
  private void synchronizeBackups() {
    Map<String, BackupUploader.Result> results = new TreeMap<>();
    Set<String> unreadIds = new HashSet<>();
    boolean hasTriedResults = hasRunList && hasCheckedSecrets;
    for (Message.RunSummary run : listedRuns) {
      RunState state = getState(run.run());
      state.result.ifPresent(
          result ->
              results.merge(
                  result.round().request().date(),
                  result,
                  BinaryOperator.maxBy(Comparator.comparingLong(each -> each.round().run()))));
      if (run.isClosed() && state.result.isEmpty()) {
        unreadIds.add(run.id());
        hasTriedResults &= state.hasFailed;
      }
    }
    uploader.setResults(results, unreadIds);
    if (hasTriedResults) {
      homeStates.start(mayHaveBackups);
    }
    CompletableFuture<HomeStateReader.Attempt> attempt = homeStates.getLatestAttempt();
    if (unreadIds.isEmpty() && attempt.isDone() && attempt.join().isComplete()) {
      hasReadBackups = true;
    }
  }

  private void finishHomeStates() {
    uploader.addHomeStates(homeStates.getLatestAttempt().join());
    synchronizeBackups();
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
    return state.result.isEmpty()
        && !state.awaitsRetry
        && (run.isClosed() || run.settledRound().orElse(-1) > state.fetchedRound);
  }

  private void fetchRound(Message.RunSummary run) {
    isFetching = true;
    RunState state = getState(run.run());
    if (run.isClosed() && state.closedNanos.isEmpty()) {
      state.closedNanos = OptionalLong.of(scheduler.getNanoTime());
    }

    CompletableFuture<Reply.Tokens> tokens =
        ledger.fetch(run.createTokenQuery(), Reply.Tokens.class);
    pendingReply = tokens;
    awaitsLastRound = run.isClosed();
    var unused =
        tokens
            .thenCompose(this::loadPlans)
            .thenCompose(round -> storeFetchedRound(round, state, run.agentCount()))
            .whenComplete(
                (reply, failure) -> {
                  if (failure != null && !tokens.isCancelled()) {
                    handleFailure(run, state, failure);
                  }
                  finishFetch();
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
    boolean isUnavailable = BackupService.isUnavailable(failure);
    if (!isUnavailable) {
      LOG.warn("Cannot synchronize the selections of run {}", run.id(), failure);
    }
    // A disk error has a cause. It fails at once, unlike a timeout of the ledger.
    if (!isUnavailable || Objects.requireNonNull(failure.getCause()).getCause() != null) {
      state.hasFailed = true;
      state.awaitsRetry = true;
      scheduler.schedule(
          isUnavailable ? DISK_RETRY_NANOS : ERROR_RETRY_NANOS,
          () -> {
            state.awaitsRetry = false;
            synchronizeDueRun();
          });
    }
  }

  private CompletableFuture<?> storeFetchedRound(
      Reply.Tokens reply, RunState state, int agentCount) {
    KnownRound round = KnownRound.create(reply, ledgerTimeMillis.getAsLong());
    state.fetchedRound = reply.round();
    if (reply.round() >= state.storedRound) {
      state.storedRound = reply.round();
      storeRound(round);
      state.closed = reply.isLast() && !round.isFinal() ? round : null;
    }
    if (!reply.isLast()) {
      return CompletableFuture.completedFuture(round);
    }
    state.polled = null;
    storeFinalRounds();
    var result =
        new BackupUploader.Result(
            round,
            reply.backedUpRows(),
            state.closedNanos.orElseGet(scheduler::getNanoTime),
            agentCount);
    return backups.restoreBackups(reply).thenRun(() -> state.result = Optional.of(result));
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
