package org.treeplan.protocol.host;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import org.treeplan.protocol.agent.LedgerClient;
import org.treeplan.protocol.member.AgentHistory;
import org.treeplan.protocol.member.AgentIdentity;
import org.treeplan.protocol.member.PlanSource;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.message.Query;
import org.treeplan.protocol.message.Reply;
import org.treeplan.protocol.runtime.LruCache;
import org.treeplan.protocol.runtime.RefusedException;
import org.treeplan.protocol.runtime.Scheduler;

/**
 * Brings the counted plans of the agents' backups back to a host that has lost them. {@link
 * HomeStateReader} restores the rest, and {@link BackupUploader} stores both. Runs on the host's
 * scheduler.
 */
final class BackupService {
  private static final int REMEMBERED_RUN_COUNT = 64;

  private final Scheduler scheduler;
  private final LedgerClient ledger;
  private final PlanSource plans;
  private final RoundStore store;
  private final Map<Integer, AgentIdentity> identities;
  private final ObjIntConsumer<String> onRestoredPlan;
  private final LruCache<Long, Boolean> restoredRuns = new LruCache<>(REMEMBERED_RUN_COUNT);

  /** {@code onRestoredPlan} receives the ISO date and the number of an agent that had lost it. */
  BackupService(
      HostEnvironment environment,
      LedgerClient ledger,
      Map<Integer, AgentIdentity> identities,
      ObjIntConsumer<String> onRestoredPlan) {
    scheduler = environment.scheduler();
    plans = environment.plans();
    store = environment.rounds();
    this.ledger = ledger;
    this.identities = identities;
    this.onRestoredPlan = onRestoredPlan;
  }

  /** Returns whether this process has read the backups of the run with key {@code run}. */
  boolean hasRestored(long run) {
    return restoredRuns.containsKey(run);
  }

  /** Returns the backups of the agents of {@code reply} that pass {@code isNeeded}. */
  CompletableFuture<List<Command.Backup>> fetchBackups(Reply.Tokens reply, IntPredicate isNeeded) {
    // The backup of a converted run names no token, so it holds only for its own last round.
    return fetchBackups(
        ledger,
        reply.request().date(),
        IntStream.range(0, reply.agents().length)
            .filter(
                row ->
                    reply.archive().isEmpty() || (reply.isLast() && reply.backedUpRows().get(row)))
            .map(row -> reply.agents()[row])
            .filter(agent -> hasAgent(agent) && isNeeded.test(agent))
            .toArray());
  }

  static CompletableFuture<List<Command.Backup>> fetchBackups(
      LedgerClient ledger, String date, int[] agents) {
    return ledger.fetchPages(
        agents,
        page -> new Query.GetBackups(date, page),
        Reply.Backups.class,
        Reply.Backups::backups);
  }

  /**
   * Stores the backups of lost plans, once per process and run. The plans of the date must be
   * loaded, and {@code reply} must have the last round.
   */
  CompletableFuture<?> restoreBackups(Reply.Tokens reply) {
    if (hasRestored(reply.run())) {
      return CompletableFuture.completedFuture(reply);
    }
    RoundReader reader = createReader(KnownRound.create(reply, 0));
    return fetchBackups(reply, agent -> readAgent(agent, reader::needsBackup).orElse(false))
        .thenCompose(lost -> storeHistories(reply.request().date(), lost))
        .thenRun(() -> restoredRuns.computeIfAbsent(reply.run(), unused -> true));
  }

  static List<AgentHistory> toHistories(List<Command.Backup> backups) {
    return backups.stream()
        .map(backup -> new AgentHistory(backup.agent(), List.of(), List.of(backup.ciphertext())))
        .toList();
  }

  private CompletableFuture<?> storeHistories(String date, List<Command.Backup> lost) {
    if (lost.isEmpty()) {
      return CompletableFuture.completedFuture(lost);
    }
    store.updateRounds(date, known -> known.withHistories(toHistories(lost)));
    return store
        .runAfterUpdates(() -> {})
        .whenCompleteAsync(
            (stored, failure) ->
                lost.forEach(backup -> onRestoredPlan.accept(date, backup.agent())),
            scheduler);
  }

  /** Returns whether the cause of {@code failure} is an unreachable ledger or a disk error. */
  static boolean isUnavailable(Throwable failure) {
    return failure.getCause() instanceof RefusedException refused
        && refused.getReason() == RefusedException.Reason.UNAVAILABLE;
  }

  boolean hasAgent(int agent) {
    return identities.containsKey(agent);
  }

  IntStream streamAgents() {
    return identities.keySet().stream().mapToInt(Integer::intValue);
  }

  Map<Integer, AgentIdentity> getIdentities() {
    return identities;
  }

  /** On a shared host, one agent's unreadable file must not affect the others. */
  <T> Optional<T> readAgent(int agent, Function<AgentIdentity, T> reader) {
    try {
      return Optional.of(reader.apply(getIdentity(agent)));
    } catch (RefusedException unreadable) {
      if (identities.size() == 1) {
        throw unreadable;
      }
      return Optional.empty();
    }
  }

  RoundReader createReader(KnownRound round) {
    return new RoundReader(round, store.getRounds(round.request().date()), plans);
  }

  private AgentIdentity getIdentity(int agent) {
    return Objects.requireNonNull(identities.get(agent));
  }
}
