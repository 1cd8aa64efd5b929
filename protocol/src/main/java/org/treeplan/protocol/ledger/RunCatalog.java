package org.treeplan.protocol.ledger;

import static org.treeplan.protocol.runtime.RefusedException.Reason.NOT_FOUND;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.treeplan.protocol.attendance.AttendanceTable;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.message.Poll;
import org.treeplan.protocol.run.RunKind;
import org.treeplan.protocol.run.RunPhase;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.run.RunSpec;
import org.treeplan.protocol.runtime.RefusedException;
import org.treeplan.protocol.schema.Codec;

/**
 * All runs in the order of opening, and their seen histories: lookup and retention. The lookups by
 * date, id and filter find planning runs, unless they take a {@link RunKind}.
 */
final class RunCatalog {
  /**
   * @param key that of the run which began {@code history}
   * @param blockId if set, that block has the history, and {@code history} is empty
   */
  record StoredHistory(long key, SeenHistory history, long blockId) {}

  private static final Codec<SeenHistory> HISTORY = Codec.createStrict(SeenHistory.class);

  static final int MAX_UNFINISHED_RUNS = 4;

  /** One delivery run can be unfinished besides those. */
  static final int MAX_COORDINATED_RUNS = MAX_UNFINISHED_RUNS + 1;

  private static final long ROUND_RETENTION_MILLIS = Duration.ofDays(7).toMillis();
  private static final long SELECTION_RETENTION_MILLIS = Duration.ofDays(35).toMillis();

  /** For so long, a coordinator or a host may still name the key of a run that has reopened. */
  private static final long OPENING_RETENTION_MILLIS = Duration.ofMinutes(10).toMillis();

  private static final long DAILY_LEAD_MILLIS = Duration.ofHours(25).toMillis();

  /** Spreads the backlog after an upgrade over several commands. A day adds fewer per command. */
  private static final int MAX_PAGED_RUNS_PER_COMMAND = 8;

  private final Map<Long, RunRecord> runsByKey = new LinkedHashMap<>();
  private final Map<String, List<RunRecord>> runsByDate = new HashMap<>();

  /** The newest opening of each planning run. */
  private final Map<String, RunRecord> runsById = new HashMap<>();

  /** The number of the newest run, which is never deleted. */
  private int openedCount;

  /** A run without an entry has an incomplete history. */
  private final Map<Long, StoredHistory> historiesByKey = new TreeMap<>();

  private final BackupCatalog backups;
  private final RunPager pager;

  /** Whether no run has opened since a restore, which may have lost a run for the same date. */
  private boolean isRestored;

  /** The time of the latest restore, or 0. */
  private long restoredAtMillis;

  RunCatalog(BackupCatalog backups, RunPager pager, boolean isRestored, long restoredAtMillis) {
    this.pager = pager;
    this.backups = backups;
    this.restoredAtMillis = restoredAtMillis;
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
    historiesByKey.replaceAll(
        (key, stored) ->
            new StoredHistory(key, getHistory(key).toIncomplete(), BlockStore.NO_BLOCK));
    getAll().forEach(run -> run.confirmFinal(0));
    for (RunRecord run : listUnfinished()) {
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

  /** Returns the ISO dates that have a run. */
  List<String> listDates() {
    return runsByDate.keySet().stream().filter(date -> !getAllOfDate(date).isEmpty()).toList();
  }

  Stream<RunRecord> streamByKind(RunKind kind) {
    return getAll().stream().filter(run -> run.getKind() == kind);
  }

  private List<RunRecord> getAllOfDate(String date) {
    return runsByDate.getOrDefault(date, List.of());
  }

  void add(RunRecord run) {
    runsByKey.put(run.getResidentSpec().key(), run);
    runsByDate.computeIfAbsent(run.getRequest().date(), unused -> new ArrayList<>()).add(run);
    if (run.getKind() == RunKind.PLANNING) {
      runsById.put(run.getResidentSpec().id(), run);
    }
    openedCount = Math.max(openedCount, run.getResidentSpec().number());
  }

  int getOpenedCount() {
    return openedCount;
  }

  RunRecord createRun(
      RunSpec spec, AttendanceTable attendance, StandardProfiles profiles, long historyKey) {
    // An unfinished run reads its history in every iteration.
    if (historiesByKey.containsKey(historyKey)) {
      putHistory(historyKey, getHistory(historyKey));
    }
    return new RunRecord(spec, attendance, profiles, historyKey, pager);
  }

  SeenHistory getHistory(RunRecord run) {
    return getHistory(run.getHistoryKey());
  }

  private SeenHistory getHistory(long key) {
    StoredHistory stored = historiesByKey.get(key);
    if (stored == null) {
      return SeenHistory.createEmpty(Poll.INCOMPLETE_HISTORY);
    }
    return stored.blockId == BlockStore.NO_BLOCK
        ? stored.history
        : HISTORY.decode(getBlocks().readBlock(stored.blockId));
  }

  void putHistory(long key, SeenHistory history) {
    addHistory(new StoredHistory(key, history, BlockStore.NO_BLOCK));
  }

  void addHistory(StoredHistory stored) {
    historiesByKey.put(stored.key, stored);
  }

  List<StoredHistory> listHistories() {
    return List.copyOf(historiesByKey.values());
  }

  BlockWriter getBlocks() {
    return pager.getBlocks();
  }

  /** Releases the files. */
  void clear() {
    backups.clear();
    getBlocks().clear();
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
        getAllOfDate(date).stream().mapToLong(run -> run.getResidentSpec().key()).max().orElse(0);
    return key > latestKey ? key : latestKey + 1 + Math.floorMod(nowMillis, 1L << 30);
  }

  /** Returns the id of the next run for {@code date}. */
  String createId(String date) {
    return date
        + "-"
        + (streamByDate(date).mapToInt(RunCatalog::parseIdNumber).max().orElse(0) + 1);
  }

  private static int parseIdNumber(RunRecord run) {
    String id = run.getResidentSpec().id();
    return Integer.parseInt(id.substring(id.lastIndexOf('-') + 1));
  }

  /**
   * Returns a number that is higher for each run that can replace {@code run}. It is the number in
   * the id, unless a run of the date has opened again after a later one.
   */
  int computeRevision(RunRecord run) {
    int revision = 0;
    int previousNumber = 0;
    int maxNumber = 0;
    for (RunRecord other : streamByDate(run.getRequest().date()).toList()) {
      int number = parseIdNumber(other);
      if (other.getResidentSpec().number() <= run.getResidentSpec().number()
          && number != previousNumber) {
        // A gap in the ids stands for deleted runs.
        revision += Math.max(1, number - maxNumber);
        previousNumber = number;
        maxNumber = Math.max(maxNumber, number);
      }
    }
    return revision;
  }

  Stream<RunRecord> streamByDate(String date) {
    return streamByDate(date, RunKind.PLANNING);
  }

  Stream<RunRecord> streamByDate(String date, RunKind kind) {
    return getAllOfDate(date).stream().filter(run -> run.getKind() == kind);
  }

  /**
   * Returns the keys of the runs of {@code date} whose seen totals are all recorded. A reopened run
   * passes its record on with its id.
   */
  long[] listRecordedKeys(String date) {
    return getAllOfDate(date).stream()
        .filter(
            run ->
                !(run.getKind() == RunKind.PLANNING ? getById(run.getResidentSpec().id()) : run)
                    .isLostOrReopened())
        .flatMapToLong(RunRecord::streamKeys)
        .toArray();
  }

  long countUnfinished(RunKind kind) {
    return streamByKind(kind).filter(run -> run.getPhase().isActive()).count();
  }

  List<RunRecord> listUnfinished() {
    return getAll().stream().filter(run -> run.getPhase().isActive()).toList();
  }

  Optional<RunRecord> findByKey(long key) {
    return Optional.ofNullable(runsByKey.get(key));
  }

  RunRecord getByKey(long key) {
    return findByKey(key)
        .orElseThrow(() -> new RefusedException(NOT_FOUND, "no run has key " + key));
  }

  RunRecord getById(String id) {
    return Optional.ofNullable(runsById.get(id))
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
    streamByKind(RunKind.PLANNING)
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
      return run.isClosed() && run.getKind().selectsPlans();
    }
    return nowMillis < run.getBackupExpiryMillis()
        && findResult(run.getRequest().date()).equals(Optional.of(run));
  }

  BackupCatalog getBackups() {
    return backups;
  }

  /** Ignores a date that has expired or is too far ahead, unless a run of it accepts backups. */
  void storeBackups(Command.StoreBackups command, long nowMillis) {
    List<RunRecord> accepting = listAcceptingRuns(command.date(), nowMillis);
    if (!accepting.isEmpty() || Command.StoreBackups.isAccepted(command.date(), nowMillis)) {
      // A host that has yet to learn of a run lacks its plan, and uploads again once it has.
      List<Command.Backup> stored =
          backups.storeBackups(
              command,
              storedRun ->
                  storedRun > command.run()
                      && accepting.stream()
                          .anyMatch(run -> run.getResidentSpec().key() == storedRun));
      accepting.stream()
          .filter(run -> run.getResidentSpec().key() == command.run())
          .forEach(run -> recordStatements(run, stored));
    }
  }

  /** An amendment has copied the earlier statements, and may never reach these agents. */
  private void recordStatements(RunRecord run, List<Command.Backup> stored) {
    run.recordStatements(stored, run);
    listUnfinished().stream()
        .filter(other -> other.getKind().selectsPlans())
        .filter(
            other -> other.getRequest().findBase().equals(Optional.of(run.getResidentSpec().key())))
        .forEach(amendment -> amendment.recordStatements(stored, run));
  }

  void deleteExpiredBackups(long nowMillis) {
    backups.deleteDates(
        date ->
            Command.StoreBackups.hasExpired(date, nowMillis)
                && listAcceptingRuns(date, nowMillis).isEmpty());
  }

  private List<RunRecord> listAcceptingRuns(String date, long nowMillis) {
    List<RunRecord> accepting = new ArrayList<>();
    // Each amendment of a date would search for its result again.
    findResult(date).ifPresent(accepting::add);
    streamByDate(date).filter(run -> run.getPhase().isActive()).forEach(accepting::add);
    accepting.removeIf(run -> !acceptsBackups(run, nowMillis));
    return accepting;
  }

  Optional<RunRecord> findByNonce(long nonce) {
    return findNewest(run -> run.getRequest().nonce() == nonce && !run.isLostOrReopened());
  }

  /**
   * Discards old details of final runs, and whole rolling amendments that have been replaced. Then
   * pages out what exceeds {@code budgetBytes} of heap.
   */
  void applyRetention(long nowMillis, long budgetBytes) {
    deleteExpiredBackups(nowMillis);
    deleteEarlierOpenings(nowMillis - OPENING_RETENTION_MILLIS);
    Set<RunRecord> results = new HashSet<>(getResultsByDate().values());
    // Most late readings arrive within a week. After that, a delivery run displaces no result.
    streamByKind(RunKind.DELIVERY)
        .filter(
            run -> run.hasSelections() && nowMillis - run.getEndMillis() <= ROUND_RETENTION_MILLIS)
        .forEach(results::add);
    Set<Long> amendedKeys = new HashSet<>();
    Set<Long> retainedHistoryKeys = new HashSet<>();
    for (RunRecord run : listUnfinished()) {
      run.getRequest().findBase().ifPresent(amendedKeys::add);
      retainedHistoryKeys.add(run.getHistoryKey());
    }
    // An amendment names its base.
    Set<Long> baseKeys = new HashSet<>(amendedKeys);
    getAll().stream()
        .filter(
            run ->
                results.contains(run)
                    || (run.getPhase() == RunPhase.FINAL && !run.getRequest().terms().isRolling()))
        .forEach(run -> run.getRequest().findBase().ifPresent(baseKeys::add));
    Set<Long> activeHistoryKeys = Set.copyOf(retainedHistoryKeys);
    for (RunRecord run : getAll().stream().filter(run -> !run.getPhase().isActive()).toList()) {
      RunSpec spec = run.getResidentSpec();
      long ageMillis = nowMillis - run.getExpiryMillis();
      if (ageMillis <= ROUND_RETENTION_MILLIS) {
        if (run.getKind() == RunKind.PLANNING) {
          retainedHistoryKeys.add(run.getHistoryKey());
        }
      } else if (baseKeys.contains(spec.key()) || !deleteIfReplacedRolling(run)) {
        boolean keepsSelections =
            run.hasSelections()
                && (ageMillis <= SELECTION_RETENTION_MILLIS || amendedKeys.contains(spec.key()));
        run.discardDetails(keepsSelections, () -> findSimilarPage(run, keepsSelections, false));
      }
    }
    historiesByKey.keySet().retainAll(retainedHistoryKeys);
    new Deliveries(this).deleteReplacedRuns(nowMillis - ROUND_RETENTION_MILLIS);
    results.removeIf(run -> !run.hasSelections());
    pageOutExcess(
        budgetBytes,
        results,
        run ->
            amendedKeys.contains(run.getResidentSpec().key())
                || (results.contains(run) && nowMillis < run.getBackupExpiryMillis()),
        activeHistoryKeys);
    deleteUnusedBlocks();
  }

  private boolean deleteIfReplacedRolling(RunRecord run) {
    RunSpec spec = run.getResidentSpec();
    Optional<RunRecord> replacement =
        Optional.of(spec.request())
            .filter(request -> request.terms().isRolling() && run.getPhase() == RunPhase.FINAL)
            .flatMap(request -> findResult(request.date()))
            .filter(result -> result.getResidentSpec().number() > spec.number());
    replacement.ifPresent(result -> deleteRun(spec.id(), result));
    return replacement.isPresent();
  }

  /** Results come first, so that the many amendments of one date displace no other date. */
  private void pageOutExcess(
      long budgetBytes,
      Set<RunRecord> results,
      Predicate<RunRecord> isInUse,
      Set<Long> activeHistoryKeys) {
    Comparator<RunRecord> priority =
        Comparator.<RunRecord, Boolean>comparing(results::contains)
            .thenComparingInt(run -> run.getResidentSpec().number());
    Set<Long> visitedHistoryKeys = new HashSet<>(activeHistoryKeys);
    long residentBytes = 0;
    int pagedCount = 0;
    for (RunRecord run :
        getAll().stream()
            .filter(other -> !other.getPhase().isActive())
            .sorted(priority.reversed())
            .toList()) {
      long runBytes = run.estimateBytes();
      StoredHistory stored =
          visitedHistoryKeys.add(run.getHistoryKey())
              ? historiesByKey.get(run.getHistoryKey())
              : null;
      long historyBytes = stored == null ? 0 : stored.history.estimateBytes();
      residentBytes += runBytes + historyBytes;
      if (residentBytes <= budgetBytes
          || pagedCount >= MAX_PAGED_RUNS_PER_COMMAND
          || isInUse.test(run)) {
        continue;
      }

      if (runBytes > 0) {
        run.pageOut(findSimilarPage(run, run.hasSelections(), run.hasEarlierRounds()));
        pagedCount++;
      }
      if (stored != null && historyBytes > 0) {
        long blockId =
            getBlocks()
                .submitWrite(
                    1,
                    store -> store.writeBlock(HISTORY.encode(stored.history), BlockStore.NO_BLOCK));
        addHistory(
            new StoredHistory(
                stored.key, SeenHistory.createEmpty(Poll.INCOMPLETE_HISTORY), blockId));
      }
    }
  }

  /** A page keeps its base on disk, so that must have nothing that expires earlier. */
  private Optional<RunPager.Page> findSimilarPage(
      RunRecord run, boolean hasSelections, boolean hasEarlierRounds) {
    return streamByDate(run.getRequest().date())
        .filter(other -> other.getPhase() == RunPhase.FINAL)
        .flatMap(other -> other.findPage().stream())
        .filter(
            page ->
                page.hasSelections() == hasSelections
                    && page.hasEarlierRounds() == hasEarlierRounds)
        .max(Comparator.comparingLong(page -> page.blockIds()[0]));
  }

  private void deleteUnusedBlocks() {
    Set<Long> ids = new HashSet<>();
    getAll().stream()
        .flatMap(run -> run.findPage().stream())
        .forEach(page -> Arrays.stream(page.blockIds()).forEach(ids::add));
    historiesByKey.values().forEach(stored -> ids.add(stored.blockId));
    ids.remove(BlockStore.NO_BLOCK);
    getBlocks().retainBlocks(ids);
  }

  /**
   * Deletes the runs that were opened again before {@code endMillis}. One that another run of its
   * date has followed in between stays, because {@link #computeRevision} counts it.
   */
  private void deleteEarlierOpenings(long endMillis) {
    for (String date : runsByDate.keySet()) {
      List<RunRecord> runs = streamByDate(date).toList();
      for (int index = 1; index < runs.size(); index++) {
        RunSpec next = runs.get(index).getResidentSpec();
        if (next.id().equals(runs.get(index - 1).getResidentSpec().id())
            && next.windowStartMillis() < endMillis) {
          deleteRun(runs.get(index - 1), runs.get(index));
        }
      }
    }
  }

  /** Deletes the run {@code id} that {@code result} has replaced, and its earlier openings. */
  private void deleteRun(String id, RunRecord result) {
    String date = result.getRequest().date();
    for (RunRecord run :
        streamByDate(date).filter(run -> run.getResidentSpec().id().equals(id)).toList()) {
      deleteRun(run, result);
    }
  }

  /** Deletes {@code run}, whose seen totals stay recorded under {@code successor}. */
  void deleteRun(RunRecord run, RunRecord successor) {
    successor.adoptKeys(run);
    runsByKey.remove(run.getResidentSpec().key());
    runsById.remove(run.getResidentSpec().id(), run);
    Objects.requireNonNull(runsByDate.get(run.getRequest().date())).remove(run);
  }

  /** Returns the numbers of the agents in any retained roster. */
  BitSet findListedAgents() {
    BitSet numbers = new BitSet();
    getAll().stream()
        .flatMap(run -> run.getResidentSpec().roster().ranges().stream())
        .forEach(range -> numbers.set(range.firstAgent(), range.firstAgent() + range.agentCount()));
    return numbers;
  }

  /** A run whose id has passed to another one never had a round, so it hides no result. */
  private boolean decidesResult(RunRecord run) {
    return run.getPhase() == RunPhase.FINAL
        || (run.isLostOrReopened() && getById(run.getResidentSpec().id()).equals(run));
  }

  /** An abandoned run hides earlier results, because it may have replaced them after the backup. */
  Optional<RunRecord> findResult(String date) {
    return streamByDate(date)
        .filter(this::decidesResult)
        .reduce((older, newer) -> newer)
        .filter(run -> run.getPhase() == RunPhase.FINAL);
  }

  Optional<RunRecord> findNewest(String date, Predicate<RunPhase> phaseFilter) {
    return streamByDate(date)
        .filter(run -> phaseFilter.test(run.getPhase()))
        .reduce((older, newer) -> newer);
  }

  Optional<RunRecord> findNewest(Predicate<RunRecord> filter) {
    return streamByKind(RunKind.PLANNING).filter(filter).reduce((older, newer) -> newer);
  }
}
