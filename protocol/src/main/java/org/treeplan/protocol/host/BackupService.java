package org.treeplan.protocol.host;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.PrimitiveIterator;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.treeplan.protocol.agent.LedgerClient;
import org.treeplan.protocol.member.AgentHistory;
import org.treeplan.protocol.member.AgentIdentity;
import org.treeplan.protocol.member.BackupCipher;
import org.treeplan.protocol.member.BackupContent;
import org.treeplan.protocol.member.PlanSource;
import org.treeplan.protocol.member.TokenResolver;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.message.Query;
import org.treeplan.protocol.message.Reply;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.runtime.LruCache;
import org.treeplan.protocol.runtime.RefusedException;
import org.treeplan.protocol.runtime.Scheduler;

/**
 * Keeps the agents' encrypted backups at the ledger, and brings them back to a host whose disk is
 * new or old. Runs on the host's scheduler.
 */
final class BackupService {
  private static final int BACKUP_BYTES_PER_COMMAND = 128 << 10;
  private static final int REMEMBERED_RUN_COUNT = 64;

  private final Scheduler scheduler;
  private final LedgerClient ledger;
  private final PlanSource plans;
  private final RoundStore store;
  private final Map<Integer, AgentIdentity> identities;
  private final ObjIntConsumer<String> onRestoredPlan;
  private final LruCache<Long, Boolean> restoredRuns = new LruCache<>(REMEMBERED_RUN_COUNT);
  private boolean hasRestoredExpired;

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

  /**
   * Returns the backups of the agents of {@code reply} that pass {@code isNeeded}. An agent without
   * one in that run gets that of the amended result, if {@code includesBase}.
   */
  CompletableFuture<List<Command.Backup>> fetchBackups(
      Reply.Tokens reply, IntPredicate isNeeded, boolean includesBase) {
    // The backup of a converted run names no token, so it holds only for its own last round.
    boolean isConverted = reply.archive().isPresent();
    Optional<Long> base = reply.request().findBase().filter(unused -> includesBase && !isConverted);
    IntStream.Builder backedUp = IntStream.builder();
    IntStream.Builder inheriting = IntStream.builder();
    for (int row = 0; row < reply.agents().length; row++) {
      int agent = reply.agents()[row];
      boolean hasBackup = reply.backedUpRows().get(row) && (reply.isLast() || !isConverted);
      if ((hasBackup || base.isPresent())
          && identities.containsKey(agent)
          && isNeeded.test(agent)) {
        (hasBackup ? backedUp : inheriting).add(agent);
      }
    }
    return fetchBackups(reply.run(), backedUp)
        .thenCombine(
            fetchBackups(base.orElse(0L), inheriting),
            (own, inherited) -> Stream.concat(own.stream(), inherited.stream()).toList());
  }

  /**
   * Stores the backups of lost plans, and hands each home state to the store, once per process and
   * run. The plans of the date must be loaded, and {@code reply} must have the last round.
   */
  CompletableFuture<?> restoreBackups(Reply.Tokens reply) {
    if (hasRestored(reply.run())) {
      return CompletableFuture.completedFuture(reply);
    }
    String date = reply.request().date();
    RoundReader reader = createReader(KnownRound.create(reply, 0));
    IntPredicate isLost = agent -> readAgent(agent, reader::needsBackup).orElse(false);
    return fetchBackups(
            reply,
            agent -> store.hasHomeState(agent, date) || isLost.test(agent),
            reply.request().findBase().filter(this::hasRestored).isEmpty())
        .thenCompose(backups -> restoreContents(reply.request(), backups, isLost))
        .thenCompose(restored -> restoreExpiredBackups(reply))
        .thenRun(() -> restoredRuns.computeIfAbsent(reply.run(), unused -> true));
  }

  /** Once per process, and before its first backup, which replaces the expired one. */
  private CompletableFuture<?> restoreExpiredBackups(Reply.Tokens reply) {
    IntStream.Builder agents = IntStream.builder();
    IntStream.range(0, hasRestoredExpired ? 0 : reply.agents().length)
        .filter(row -> !reply.backedUpRows().get(row))
        .map(row -> reply.agents()[row])
        .filter(
            agent ->
                identities.containsKey(agent) && store.hasHomeState(agent, reply.request().date()))
        .forEach(agents);
    return fetchBackups(Query.GetBackups.EXPIRED, agents)
        .thenCompose(this::restoreHomeStates)
        .thenRun(() -> hasRestoredExpired = true);
  }

  /** Stores the backups of {@code agents} in the last {@code round} of a run, in turns. */
  CompletableFuture<?> storeBackups(KnownRound round, int[] agents) {
    return plans
        .loadDate(round.request().date(), scheduler)
        .thenCompose(
            loaded -> {
              var remaining = Arrays.stream(agents).filter(identities::containsKey).iterator();
              return storeRemaining(round, remaining);
            });
  }

  static List<AgentHistory> toHistories(List<Command.Backup> backups) {
    return backups.stream()
        .map(backup -> new AgentHistory(backup.agent(), List.of(), List.of(backup.ciphertext())))
        .toList();
  }

  private CompletableFuture<?> restoreContents(
      RunRequest request, List<Command.Backup> backups, IntPredicate isLost) {
    if (backups.isEmpty()) {
      return CompletableFuture.completedFuture(backups);
    }
    String date = request.date();
    List<Command.Backup> lost =
        backups.stream().filter(backup -> isLost.test(backup.agent())).toList();
    if (!lost.isEmpty()) {
      store.updateRounds(date, known -> known.withHistories(toHistories(lost)));
    }
    return store
        .runAfterUpdates(() -> {})
        .thenComposeAsync(stored -> restoreHomeStates(backups), scheduler)
        .whenCompleteAsync(
            (restored, failure) ->
                lost.forEach(backup -> onRestoredPlan.accept(date, backup.agent())),
            scheduler);
  }

  /** Completes on the scheduler. */
  private CompletableFuture<?> restoreHomeStates(List<Command.Backup> backups) {
    CompletableFuture<?>[] restored =
        backups.stream()
            .flatMap(
                backup ->
                    BackupCipher.readDate(backup.ciphertext())
                        .flatMap(date -> restoreHomeState(date, backup))
                        .stream())
            .toArray(CompletableFuture<?>[]::new);
    return backups.isEmpty()
        ? CompletableFuture.completedFuture(backups)
        : CompletableFuture.allOf(restored).whenCompleteAsync((done, failure) -> {}, scheduler);
  }

  private Optional<CompletableFuture<?>> restoreHomeState(String date, Command.Backup backup) {
    return BackupCipher.decryptContent(getIdentity(backup.agent()), date, backup.ciphertext())
        .map(BackupContent::homeState)
        .filter(state -> state.length > 0)
        .map(state -> store.restoreHomeState(backup.agent(), date, state));
  }

  private CompletableFuture<Reply.Done> storeRemaining(
      KnownRound round, PrimitiveIterator.OfInt agents) {
    RoundReader reader = createReader(round);
    List<Command.Backup> backups = new ArrayList<>();
    int byteCount = 0;
    while (byteCount < BACKUP_BYTES_PER_COMMAND && agents.hasNext()) {
      int agent = agents.nextInt();
      Optional<Command.Backup> backup =
          readAgent(agent, identity -> createBackup(round, reader, identity))
              .flatMap(found -> found);
      if (backup.isPresent()) {
        backups.add(backup.get());
        byteCount += backup.get().ciphertext().length;
      }
    }
    return backups.isEmpty()
        ? CompletableFuture.completedFuture(new Reply.Done())
        : ledger
            .fetch(new Command.StoreBackups(round.run(), backups), Reply.Done.class)
            .thenCompose(done -> storeRemaining(round, agents));
  }

  /** Only a home with a state of its own can revise its plans after a run. */
  private Optional<Command.Backup> createBackup(
      KnownRound round, RoundReader reader, AgentIdentity identity) {
    var content =
        new BackupContent(
            reader.findCountedPlan(identity).map(TokenResolver.Match::plan),
            store.exportHomeState(identity.getNumber(), round));
    return content.plan().isEmpty() && content.homeState().length == 0
        ? Optional.empty()
        : Optional.of(
            new Command.Backup(
                identity.getNumber(),
                new BackupCipher(identity, round.request()).encryptContent(content),
                content.homeState().length > 0
                    && reader
                        .findInstruction(identity)
                        .filter(Instruction::isWaiting)
                        .isPresent()));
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

  private RoundReader createReader(KnownRound round) {
    return new RoundReader(round, store.getRounds(round.request().date()), plans);
  }

  private CompletableFuture<List<Command.Backup>> fetchBackups(long run, IntStream.Builder agents) {
    return ledger.fetchPages(
        agents.build().toArray(),
        page -> new Query.GetBackups(run, page),
        Reply.Backups.class,
        Reply.Backups::backups);
  }

  private AgentIdentity getIdentity(int agent) {
    return Objects.requireNonNull(identities.get(agent));
  }
}
