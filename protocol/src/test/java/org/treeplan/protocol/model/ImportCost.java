package org.treeplan.protocol.model;

import java.math.BigInteger;
import java.util.Arrays;
import org.treeplan.core.cost.CostFunction;

/** An example of a user's cost function: the sum of the squared imports. Exports are free. */
public final class ImportCost implements CostFunction, CostFunction.Provider {
  @Override
  public String getName() {
    return "import";
  }

  @Override
  public CostFunction createFunction(long[] curve) {
    return this;
  }

  @Override
  public BigInteger computeExact(long[] watts) {
    return Arrays.stream(watts)
        .filter(value -> value > 0)
        .mapToObj(value -> BigInteger.valueOf(value).pow(2))
        .reduce(BigInteger.ZERO, BigInteger::add);
  }

  @Override
  public double computeSurrogate(double[] watts, double smoothing, double[] prices) {
    Arrays.setAll(prices, slot -> 2 * Math.max(watts[slot], 0));
    return Arrays.stream(prices).map(price -> price * price / 4).sum();
  }

  @Override
  public double getScale(int slotCount, double unitWatts) {
    return unitWatts * unitWatts;
  }
}
