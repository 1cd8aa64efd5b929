package org.treeplan.node.hostapi;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonRawValue;
import java.time.Duration;
import java.time.OffsetDateTime;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.treeplan.core.calendar.DeliveryDay;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.node.plans.Payloads;
import org.treeplan.node.plans.PlanCurve;
import org.treeplan.node.plans.StepSeries;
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
    List<Number> values,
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
                    describePlan(submission, index, index == plans.getDefaultIndex(), day, true))
            .toList());
  }

  /** Returns all plans, with one value per slot. */
  static List<PlanView> listSlotMeans(Submission submission, DeliveryDay day) {
    PlanSet plans = submission.plans();
    return IntStream.range(0, plans.getPlanCount())
        .mapToObj(
            index -> describePlan(submission, index, index == plans.getDefaultIndex(), day, false))
        .toList();
  }

  private static PlanView describePlan(
      Submission submission, int index, boolean isDefault, DeliveryDay day, boolean keepsSteps) {
    PlanSet plans = submission.plans();
    Submission.Annotation annotation = submission.getAnnotation(index);
    PlanCurve curve = submission.getCurve(index, day.slotSeconds());
    int stepSeconds = keepsSteps ? curve.computeStepSeconds(day.slotSeconds()) : day.slotSeconds();
    StepSeries power =
        keepsSteps ? curve.power() : StepSeries.ofSlots(plans.getWatts(index), stepSeconds);
    return new PlanView(
        annotation.id().orElse(null),
        (double) plans.getLocalCost(index) / Aggregate.LOCAL_COST_SCALE,
        isDefault,
        OffsetDateTime.ofInstant(day.getStart(), day.timeZone()),
        formatDuration(day, plans.getSlotCount()),
        "W",
        IntStream.range(0, curve.getEndSecond() / stepSeconds)
            .mapToObj(
                step ->
                    Objects.requireNonNull(Payloads.toNumber(power.getValue(step * stepSeconds))))
            .toList(),
        Payloads.formatPayload(annotation.payload(), curve, stepSeconds).orElse(null));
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
