package org.treeplan.protocol.root;

import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.treeplan.core.optimize.Certificate;
import org.treeplan.core.search.IterationOutcome;
import org.treeplan.core.search.SearchLoop;
import org.treeplan.core.search.SearchProblem;
import org.treeplan.core.search.SearchState;
import org.treeplan.core.search.SlowHomeRule;
import org.treeplan.core.search.StopReport;
import org.treeplan.protocol.message.MemberCounts;
import org.treeplan.protocol.message.ReplyLayout;
import org.treeplan.protocol.message.RoleTask;
import org.treeplan.protocol.message.RoundNotice;
import org.treeplan.protocol.message.RoundProposal;
import org.treeplan.protocol.message.SealedContent;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.run.RunSpec;
import org.treeplan.protocol.run.RunState;
import org.treeplan.protocol.schema.Codec;
import org.treeplan.protocol.timing.Timeouts;
import org.treeplan.protocol.topology.ZoneCohorts;
import org.treeplan.protocol.tree.Collector;

/**
 * The loop that improves the root's working total, and the rounds that follow from it.
 *
 * <p>A plan in a seen total is never novel again, so a private run publishes few totals: the best
 * one at the end of each phase, the first within {@link #GOOD_GAP}, a few more while that is in
 * doubt, and any that is overdue.
 */
final class Search {
  private static final Logger LOG = LoggerFactory.getLogger(Search.class);
  private static final Codec<SearchState> CHECKPOINT_CODEC = Codec.of(SearchState.class);
  private static final double GOOD_GAP = 0.01;

  /** The estimated gap can be this much too low, because it extrapolates the missing regrets. */
  private static final double MAX_GAP_ERROR = 0.005;

  /** A round that may have missed {@link #GOOD_GAP} is followed by one that gains this share. */
  private static final double MIN_FOLLOW_UP_GAIN = 0.003;

  /**
   * A better total is published once this share of the remaining time has passed without a round.
   */
  private static final double MAX_UNPUBLISHED_SHARE = 0.25;

  /**
   * An infeasible limit recurs in every rolling amendment, so one tries the proofs as soon as it
   * has had these iterations, the last few of them without a better total (journal/2041).
   */
  private static final int MIN_ROLLING_ITERATION_COUNT = 8;

  private static final int MAX_ROLLING_STALL_COUNT = 3;

  /** A round in this last time may stay the last, and a stall may leave no time for its bound. */
  private static final long INTERIM_BOUND_MILLIS = 60_000;

  private final RunSpec spec;
  private final ClaimRounding rounding;
  private final ZoneCohorts cohorts;
  private final RoundSelector rounds;
  private final SearchProblem problem;
  private SearchLoop loop;

  /**
   * The problem of {@link #loop} during a {@link CapRestoration}, whose claims are not published.
   */
  private Optional<SearchProblem> restoration = Optional.empty();

  /** Whether a restoration may have raised a shortfall, and the search is still lowering that. */
  private boolean isRecoveringShortfall;

  private int iterationCount;
  private int stalledCount;
  private Optional<StopReport> proposedReport;
  private Optional<Certificate> proposedBound;
  private RetainedBound retainedBound = RetainedBound.NONE;
  private MemberCounts memberCounts = MemberCounts.EMPTY;
  private boolean isInherited;
  private boolean hasSearchRound;

  /**
   * The time until the run closes at the first decision on the last round's total, or 0 before it.
   */
  private long lastRoundMillis;

  /** Whether a proof may have fixed an absent home at another plan than the best total has. */
  private boolean hasPolledOtherTotals;

  /** Whether the last iteration was a last attempt at a bound, at the last round's plans. */
  private boolean hasCertifiedLastRound;

  Search(RunSpec spec, RoleTask.Baseline baseline, ClaimRounding rounding) {
    this.rounding = rounding;
    this.spec = spec;
    RoundProposal committed = baseline.round();
    cohorts = new ZoneCohorts(spec.createZoneIndex(), spec.request().tree());
    isInherited = baseline.state() == RunState.INHERITING;
    iterationCount = committed.iterationCount();
    hasSearchRound = iterationCount > 0;
    proposedBound = committed.certificate();
    proposedReport = committed.stopReport();
    rounds =
        new RoundSelector(
            WorkingTotals.createFromRound(spec, committed), spec.getGrid().getZoneCount());
    problem = createProblem(spec, cohorts);
    loop = restoreLoop(isInherited ? new byte[0] : committed.checkpoint());
    loop.revertTotals(rounds.getLast().copyUnfrozenSlots());
    if (baseline.state() == RunState.OPTIMIZING) {
      // Only the earlier root has learned who has returned or changed plans since the checkpoint.
      loop.recordPlanChange();
      loop.resume();
    }
  }

  SearchLoop getLoop() {
    return loop;
  }

  RoundSelector getRounds() {
    return rounds;
  }

  int getIterationCount() {
    return iterationCount;
  }

  /** Returns whether this is an amendment that has proposed no round yet. */
  boolean isInherited() {
    return isInherited;
  }

  /** Returns whether a root has passed the gate and proposed a round. */
  boolean hasSearchRound() {
    return hasSearchRound;
  }

  /** Keeps the bound of the committed round, which {@code changeCount} changes have followed. */
  void retainCommittedBound(int changeCount) {
    if (hasSearchRound && !isInherited && changeCount < spec.roster().getAgentCount()) {
      retainedBound = new RetainedBound(proposedBound, changeCount);
    }
  }

  RoundNotice proposeJoins(List<SealedContent.Proposal> joins, WithheldRounds withheld) {
    return withheld.addRound(
        WorkingTotals.createZero(spec)
            .addSums(joins, cohorts::getZone)
            .createRound(0, Optional.empty(), new byte[0], Optional.empty()),
        RoundNotice.Source.WORKING);
  }

  /** Voids the claims that do not cover the homes and plans of the latest iteration. */
  void recordMemberCounts(MemberCounts latest) {
    loop.setHasWaitingHomes(latest.waitingCount() > 0);
    // A proof has fixed a home that has opted out, which may have moved since.
    if (latest.changedCount() > 0 || latest.optOutCount() < memberCounts.optOutCount()) {
      loop.recordPlanChange();
      retainedBound = retainedBound.addChanges(latest.changedCount());
    } else if (latest.returnedCount() > 0) {
      loop.recordReturn();
    }
    memberCounts = latest;
  }

  /** Adapts the next move to the slow homes of the latest iteration. */
  void recordSlowHomes(MemberCounts latest) {
    loop.setSlowShare((double) latest.slowCount() / Math.max(1, latest.activeCount()));
  }

  void applyUpdate(List<SealedContent.Proposal> sums) {
    BitSet zones = new BitSet();
    sums.forEach(sum -> zones.set(cohorts.getZone(sum.pools()[0])));
    rounds.recordUpdate(zones);
    WorkingTotals updated = rounds.getWorking().addSums(sums, cohorts::getZone);
    if (isInherited && spec.request().getKind().hasSearch()) {
      selectRestoration(updated);
    }
    restartAt(updated);
  }

  private void selectRestoration(WorkingTotals updated) {
    boolean wasRestoring = restoration.isPresent();
    restoration =
        CapRestoration.findProblem(
            spec.request(),
            problem,
            rounds.getLast().copyUnfrozenSlots(),
            updated.copyUnfrozenSlots());
    if (wasRestoring || restoration.isPresent()) {
      replaceLoop();
    }
  }

  /** Announces the last round again, with its tokens, which must be the working ones. */
  RoundNotice repeatLastRound(WithheldRounds withheld) {
    return announceRound(Optional.of(RoundNotice.Source.WORKING), withheld).orElseThrow();
  }

  void applyMoves(Collector.Outcome outcome, long millisUntilFinal) {
    lastRoundMillis = lastRoundMillis == 0 ? millisUntilFinal : lastRoundMillis;
    String phase = loop.describePhase();
    SealedContent.Report report = outcome.report();
    hasPolledOtherTotals |= !rounds.isAtBest();
    hasCertifiedLastRound =
        rounds.isAtLastRound()
            && (loop.needsAllReplies() || (proposedBound.isEmpty() && !loop.hasTimeLeft()));
    WorkingTotals next = rounds.getWorking().addSums(report.proposals(), cohorts::getZone);
    iterationCount++;
    IterationOutcome result =
        new IterationOutcome(
            next.copyUnfrozenSlots(),
            outcome.offered(),
            report.memberCount(),
            ReplyLayout.getMoverCount(report.statistics()),
            ReplyLayout.getStatistics(report.statistics()),
            memberCounts.activeCount(),
            memberCounts.optOutCount(),
            memberCounts.waitingCount(),
            memberCounts.lateReplyCount() > 0);
    if (needsInterimBound(millisUntilFinal)) {
      long peakWatts = rounds.getLast().computeUnfrozenPeakWatts();
      retainedBound =
          new RetainedBound(
              loop.findBound(result).filter(bound -> bound.lowerBoundWatts() <= peakWatts), 0);
    }
    loop.recordOutcome(result);
    advanceTo(next);
    stalledCount = rounds.isAtBest() && !report.proposals().isEmpty() ? 0 : stalledCount + 1;
    isRecoveringShortfall &= loop.needsRepair();
    if (spec.request().terms().isRolling()
        && restoration.isEmpty()
        && !isRecoveringShortfall
        && iterationCount >= MIN_ROLLING_ITERATION_COUNT
        && stalledCount >= MAX_ROLLING_STALL_COUNT) {
      if (spec.request().terms().reduction().isEmpty()) {
        loop.abandonRepair();
      }
      loop.abandonRefinement();
    }
    LOG.debug(
        "Iteration {}, {} ms before the close, of {}: {} replies, {} movers, {}; peak {} W, last round {} W",
        iterationCount,
        millisUntilFinal,
        phase,
        report.memberCount(),
        ReplyLayout.getMoverCount(report.statistics()),
        memberCounts,
        next.computeUnfrozenPeakWatts(),
        rounds.getLast().computeUnfrozenPeakWatts());
  }

  /** Returns whether the last round takes the bound of a move that has not awaited slow homes. */
  boolean needsInterimBound(long millisUntilFinal) {
    return hasSearchRound
        && rounds.isAtLastRound()
        && restoration.isEmpty()
        && retainedBound.proven().isEmpty()
        && memberCounts.hasSlowHomes()
        && millisUntilFinal <= INTERIM_BOUND_MILLIS;
  }

  /**
   * Returns the next round, if a total is due or the bound or the stop report has changed. Outside
   * a descent or a refinement, the working total returns to the last round, so that every proof is
   * about that round.
   *
   * @param isBlocked whether too few homes can move for the search to go on
   */
  Optional<RoundNotice> proposeRound(
      long millisUntilFinal, boolean isBlocked, WithheldRounds withheld) {
    lastRoundMillis = lastRoundMillis == 0 ? millisUntilFinal : lastRoundMillis;
    if (restoration.isPresent()) {
      return endRestoration(restoration.get(), millisUntilFinal, isBlocked, withheld);
    }
    boolean isSettling = isBlocked || !loop.isSearching();
    Optional<RoundNotice.Source> source = Optional.empty();
    if (rounds.hasBest() && (isSettling || isRoundDue(millisUntilFinal))) {
      source = rounds.publishBest();
      lastRoundMillis = millisUntilFinal;
      if (source.equals(Optional.of(RoundNotice.Source.KEPT))) {
        returnToLastRound();
      }
    } else if (isSettling && !rounds.hasUpdate() && !rounds.isAtLastRound()) {
      rounds.revertAllZones();
      returnToLastRound();
    } else if (rounds.hasUpdate() && (isBlocked || loop.isStopping())) {
      handleUnfitUpdate(isBlocked);
    } else if (rounds.hasUpdate() && !rounds.hasBest() && loop.hasEndedPhase()) {
      revertRefusedZones();
    }
    return announceRound(source, withheld);
  }

  /**
   * Continues with all limits from the best total of {@code relaxed}, once that is due. That total
   * may have moved homes into the periods of the missed caps. It is published only if it must be,
   * because the homes' returns from a seen total would not be novel.
   */
  private Optional<RoundNotice> endRestoration(
      SearchProblem relaxed, long millisUntilFinal, boolean isBlocked, WithheldRounds withheld) {
    boolean isRestored = relaxed.computeCost(rounds.getWorking().copyUnfrozenSlots()).meetsLimits();
    if (!isRestored && !isBlocked && !loop.isStopped() && !isOverdue(millisUntilFinal)) {
      return Optional.empty();
    }
    Optional<RoundNotice.Source> source = Optional.empty();
    if (isBlocked || !rounds.isAtBest()) {
      source = rounds.publishBest();
      lastRoundMillis = millisUntilFinal;
    }
    restoration = Optional.empty();
    isRecoveringShortfall = true;
    hasPolledOtherTotals = false;
    hasCertifiedLastRound = false;
    stalledCount = 0;
    replaceLoop();
    loop.concedeLimits();
    return announceRound(source, withheld);
  }

  private void replaceLoop() {
    loop = createLoop(Optional.empty());
    loop.setHasWaitingHomes(memberCounts.waitingCount() > 0);
  }

  private boolean isOverdue(long millisUntilFinal) {
    return millisUntilFinal <= (1 - MAX_UNPUBLISHED_SHARE) * lastRoundMillis;
  }

  private boolean isRoundDue(long millisUntilFinal) {
    boolean hasBecomeGood =
        rounds.isAtBest()
            && loop.isWithinGap(rounds.getWorking().copyUnfrozenSlots(), GOOD_GAP)
            && !loop.isWithinGap(rounds.getLast().copyUnfrozenSlots(), GOOD_GAP);
    // A round voids the replies in flight, and without those the estimated gap is too low.
    boolean awaitsLateReplies =
        memberCounts.hasSlowHomes()
            && loop.getSlowHomeRule() == SlowHomeRule.ACCEPT_LATE
            && TimeUnit.MILLISECONDS.toNanos(lastRoundMillis - millisUntilFinal)
                < Timeouts.MAX_LATENCY_NANOS;
    return !spec.request().tree().toOpeningPolicy().isPrivate()
        || loop.hasEndedPhase()
        || (hasBecomeGood && !awaitsLateReplies)
        || needsFollowUpRound()
        || isOverdue(millisUntilFinal);
  }

  /**
   * Returns whether the last round is within {@link #GOOD_GAP} only by an estimate that lacks slow
   * or waiting homes, and the working total is clearly better. A large roster's phase would end
   * many polls later.
   */
  private boolean needsFollowUpRound() {
    double activeCount = Math.max(1, memberCounts.activeCount());
    double gapError =
        Math.min(MAX_GAP_ERROR, memberCounts.slowCount() / activeCount)
            + memberCounts.waitingCount() / activeCount;
    List<long[]> last = rounds.getLast().copyUnfrozenSlots();
    return loop.hasLargeRoster()
        && rounds.isAtBest()
        && loop.isWithinGap(last, GOOD_GAP)
        && !loop.isWithinGap(last, GOOD_GAP - gapError)
        && loop.gainsShare(rounds.getWorking().copyUnfrozenSlots(), last, MIN_FOLLOW_UP_GAIN);
  }

  private void returnToLastRound() {
    boolean hasFixedHomes =
        memberCounts.activeCount() - memberCounts.optOutCount() < memberCounts.joinedCount();
    loop.returnToBest(
        rounds.getLast().copyUnfrozenSlots(), !(hasPolledOtherTotals && hasFixedHomes));
    hasPolledOtherTotals = false;
  }

  /** An update that worsens the worst slot of some nodes must not keep the others from a round. */
  private void revertRefusedZones() {
    BitSet zones = loop.findRefusedZones(rounds.getWorking().copyUnfrozenSlots());
    if (!zones.isEmpty() && zones.cardinality() < spec.getGrid().getZoneCount()) {
      rounds.revertZones(zones.stream().toArray());
      restartAt(rounds.getWorking());
    }
  }

  /**
   * The search is stopping, and every total with the updates is worse than the last round. It does
   * not wait for the stop, which homes that keep returning would postpone until the close.
   */
  private void handleUnfitUpdate(boolean isBlocked) {
    if (!isBlocked && loop.resumeToward(rounds.getLast().copyUnfrozenSlots())) {
      return;
    }
    if (!isBlocked && loop.needsAllReplies()) {
      // Slow homes get one turn to make the update fit.
      return;
    }
    rounds.revertUnfitZones();
    if (rounds.hasUpdate()) {
      restartAt(rounds.getWorking());
    } else {
      loop.revertTotals(rounds.getLast().copyUnfrozenSlots());
      loop.returnToBest(rounds.getLast().copyUnfrozenSlots(), false);
      loop.resume();
      hasPolledOtherTotals = false;
    }
  }

  private void restartAt(WorkingTotals updated) {
    loop.replaceTotals(updated.copyUnfrozenSlots());
    if (isInherited) {
      loop.acceptShortfalls();
    }
    advanceTo(updated);
  }

  private void advanceTo(WorkingTotals next) {
    if (restoration.isPresent()) {
      SearchProblem relaxed = restoration.get();
      rounds.advanceBy(
          next,
          Comparator.comparing(
                  (WorkingTotals totals) -> !loop.permitsRound(totals.copyUnfrozenSlots()))
              .thenComparing(totals -> relaxed.computeCost(totals.copyUnfrozenSlots())));
      return;
    }
    rounds.advanceTo(
        next,
        isInherited || !spec.request().getKind().hasSearch(),
        totals -> loop.permitsRound(totals.copyUnfrozenSlots()));
    hasPolledOtherTotals &= !rounds.isAtBest();
  }

  private Optional<RoundNotice> announceRound(
      Optional<RoundNotice.Source> source, WithheldRounds withheld) {
    long peakWatts = rounds.getLast().computeUnfrozenPeakWatts();
    Optional<Certificate> proven =
        loop.getCertificate().filter(bound -> bound.lowerBoundWatts() <= peakWatts);
    boolean isProofOfLastRound =
        hasCertifiedLastRound || (rounds.isAtLastRound() && loop.isStopped());
    hasCertifiedLastRound = false;
    if (source.isPresent() || (proven.isPresent() && isProofOfLastRound)) {
      retainedBound = new RetainedBound(proven, 0);
    }
    Optional<Certificate> certificate = retainedBound.findCertificate().map(rounding::roundBound);
    Optional<StopReport> report =
        loop.getStopReport().filter(unused -> rounds.isAtLastRound()).map(rounding::roundProofs);
    if (source.isEmpty() && certificate.equals(proposedBound) && report.equals(proposedReport)) {
      return Optional.empty();
    }
    isInherited = false;
    hasSearchRound = true;
    proposedBound = certificate;
    proposedReport = report;
    byte[] checkpoint = CHECKPOINT_CODEC.encode(loop.getState());
    return Optional.of(
        withheld.addRound(
            rounds.getLast().createRound(iterationCount, certificate, checkpoint, report),
            source.orElse(RoundNotice.Source.LAST_ROUND)));
  }

  /** The checkpoint may be from another version, or from a faulty root. The search needs none. */
  private SearchLoop restoreLoop(byte[] checkpoint) {
    try {
      SearchLoop restored =
          createLoop(
              Optional.of(checkpoint)
                  .filter(bytes -> bytes.length > 0)
                  .map(CHECKPOINT_CODEC::decode));
      restored.getSignal();
      return restored;
    } catch (RuntimeException e) {
      LOG.info("Run {} continues without its checkpoint: {}", spec.id(), e.toString());
      return createLoop(Optional.empty());
    }
  }

  private SearchLoop createLoop(Optional<SearchState> saved) {
    return new SearchLoop(
        restoration.orElse(problem), rounds.getWorking().copyUnfrozenSlots(), saved);
  }

  private static SearchProblem createProblem(RunSpec spec, ZoneCohorts cohorts) {
    RunRequest request = spec.request();
    return new SearchProblem(
        request.getUnfrozenSearch(),
        spec.getGrid().dropFirstSlots(request.getFrozenSlotCount()),
        cohorts.getZoneSizes(),
        cohorts.getCohortCounts(),
        cohorts.getMinMovers(),
        request.findBase().isPresent(),
        request.getSlotCount() - request.getFreeze().endSlot());
  }
}
