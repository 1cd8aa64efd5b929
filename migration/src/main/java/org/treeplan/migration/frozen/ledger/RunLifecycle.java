package org.treeplan.migration.frozen.ledger;

import static org.treeplan.protocol.runtime.RefusedException.Reason.CONFLICT;
import static org.treeplan.protocol.runtime.RefusedException.Reason.INVALID;

import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.treeplan.migration.frozen.run.Amendment;
import org.treeplan.migration.frozen.run.JoinPeriod;
import org.treeplan.migration.frozen.run.Roster;
import org.treeplan.migration.frozen.run.RosterIndex;
import org.treeplan.migration.frozen.run.RunGrid;
import org.treeplan.migration.frozen.run.RunPhase;
import org.treeplan.migration.frozen.run.RunRequest;
import org.treeplan.migration.frozen.run.RunSpec;
import org.treeplan.migration.frozen.run.TreeSettings;
import org.treeplan.protocol.runtime.RefusedException;

/** Opens and finalizes runs by the rules of the log entry's format {@code version}. */
record RunLifecycle(
    RunCatalog runs,
    Registry registry,
    int firstEnrolledHost,
    GridDefinition grid,
    int version,
    long nowMillis) {

  /**
   * Returns whether the entry has ledger format 6 or later. An older entry must replay to the same
   * state and reply, so every rule that format 6 has changed depends on this.
   */
  boolean usesFormat6() {
    return version >= LedgerFormat.FORMAT_6_VERSION;
  }

  RunLifecycle withGrid(GridDefinition other) {
    return new RunLifecycle(runs, registry, firstEnrolledHost, other, version, nowMillis);
  }

  /** Throws {@link RefusedException} unless {@link #openRuns} may open {@code request}. */
  void validateRequest(RunRequest requested) {
    RunRequest request = inheritMinMovers(requested);
    Optional<RunRecord> replaced = runs.findByNonce(request.nonce());
    CONFLICT.require(
        replaced.filter(run -> run.getPhase() != RunPhase.JOINING).isEmpty(),
        "the run for %s has started",
        request.date());
    INVALID.require(
        request.cutoffMillis() > nowMillis,
        "cutoff %s is not after the ledger's time, %s",
        Instant.ofEpochMilli(request.cutoffMillis()),
        Instant.ofEpochMilli(nowMillis));
    CONFLICT.require(
        replaced.isPresent() || runs.listUnfinished().size() < RunCatalog.MAX_UNFINISHED_RUNS,
        "%d runs are unfinished, which is the limit; wait until one is final",
        RunCatalog.MAX_UNFINISHED_RUNS);
    try {
      request.search().objective().validate(request.getSlotCount());
    } catch (IllegalArgumentException e) {
      throw new RefusedException(INVALID, String.valueOf(e.getMessage()));
    }
    Optional<RunRecord> base = findBase(request);
    base.ifPresent(result -> validateBase(result, request));
    runs.findResult(request.date()).ifPresent(result -> requireEnrolledHomes(result, request));
    if (base.isPresent()
        || (request.amendment().isPresent() && runs.findResult(request.date()).isPresent())
        || request.getFrozenSlotCount() > 0
        || opensPlansOnce(request)
        || hasUnfinishedEnrolledRun(request.date())) {
      runs.findNewest(request.date(), RunPhase::isActive)
          .ifPresent(
              other ->
                  CONFLICT.require(
                      other.getRequest().nonce() == request.nonce(),
                      "run %s is unfinished; amend its result once it is final",
                      other.getSpec().id()));
    }
    Roster roster = createRoster(request);
    if (version == LedgerFormat.POSITIONAL_VERSION) {
      Format3Roster.validate(roster, request.tree());
    } else {
      createPolicy(roster, request.tree()).validate();
      requireGridSupport(request, grid);
    }
  }

  /**
   * Another run beside this one could become the result, and the next would open its plans again.
   */
  private boolean hasUnfinishedEnrolledRun(String date) {
    return usesFormat6()
        && runs.streamByDate(date)
            .anyMatch(run -> run.getPhase().isActive() && includesEnrolledHomes(run.getSpec()));
  }

  private boolean includesEnrolledHomes(RunSpec spec) {
    return createPolicy(spec.roster(), spec.request().tree()).includesEnrolledHomes();
  }

  static void requireGridSupport(RunRequest request, GridDefinition grid) {
    INVALID.require(
        !request.search().isClassic() || grid.nodes().isEmpty(),
        "the grid has %d nodes, but classic mode cannot enforce their limits; use the private search",
        grid.nodes().size());
  }

  /** A result without the enrolled homes' anchors would make the next run open them again. */
  private void requireEnrolledHomes(RunRecord result, RunRequest request) {
    RunSpec spec = result.getSpec();
    CONFLICT.require(
        version < LedgerFormat.ANCHOR_VERSION
            || findBase(request).isPresent()
            || findEnrolledTree(result).isEmpty(),
        "a fresh run that leaves out the enrolled homes cannot replace run %s, which counts their plans; amend it instead",
        spec.id());
  }

  /**
   * Returns the strictest tree under which {@code result} or an ancestor has counted enrolled
   * homes.
   */
  private Optional<TreeSettings> findEnrolledTree(RunRecord result) {
    Stream<RunRecord> ancestors =
        result.getRequest().getAncestors().stream()
            .filter(unused -> usesFormat6())
            .map(ancestor -> runs.getByKey(ancestor.run()));
    return Stream.concat(Stream.of(result), ancestors)
        .filter(run -> run.countsPlans() && includesEnrolledHomes(run.getSpec()))
        .map(run -> run.getRequest().tree())
        .max(Comparator.comparingInt(TreeSettings::minMovers));
  }

  private void validateBase(RunRecord base, RunRequest request) {
    RunSpec spec = base.getSpec();
    String remedy = opensPlansOnce(request) ? "" : "; set fresh to replace its result";
    int slotCount =
        request.withLookaheadIncluded(spec.request().includesLookahead()).getSlotCount();
    CONFLICT.require(
        base.hasSelections(),
        "run %s cannot be continued: its selections are past retention%s",
        spec.id(),
        remedy);
    CONFLICT.require(
        spec.request().getSlotCount() == slotCount,
        "run %s cannot be continued: it has %d slots including its lookahead_hours, not %d%s",
        spec.id(),
        spec.request().getSlotCount(),
        slotCount,
        remedy);
    if (request.amendment().isEmpty() || (usesFormat6() && request.dropsShifts())) {
      if (usesFormat6()) {
        requireChangeableSlots(base, request);
      }
      RunGrid current = planGrid(request, spec.roster(), Optional.empty());
      RunGrid inherited = planGrid(request, spec.roster(), Optional.of(spec));
      boolean keepsZones =
          current.grid().zoneNodes().equals(inherited.grid().zoneNodes())
              && current.zoneBits().equals(inherited.zoneBits());
      CONFLICT.require(
          keepsZones && base.getAnchors().hasTotals(),
          "a fresh run would open the enrolled homes' default plans for %s again, because %s; amend run %s instead",
          request.date(),
          keepsZones ? "their sum is not stored" : "the zones have changed",
          spec.id());
    }
    if (lacksRevealedSketches(base) && opensPlansOnce(request)) {
      Roster roster = createRoster(request);
      CONFLICT.require(
          base.combineSketches(roster, planGrid(request, roster, Optional.of(spec))).isPresent(),
          "the grid merges zones for which an earlier release has published totals of %s, so a merged total could isolate a home; keep the enforced nodes of run %s to amend it",
          request.date(),
          spec.id());
    }
  }

  /** Ledger format 5 has stored the sketches of each zone, but not which ones form a total. */
  private boolean lacksRevealedSketches(RunRecord base) {
    long firstRun = base.getRequest().getFirstRun(base.getSpec().key());
    return usesFormat6() && !runs.getByKey(firstRun).getSpec().wasOpenedInFormat6();
  }

  /** A token names a whole plan, so a fresh run drops the shifts of {@code base} in every slot. */
  private void requireChangeableSlots(RunRecord base, RunRequest request) {
    RunRequest result = base.getRequest();
    boolean isInForce = nowMillis < base.getEndMillis();
    String message =
        "a fresh run cannot replace run %s, because it would change the enrolled homes' %s"
            + (isInForce ? "; amend it instead" : "");
    String id = base.getSpec().id();
    CONFLICT.require(
        !isInForce || request.cutoffMillis() <= result.dayStartMillis(),
        message,
        id,
        "slots that begin before its cutoff");
    CONFLICT.require(Inheritance.countOutdatedSlots(runs, base) == 0, message, id, "frozen slots");
    CONFLICT.require(
        !(isInForce
            && result.includesLookahead()
            && NextDayGuard.freezesNextDay(runs, request, true, true)),
        message,
        id,
        "load after midnight, which the next day's run counts");
  }

  /**
   * Opens validated {@code requests}. A run's specification is immutable, so a joining run with the
   * same nonce is abandoned, and its id passes to a run with a new key.
   */
  void openRuns(List<RunRequest> requests) {
    for (RunRequest request : requests) {
      RunRequest resolved = delayStart(inheritMinMovers(request));
      openRun(resolved, createRoster(resolved), findRequestedStart(request));
    }
    // A first or fresh run with a round searches on until it is overtaken.
    requests.forEach(
        request ->
            findConflictingAmendment(request)
                .filter(
                    run ->
                        run.getPhase() == RunPhase.JOINING
                            || !NextDayGuard.startsFromDefaultPlans(run))
                .ifPresent(this::protectNextDay));
    requests.forEach(request -> runs.findByNonce(request.nonce()).ifPresent(this::checkFirstRun));
  }

  private void checkFirstRun(RunRecord run) {
    if (usesFormat6()
        && run.getPhase() == RunPhase.JOINING
        && NextDayGuard.isUnfrozenFirstRun(run)) {
      protectNextDay(run);
    }
  }

  /** Delays the next day's runs for a first {@code run} if they can wait, or else freezes it. */
  private void protectNextDay(RunRecord run) {
    RunRequest request = run.getRequest();
    if (!NextDayGuard.isUnfrozenFirstRun(run)
        || NextDayGuard.freezesFirstRun(runs, request, nowMillis)) {
      freezeNextDay(run);
      return;
    }
    for (RunRecord next : NextDayGuard.listJoiningNextRuns(runs, request)) {
      if (NextDayGuard.needsDelay(next.getRequest(), request, nowMillis)) {
        openRun(
            NextDayGuard.delayStart(next.getRequest(), run, nowMillis),
            next.getSpec().roster(),
            findRequestedStart(next.getRequest()));
      }
    }
  }

  /**
   * Replaces a tree with a lower {@code minMovers} by that of the base. Homes whose floor is above
   * the lower value would be the only ones that do not move again.
   */
  private RunRequest inheritMinMovers(RunRequest request) {
    return findBase(request)
        .filter(unused -> usesFormat6())
        .flatMap(this::findEnrolledTree)
        .filter(tree -> tree.minMovers() > request.tree().minMovers())
        .map(request::withTree)
        .orElse(request);
  }

  /** Returns the run that could change load on the date of {@code request} too late for it. */
  private Optional<RunRecord> findConflictingAmendment(RunRequest request) {
    return findUnfrozenRun(request)
        .filter(run -> usesFormat6() && NextDayGuard.mayCloseFirst(request, run.getRequest()));
  }

  private Optional<RunRecord> findUnfrozenRun(RunRequest next) {
    return NextDayGuard.findUnfrozenAmendment(runs, next)
        .or(
            () ->
                NextDayGuard.findFreshRun(runs, next, nowMillis)
                    .or(() -> NextDayGuard.findUnfrozenFirstRun(runs, next))
                    .filter(unused -> usesFormat6()));
  }

  /**
   * Gives the homes a join period to carry over the load of an amendment that {@code request} ends.
   */
  private RunRequest delayStart(RunRequest request) {
    return findConflictingAmendment(request)
        .filter(amendment -> amendment.getPhase() == RunPhase.OPTIMIZING)
        .map(previous -> NextDayGuard.delayStart(request, previous, nowMillis))
        .orElse(request);
  }

  /** Returns the start of {@code request} without the delay that it has from the run it reopens. */
  private long findRequestedStart(RunRequest request) {
    return request.startAtMillis()
        - runs.findByNonce(request.nonce())
            .filter(run -> run.getRequest().startAtMillis() == request.startAtMillis())
            .map(RunRecord::getStartDelayMillis)
            .orElse(0L);
  }

  /** Opens {@code next} again without its delay, once no run of the previous date needs that. */
  private void advanceStart(RunRecord next) {
    RunRequest request = next.getRequest();
    long requestedMillis = findRequestedStart(request);
    RunRequest advanced =
        JoinPeriod.prepareReopening(
            request.withSearch(request.search(), requestedMillis), Instant.ofEpochMilli(nowMillis));
    if (advanced.startAtMillis() < request.startAtMillis()
        && findConflictingAmendment(request).isEmpty()
        && findBase(request).isEmpty()) {
      openRun(advanced, next.getSpec().roster(), requestedMillis);
    }
  }

  private void openRun(RunRequest request, Roster roster, long requestedStartMillis) {
    Optional<RunRecord> base = findBase(request);
    Optional<RunRecord> replaced = runs.findByNonce(request.nonce());
    Optional<Anchors> replacedAnchors = replaced.map(RunRecord::getAnchors);
    int number = runs.getAll().size() + 1;
    RunSpec spec =
        new RunSpec(
            createKey(request.date(), number),
            number,
            replaced.map(run -> run.getSpec().id()).orElse(runs.createId(request.date())),
            replaced.map(RunRecord::isRepeatWhenReopened).orElse(isRepeat(request)),
            selectOpeningMillis(request.date(), replaced),
            resolveAmendment(freezeOutdatedSlots(request, base), base)
                .withAgentCount(roster.getAgentCount()),
            roster,
            planGrid(request, roster, base.map(RunRecord::getSpec)),
            usesFormat6() ? nowMillis : 0,
            usesFormat6() ? countOmittedHomes(roster) : 0);
    AttendanceTable attendance =
        runs.findNewest(other -> other.hasSelections() && !replaced.equals(Optional.of(other)))
            .map(earlier -> AttendanceTable.inherit(roster, earlier.getAttendance(), nowMillis))
            .orElse(AttendanceTable.EMPTY);
    RunRecord run = runs.createRun(spec, attendance, registry);
    base.ifPresent(result -> run.inheritResult(result, usesFormat6()));
    base.filter(this::lacksRevealedSketches)
        .flatMap(result -> result.combineSketches(roster, spec.runGrid()))
        .ifPresent(run::replaceGuard);
    replacedAnchors.ifPresent(run::inheritReleases);
    run.setStartDelayMillis(usesFormat6() ? request.startAtMillis() - requestedStartMillis : 0);
    replaced.ifPresent(RunRecord::abandonRun);
    runs.addOpenedRun(run);
  }

  /**
   * Hosts order the runs of a date by key. If the clock is behind an earlier key, the increment
   * still depends on it, so that a run after a restore does not get the key of a lost one.
   */
  private long createKey(String date, int number) {
    long key = (nowMillis << 20) + number;
    long latestKey = runs.streamByDate(date).mapToLong(run -> run.getSpec().key()).max().orElse(0);
    return key > latestKey || !usesFormat6()
        ? key
        : latestKey + 1 + Math.floorMod(nowMillis, 1L << 30);
  }

  /** Hosts compare this time with that of the run after which plans were to take effect. */
  private long selectOpeningMillis(String date, Optional<RunRecord> replaced) {
    if (!usesFormat6()) {
      return nowMillis;
    }
    return replaced
        .map(run -> run.getSpec().openedAtMillis())
        .orElseGet(
            () ->
                runs.streamByDate(date)
                    .mapToLong(run -> run.getSpec().openedAtMillis() + 1)
                    .reduce(nowMillis, Math::max));
  }

  private int countOmittedHomes(Roster roster) {
    return registry.getAgentCount()
        - (int) roster.streamAgents().filter(number -> !registry.isRemoved(number)).count();
  }

  private RunRequest freezeOutdatedSlots(RunRequest request, Optional<RunRecord> base) {
    return base.filter(unused -> usesFormat6())
        .map(result -> Inheritance.countOutdatedSlots(runs, result))
        .filter(count -> count > request.getFrozenSlotCount())
        .map(request::withFrozenSlotCount)
        .orElse(request);
  }

  /**
   * Finalizes {@code run}, which freezes its date in an amendment of the previous date. An outage
   * can leave the later of two dates no time for its carry-overs, whose homes are then estimates.
   */
  void finalizeRun(RunRecord run) {
    // The homes have followed the result since the cutoff, and may have begun its shifts.
    if (canCancel(run) && nowMillis > run.getRequest().cutoffMillis()) {
      run.cancelRun();
      return;
    }
    if (usesFormat6()) {
      findUnfrozenRun(run.getRequest())
          .filter(previous -> previous.getPhase() == RunPhase.OPTIMIZING)
          .ifPresent(previous -> run.recordRevisions(previous.streamLookaheadMovers()));
      NextDayGuard.findClosedNextRun(runs, run.getRequest(), nowMillis)
          .ifPresent(next -> next.recordRevisions(run.streamLookaheadMovers()));
    }
    run.finalizeRun(nowMillis);
    run.getRequest()
        .findParent()
        .ifPresent(base -> Inheritance.copyBackups(runs.getByKey(base.run()), run));
    findUnfrozenRun(run.getRequest()).ifPresent(this::freezeNextDay);
    NextDayGuard.listJoiningNextRuns(runs, run.getRequest()).forEach(this::advanceStart);
  }

  /**
   * A first run gets its lookahead from the homes' plans, so the next day may have opened since.
   */
  void setHorizon(RunRecord run, boolean includesLookahead) {
    run.setHorizon(includesLookahead);
    checkFirstRun(run);
  }

  private boolean canCancel(RunRecord run) {
    return usesFormat6() && run.getRequest().dropsShifts() && run.getPhase() == RunPhase.JOINING;
  }

  /**
   * A specification is immutable and a round is never withdrawn, so {@code amendment} opens again
   * if it has no round, and otherwise ends at its latest one. A fresh run cannot freeze a slot, so
   * it is cancelled instead of opening again.
   */
  private void freezeNextDay(RunRecord amendment) {
    RunSpec spec = amendment.getSpec();
    Optional<Long> resultKey = findBase(spec.request()).map(base -> base.getSpec().key());
    if (canCancel(amendment)) {
      amendment.cancelRun();
    } else if (amendment.getPhase() == RunPhase.JOINING
        && nowMillis < spec.getCloseAtMillis()
        && resultKey.equals(spec.request().findBase().map(Amendment.Ancestor::run))) {
      openRun(
          JoinPeriod.prepareReopening(spec.request(), Instant.ofEpochMilli(nowMillis)),
          spec.roster(),
          findRequestedStart(spec.request()));
    } else if (amendment.getPhase() == RunPhase.OPTIMIZING
        || spec.request().findParent().isPresent()) {
      finalizeRun(amendment);
    }
  }

  /** Returns the result that {@code request} amends, or whose anchors it keeps. */
  private Optional<RunRecord> findBase(RunRequest request) {
    return runs.findResult(request.date())
        .filter(
            run ->
                request.amendment().isPresent() || (opensPlansOnce(request) && run.countsPlans()))
        .filter(run -> !usesFormat6() || !hasUndecidedHorizon(run));
  }

  /** The first plans of a date decide whether it has a lookahead, which an amendment cannot add. */
  private static boolean hasUndecidedHorizon(RunRecord result) {
    RunRequest request = result.getRequest();
    return !result.countsPlans()
        && request.withLookaheadIncluded(true).getSlotCount() > request.getSlotCount();
  }

  GridPlanner createGridPlanner(Roster roster, TreeSettings tree) {
    return new GridPlanner(
        grid, createPolicy(roster, tree), agent -> registry.getAgent(agent).id());
  }

  private RunGrid planGrid(RunRequest request, Roster roster, Optional<RunSpec> base) {
    if (grid.nodes().isEmpty()) {
      return RunGrid.NONE;
    }
    GridPlanner planner = createGridPlanner(roster, request.tree());
    return base.map(
            spec ->
                usesFormat6()
                    ? planner.planContinuation(spec, registry::isRemoved)
                    : planner.planAmendment(spec))
        .orElseGet(planner::planRun);
  }

  private RunRequest resolveAmendment(RunRequest request, Optional<RunRecord> base) {
    boolean isAmendment = request.amendment().isPresent();
    if (base.isEmpty() && hasLookaheadInForce(request)) {
      boolean isFrozen =
          request.cutoffMillis() > request.getSlotStartMillis(request.getDaySlotCount())
              || NextDayGuard.freezesFirstRun(runs, request, nowMillis);
      return request.withAmendment(new Amendment(List.of(), false, isFrozen));
    }
    if (base.isEmpty() && usesFormat6() && NextDayGuard.tracksNextDay(request)) {
      return request.withAmendment(
          new Amendment(List.of(), false, NextDayGuard.freezesFirstRun(runs, request, nowMillis)));
    }
    boolean freezesNextDay =
        isAmendment
            && NextDayGuard.freezesNextDay(
                runs,
                request,
                base.isPresent() && NextDayGuard.tracksNextDay(request),
                usesFormat6());
    if (base.isPresent()) {
      return Inheritance.createRequest(base.get(), request, freezesNextDay);
    }
    return isAmendment
        ? request.withAmendment(new Amendment(List.of(), false, freezesNextDay))
        : request;
  }

  /** Returns whether enrolled homes would follow the run after midnight, even if it is fresh. */
  private boolean hasLookaheadInForce(RunRequest request) {
    int slotCount = request.withLookaheadIncluded(true).getSlotCount();
    return usesFormat6()
        && slotCount > request.getDaySlotCount()
        && nowMillis < request.getSlotStartMillis(slotCount)
        && opensPlansOnce(request);
  }

  private Roster createRoster(RunRequest request) {
    return findBase(request)
        .map(
            base ->
                usesFormat6()
                    ? ContinuedRoster.create(
                        base, freezeOutdatedSlots(request, Optional.of(base)), registry)
                    : Inheritance.createRoster(base, registry))
        .orElseGet(registry::createRoster);
  }

  /** The members report the runs that a restore has lost, unless they have lost their disks too. */
  private boolean isRepeat(RunRequest request) {
    return runs.isRestored()
        || runs.findNewest(request.date(), phase -> true)
            .filter(run -> version < LedgerFormat.ANCHOR_VERSION || mayHaveOpenedPlans(run))
            .isPresent();
  }

  private static boolean mayHaveOpenedPlans(RunRecord run) {
    return run.getPhase() != RunPhase.FINAL
        || run.hasUnrecordedRelease()
        || run.hasReleasedBatches()
        || run.countsPlans();
  }

  /** Returns whether a second sum of the date's default plans could isolate an enrolled home. */
  private boolean opensPlansOnce(RunRequest request) {
    return version >= LedgerFormat.ANCHOR_VERSION
        && createPolicy(registry.createRoster(), request.tree()).includesEnrolledHomes();
  }

  private RosterPolicy createPolicy(Roster roster, TreeSettings tree) {
    return new RosterPolicy(new RosterIndex(roster, firstEnrolledHost), tree);
  }
}
