package org.treeplan.node.plans;

import java.util.List;
import java.util.Optional;
import org.treeplan.core.plan.PlanSet;

/**
 * A plan set with the annotations that its owner attached.
 *
 * @param annotations one per plan, or empty if the input format has none
 * @param reservedAfterMillis only runs that open after this time use the plans; 0 for every run
 * @param optOut present if the owner has withdrawn all plans but the default
 */
public record Submission(
    PlanSet plans,
    List<Annotation> annotations,
    long reservedAfterMillis,
    Optional<OptOut> optOut) {
  /**
   * The plans that ending an opt-out restores.
   *
   * @param isPersistent whether the opt-out also applies to the date's later submissions
   */
  public record OptOut(Submission original, boolean isPersistent) {}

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

  public Submission(PlanSet plans, List<Annotation> annotations, long reservedAfterMillis) {
    this(plans, annotations, reservedAfterMillis, Optional.empty());
  }

  public Submission withReservation(long afterMillis) {
    return new Submission(plans, annotations, afterMillis, optOut);
  }

  /** Returns the default plan alone, for every run. */
  public Submission withOptOut(boolean isPersistent) {
    int index = plans.getDefaultIndex();
    return new Submission(
        plans.selectPlans(new int[] {index}, 0),
        List.of(getAnnotation(index)),
        0,
        Optional.of(new OptOut(withoutOptOut().withReservation(0), isPersistent)));
  }

  public Submission withoutOptOut() {
    return optOut.map(OptOut::original).orElse(this);
  }

  /** Returns whether {@code other} differs at most in its reservation. */
  boolean hasContentOf(Submission other) {
    return withoutOptOut().hasPlans(other.withoutOptOut().plans)
        && withoutOptOut().annotations.equals(other.withoutOptOut().annotations)
        && optOut.map(OptOut::isPersistent).equals(other.optOut.map(OptOut::isPersistent));
  }

  public Annotation getAnnotation(int planIndex) {
    return annotations.isEmpty() ? Annotation.NONE : annotations.get(planIndex);
  }

  /** Returns whether {@code other} has the same values, local costs, beta and default plan. */
  public boolean hasPlans(PlanSet other) {
    return plans.hasSameContent(other);
  }
}
