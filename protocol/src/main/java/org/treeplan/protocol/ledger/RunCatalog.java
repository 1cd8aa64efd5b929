package org.treeplan.protocol.ledger;

import static org.treeplan.protocol.runtime.RefusedException.Reason.NOT_FOUND;

import java.time.Duration;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.treeplan.protocol.attendance.AttendanceTable;
import org.treeplan.protocol.message.Poll;
import org.treeplan.protocol.run.RunPhase;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.run.RunSpec;
import org.treeplan.protocol.runtime.RefusedException;

/**
 * All runs in the order of opening, and their seen histories: lookup and retention. The lookups by
 * date, id and filter omit the delivery runs, which {@link Deliveries} finds.
 */
final class RunCatalog {
  /** {@code key} is that of the run which began {@code history}. */
  record StoredHistory(long key, SeenHistory history) {}

  static final int MAX_UNFINISHED_RUNS = 4;

  /** One delivery run can be unfinished besides those. */
  static final int MAX_COORDINATED_RUNS = MAX_UNFINISHED_RUNS + 1;

  private static final long ROUND_RETENTION_MILLIS = Duration.ofDays(7).toMillis();
  private static final long SELECTION_RETENTION_MILLIS = Duration.ofDays(35).toMillis();
  private static final long DAILY_LEAD_MILLIS = Duration.ofHours(25).toMillis();
  private static final long MIN_BUDGET_BYTES = 256L << 20;

  /** Holds one run a day for the retention periods. */
  private static final long BUDGET_BYTES_PER_AGENT = 1280;

  private final Map<Long, RunRecord> runsByKey = new LinkedHashMap<>();

  /** A run without an entry has an incomplete history. */
  private final Map<Long, SeenHistory> historiesByKey = new TreeMap<>();

  private final Supplier<AppendBuffer> bufferFactory;

  /** Whether no run has opened since a restore, which may have lost a run for the same date. */
  private boolean isRestored;

  /** The time of the latest restore, or 0. */
  private long restoredAtMillis;

  RunCatalog(Supplier<AppendBuffer> bufferFactory, boolean isRestored, long restoredAtMillis) {
    this.restoredAtMillis = restoredAtMillis;
    this.bufferFactory = bufferFactory;
    this.isRestored = isRestored;
  }

  boolean isRestored() {
    return isRestored;
  }

  long getRestoredAtMillis() {
    return restoredAtMillis;
  }

  /**
   * Returns whether a restore may have lost a run of a date that has none. Daily runs open at most
   * a day ahead. For a later date, the ledger relies on the homes that have answered in the lost
   * run.
   */
  boolean mayHaveLostRun(RunRequest request) {
    return isRestored
        || (restoredAtMillis > 0
            && request.dayStartMillis() <= restoredAtMillis + DAILY_LEAD_MILLIS);
  }

  void markRestored(long nowMillis) {
    restoredAtMillis = Math.max(restoredAtMillis, nowMillis);
    isRestored = true;
    historiesByKey.replaceAll((key, history) -> history.toIncomplete());
    getAll().forEach(run -> run.confirmFinal(0));
    for (RunRecord run : listUnfinishedOfAnyKind()) {
      if (run.getRequest().terms().isDryRun()) {
        run.cancelRun();
      } else {
        run.abandonRun();
      }
    }
  }

  Collection<RunRecord> getAll() {
    return runsByKey.values();
  }

  Stream<RunRecord> streamPlanningRuns() {
    return getAll().stream().filter(run -> !run.getRequest().isDelivery());
  }

  Stream<RunRecord> streamDeliveryRuns() {
    return getAll().stream().filter(run -> run.getRequest().isDelivery());
  }

  Stream<RunRecord> streamAnyKindByDate(String date) {
    return getAll().stream().filter(run -> run.getRequest().date().equals(date));
  }

  void add(RunRecord run) {
    runsByKey.put(run.getSpec().key(), run);
  }

  RunRecord createRun(
      RunSpec spec, AttendanceTable attendance, StandardProfiles profiles, long historyKey) {
    return new RunRecord(spec, attendance, new BackupTable(bufferFactory), profiles, historyKey);
  }

  SeenHistory getHistory(RunRecord run) {
    return historiesByKey.getOrDefault(
        run.getHistoryKey(), SeenHistory.createEmpty(Poll.INCOMPLETE_HISTORY));
  }

  void putHistory(long key, SeenHistory history) {
    historiesByKey.put(key, history);
  }

  List<StoredHistory> listHistories() {
    return historiesByKey.entrySet().stream()
        .map(entry -> new StoredHistory(entry.getKey(), entry.getValue()))
        .toList();
  }

  void addOpenedRun(RunRecord run) {
    add(run);
    isRestored &= run.getRequest().terms().isConditional();
  }

  /**
   * Hosts order the runs of a date by key. If the clock is behind an earlier key, the increment
   * still depends on it, so that a run after a restore does not get the key of a lost one.
   */
  long createKey(String date, int number, long nowMillis) {
    long key = (nowMillis << 20) + number;
    long latestKey =
        streamAnyKindByDate(date).mapToLong(run -> run.getSpec().key()).max().orElse(0);
    return key > latestKey ? key : latestKey + 1 + Math.floorMod(nowMillis, 1L << 30);
  }

  /** Returns the id of the next run for {@code date}. */
  String createId(String date) {
    return date + "-" + (streamByDate(date).map(run -> run.getSpec().id()).distinct().count() + 1);
  }

  /**
   * Returns a number that is higher for each run that can replace {@code run}. It is the number in
   * the id, unless a run of the date has opened again after a later one.
   */
  int computeRevision(RunRecord run) {
    List<String> ids =
        streamByDate(run.getRequest().date())
            .map(RunRecord::getSpec)
            .filter(spec -> spec.number() <= run.getSpec().number())
            .map(RunSpec::id)
            .toList();
    return 1
        + (int)
            IntStream.range(1, ids.size())
                .filter(index -> !ids.get(index).equals(ids.get(index - 1)))
                .count();
  }

  Stream<RunRecord> streamByDate(String date) {
    return streamPlanningRuns().filter(run -> run.getRequest().date().equals(date));
  }

  /**
   * Returns the keys of the runs of {@code date} whose seen totals are all recorded. A reopened run
   * passes its record on with its id.
   */
  long[] listRecordedKeys(String date) {
    return streamAnyKindByDate(date)
        .filter(
            run ->
                !(run.getRequest().isDelivery() ? run : getById(run.getSpec().id()))
                    .isLostOrReopened())
        .mapToLong(run -> run.getSpec().key())
        .toArray();
  }

  List<RunRecord> listUnfinished() {
    return streamPlanningRuns().filter(run -> run.getPhase().isActive()).toList();
  }

  List<RunRecord> listUnfinishedOfAnyKind() {
    return getAll().stream().filter(run -> run.getPhase().isActive()).toList();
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
   * Returns the run that stands for {@code date}: a repeat run replaces a result only once final.
   */
  RunRecord getByDate(String date) {
    return findResult(date)
        .or(() -> findNewest(date, RunPhase.OPTIMIZING::equals))
        .or(() -> streamByDate(date).filter(this::decidesResult).reduce((older, newer) -> newer))
        .orElseThrow(() -> new RefusedException(NOT_FOUND, "no round is committed for " + date));
  }

  /** Returns the final run that stands for each date that has one, by ISO date. */
  NavigableMap<String, RunRecord> getResultsByDate() {
    NavigableMap<String, RunRecord> results = new TreeMap<>();
    streamPlanningRuns()
        .filter(this::decidesResult)
        .forEach(run -> results.put(run.getRequest().date(), run));
    results.values().removeIf(run -> run.getPhase() != RunPhase.FINAL);
    return results;
  }

  /**
   * Returns whether {@code run} is about to be final, or is the result of a date whose plans can
   * still be running.
   */
  boolean acceptsBackups(RunRecord run, long nowMillis) {
    if (run.getPhase() != RunPhase.FINAL) {
      return run.isClosed() && !run.getRequest().isDelivery();
    }
    return nowMillis < run.getBackupExpiryMillis()
        && findResult(run.getRequest().date()).equals(Optional.of(run));
  }

  Optional<RunRecord> findByNonce(long nonce) {
    return findNewest(run -> run.getRequest().nonce() == nonce && !run.isLostOrReopened());
  }

  /** Discards old details of final runs. Every final round is kept. */
  void applyRetention(long nowMillis, int agentCount) {
    long budgetBytes = Math.max(MIN_BUDGET_BYTES, BUDGET_BYTES_PER_AGENT * agentCount);
    Set<RunRecord> results = new HashSet<>(getResultsByDate().values());
    // Only the latest delivery run of a date keeps its tokens.
    streamDeliveryRuns().filter(RunRecord::hasSelections).forEach(results::add);
    Set<Long> amendedKeys = new HashSet<>();
    Set<Long> retainedHistoryKeys = new HashSet<>();
    for (RunRecord run : listUnfinishedOfAnyKind()) {
      run.getRequest().findBase().ifPresent(amendedKeys::add);
      retainedHistoryKeys.add(run.getHistoryKey());
    }
    // Results come first, so that the many amendments of one date displace no other date.
    Comparator<RunRecord> priority =
        Comparator.<RunRecord, Boolean>comparing(results::contains)
            .thenComparingInt(run -> run.getSpec().number());
    long retainedBytes = 0;
    for (RunRecord run :
        getAll().stream()
            .filter(other -> !other.getPhase().isActive())
            .sorted(priority.reversed())
            .toList()) {
      long ageMillis = nowMillis - run.getExpiryMillis();
      boolean isInUse = nowMillis < run.getBackupExpiryMillis() && results.contains(run);
      boolean isOverBudget = retainedBytes > budgetBytes;
      retainedBytes += run.estimateBytes();
      if (!isInUse) {
        run.getBackupTable().clear();
      }
      if (isOverBudget || ageMillis > ROUND_RETENTION_MILLIS) {
        run.getRoundLog().discardEarlierRounds();
      }
      boolean isExpired = (isOverBudget && !isInUse) || ageMillis > SELECTION_RETENTION_MILLIS;
      if (isExpired && run.hasSelections() && !amendedKeys.contains(run.getSpec().key())) {
        run.storeAttendanceCounts();
        run.discardSelections();
      }
      boolean needsHistory = isInUse || (!isOverBudget && ageMillis <= ROUND_RETENTION_MILLIS);
      if (needsHistory && retainedHistoryKeys.add(run.getHistoryKey())) {
        retainedBytes += getHistory(run).estimateBytes();
      }
    }
    historiesByKey.keySet().retainAll(retainedHistoryKeys);
  }

  /** Returns the numbers of the agents in any retained roster. */
  BitSet findListedAgents() {
    BitSet numbers = new BitSet();
    getAll().stream()
        .flatMap(run -> run.getSpec().roster().ranges().stream())
        .forEach(range -> numbers.set(range.firstAgent(), range.firstAgent() + range.agentCount()));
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
    return streamPlanningRuns().filter(filter).reduce((older, newer) -> newer);
  }
}
