package org.treeplan.testkit.history;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.treeplan.testkit.history.Operation.RoundTotal;
import org.treeplan.testkit.history.Operation.RunState;

/**
 * Recomputes the costs of one run. {@code prices} has a value per slot of the delivery day, or
 * none.
 */
record CostModel(RunState run, List<Double> prices, boolean hasNodes) {
  private static final int PRICE_SCALE = 1_000_000;

  /**
   * Returns the limit violation if there are limits, the global cost, and the sum of the local
   * costs.
   */
  BigInteger[] computeCost(RoundTotal total) {
    List<BigInteger> terms = new ArrayList<>();
    if (hasNodes) {
      // NodeChecker recomputes this term.
      terms.add(total.cost().get(0));
    }
    List<Long> watts = total.totalWatts();
    if (!run.lowerLimitWatts().isEmpty() || !run.upperLimitWatts().isEmpty()) {
      terms.add(
          BigInteger.valueOf(
              streamSlots(watts)
                  .mapToLong(
                      slot ->
                          findLimit(run.upperLimitWatts(), slot)
                                  .map(limit -> Math.max(0, watts.get(slot) - limit))
                                  .orElse(0L)
                              + findLimit(run.lowerLimitWatts(), slot)
                                  .map(limit -> Math.max(0, limit - watts.get(slot)))
                                  .orElse(0L))
                  .sum()));
    }
    terms.add(computeGlobalCost(watts));
    terms.add(getLocalCost(total));
    return terms.toArray(BigInteger[]::new);
  }

  static BigInteger getLocalCost(RoundTotal total) {
    return total.cost().get(total.cost().size() - 1);
  }

  private BigInteger computeGlobalCost(List<Long> watts) {
    if (run.cost().equals("peak")) {
      long peak = streamSlots(watts).mapToLong(watts::get).max().orElseThrow();
      long dayPeak = Collections.max(watts.subList(run.frozenSlotCount(), run.slotCount()));
      return BigInteger.valueOf(peak - (peak - dayPeak) / 8);
    } else if (run.cost().equals("variance")) {
      // The variance times the squared slot count is the sum of squared differences over all pairs.
      return streamSlots(watts)
          .boxed()
          .flatMap(
              first ->
                  streamSlots(watts)
                      .mapToObj(
                          second ->
                              BigInteger.valueOf(watts.get(first) - watts.get(second)).pow(2)))
          .reduce(BigInteger.ZERO, BigInteger::add)
          .shiftRight(1);
    } else if (run.cost().equals("price") && !prices.isEmpty()) {
      return streamSlots(watts)
          .mapToObj(
              slot ->
                  BigInteger.valueOf(Math.round(PRICE_SCALE * prices.get(run.toDaySlot(slot))))
                      .multiply(BigInteger.valueOf(watts.get(slot))))
          .reduce(BigInteger.ZERO, BigInteger::add);
    }
    throw new IllegalArgumentException(
        "run "
            + run.id()
            + " has cost "
            + run.cost()
            + ", expected peak, variance, or price with recorded inputs");
  }

  private IntStream streamSlots(List<Long> watts) {
    return IntStream.range(run.frozenSlotCount(), watts.size());
  }

  private Optional<Long> findLimit(List<@Nullable Long> limits, int slot) {
    return limits.isEmpty()
        ? Optional.empty()
        : Optional.ofNullable(limits.get(slot < limits.size() ? slot : run.toDaySlot(slot)));
  }
}
