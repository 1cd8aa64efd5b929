package org.treeplan.core.optimize;

import java.util.Optional;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.plan.Aggregate;

/** The root of plain I-EPOS, which publishes only the total. */
final class ClassicPolicy implements SignalPolicy {
  private static final double SMOOTHING_SHARE = 0.1;

  private final boolean reshuffles;
  private final Progress progress;
  private final Reshuffler reshuffler;

  /** Constant. Only its spread is used, as the scale of the reshuffler's steps. */
  private final PriceEstimator.State prices;

  ClassicPolicy(
      Objective objective,
      boolean reshuffles,
      Progress progress,
      long[] total,
      Optional<Controller.Checkpoint> checkpoint) {
    this.reshuffles = reshuffles;
    this.progress = progress;
    reshuffler = new Reshuffler(objective.getCostFunction(), Aggregate.getSlotCount(total));
    prices =
        checkpoint
            .map(Controller.Checkpoint::prices)
            .orElseGet(
                () -> PriceEstimator.createInitialState(objective.getCostFunction(), total, 0, 0));
  }

  @Override
  public Signal createSignal(long[] total) {
    return Signal.createUnpriced(reshuffler.addOffset(total));
  }

  /** An iteration is deterministic, so the first stall is final unless the tree changes. */
  @Override
  public boolean update(Signal sent, IterationOutcome outcome, Optional<Certificate> certificate) {
    if (reshuffles) {
      reshuffler.updateOffset(outcome, SMOOTHING_SHARE * prices.spread());
    }
    return !reshuffles && outcome.approvedCount() == 0;
  }

  @Override
  public Controller.Checkpoint getCheckpoint() {
    return new Controller.Checkpoint(
        prices,
        progress.getState(0, 0),
        new double[prices.forecast().length],
        0,
        0,
        Optional.empty(),
        Optional.empty());
  }

  /** Keeps the iteration count, by which classic runs are compared. */
  @Override
  public void resume() {
    progress.restartAt(progress.getIteration());
  }

  @Override
  public boolean needsReshuffle() {
    return reshuffler.isStalled();
  }
}
