package org.treeplan.protocol.member;

import java.util.Optional;
import org.treeplan.core.optimize.PlanChooser;

/**
 * Bounds the amount by which a total overstates a member's weighted load. The exact amount would be
 * an equation for an unopened offset, so the bound has few possible values.
 */
final class EstimateSlack {
  /** Every estimate has this slack per unit of weight, so a smaller error does not show. */
  private static final long MIN_WATTS = 1000;

  private static final int STEP_FACTOR = 4;

  private EstimateSlack() {}

  /**
   * Returns the slack between the counted load and the latest candidate {@code planIndex}, in
   * {@link PlanChooser#REGRET_UNIT}. It omits a standard profile, which the coordinator adds.
   *
   * @param weights of the slots that are not frozen
   */
  static long computeSlack(MemberPlans plans, int planIndex, int[] weights) {
    LoadedPlans latest = plans.getLatest();
    Optional<LoadedPlans> anchor = plans.findAnchor();
    Shift shift = plans.getShift();
    boolean isExact = anchor.isPresent();
    if (isExact
        && anchor.get().digest() == latest.digest()
        && shift.set().digest() == latest.digest()
        && shift.index() == planIndex) {
      return 0;
    }
    long excess = 0;
    long weightSum = 0;
    for (int index = 0; index < weights.length; index++) {
      int slot = latest.frozenSlotCount() + index;
      long errorWatts =
          (anchor.isPresent() ? (long) anchor.get().getReferenceWatts(slot) : 0)
              + shift.getWatts(slot)
              - latest.plans().getWatts(planIndex)[slot];
      isExact &= errorWatts == 0;
      excess += errorWatts * weights[index];
      weightSum += Math.abs((long) weights[index]);
    }
    if (isExact || weightSum == 0) {
      return 0;
    }
    long slackWatts = MIN_WATTS;
    while (slackWatts <= excess / weightSum) {
      slackWatts *= STEP_FACTOR;
    }
    return slackWatts * PlanChooser.toRegretUnits(weightSum);
  }
}
