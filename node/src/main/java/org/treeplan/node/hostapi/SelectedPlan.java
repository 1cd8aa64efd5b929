package org.treeplan.node.hostapi;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonRawValue;
import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.node.plans.Payloads;
import org.treeplan.node.plans.PlanCurve;
import org.treeplan.node.plans.PlanStore;
import org.treeplan.node.plans.PlanVersion;
import org.treeplan.node.plans.Submission;
import org.treeplan.protocol.member.Selection;
import org.treeplan.protocol.run.RunRequest;

/** One plan of an agent, in the shape in which plans are submitted. */
public record SelectedPlan(
    boolean hasNewerPlans,
    @Nullable Integer planIndex,
    @Nullable String id,
    @Nullable Double cost,
    @JsonProperty("default") @Nullable Boolean isDefault,
    OffsetDateTime start,
    Duration duration,
    int slotSeconds,
    String unit,
    int[] values,
    @JsonRawValue @Nullable String payload) {
  /** Describes what a round counts. Values that are none of the agent's plans have no index. */
  static SelectedPlan describe(Selection selection, PlanStore store, RunRequest request) {
    boolean isPlan = selection.kind() == Selection.Kind.PLAN;
    int index = isPlan ? selection.planIndex() : -1;
    int slotSeconds = request.slotSeconds();
    Optional<PlanSet> plans = selection.plans().filter(unused -> isPlan);
    Optional<PlanVersion> version =
        plans.flatMap(set -> store.findVersion(selection.agent(), request.date(), set));
    return create(
        selection
            .plans()
            .filter(set -> store.hasNewerPlans(selection.agent(), request.date(), set))
            .isPresent(),
        version,
        index,
        OffsetDateTime.ofInstant(
            Instant.ofEpochMilli(request.dayStartMillis()), ZoneId.of(request.timeZone())),
        slotSeconds,
        isPlan ? selection.watts() : selection.countedWatts(),
        version.map(stored -> stored.getCurve(index, slotSeconds)).orElse(PlanCurve.EMPTY));
  }

  /** Describes the plan to follow, with the values of {@code curve}. */
  static SelectedPlan describe(DayPlan plan, PlanCurve curve, PlanStore store) {
    return create(
        store.hasNewerPlans(
            plan.agent(), plan.getDay().date().toString(), plan.getVersion().getPlans()),
        Optional.of(plan.getVersion()),
        plan.planIndex(),
        plan.getStart(),
        plan.getSlotSeconds(),
        curve.power().computeSlotMeans(plan.getSlotSeconds()),
        curve);
  }

  private static SelectedPlan create(
      boolean hasNewerPlans,
      Optional<PlanVersion> version,
      int index,
      OffsetDateTime start,
      int slotSeconds,
      int[] watts,
      PlanCurve curve) {
    int submittedIndex = version.map(stored -> stored.toSubmittedIndex(index)).orElse(index);
    Optional<Submission> submission =
        version.filter(stored -> !stored.isRestored()).map(PlanVersion::getSubmitted);
    Submission.Annotation annotation =
        version
            .map(stored -> stored.getSubmitted().getAnnotation(index))
            .orElse(Submission.Annotation.NONE);
    Optional<PlanSet> plans = submission.map(Submission::plans);
    return new SelectedPlan(
        hasNewerPlans,
        submittedIndex >= 0 ? submittedIndex : null,
        annotation.id().orElse(null),
        plans
            .map(set -> (double) set.getLocalCost(index) / Aggregate.LOCAL_COST_SCALE)
            .orElse(null),
        plans.map(set -> set.getDefaultIndex() == index).orElse(null),
        start,
        Duration.ofSeconds((long) slotSeconds * watts.length),
        slotSeconds,
        "W",
        watts,
        Payloads.formatPayload(annotation.payload(), curve, slotSeconds).orElse(null));
  }
}
