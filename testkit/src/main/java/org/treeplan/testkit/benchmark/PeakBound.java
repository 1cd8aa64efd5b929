package org.treeplan.testkit.benchmark;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * A lower bound on the optimal peak that shares no code with the product's certificate.
 *
 * <p>For any nonnegative slot prices that sum to 1, the peak is at least the sum of each agent's
 * cheapest plan. BFGS with a weak Wolfe line search, which tolerates kinks, maximizes that dual
 * function. Prices are the normalized squares of free variables, so every evaluation is a valid
 * bound.
 */
public final class PeakBound {
  private static final int MAX_ITERATIONS = 1000;
  private static final int STALL_ITERATIONS = 50;
  private static final double STALL_TOLERANCE = 2e-5;
  private static final double RESTART_STEP = 0.3;
  private static final int MAX_LINE_SEARCH_STEPS = 40;

  /**
   * More agents than this get the prices of a sample. On 100,000 generated homes, those of 6,250
   * gave a bound that was 0.009% lower than the best.
   */
  private static final int MAX_OPTIMIZED_COUNT = 50_000;

  private static final int SAMPLE_SIZE = 16_000;

  private record Point(double[] variables, double value, double[] gradient, int peakSlot) {}

  private PeakBound() {}

  /** Returns the bound for {@code watts}, which is indexed by agent, plan and slot. */
  public static double computeBound(List<int[][]> watts) {
    if (watts.size() <= MAX_OPTIMIZED_COUNT) {
      return findBestPoint(watts).value;
    }
    List<int[][]> sample =
        new Random(1).ints(SAMPLE_SIZE, 0, watts.size()).mapToObj(watts::get).toList();
    return evaluateDual(watts, findBestPoint(sample).variables).value;
  }

  private static Point findBestPoint(List<int[][]> watts) {
    // Equal prices would be a kink: they tie all plans that only shift energy.
    Point point =
        maximizeDual(watts, new Random(1).doubles(watts.get(0)[0].length, 0.99, 1.01).toArray());
    // A price near zero has no gradient, so BFGS can stall without the slot that binds.
    while (true) {
      double[] variables = point.variables;
      double norm = Math.sqrt(computeDot(variables, variables));
      double[] restart = Arrays.stream(variables).map(variable -> variable / norm).toArray();
      restart[point.peakSlot] = Math.abs(restart[point.peakSlot]) + RESTART_STEP;
      Point next = maximizeDual(watts, restart);
      if (next.value - point.value <= STALL_TOLERANCE * Math.abs(point.value)) {
        return next.value > point.value ? next : point;
      }
      point = next;
    }
  }

  private static Point maximizeDual(List<int[][]> watts, double[] start) {
    int slotCount = start.length;
    Point point = evaluateDual(watts, start);
    double[][] inverseHessian = new double[slotCount][slotCount];
    for (int i = 0; i < slotCount; i++) {
      inverseHessian[i][i] =
          1 / Math.max(1e-9, Math.sqrt(computeDot(point.gradient, point.gradient)));
    }
    double earlierValue = Double.NEGATIVE_INFINITY;
    for (int iteration = 0; iteration < MAX_ITERATIONS; iteration++) {
      if (iteration % STALL_ITERATIONS == 0) {
        if (point.value - earlierValue < STALL_TOLERANCE * Math.abs(point.value)) {
          break;
        }
        earlierValue = point.value;
      }
      Optional<Point> next =
          searchLine(watts, point, multiplyMatrix(inverseHessian, point.gradient));
      if (next.isEmpty()) {
        break;
      }
      updateInverseHessian(
          inverseHessian,
          addScaled(next.get().variables, -1, point.variables),
          addScaled(point.gradient, -1, next.get().gradient));
      point = next.get();
    }
    return point;
  }

  private static Optional<Point> searchLine(List<int[][]> watts, Point start, double[] direction) {
    double slope = computeDot(start.gradient, direction);
    double minStep = 0;
    double maxStep = Double.POSITIVE_INFINITY;
    double step = 1;
    for (int i = 0; i < MAX_LINE_SEARCH_STEPS && slope > 0; i++) {
      Point point = evaluateDual(watts, addScaled(start.variables, step, direction));
      if (!(point.value > start.value + 1e-4 * step * slope)) {
        maxStep = step;
      } else if (computeDot(point.gradient, direction) > 0.9 * slope) {
        minStep = step;
      } else {
        return Optional.of(point);
      }
      step = Double.isInfinite(maxStep) ? 2 * step : (minStep + maxStep) / 2;
    }
    return Optional.empty();
  }

  private static void updateInverseHessian(
      double[][] matrix, double[] step, double[] gradientChange) {
    double curvature = computeDot(step, gradientChange);
    double[] product = multiplyMatrix(matrix, gradientChange);
    double factor = 1 + computeDot(gradientChange, product) / curvature;
    for (int i = 0; i < step.length; i++) {
      for (int j = 0; j < step.length; j++) {
        matrix[i][j] +=
            (factor * step[i] * step[j] - product[i] * step[j] - step[i] * product[j]) / curvature;
      }
    }
  }

  private static double[] sumCheapestPlans(List<int[][]> watts, double[] prices) {
    return watts.parallelStream()
        .collect(
            () -> new double[prices.length],
            (sum, plans) -> addCheapestPlan(sum, plans, prices),
            (sum, other) -> Arrays.setAll(sum, slot -> sum[slot] + other[slot]));
  }

  private static Point evaluateDual(List<int[][]> watts, double[] variables) {
    double squaredNorm = computeDot(variables, variables);
    double[] prices = Arrays.stream(variables).map(x -> x * x / squaredNorm).toArray();
    // A parallel stream would run in the caller's ForkJoinPool, and can deadlock JUnit's.
    double[] total = CompletableFuture.supplyAsync(() -> sumCheapestPlans(watts, prices)).join();
    double value = computeDot(prices, total);
    double[] gradient = new double[prices.length];
    Arrays.setAll(gradient, slot -> 2 * variables[slot] * (total[slot] - value) / squaredNorm);
    return new Point(
        variables,
        value,
        gradient,
        IntStream.range(0, total.length)
            .boxed()
            .max(Comparator.comparingDouble(slot -> total[slot]))
            .orElseThrow());
  }

  private static void addCheapestPlan(double[] sum, int[][] plans, double[] prices) {
    int[] cheapestPlan = plans[0];
    double minCost = Double.POSITIVE_INFINITY;
    for (int first = 0; first < plans.length; first += 4) {
      double[] costs = computeFourCosts(plans, first, prices);
      for (int offset = 0; offset < Math.min(4, plans.length - first); offset++) {
        if (costs[offset] < minCost) {
          minCost = costs[offset];
          cheapestPlan = plans[first + offset];
        }
      }
    }
    for (int slot = 0; slot < sum.length; slot++) {
      sum[slot] += cheapestPlan[slot];
    }
  }

  /**
   * Interleaves the sums of the plans from {@code first}, because each addition waits for the
   * previous one. The last plan fills any gap.
   */
  private static double[] computeFourCosts(int[][] plans, int first, double[] prices) {
    int last = plans.length - 1;
    int[] plan0 = plans[first];
    int[] plan1 = plans[Math.min(last, first + 1)];
    int[] plan2 = plans[Math.min(last, first + 2)];
    int[] plan3 = plans[Math.min(last, first + 3)];
    double cost0 = 0;
    double cost1 = 0;
    double cost2 = 0;
    double cost3 = 0;
    for (int slot = 0; slot < plan0.length; slot++) {
      cost0 += prices[slot] * plan0[slot];
      cost1 += prices[slot] * plan1[slot];
      cost2 += prices[slot] * plan2[slot];
      cost3 += prices[slot] * plan3[slot];
    }
    return new double[] {cost0, cost1, cost2, cost3};
  }

  private static double[] multiplyMatrix(double[][] matrix, double[] vector) {
    return Arrays.stream(matrix).mapToDouble(row -> computeDot(row, vector)).toArray();
  }

  private static double[] addScaled(double[] base, double factor, double[] addend) {
    return IntStream.range(0, base.length).mapToDouble(i -> base[i] + factor * addend[i]).toArray();
  }

  private static double computeDot(double[] left, double[] right) {
    return IntStream.range(0, left.length).mapToDouble(i -> left[i] * right[i]).sum();
  }
}
