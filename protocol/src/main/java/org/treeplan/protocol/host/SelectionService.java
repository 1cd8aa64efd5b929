package org.treeplan.protocol.host;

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
import org.treeplan.protocol.member.ServedPlan;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.message.Query;
import org.treeplan.protocol.message.Query.RoundSelector;
import org.treeplan.protocol.message.Reply;
import org.treeplan.protocol.message.Scope;
import org.treeplan.protocol.run.Amendment;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.runtime.LruCache;
import org.treeplan.protocol.runtime.RefusedException;

/**
 * Answers a host's selection queries from the ledger, and backs up its agents' final plans there.
 */
final class SelectionService {
  private static final int BACKUP_BYTES_PER_COMMAND = 128 << 10;

  /** {@code selections} has the host's agents in {@code tokens}. */
  record Resolved(Reply.Tokens tokens, Selections selections) {}

  private final Executor scheduler;
  private final LedgerClient ledger;
  private final PlanSource plans;
  private final RoundStore rounds;
  private final Map<Integer, AgentIdentity> identities;
  private final LruCache<Long, Map<Integer, SelectionReader>> readersByRun = new LruCache<>(1);

  private final Map<RoundSelector, CompletableFuture<Resolved>> queries = new HashMap<>();

  /** Saves resolving every agent for each query. The ledger still confirms each use. */
  private Optional<Resolved> finalRound = Optional.empty();

  SelectionService(
      Executor scheduler,
      LedgerClient ledger,
      PlanSource plans,
      RoundStore rounds,
      Map<Integer, AgentIdentity> identities) {
    this.scheduler = scheduler;
    this.ledger = ledger;
    this.plans = plans;
    this.rounds = rounds;
    this.identities = identities;
  }

  /** Answers from a query that is sent after this call, which keeps it linearizable. */
  CompletableFuture<Resolved> queryRound(RoundSelector selector) {
    CompletableFuture<Resolved> earlier = queries.get(selector);
    return earlier == null
        ? joinQuery(selector)
        : earlier.handle((resolved, failure) -> selector).thenCompose(this::joinQuery);
  }

  /** New plans for the ISO {@code date} can resolve a selection whose plans were lost. */
  void invalidateRound(String date) {
    finalRound = finalRound.filter(cached -> !cached.tokens().request().date().equals(date));
  }

  /** Returns the selections of {@code round} that only a backup holds, or whose disk may be old. */
  List<KnownRound.RestoredPlan> listRestoredPlans(Resolved round) {
    return round.selections().selections().stream()
        .filter(
            selection ->
                selection.planIndex() >= 0
                    && (selection.plans().isEmpty() || hasSkippedPlans(round.tokens(), selection)))
        .map(selection -> createRestoredPlan(round.tokens(), selection))
        .toList();
  }

  /**
   * A run counts the plans that are the latest at its start or later. Stored plans are therefore
   * outdated only if they were requested before the start of the run that selected the backup.
   */
  private KnownRound.RestoredPlan createRestoredPlan(Reply.Tokens round, Selection selection) {
    int agent = selection.agent();
    RunRequest request = round.request();

    long requestMillis = plans.getRequestMillis(agent, request.date(), round.openedAtMillis());
    return new KnownRound.RestoredPlan(
        createBackup(round, selection, ServedPlan.NONE),
        plans
            .findLatestVersion(agent, request.date(), round.openedAtMillis())
            .filter(latest -> requestMillis < getStartMillis(round, agent))
            .map(
                latest ->
                    getIdentity(agent).computeDigest(request.getFirstRun(round.run()), latest)),
        requestMillis);
  }

  /** Returns whether the latest plans precede the run that has selected a plan of another set. */
  private boolean hasSkippedPlans(Reply.Tokens round, Selection selection) {
    int agent = selection.agent();
    String date = round.request().date();
    long requestMillis = plans.getRequestMillis(agent, date, round.openedAtMillis());
    return round.isLast()
        && requestMillis > 0
        && requestMillis < getStartMillis(round, agent)
        && plans
            .findLatestVersion(agent, date, round.openedAtMillis())
            .filter(latest -> selection.plans().filter(latest::hasSameContent).isEmpty())
            .isPresent();
  }

  /**
   * Returns the start of the run that counted the shift or the anchor of {@code agent}, whichever
   * is later.
   */
  private static long getStartMillis(Reply.Tokens round, int agent) {
    int row = findRow(round, agent);
    int epoch = Scope.getEpoch(round.tokens().get(row).iteration());
    long shiftIndex =
        round.request().getAncestors().stream()
            .takeWhile(ancestor -> ancestor.lastEpoch() < epoch)
            .count();
    int anchorIndex = round.anchorRunIndexes().length == 0 ? 0 : round.anchorRunIndexes()[row];
    return round.startMillisByRun()[(int) Math.max(shiftIndex, anchorIndex)];
  }

  /** Stores the selections of the last {@code round} at the ledger, each encrypted to its agent. */
  CompletableFuture<Reply.Done> storeBackups(Resolved round) {
    Reply.Tokens tokens = round.tokens();
    List<Selection> missing =
        round.selections().selections().stream()
            .filter(selection -> selection.planIndex() >= 0)
            .filter(selection -> !tokens.backedUpRows().get(findRow(tokens, selection.agent())))
            .toList();
    // A whole plan covers up to two days.
    int chunkSize =
        BACKUP_BYTES_PER_COMMAND
            / (Integer.BYTES * Aggregate.getWidth(2 * tokens.request().getDaySlotCount()));
    CompletableFuture<Reply.Done> stored = CompletableFuture.completedFuture(new Reply.Done());
    for (int first = 0; first < missing.size(); first += chunkSize) {
      Stream<Command.Backup> backups =
          missing.subList(first, Math.min(first + chunkSize, missing.size())).stream()
              .map(
                  selection ->
                      createBackup(
                          tokens, selection, getServedPlan(tokens.request(), selection.agent())));
      stored =
          stored.thenCompose(
              unused ->
                  ledger.fetch(
                      new Command.StoreBackups(tokens.run(), backups.toList()), Reply.Done.class));
    }
    return stored;
  }

  private ServedPlan getServedPlan(RunRequest request, int agent) {
    return request.getFrozenSlotCount() == 0
        ? ServedPlan.NONE
        : rounds.getServedPlan(agent, request.date());
  }

  private Command.Backup createBackup(Reply.Tokens round, Selection selection, ServedPlan served) {
    return new Command.Backup(
        selection.agent(),
        getReader(round, selection.agent())
            .encryptBackup(selection, served.keepElapsedSlots(selection.toFollowedPlan().watts())));
  }

  /** Returns the query that is in flight, or else sends one. */
  private CompletableFuture<Resolved> joinQuery(RoundSelector selector) {
    queries.values().removeIf(CompletableFuture::isDone);
    return queries.computeIfAbsent(selector, this::fetchRound);
  }

  CompletableFuture<Resolved> fetchRound(RoundSelector selector) {
    Optional<Resolved> cached = finalRound;
    return ledger
        .fetch(
            new Query.GetTokens(selector, cached.map(round -> round.tokens().run())), Reply.class)
        .thenCompose(
            reply ->
                reply instanceof Reply.Tokens tokens
                    ? plans
                        .loadDate(tokens.request().date(), scheduler)
                        .thenCompose(loaded -> resolveTokens(tokens))
                    : CompletableFuture.completedFuture(cached.orElseThrow()));
  }

  /**
   * An agent that has lost a plan set reads its backup of {@code round}, or else that of the base.
   */
  private CompletableFuture<Resolved> resolveTokens(Reply.Tokens round) {
    Map<Integer, Selection> selections = new LinkedHashMap<>();
    IntStream.Builder backedUpAgents = IntStream.builder();
    IntStream.Builder inheritingAgents = IntStream.builder();
    Optional<Amendment.Ancestor> base = round.request().findBase();
    for (int row = 0; row < round.agents().length; row++) {
      int agent = round.agents()[row];
      if (!identities.containsKey(agent)) {
        continue;
      }
      Selection selection;
      try {
        selection =
            getReader(round, agent)
                .resolve(
                    round.tokens().get(row),
                    round.dailyWattHours()[row],
                    round.fallbackWatts(),
                    round.earlierTokens(),
                    row);
      } catch (RefusedException unreadable) {
        if (identities.size() == 1) {
          throw unreadable;
        }
        // One agent's unreadable file must not keep the round from the others.
        selections.put(agent, Selection.createUnresolved(agent));
        continue;
      }
      selections.put(agent, selection);
      boolean isLost = selection.kind() == Selection.Kind.UNRESOLVED;
      if (isLost && round.isLast() && round.backedUpRows().get(row)) {
        backedUpAgents.add(agent);
      } else if (isLost && base.isPresent()) {
        inheritingAgents.add(agent);
      }
    }
    return fetchBackups(round.run(), backedUpAgents)
        .thenCombine(
            fetchBackups(base.map(Amendment.Ancestor::run).orElse(0L), inheritingAgents),
            (own, inherited) -> {
              for (Command.Backup backup : own) {
                selections.put(
                    backup.agent(),
                    getReader(round, backup.agent()).decryptBackup(backup.ciphertext()));
              }
              for (Command.Backup backup : inherited) {
                selections.put(
                    backup.agent(),
                    getReader(round, backup.agent())
                        .continueBackup(
                            backup.ciphertext(), round, findRow(round, backup.agent())));
              }
              var resolved =
                  new Resolved(
                      round,
                      new Selections(
                          round.runId(),
                          round.request(),
                          round.round(),
                          round.isFinal(),
                          List.copyOf(selections.values()),
                          round.openedAtMillis()));
              if (round.isFinal()
                  && selections.values().stream()
                      .noneMatch(selection -> selection.kind() == Selection.Kind.UNRESOLVED)) {
                finalRound = Optional.of(resolved);
              }
              return resolved;
            });
  }

  /** Returns the backups that exist for the ascending {@code agents}. */
  private CompletableFuture<List<Command.Backup>> fetchBackups(long run, IntStream.Builder agents) {
    return ledger.fetchPages(
        agents.build().toArray(),
        page -> new Query.GetBackups(run, page),
        Reply.Backups.class,
        Reply.Backups::backups);
  }

  private static int findRow(Reply.Tokens round, int agent) {
    return Arrays.binarySearch(round.agents(), agent);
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
