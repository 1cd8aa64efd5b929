package org.treeplan.node.plans;

import java.util.function.IntPredicate;
import org.treeplan.node.series.Timeline;

/**
 * The rows of one power series, before they are aligned to slots.
 *
 * @param hasValue false for a row with a blank or a placeholder, which {@code wattsReader} refuses
 */
record PowerRows(Timeline timeline, IntPredicate hasValue, Timeline.ValueReader wattsReader) {
  PlanSeries toPlan(FollowedPlan followed) {
    return PlanSeries.create(followed, timeline, hasValue, wattsReader);
  }
}
