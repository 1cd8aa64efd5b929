package org.treeplan.core.optimize;

import java.math.BigInteger;
import java.util.Arrays;
import org.treeplan.core.cost.CostFunction;
import org.treeplan.core.cost.Limits;

/**
 * The augmented Lagrangian term that keeps the private search within the limits: {@code stiffness /
 * 2} times the squared distance of the shifted total from the permitted range.
 *
 * @param shifts the multipliers divided by the stiffness, in watts
 * @param marginWatts narrows the range, so that the noise of the search stays within the limits
 */
public record LimitPenalty(double stiffness, double[] shifts, double marginWatts) {
  private static final double SHIFT_RATE = 0.15;
  private static final double MAX_SHIFT_PER_SMOOTHING = 30;
  private static final double MARGIN_PER_SMOOTHING = 0.3;
  private static final double STIFFNESS_GAIN = 0.3;

  /** A barely feasible limit needs a large multiplier, but has only a small violation. */
  private static final double VIOLATED_SHIFT_GROWTH = 1.04;

  static LimitPenalty create(int slotCount) {
    return new LimitPenalty(0, new double[slotCount], 0);
  }

  /** Returns the penalty of the iteration that starts at {@code total}. */
  LimitPenalty computeNext(ApproximateCost cost, long[] total, double smoothing) {
    double[] gradient = new double[shifts.length];
    cost.function().computeSurrogate(Vectors.convertWatts(total), smoothing, gradient);
    double maxPrice = Arrays.stream(gradient).map(Math::abs).max().orElseThrow();
    double nextStiffness = STIFFNESS_GAIN * (maxPrice > 0 ? maxPrice : 1) / smoothing;
    double maxShift = MAX_SHIFT_PER_SMOOTHING * smoothing;
    double[] nextShifts =
        Vectors.createVector(
            shifts.length,
            slot -> {
              double shift =
                  shifts[slot]
                      + SHIFT_RATE
                          * (computeExcess(cost.limits(), slot, (double) total[slot])
                              - shifts[slot]);
              if (total[slot] > cost.limits().getUpperWatts(slot)
                  || total[slot] < cost.limits().getLowerWatts(slot)) {
                shift *= VIOLATED_SHIFT_GROWTH;
              }
              return Math.max(-maxShift, Math.min(shift * stiffness / nextStiffness, maxShift));
            });
    return new LimitPenalty(nextStiffness, nextShifts, MARGIN_PER_SMOOTHING * smoothing);
  }

  /** Returns {@code function} with this penalty in its surrogate, which is then never a peak. */
  CostFunction addTo(CostFunction function, Limits limits) {
    return new CostFunction() {
      @Override
      public BigInteger computeExact(long[] watts) {
        return function.computeExact(watts);
      }

      @Override
      public double computeSurrogate(double[] watts, double smoothing, double[] prices) {
        double value = function.computeSurrogate(watts, smoothing, prices);
        for (int slot = 0; slot < watts.length; slot++) {
          double excess = computeExcess(limits, slot, watts[slot]);
          prices[slot] += stiffness * excess;
          value += stiffness * excess * excess / 2;
        }
        return value;
      }

      @Override
      public double getScale(int slotCount, double unitWatts) {
        return function.getScale(slotCount, unitWatts);
      }
    };
  }

  private double computeExcess(Limits limits, int slot, double watts) {
    double lower = (double) limits.getLowerWatts(slot);
    double upper = (double) limits.getUpperWatts(slot);
    double margin = Math.min(marginWatts, (upper - lower) / 2);
    double shifted = watts + shifts[slot];
    return shifted - Math.max(lower + margin, Math.min(shifted, upper - margin));
  }
}
