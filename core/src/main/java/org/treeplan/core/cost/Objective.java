package org.treeplan.core.cost;

import java.math.BigInteger;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.core.plan.PlanSet;

/** What a run minimizes: a named global cost, then the sum of local costs. */
public record Objective(String name) {
  private static final Map<String, CostFunction> COST_FUNCTIONS =
      new TreeMap<>(Map.of("peak", new PeakCost(), "variance", new VarianceCost()));

  public Objective {
    if (!COST_FUNCTIONS.containsKey(name)) {
      throw new IllegalArgumentException(
          "cost is \"" + name + "\", expected one of " + COST_FUNCTIONS.keySet());
    }
  }

  public static Objective of(String name) {
    return new Objective(name);
  }

  public CostFunction getCostFunction() {
    return Objects.requireNonNull(COST_FUNCTIONS.get(name));
  }

  /** Returns the exact cost of a total in the {@link Aggregate} layout. */
  public Cost computeCost(long[] aggregate) {
    return new Cost(
        List.of(
            getCostFunction().computeExact(Aggregate.getWatts(aggregate)),
            BigInteger.valueOf(Aggregate.getLocalCost(aggregate))));
  }

  /** Throws {@link IllegalArgumentException} unless this applies to {@code slotCount} slots. */
  public void validate(int slotCount) {
    if (slotCount < 1 || slotCount > PlanSet.MAX_SLOT_COUNT) {
      throw new IllegalArgumentException(
          "slot count is " + slotCount + ", expected 1 to " + PlanSet.MAX_SLOT_COUNT);
    }
  }
}
