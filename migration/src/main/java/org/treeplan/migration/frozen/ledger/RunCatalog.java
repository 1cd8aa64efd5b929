package org.treeplan.migration.frozen.ledger;

import static org.treeplan.protocol.runtime.RefusedException.Reason.NOT_FOUND;

import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.treeplan.migration.frozen.run.RunPhase;
import org.treeplan.migration.frozen.run.RunSpec;
import org.treeplan.protocol.ledger.AppendBuffer;
import org.treeplan.protocol.runtime.RefusedException;

/** All runs in the order of opening: lookup and retention. */
final class RunCatalog {

  static final int MAX_UNFINISHED_RUNS = 4;
  private static final long BACKUP_RETENTION_MILLIS = Duration.ofHours(1).toMillis();
  private static final long ROUND_RETENTION_MILLIS = Duration.ofDays(7).toMillis();
  private static final long SELECTION_RETENTION_MILLIS = Duration.ofDays(35).toMillis();
  private static final long MAX_RETAINED_BYTES = 256L << 20;

  private final Map<Long, RunRecord> runsByKey = new LinkedHashMap<>();
  private final Supplier<AppendBuffer> bufferFactory;

  /** Whether no run has opened since a restore, which may have lost a run for the same date. */
  private boolean isRestored;

  RunCatalog(Supplier<AppendBuffer> bufferFactory, boolean isRestored) {
    this.bufferFactory = bufferFactory;
    this.isRestored = isRestored;
  }

  boolean isRestored() {
    return isRestored;
  }

  void markRestored() {
    isRestored = true;
    listUnfinished().forEach(RunRecord::abandonRun);
  }

  Collection<RunRecord> getAll() {
    return runsByKey.values();
  }

  void add(RunRecord run) {
    runsByKey.put(run.getSpec().key(), run);
  }

  RunRecord createRun(RunSpec spec, AttendanceTable attendance, Registry registry) {
    return new RunRecord(spec, attendance, new BackupTable(bufferFactory), registry);
  }

  void addOpenedRun(RunRecord run) {
    add(run);
    isRestored = false;
  }

  /** Returns the id of the next run for {@code date}. */
  String createId(String date) {
    return date + "-" + (streamByDate(date).map(run -> run.getSpec().id()).distinct().count() + 1);
  }

  Stream<RunRecord> streamByDate(String date) {
    return getAll().stream().filter(run -> run.getRequest().date().equals(date));
  }

  List<RunRecord> listUnfinished() {
    return getAll().stream().filter(run -> run.getPhase().isActive()).toList();
  }

  /** Returns whether {@code run} must become final, for its own cutoff or for the next day. */
  boolean isDue(RunRecord run, long nowMillis) {
    return run.isDue(nowMillis) || NextDayGuard.isOvertaken(this, run, nowMillis);
  }

  RunRecord getByKey(long key) {
    return Optional.ofNullable(runsByKey.get(key))
        .orElseThrow(() -> new RefusedException(NOT_FOUND, "no run has key " + key));
  }

  RunRecord getById(String id) {
    return findNewest(run -> run.getSpec().id().equals(id))
        .orElseThrow(() -> new RefusedException(NOT_FOUND, "no run has id " + id));
  }

  /**
   * Returns whether {@code run} is about to be final, or is the result of a date that has not
   * passed.
   */
  boolean acceptsBackups(RunRecord run, long nowMillis) {
    if (run.getPhase() != RunPhase.FINAL) {
      return run.isClosed();
    }
    return nowMillis - run.getExpiryMillis() < BACKUP_RETENTION_MILLIS
        && findResult(run.getRequest().date()).equals(Optional.of(run));
  }

  /** Returns the result that the next run continues if {@code run} is cancelled or reopened. */
  Optional<RunRecord> findContinuedResult(RunRecord run) {
    return run.getRequest()
        .findParent()
        .filter(unused -> run.getPhase() == RunPhase.JOINING)
        .map(parent -> getByKey(parent.run()));
  }

  Optional<RunRecord> findByNonce(long nonce) {
    return findNewest(run -> run.getRequest().nonce() == nonce && !run.isLostOrReopened());
  }

  /** Discards old details of final runs. Every final round is kept. */
  void applyRetention(long nowMillis, boolean usesFormat6) {
    List<RunRecord> newestFirst = new ArrayList<>(getAll());
    Collections.reverse(newestFirst);
    long retainedBytes = 0;
    Set<Long> retainedAncestors = new HashSet<>();
    for (RunRecord run : newestFirst) {
      if (run.getPhase() != RunPhase.FINAL) {
        if (usesFormat6 && run.getPhase().isActive()) {
          retainAncestors(run, retainedAncestors);
        }
        continue;
      }
      long ageMillis = nowMillis - run.getExpiryMillis();
      boolean inUse = acceptsBackups(run, nowMillis);
      boolean overBudget = retainedBytes > MAX_RETAINED_BYTES;
      retainedBytes += run.estimateBytes();
      if (!inUse) {
        run.getBackupTable().clear();
      }
      if (overBudget || ageMillis > ROUND_RETENTION_MILLIS) {
        run.getRoundLog().discardEarlierRounds();
      }
      if (!retainedAncestors.contains(run.getSpec().key())
          && ((overBudget && !inUse) || ageMillis > SELECTION_RETENTION_MILLIS)) {
        if (usesFormat6) {
          run.storeAttendanceCounts();
        }
        run.discardSelections();
      } else {
        retainAncestors(run, retainedAncestors);
      }
      // A run that continues this one must know which totals have been revealed.
      if (ageMillis > BACKUP_RETENTION_MILLIS && !(usesFormat6 && run.hasSelections())) {
        run.discardCheckpoint();
      }
    }
  }

  private static void retainAncestors(RunRecord run, Set<Long> retainedKeys) {
    run.getRequest().getAncestors().forEach(ancestor -> retainedKeys.add(ancestor.run()));
  }

  /** Returns the numbers of the agents in any retained roster. */
  BitSet findListedAgents() {
    BitSet numbers = new BitSet();
    getAll().forEach(run -> run.getSpec().roster().streamAgents().forEach(numbers::set));
    return numbers;
  }

  /** A run whose id has passed to another one never had a round, so it hides no result. */
  private boolean decidesResult(RunRecord run) {
    return run.getPhase() == RunPhase.FINAL
        || (run.isLostOrReopened() && getById(run.getSpec().id()).equals(run));
  }

  /** An abandoned run hides earlier results, because it may have replaced them after the backup. */
  Optional<RunRecord> findResult(String date) {
    return findNewest(run -> run.getRequest().date().equals(date) && decidesResult(run))
        .filter(run -> run.getPhase() == RunPhase.FINAL);
  }

  Optional<RunRecord> findNewest(String date, Predicate<RunPhase> phaseFilter) {
    return findNewest(
        run -> run.getRequest().date().equals(date) && phaseFilter.test(run.getPhase()));
  }

  Optional<RunRecord> findNewest(Predicate<RunRecord> filter) {
    return getAll().stream().filter(filter).reduce((older, newer) -> newer);
  }
}
