package org.treeplan.core.optimize;

import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.treeplan.core.grid.Grid;
import org.treeplan.core.plan.Aggregate;

/**
 * The root's part of the search: it sets each iteration's signal and decides when to stop. Every
 * {@link #update} refers to the preceding {@link #createSignal}. Not thread-safe.
 */
public final class Controller {
  /** The state from which a new root resumes. */
  public record Checkpoint(
      PriceEstimator.State prices,
      Progress.State progress,
      double[] averagePrices,
      double damping,
      int maxMoverCount,
      Optional<LimitPenalty> limitPenalty,
      Optional<CyclePolicy.State> cycles,
      List<NodePricer.State> nodes) {
    /** Creates the part that a {@link SignalPolicy} owns. */
    Checkpoint(
        PriceEstimator.State prices,
        Progress.State progress,
        double[] averagePrices,
        double damping,
        int maxMoverCount,
        Optional<LimitPenalty> limitPenalty,
        Optional<CyclePolicy.State> cycles) {
      this(
          prices, progress, averagePrices, damping, maxMoverCount, limitPenalty, cycles, List.of());
    }

    Checkpoint withNodes(List<NodePricer.State> states) {
      return new Checkpoint(
          prices, progress, averagePrices, damping, maxMoverCount, limitPenalty, cycles, states);
    }
  }

  private record Sent(Signal signal, GridPricer.Prices grid, boolean repeatsBestBound) {}

  private final int maxIterations;
  private final Progress progress;
  private final SearchStrategy strategy;
  private final SignalPolicy policy;
  private final GridPricer gridPricer;
  private @Nullable Sent sent;

  /** Here and below, a total is given per zone of {@code grid}. */
  public Controller(
      SearchSettings settings,
      Grid grid,
      Effort effort,
      int cohortCount,
      int minMovers,
      List<long[]> zoneTotals,
      Optional<Checkpoint> checkpoint) {
    maxIterations = settings.maxIterations();
    progress =
        new Progress(settings.objective(), grid, zoneTotals, checkpoint.map(Checkpoint::progress));
    SearchContext context = new SearchContext(settings, grid, effort, cohortCount, minMovers);
    gridPricer =
        new GridPricer(
            context,
            Aggregate.getSlotCount(zoneTotals.get(0)),
            checkpoint.map(Checkpoint::nodes).orElse(List.of()));
    strategy = SearchStrategy.create(settings);
    policy = strategy.createPolicy(context, progress, Aggregate.sum(zoneTotals), checkpoint);
  }

  /**
   * Returns the signal by which members choose the plan at which they join, unless it is their
   * default.
   */
  public static Optional<Signal> createJoinSignal(SearchSettings settings, int slotCount) {
    return SearchStrategy.create(settings).createJoinSignal(slotCount);
  }

  /** After convergence, returns the signal for an iteration whose purpose is the certificate. */
  public Signal createSignal(List<long[]> zoneTotals, List<long[]> committedZoneTotals) {
    progress.setCommittedTotals(committedZoneTotals);
    Signal signal = policy.createSignal(Aggregate.sum(zoneTotals));
    boolean repeats = policy.repeatsBestBound();

    sent =
        new Sent(
            signal,
            gridPricer.computePrices(signal, policy.computeRigidity(), zoneTotals, repeats),
            repeats);
    return strategy.createPublicSignal(signal);
  }

  /** Returns what each zone adds to the latest signal. */
  public List<ZoneSignal> getZoneSignals() {
    return getSent().grid().zoneSignals();
  }

  /** Returns the penalty with which the answers to the latest signal are approved. */
  public GridPenalty getGridPenalty() {
    return getSent().grid().penalty().withRootSignal(getSent().signal());
  }

  private Sent getSent() {
    return Objects.requireNonNull(sent, "createSignal has not been called");
  }

  /** Returns the bound of one iteration. It holds if every regret answers the latest signal. */
  public Optional<Certificate> computeCertificate(IterationOutcome outcome) {
    return Optional.ofNullable(sent)
        .filter(last -> last.signal().boundWeights().length > 0 && outcome.replyCount() > 0)
        .map(last -> Certifier.computeCertificate(last.signal(), last.grid().slackTerm(), outcome));
  }

  public void setDeadline(Deadline deadline) {
    progress.setDeadline(deadline);
  }

  public void update(IterationOutcome outcome) {
    Sent last = getSent();
    Optional<Certificate> certificate = computeCertificate(outcome);
    progress.recordIteration(outcome, certificate);
    boolean isFinished = policy.update(last.signal(), outcome, certificate);
    if (!last.repeatsBestBound() && policy.hasBestBound(last.signal())) {
      gridPricer.retainBoundPrices();
    }
    gridPricer.update(last.grid(), outcome);
    progress.setConverged(isFinished || progress.getIteration() >= maxIterations);
  }

  /** Returns whether the next iteration should run on a newly drawn tree. */
  public boolean needsReshuffle() {
    return policy.needsReshuffle() && !isConverged();
  }

  public Checkpoint getCheckpoint() {
    return policy.getCheckpoint().withNodes(gridPricer.getState());
  }

  /** Returns by how much the cost of {@code total} is below the initial cost. */
  public double computeSaving(long[] total) {
    return progress.computeSaving(total);
  }

  /** Returns whether the bound is above the committed cost. */
  public boolean isCommitInfeasible() {
    return progress.isCommitInfeasible();
  }

  public boolean isConverged() {
    return progress.isConverged();
  }

  /** Continues the search because agents have joined or returned, which voids the certificate. */
  public void resume() {
    policy.resume();
  }

  /**
   * Returns the best result of {@link #computeCertificate} since the last {@link #resume}. It is
   * only an estimate if any outcome had a late reply. Only the peak has one.
   */
  public Optional<Certificate> getCertificate() {
    return progress.getCertificate();
  }
}
