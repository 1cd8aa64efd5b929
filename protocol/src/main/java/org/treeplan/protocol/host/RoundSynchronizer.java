package org.treeplan.protocol.host;

import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.message.Query;
import org.treeplan.protocol.message.Reply;
import org.treeplan.protocol.run.Amendment;
import org.treeplan.protocol.run.RunPhase;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.runtime.RefusedException;
import org.treeplan.protocol.runtime.Scheduler;

/**
 * Keeps the {@link RoundStore} current. It fetches a run's tokens when the search settles and when
 * the run closes, and then backs up the selections. If the connection is lost in between, it stores
 * the committed tokens of the last poll. Runs on the host's scheduler. See
 * journal/0181-instructions.md.
 */
final class RoundSynchronizer {
  private static final Logger LOG = LoggerFactory.getLogger(RoundSynchronizer.class);

  /** Spreads the queries that are not urgent over 2 s per 40,000 agents. */
  private static final long SPREAD_NANOS_PER_AGENT = 50_000;

  private static final long DISK_RETRY_NANOS = 1_000_000_000;

  private static final class RunState {
    @Nullable PolledTokens polled;
    int storedRound = -1;
    int fetchedRound = -1;

    /** The last round, until it is stored as final. */
    @Nullable KnownRound closed;

    boolean isComplete;
  }

  private final Scheduler scheduler;
  private final RandomGenerator random;
  private final RoundStore store;
  private final SelectionService selections;
  private final LongSupplier ledgerTimeMillis;
  private final Map<Long, RunState> states = new HashMap<>();
  private List<Message.RunSummary> listedRuns = List.of();
  private boolean isFetching;
  private boolean isScheduled;

  RoundSynchronizer(
      HostEnvironment environment, SelectionService selections, LongSupplier ledgerTimeMillis) {
    scheduler = environment.scheduler();
    random = environment.random();
    store = environment.rounds();
    this.selections = selections;
    this.ledgerTimeMillis = ledgerTimeMillis;
  }

  void recordPoll(PolledTokens polled) {
    getState(polled.getSpec().key()).polled = polled;
  }

  void receiveRunList(List<Message.RunSummary> runs) {
    listedRuns = runs;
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

  /** Stores the round that stands for the ISO {@code date}. */
  CompletableFuture<String> fetchResult(String date) {
    return selections
        .fetchRound(new Query.RoundSelector(date, true, Optional.empty()))
        .thenApply(
            resolved -> {
              storeRound(createRound(resolved.tokens(), selections.listRestoredPlans(resolved)));
              return date;
            });
  }

  /**
   * Completes, on any thread, once the store has the result that {@code request} amends. Without
   * it, a member cannot know what its home does in the frozen slots.
   */
  CompletableFuture<?> loadBase(RunRequest request) {
    Optional<Amendment.Ancestor> base = request.findBase();
    String date = request.date();
    if (base.isEmpty()
        || (request.getFrozenSlotCount() == 0
            && request.amendment().filter(Amendment::freezesNextDay).isEmpty())) {
      return CompletableFuture.completedFuture(date);
    }
    Runnable requireBase =
        () ->
            RefusedException.Reason.UNAVAILABLE.require(
                store.getRounds(date).hasFinalRound(base.get().run()),
                "the result for %s is not stored",
                date);
    CompletableFuture<String> stored = store.runAfterUpdates(requireBase).thenApply(unused -> date);
    return stored.exceptionallyComposeAsync(
        failure ->
            fetchResult(date)
                .thenCompose(unused -> store.runAfterUpdates(requireBase))
                .thenApply(unused -> date),
        scheduler);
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
    findDueRun()
        .ifPresent(
            run -> {
              if (run.isClosed()) {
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

  /** One run is fetched at a time: closed runs first, and of those the newest. */
  private Optional<Message.RunSummary> findDueRun() {
    return listedRuns.stream()
        .filter(run -> !isFetching && isDue(run, getState(run.run())))
        .max(
            Comparator.comparing(Message.RunSummary::isClosed)
                .thenComparingLong(Message.RunSummary::run));
  }

  private static boolean isDue(Message.RunSummary run, RunState state) {
    return !state.isComplete
        && (run.isClosed() || run.settledRound().orElse(-1) > state.fetchedRound);
  }

  private void fetchRound(Message.RunSummary run) {
    isFetching = true;
    RunState state = getState(run.run());

    var unused =
        selections
            .fetchRound(new Query.RoundSelector(run.id(), false, Optional.empty()))
            .thenCompose(round -> storeFetchedRound(round, state))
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
    }
  }

  private CompletableFuture<Reply.Done> storeFetchedRound(
      SelectionService.Resolved resolved, RunState state) {
    Reply.Tokens tokens = resolved.tokens();
    KnownRound round = createRound(tokens, selections.listRestoredPlans(resolved));
    state.fetchedRound = tokens.round();
    if (tokens.round() >= state.storedRound) {
      state.storedRound = tokens.round();
      storeRound(round);
    }
    if (!tokens.isLast()) {
      return CompletableFuture.completedFuture(new Reply.Done());
    }
    state.polled = null;
    state.closed = round.isFinal() ? null : round;
    storeFinalRounds();
    return selections
        .storeBackups(resolved)
        .thenApply(
            done -> {
              LOG.info("Backed up the selections of run {}", tokens.runId());
              state.isComplete = true;
              return done;
            });
  }

  private KnownRound createRound(Reply.Tokens tokens, List<KnownRound.RestoredPlan> restored) {
    return new KnownRound(
        tokens.run(),
        tokens.runId(),
        tokens.openedAtMillis(),
        tokens.request(),
        Optional.of(
            new KnownRound.Confirmation(
                tokens.round(),
                tokens.isFinal(),
                ledgerTimeMillis.getAsLong(),
                new int[0],
                !tokens.isLast())),
        tokens.totalWatts(),
        tokens.agents(),
        tokens.tokens(),
        restored,
        tokens.initialTotalWatts(),
        tokens.isLast() ? tokens.backedUpRows() : new BitSet());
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
