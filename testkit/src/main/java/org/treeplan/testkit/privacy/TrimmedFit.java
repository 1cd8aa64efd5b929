package org.treeplan.testkit.privacy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Least trimmed squares, which finds a linear relation that holds in only half of the slots. */
final class TrimmedFit {
  private static final int REFIT_COUNT = 10;
  private static final int WINDOW_COUNT = 8;

  private TrimmedFit() {}

  /** Returns the RMS error of the affine fit of {@code target} in its best half of the slots. */
  static double computeError(double[] target, List<double[]> regressors) {
    int slotCount = target.length;
    Stream<int[]> windows =
        IntStream.range(0, WINDOW_COUNT)
            .map(window -> window * slotCount / WINDOW_COUNT)
            .mapToObj(start -> selectLowerHalf(slotCount, slot -> (slot + start) % slotCount));
    Stream<int[]> extremes =
        Stream.of(1, -1).map(sign -> selectLowerHalf(slotCount, slot -> sign * target[slot]));
    return Stream.concat(windows, extremes)
        .mapToDouble(slots -> refitFrom(slots, target, regressors))
        .min()
        .orElseThrow();
  }

  /** Refitting converges to a local minimum, which depends on {@code initialSlots}. */
  private static double refitFrom(int[] initialSlots, double[] target, List<double[]> regressors) {
    int[] slots = initialSlots;
    double error = 0;
    for (int count = 0; count < REFIT_COUNT; count++) {
      double[] residual = computeResidual(target, regressors, slots);
      slots = selectLowerHalf(target.length, slot -> Math.abs(residual[slot]));
      error = Math.sqrt(multiply(residual, residual, slots) / slots.length);
    }
    return error;
  }

  private static int[] selectLowerHalf(int slotCount, ToDoubleFunction<Integer> key) {
    return IntStream.range(0, slotCount)
        .boxed()
        .sorted(Comparator.comparingDouble(key))
        .limit(slotCount / 2)
        .mapToInt(Integer::intValue)
        .toArray();
  }

  /** Fits in {@code slots} by Gram-Schmidt, and returns the residual of every slot. */
  private static double[] computeResidual(double[] target, List<double[]> regressors, int[] slots) {
    List<double[]> basis = new ArrayList<>();
    basis.add(Arrays.stream(target).map(unused -> 1).toArray());
    for (double[] regressor : regressors) {
      double[] remainder = subtractProjections(regressor, basis, slots);
      if (multiply(remainder, remainder, slots) > 1e-20 * multiply(regressor, regressor, slots)) {
        basis.add(remainder);
      }
    }
    return subtractProjections(target, basis, slots);
  }

  private static double[] subtractProjections(double[] vector, List<double[]> basis, int[] slots) {
    double[] remainder = vector.clone();
    for (double[] axis : basis) {
      double factor = multiply(remainder, axis, slots) / multiply(axis, axis, slots);
      Arrays.setAll(remainder, slot -> remainder[slot] - factor * axis[slot]);
    }
    return remainder;
  }

  private static double multiply(double[] left, double[] right, int[] slots) {
    return Arrays.stream(slots).mapToDouble(slot -> left[slot] * right[slot]).sum();
  }
}
