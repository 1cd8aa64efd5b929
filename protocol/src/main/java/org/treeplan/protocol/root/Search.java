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
import org.treeplan.core.optimize.Effort;
import org.treeplan.core.optimize.IterationOutcome;
import org.treeplan.core.optimize.Signal;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.protocol.message.Census;
import org.treeplan.protocol.message.ReplyLayout;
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

  private final RunRequest request;
  private final Controller controller;
  private final long[] total;
  private long blinding;
  private int iterationCount;
  private RoundProposal proposed;
  private @Nullable Signal signal;

  /** The best bound that has covered every active member since the last join or return. */
  private Optional<Certificate> bound;

  private boolean hasUncommittedJoins;

  Search(RunSpec spec, RoundProposal committed) {
    request = spec.request();
    total = committed.total().clone();
    blinding = committed.blinding();
    iterationCount = committed.iterationCount();
    bound = committed.certificate();
    proposed = committed;
    controller = restoreController(spec, committed);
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
    return controller.isConverged();
  }

  boolean hasUncommittedJoins() {
    return hasUncommittedJoins;
  }

  boolean needsRedraw() {
    return controller.needsReshuffle();
  }

  /** Returns the signal for the working total. It stays the same until the search advances. */
  Optional<Signal> createSignal() {
    if (signal == null) {
      signal = controller.createSignal(total.clone(), proposed.total());
    }
    return Optional.of(signal);
  }

  Optional<Signal> createJoinSignal() {
    return Controller.createJoinSignal(request.search(), request.getSlotCount());
  }

  void resume() {
    controller.resume();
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
    }
  }

  /** Applies an iteration, and returns whether every active member has answered its signal. */
  boolean applyMoves(Collector.Outcome sums, Census census) {
    SealedContent.Report report = sums.report();
    report.proposals().forEach(this::addProposal);
    iterationCount++;
    IterationOutcome outcome =
        new IterationOutcome(
            total.clone(),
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
    controller.update(outcome);
    signal = null;
    return isComplete;
  }

  /**
   * Returns the next round, if any: the working total if it is no worse than the last round, and
   * otherwise that round's total with a changed bound.
   */
  Optional<RoundProposal> proposeRound() {
    Objective objective = request.search().objective();
    boolean advances =
        (hasUncommittedJoins || !Arrays.equals(total, proposed.total()))
            && objective.computeCost(total).compareTo(objective.computeCost(proposed.total())) <= 0;
    long[] roundTotal = advances ? total.clone() : proposed.total();
    hasUncommittedJoins &= !advances;
    // Absent members are fixed at their working plans, which the last round may not have.
    Optional<Certificate> certificate =
        bound.filter(
            proof ->
                !hasUncommittedJoins
                    && proof.lowerBoundWatts() <= Aggregate.getPeakWatts(roundTotal));
    if (!advances && certificate.equals(proposed.certificate())) {
      return Optional.empty();
    }
    proposed =
        new RoundProposal(
            roundTotal,
            advances ? blinding : proposed.blinding(),
            iterationCount,
            certificate,
            advances ? CHECKPOINT.encode(controller.getCheckpoint()) : proposed.checkpoint());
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
        createController(spec, committed, checkpoint)
            .createSignal(committed.total(), committed.total());
        return createController(spec, committed, checkpoint);
      } catch (RuntimeException e) {
        LOG.info("Run {} continues without its search checkpoint: {}", spec.id(), e.toString());
      }
    }
    return createController(spec, committed, Optional.empty());
  }

  private static Controller createController(
      RunSpec spec, RoundProposal committed, Optional<Controller.Checkpoint> checkpoint) {
    TreeSettings tree = spec.request().tree();
    return new Controller(
        spec.request().search(),
        spec.request().finalizeWhenConverged() ? Effort.QUICK : Effort.THOROUGH,
        Topology.computeCohortCount(spec.roster().getAgentCount(), tree),
        tree.minMovers(),
        committed.total(),
        checkpoint);
  }
}
