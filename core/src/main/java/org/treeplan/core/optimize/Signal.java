package org.treeplan.core.optimize;

/**
 * What the root sends to every collector in one iteration.
 *
 * @param total the working total, in the {@link org.treeplan.core.plan.Aggregate} layout
 * @param multiplier watts per slot that are added to the total before the surrogate is evaluated
 */
public record Signal(
    long[] total, float[] multiplier, double smoothing, double damping, double meanSize) {}
