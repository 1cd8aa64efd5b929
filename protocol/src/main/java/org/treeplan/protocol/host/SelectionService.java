package org.treeplan.protocol.host;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import org.treeplan.protocol.agent.LedgerClient;
import org.treeplan.protocol.member.Selection;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.message.Query;
import org.treeplan.protocol.message.Reply;

/** Answers a host's selection queries from the ledger. Runs on the host's scheduler. */
final class SelectionService {
  /** {@code selections} has the host's agents in the run with key {@code run}. */
  private record FinalRound(long run, Selections selections) {}

  private final HostEnvironment environment;
  private final LedgerClient ledger;
  private final BackupService backups;
  private final Set<Integer> agents;
  private final Map<Query.RoundSelector, CompletableFuture<Selections>> queries = new HashMap<>();

  /** Saves resolving every agent for each query. The ledger still confirms each use. */
  private Optional<FinalRound> finalRound = Optional.empty();

  SelectionService(
      HostEnvironment environment,
      LedgerClient ledger,
      BackupService backups,
      Set<Integer> agents) {
    this.environment = environment;
    this.ledger = ledger;
    this.backups = backups;
    this.agents = agents;
  }

  /** Answers from a query that is sent after this call, which keeps it linearizable. */
  CompletableFuture<Selections> queryRound(Query.RoundSelector selector) {
    CompletableFuture<Selections> earlier = queries.get(selector);
    return earlier == null
        ? joinQuery(selector)
        : earlier.handle((resolved, failure) -> selector).thenCompose(this::joinQuery);
  }

  /** New plans for the ISO {@code date} can have a counted plan, at another index. */
  void invalidateRound(String date) {
    finalRound = finalRound.filter(cached -> !cached.selections().request().date().equals(date));
  }

  /** Returns the query that is in flight, or else sends one. */
  private CompletableFuture<Selections> joinQuery(Query.RoundSelector selector) {
    queries.values().removeIf(CompletableFuture::isDone);
    return queries.computeIfAbsent(selector, this::fetchRound);
  }

  private CompletableFuture<Selections> fetchRound(Query.RoundSelector selector) {
    Optional<FinalRound> cached = finalRound;
    return ledger
        .fetch(new Query.GetTokens(selector, cached.map(FinalRound::run)), Reply.class)
        .thenCompose(
            reply ->
                reply instanceof Reply.Tokens tokens
                    ? environment
                        .plans()
                        .loadDate(tokens.request().date(), environment.scheduler())
                        .thenCompose(loaded -> resolveTokens(tokens))
                    : CompletableFuture.completedFuture(cached.orElseThrow().selections()));
  }

  /** An agent that has lost its counted plan reads its backup. */
  private CompletableFuture<Selections> resolveTokens(Reply.Tokens reply) {
    KnownRound round = KnownRound.create(reply, 0);
    KnownRounds known =
        reply.archive().isPresent()
            ? KnownRounds.NONE
            : environment.rounds().getRounds(reply.request().date());
    Map<Integer, Selection> selections = new TreeMap<>();
    var reader = new RoundReader(round, known, environment.plans());
    Arrays.stream(reply.agents())
        .filter(agents::contains)
        .forEach(agent -> selections.put(agent, resolveSelection(reply, reader, agent)));
    IntPredicate isLost = agent -> isUnresolved(Objects.requireNonNull(selections.get(agent)));
    return backups
        .fetchBackups(reply, isLost)
        .thenApply(
            fetched -> {
              var restored =
                  new RoundReader(
                      round,
                      known.withHistories(BackupService.toHistories(fetched)),
                      environment.plans());
              for (Command.Backup backup : fetched) {
                selections.put(backup.agent(), resolveSelection(reply, restored, backup.agent()));
              }
              return createSelections(reply, List.copyOf(selections.values()));
            });
  }

  private Selections createSelections(Reply.Tokens reply, List<Selection> resolved) {
    var selections =
        new Selections(
            reply.runId(),
            reply.request(),
            reply.round(),
            reply.isFinal(),
            resolved,
            reply.openedAtMillis());
    if (reply.isFinal() && resolved.stream().noneMatch(SelectionService::isUnresolved)) {
      finalRound = Optional.of(new FinalRound(reply.run(), selections));
    }
    return selections;
  }

  private Selection resolveSelection(Reply.Tokens reply, RoundReader reader, int agent) {
    return backups
        .readAgent(
            agent,
            identity -> reader.resolveSelection(identity, () -> computeProfile(reply, agent)))
        .orElseGet(() -> Selection.createUnresolved(agent));
  }

  private static int[] computeProfile(Reply.Tokens reply, int agent) {
    int row = Arrays.binarySearch(reply.agents(), agent);
    int[] watts =
        reply.request().computeProfile(reply.dailyWattHours()[row], reply.fallbackWatts());
    Arrays.fill(watts, 0, reply.firstCountedSlots()[row], 0);
    return watts;
  }

  private static boolean isUnresolved(Selection selection) {
    return selection.kind() == Selection.Kind.UNRESOLVED;
  }
}
