package org.treeplan.core.optimize;

import java.util.Arrays;
import java.util.Optional;
import org.treeplan.core.cost.CostFunction;
import org.treeplan.core.plan.Aggregate;

/** The root's part of the search: it sets each iteration's signal and decides when to stop. */
public final class Controller {
  private static final double MOVER_FRACTION = 0.12;
  private static final double MULTIPLIER_RATE = 0.5;
  private static final double SMOOTHING_DECAY = 0.85;
  private static final double MIN_SMOOTHING_SHARE = 0.03;
  private static final int MAX_STALL_COUNT = 30;

  /** The state from which a new root resumes. */
  public record Checkpoint(
      int iteration, float[] multiplier, double smoothing, double damping, double meanSize) {}

  private final SearchSettings settings;
  private final int minMovers;
  private final float[] multiplier;
  private int iteration;
  private double smoothing;
  private double damping;
  private double meanSize;
  private int stallCount;
  private double bestCost = Double.MAX_VALUE;

  public Controller(
      SearchSettings settings,
      int agentCount,
      int cohortCount,
      int minMovers,
      long[] total,
      Optional<Checkpoint> checkpoint) {
    this.settings = settings;
    this.minMovers = minMovers;
    long[] watts = Aggregate.getWatts(total);
    double mean = Arrays.stream(watts).average().orElseThrow();
    double area = Arrays.stream(watts).mapToDouble(value -> Math.max(value - mean, 0)).sum();
    Checkpoint start =
        checkpoint.orElse(
            new Checkpoint(0, new float[watts.length], Math.max(area, 1), agentCount / 8.0, 0));
    iteration = start.iteration();
    multiplier = start.multiplier().clone();
    smoothing = start.smoothing();
    damping = start.damping();
    meanSize = start.meanSize();
  }

  public Signal createSignal(long[] total, long[] committedTotal) {
    return new Signal(total.clone(), multiplier.clone(), smoothing, damping, meanSize);
  }

  public void update(IterationOutcome outcome) {
    long[] watts = Aggregate.getWatts(outcome.total());
    CostFunction function = settings.objective().getCostFunction();
    double cost = function.computeExact(watts).doubleValue();
    stallCount++;
    if (cost < bestCost - 1e-4 * Math.abs(bestCost)) {
      bestCost = cost;
      stallCount = 0;
    }
    long flexibleCount = outcome.statistics()[PlanChooser.FLEXIBLE_STATISTIC];
    if (flexibleCount > 0) {
      meanSize = (double) outcome.statistics()[PlanChooser.SIZE_STATISTIC] / flexibleCount;
    }
    double moverRatio =
        outcome.moverCount() / Math.max(MOVER_FRACTION * outcome.replyCount(), 2.0 * minMovers);
    damping =
        Math.max(0.3, damping * (iteration > 2 ? Math.max(0.4, Math.min(moverRatio, 2)) : 0.5));
    iteration++;
    if (function.isSmooth()) {
      return;
    }
    float[] prices =
        new Surrogate(settings.objective(), createSignal(outcome.total(), outcome.total()))
            .computePrices();
    double minSmoothing =
        Math.max(1, MIN_SMOOTHING_SHARE * Arrays.stream(watts).map(Math::abs).sum());
    double decay = smoothing > minSmoothing ? SMOOTHING_DECAY : 1;
    for (int slot = 0; slot < multiplier.length; slot++) {
      multiplier[slot] =
          (float)
              (decay * (multiplier[slot] + MULTIPLIER_RATE * (prices[slot] - multiplier[slot])));
    }
    smoothing *= decay;
  }

  public Checkpoint getCheckpoint() {
    return new Checkpoint(iteration, multiplier.clone(), smoothing, damping, meanSize);
  }

  public boolean isConverged() {
    return iteration >= settings.maxIterations() || stallCount >= MAX_STALL_COUNT;
  }

  /** Restarts the search because agents have joined or returned. */
  public void resume() {
    iteration = 0;
    stallCount = 0;
    bestCost = Double.MAX_VALUE;
  }

  /** Returns empty: this search computes no lower bound. */
  public Optional<Certificate> getCertificate() {
    return Optional.empty();
  }
}
