package org.treeplan.protocol.root;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.optimize.Certificate;
import org.treeplan.core.optimize.Controller;
import org.treeplan.core.optimize.Deadline;
import org.treeplan.core.optimize.Effort;
import org.treeplan.core.optimize.IterationOutcome;
import org.treeplan.core.optimize.Signal;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.protocol.message.Census;
import org.treeplan.protocol.message.ReplyLayout;
import org.treeplan.protocol.message.RoleTask;
import org.treeplan.protocol.message.RoundProposal;
import org.treeplan.protocol.message.SealedContent;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.run.RunSpec;
import org.treeplan.protocol.run.TreeSettings;
import org.treeplan.protocol.schema.Codec;
import org.treeplan.protocol.topology.Topology;
import org.treeplan.protocol.tree.Collector;

/**
 * The root's working total, the controller that improves it, and the rounds that follow from both.
 */
final class Search {
  private static final Logger LOG = LoggerFactory.getLogger(Search.class);
  private static final Codec<Controller.Checkpoint> CHECKPOINT =
      Codec.of(Controller.Checkpoint.class);

  private final RunSpec spec;
  private final RunRequest request;
  private final long[] total;
  private Controller controller;
  private Optional<GainThreshold> threshold;
  private long blinding;
  private int iterationCount;
  private RoundProposal proposed;
  private @Nullable Signal signal;

  /** The best bound that has covered every active member since the last join or return. */
  private Optional<Certificate> bound;

  /**
   * Until an amendment's first proposal: the total with all joins, which the search improves on.
   */
  private Optional<long[]> initialTotal;

  private boolean hasUncommittedJoins;
  private boolean isMarkedConverged;

  private final Reserve reserve = new Reserve();

  /** Whether the working total could be committed, but the reserve holds it back. */
  private boolean isDeferred;

  Search(RunSpec spec, RoleTask.Baseline baseline) {
    this.spec = spec;
    RoundProposal committed = baseline.round();
    initialTotal = Optional.of(committed.total()).filter(unused -> baseline.isInherited());
    request = spec.request();
    total = committed.total().clone();
    blinding = committed.blinding();
    iterationCount = committed.iterationCount();
    bound = committed.certificate();
    proposed = committed;
    controller = restoreController(spec, committed);
    threshold = createThreshold();
  }

  private Optional<GainThreshold> createThreshold() {
    return request
        .findBase()
        .map(base -> new GainThreshold(spec, copyUnfrozenSlots(spec, total), isInherited()));
  }

  private static long[] copyUnfrozenSlots(RunSpec spec, long[] aggregate) {
    return spec.request().search().objective().dropFrozenSlots(aggregate).clone();
  }

  double getMinGainWatts() {
    return threshold.map(GainThreshold::getWatts).orElse(0.0);
  }

  static RoundProposal createJoinRound(SealedContent.Proposal joins) {
    return new RoundProposal(
        ReplyLayout.getAggregate(joins.words()),
        ReplyLayout.getBlindingChange(joins.words()),
        0,
        Optional.empty(),
        new byte[0]);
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
    return initialTotal.isPresent();
  }

  boolean hasUncommittedJoins() {
    return hasUncommittedJoins;
  }

  boolean isDeferred() {
    return isDeferred;
  }

  long getDeferredBlinding() {
    return reserve.getDeferredBlinding();
  }

  boolean hasUncommittedMoves() {
    return !Arrays.equals(total, proposed.total());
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
              copyUnfrozenSlots(spec, total),
              copyUnfrozenSlots(spec, initialTotal.orElse(proposed.total())));
    }
    return Optional.of(signal);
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
      joins.forEach(this::addProposal);
      hasUncommittedJoins = true;
      bound = Optional.empty();
      resume();
      if (isInherited()) {
        initialTotal = Optional.of(total.clone());
        controller = createController(spec, total, Optional.empty());
        threshold = createThreshold();
      }
    }
  }

  /** Applies an iteration, and returns whether every active member has answered its signal. */
  boolean applyMoves(Collector.Outcome sums, Census census) {
    SealedContent.Report report = sums.report();
    report.proposals().forEach(this::addProposal);
    iterationCount++;
    IterationOutcome outcome =
        new IterationOutcome(
            copyUnfrozenSlots(spec, total),
            sums.offeredDeltas(),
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
        Aggregate.getPeakWatts(total),
        Aggregate.getPeakWatts(proposed.total()));
    signal = null;
    return isComplete;
  }

  /**
   * Returns the next round, if any: the working total if it is no worse than the last round, and
   * otherwise that round's total with a changed bound. An amendment's first joins may raise the
   * cost, once the search has converged.
   */
  Optional<RoundProposal> proposeRound(boolean keepsReserve) {
    Objective objective = request.search().objective();
    boolean mayRaiseCost = isInherited() && hasUncommittedJoins && isConverged();
    boolean advances =
        (hasUncommittedJoins || !Arrays.equals(total, proposed.total()))
            && (mayRaiseCost
                || objective.computeCost(total).compareTo(objective.computeCost(proposed.total()))
                    <= 0);
    double saving = computeSaving(total);
    isDeferred =
        advances
            && keepsReserve
            && !(hasUncommittedJoins
                && Reserve.isNegligible(saving, computeSaving(proposed.total())));
    if (isDeferred) {
      Optional<RoundProposal> earlier = reserve.deferRound(createWorkingRound(), saving);
      if (earlier.isPresent()) {
        return recordProposal(earlier.get(), Optional.empty());
      }
      advances = false;
    } else if (advances) {
      reserve.discardRound();
    }
    RoundProposal round = advances ? createWorkingRound() : proposed;
    hasUncommittedJoins &= !advances;
    // Absent members are fixed at their working plans, which the last round may not have.
    Optional<Certificate> certificate =
        bound.filter(
            proof ->
                !hasUncommittedJoins
                    && proof.lowerBoundWatts()
                        <= Aggregate.getPeakWatts(copyUnfrozenSlots(spec, round.total())));
    if (!advances && certificate.equals(proposed.certificate())) {
      return Optional.empty();
    }
    return recordProposal(round, certificate);
  }

  private double computeSaving(long[] aggregate) {
    return controller.computeSaving(copyUnfrozenSlots(spec, aggregate));
  }

  private RoundProposal createWorkingRound() {
    return new RoundProposal(
        total.clone(),
        blinding,
        iterationCount,
        Optional.empty(),
        CHECKPOINT.encode(controller.getCheckpoint()));
  }

  private Optional<RoundProposal> recordProposal(
      RoundProposal round, Optional<Certificate> certificate) {
    initialTotal = Optional.empty();
    proposed =
        new RoundProposal(
            round.total(), round.blinding(), iterationCount, certificate, round.checkpoint());
    return Optional.of(proposed);
  }

  private void addProposal(SealedContent.Proposal proposal) {
    Aggregate.add(total, ReplyLayout.getAggregate(proposal.words()));
    blinding += ReplyLayout.getBlindingChange(proposal.words());
  }

  /** The checkpoint may be from another version, or from a faulty root. The search needs none. */
  private static Controller restoreController(RunSpec spec, RoundProposal committed) {
    if (committed.checkpoint().length > 0) {
      try {
        Optional<Controller.Checkpoint> checkpoint =
            Optional.of(CHECKPOINT.decode(committed.checkpoint()));
        createController(spec, committed.total(), checkpoint)
            .createSignal(committed.total(), committed.total());
        return createController(spec, committed.total(), checkpoint);
      } catch (RuntimeException e) {
        LOG.info("Run {} continues without its search checkpoint: {}", spec.id(), e.toString());
      }
    }
    return createController(spec, committed.total(), Optional.empty());
  }

  private static Controller createController(
      RunSpec spec, long[] total, Optional<Controller.Checkpoint> checkpoint) {
    TreeSettings tree = spec.request().tree();
    return new Controller(
        spec.request().getUnfrozenSearch(),
        selectEffort(spec.request()),
        Topology.computeCohortCount(spec.roster().getAgentCount(), tree),
        tree.minMovers(),
        copyUnfrozenSlots(spec, total),
        checkpoint);
  }

  private static Effort selectEffort(RunRequest request) {
    if (request.findBase().isPresent()) {
      return Effort.INCREMENTAL;
    }
    return request.finalizeWhenConverged() ? Effort.QUICK : Effort.THOROUGH;
  }
}
