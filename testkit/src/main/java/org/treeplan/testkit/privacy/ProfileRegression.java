package org.treeplan.testkit.privacy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.treeplan.core.plan.Aggregate;

/**
 * Estimates named homes' profiles from many days of sums with known members, by ridge regression.
 * Every day repeats the sums of one run, with the homes shuffled and the noise drawn again. It
 * favors the estimator, which knows all means and variances and faces the same profiles on every
 * day.
 */
final class ProfileRegression {
  private static final int SOLVER_ITERATION_COUNT = 100;

  /**
   * One sum of each day.
   *
   * @param members indexes into the profiles
   * @param noise lists of terms, from each of which a day draws as many as the list has
   */
  record DailySum(int[] members, List<List<long[]>> noise) {}

  private final double[][] unknowns;
  private final List<int[]> rows = new ArrayList<>();
  private final List<double[]> noises = new ArrayList<>();

  private ProfileRegression(List<long[]> profiles) {
    unknowns = subtractMean(profiles);
  }

  /** Returns the share of the variance between {@code profiles} that the estimates explain. */
  static double computeRSquared(
      List<long[]> profiles, List<DailySum> sums, int dayCount, Random random) {
    ProfileRegression regression = new ProfileRegression(profiles);
    List<List<double[][]>> termsBySum =
        sums.stream()
            .map(sum -> sum.noise().stream().map(ProfileRegression::subtractMean).toList())
            .toList();
    List<Integer> homes = new ArrayList<>(IntStream.range(0, profiles.size()).boxed().toList());
    int slotCount = profiles.get(0).length;
    for (int day = 0; day < dayCount; day++) {
      Collections.shuffle(homes, random);
      for (int index = 0; index < sums.size(); index++) {
        double[] noise = new double[slotCount];
        for (double[][] terms : termsBySum.get(index)) {
          random
              .ints(terms.length, 0, Math.max(1, terms.length))
              .forEach(term -> addMultiple(noise, 1, terms[term]));
        }
        regression.rows.add(Arrays.stream(sums.get(index).members()).map(homes::get).toArray());
        regression.noises.add(noise);
      }
    }
    return 1
        - IntStream.range(0, slotCount).mapToDouble(regression::computeSquaredError).sum()
            / Arrays.stream(regression.unknowns)
                .mapToDouble(profile -> multiply(profile, profile))
                .sum();
  }

  private double computeSquaredError(int slot) {
    double[] truth = Arrays.stream(unknowns).mapToDouble(vector -> vector[slot]).toArray();
    double[] noise = noises.stream().mapToDouble(vector -> vector[slot]).toArray();
    double variance = multiply(truth, truth) / truth.length;
    if (variance == 0) {
      return 0;
    }
    double[] error =
        solveNormalEquations(
            projectSums(truth, noise), multiply(noise, noise) / noise.length / variance);
    addMultiple(error, -1, truth);
    return multiply(error, error);
  }

  /** Uses conjugate gradients. */
  private double[] solveNormalEquations(double[] residual, double penalty) {
    double[] estimate = new double[residual.length];
    double[] direction = residual.clone();
    double norm = multiply(residual, residual);
    double tolerance = 1e-10 * norm;
    for (int step = 0; step < SOLVER_ITERATION_COUNT && norm > tolerance; step++) {
      double[] image = projectSums(direction, new double[rows.size()]);
      addMultiple(image, penalty, direction);
      double length = norm / multiply(direction, image);
      addMultiple(estimate, length, direction);
      addMultiple(residual, -length, image);
      double ratio = multiply(residual, residual) / norm;
      Arrays.setAll(direction, home -> residual[home] + ratio * direction[home]);
      norm *= ratio;
    }
    return estimate;
  }

  /**
   * Returns, per home, the total of the sums of {@code values} that contain it, each plus its
   * noise.
   */
  private double[] projectSums(double[] values, double[] noise) {
    double[] totals = new double[values.length];
    for (int row = 0; row < noise.length; row++) {
      double sum = noise[row];
      for (int home : rows.get(row)) {
        sum += values[home];
      }
      for (int home : rows.get(row)) {
        totals[home] += sum;
      }
    }
    return totals;
  }

  private static double[][] subtractMean(List<long[]> vectors) {
    long[] sum = vectors.isEmpty() ? new long[0] : Aggregate.sum(vectors);
    return vectors.stream()
        .map(
            vector ->
                IntStream.range(0, sum.length)
                    .mapToDouble(slot -> vector[slot] - (double) sum[slot] / vectors.size())
                    .toArray())
        .toArray(double[][]::new);
  }

  private static double multiply(double[] left, double[] right) {
    return IntStream.range(0, left.length).mapToDouble(index -> left[index] * right[index]).sum();
  }

  private static void addMultiple(double[] sum, double factor, double[] addend) {
    for (int index = 0; index < sum.length; index++) {
      sum[index] += factor * addend[index];
    }
  }
}
