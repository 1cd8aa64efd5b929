package org.treeplan.node.plans;

import java.util.List;
import java.util.Optional;
import org.treeplan.core.plan.PlanSet;

/**
 * A plan set with the annotations that its owner attached.
 *
 * @param annotations one per plan, or empty if the input format has none
 * @param reservedAfterMillis only runs that open after this time use the plans; 0 for every run
 */
public record Submission(PlanSet plans, List<Annotation> annotations, long reservedAfterMillis) {
  /**
   * Client data that is returned with the selected plan.
   *
   * @param payload JSON text
   */
  public record Annotation(Optional<String> id, Optional<String> payload) {
    public static final Annotation NONE = new Annotation(Optional.empty(), Optional.empty());
  }

  public Submission(PlanSet plans, List<Annotation> annotations) {
    this(plans, annotations, 0);
  }

  public Submission withReservation(long afterMillis) {
    return new Submission(plans, annotations, afterMillis);
  }

  /** Returns the default plan alone, for every run. */
  public Submission withoutAlternatives() {
    int index = plans.getDefaultIndex();
    return new Submission(
        new PlanSet(
            new int[][] {plans.getWatts(index)},
            new long[] {plans.getLocalCost(index)},
            0,
            plans.getBeta()),
        List.of(getAnnotation(index)));
  }

  public Annotation getAnnotation(int planIndex) {
    return annotations.isEmpty() ? Annotation.NONE : annotations.get(planIndex);
  }

  /** Returns whether {@code other} has the same values, local costs, beta and default plan. */
  public boolean hasPlans(PlanSet other) {
    return plans.equalsFrom(other, 0);
  }
}
