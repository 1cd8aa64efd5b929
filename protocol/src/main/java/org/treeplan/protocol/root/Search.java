package org.treeplan.protocol.root;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.treeplan.core.optimize.Certificate;
import org.treeplan.core.optimize.Controller;
import org.treeplan.core.optimize.Deadline;
import org.treeplan.core.optimize.Effort;
import org.treeplan.core.optimize.GridPenalty;
import org.treeplan.core.optimize.IterationOutcome;
import org.treeplan.core.optimize.Signal;
import org.treeplan.core.optimize.ZoneSignal;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.protocol.message.Census;
import org.treeplan.protocol.message.ReplyLayout;
import org.treeplan.protocol.message.RoleTask;
import org.treeplan.protocol.message.RoundProposal;
import org.treeplan.protocol.message.SealedContent;
import org.treeplan.protocol.privacy.PublicationGuard;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.run.RunSpec;
import org.treeplan.protocol.run.TreeSettings;
import org.treeplan.protocol.topology.ZoneCohorts;
import org.treeplan.protocol.tree.Collector;

/**
 * The root's working total, the controller that improves it, and the rounds that follow from both.
 */
final class Search {
  private static final Logger LOG = LoggerFactory.getLogger(Search.class);

  private final RunSpec spec;
  private final RunRequest request;
  private final ZoneCohorts cohorts;
  private final WorkingTotals totals;
  private final RoundSelector rounds;
  private Controller controller;
  private Optional<GainThreshold> threshold;

  private int iterationCount;
  private Optional<Certificate> proposedBound;
  private @Nullable Signal signal;

  /** The best bound that has covered every active member since the last join or return. */
  private Optional<Certificate> bound;

  /**
   * Until an amendment's first proposal: the total with all joins, which the search improves on.
   */
  private Optional<List<long[]>> initialTotals;

  private boolean isMarkedConverged;

  Search(RunSpec spec, RoleTask.Baseline baseline) {
    this.spec = spec;
    RoundProposal committed = baseline.round();
    request = spec.request();
    cohorts = new ZoneCohorts(spec.createZoneIndex(), request.tree());
    totals = new WorkingTotals(spec, committed);
    initialTotals =
        Optional.of(totals.copyUnfrozenSlots()).filter(unused -> baseline.isInherited());
    iterationCount = committed.iterationCount();
    bound = committed.certificate();
    proposedBound = bound;
    Optional<RootCheckpoint> checkpoint = readCheckpoint(committed);
    controller = createController(checkpoint.map(RootCheckpoint::search));
    int zoneCount = spec.getGrid().getZoneCount();
    rounds =
        new RoundSelector(
            spec,
            committed,
            checkpoint
                .map(RootCheckpoint::guard)
                .filter(saved -> saved.zones().size() == zoneCount)
                .orElse(PublicationGuard.create(zoneCount, baseline.isInherited())));
    threshold = createThreshold();
  }

  private Optional<GainThreshold> createThreshold() {
    return request
        .findBase()
        .map(base -> new GainThreshold(spec, totals.copyUnfrozenSlots(), isInherited()));
  }

  double getMinGainWatts() {
    return threshold.map(GainThreshold::getWatts).orElse(0.0);
  }

  RoundProposal createJoinRound(List<SealedContent.Proposal> joins) {
    WorkingTotals joined = new WorkingTotals(spec);
    joins.forEach(proposal -> joined.addDelta(getZone(proposal), proposal.words()));
    return joined.createRound(0, Optional.empty(), new byte[0]);
  }

  int getIterationCount() {
    return iterationCount;
  }

  boolean isConverged() {
    return isMarkedConverged
        || controller.isConverged()
        || threshold.filter(GainThreshold::isStalled).isPresent();
  }

  /** Returns whether this is an amendment that has proposed no round yet. */
  boolean isInherited() {
    return initialTotals.isPresent();
  }

  boolean hasUncommittedJoins() {
    return rounds.hasUncommittedJoins();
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

  /** Takes over from a search that converged after {@code spentIterationCount} iterations. */
  void markConverged(int spentIterationCount) {
    isMarkedConverged = true;
    iterationCount = spentIterationCount;
  }

  /** Returns whether the bound proves that no round can admit the uncommitted joins. */
  boolean excludesJoins() {
    return controller.isCommitInfeasible();
  }

  boolean needsRedraw() {
    return controller.needsReshuffle();
  }

  /** Returns the signal for the working total. It stays the same until the search advances. */
  Optional<Signal> createSignal() {
    if (signal == null) {
      signal =
          controller.createSignal(
              totals.copyUnfrozenSlots(),
              initialTotals.orElseGet(rounds.getLastTotals()::copyUnfrozenSlots));
    }
    return Optional.of(signal);
  }

  /** Returns what each zone adds to {@link #createSignal}. */
  List<ZoneSignal> getZoneSignals() {
    createSignal();
    return controller.getZoneSignals();
  }

  GridPenalty getGridPenalty() {
    createSignal();
    return controller.getGridPenalty();
  }

  Optional<Signal> createJoinSignal() {
    return Controller.createJoinSignal(request.search(), request.getSlotCount());
  }

  void setDeadline(Deadline deadline) {
    controller.setDeadline(deadline);
  }

  void resume() {
    isMarkedConverged = false;
    controller.resume();
    threshold.ifPresent(GainThreshold::resetStallCount);
    signal = null;
  }

  /** A bound has treated the returning members as fixed, so they could undercut it. */
  void recordReturn() {
    bound = Optional.empty();
  }

  void applyJoins(List<SealedContent.Proposal> joins) {
    if (!joins.isEmpty()) {
      addProposals(joins);
      rounds.recordJoins();
      bound = Optional.empty();
      resume();
      if (isInherited()) {
        initialTotals = Optional.of(totals.copyUnfrozenSlots());
        controller = createController(Optional.empty());
        threshold = createThreshold();
      }
    }
  }

  /** Applies an iteration, and returns whether every active member has answered its signal. */
  boolean applyMoves(Collector.Outcome sums, Census census) {
    SealedContent.Report report = sums.report();
    addProposals(report.proposals());
    iterationCount++;
    IterationOutcome outcome =
        new IterationOutcome(
            totals.copyUnfrozenSlots(),
            sums.offeredDeltas(),
            sums.offeredZones(),
            report.proposals().size(),
            report.memberCount(),
            ReplyLayout.getMoverCount(report.statistics()),
            ReplyLayout.getStatistics(report.statistics()),
            census.joinedCount());
    // A late reply's regret belongs to other prices.
    boolean isComplete =
        census.lateReplyCount() == 0 && report.memberCount() >= census.activeCount();
    if (isComplete) {
      bound =
          Stream.concat(bound.stream(), controller.computeCertificate(outcome).stream())
              .max(Comparator.comparingLong(Certificate::lowerBoundWatts));
    }
    bound = bound.filter(proof -> proof.coveredAgentCount() >= census.activeCount());
    if (threshold.isEmpty() || threshold.get().recordOutcome(outcome)) {
      controller.update(outcome);
    }
    LOG.debug(
        "Iteration {} has a peak of {} W; the last round has {} W",
        iterationCount,
        Aggregate.getPeakWatts(totals.sumUnfrozenSlots()),
        Aggregate.getPeakWatts(rounds.getLastTotals().sumUnfrozenSlots()));
    signal = null;
    return isComplete;
  }

  /**
   * Returns the next round, if its total or its bound has changed. An amendment's first joins may
   * raise the cost, once the search has converged.
   */
  Optional<RoundProposal> proposeRound(boolean keepsReserve) {

    boolean mayRaiseCost = isInherited() && hasUncommittedJoins() && isConverged();
    boolean advances = rounds.offerTotals(totals, controller, mayRaiseCost, keepsReserve);
    long peakWatts = Aggregate.getPeakWatts(rounds.getLastTotals().sumUnfrozenSlots());
    // Absent members are fixed at their working plans, which the last round may not have.
    Optional<Certificate> certificate =
        bound.filter(proof -> !hasUncommittedJoins() && proof.lowerBoundWatts() <= peakWatts);
    if (!advances && certificate.equals(proposedBound)) {
      return Optional.empty();
    }
    initialTotals = Optional.empty();
    proposedBound = certificate;
    return Optional.of(rounds.createProposal(iterationCount, certificate));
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
        createController(Optional.of(checkpoint.search()))
            .createSignal(totals.copyUnfrozenSlots(), totals.copyUnfrozenSlots());
        return Optional.of(checkpoint);
      } catch (RuntimeException e) {
        LOG.info("Run {} continues without its search checkpoint: {}", spec.id(), e.toString());
      }
    }
    return Optional.empty();
  }

  private Controller createController(Optional<Controller.Checkpoint> checkpoint) {
    TreeSettings tree = spec.request().tree();
    return new Controller(
        spec.request().getUnfrozenSearch(),
        spec.getGrid(),
        selectEffort(spec.request()),
        cohorts.countAll(),
        tree.minMovers(),
        totals.copyUnfrozenSlots(),
        checkpoint);
  }

  private static Effort selectEffort(RunRequest request) {
    if (request.findBase().isPresent()) {
      return Effort.INCREMENTAL;
    }
    return request.finalizeWhenConverged() ? Effort.QUICK : Effort.THOROUGH;
  }
}
