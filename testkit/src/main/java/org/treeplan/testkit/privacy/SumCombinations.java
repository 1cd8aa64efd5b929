package org.treeplan.testkit.privacy;

import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;

/**
 * Adds and subtracts opened sums, in search of a result in which all but a few homes cancel. A sum
 * maps each home to a linear checksum of its term.
 */
final class SumCombinations {
  /** The most sums in one combination. The search is exponential in it. */
  private static final int MAX_SUM_COUNT = 4;

  private final List<Map<Integer, Long>> sums;
  private final int minMovers;
  private final IntPredicate isProtected;

  private SumCombinations(List<Map<Integer, Long>> sums, int minMovers, IntPredicate isProtected) {
    this.sums = sums.stream().distinct().toList();
    this.minMovers = minMovers;
    this.isProtected = isProtected;
  }

  /** Returns fewer than {@code minMovers} homes that remain, if any of them {@code isProtected}. */
  static Optional<Set<Integer>> findIsolatedHomes(
      List<Map<Integer, Long>> sums, int minMovers, IntPredicate isProtected) {
    return new SumCombinations(sums, minMovers, isProtected).extendCombination(Map.of(), Set.of());
  }

  /** A sum without a home of {@code terms} cancels nothing, so it is not tried. */
  private Optional<Set<Integer>> extendCombination(Map<Integer, Long> terms, Set<Integer> used) {
    if (terms.size() < minMovers && terms.keySet().stream().anyMatch(isProtected::test)) {
      return Optional.of(terms.keySet());
    } else if (used.size() == MAX_SUM_COUNT) {
      return Optional.empty();
    }
    for (int index = used.isEmpty() ? 0 : Collections.min(used); index < sums.size(); index++) {
      Map<Integer, Long> sum = sums.get(index);
      Set<Integer> extended = new HashSet<>(used);
      if (extended.add(index)
          && (used.isEmpty() || !Collections.disjoint(terms.keySet(), sum.keySet()))) {
        for (int sign : used.isEmpty() ? List.of(1) : List.of(1, -1)) {
          Optional<Set<Integer>> homes = extendCombination(addSum(terms, sum, sign), extended);
          if (homes.isPresent()) {
            return homes;
          }
        }
      }
    }
    return Optional.empty();
  }

  private static Map<Integer, Long> addSum(
      Map<Integer, Long> terms, Map<Integer, Long> sum, int sign) {
    Map<Integer, Long> result = new HashMap<>(terms);
    sum.forEach((home, term) -> result.merge(home, sign * term, Long::sum));
    result.values().removeIf(term -> term == 0);
    return result;
  }
}
