package org.treeplan.core.optimize;

import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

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
      Optional<CyclePolicy.State> cycles) {}

  private final int maxIterations;
  private final Progress progress;
  private final SignalPolicy policy;
  private @Nullable Signal signal;

  public Controller(
      SearchSettings settings,
      Effort effort,
      int cohortCount,
      int minMovers,
      long[] total,
      Optional<Checkpoint> checkpoint) {
    maxIterations = settings.maxIterations();
    progress = new Progress(settings.objective(), total, checkpoint.map(Checkpoint::progress));
    policy =
        SearchStrategy.create(settings)
            .createPolicy(
                new SearchContext(settings, effort, cohortCount, minMovers),
                progress,
                total,
                checkpoint);
  }

  /**
   * Returns the signal by which members choose the plan at which they join, unless it is their
   * default.
   */
  public static Optional<Signal> createJoinSignal(SearchSettings settings, int slotCount) {
    return SearchStrategy.create(settings).createJoinSignal(slotCount);
  }

  /** After convergence, returns the signal for an iteration whose purpose is the certificate. */
  public Signal createSignal(long[] total, long[] committedTotal) {
    progress.setCommittedTotal(committedTotal);
    signal = policy.createSignal(total.clone());
    return signal;
  }

  /** Returns the bound of one iteration. It holds if every regret answers the latest signal. */
  public Optional<Certificate> computeCertificate(IterationOutcome outcome) {
    return Optional.ofNullable(signal)
        .filter(sent -> sent.boundWeights().length > 0 && outcome.replyCount() > 0)
        .map(sent -> Certifier.computeCertificate(sent, outcome));
  }

  public void setDeadline(Deadline deadline) {
    progress.setDeadline(deadline);
  }

  public void update(IterationOutcome outcome) {
    Signal sent = Objects.requireNonNull(signal, "update was called before createSignal");
    Optional<Certificate> certificate = computeCertificate(outcome);
    progress.recordIteration(outcome, certificate);
    boolean isFinished = policy.update(sent, outcome, certificate);
    progress.setConverged(isFinished || progress.getIteration() >= maxIterations);
  }

  /** Returns whether the next iteration should run on a newly drawn tree. */
  public boolean needsReshuffle() {
    return policy.needsReshuffle() && !isConverged();
  }

  public Checkpoint getCheckpoint() {
    return policy.getCheckpoint();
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
