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
  private static final int MAX_CERTIFICATION_ATTEMPTS = 3;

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
  private boolean isCertifying;
  private int remainingCertifications = MAX_CERTIFICATION_ATTEMPTS;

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

  /** Returns whether an iteration that awaits everyone is needed, and counts the attempt if so. */
  boolean claimCertification() {
    isCertifying = remainingCertifications > 0;
    remainingCertifications -= isCertifying ? 1 : 0;
    return isCertifying;
  }

  void applyJoins(List<SealedContent.Proposal> joins) {
    if (!joins.isEmpty()) {
      joins.forEach(this::addProposal);
      hasUncommittedJoins = true;
      bound = Optional.empty();
      resume();
    }
  }

  void applyMoves(Collector.Outcome sums, Census census) {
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
    if (census.lateReplyCount() == 0 && report.memberCount() >= census.activeCount()) {
      remainingCertifications = 0;
      bound =
          Stream.concat(bound.stream(), controller.computeCertificate(outcome).stream())
              .max(Comparator.comparingLong(Certificate::lowerBoundWatts));
    } else if (!isCertifying) {
      remainingCertifications = MAX_CERTIFICATION_ATTEMPTS;
    }
    isCertifying = false;
    bound = bound.filter(proof -> proof.coveredAgentCount() >= census.activeCount());
    controller.update(outcome);
    signal = null;
  }

  /** Returns the working state if it differs from the last proposal and its cost is no worse. */
  Optional<RoundProposal> proposeRound() {
    Objective objective = request.search().objective();
    boolean isUnchanged =
        Arrays.equals(total, proposed.total())
            && bound.equals(proposed.certificate())
            && !hasUncommittedJoins;
    if (isUnchanged
        || objective.computeCost(total).compareTo(objective.computeCost(proposed.total())) > 0) {
      return Optional.empty();
    }
    hasUncommittedJoins = false;
    proposed =
        new RoundProposal(
            total.clone(),
            blinding,
            iterationCount,
            bound,
            CHECKPOINT.encode(controller.getCheckpoint()));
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
        Topology.computeCohortCount(spec.roster().getAgentCount(), tree),
        tree.minMovers(),
        committed.total(),
        checkpoint);
  }
}
