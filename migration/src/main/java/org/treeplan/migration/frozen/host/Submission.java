package org.treeplan.migration.frozen.host;

import java.util.List;
import java.util.Optional;
import org.treeplan.core.plan.PlanSet;

/**
 * A plan set as its owner has sent it.
 *
 * @param annotations one per plan, or empty if the input format has none
 * @param filledSlotCount the first slots, which a plan of the request has omitted
 * @param startsInCurrentStep whether each plan of the request starts with a step that has partly
 *     elapsed, so that it cannot omit the elapsed slots. It is not stored
 */
public record Submission(
    PlanSet plans, List<Annotation> annotations, int filledSlotCount, boolean startsInCurrentStep) {
  public Submission(PlanSet plans, List<Annotation> annotations) {
    this(plans, annotations, 0, false);
  }

  /**
   * Client data that is returned with the selected plan.
   *
   * @param payload JSON text
   */
  public record Annotation(Optional<String> id, Optional<String> payload) {
    public static final Annotation NONE = new Annotation(Optional.empty(), Optional.empty());
  }

  public Annotation getAnnotation(int planIndex) {
    return annotations.isEmpty() ? Annotation.NONE : annotations.get(planIndex);
  }

  public Setpoints parseSetpoints(int planIndex, int daySlotCount) {
    return Setpoints.parsePayload(
        getAnnotation(planIndex).payload(), daySlotCount, plans.getSlotCount());
  }
}
