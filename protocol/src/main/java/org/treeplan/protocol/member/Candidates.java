package org.treeplan.protocol.member;

import java.util.Arrays;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import org.treeplan.core.plan.PlanSet;

/**
 * An agent's latest plan set.
 *
 * @param eligibleIndexes the candidates that the home can still follow, ascending and not empty.
 *     They need not include the default plan
 * @param isOptedOut whether the household has opted out, which leaves one eligible candidate
 * @param preferredIndex if present, prices do not move the home away from its counted plan while it
 *     waits, and it follows this candidate unless another is clearly nearer
 */
public record Candidates(
    PlanSet plans, int[] eligibleIndexes, boolean isOptedOut, OptionalInt preferredIndex) {
  public Candidates(PlanSet plans, int[] eligibleIndexes, boolean isOptedOut) {
    this(plans, eligibleIndexes, isOptedOut, OptionalInt.empty());
  }

  /** Returns {@code plans} with every candidate eligible. */
  public static Candidates of(PlanSet plans) {
    return new Candidates(plans, IntStream.range(0, plans.getPlanCount()).toArray(), false);
  }

  public boolean hasSameContent(Candidates other) {
    return isOptedOut == other.isOptedOut
        && preferredIndex.equals(other.preferredIndex)
        && Arrays.equals(eligibleIndexes, other.eligibleIndexes)
        && plans.hasSameContent(other.plans);
  }
}
