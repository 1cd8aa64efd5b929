package org.treeplan.protocol.privacy;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Chooses the homes of a zone that round 0 leaves for the update at gate closure. If round 0 and
 * the result counted all punctual homes exactly, their difference would be the energy of the
 * others, so fewer than {@code minMovers} late or revised homes could never be counted.
 */
public final class Reserve {
  /** The homes beyond {@code minMovers}, per that number, which may go offline until the gate. */
  private static final double SPARE_SHARE = 0.25;

  /** 2^32 divided by the golden ratio, whose multiples modulo 2^32 have a low discrepancy. */
  private static final int GOLDEN_RATIO = 0x9E3779B9;

  private Reserve() {}

  /**
   * Returns a sample of the {@code candidates} that can be updated by themselves, because they are
   * novel and change the same parts, and whose update fits, because it adds no local cost. Empty
   * unless as many such homes remain for round 0.
   *
   * <p>The profiles are scaled to the other homes' load, so they fit only a representative sample.
   * This one is spread evenly over the order of enrollment, in which similar homes are adjacent. It
   * is fixed: a random one would give the operator a new combination of the same default plans on
   * every date (journal/1602).
   */
  public static int[] selectAgents(
      int minMovers,
      int[] candidates,
      IntFunction<Change> changes,
      IntUnaryOperator getAgentNumber) {
    int size = computeSize(minMovers);
    List<Integer> alike =
        Arrays.stream(candidates)
            .filter(
                agent -> changes.apply(agent).isNovel() && !changes.apply(agent).addsLocalCost())
            .boxed()
            .collect(Collectors.groupingBy(agent -> changes.apply(agent).changedParts()))
            .values()
            .stream()
            .max(Comparator.comparingInt(List::size))
            .orElse(List.of());
    return minMovers == 1 || alike.size() < 2 * size
        ? new int[0]
        : alike.stream()
            .sorted(
                Comparator.comparingInt(agent -> getAgentNumber.applyAsInt(agent) * GOLDEN_RATIO))
            .limit(size)
            .mapToInt(Integer::intValue)
            .toArray();
  }

  /**
   * Returns the {@code candidates} that an update leaves for a second one, so that it can open any
   * further change that a single update could. Of those that change the same parts, these are a
   * reserve of novel ones, or all if too few are novel.
   */
  public static IntStream streamDeferred(
      int minMovers, int[] candidates, IntFunction<Change> changes, IntPredicate isReliable) {
    int size = minMovers == 1 ? 0 : computeSize(minMovers);
    return Arrays.stream(candidates)
        .boxed()
        .collect(Collectors.groupingBy(agent -> changes.apply(agent).changedParts()))
        .values()
        .stream()
        .flatMap(
            alike -> {
              List<Integer> novel =
                  alike.stream()
                      .filter(
                          agent ->
                              changes.apply(agent).isNovel()
                                  && !changes.apply(agent).exceedsBudget())
                      .sorted(Comparator.comparing(agent -> !isReliable.test(agent)))
                      .toList();
              return (novel.size() < 2 * size ? alike : novel.subList(0, size)).stream();
            })
        .mapToInt(Integer::intValue);
  }

  private static int computeSize(int minMovers) {
    return minMovers + (int) Math.ceil(SPARE_SHARE * minMovers);
  }
}
