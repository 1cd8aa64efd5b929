package org.treeplan.protocol.host;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.protocol.agent.LedgerClient;
import org.treeplan.protocol.member.AgentIdentity;
import org.treeplan.protocol.member.PlanSource;
import org.treeplan.protocol.member.Selection;
import org.treeplan.protocol.member.SelectionReader;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.message.Query;
import org.treeplan.protocol.message.Query.RoundSelector;
import org.treeplan.protocol.message.Reply;
import org.treeplan.protocol.runtime.LruCache;

/**
 * Answers a host's selection queries from the ledger, and backs up its agents' final plans there.
 */
final class SelectionService {
  private static final int BACKUP_BYTES_PER_COMMAND = 128 << 10;

  private record Resolved(long run, Selections selections) {}

  private final Executor scheduler;
  private final LedgerClient ledger;
  private final PlanSource plans;
  private final Map<Integer, AgentIdentity> identities;
  private final LruCache<Long, Map<Integer, SelectionReader>> readersByRun = new LruCache<>(1);

  /** Backups by agent. They are valid only for the last round, which never changes. */
  private final LruCache<Long, Map<Integer, Command.Backup>> backupsByRun = new LruCache<>(1);

  /** Has an entry while a query is in flight, with the callers that arrived after it was sent. */
  private final Map<RoundSelector, List<CompletableFuture<Selections>>> waitingCallers =
      new HashMap<>();

  /** Saves resolving every agent for each query. The ledger still confirms each use. */
  private Optional<Resolved> finalRound = Optional.empty();

  SelectionService(
      Executor scheduler,
      LedgerClient ledger,
      PlanSource plans,
      Map<Integer, AgentIdentity> identities) {
    this.scheduler = scheduler;
    this.ledger = ledger;
    this.plans = plans;
    this.identities = identities;
  }

  /**
   * Completes {@code caller} from a query that is sent after this call, which keeps it
   * linearizable.
   */
  void querySelections(RoundSelector selector, CompletableFuture<Selections> caller) {
    List<CompletableFuture<Selections>> waiting = waitingCallers.get(selector);
    if (waiting == null) {
      sendQuery(selector, List.of(caller));
    } else {
      waiting.add(caller);
    }
  }

  /** Returns the tokens of the latest round of {@code runId}. */
  CompletableFuture<Reply.Tokens> fetchTokens(String runId) {
    return ledger.fetch(
        new Query.GetTokens(new RoundSelector(runId, false, Optional.empty()), Optional.empty()),
        Reply.Tokens.class);
  }

  /** Loads the plans of the last {@code round}, and fetches the backups of those that are lost. */
  CompletableFuture<List<KnownRound.RestoredPlan>> restorePlans(Reply.Tokens round) {
    String date = round.request().date();
    return plans
        .loadDate(date, scheduler)
        .thenCompose(
            loaded ->
                fetchBackups(
                    round, listUnresolved(resolveRows(round, round.backedUpRows().stream()))))
        .thenApply(
            backups ->
                backups.stream()
                    .map(
                        backup ->
                            new KnownRound.RestoredPlan(
                                backup,
                                plans
                                    .findLatestVersion(backup.agent(), date, round.openedAtMillis())
                                    .map(
                                        latest ->
                                            getIdentity(backup.agent())
                                                .computeDigest(
                                                    round.request().getFirstRun(round.run()),
                                                    latest))))
                    .toList());
  }

  /** Returns whether an agent has lost its plans, and has no backup in {@code round}. */
  boolean lacksBackups(Reply.Tokens round) {
    IntStream rows = IntStream.range(0, round.agents().length);
    return listUnresolved(resolveRows(round, rows.filter(row -> !round.backedUpRows().get(row))))
            .length
        > 0;
  }

  /**
   * Stores the selected plans of the last {@code round} at the ledger, each encrypted to its agent.
   */
  CompletableFuture<Reply.Done> storeBackups(Reply.Tokens round) {
    // A whole plan covers up to two days.
    int chunkSize =
        BACKUP_BYTES_PER_COMMAND
            / (Integer.BYTES * Aggregate.getWidth(2 * round.request().getDaySlotCount()));
    int rowCount = round.agents().length;
    CompletableFuture<Reply.Done> stored = CompletableFuture.completedFuture(new Reply.Done());
    for (int first = 0; first < rowCount; first += chunkSize) {
      IntStream rows = IntStream.range(first, Math.min(first + chunkSize, rowCount));
      stored = stored.thenCompose(unused -> storeRows(round, rows));
    }
    return stored;
  }

  private CompletableFuture<Reply.Done> storeRows(Reply.Tokens round, IntStream rows) {
    List<Command.Backup> backups =
        resolveRows(round, rows.filter(row -> !round.backedUpRows().get(row)))
            .filter(selection -> selection.plans().isPresent())
            .map(
                selection ->
                    new Command.Backup(
                        selection.agent(),
                        getReader(round, selection.agent()).encryptBackup(selection)))
            .toList();
    return backups.isEmpty()
        ? CompletableFuture.completedFuture(new Reply.Done())
        : ledger.fetch(new Command.StoreBackups(round.run(), backups), Reply.Done.class);
  }

  private Stream<Selection> resolveRows(Reply.Tokens round, IntStream rows) {
    return rows.filter(row -> identities.containsKey(round.agents()[row]))
        .mapToObj(
            row ->
                getReader(round, round.agents()[row])
                    .resolve(
                        round.tokens().get(row),
                        round.dailyWattHours()[row],
                        round.fallbackWatts(),
                        round.earlierTokens(),
                        row));
  }

  private static int[] listUnresolved(Stream<Selection> selections) {
    return selections
        .filter(selection -> selection.kind() == Selection.Kind.UNRESOLVED)
        .mapToInt(Selection::agent)
        .toArray();
  }

  private void sendQuery(RoundSelector selector, List<CompletableFuture<Selections>> callers) {
    List<CompletableFuture<Selections>> waiting = new ArrayList<>();
    waitingCallers.put(selector, waiting);
    var unused =
        fetchSelections(selector)
            .whenComplete(
                (resolved, failure) -> {
                  waitingCallers.remove(selector);
                  if (!waiting.isEmpty()) {
                    sendQuery(selector, waiting);
                  }
                  for (CompletableFuture<Selections> caller : callers) {
                    if (failure == null) {
                      caller.complete(resolved.selections());
                    } else {
                      caller.completeExceptionally(failure);
                    }
                  }
                });
  }

  private CompletableFuture<Resolved> fetchSelections(RoundSelector selector) {
    Optional<Resolved> cached = finalRound;
    return ledger
        .fetch(new Query.GetTokens(selector, cached.map(Resolved::run)), Reply.class)
        .thenCompose(
            reply ->
                reply instanceof Reply.Tokens tokens
                    ? plans
                        .loadDate(tokens.request().date(), scheduler)
                        .thenCompose(loaded -> resolveTokens(tokens))
                        .thenApply(this::cacheIfComplete)
                    : CompletableFuture.completedFuture(cached.orElseThrow()));
  }

  /** An answer that lacks an agent's plans changes when they are submitted again. */
  private Resolved cacheIfComplete(Resolved resolved) {
    Selections round = resolved.selections();
    if (round.isFinal()
        && round.selections().stream()
            .allMatch(
                selection ->
                    selection.plans().isPresent()
                        || selection.kind() == Selection.Kind.STANDARD_PROFILE)) {
      finalRound = Optional.of(resolved);
    }
    return resolved;
  }

  private CompletableFuture<Resolved> resolveTokens(Reply.Tokens round) {
    Map<Integer, Selection> selections = new LinkedHashMap<>();
    resolveRows(round, IntStream.range(0, round.agents().length))
        .forEach(selection -> selections.put(selection.agent(), selection));
    int[] unresolved = round.isLast() ? listUnresolved(selections.values().stream()) : new int[0];
    return fetchBackups(round, unresolved)
        .thenApply(
            backups -> {
              backups.forEach(
                  backup ->
                      selections.put(
                          backup.agent(),
                          getReader(round, backup.agent()).decryptBackup(backup.ciphertext())));
              return new Resolved(
                  round.run(),
                  new Selections(
                      round.runId(),
                      round.request(),
                      round.round(),
                      round.isFinal(),
                      List.copyOf(selections.values())));
            });
  }

  /** Returns the backups that exist for {@code agents}. */
  private CompletableFuture<List<Command.Backup>> fetchBackups(Reply.Tokens round, int[] agents) {
    if (agents.length == 0) {
      // A query on another run must not evict the cached backups.
      return CompletableFuture.completedFuture(List.of());
    }
    Map<Integer, Command.Backup> fetched =
        backupsByRun.computeIfAbsent(round.run(), unused -> new HashMap<>());
    return ledger
        .fetchPages(
            Arrays.stream(agents).filter(agent -> !fetched.containsKey(agent)).toArray(),
            page -> new Query.GetBackups(round.run(), page),
            Reply.Backups.class,
            Reply.Backups::backups)
        .thenApply(
            backups -> {
              backups.forEach(backup -> fetched.put(backup.agent(), backup));
              return Arrays.stream(agents).mapToObj(fetched::get).filter(Objects::nonNull).toList();
            });
  }

  private SelectionReader getReader(Reply.Tokens round, int agent) {
    return readersByRun
        .computeIfAbsent(round.run(), unused -> new HashMap<>())
        .computeIfAbsent(
            agent,
            unused -> new SelectionReader(getIdentity(agent), plans, round.run(), round.request()));
  }

  private AgentIdentity getIdentity(int agent) {
    return Objects.requireNonNull(identities.get(agent));
  }
}
