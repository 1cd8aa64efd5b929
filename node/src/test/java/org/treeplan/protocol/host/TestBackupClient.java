package org.treeplan.protocol.host;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import org.treeplan.protocol.agent.LedgerClient;
import org.treeplan.protocol.authority.DropCounter;
import org.treeplan.protocol.ledger.TestBackupLedger;
import org.treeplan.protocol.member.AgentIdentity;
import org.treeplan.protocol.member.MeterSource;
import org.treeplan.protocol.member.PlanSource;
import org.treeplan.protocol.message.Call;
import org.treeplan.protocol.runtime.AgentFaults;
import org.treeplan.protocol.runtime.Scheduler;

/** One process's real {@link HomeStateReader} and {@link BackupUploader}, in virtual time. */
public final class TestBackupClient {
  /** Exceeds any series of retries that ends. */
  private static final Duration MAX_EXCHANGE_TIME = Duration.ofHours(1);

  /** Takes tasks from any thread, and runs them on the test's. */
  private static final class TaskQueue implements Scheduler {
    private final TreeMap<Long, List<Runnable>> tasksByNanos = new TreeMap<>();
    private long nowNanos;

    @Override
    public synchronized long getNanoTime() {
      return nowNanos;
    }

    @Override
    public synchronized void schedule(long delayNanos, Runnable task) {
      tasksByNanos.computeIfAbsent(nowNanos + delayNanos, unused -> new ArrayList<>()).add(task);
    }

    @Override
    public void execute(Runnable task) {
      schedule(0, task);
    }

    /** Advances the time to the next tasks, and removes them. */
    synchronized List<Runnable> takeTasks() {
      nowNanos = tasksByNanos.isEmpty() ? nowNanos : tasksByNanos.firstKey();
      return tasksByNanos.isEmpty() ? List.of() : tasksByNanos.pollFirstEntry().getValue();
    }
  }

  private final TaskQueue scheduler = new TaskQueue();
  private final TestBackupLedger ledger;
  private final Runnable awaitDisk;
  private final LedgerClient client;
  private final HomeStateReader reader;
  private final BackupUploader uploader;

  /** {@code awaitDisk} returns once the stores' own threads are idle. */
  public TestBackupClient(
      AgentIdentity identity,
      PlanSource plans,
      RoundStore store,
      TestBackupLedger ledger,
      LongSupplier ledgerTimeMillis,
      Runnable awaitDisk) {
    this.ledger = ledger;
    this.awaitDisk = awaitDisk;
    var random = new SplittableRandom(0);
    // Backups need neither peers nor their keys.
    var environment =
        new HostEnvironment(
            scheduler,
            null,
            random,
            null,
            plans,
            MeterSource.NONE,
            store,
            AgentFaults.NONE,
            new DropCounter());
    Map<Integer, AgentIdentity> identities = Map.of(identity.getNumber(), identity);
    client =
        new LedgerClient(
            scheduler,
            () -> List.of(-1),
            () -> -1,
            (replica, call, isRetry) -> sendCall(call),
            random);
    reader = new HomeStateReader(environment, client, identities, this::finishAttempt);
    uploader =
        new BackupUploader(
            environment,
            client,
            new BackupService(environment, client, identities, (date, agent) -> {}),
            reader,
            ledgerTimeMillis);
    uploader.start(agent -> true);
  }

  /** Merges the ledger's backups into the disk, and then uploads what is due. */
  public void readBackups(List<KnownRound> results) {
    reader.start(/* mayHaveBackups= */ true);
    // A thread of the stores can pass its result on just after it has become idle.
    while (!reader.getLatestAttempt().isDone()) {
      uploadBackups(results);
    }
    assertThat(reader.getLatestAttempt().join().isComplete()).isTrue();
  }

  /** Returns once the ledger has confirmed every backup that is due. */
  public void uploadBackups(List<KnownRound> results) {
    uploader.setResults(
        results.stream()
            .collect(
                Collectors.toMap(
                    round -> round.request().date(),
                    round -> new BackupUploader.Result(round, new BitSet(), 0, 1))),
        Set.of());
    long endNanos = scheduler.getNanoTime() + MAX_EXCHANGE_TIME.toNanos();
    List<Runnable> tasks;
    do {
      awaitDisk.run();
      tasks = scheduler.takeTasks();
      tasks.forEach(Runnable::run);
      assertThat(scheduler.getNanoTime()).as("the time of the retries").isLessThan(endNanos);
    } while (!tasks.isEmpty());
  }

  /** Thread-safe. */
  public void notifyPlans(int agent, String date) {
    scheduler.execute(() -> uploader.notifyPlans(agent, date));
  }

  private void finishAttempt() {
    uploader.addHomeStates(reader.getLatestAttempt().join());
  }

  private void sendCall(Call.LedgerRequest call) {
    ledger
        .answerRequest(call.request())
        .ifPresent(
            reply ->
                scheduler.execute(
                    () -> client.receive(-1, new Call.LedgerResponse(call.id(), reply))));
  }
}
