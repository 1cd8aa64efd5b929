package org.treeplan.protocol.ledger;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.run.RunPhase;
import org.treeplan.protocol.run.RunSpec;
import org.treeplan.protocol.runtime.LruCache;
import org.treeplan.protocol.timing.Timeouts;
import org.treeplan.protocol.topology.RosterIndex;

/**
 * Ends the runs at the ledger's leader. A run is closed first, and becomes final when it is due. A
 * run that ends at convergence, or that the next date waits for, becomes final as soon as the
 * connected hosts have backed it up. A pending deposit defers each step, for a limited time.
 */
final class RunFinalizer {
  /** The time for hosts to reconnect after an outage, and then for a deputy to answer. */
  private static final long DEPOSIT_TIMEOUT_MILLIS =
      TimeUnit.NANOSECONDS.toMillis(2 * Timeouts.MAX_LATENCY_NANOS);

  private final Ledger ledger;
  private final LedgerState state;
  private final IntPredicate isHostConnected;
  private final Map<Long, CompletableFuture<?>> pendingCommands = new HashMap<>();

  /** When this replica first saw each run closed. */
  private final LruCache<Long, Long> closedAtMillis =
      new LruCache<>(RunCatalog.MAX_COORDINATED_RUNS);

  /** When this replica sends each of these commands, unless the deposit is committed before. */
  private final LruCache<Command.DiscardDeposit, Long> discardAtMillis =
      new LruCache<>(RunCatalog.MAX_COORDINATED_RUNS);

  /** The search for a missing backup continues at this roster index. */
  private int lastAwaitedIndex;

  RunFinalizer(Ledger ledger, IntPredicate isHostConnected) {
    this.ledger = ledger;
    this.isHostConnected = isHostConnected;
    state = ledger.getLocalState();
  }

  /** Sends the command that is due for the unfinished run {@code key}, unless one is in flight. */
  void checkRun(long key, long nowMillis) {
    pendingCommands.values().removeIf(CompletableFuture::isDone);
    if (!pendingCommands.containsKey(key)) {
      state
          .readRuns(runs -> findDueCommand(runs.getByKey(key), runs.getBackups(), nowMillis))
          .ifPresent(command -> pendingCommands.put(key, ledger.execute(command)));
    }
  }

  private Optional<Command> findDueCommand(RunRecord run, BackupCatalog backups, long nowMillis) {
    RunSpec spec = run.getSpec();
    if (run.findDeposit().isPresent()) {
      Command.DiscardDeposit discard = run.findDiscardCommand().orElseThrow();
      boolean isExpired =
          nowMillis >= spec.getCloseAtMillis()
              && nowMillis
                  >= discardAtMillis.computeIfAbsent(
                      discard, unused -> computeDepositDeadline(spec, nowMillis));
      return isExpired ? Optional.of(discard) : Optional.empty();
    }
    if (run.isDue(nowMillis)) {
      return Optional.of(new Command.FinalizeIfDue(spec.key()));
    }
    if (!run.isClosed() || run.getPhase() == RunPhase.FINAL) {
      return run.getPhase() == RunPhase.OPTIMIZING && nowMillis >= spec.getCloseAtMillis()
          ? Optional.of(new Command.CloseRun(spec.key(), run.getEpoch()))
          : Optional.empty();
    }
    long waitedMillis = nowMillis - closedAtMillis.computeIfAbsent(spec.key(), unused -> nowMillis);
    return state.endsBeforeCutoff(run)
            && (waitedMillis >= spec.getBackupTimeoutMillis()
                || !run.getKind().selectsPlans()
                || !awaitsBackups(run, backups))
        ? Optional.of(new Command.FinalizeRun(spec.key(), run.getEpoch()))
        : Optional.empty();
  }

  /**
   * A run that can still be final before its cutoff keeps half of the remaining margin for that.
   */
  private static long computeDepositDeadline(RunSpec spec, long nowMillis) {
    long cutoffMillis = spec.request().cutoffMillis();
    long deadlineMillis = nowMillis + DEPOSIT_TIMEOUT_MILLIS;
    return nowMillis < cutoffMillis
        ? Math.min(
            deadlineMillis, (Math.max(nowMillis, spec.getFinalizeAtMillis()) + cutoffMillis) / 2)
        : deadlineMillis;
  }

  private boolean awaitsBackups(RunRecord run, BackupCatalog backups) {
    RosterIndex roster = run.getRosterIndex();
    int size = roster.getSize();
    for (int offset = 0; offset < size; offset++) {
      int index = (lastAwaitedIndex + offset) % size;
      if (run.getTokens().isJoined(index)
          && !backups.hasBackup(run, roster.getAgentNumber(index))
          && isHostConnected.test(roster.getHost(index))) {
        lastAwaitedIndex = index;
        return true;
      }
    }
    return false;
  }
}
