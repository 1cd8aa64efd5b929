package org.treeplan.core.cost;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.Optional;
import org.treeplan.core.plan.Aggregate;

/**
 * The weights of {@code (1 - alpha - beta) * global cost + alpha * unfairness + beta * mean local
 * cost}. Unfairness is the population standard deviation of the local costs.
 *
 * @param unitWatts the unit of power in which the global cost enters the sum
 * @param agentCount the roster size, which the ledger sets when the run opens
 */
public record Weights(double alpha, double beta, double unitWatts, int agentCount) {
  public static final Weights NONE = new Weights(0, 0, 1000, 1);

  /** At a weight of 0, the search still uses the global cost to break ties. */
  private static final double MIN_GLOBAL_WEIGHT = 1e-12;

  public Weights {
    if (!(alpha >= 0 && beta >= 0 && alpha + beta <= 1 + MIN_GLOBAL_WEIGHT)) {
      throw new IllegalArgumentException(
          "alpha is %s and beta is %s, expected non-negative weights with a sum of at most 1"
              .formatted(alpha, beta));
    }
    if (!(unitWatts >= 1e-12 && unitWatts <= 1e12)) {
      throw new IllegalArgumentException(
          "cost_unit_watts is " + unitWatts + ", expected 1e-12 to 1e12");
    }
  }

  public boolean isZero() {
    return alpha == 0 && beta == 0;
  }

  /** Returns the weights of an agent, whose own beta is capped at {@code 1 - alpha}. */
  public Weights applyOwnBeta(Optional<Double> ownBeta) {
    return ownBeta
        .map(
            own -> new Weights(alpha, Math.max(0, Math.min(own, 1 - alpha)), unitWatts, agentCount))
        .orElse(this);
  }

  /** Returns the alpha and beta terms, divided by the weight of the global cost. */
  public double computeLocalTerms(long localCost, double squaredLocalCost) {
    double divisor = (double) agentCount * Aggregate.LOCAL_COST_SCALE;
    double mean = localCost / divisor;
    double unfairness = Math.sqrt(Math.max(0, squaredLocalCost / divisor - mean * mean));
    return weighLocalTerms(unfairness, mean);
  }

  /** Like {@link #computeLocalTerms}, given the unfairness and the mean local cost. */
  public double weighLocalTerms(double unfairness, double mean) {
    return (alpha * unfairness + beta * mean) / Math.max(1 - alpha - beta, MIN_GLOBAL_WEIGHT);
  }

  /** Returns the weighted sum in fixed point; {@code scale} is that of {@code globalCost}. */
  BigInteger computeExact(BigInteger globalCost, double scale, long[] aggregate) {
    BigInteger one = BigInteger.valueOf(ExactMath.FIXED_POINT_SCALE);
    BigInteger divisor = BigInteger.valueOf(agentCount * Aggregate.LOCAL_COST_SCALE);
    BigInteger sum = BigInteger.valueOf(Aggregate.getLocalCost(aggregate));
    BigInteger variance =
        Aggregate.getExactSquaredLocalCost(aggregate)
            .multiply(divisor)
            .subtract(sum.pow(2))
            .max(BigInteger.ZERO);
    return computeTerm(Math.max(0, 1 - alpha - beta), globalCost.multiply(one), scale)
        .add(computeTerm(alpha, variance.multiply(one.pow(2)).sqrt(), divisor.doubleValue()))
        .add(computeTerm(beta, sum.multiply(one), divisor.doubleValue()));
  }

  /** Converts the doubles exactly, because their shortest decimal form depends on the JDK. */
  private static BigInteger computeTerm(double weight, BigInteger numerator, double denominator) {
    return new BigDecimal(numerator)
        .multiply(new BigDecimal(weight))
        .divide(new BigDecimal(denominator), 0, RoundingMode.HALF_EVEN)
        .toBigInteger();
  }
}
