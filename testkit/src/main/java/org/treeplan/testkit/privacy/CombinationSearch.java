package org.treeplan.testkit.privacy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;

/**
 * Searches all linear combinations of some totals, with any coefficients, for one in which few
 * homes remain. The last total has coefficient 1, so each combination is found at its latest total.
 *
 * <p>A home cancels if the coefficients solve one linear equation per slot. A trial takes the homes
 * in random order, and cancels each one unless that contradicts the earlier ones. It finds a
 * combination that leaves w of n homes with probability about 1 - w * (total count) / n. Arithmetic
 * is modulo a prime, and a home's equations are pseudorandom combinations of its slots.
 */
final class CombinationSearch {
  static final long PRIME = (1L << 31) - 1;
  private static final int TRIAL_COUNT = 12;

  /** The terms of one home in all totals. */
  interface Home {
    int getAgent();

    /**
     * Returns, per total, projection number {@code index} of this home's term, modulo the prime.
     */
    long[] projectTerms(int index);
  }

  private CombinationSearch() {}

  /**
   * Returns the agents of the smallest remainder that has fewer than {@code limit} homes. Empty if
   * there is none, or if the last total follows from the earlier ones.
   */
  static Optional<int[]> findMinRemainder(List<? extends Home> homes, int limit) {
    List<Home> order = new ArrayList<>(homes);
    Random random = new Random(homes.size());
    Optional<int[]> best = Optional.empty();
    int maxCount = limit - 1;
    for (int trial = 0; trial < TRIAL_COUNT && maxCount > 0; trial++) {
      Collections.shuffle(order, random);
      List<Integer> remainder = cancelHomes(order, maxCount);
      if (remainder.isEmpty()) {
        return Optional.empty();
      } else if (remainder.size() <= maxCount) {
        best = Optional.of(remainder.stream().mapToInt(Integer::intValue).sorted().toArray());
        maxCount = remainder.size() - 1;
      }
    }
    return best;
  }

  /** Returns the agents that remain, and stops once they exceed {@code maxCount}. */
  private static List<Integer> cancelHomes(List<Home> order, int maxCount) {
    List<long[]> equations = new ArrayList<>();
    List<Integer> remainder = new ArrayList<>();
    for (int rank = 0; rank < order.size() && remainder.size() <= maxCount; rank++) {
      int equationCount = equations.size();
      if (!addEquations(equations, order.get(rank))) {
        equations.subList(equationCount, equations.size()).clear();
        remainder.add(order.get(rank).getAgent());
      }
    }
    return remainder;
  }

  /** Returns false if {@code home} cancels only with coefficient 0 for the last total. */
  private static boolean addEquations(List<long[]> equations, Home home) {
    for (int index = 0; ; index++) {
      long[] row = home.projectTerms(index);
      equations.forEach(equation -> eliminatePivot(row, equation));
      int pivot = findPivot(row);
      if (pivot >= row.length - 1) {
        return pivot == row.length;
      }
      equations.add(row);
    }
  }

  private static void eliminatePivot(long[] row, long[] equation) {
    int pivot = findPivot(equation);
    long factor = PRIME - row[pivot];
    if (factor != PRIME) {
      Arrays.setAll(
          row, column -> (row[column] * equation[pivot] + factor * equation[column]) % PRIME);
    }
  }

  /** Returns the first nonzero column, or the length of a zero {@code row}. */
  private static int findPivot(long[] row) {
    int column = 0;
    while (column < row.length && row[column] == 0) {
      column++;
    }
    return column;
  }
}
