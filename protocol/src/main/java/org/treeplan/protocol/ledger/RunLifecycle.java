package org.treeplan.protocol.ledger;

import java.time.Instant;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.treeplan.protocol.attendance.AttendanceTable;
import org.treeplan.protocol.message.Poll;
import org.treeplan.protocol.registry.Registry;
import org.treeplan.protocol.run.JoinPeriod;
import org.treeplan.protocol.run.RunGrid;
import org.treeplan.protocol.run.RunKind;
import org.treeplan.protocol.run.RunPhase;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.run.RunSpec;
import org.treeplan.protocol.run.RunState;
import org.treeplan.protocol.run.Shortfall;
import org.treeplan.protocol.topology.Roster;

/** Opens, freezes and finalizes runs at the time of one log entry. */
final class RunLifecycle {
  private final RunAdmission admission;
  private final RunCatalog runs;
  private final Registry registry;
  private final long nowMillis;

  RunLifecycle(RunAdmission admission) {
    this.admission = admission;
    runs = admission.runs();
    registry = admission.registry();
    nowMillis = admission.nowMillis();
  }

  /**
   * Opens a validated request. A run's specification is immutable, so a joining run with the same
   * nonce is abandoned, and its id passes to a run with a new key.
   */
  void openRun(RunRequest request) {
    new Deliveries(runs).endUnfinishedRun(request.date(), nowMillis);
    RunRequest floored = admission.inheritFloors(request);
    openRun(floored, admission.createRoster(floored));
  }

  /**
   * Freezes the lookahead of the date before that of {@code next}. A run with a pending deposit
   * continues until {@link #endIfOvertaken}. Until then {@code next} has no poll, so even its
   * result counts on no night of that run.
   */
  void freezePreviousDate(RunRecord next) {
    next.markPreviousDateFrozen();
    admission.getDateOrder().listUnfrozenRuns(next).stream()
        .filter(run -> run.findDeposit().isEmpty())
        .forEach(this::endOvertakenRun);
  }

  void discardDeposit(RunRecord run, long id) {
    if (run.discardDeposit(id)) {
      finalizeIfDue(run);
      endIfOvertaken(run);
    }
  }

  /** Completes {@link #freezePreviousDate} once the deposit of {@code run} is no longer pending. */
  void endIfOvertaken(RunRecord run) {
    if (run.getKind() == RunKind.PLANNING
        && run.findDeposit().isEmpty()
        && admission.getDateOrder().isOvertaken(run)) {
      endOvertakenRun(run);
    }
  }

  /** A round is never withdrawn, so the run ends at its latest one. Without one, it opens again. */
  private void endOvertakenRun(RunRecord run) {
    RunSpec spec = run.getSpec();
    if (run.getPhase() == RunPhase.OPTIMIZING) {
      run.closeRun(nowMillis);
    } else if (replacesEnrolledResult(run)) {
      run.cancelRun();
    } else if (nowMillis < spec.getCloseAtMillis() && hasCurrentBase(run)) {
      openRun(
          JoinPeriod.prepareReopening(spec.request(), Instant.ofEpochMilli(nowMillis)),
          spec.roster());
    } else if (run.isWithheld()) {
      run.cancelRun();
    } else {
      // A run without a round and without time for one.
      run.startWithoutRoot(nowMillis);
      run.closeRun(nowMillis);
    }
  }

  /** See {@link LedgerState#computeInheritedShortfalls}. */
  Map<String, Long> computeInheritedShortfalls(RunRequest request) {
    RunRecord base = admission.findBase(request).orElseThrow();
    RunRequest floored = admission.inheritFloors(request);
    Roster roster = admission.createRoster(floored);
    RunGrid grid = admission.planGrid(floored, roster, Optional.of(base));
    return Shortfall.indexByNodeId(
        grid.grid(),
        Shortfall.listShortfalls(
            Inheritance.createRequest(base, floored)
                .withFrozenLookahead(freezesLookahead(floored, roster)),
            grid.grid(),
            Inheritance.create(base, roster, grid).mapTotals()));
  }

  void closeRun(RunRecord run) {
    run.require(run.findDeposit().isEmpty(), "a deposited round is pending");
    if (run.isWithheld()) {
      run.cancelRun();
    } else {
      run.closeRun(nowMillis);
    }
  }

  void finalizeIfDue(RunRecord run) {
    if (run.isDue(nowMillis) && run.findDeposit().isEmpty()) {
      finalizeRun(run);
    }
  }

  void finalizeRun(RunRecord run) {
    if (run.getKind() == RunKind.DELIVERY) {
      new Deliveries(runs).finalizeRun(run, nowMillis);
      return;
    }
    if (run.isWithheld() || replacesEnrolledResult(run)) {
      run.cancelRun();
      return;
    }
    run.finalizeRun(nowMillis);
    freezePreviousDate(run);
  }

  /** Returns whether {@code run} has only standard profiles to replace enrolled homes' plans by. */
  private boolean replacesEnrolledResult(RunRecord run) {
    return run.getState() == RunState.JOINING
        && admission.findEnrolledResult(run.getRequest().date()).isPresent();
  }

  /** A fresh run of stand-ins beside {@code run} may have become the result since it opened. */
  private boolean hasCurrentBase(RunRecord run) {
    RunRequest request = run.getRequest();
    return admission
        .findBase(request)
        .map(base -> base.getResidentSpec().key())
        .equals(request.findBase());
  }

  private void openRun(RunRequest request, Roster roster) {
    Optional<RunRecord> base = admission.findBase(request);
    Optional<RunRecord> replaced = runs.findByNonce(request.nonce());
    RunRequest resolved =
        base.map(result -> Inheritance.createRequest(result, request))
            .orElse(request)
            .withFrozenLookahead(freezesLookahead(request, roster))
            .withAgentCount(roster.getAgentCount());
    RunGrid grid = admission.planGrid(resolved, roster, base);
    Optional<Inheritance> inheritance =
        base.map(result -> Inheritance.create(result, roster, grid));
    int number = runs.getOpenedCount() + 1;
    RunSpec dayOnlySpec =
        new RunSpec(
            runs.createKey(request.date(), number, nowMillis),
            number,
            replaced.map(run -> run.getResidentSpec().id()).orElse(runs.createId(request.date())),
            selectOpeningMillis(request.date(), replaced),
            resolved,
            roster,
            grid,
            nowMillis,
            countOmittedHomes(roster),
            new BitSet());
    RunSpec spec =
        inheritance
            .map(result -> dayOnlySpec.withLookaheadZones(result.mapLookaheadZones()))
            .orElseGet(() -> dayOnlySpec.withLookaheadIncluded(resolved.includesLookahead()));
    AttendanceTable attendance =
        runs.findNewest(other -> other.hasSelections() && !replaced.equals(Optional.of(other)))
            .map(earlier -> AttendanceTable.inherit(roster, earlier.getAttendance(), nowMillis))
            .orElse(AttendanceTable.EMPTY);
    var profiles =
        new StandardProfiles(
            registry,
            inheritance
                .map(result -> result.listAddedAgents(request.getFrozenSlotCount()))
                .orElse(List.of()));
    RunRecord run =
        runs.createRun(spec, attendance, profiles, selectHistory(spec, replaced.or(() -> base)));
    inheritance.ifPresent(run::inheritResult);
    replaced.ifPresent(RunRecord::abandonRun);
    runs.addOpenedRun(run);
  }

  /** After midnight, homes follow the lookahead even if the next date has no run. */
  private boolean freezesLookahead(RunRequest request, Roster roster) {
    DateOrder order = admission.getDateOrder();
    boolean startsAfterMidnight =
        admission.findBase(request).isEmpty()
            && request.cutoffMillis() > request.getSlotStartMillis(request.getDaySlotCount());
    boolean wasFrozen =
        runs.findResult(request.date())
            .filter(result -> result.getRequest().freezesLookahead())
            .isPresent();
    return order.isOrdered(request, roster, nowMillis)
        && (order.isLookaheadFrozen(request.date()) || startsAfterMidnight || wasFrozen);
  }

  /**
   * Returns the key of the seen history that a new run continues, or begins one. Enrolled homes
   * have one history per date. Stand-ins begin another with a fresh run, or beside an unfinished
   * one.
   */
  private long selectHistory(RunSpec spec, Optional<RunRecord> predecessor) {
    String date = spec.request().date();
    boolean isEnrolled = admission.includesEnrolledHomes(spec);
    boolean isSeparate =
        !isEnrolled
            && (spec.request().amendment().isEmpty()
                || runs.findResult(date).filter(RunRecord::isConverted).isPresent()
                || runs.findNewest(date, RunPhase::isActive).isPresent());
    Optional<RunRecord> earlier =
        runs.findNewest(
                run ->
                    isEnrolled
                        && run.getRequest().date().equals(date)
                        && admission.includesEnrolledHomes(run.getResidentSpec()))
            .or(() -> predecessor)
            .or(() -> runs.findNewest(date, phase -> !isSeparate));
    long key = earlier.map(RunRecord::getHistoryKey).orElse(spec.key());
    if (earlier.isEmpty()) {

      boolean isComplete = isSeparate || !runs.mayHaveLostRun(spec.request());
      runs.putHistory(key, SeenHistory.createEmpty(isComplete ? key : Poll.INCOMPLETE_HISTORY));
    }
    return key;
  }

  /** Hosts compare this time with that of the run after which plans were to take effect. */
  private long selectOpeningMillis(String date, Optional<RunRecord> replaced) {
    return replaced
        .map(run -> run.getResidentSpec().openedAtMillis())
        .orElseGet(
            () ->
                runs.streamByDate(date)
                    .mapToLong(run -> run.getResidentSpec().openedAtMillis() + 1)
                    .reduce(nowMillis, Math::max));
  }

  private int countOmittedHomes(Roster roster) {
    return registry.getAgentCount()
        - (int) roster.streamAgents().filter(number -> !registry.isRemoved(number)).count();
  }
}
