package org.treeplan.migration.frozen.run;

/**
 * An opened sum of joins.
 *
 * @param delta an {@link Aggregate}: the joiners' plans minus their standard profiles
 * @param tokens indexed by roster index
 */
public record JoinBatch(long[] delta, TokenUpdate tokens) {}
