package org.treeplan.core.optimize;

/**
 * What the root adds to the {@link Signal} for one zone. The vectors belong to the limits above the
 * zone. Each has one value per slot, or is empty if all are 0.
 *
 * @param prices without those of {@code curvature}
 * @param poolMoverCount the movers that an opened sum should have, if the zone has that many
 */
public record ZoneSignal(
    float[] prices, int[] boundWeights, ChoiceRule rule, int poolMoverCount, Curvature curvature) {
  public static final ZoneSignal NONE = createUnpriced(ChoiceRule.NONE, 0);

  /** Returns the signal of a zone whose limits have no prices. */
  public static ZoneSignal createUnpriced(ChoiceRule rule, int poolMoverCount) {
    return new ZoneSignal(new float[0], new int[0], rule, poolMoverCount, Curvature.NONE);
  }

  /** Returns whether this applies to a signal of {@code slotCount} slots. */
  public boolean hasSlotCount(int slotCount) {
    return (prices.length == 0 || prices.length == slotCount)
        && (curvature.prices().length == 0 || curvature.prices().length == slotCount)
        && (boundWeights.length == 0 || boundWeights.length == slotCount);
  }

  /** Returns the weights of this zone's members: those of {@code signal} plus the zone's own. */
  public int[] addBoundWeights(Signal signal) {
    int[] weights = signal.boundWeights().clone();
    for (int slot = 0; slot < boundWeights.length; slot++) {
      weights[slot] += boundWeights[slot];
    }
    return weights;
  }
}
