package org.treeplan.core.search;

import java.util.Optional;
import java.util.OptionalDouble;
import org.treeplan.core.optimize.ApproximateCost;
import org.treeplan.core.optimize.SearchSettings;
import org.treeplan.core.search.Schedule.Phase;

/**
 * Chooses the {@link Schedule} of each iteration, until the {@link StopPolicy} has a reason to
 * stop. Not thread-safe.
 */
final class PhaseSelector {
  /** A descent goes on past its length while each iteration closes this share of the gap. */
  private static final double MIN_DESCENT_GAIN = 0.05;

  /** A rise of the regret by this share of the saving starts a descent. */
  private static final double MIN_JUMP_SHARE = 0.005;

  /**
   * A separable search with a regret ends after this many iterations in a row without a move: one
   * that forbids changes of the lookahead, one whose pools have too few of them, and its
   * repetition.
   */
  private static final int MAX_UNMOVED_COUNT = 3;

  /** The same if only the coins of the disclosure rule have kept a pool from being opened. */
  private static final int MAX_NEARLY_MOVED_COUNT = 20;

  /** An annealing takes over from a descent at this estimated gap. */
  private static final double ANNEALING_START_GAP = 0.008;

  /** The noise and the comfort price of a descent keep its bound about this far below the best. */
  private static final double DESCENT_GAP_BIAS = 0.004;

  /**
   * Slow homes answer a descent with stale moves, and an annealing must wait for them. With more of
   * them a refinement is faster, at twice the polls (journal/2021-slow-homes-are-not-awaited.md).
   */
  private static final double MAX_DESCENT_SLOW_SHARE = 0.04;

  /** With more slow homes, their missing regrets make the rise of the bound meaningless. */
  private static final double MAX_ESTIMATE_SLOW_SHARE = 0.015;

  /** A phase starts at this share if it has the prices of an earlier cycle. */
  static final double RESUMED_SHARE = 0.25;

  private static final Schedule DESCENT = new Schedule(Phase.DESCENT, 0, 9);

  /** An annealing starts without prices, from those of the last phase, or with a sweep. */
  private static final Schedule COLD_ANNEALING =
      new Schedule(Phase.ANNEALING, 0, AnnealingMonitor.MAX_ITERATION_COUNT);

  private static final Schedule ANNEALING =
      new Schedule(Phase.ANNEALING, RESUMED_SHARE / 2, COLD_ANNEALING.length());
  private static final Schedule RESUMED_ANNEALING =
      new Schedule(Phase.ANNEALING, RESUMED_SHARE, ANNEALING.length());
  private static final Schedule CYCLE = new Schedule(Phase.REFINEMENT, 0, 56);

  /** A small roster has few proposals per iteration, so its loads must freeze more slowly. */
  private static final Schedule SLOW_CYCLE = new Schedule(Phase.REFINEMENT, 0, 120);

  /** With the prices of an earlier cycle, a refinement starts later and is faster. */
  private static final Schedule RESUMED_CYCLE = new Schedule(Phase.REFINEMENT, 0.4, 48);

  /** Slow homes get few turns, so they need more iterations. */
  private static final Schedule SLOW_RESUMED_CYCLE =
      new Schedule(Phase.REFINEMENT, 0.3, SLOW_CYCLE.length());

  private static final double MAX_RESUMED_GAP = 0.06;

  /** An amendment runs only this last share of a refinement, so that it moves few homes. */
  private static final double AMENDMENT_SHARE = 0.51;

  private static final double AMENDMENT_LENGTH = 60;

  /** A repair lasts half as long as the search so far, so that proofs become ever rarer. */
  private static final int MIN_REPAIR_LENGTH = 20;

  /** An iteration of a repair counts toward {@code max_iterations} by at least this share. */
  private static final double MIN_ITERATION_COST = 0.25;

  /** Proofs poll every home once per limit, so more of them wait for a repair that stalls. */
  private static final int MAX_EARLY_PROOF_COUNT = 2;

  private static final int MAX_RETRIED_ITERATION_COUNT = 9 * SearchSettings.DEFAULT_MAX_ITERATIONS;

  /** A repair interrupts the proofs after this many, and each time after twice as many. */
  private static final int FIRST_PROOF_BATCH_SIZE = 4;

  /** The reason is present once the last iterations, which only prove bounds, have begun. */
  record State(Schedule schedule, Progress progress, Optional<StopReason> reason) {}

  /**
   * What an iteration has measured.
   *
   * @param cost of the working total, if that could be committed
   * @param lowerBound by the members that have replied
   * @param hasMoved whether a proposal was approved
   * @param hasNearlyMoved whether the movers were about enough for a pool
   * @param hasMoreReplies whether clearly more homes have replied than in recent iterations
   * @param isComplete whether every connected home has answered this iteration's signal
   */
  record Measurement(
      Optional<ApproximateCost> cost,
      OptionalDouble lowerBound,
      double regret,
      double attendance,
      double polledShare,
      boolean hasMoved,
      boolean hasNearlyMoved,
      boolean hasMoreReplies,
      boolean isComplete,
      SignalPolicy.AnnealingStatus annealingStatus) {}

  /** How the descents and refinements since the last resumption have treated slow homes. */
  private enum SlowHomes {
    NONE_MISSED,
    MISSED,
    AWAITED
  }

  private final SearchProblem problem;
  private final Certifier certifier;
  private final StopPolicy stopPolicy;
  private final AnnealingMonitor annealingMonitor = new AnnealingMonitor();
  private boolean canAnneal;
  private boolean isAnnealingUnusable;
  private double slowShare;

  /** By how much the last iteration of a descent has raised the lower bound. */
  private double boundRise;

  private Schedule schedule;
  private Progress progress;
  private Optional<StopReason> reason;
  private int timeLimitCount = Integer.MAX_VALUE;
  private int unmovedCount;
  private boolean hasResumedTowardCost;
  private boolean hasRefinementGained;
  private double unpaidIterationCount;
  private int proofBatchSize = FIRST_PROOF_BATCH_SIZE;
  private int batchStartCount;

  /** The best cost after the last refinement with every violated limit held. */
  private double refinedCost = Double.NEGATIVE_INFINITY;

  private boolean isRefiningCost;
  private boolean hasHadCostCycle;
  private SlowHomes slowHomes = SlowHomes.NONE_MISSED;

  PhaseSelector(SearchProblem problem, Certifier certifier, boolean canAnneal, State state) {
    this.canAnneal = canAnneal;
    this.problem = problem;
    this.certifier = certifier;
    stopPolicy = new StopPolicy(problem);
    schedule = state.schedule();
    progress = state.progress();
    reason = state.reason();
  }

  static State createState(SearchProblem problem, boolean canAnneal, ApproximateCost initial) {
    boolean skipsDescent =
        canAnneal
            && problem.skipsDescent()
            && problem.settings().maxIterations() >= AnnealingMonitor.MIN_ITERATION_COUNT;
    Schedule first = selectFirst(problem, initial);
    return new State(
        skipsDescent && first.equals(DESCENT) ? COLD_ANNEALING : first,
        Progress.create(initial),
        Optional.empty());
  }

  private static Schedule selectFirst(SearchProblem problem, ApproximateCost cost) {
    if (problem.isSeparable()
        || problem.settings().isClassic()
        || (problem.canDescend() && cost.meetsLimits())) {
      return DESCENT;
    }
    return problem.isAmendment()
        ? new Schedule(Phase.REFINEMENT, 1 - AMENDMENT_SHARE, (int) AMENDMENT_LENGTH)
        : CYCLE;
  }

  State getState() {
    return new State(schedule, progress, reason);
  }

  Schedule getSchedule() {
    return schedule;
  }

  Progress getProgress() {
    return progress;
  }

  Optional<StopReason> getReason() {
    return reason.filter(unused -> schedule.phase() == Phase.STOPPED);
  }

  /** Returns the reason that the present proofs support, unless the search has to go on. */
  Optional<StopReason> findProvenReason() {
    return getReason()
        .filter(found -> found != StopReason.LIMIT_INFEASIBLE || certifier.provesAnyViolation())
        .map(
            found ->
                found != StopReason.OPTIMAL
                        || (certifier.coversAllHomes() && stopPolicy.isOptimal(progress))
                    ? found
                    : StopReason.STALLED);
  }

  /**
   * Returns whether {@code cost} has an estimated gap of at most {@code share}. The bound of a
   * descent is at a moving average of the prices, so its remaining rise is a geometric series.
   */
  boolean isEstimatedWithinGap(double cost, double share) {
    double remainingRise = boundRise * (1 / PriceEstimator.AVERAGE_RATE - 1);
    return progress.isWithinShare(cost - progress.lowerBound() - remainingRise, share);
  }

  /** Returns by how much {@link #isEstimatedWithinGap} typically overestimates a small gap. */
  double getGapBias() {
    return schedule.phase() == Phase.DESCENT && boundRise > 0 ? DESCENT_GAP_BIAS : 0;
  }

  /** Returns whether every move awaits all homes, because the search has failed without some. */
  boolean awaitsSlowHomes() {
    return slowHomes == SlowHomes.AWAITED && reason.isEmpty();
  }

  boolean hasTimeLeft() {
    return timeLimitCount > 0;
  }

  void setTimeLimit(int iterationCount) {
    timeLimitCount = iterationCount;
  }

  /**
   * Takes the {@code share} of the homes that are slow. With many, the search refines, unless a
   * descent or an annealing has begun, or polls of all cohorts would take too long.
   */
  void setSlowShare(double share) {
    slowShare = share;
    if (share <= MAX_DESCENT_SLOW_SHARE || !canStartAnnealing()) {
      return;
    }
    if (schedule.equals(DESCENT)) {
      schedule = problem.skipsDescent() ? COLD_ANNEALING : CYCLE;
    }
    canAnneal =
        problem.skipsDescent()
            || schedule.phase() == Phase.DESCENT
            || schedule.phase() == Phase.ANNEALING;
  }

  /** Continues because homes have returned or have new plans. */
  void resume() {
    unmovedCount = 0;
    slowHomes = SlowHomes.NONE_MISSED;
    boolean isStopping = reason.isPresent();
    boolean keepsCount = !isStopping || problem.settings().isClassic();
    progress = progress.restartAt(keepsCount ? progress.iterationCount() : 0, progress.best());
    if (isStopping) {
      schedule = Schedule.createFixed(Phase.PROBE);
    }
  }

  /** Returns whether a refinement that has not met the limits has ended before its schedule. */
  boolean abandonRefinement() {
    boolean isAbandoned = schedule.phase() == Phase.REFINEMENT && !progress.best().meetsLimits();
    schedule = isAbandoned ? endCycle() : schedule;
    return isAbandoned;
  }

  /** Returns whether a repair of only conceded limits has ended before its schedule. */
  boolean abandonRepair() {
    boolean isAbandoned = schedule.phase() == Phase.REPAIR && !certifier.hasOpenViolation();
    if (isAbandoned) {
      certifier.holdLimits();
      schedule = endCycle();
    }
    return isAbandoned;
  }

  /** Ends a search whose moves open no sum once the time is up, so that slow homes are awaited. */
  boolean stopIfOutOfTime() {
    boolean stops =
        !hasTimeLeft()
            && schedule.isSearching()
            && !problem.isSeparable()
            && !problem.settings().isClassic();
    schedule = stops ? stopFor(selectReason().orElse(selectLimitReason())) : schedule;
    return stops;
  }

  /** Repeats the last iteration of a stopped search, which awaits every home. */
  void repeatBound() {
    schedule = Schedule.createFixed(Phase.BOUND);
  }

  /** Continues from a total of {@code cost} that no move has led to. */
  void restartAt(ApproximateCost cost) {
    hasResumedTowardCost = false;
    refinedCost = Double.NEGATIVE_INFINITY;
    if (canAnneal && progress.totalIterationCount() == 0) {
      // No move has paid for this change of the cost, so it must not set the comfort price.
      progress = Progress.create(cost);
    }
    resume();
    progress =
        progress.restartAt(problem.settings().isClassic() ? progress.iterationCount() : 0, cost);
    reason = Optional.empty();
    boolean hasPricesOfLimits =
        schedule.phase() != Phase.DESCENT && schedule.phase() != Phase.ANNEALING;
    if (!hasPricesOfLimits && !cost.meetsLimits()) {
      schedule = selectFirst(problem, cost);
    } else if (schedule.phase() == Phase.REPAIR
        || (hasPricesOfLimits && schedule.share() > selectResumedCycle().share())) {
      schedule = selectResumedCycle();
    }
  }

  /** Returns whether a stopped search goes on, because one more cycle might reach {@code cost}. */
  boolean resumeToward(ApproximateCost cost) {
    boolean resumes =
        !problem.isSeparable()
            && !problem.settings().isClassic()
            && progress.best().meetsLimits()
            && progress.lowerBound() < cost.value()
            && cost.value() < progress.best().value()
            && countRemaining() > CYCLE.length()
            && !hasResumedTowardCost;
    if (resumes) {
      hasResumedTowardCost = true;
      reason = Optional.empty();
      schedule = canStartAnnealing() ? ANNEALING : SLOW_CYCLE;
    }
    return resumes;
  }

  /** Stays stopped at a total of {@code cost}, for which the bounds do not hold. */
  void revertTo(ApproximateCost cost) {
    progress = progress.restartAt(progress.iterationCount(), cost);
  }

  void recordIteration(Measurement measurement) {
    double previousCost = progress.best().value();
    if (schedule.isSearching()) {
      isAnnealingUnusable = measurement.annealingStatus() == SignalPolicy.AnnealingStatus.UNUSABLE;
    }
    double previousBound = progress.lowerBound();
    boolean isJump = recordProgress(measurement);
    isRefiningCost &= schedule.phase() == Phase.REFINEMENT;
    refinedCost = isRefiningCost ? progress.best().value() : refinedCost;
    boundRise =
        schedule.phase() == Phase.DESCENT
                && slowShare <= MAX_ESTIMATE_SLOW_SHARE
                && previousBound > -Double.MAX_VALUE
            ? Math.max(0, progress.lowerBound() - previousBound)
            : 0;
    if (measurement.hasMoved() && measurement.cost().filter(progress.best()::equals).isPresent()) {
      annealingMonitor.recordBest(
          schedule.phase() == Phase.DESCENT
              || (schedule.phase() == Phase.ANNEALING
                  && measurement.annealingStatus() == SignalPolicy.AnnealingStatus.COOLING));
    }
    hasRefinementGained |=
        schedule.phase() == Phase.REFINEMENT
            && schedule.share() > RESUMED_CYCLE.share()
            && progress.best().value() < previousCost;
    if (schedule.phase() == Phase.REPAIR) {
      unpaidIterationCount += 1 - Math.max(MIN_ITERATION_COST, measurement.polledShare());
    }
    if (unpaidIterationCount >= 1) {
      unpaidIterationCount--;
      progress = progress.withIterationCount(progress.iterationCount() - 1);
    }
    if (slowHomes == SlowHomes.NONE_MISSED && schedule.isSearching() && !measurement.isComplete()) {
      slowHomes = SlowHomes.MISSED;
    }
    boolean isGaining =
        previousCost - progress.best().value() > MIN_DESCENT_GAIN * progress.computeGap()
            && countRemaining() > CYCLE.length() / 2;
    if (problem.isSeparable() || problem.settings().isClassic()) {
      schedule = selectUnscheduled(measurement);
    } else if (countRemaining() <= 0 && schedule.phase() != Phase.BOUND) {
      schedule = stopFor(selectReason().orElse(selectLimitReason()));
    } else if (awaitsSlowHomes()
        && progress.best().meetsLimits()
        && stopPolicy.isOptimal(progress)) {
      schedule = endCycle();
    } else if (isJump && countRemaining() > 0) {
      reason = Optional.empty();
      progress = progress.withIterationCount(0);
      schedule = selectRestart();
    } else if (schedule.phase() == Phase.ANNEALING && measurement.attendance() > 0) {
      schedule = advanceAnnealing(measurement, isGaining);
    } else if (measurement.attendance() > 0 || !schedule.isSearching()) {
      schedule = selectNext(measurement.attendance(), isGaining);
    }
  }

  /** Returns whether the regret has jumped, as it does when many homes return. */
  private boolean recordProgress(Measurement measurement) {
    ApproximateCost best =
        measurement
            .cost()
            .filter(cost -> cost.compareTo(progress.best()) < 0)
            .orElse(progress.best());
    if (measurement.lowerBound().isEmpty()) {
      progress = progress.addIteration(best, progress.lowerBound(), progress.regret());
      return false;
    }
    double regret = measurement.regret();
    // The samples before it measure no regret, so that of a first sweep is always a rise.
    boolean isFirstSweep = schedule.phase() == Phase.ANNEALING && progress.regret() == 0;
    boolean isJump =
        measurement.hasMoreReplies()
            && !isFirstSweep
            && !problem.isAmendment()
            && best.meetsLimits()
            && progress.totalIterationCount() > 2
            && regret - 2 * progress.regret() > MIN_JUMP_SHARE * progress.computeSaving();
    // A bound above a reached cost has fixed homes that have moved since.
    boolean isVoid =
        isJump || schedule.phase() == Phase.BOUND || progress.lowerBound() > best.value();
    double lowerBound = measurement.lowerBound().getAsDouble();
    if (isVoid || lowerBound > progress.lowerBound()) {
      certifier.retainPrices();
    } else {
      lowerBound = progress.lowerBound();
    }
    progress = progress.addIteration(best, lowerBound, regret);
    return isJump;
  }

  /** Without prices to estimate, the search ends as soon as no further move can be opened. */
  private Schedule selectUnscheduled(Measurement measurement) {
    if (measurement.attendance() > 0) {
      unmovedCount = measurement.hasMoved() ? 0 : unmovedCount + 1;
    }
    boolean isExhausted =
        unmovedCount >= (measurement.hasNearlyMoved() ? MAX_NEARLY_MOVED_COUNT : MAX_UNMOVED_COUNT)
            || measurement.regret() == 0;
    boolean isFinished =
        !measurement.hasMoved()
            && (problem.settings().isClassic() || (measurement.attendance() > 0 && isExhausted))
            && problem.settings().method() != SearchSettings.Method.CLASSIC_RESHUFFLED;
    if (isFinished && schedule.phase() == Phase.BOUND) {
      return Schedule.createFixed(Phase.STOPPED);
    }
    if (isFinished) {
      return stopFor(
          problem.isSeparable() && stopPolicy.isOptimal(progress)
              ? StopReason.OPTIMAL
              : StopReason.STALLED);
    }
    reason = Optional.empty();
    if (countRemaining() > 0) {
      return DESCENT;
    }
    reason = Optional.of(selectLimitReason());
    return Schedule.createFixed(Phase.STOPPED);
  }

  private Schedule selectNext(double attendance, boolean isGaining) {
    return switch (schedule.phase()) {
      case DESCENT ->
          (schedule.share() == 1 && !isGaining)
                  || (canStartAnnealing()
                      && boundRise > 0
                      && isEstimatedWithinGap(progress.best().value(), ANNEALING_START_GAP))
                  || progress.isWithinShare(progress.computeGap(), StopPolicy.GOOD_GAP)
              ? leaveDescent(attendance)
              : schedule.advanceShare(attendance, countRemaining() / 2);
      case REFINEMENT ->
          schedule.share() == 1 || stopPolicy.isAmendmentDone(progress)
              ? endCycle()
              : schedule.advanceShare(attendance, countRemaining());
      case REPAIR ->
          schedule.share() == 1 || !certifier.needsRepair()
              ? endCycle()
              : schedule.advanceShare(
                  attendance,
                  (int) Math.min(timeLimitCount, countRemaining() / MIN_ITERATION_COST));
      case PROOF -> endCycle();
      case PROBE -> endProbe();
      case BOUND -> endBound();
      case ANNEALING, STOPPED -> schedule;
    };
  }

  /**
   * A refinement commits only in its second half, so it needs some time to improve on a small gap.
   */
  private Schedule leaveDescent(double attendance) {
    if (countRemaining() < CYCLE.length() / 4
        && progress.isWithinShare(progress.computeGap(), 2 * StopPolicy.GOOD_GAP)) {
      return schedule.advanceShare(attendance, countRemaining());
    }
    return canStartAnnealing() ? ANNEALING : CYCLE;
  }

  private boolean canStartAnnealing() {
    return canAnneal
        && progress.best().meetsLimits()
        && !isAnnealingUnusable
        && countRemaining() >= AnnealingMonitor.MIN_ITERATION_COUNT;
  }

  private Schedule advanceAnnealing(Measurement measurement, boolean isGaining) {
    return switch (annealingMonitor.judgeIteration(
        measurement.annealingStatus(),
        progress,
        certifier.hasCompleteRegret(),
        isGaining,
        schedule.share() == 1,
        countRemaining())) {
      case CONTINUE -> schedule.advanceShare(1, Integer.MAX_VALUE);
      case STOP -> {
        progress = progress.endCycle();
        yield stopFor(stopPolicy.isOptimal(progress) ? StopReason.OPTIMAL : StopReason.STALLED);
      }

      case RESWEEP -> {
        progress = progress.endCycle();
        yield RESUMED_ANNEALING;
      }
      case REPEAT -> {
        progress = progress.endCycle();
        yield ANNEALING;
      }
      case ABANDON -> {
        canAnneal = false;
        yield CYCLE;
      }
    };
  }

  private Schedule endCycle() {
    if (!progress.best().meetsLimits()) {
      return endViolatedCycle();
    }
    // A refinement first raises the working cost, so a short one gains nothing.
    boolean lacksIterations =
        progress.cycleCount() > 0
            && problem.settings().maxIterations() - progress.iterationCount() < CYCLE.length() / 2;
    Optional<StopReason> found =
        selectReason().or(() -> Optional.of(StopReason.BUDGET).filter(unused -> lacksIterations));
    if (found.isPresent()) {
      progress = progress.endCycle();
      return stopFor(found.get());
    }
    boolean isGood = progress.isWithinShare(progress.computeGap(), StopPolicy.GOOD_GAP);
    progress = progress.endCycle();
    reason = Optional.empty();
    if (problem.isAmendment() && !stopPolicy.hasCostlyAmendment(progress)) {
      return selectFirst(problem, progress.best());
    }
    return hasRefinementGained && !isGood && StopPolicy.isWithinPollBudget(progress, 1)
        ? SLOW_CYCLE
        : CYCLE;
  }

  /** Repairs the limits until each is met or held, then refines the cost, and proves the rest. */
  private Schedule endViolatedCycle() {
    reason = Optional.empty();
    if (schedule.phase() != Phase.PROOF) {
      batchStartCount = certifier.countProofs();
    }
    if (certifier.countProofs() - batchStartCount >= proofBatchSize) {
      proofBatchSize *= 2;
      batchStartCount = certifier.countProofs();
    } else if (needsProof()) {
      certifier.concedeLimits();
      return Schedule.createFixed(Phase.PROOF);
    }
    progress = progress.endCycle();
    if (certifier.needsRepair()) {
      return new Schedule(
          Phase.REPAIR, 0, Math.max(MIN_REPAIR_LENGTH, progress.totalIterationCount() / 2));
    }
    if (needsCostCycle()) {
      return startCostCycle();
    }
    return certifier.hasUntestedLimit()
        ? Schedule.createFixed(Phase.PROOF)
        : stopFor(selectLimitReason());
  }

  /** Returns whether the cost lacks a refinement since a repair has last raised it noticeably. */
  boolean needsCostCycle() {
    double cost = progress.best().value();
    return cost - refinedCost > StopPolicy.FINAL_GAP * Math.abs(progress.initial().value() - cost)
        && (!problem.isAmendment() || cost > progress.initial().value());
  }

  /** Returns whether a run that ends at convergence has spent its retries of a limit. */
  boolean hasSpentRetries() {
    return progress.totalIterationCount() > MAX_RETRIED_ITERATION_COUNT;
  }

  private Schedule startCostCycle() {
    certifier.holdLimits();
    isRefiningCost = true;
    refinedCost = progress.best().value();
    boolean hasOwnBudget =
        !hasHadCostCycle
            && !problem.isAmendment()
            && problem.settings().maxIterations() >= SearchSettings.DEFAULT_MAX_ITERATIONS;
    progress = hasOwnBudget ? progress.withIterationCount(0) : progress;
    hasHadCostCycle = true;
    if (problem.isAmendment()) {
      return selectFirst(problem, progress.best());
    }
    return problem.hasLargeRoster() ? CYCLE : SLOW_CYCLE;
  }

  private boolean needsProof() {
    boolean hasStalled =
        progress.best().sumViolationWatts() > progress.cycleEnd().sumViolationWatts() / 2;
    return certifier.hasUntestedLimit()
        && (hasStalled
            || schedule.phase() == Phase.PROOF
            || certifier.countViolatedLimits() <= MAX_EARLY_PROOF_COUNT);
  }

  private Schedule endProbe() {
    if (!progress.best().meetsLimits()) {
      // Beside an infeasible limit, the cost gets its turn once the others have had their budget.
      if ((certifier.provesAnyViolation() || hasSpentRetries()) && needsCostCycle()) {
        reason = Optional.empty();
        return startCostCycle();
      }
      return endCycle();
    }
    return stopPolicy.hasGapGrown(progress)
        ? resumeCycle()
        : stopFor(selectReason().orElse(StopReason.STALLED));
  }

  /**
   * Slow homes may have a regret that the search has not seen, which is worth one more cycle. If
   * the result is still poor after that, the search is repeated at their pace.
   */
  private Schedule endBound() {
    boolean meetsLimits = progress.best().meetsLimits();
    boolean hasGapGrown =
        meetsLimits
            && stopPolicy.hasGapGrown(progress)
            && !(canAnneal
                && progress.isWithinShare(progress.computeGap(), AnnealingMonitor.MIN_RESWEEP_GAP));
    boolean hasUnprovenViolation = !meetsLimits && !certifier.provesAnyViolation();
    if (countRemaining() > 0 && hasGapGrown && progress.cycleCount() <= 1) {
      Schedule next = resumeCycle();
      return next.equals(RESUMED_CYCLE) && slowHomes == SlowHomes.MISSED
          ? SLOW_RESUMED_CYCLE
          : next;
    }
    if (countRemaining() > 0 && hasUnprovenViolation) {
      return endCycle();
    }
    boolean needsSlowHomes =
        hasUnprovenViolation
            || (hasGapGrown && !progress.isWithinShare(progress.computeGap(), StopPolicy.GOOD_GAP));
    if (needsSlowHomes && slowHomes == SlowHomes.MISSED && hasTimeLeft()) {
      return restartWithSlowHomes();
    }
    if ((hasGapGrown || hasUnprovenViolation) && countRemaining() <= 0) {
      reason = Optional.of(selectLimitReason());
    }
    progress = progress.endCycle();
    return Schedule.createFixed(Phase.STOPPED);
  }

  private Schedule restartWithSlowHomes() {
    slowHomes = SlowHomes.AWAITED;
    reason = Optional.empty();
    Schedule next = selectRestart();
    progress = progress.restartAt(0, progress.best());
    return next;
  }

  private Schedule resumeCycle() {
    reason = Optional.empty();
    return !problem.isAmendment() && stopPolicy.hasGapGrownBy(progress, StopPolicy.GOOD_GAP)
        ? selectRestart()
        : selectResumedCycle();
  }

  /** The first part of a refinement would undo more than a moderate gap. */
  private Schedule selectRestart() {
    Schedule first = selectFirst(problem, progress.best());
    return first.equals(CYCLE) && progress.isWithinShare(progress.computeGap(), MAX_RESUMED_GAP)
        ? RESUMED_CYCLE
        : first;
  }

  private Schedule selectResumedCycle() {
    if (problem.isAmendment()) {
      return selectFirst(problem, progress.best());
    }
    return canStartAnnealing() ? RESUMED_ANNEALING : RESUMED_CYCLE;
  }

  private Optional<StopReason> selectReason() {
    return stopPolicy.selectReason(
        progress,
        schedule.phase() == Phase.REPAIR ? !problem.isAmendment() : schedule.share() == 1,
        certifier.provesAllViolations());
  }

  /** The other limits may be violated only because of one that is infeasible. */
  private StopReason selectLimitReason() {
    if (certifier.provesAnyViolation()) {
      return StopReason.LIMIT_INFEASIBLE;
    }
    return hasTimeLeft() ? StopReason.BUDGET : StopReason.DEADLINE;
  }

  private Schedule stopFor(StopReason newReason) {
    reason = Optional.of(newReason);
    return Schedule.createFixed(certifier.needsAllReplies() ? Phase.BOUND : Phase.STOPPED);
  }

  /** Each proof takes an iteration that does not count toward {@code max_iterations}. */
  private int countRemaining() {
    return Math.min(
        timeLimitCount,
        problem.settings().maxIterations() + certifier.countProofs() - progress.iterationCount());
  }
}
