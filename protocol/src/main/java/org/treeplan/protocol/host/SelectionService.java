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
import org.treeplan.protocol.run.RunRequest;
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
  private final Map<Integer, AgentIdentity> identities = new HashMap<>();
  private final LruCache<Long, Map<Integer, SelectionReader>> readersByRun = new LruCache<>(1);

  /** Decrypted backups by agent. They are valid only for the final round, which never changes. */
  private final LruCache<Long, Map<Integer, Selection>> backupsByRun = new LruCache<>(1);

  /** Has an entry while a query is in flight, with the callers that arrived after it was sent. */
  private final Map<RoundSelector, List<CompletableFuture<Selections>>> waitingCallers =
      new HashMap<>();

  /** Saves resolving every agent for each query. The ledger still confirms each use. */
  private Optional<Resolved> finalRound = Optional.empty();

  SelectionService(
      Executor scheduler, LedgerClient ledger, PlanSource plans, List<AgentIdentity> identities) {
    this.scheduler = scheduler;
    this.ledger = ledger;
    this.plans = plans;
    identities.forEach(identity -> this.identities.put(identity.getNumber(), identity));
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

  /** Stores the selected plans of a final run at the ledger, each encrypted to its agent. */
  CompletableFuture<?> storeBackups(String runId) {
    return fetchSelections(new RoundSelector(runId, false, Optional.empty()))
        .thenCompose(
            resolved -> {
              Selections round = resolved.selections();
              List<Command.Backup> backups =
                  round.selections().stream()
                      .filter(selection -> round.isFinal() && selection.plans().isPresent())
                      .map(
                          selection ->
                              new Command.Backup(
                                  selection.agent(),
                                  getReader(resolved.run(), round.request(), selection.agent())
                                      .encryptBackup(selection)))
                      .toList();
              int chunkSize =
                  BACKUP_BYTES_PER_COMMAND
                      / (Integer.BYTES * Aggregate.getWidth(round.request().getSlotCount()));
              CompletableFuture<Reply.Done> stored =
                  CompletableFuture.completedFuture(new Reply.Done());
              for (int first = 0; first < backups.size(); first += chunkSize) {
                Command command =
                    new Command.StoreBackups(
                        resolved.run(),
                        backups.subList(first, Math.min(first + chunkSize, backups.size())));
                stored = stored.thenCompose(unused -> ledger.fetch(command, Reply.Done.class));
              }
              return stored;
            });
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
    for (int i = 0; i < round.agents().length; i++) {
      int agent = round.agents()[i];
      if (identities.containsKey(agent)) {
        selections.put(
            agent,
            getReader(round.run(), round.request(), agent)
                .resolve(round.tokens().get(i), round.dailyWattHours()[i]));
      }
    }
    int[] unresolved =
        selections.values().stream()
            .filter(selection -> round.isFinal() && selection.kind() == Selection.Kind.UNRESOLVED)
            .mapToInt(Selection::agent)
            .toArray();
    return fetchBackups(round, unresolved)
        .thenApply(
            backups -> {
              backups.forEach(backup -> selections.put(backup.agent(), backup));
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

  /** Returns the final selections of those {@code agents} that have a backup. */
  private CompletableFuture<List<Selection>> fetchBackups(Reply.Tokens round, int[] agents) {
    if (agents.length == 0) {
      // A query on another run must not evict the cached backups.
      return CompletableFuture.completedFuture(List.of());
    }
    Map<Integer, Selection> decrypted =
        backupsByRun.computeIfAbsent(round.run(), unused -> new HashMap<>());
    return ledger
        .fetchPages(
            Arrays.stream(agents).filter(agent -> !decrypted.containsKey(agent)).toArray(),
            page -> new Query.GetBackups(round.run(), page),
            Reply.Backups.class,
            Reply.Backups::backups)
        .thenApply(
            backups -> {
              for (Command.Backup backup : backups) {
                decrypted.put(
                    backup.agent(),
                    getReader(round.run(), round.request(), backup.agent())
                        .decryptBackup(backup.ciphertext()));
              }
              return Arrays.stream(agents)
                  .mapToObj(decrypted::get)
                  .filter(Objects::nonNull)
                  .toList();
            });
  }

  private SelectionReader getReader(long run, RunRequest request, int agent) {
    return readersByRun
        .computeIfAbsent(run, unused -> new HashMap<>())
        .computeIfAbsent(
            agent,
            unused ->
                new SelectionReader(
                    Objects.requireNonNull(identities.get(agent)), plans, run, request));
  }
}
