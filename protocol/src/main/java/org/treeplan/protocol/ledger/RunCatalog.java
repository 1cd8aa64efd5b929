package org.treeplan.protocol.ledger;

import static org.treeplan.protocol.runtime.RefusedException.Reason.CONFLICT;
import static org.treeplan.protocol.runtime.RefusedException.Reason.INVALID;
import static org.treeplan.protocol.runtime.RefusedException.Reason.NOT_FOUND;

import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.treeplan.protocol.attendance.AttendanceTable;
import org.treeplan.protocol.registry.Registry;
import org.treeplan.protocol.run.Amendment;
import org.treeplan.protocol.run.RunGrid;
import org.treeplan.protocol.run.RunPhase;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.run.RunSpec;
import org.treeplan.protocol.runtime.RefusedException;
import org.treeplan.protocol.topology.Roster;

/** All runs in the order of opening: admission, lookup and retention. */
final class RunCatalog {
  /** Freezes the grid for a run that opens, and amends {@code base} if that is present. */
  interface GridSource {
    RunGrid planGrid(RunRequest request, Roster roster, Optional<RunSpec> base);
  }

  static final int MAX_UNFINISHED_RUNS = 4;
  private static final long BACKUP_RETENTION_MILLIS = Duration.ofHours(1).toMillis();
  private static final long ROUND_RETENTION_MILLIS = Duration.ofDays(7).toMillis();
  private static final long SELECTION_RETENTION_MILLIS = Duration.ofDays(35).toMillis();
  private static final long MAX_RETAINED_BYTES = 256L << 20;

  private final Map<Long, RunRecord> runsByKey = new LinkedHashMap<>();
  private final Supplier<AppendBuffer> bufferFactory;
  private final GridSource gridSource;

  /** Whether no run has opened since a restore, which may have lost a run for the same date. */
  private boolean isRestored;

  RunCatalog(Supplier<AppendBuffer> bufferFactory, GridSource gridSource, boolean isRestored) {
    this.gridSource = gridSource;
    this.bufferFactory = bufferFactory;
    this.isRestored = isRestored;
  }

  boolean isRestored() {
    return isRestored;
  }

  void markRestored() {
    isRestored = true;
    getAll().stream().filter(run -> run.getPhase().isActive()).forEach(RunRecord::abandonRun);
  }

  Collection<RunRecord> getAll() {
    return runsByKey.values();
  }

  void add(RunRecord run) {
    runsByKey.put(run.getSpec().key(), run);
  }

  Optional<RunRecord> findByKey(long key) {
    return Optional.ofNullable(runsByKey.get(key));
  }

  RunRecord getByKey(long key) {
    return findByKey(key)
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
    return findByDate(date)
        .or(() -> findNewest(date, RunPhase.ABANDONED::equals))
        .orElseThrow(() -> new RefusedException(NOT_FOUND, "no round is committed for " + date));
  }

  /** Returns the final run that stands for each date that has one, by ISO date. */
  NavigableMap<String, RunRecord> getResultsByDate() {
    NavigableMap<String, RunRecord> results = new TreeMap<>();
    getAll().stream()
        .filter(this::decidesResult)
        .forEach(run -> results.put(run.getSpec().request().date(), run));
    results.values().removeIf(run -> run.getPhase() != RunPhase.FINAL);
    return results;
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
        && findByDate(run.getSpec().request().date()).equals(Optional.of(run));
  }

  /** Opens a run over the current roster, or returns the run that this request opened before. */
  RunRecord openRun(
      RunRequest request, Registry registry, Consumer<Roster> validateRoster, long nowMillis) {
    Optional<RunRecord> existing = findByNonce(request.nonce());
    if (existing.isPresent()) {
      return existing.get();
    }
    Roster roster = createRoster(request, registry);
    validateRequest(request, nowMillis);
    validateRoster.accept(roster);
    return addRun(request, roster, registry, nowMillis);
  }

  /** Throws {@link RefusedException} unless {@link #replaceRuns} can open all {@code requests}. */
  void validateReplacements(
      List<RunRequest> requests,
      Registry registry,
      BiConsumer<RunRequest, Roster> validateRoster,
      long nowMillis) {
    for (RunRequest request : requests) {
      if (findByNonce(request.nonce())
          .filter(run -> run.getPhase() != RunPhase.JOINING)
          .isPresent()) {
        throw new RefusedException(CONFLICT, "the run for " + request.date() + " has started");
      }
      validateRequest(request, nowMillis);
      validateRoster.accept(request, createRoster(request, registry));
    }
  }

  /**
   * Opens validated {@code requests}. A run's specification is immutable, so a joining run with the
   * same nonce is abandoned, and its id passes to a run with a new key.
   */
  void replaceRuns(List<RunRequest> requests, Registry registry, long nowMillis) {
    requests.forEach(
        request -> addRun(request, createRoster(request, registry), registry, nowMillis));
  }

  private Roster createRoster(RunRequest request, Registry registry) {
    return findBase(request)
        .map(base -> Inheritance.createRoster(base, registry))
        .orElseGet(registry::createRoster);
  }

  private Optional<RunRecord> findByNonce(long nonce) {
    return findNewest(
        run -> run.getSpec().request().nonce() == nonce && run.getPhase() != RunPhase.ABANDONED);
  }

  private RunRecord addRun(RunRequest request, Roster roster, Registry registry, long nowMillis) {
    Optional<RunRecord> base = findBase(request);
    Optional<RunRecord> replaced = findByNonce(request.nonce());
    replaced.ifPresent(RunRecord::abandonRun);
    long earlierCount =
        getAll().stream()
            .filter(run -> run.getSpec().request().date().equals(request.date()))
            .map(run -> run.getSpec().id())
            .distinct()
            .count();
    int number = runsByKey.size() + 1;
    boolean isNextDayFinal =
        request.amendment().isPresent()
            && getResultsByDate()
                .containsKey(LocalDate.parse(request.date()).plusDays(1).toString());
    RunRecord run =
        new RunRecord(
            RunRecord.createOpenedSnapshot(
                new RunSpec(
                    (nowMillis << 20) + number,
                    number,
                    replaced
                        .map(previous -> previous.getSpec().id())
                        .orElse(request.date() + "-" + (earlierCount + 1)),
                    replaced.map(RunRecord::needsJoinCover).orElse(earlierCount > 0 || isRestored),
                    nowMillis,
                    base.map(result -> Inheritance.createRequest(result, request, isNextDayFinal))
                        .orElseGet(
                            () ->
                                request.amendment().isEmpty()
                                    ? request
                                    : request.withAmendment(
                                        new Amendment(List.of(), false, isNextDayFinal)))
                        .withAgentCount(roster.getAgentCount()),
                    roster,
                    gridSource.planGrid(request, roster, base.map(RunRecord::getSpec))),
                findNewest(earlier -> earlier.getTokens().getSize() > 0)
                    .map(
                        earlier ->
                            AttendanceTable.inherit(roster, earlier.getAttendance(), nowMillis))
                    .orElse(AttendanceTable.EMPTY)),
            new BackupTable(bufferFactory),
            registry::getAgent);
    base.ifPresent(run::inheritResult);
    add(run);
    isRestored = false;
    return run;
  }

  /** Applies {@code transition}, which may finalize {@code run}. */
  void applyFinalization(RunRecord run, Runnable transition) {
    boolean wasActive = run.getPhase().isActive();
    transition.run();
    if (wasActive && run.getPhase() == RunPhase.FINAL) {
      run.getSpec()
          .request()
          .findBase()
          .ifPresent(base -> Inheritance.copyBackups(getByKey(base.run()), run));
    }
  }

  /** Discards old details of final runs. Every final round is kept. */
  void applyRetention(long nowMillis) {
    List<RunRecord> newestFirst = new ArrayList<>(getAll());
    Collections.reverse(newestFirst);
    long retainedBytes = 0;
    for (RunRecord run : newestFirst) {
      if (run.getPhase() != RunPhase.FINAL) {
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
        run.discardEarlierRounds();
      }
      if ((overBudget && !inUse) || ageMillis > SELECTION_RETENTION_MILLIS) {
        run.discardSelections();
      }
    }
  }

  /** Returns the numbers of the agents in any retained roster. */
  BitSet findListedAgents() {
    BitSet numbers = new BitSet();
    getAll().forEach(run -> run.getSpec().roster().streamAgents().forEach(numbers::set));
    return numbers;
  }

  /** Throws {@link RefusedException} if {@code request} cannot open a run. */
  void validateRequest(RunRequest request, long nowMillis) {
    if (request.cutoffMillis() <= nowMillis) {
      throw new RefusedException(
          INVALID,
          "cutoff "
              + Instant.ofEpochMilli(request.cutoffMillis())
              + " is not after the ledger's time, "
              + Instant.ofEpochMilli(nowMillis));
    }
    if (findByNonce(request.nonce()).isEmpty()
        && getAll().stream().filter(run -> run.getPhase().isActive()).count()
            >= MAX_UNFINISHED_RUNS) {
      throw new RefusedException(
          CONFLICT,
          MAX_UNFINISHED_RUNS
              + " runs are unfinished, which is the limit; wait until one is final");
    }
    try {
      request.search().objective().validate(request.getSlotCount());
    } catch (IllegalArgumentException e) {
      throw new RefusedException(INVALID, String.valueOf(e.getMessage()));
    }
    Optional<RunRecord> base = findBase(request);
    base.ifPresent(
        result ->
            requireAmendable(
                result,
                request.withLookaheadIncluded(result.getSpec().request().includesLookahead())));
    if (base.isPresent() || request.search().objective().frozenSlotCount() > 0) {
      findNewest(request.date(), RunPhase::isActive)
          .filter(other -> other.getSpec().request().nonce() != request.nonce())
          .ifPresent(
              other -> {
                throw new RefusedException(
                    CONFLICT,
                    "run "
                        + other.getSpec().id()
                        + " is unfinished; amend its result once it is final");
              });
    }
  }

  private static void requireAmendable(RunRecord base, RunRequest request) {
    RunSpec spec = base.getSpec();
    if (base.getTokens().getSize() == 0
        || spec.request().getSlotCount() != request.getSlotCount()) {
      throw new RefusedException(
          CONFLICT,
          "run %s cannot be amended: %s; set fresh to replace its result"
              .formatted(
                  spec.id(),
                  base.getTokens().getSize() == 0
                      ? "its selections are past retention"
                      : "it has "
                          + spec.request().getSlotCount()
                          + " slots including its lookahead_hours, not "
                          + request.getSlotCount()));
    }
  }

  /** Returns the result that {@code request} amends. */
  private Optional<RunRecord> findBase(RunRequest request) {
    return findByDate(request.date())
        .filter(run -> request.amendment().isPresent() && run.getPhase() == RunPhase.FINAL);
  }

  /** A run whose id has passed to another one never had a round, so it hides no result. */
  private boolean decidesResult(RunRecord run) {
    return run.getPhase() == RunPhase.FINAL
        || (run.getPhase() == RunPhase.ABANDONED && getById(run.getSpec().id()).equals(run));
  }

  /** An abandoned run hides earlier results, because it may have replaced them after the backup. */
  Optional<RunRecord> findByDate(String date) {
    return findNewest(run -> run.getSpec().request().date().equals(date) && decidesResult(run))
        .filter(run -> run.getPhase() == RunPhase.FINAL)
        .or(() -> findNewest(date, RunPhase.OPTIMIZING::equals));
  }

  Optional<RunRecord> findNewest(String date, Predicate<RunPhase> phaseFilter) {
    return findNewest(
        run -> run.getSpec().request().date().equals(date) && phaseFilter.test(run.getPhase()));
  }

  private Optional<RunRecord> findNewest(Predicate<RunRecord> filter) {
    return getAll().stream().filter(filter).reduce((older, newer) -> newer);
  }
}
