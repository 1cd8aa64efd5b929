package org.treeplan.protocol.ledger;

import static org.treeplan.protocol.runtime.RefusedException.Reason.CONFLICT;
import static org.treeplan.protocol.runtime.RefusedException.Reason.INVALID;
import static org.treeplan.protocol.runtime.RefusedException.Reason.NOT_FOUND;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.treeplan.protocol.attendance.AttendanceTable;
import org.treeplan.protocol.registry.Registry;
import org.treeplan.protocol.run.Amendment;
import org.treeplan.protocol.run.JoinPeriod;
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
  private final Predicate<RunRequest> includesEnrolledHomes;

  /** False while an entry of ledger format 3 or 4 is applied, whose fresh runs started anew. */
  private boolean keepsAnchors = true;

  /** Whether no run has opened since a restore, which may have lost a run for the same date. */
  private boolean isRestored;

  RunCatalog(
      Supplier<AppendBuffer> bufferFactory,
      GridSource gridSource,
      Predicate<RunRequest> includesEnrolledHomes,
      boolean isRestored) {
    this.includesEnrolledHomes = includesEnrolledHomes;
    this.gridSource = gridSource;
    this.bufferFactory = bufferFactory;
    this.isRestored = isRestored;
  }

  void setKeepsAnchors(boolean keepsAnchors) {
    this.keepsAnchors = keepsAnchors;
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
    Optional<Anchors> replacedAnchors = replaced.map(RunRecord::getAnchors);
    Optional<RunRecord> previous = findNewest(request.date(), phase -> true);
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
            && new NextDayGuard(this).freezesNextDay(request, base.isPresent());
    RunRecord run =
        new RunRecord(
            RunRecord.createOpenedSnapshot(
                new RunSpec(
                    (nowMillis << 20) + number,
                    number,
                    replaced
                        .map(earlier -> earlier.getSpec().id())
                        .orElse(request.date() + "-" + (earlierCount + 1)),
                    replaced
                        .map(RunRecord::hasUnrecordedRelease)
                        .orElse(
                            isRestored
                                || previous
                                    .filter(earlier -> !keepsAnchors || mayHaveOpenedPlans(earlier))
                                    .isPresent()),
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
    replacedAnchors.ifPresent(run::inheritReleases);
    add(run);
    isRestored = false;
    return run;
  }

  /** Applies {@code transition}, which may finalize {@code run}. */
  void applyFinalization(RunRecord run, Runnable transition, Registry registry, long nowMillis) {
    boolean wasActive = run.getPhase().isActive();
    transition.run();
    if (wasActive && run.getPhase() == RunPhase.FINAL) {
      run.getSpec()
          .request()
          .findParent()
          .ifPresent(base -> Inheritance.copyBackups(getByKey(base.run()), run));
      new NextDayGuard(this)
          .findUnfrozenAmendment(run)
          .ifPresent(amendment -> freezeNextDay(amendment, registry, nowMillis));
    }
  }

  /**
   * A specification is immutable and a round is never withdrawn, so {@code amendment} opens again
   * if it has no round, and otherwise ends at its latest one.
   */
  private void freezeNextDay(RunRecord amendment, Registry registry, long nowMillis) {
    RunSpec spec = amendment.getSpec();
    Optional<Long> resultKey = findBase(spec.request()).map(base -> base.getSpec().key());
    if (amendment.getPhase() == RunPhase.JOINING
        && nowMillis < spec.getCloseAtMillis()
        && resultKey.equals(spec.request().findBase().map(Amendment.Ancestor::run))) {
      RunRequest request =
          JoinPeriod.prepareReopening(spec.request(), Instant.ofEpochMilli(nowMillis));
      addRun(request, spec.roster(), registry, nowMillis);
    } else {
      applyFinalization(amendment, () -> amendment.finalizeRun(nowMillis), registry, nowMillis);
    }
  }

  /** Discards old details of final runs. Every final round is kept. */
  void applyRetention(long nowMillis) {
    List<RunRecord> newestFirst = new ArrayList<>(getAll());
    Collections.reverse(newestFirst);
    long retainedBytes = 0;
    Set<Long> retainedAncestors = new HashSet<>();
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
      if (ageMillis > BACKUP_RETENTION_MILLIS) {
        run.discardCheckpoint();
      }
      if (overBudget || ageMillis > ROUND_RETENTION_MILLIS) {
        run.discardEarlierRounds();
      }
      if (!retainedAncestors.contains(run.getSpec().key())
          && ((overBudget && !inUse) || ageMillis > SELECTION_RETENTION_MILLIS)) {
        run.discardSelections();
      } else {
        run.getSpec()
            .request()
            .getAncestors()
            .forEach(ancestor -> retainedAncestors.add(ancestor.run()));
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
    if (base.isPresent() && request.amendment().isEmpty()) {
      requireKnownAnchors(base.get(), request);
    }
    if (base.isPresent()
        || request.search().objective().frozenSlotCount() > 0
        || opensPlansOnce(request)) {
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

  private static boolean mayHaveOpenedPlans(RunRecord run) {
    return run.getPhase() != RunPhase.FINAL
        || run.hasUnrecordedRelease()
        || !run.getAnchors().released().groups().isEmpty()
        || run.findLatestRound()
            .filter(round -> round.standardProfileCount() < round.agentCount())
            .isPresent();
  }

  /** Returns whether a second sum of the date's default plans could isolate an enrolled home. */
  private boolean opensPlansOnce(RunRequest request) {
    return keepsAnchors && includesEnrolledHomes.test(request);
  }

  private void requireKnownAnchors(RunRecord result, RunRequest request) {
    RunSpec spec = result.getSpec();
    RunGrid current = gridSource.planGrid(request, spec.roster(), Optional.empty());
    RunGrid inherited = gridSource.planGrid(request, spec.roster(), Optional.of(spec));
    boolean keepsZones =
        current.grid().zoneNodes().equals(inherited.grid().zoneNodes())
            && current.zoneBits().equals(inherited.zoneBits());
    if (!keepsZones || !result.getAnchors().hasTotals()) {
      throw new RefusedException(
          CONFLICT,
          "a fresh run would open the enrolled homes' default plans for %s again, because %s; amend run %s instead"
              .formatted(
                  request.date(),
                  keepsZones ? "their sum is not stored" : "the zones have changed",
                  spec.id()));
    }
  }

  private void requireAmendable(RunRecord base, RunRequest request) {
    RunSpec spec = base.getSpec();
    if (base.getTokens().getSize() == 0
        || spec.request().getSlotCount() != request.getSlotCount()) {
      throw new RefusedException(
          CONFLICT,
          "run %s cannot be continued: %s%s"
              .formatted(
                  spec.id(),
                  base.getTokens().getSize() == 0
                      ? "its selections are past retention"
                      : "it has "
                          + spec.request().getSlotCount()
                          + " slots including its lookahead_hours, not "
                          + request.getSlotCount(),
                  opensPlansOnce(request) ? "" : "; set fresh to replace its result"));
    }
  }

  /** Returns the result that {@code request} amends, or whose anchors it keeps. */
  private Optional<RunRecord> findBase(RunRequest request) {
    return findByDate(request.date())
        .filter(run -> run.getPhase() == RunPhase.FINAL)
        .filter(
            run ->
                request.amendment().isPresent()
                    || (opensPlansOnce(request)
                        && run.findLatestRound()
                            .filter(round -> round.standardProfileCount() < round.agentCount())
                            .isPresent()));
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
