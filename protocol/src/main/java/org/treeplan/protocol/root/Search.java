package org.treeplan.protocol.root;

import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.treeplan.core.optimize.Certificate;
import org.treeplan.core.optimize.ChoiceRule;
import org.treeplan.core.optimize.Signal;
import org.treeplan.core.optimize.ZoneSignal;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.core.search.IterationOutcome;
import org.treeplan.core.search.SearchLoop;
import org.treeplan.core.search.SearchProblem;
import org.treeplan.core.search.SearchState;
import org.treeplan.core.search.StopReason;
import org.treeplan.core.search.StopReport;
import org.treeplan.protocol.message.MemberCounts;
import org.treeplan.protocol.message.ReplyLayout;
import org.treeplan.protocol.message.RoleTask;
import org.treeplan.protocol.message.RoundNotice;
import org.treeplan.protocol.message.RoundProposal;
import org.treeplan.protocol.message.SealedContent;
import org.treeplan.protocol.privacy.DifferenceLayout;
import org.treeplan.protocol.privacy.SelectionSketch;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.run.RunSpec;
import org.treeplan.protocol.run.RunState;
import org.treeplan.protocol.schema.MalformedDataException;
import org.treeplan.protocol.topology.ZoneCohorts;
import org.treeplan.protocol.tree.Collector;

/** The root's working total, the loop that improves it, and the rounds that follow from both. */
final class Search {
  private static final Logger LOG = LoggerFactory.getLogger(Search.class);

  private final RunSpec spec;
  private final RunRequest request;
  private final ZoneCohorts cohorts;

  private final RoundSelector rounds;
  private final SearchLoop loop;
  private final AbstentionPolicy abstention;
  private WorkingTotals totals;

  private Optional<StopReport> proposedReport;

  private int iterationCount;

  private Optional<Certificate> proposedBound;

  private RetainedBound retainedBound;

  private boolean isInherited;

  /** Whether the loop's bound may include a slack. */
  private boolean hasSlack;

  private boolean hasUncommittedRevisions;

  /** Continues with the loop of {@code stopped}, if that is present. */
  Search(RunSpec spec, RoleTask.Baseline baseline, Optional<Search> stopped) {
    this.spec = spec;
    RoundProposal committed = baseline.round();
    request = spec.request();
    cohorts = new ZoneCohorts(spec.createZoneIndex(), request.tree());
    abstention = new AbstentionPolicy(request.tree().minMovers());
    isInherited = baseline.state() == RunState.INHERITING;
    iterationCount = stopped.map(Search::getIterationCount).orElse(committed.iterationCount());
    proposedBound = committed.certificate();
    retainedBound = stopped.map(search -> search.retainedBound).orElse(RetainedBound.NONE);
    proposedReport = committed.stopReport();
    hasSlack = stopped.filter(search -> search.hasSlack).isPresent();
    hasUncommittedRevisions = stopped.filter(Search::hasUncommittedRevisions).isPresent();
    Optional<RootCheckpoint> checkpoint = readCheckpoint(committed);
    totals =
        WorkingTotals.createFromRound(
                spec,
                committed,
                checkpoint
                    .filter(unused -> !(isInherited && request.dropsShifts()))
                    .map(RootCheckpoint::sketches)
                    .orElse(new long[0]),
                baseline.loadGuard().committed())
            .withKnownParts(baseline.knownPartHashes());
    loop =
        stopped
            .map(search -> search.loop)
            .orElseGet(
                () ->
                    restoreLoop(
                        checkpoint.filter(unused -> !isInherited).map(RootCheckpoint::search)));
    loop.revertTotals(totals.copyUnfrozenSlots());
    if (stopped.isEmpty() && baseline.state() == RunState.OPTIMIZING) {
      // Homes may have returned or changed their plans since the checkpoint, which only the earlier
      // root has learned.
      loop.recordPlanChange();
      loop.resume();
    }

    rounds =
        new RoundSelector(
            totals,
            loop,
            baseline.guard(),
            baseline.loadGuard(),
            checkpoint
                .filter(unused -> !isInherited)
                .map(RootCheckpoint::lookaheadSketches)
                .orElse(new long[0]));
  }

  RoundNotice proposeJoins(List<SealedContent.Proposal> joins, WithheldRounds withheld) {
    WorkingTotals joined = WorkingTotals.createZero(spec).addSums(sumByZone(joins));
    return withheld.addRound(
        joined.createRound(0, Optional.empty(), new byte[0], Optional.empty()),
        RoundNotice.Shifts.WORKING,
        joined);
  }

  int getIterationCount() {
    return iterationCount;
  }

  int getBatchCount() {
    return totals.batches().size();
  }

  boolean isConverged() {
    return loop.isStopped();
  }

  /** Returns whether this is an amendment that has proposed no round yet. */
  boolean isInherited() {
    return isInherited;
  }

  boolean isDeferred() {
    return rounds.isDeferred();
  }

  boolean takeNewDeferredRound() {
    return rounds.takeNewDeferredRound();
  }

  boolean hasUncommittedMoves() {
    return !totals.hasTotalsOf(rounds.getLastTotals());
  }

  /**
   * Returns whether the last round may count a plan that a home has withdrawn, even if the working
   * total does not.
   */
  boolean hasUncommittedRevisions() {
    return hasUncommittedRevisions;
  }

  SearchLoop getLoop() {
    return loop;
  }

  boolean needsRedraw() {
    return loop.needsReshuffle();
  }

  /** Returns the signal for the working total. It stays the same until the search advances. */
  Optional<Signal> createSignal() {
    return Optional.of(loop.getSignal());
  }

  Optional<Signal> createJoinSignal() {
    return SearchLoop.createJoinSignal(request.search(), request.getSlotCount());
  }

  /** Voids the claims that do not cover the homes and plans of the latest iteration. */
  void recordMemberCounts(MemberCounts memberCounts) {
    loop.setHasEstimates(memberCounts.hasEstimates());
    hasUncommittedRevisions |= memberCounts.changedCount() > 0 || memberCounts.revisedCount() > 0;
    if (memberCounts.changedCount() > 0) {
      loop.recordPlanChange();
      retainedBound = retainedBound.addChanges(memberCounts.changedCount());
    } else if (memberCounts.returnedCount() > 0) {
      loop.recordReturn();
    }
  }

  void resume() {
    loop.resume();
  }

  void addBatch(List<SealedContent.Proposal> offsets) {
    if (!offsets.isEmpty()) {
      totals = totals.addBatch(sumByZone(offsets));
      rounds.recordBatch(totals);
      loop.replaceTotals(totals.copyUnfrozenSlots());
    }
  }

  /** Returns signals under which only revised homes move, each to its nearest shift. */
  List<ZoneSignal> createRevisionSignals(float abstentionProbability, float retentionProbability) {
    // Under a separable cost they take their cheapest plans at once, since later they may be too
    // few.
    return mapRules(
        rule ->
            (rule.equals(ChoiceRule.NONE) ? rule : ChoiceRule.NO_MOVE)
                .withAbstention(abstentionProbability)
                .withRetention(retentionProbability));
  }

  List<ZoneSignal> createZoneSignals() {
    // After a return, only the sketches prove that enough homes differ from the inherited result.
    boolean canProveDistance = request.tree().minMovers() <= SelectionSketch.MAX_DISTANCE;
    return mapRules(
        rule ->
            rule.withAbstention(abstention.getProbability())
                .withReturn(rule.permitsReturn() && canProveDistance));
  }

  private List<ZoneSignal> mapRules(UnaryOperator<ChoiceRule> mapping) {
    return loop.getZoneSignals().stream()
        .map(
            zone ->
                new ZoneSignal(
                    zone.prices(),
                    zone.boundWeights(),
                    mapping.apply(zone.rule()),
                    zone.poolMoverCount()))
        .toList();
  }

  /** Adds the answers to {@link #createRevisionSignals}, whatever they cost. */
  void addRevisedShifts(List<SealedContent.Proposal> moves) {
    if (!moves.isEmpty()) {
      totals = totals.addSums(sumByZone(moves));
      loop.replaceTotals(totals.copyUnfrozenSlots());
      rounds.recordRevisedShifts(totals);
    }
  }

  /**
   * Subtracts the batches with which the search has stopped above the committed cost, and searches
   * on. Returns whether there were any.
   */
  boolean subtractUnfitBatches() {
    boolean isUnfit =
        isConverged()
            && !isDeferred()
            && rounds.hasNewBatches(totals)
            && !loop.resumeToward(rounds.getLastTotals().copyUnfrozenSlots());
    if (isUnfit) {
      rounds.recordSubtraction(totals);
      totals = totals.withBatchesOf(rounds.getLastTotals());
      rounds.discardDeferredRound();
      loop.replaceTotals(totals.copyUnfrozenSlots());
    }
    return isUnfit;
  }

  /** Returns whether a later round has made room for the subtracted batches. */
  boolean fitsSubtractedBatches() {
    return !rounds.hasNewBatches(totals) && rounds.fitsLatestBatch();
  }

  void recordReplies(Collector.Outcome sums) {
    totals = totals.recordReplies(sumByZone(sums.received()));
  }

  /**
   * Leaves out the changes of a zone's lookahead after which no total could be revealed. Too few
   * homes may want to change it again.
   */
  List<SealedContent.Proposal> rejectExposedLookaheads(List<SealedContent.Proposal> moves) {
    if (!request.includesLookahead()) {
      return moves;
    }
    WorkingTotals next = totals.addSums(sumByZone(moves));
    return moves.stream()
        .filter(
            move ->
                DifferenceLayout.getLookaheadHashChange(
                            ReplyLayout.getDifferenceCounts(move.words()))
                        == 0
                    || rounds.hidesLookahead(next, cohorts.getZone(move.pools()[0]))
                    || rounds.canPublish(next))
        .toList();
  }

  /**
   * Leaves out the last {@code moves} if only that keeps a round far enough from the revealed ones.
   */
  List<SealedContent.Proposal> trimMoves(List<SealedContent.Proposal> moves) {
    if (canPublishMoves(moves)) {
      return moves;
    }
    return IntStream.range(1, moves.size())
        .mapToObj(omittedCount -> moves.subList(0, moves.size() - omittedCount))
        .filter(kept -> rounds.canCommit(totals.addSums(sumByZone(kept))))
        .findFirst()
        .orElse(moves);
  }

  boolean canPublishMoves(List<SealedContent.Proposal> moves) {
    return moves.isEmpty() || rounds.canPublish(totals.addSums(sumByZone(moves)));
  }

  /** Returns whether {@code moves} are rejected, to be repeated without some of their homes. */
  boolean claimMoveRetry(List<SealedContent.Proposal> moves, int moverCount) {
    boolean retries =
        loop.isSeparable() && !canPublishMoves(moves) && abstention.claimRetry(moverCount);
    if (!retries) {
      abstention.recordApproval();
    }
    return retries;
  }

  void applyMoves(
      Collector.Outcome sums, List<SealedContent.Proposal> moves, RoleTask.Decide task) {
    MemberCounts memberCounts = task.memberCounts();
    SealedContent.Report report = sums.report();
    hasSlack = task.publicSlack() > 0 || (hasSlack && loop.getCertificate().isPresent());
    totals = totals.addSums(sumByZone(moves));
    iterationCount++;
    loop.recordOutcome(
        new IterationOutcome(
            totals.copyUnfrozenSlots(),
            sums.offered(),
            report.memberCount(),
            ReplyLayout.getMoverCount(report.statistics()),
            ReplyLayout.getStatistics(report.statistics()),
            task.publicSlack(),
            memberCounts.activeCount(),
            memberCounts.lateReplyCount() > 0,
            rounds.canPublish(totals)));
    LOG.debug(
        "Iteration {} has a peak of {} W; the last round has {} W",
        iterationCount,
        Aggregate.getPeakWatts(totals.sumUnfrozenSlots()),
        Aggregate.getPeakWatts(rounds.getLastTotals().sumUnfrozenSlots()));
  }

  /**
   * Returns the next round, if its total, its bound or its stop report has changed. An amendment's
   * first round may raise the cost for new plans, once the search has converged.
   */
  Optional<RoundNotice> proposeRound(double reserveShare, WithheldRounds withheld) {
    boolean hasNewPlans =
        rounds.hasNewBatches(totals) || (isInherited && rounds.hasRevisedShifts());
    boolean mayRaiseCost = isInherited() && hasNewPlans && isConverged();
    Optional<RoundNotice.Shifts> shifts = rounds.offerTotals(totals, mayRaiseCost, reserveShare);
    boolean advances = shifts.isPresent();
    hasUncommittedRevisions &= !shifts.equals(Optional.of(RoundNotice.Shifts.WORKING));
    long peakWatts = Aggregate.getPeakWatts(rounds.getLastTotals().sumUnfrozenSlots());
    // Absent members are fixed at their working plans, which the last round may not have.
    Optional<Certificate> certificate =
        loop.getCertificate().filter(proof -> !hasNewPlans && proof.lowerBoundWatts() <= peakWatts);
    // The power limits of estimated homes can outweigh the whole total. The earlier bound, which
    // takes them as fixed, can then exceed the peak of the instructions.
    boolean isBoundVacuous =
        hasSlack && loop.getCertificate().filter(proof -> proof.lowerBoundWatts() <= 0).isPresent();
    certificate = certificate.filter(unused -> !isBoundVacuous);
    // A gap would be meaningless, since the revised plans provably cannot reach the round's peak.
    boolean isPeakObsolete =
        hasUncommittedRevisions
            && !hasNewPlans
            && loop.getCertificate()
                .filter(proof -> proof.lowerBoundWatts() > peakWatts)
                .isPresent();
    if (advances || certificate.isPresent() || isPeakObsolete || isBoundVacuous) {
      retainedBound = new RetainedBound(certificate, 0);
    }
    certificate = retainedBound.findCertificate();
    Optional<StopReport> report =
        findStopReport()
            .filter(unused -> !isDeferred() && !rounds.hasNewBatches(totals))
            .map(
                found ->
                    hasUncommittedRevisions && found.reason() == StopReason.OPTIMAL
                        ? found.withoutClaims()
                        : found);
    if (!advances && certificate.equals(proposedBound) && report.equals(proposedReport)) {
      return Optional.empty();
    }
    isInherited = false;
    proposedBound = certificate;

    proposedReport = report;
    return Optional.of(
        withheld.addRound(
            rounds.createProposal(iterationCount, certificate, report),
            shifts.orElse(RoundNotice.Shifts.LAST_ROUND),
            rounds.getLastTotals()));
  }

  /** A cost that has the price of a morning twice has another optimum than the homes' bills. */
  private Optional<StopReport> findStopReport() {
    return loop.getStopReport()
        .map(
            report ->
                report.reason() == StopReason.OPTIMAL && request.pricesMorningTwice()
                    ? new StopReport(StopReason.STALLED, report.proofs())
                    : report);
  }

  private WorkingTotals.Sums sumByZone(List<SealedContent.Proposal> proposals) {
    return new WorkingTotals.Sums(
        proposals.stream()
            .collect(
                Collectors.toMap(
                    proposal -> cohorts.getZone(proposal.pools()[0]),
                    SealedContent.Proposal::words,
                    (first, second) -> Aggregate.sum(List.of(first, second)))));
  }

  /** The checkpoint may be from another version, or from a faulty root. The search needs none. */
  private Optional<RootCheckpoint> readCheckpoint(RoundProposal committed) {
    try {
      return Optional.of(committed.checkpoint())
          .filter(bytes -> bytes.length > 0)
          .map(RootCheckpoint.CODEC::decode);
    } catch (MalformedDataException e) {
      LOG.info("Run {} continues without its checkpoint: {}", spec.id(), e.toString());
      return Optional.empty();
    }
  }

  private SearchLoop restoreLoop(Optional<SearchState> saved) {
    try {
      SearchLoop restored = createLoop(saved);
      restored.getSignal();
      return restored;
    } catch (RuntimeException e) {
      LOG.info("Run {} continues without its search state: {}", spec.id(), e.toString());
      return createLoop(Optional.empty());
    }
  }

  private SearchLoop createLoop(Optional<SearchState> saved) {
    return new SearchLoop(
        new SearchProblem(
            request.getUnfrozenSearch(),
            spec.getGrid(),
            cohorts.countAll(),
            request.tree().minMovers(),
            request.findBase().isPresent(),
            request.getFrozenLookaheadCount()),
        totals.copyUnfrozenSlots(),
        saved);
  }
}
