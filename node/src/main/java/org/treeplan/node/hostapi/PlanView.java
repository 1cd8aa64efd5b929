package org.treeplan.node.hostapi;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonRawValue;
import java.time.Duration;
import java.time.OffsetDateTime;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.treeplan.core.calendar.DeliveryDay;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.node.plans.Submission;

/** One stored plan, in the shape in which it can be submitted again. */
@JsonInclude(JsonInclude.Include.NON_NULL)
record PlanView(
    @Nullable String id,
    double cost,
    @JsonProperty("default") boolean isDefault,
    OffsetDateTime start,
    String duration,
    String unit,
    int[] values,
    @JsonRawValue @Nullable String payload) {
  /** The body of {@code GET /v1/agents/{agent}/plans/{date}}. */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  record Listing(@Nullable Double beta, List<PlanView> plans) {}

  static Listing listPlans(Submission submission, DeliveryDay day) {
    PlanSet plans = submission.plans();
    return new Listing(
        plans.getBeta().orElse(null),
        IntStream.range(0, plans.getPlanCount())
            .mapToObj(
                index ->
                    new PlanView(
                        submission.getAnnotation(index).id().orElse(null),
                        (double) plans.getLocalCost(index) / Aggregate.LOCAL_COST_SCALE,
                        index == plans.getDefaultIndex(),
                        OffsetDateTime.ofInstant(day.getStart(), day.timeZone()),
                        formatDuration(day, plans.getSlotCount()),
                        "W",
                        plans.getWatts(index),
                        submission.getAnnotation(index).payload().orElse(null)))
            .toList());
  }

  /** A submission cannot have {@code PT24H} on a day with a transition. */
  private static String formatDuration(DeliveryDay day, int slotCount) {
    Duration slot = Duration.ofSeconds(day.slotSeconds());
    Duration duration = slot.multipliedBy(slotCount);
    return duration.equals(Duration.ofDays(1)) && slotCount > day.getSlotCount()
        ? "P1D" + slot.multipliedBy(slotCount - day.getSlotCount()).toString().substring(1)
        : duration.toString();
  }
}
