package org.treeplan.protocol.root;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.treeplan.core.optimize.Certificate;
import org.treeplan.core.optimize.Signal;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.core.search.IterationOutcome;
import org.treeplan.core.search.SearchLoop;
import org.treeplan.core.search.SearchProblem;
import org.treeplan.core.search.SearchState;
import org.treeplan.core.search.StopReport;
import org.treeplan.protocol.message.MemberCounts;
import org.treeplan.protocol.message.ReplyLayout;
import org.treeplan.protocol.message.RoleTask;
import org.treeplan.protocol.message.RoundProposal;
import org.treeplan.protocol.message.SealedContent;
import org.treeplan.protocol.privacy.PublicationGuard;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.run.RunSpec;
import org.treeplan.protocol.run.RunState;
import org.treeplan.protocol.topology.ZoneCohorts;
import org.treeplan.protocol.tree.Collector;

/** The root's working total, the loop that improves it, and the rounds that follow from both. */
final class Search {
  private static final Logger LOG = LoggerFactory.getLogger(Search.class);

  private final RunSpec spec;
  private final RunRequest request;
  private final ZoneCohorts cohorts;
  private final WorkingTotals totals;
  private final RoundSelector rounds;
  private final SearchLoop loop;
  private Optional<StopReport> proposedReport;

  private int iterationCount;

  /** The batches in the working total that no round has, oldest first. */
  private final List<List<SealedContent.Proposal>> uncommittedBatches = new ArrayList<>();

  private Optional<Certificate> proposedBound;

  private boolean isInherited;

  /** Continues with the loop of {@code stopped}, if that is present. */
  Search(RunSpec spec, RoleTask.Baseline baseline, Optional<Search> stopped) {
    this.spec = spec;
    RoundProposal committed = baseline.round();
    request = spec.request();
    cohorts = new ZoneCohorts(spec.createZoneIndex(), request.tree());
    totals = new WorkingTotals(spec, committed);
    isInherited = baseline.state() == RunState.INHERITING;
    iterationCount = stopped.map(Search::getIterationCount).orElse(committed.iterationCount());
    proposedBound = committed.certificate();
    proposedReport = committed.stopReport();
    Optional<RootCheckpoint> checkpoint = readCheckpoint(committed);
    loop =
        stopped
            .map(search -> search.loop)
            .orElseGet(
                () ->
                    createLoop(
                        checkpoint.filter(unused -> !isInherited).map(RootCheckpoint::search)));
    loop.revertTotals(totals.copyUnfrozenSlots());

    int zoneCount = spec.getGrid().getZoneCount();
    rounds =
        new RoundSelector(
            spec,
            committed,
            loop,
            checkpoint
                .map(RootCheckpoint::guard)
                .filter(saved -> saved.zones().size() == zoneCount)
                .map(saved -> isInherited && request.dropsShifts() ? saved.withoutShifts() : saved)
                .orElse(PublicationGuard.create(zoneCount, isInherited && !request.dropsShifts())));
  }

  RoundProposal createJoinRound(List<SealedContent.Proposal> joins) {
    WorkingTotals joined = new WorkingTotals(spec);
    joins.forEach(proposal -> joined.addDelta(getZone(proposal), proposal.words()));
    return joined.createRound(0, Optional.empty(), new byte[0], Optional.empty());
  }

  int getIterationCount() {
    return iterationCount;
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

  long getDeferredBlinding() {
    return rounds.getDeferredBlinding();
  }

  boolean hasUncommittedMoves() {
    return rounds.hasUncommittedMoves(totals);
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

  void resume() {
    loop.resume();
  }

  /** Offsets are no shifts, so the guard does not count them. */
  void addBatch(List<SealedContent.Proposal> offsets) {
    if (!offsets.isEmpty()) {
      uncommittedBatches.add(offsets);
      offsets.forEach(sum -> totals.addDelta(getZone(sum), sum.words()));
      loop.replaceTotals(totals.copyUnfrozenSlots());
    }
  }

  /**
   * Subtracts the batches with which the search has stopped above the committed cost, and searches
   * on. Returns their number.
   */
  int subtractUnfitBatches() {
    int count = isConverged() && !isDeferred() ? uncommittedBatches.size() : 0;
    if (count > 0) {
      uncommittedBatches.stream()
          .flatMap(List::stream)
          .forEach(
              sum ->
                  totals.addDelta(
                      getZone(sum), Arrays.stream(sum.words()).map(word -> -word).toArray()));
      uncommittedBatches.clear();
      rounds.discardDeferredRound();
      loop.replaceTotals(totals.copyUnfrozenSlots());
    }
    return count;
  }

  void applyMoves(Collector.Outcome sums, MemberCounts memberCounts) {
    SealedContent.Report report = sums.report();
    addProposals(report.proposals());
    iterationCount++;
    loop.recordOutcome(
        new IterationOutcome(
            totals.copyUnfrozenSlots(),
            sums.offered(),
            report.memberCount(),
            ReplyLayout.getMoverCount(report.statistics()),
            ReplyLayout.getStatistics(report.statistics()),
            memberCounts.activeCount(),
            memberCounts.lateReplyCount() > 0,
            rounds.canPublish()));
    LOG.debug(
        "Iteration {} has a peak of {} W; the last round has {} W",
        iterationCount,
        Aggregate.getPeakWatts(totals.sumUnfrozenSlots()),
        Aggregate.getPeakWatts(rounds.getLastTotals().sumUnfrozenSlots()));
  }

  /**
   * Returns the next round, if its total, its bound or its stop report has changed. An amendment's
   * first batch may raise the cost, once the search has converged.
   */
  Optional<RoundProposal> proposeRound(double reserveShare) {
    boolean mayRaiseCost = isInherited() && !uncommittedBatches.isEmpty() && isConverged();
    int committedCount = rounds.getLastBatchCount();
    boolean advances =
        rounds.offerTotals(
            totals, committedCount + uncommittedBatches.size(), loop, mayRaiseCost, reserveShare);
    uncommittedBatches.subList(0, rounds.getLastBatchCount() - committedCount).clear();
    long peakWatts = Aggregate.getPeakWatts(rounds.getLastTotals().sumUnfrozenSlots());
    // Absent members are fixed at their working plans, which the last round may not have.
    Optional<Certificate> certificate =
        loop.getCertificate()
            .filter(proof -> uncommittedBatches.isEmpty() && proof.lowerBoundWatts() <= peakWatts);
    if (!advances) {
      // The last round keeps its bound, which states its coverage, until there is a newer one.
      certificate = certificate.or(() -> proposedBound);
    }
    Optional<StopReport> report =
        loop.getStopReport().filter(unused -> !isDeferred() && uncommittedBatches.isEmpty());
    if (!advances && certificate.equals(proposedBound) && report.equals(proposedReport)) {
      return Optional.empty();
    }
    isInherited = false;
    proposedBound = certificate;
    proposedReport = report;
    return Optional.of(rounds.createProposal(iterationCount, certificate, report, loop));
  }

  private void addProposals(List<SealedContent.Proposal> proposals) {
    proposals.forEach(proposal -> totals.addDelta(getZone(proposal), proposal.words()));
    Map<Integer, List<long[]>> sketchesByZone =
        proposals.stream()
            .collect(
                Collectors.groupingBy(
                    this::getZone,
                    Collectors.mapping(
                        proposal -> ReplyLayout.getSketch(proposal.words()), Collectors.toList())));
    rounds.recordSketches(sketchesByZone);
  }

  private int getZone(SealedContent.Proposal proposal) {
    return cohorts.getZone(proposal.pools()[0]);
  }

  /** The checkpoint may be from another version, or from a faulty root. The search needs none. */
  private Optional<RootCheckpoint> readCheckpoint(RoundProposal committed) {
    if (committed.checkpoint().length > 0) {
      try {
        RootCheckpoint checkpoint = RootCheckpoint.CODEC.decode(committed.checkpoint());
        createLoop(Optional.of(checkpoint.search()).filter(unused -> !isInherited)).getSignal();
        return Optional.of(checkpoint);
      } catch (RuntimeException e) {
        LOG.info("Run {} continues without its search checkpoint: {}", spec.id(), e.toString());
      }
    }
    return Optional.empty();
  }

  private SearchLoop createLoop(Optional<SearchState> saved) {
    return new SearchLoop(
        new SearchProblem(
            request.getUnfrozenSearch(),
            spec.getGrid(),
            cohorts.countAll(),
            request.tree().minMovers(),
            request.findBase().isPresent()),
        totals.copyUnfrozenSlots(),
        saved);
  }
}
