package org.treeplan.protocol.member;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.treeplan.core.plan.PlanSet;

/**
 * An agent's latest plan set.
 *
 * @param eligibleIndexes the candidates that the home can still follow, ascending and not empty.
 *     They need not include the default plan
 * @param isOptedOut whether the household has opted out, which leaves one eligible candidate
 */
public record Candidates(PlanSet plans, int[] eligibleIndexes, boolean isOptedOut) {
  /** Returns {@code plans} with every candidate eligible. */
  public static Candidates of(PlanSet plans) {
    return new Candidates(plans, IntStream.range(0, plans.getPlanCount()).toArray(), false);
  }

  public boolean hasSameContent(Candidates other) {
    return isOptedOut == other.isOptedOut
        && Arrays.equals(eligibleIndexes, other.eligibleIndexes)
        && plans.hasSameContent(other.plans);
  }
}
