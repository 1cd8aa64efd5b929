package org.treeplan.protocol.host;

import static org.treeplan.protocol.message.Command.StoreBackups.DEVICES;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.treeplan.protocol.agent.LedgerClient;
import org.treeplan.protocol.member.AgentIdentity;
import org.treeplan.protocol.member.BackupCipher;
import org.treeplan.protocol.member.PlanSource;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.message.Query;
import org.treeplan.protocol.message.Reply;
import org.treeplan.protocol.runtime.Scheduler;

/**
 * Merges the home states of all backups into the disk, which may be new or old. An attempt fetches
 * everything before it restores anything, so a lost connection leaves no home half restored. It is
 * repeated until it has succeeded for every agent and date. Runs on the host's scheduler.
 */
final class HomeStateReader {
  private static final Logger LOG = LoggerFactory.getLogger(HomeStateReader.class);
  private static final long RETRY_NANOS = 1_000_000_000;
  private static final long MAX_RETRY_NANOS = 60 * RETRY_NANOS;

  /** {@code date} is the one that the ledger has stored {@code backup} under. */
  private record Fetched(String date, Command.Backup backup) {}

  /** What an attempt has found. */
  static final class Attempt {
    long maxNumber;

    /** By agent number: the {@link BackupCipher#readNonce} of its backup of devices. */
    final Map<Integer, byte[]> deviceNonces = new HashMap<>();

    private final Map<Integer, List<Fetched>> backupsByAgent = new TreeMap<>();
    private final Map<String, Set<Integer>> failedAgentsByDate = new HashMap<>();

    /** Returns whether the disk has all that the backup of {@code agent} and {@code date} has. */
    boolean hasRestored(int agent, String date) {
      return !failedAgentsByDate.getOrDefault(date, Set.of()).contains(agent);
    }

    boolean hasRestored(String date) {
      return !failedAgentsByDate.containsKey(date);
    }

    boolean isComplete() {
      return failedAgentsByDate.isEmpty();
    }

    private void recordFailure(int agent, String date) {
      failedAgentsByDate.computeIfAbsent(date, unused -> new HashSet<>()).add(agent);
    }
  }

  private final Scheduler scheduler;
  private final PlanSource plans;
  private final RoundStore store;
  private final LedgerClient ledger;
  private final Map<Integer, AgentIdentity> identities;
  private final int[] agents;
  private final Runnable onAttempt;

  /** Pending until an attempt has reached the ledger. */
  private CompletableFuture<Attempt> latest = new CompletableFuture<>();

  private boolean isStarted;

  /** Identifies the current series of attempts. */
  private int generation;

  /** {@code onAttempt} runs after the first attempt that reaches the ledger, and after the last. */
  HomeStateReader(
      HostEnvironment environment,
      LedgerClient ledger,
      Map<Integer, AgentIdentity> identities,
      Runnable onAttempt) {
    scheduler = environment.scheduler();
    plans = environment.plans();
    store = environment.rounds();
    this.ledger = ledger;
    this.identities = identities;
    this.onAttempt = onAttempt;
    agents = identities.keySet().stream().mapToInt(Integer::intValue).sorted().toArray();
  }

  /** Does nothing if it has been called since the last {@link #reset}. */
  void start(boolean mayHaveBackups) {
    if (isStarted) {
      return;
    }
    isStarted = true;
    if (mayHaveBackups) {
      runAttempt(generation, RETRY_NANOS);
    } else {
      finishAttempt(new Attempt(), RETRY_NANOS);
    }
  }

  /** Discards what has been read, because the ledger's backups have been replaced. */
  void reset() {
    generation++;
    isStarted = false;
    latest = latest.isDone() ? new CompletableFuture<>() : latest;
  }

  CompletableFuture<Attempt> getLatestAttempt() {
    return latest;
  }

  private void runAttempt(int ownGeneration, long retryNanos) {
    if (ownGeneration != generation) {
      return;
    }
    var attempt = new Attempt();
    var unused =
        ledger
            .fetchPages(agents, Query.GetBackupDates::new, Reply.BackupDates.class, List::of)
            .thenCompose(pages -> fetchDates(pages, attempt))
            .thenCompose(fetched -> restoreStates(attempt))
            .whenComplete(
                (restored, failure) -> {
                  if (ownGeneration != generation) {
                    return;
                  }
                  if (failure == null) {
                    finishAttempt(attempt, retryNanos);
                  } else if (BackupService.isUnavailable(failure)) {
                    scheduler.schedule(RETRY_NANOS, () -> runAttempt(ownGeneration, retryNanos));
                  } else {
                    LOG.warn("Cannot read the backups at the ledger", failure);
                    scheduleRetry(retryNanos);
                  }
                });
  }

  private void scheduleRetry(long retryNanos) {
    int ownGeneration = generation;
    scheduler.schedule(
        retryNanos, () -> runAttempt(ownGeneration, Math.min(2 * retryNanos, MAX_RETRY_NANOS)));
  }

  private void finishAttempt(Attempt attempt, long retryNanos) {
    attempt.backupsByAgent.clear();
    if (!attempt.isComplete()) {
      scheduleRetry(retryNanos);
    }
    boolean isFirst = latest.complete(attempt);
    latest = CompletableFuture.completedFuture(attempt);
    if (isFirst || attempt.isComplete()) {
      onAttempt.run();
    }
  }

  /** Fetches the newest date first, and the devices last, which is the order of the restore. */
  private CompletableFuture<?> fetchDates(List<Reply.BackupDates> pages, Attempt attempt) {
    attempt.maxNumber = pages.stream().mapToLong(Reply.BackupDates::maxNumber).reduce(0, Math::max);
    CompletableFuture<?> fetched = CompletableFuture.completedFuture(attempt);
    for (String date :
        pages.stream()
            .flatMap(page -> page.dates().stream())
            .distinct()
            .sorted(Comparator.reverseOrder())
            .toList()) {
      fetched =
          fetched
              .thenCompose(previous -> listAgents(date, attempt))
              .thenCompose(selected -> BackupService.fetchBackups(ledger, date, selected))
              .thenAccept(backups -> backups.forEach(backup -> addBackup(attempt, date, backup)));
    }
    return fetched;
  }

  private static void addBackup(Attempt attempt, String date, Command.Backup backup) {
    attempt
        .backupsByAgent
        .computeIfAbsent(backup.agent(), unused -> new ArrayList<>())
        .add(new Fetched(date, backup));
    if (date.equals(DEVICES)) {
      attempt.deviceNonces.put(backup.agent(), BackupCipher.readNonce(backup.ciphertext()));
    }
  }

  /** Returns the agents whose backup for {@code date} may have a home state. */
  private CompletableFuture<int[]> listAgents(String date, Attempt attempt) {
    if (date.equals(DEVICES)) {
      return CompletableFuture.completedFuture(agents);
    }
    return plans
        .loadDate(date, scheduler)
        .thenApply(
            loaded ->
                Arrays.stream(agents).filter(agent -> store.hasHomeState(agent, date)).toArray())
        .exceptionally(
            unreadable -> {
              Arrays.stream(agents).forEach(agent -> attempt.recordFailure(agent, date));
              return new int[0];
            });
  }

  /** The instructions that are restored depend on the stored rounds. */
  private CompletableFuture<?> restoreStates(Attempt attempt) {
    if (attempt.backupsByAgent.isEmpty()) {
      return CompletableFuture.completedFuture(attempt);
    }
    return store
        .runAfterUpdates(() -> {})
        .handleAsync((stored, failure) -> attempt, scheduler)
        .thenCompose(
            stored ->
                CompletableFuture.allOf(
                    attempt.backupsByAgent.entrySet().stream()
                        .map(entry -> restoreAgent(entry.getKey(), entry.getValue(), attempt))
                        .toArray(CompletableFuture<?>[]::new)));
  }

  /**
   * An earlier release has stored the devices with each date, so the backup of the devices can name
   * a date. One that another secret has encrypted is skipped.
   */
  private CompletableFuture<?> restoreAgent(int agent, List<Fetched> backups, Attempt attempt) {
    AgentIdentity identity = Objects.requireNonNull(identities.get(agent));
    List<RoundStore.HomeState> states = new ArrayList<>();
    for (Fetched fetched : backups) {
      byte[] ciphertext = fetched.backup().ciphertext();
      String date = readOwnDate(fetched);
      BackupCipher.decryptContent(identity, date, ciphertext)
          .filter(content -> content.homeState().length > 0)
          .ifPresent(content -> states.add(new RoundStore.HomeState(date, content.homeState())));
    }
    return states.isEmpty()
        ? CompletableFuture.completedFuture(states)
        : store
            .restoreHomeStates(agent, states)
            .handleAsync(
                (failedDates, failure) -> {
                  backups.stream()
                      .filter(each -> failure != null || failedDates.contains(readOwnDate(each)))
                      .forEach(each -> attempt.recordFailure(agent, each.date()));
                  return attempt;
                },
                scheduler);
  }

  private static String readOwnDate(Fetched fetched) {
    return BackupCipher.readDate(fetched.backup().ciphertext()).orElse(fetched.date());
  }
}
