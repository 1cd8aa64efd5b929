package org.treeplan.core.search;

import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalDouble;
import org.jspecify.annotations.Nullable;
import org.treeplan.core.optimize.ApproximateCost;
import org.treeplan.core.optimize.Certificate;
import org.treeplan.core.optimize.SearchSettings;
import org.treeplan.core.optimize.Signal;
import org.treeplan.core.optimize.ZoneSignal;
import org.treeplan.core.plan.Aggregate;

/**
 * The root's part of the search, for a run and for a model alike. An iteration is {@link
 * #getSignal}, {@link #approveProposals} if it has proposals, and {@link #recordOutcome}. A total
 * is a list with one {@link Aggregate} per zone. Not thread-safe.
 */
public final class SearchLoop {
  /** A smaller rise of the reply count is the chance of slow homes, and no return. */
  private static final double MIN_REPLY_RISE = 0.05;

  /**
   * The total of a cooling has a high local cost, which no later one with a slightly higher peak
   * could replace. So it must improve on the best by this share of the saving.
   */
  private static final double MIN_HOT_GAIN_SHARE = 0.005;

  private final SearchProblem problem;
  private final Certifier certifier;
  private final PhaseSelector phases;
  private final SignalPolicy policy;
  private final MinimumGain minimumGain;
  private final List<NodeLimit> limits;
  private List<long[]> zoneTotals;
  private SignalPolicy.@Nullable Step step;
  private boolean hasApproved;
  private boolean isWithheld;
  private boolean hasEndedPhase;
  private double slowShare;
  private double recentReplyCount = Double.NaN;

  /** Starts at {@code committedTotals}, or resumes there from {@code saved}. */
  public SearchLoop(
      SearchProblem problem, List<long[]> committedTotals, Optional<SearchState> saved) {
    this.problem = problem;
    zoneTotals = copyTotals(committedTotals);
    long[] total = Aggregate.sum(zoneTotals);
    int slotCount = Aggregate.getSlotCount(total);
    limits = problem.listLimits(zoneTotals);
    minimumGain = new MinimumGain(problem, zoneTotals);
    certifier =
        new Certifier(
            problem,
            limits,
            slotCount,
            saved.map(SearchState::proofs).orElse(Certifier.State.INITIAL));
    certifier.setBestTotals(zoneTotals);
    phases =
        new PhaseSelector(
            problem,
            certifier,
            problem.canAnneal(slotCount),
            saved
                .map(SearchState::phases)
                .orElseGet(
                    () ->
                        PhaseSelector.createState(
                            problem,
                            problem.canAnneal(slotCount),
                            problem.computeCost(zoneTotals))));
    policy =
        problem.settings().isClassic()
            ? new ClassicPolicy(problem.settings(), total)
            : new PricePolicy(
                problem,
                limits,
                certifier,
                total,
                saved
                    .flatMap(SearchState::prices)
                    .orElseGet(() -> PricePolicy.createState(problem, limits.size(), total)));
  }

  /** Returns the signal by which members choose their first plan, unless that is their default. */
  public static Optional<Signal> createJoinSignal(SearchSettings settings, int slotCount) {
    return Optional.of(Signal.createUnpriced(new long[Aggregate.getWidth(slotCount)]))
        .filter(unused -> settings.isClassic());
  }

  /** Returns the signal of the next iteration. It stays the same until the search advances. */
  public Signal getSignal() {
    return getStep().getPoll().signal();
  }

  /** Returns what each zone adds to {@link #getSignal}. */
  public List<ZoneSignal> getZoneSignals() {
    return getStep().getPoll().zoneSignals();
  }

  /** Returns the cohorts that the next iteration does not poll. */
  public BitSet getSkippedCohorts() {
    return (BitSet) getStep().getPoll().skippedCohorts().clone();
  }

  /** Returns whether the next iteration is for a proof, and so must await every connected home. */
  public boolean needsAllReplies() {
    Schedule.Phase phase = phases.getSchedule().phase();
    return phase == Schedule.Phase.PROOF || phase == Schedule.Phase.BOUND;
  }

  /**
   * Returns whether every move must await every connected home. Plain I-EPOS does so by definition.
   * Under a separable cost each home moves once, so a few slow ones would never fill a pool. Any
   * other search does so once it has failed without the slow homes.
   */
  public boolean isSynchronous() {
    return problem.settings().isClassic() || problem.isSeparable() || phases.awaitsSlowHomes();
  }

  public SlowHomeRule getSlowHomeRule() {
    return needsAllReplies() || isSynchronous() ? SlowHomeRule.AWAIT : getStep().getSlowHomeRule();
  }

  /** Returns whether the next iteration is of a descent or a refinement. */
  public boolean isSearching() {
    return phases.getSchedule().isSearching();
  }

  /** Returns whether the last iteration has ended a descent or a refinement. */
  public boolean hasEndedPhase() {
    return hasEndedPhase;
  }

  /**
   * Returns whether {@code totals} meet the limits, and have an estimated gap of at most {@code
   * share}.
   */
  public boolean isWithinGap(List<long[]> totals, double share) {
    ApproximateCost cost = problem.computeCost(totals);
    return cost.meetsLimits()
        && phases.isEstimatedWithinGap(cost.value(), share + phases.getGapBias());
  }

  /** Returns whether {@code totals} undercut {@code others} by {@code share} of the saving. */
  public boolean gainsShare(List<long[]> totals, List<long[]> others, double share) {
    return problem.computeCost(others).value() - problem.computeCost(totals).value()
        >= share * phases.getProgress().computeSaving();
  }

  /** Returns whether the next iteration should run on a newly drawn tree. */
  public boolean needsReshuffle() {
    return policy.needsReshuffle() && !isStopped();
  }

  /** Returns the indexes of the answers to {@link #getSignal} that are applied. */
  public BitSet approveProposals(List<IterationOutcome.Proposal> proposals) {
    BitSet approved = getStep().approveProposals(proposals);
    hasApproved = !approved.isEmpty();
    minimumGain.recordMoves(
        approved.stream().map(index -> proposals.get(index).moverCount()).sum());
    return approved;
  }

  /**
   * Returns a bound with the homes that are silent in {@code outcome} fixed at their working plans.
   * It must precede {@link #recordOutcome}, and is not kept, because those homes may move.
   */
  public Optional<Certificate> findBound(IterationOutcome outcome) {
    return getStep().getPoll().polledShare() == 1
        ? certifier.findBound(zoneTotals, outcome)
        : Optional.empty();
  }

  public void recordOutcome(IterationOutcome outcome) {
    double polledShare = getStep().getPoll().polledShare();
    OptionalDouble boundWithoutRegret = getStep().recordOutcome(outcome);
    if (polledShare == 1) {
      // Slow roles may keep an awaited poll from ending before the close. The silent homes are
      // fixed at their plans of the best total, which this move does not change.
      boolean mayBeLast =
          slowShare > 0
              && !phases.hasTimeLeft()
              && problem.computeCost(zoneTotals).equals(phases.getProgress().best());
      certifier.recordRegrets(
          zoneTotals,
          outcome,
          mayBeLast || needsAllReplies() || getStep().getSlowHomeRule() == SlowHomeRule.AWAIT);
    }
    certifier.recordTotals(outcome.zoneTotals());
    // The replies also rise whenever a sample widens, or slow homes are awaited or answer late.
    boolean isAnnealing = phases.getSchedule().phase() == Schedule.Phase.ANNEALING;
    double replyCount =
        isAnnealing || polledShare < 1 || slowShare > MIN_REPLY_RISE
            ? outcome.activeAgentCount()
            : outcome.replyCount();
    zoneTotals = copyTotals(outcome.zoneTotals());
    boolean isHot =
        isAnnealing && getStep().getAnnealingStatus() == SignalPolicy.AnnealingStatus.COOLING;
    isWithheld = isHot && gainsLittle(problem.computeCost(zoneTotals));
    Optional<ApproximateCost> cost =
        Optional.of(problem.computeCost(zoneTotals)).filter(unused -> permitsRound(zoneTotals));
    if (cost.filter(value -> value.compareTo(phases.getProgress().best()) < 0).isPresent()) {
      certifier.setBestTotals(zoneTotals);
    }
    double attendance = outcome.computeAttendance(polledShare);
    // Slow homes are taken to have the regret of the others.
    boolean lacksSlowHomes =
        getStep().getSlowHomeRule() == SlowHomeRule.IGNORE
            || (phases.getSchedule().phase() == Schedule.Phase.REFINEMENT
                && getSlowHomeRule() == SlowHomeRule.ACCEPT_LATE);
    double regretShare = lacksSlowHomes ? attendance : 1;
    double regret =
        boundWithoutRegret.isPresent() ? certifier.computeRegret(outcome) / regretShare : 0;
    Schedule previous = phases.getSchedule();
    phases.recordIteration(
        new PhaseSelector.Measurement(
            cost,
            boundWithoutRegret.stream().map(bound -> bound - regret).findFirst(),
            regret,
            attendance,
            polledShare,
            hasApproved,
            4 * outcome.moverCount() >= 3 * problem.findHighestMinMovers(),
            replyCount > (1 + MIN_REPLY_RISE) * recentReplyCount,
            outcome.isComplete() || polledShare < 1,
            getStep().getAnnealingStatus()));
    hasEndedPhase =
        previous.isSearching()
            && (!isSearching() || phases.getSchedule().startsPhaseAfter(previous));
    recentReplyCount =
        Double.isNaN(recentReplyCount) ? replyCount : (recentReplyCount + replyCount) / 2;
    step = null;
    hasApproved = false;
  }

  /**
   * Voids the proofs, which have taken the returning homes as fixed. A stopped search keeps its
   * bound, which states its coverage.
   */
  public void recordReturn() {
    if (isStopped()) {
      certifier.discardCoverage();
    } else {
      certifier.discardProofs();
    }
  }

  /** Notes that a move has had no outcome, perhaps because no polled cohort can reply. */
  public void recordMissingOutcome() {
    if (!getSkippedCohorts().isEmpty()) {
      policy.requireFullPoll();
      step = null;
    }
    if (phases.stopIfOutOfTime()) {
      step = null;
    }
  }

  /** Voids the proofs and the bound, because a home that they cover may have other plans. */
  public void recordPlanChange() {
    certifier.discardProofs();
  }

  /** Sets whether a connected home does not follow its counted plan, which rules out an optimum. */
  public void setHasWaitingHomes(boolean hasWaitingHomes) {
    certifier.setHasWaitingHomes(hasWaitingHomes);
  }

  /** Continues because homes have returned or have new plans, unless the time is up. */
  public void resume() {
    if (phases.hasTimeLeft()) {
      certifier.discardProofs();
      limits.forEach(NodeLimit::resumeAttempts);
      phases.resume();
      policy.recordReturns();
      step = null;
    }
  }

  /** Continues for an abandoned limit with the same homes, and so with the others' proofs. */
  public void retryLimits() {
    if (phases.hasTimeLeft()) {
      phases.resume();
      policy.recordLimitRetry();
      step = null;
    }
  }

  /**
   * Returns whether the search has stopped without an answer of some connected home, also at the
   * deadline.
   */
  public boolean lacksReplies() {
    return isStopped() && certifier.needsAllReplies();
  }

  /** Ends a refinement that has not met the limits, so that their proofs or a repair follow. */
  public void abandonRefinement() {
    hasEndedPhase |= phases.abandonRefinement();
    step = null;
  }

  /**
   * Takes the violated limits as infeasible until their proofs fail, so their shortfalls only fall.
   */
  public void concedeLimits() {
    certifier.concedeLimits();
    step = null;
  }

  /** Returns whether a violated limit is not held, so that homes still move for it. */
  public boolean needsRepair() {
    return certifier.needsRepair();
  }

  /** Stops lowering the shortfalls, if every violated limit seems to be infeasible. */
  public void abandonRepair() {
    hasEndedPhase |= phases.abandonRepair();
    step = null;
  }

  /** Makes a search that {@link #lacksReplies} await every home once more. */
  public void awaitAllReplies() {
    phases.repeatBound();
    step = null;
  }

  /**
   * Resumes a stopped search once per update, if its bound leaves room to undercut {@code
   * committedTotals}. Returns whether it has.
   */
  public boolean resumeToward(List<long[]> committedTotals) {
    step = null;
    return phases.resumeToward(problem.computeCost(committedTotals));
  }

  /**
   * Continues from {@code bestTotals}, which earlier moves have reached.
   *
   * @param keepsProofs whether they have the plans at which the proofs have fixed absent homes
   */
  public void returnToBest(List<long[]> bestTotals, boolean keepsProofs) {
    zoneTotals = copyTotals(bestTotals);
    if (!keepsProofs) {
      certifier.discardProofs();
      if (isStopped()) {
        phases.repeatBound();
      }
    }
    step = null;
  }

  /** Lets rounds have the shortfalls of the working totals, which the operator has asked for. */
  public void acceptShortfalls() {
    limits.forEach(limit -> limit.acceptShortfalls(zoneTotals));
  }

  /** Returns a stopped search to {@code committedTotals}, from which it will resume. */
  public void revertTotals(List<long[]> committedTotals) {
    zoneTotals = copyTotals(committedTotals);
    minimumGain.revertTo(zoneTotals);
    ApproximateCost cost = problem.computeCost(zoneTotals);
    if (!cost.equals(phases.getProgress().best())) {
      certifier.discardProofs();
      certifier.setBestTotals(zoneTotals);
      phases.revertTo(cost);
    }
    step = null;
  }

  /** Continues with the current prices from totals that have changed without a move. */
  public void replaceTotals(List<long[]> newTotals) {
    zoneTotals = copyTotals(newTotals);
    isWithheld = false;
    minimumGain.recordNewPlans();
    limits.forEach(NodeLimit::resumeAttempts);
    policy.recordUpdate();
    certifier.discardProofs();
    certifier.setBestTotals(zoneTotals);
    phases.restartAt(problem.computeCost(zoneTotals));
    step = null;
  }

  /** Sets the share of the homes that do not reply promptly. No move may be under way. */
  public void setSlowShare(double share) {
    slowShare = share;
    policy.setSlowShare(share);
    Schedule previous = phases.getSchedule();
    phases.setSlowShare(share);
    if (!previous.equals(phases.getSchedule())) {
      step = null;
    }
  }

  /** Sets how many iterations fit after the next one, not counting one that awaits every home. */
  public void setTimeLimit(int iterationCount) {
    phases.setTimeLimit(iterationCount);
  }

  /**
   * Returns whether a few homes may resume the search after {@code elapsedShare} of the window. A
   * large roster has no polls to spare: some home always comes or goes.
   */
  public boolean isWithinPollBudget(double elapsedShare) {
    return !hasLargeRoster() && StopPolicy.isWithinPollBudget(phases.getProgress(), elapsedShare);
  }

  /** Returns false once only the last bound fits before the close. */
  public boolean hasTimeLeft() {
    return phases.hasTimeLeft();
  }

  public boolean hasLargeRoster() {
    return problem.hasLargeRoster();
  }

  /**
   * Returns false if the working {@code totals} make the worst slot of a violated limit worse, lack
   * the {@link MinimumGain}, or are from a cooling that has gained little.
   */
  public boolean permitsRound(List<long[]> totals) {
    return problem.settings().isClassic()
        || (limits.stream().allMatch(limit -> limit.permitsRound(totals))
            && minimumGain.permitsRound(totals)
            && !isWithheld);
  }

  /** Returns the zones below the limits that keep {@code totals} from becoming a round. */
  public BitSet findRefusedZones(List<long[]> totals) {
    BitSet zones = new BitSet();
    limits.stream()
        .filter(limit -> !limit.permitsRound(totals))
        .forEach(limit -> zones.or(limit.getZones()));
    return zones;
  }

  /** Returns the phase of the next iteration and its rule for slow homes, for a log. */
  public String describePhase() {
    return phases.getSchedule().phase() + "/" + getSlowHomeRule();
  }

  public boolean isStopped() {
    return phases.getReason().isPresent();
  }

  /** Returns whether the search has stopped, or only a bound or a probe is left. */
  public boolean isStopping() {
    return phases.getState().reason().isPresent();
  }

  /** Returns whether the search has spent its iterations on a limit that may be feasible. */
  public boolean hasAbandonedLimit() {
    return phases
            .getReason()
            .filter(reason -> reason == StopReason.BUDGET || reason == StopReason.LIMIT_INFEASIBLE)
            .isPresent()
        && !phases.getProgress().best().meetsLimits()
        && !certifier.provesAllViolations();
  }

  /**
   * Returns whether a run that cannot wait should {@link #retryLimits} at once for an abandoned
   * limit. A {@code max_iterations} below the default asks for a short search, and gets no retry.
   */
  public boolean permitsLimitRetry() {
    return hasAbandonedLimit()
        && !problem.settings().isClassic()
        && problem.settings().maxIterations() >= SearchSettings.DEFAULT_MAX_ITERATIONS
        && (!phases.hasSpentRetries() || phases.needsCostCycle());
  }

  public Optional<StopReport> getStopReport() {
    return phases.findProvenReason().map(reason -> new StopReport(reason, certifier.getProofs()));
  }

  /** Returns the best bound on the peak since the homes last changed. Only the peak has one. */
  public Optional<Certificate> getCertificate() {
    return certifier.getCertificate();
  }

  public SearchState getState() {
    return new SearchState(phases.getState(), certifier.getState(), policy.getState());
  }

  private boolean gainsLittle(ApproximateCost cost) {
    Progress progress = phases.getProgress();
    return progress.best().meetsLimits()
        && progress.best().value() - cost.value() < MIN_HOT_GAIN_SHARE * progress.computeSaving();
  }

  private SignalPolicy.Step getStep() {
    if (step == null) {
      step = policy.createStep(zoneTotals, phases.getSchedule(), phases.getProgress());
    }
    return step;
  }

  private static List<long[]> copyTotals(List<long[]> totals) {
    return totals.stream().map(long[]::clone).toList();
  }
}
