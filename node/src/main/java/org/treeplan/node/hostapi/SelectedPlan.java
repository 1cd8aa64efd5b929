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
import org.treeplan.node.plans.PlanStore;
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
  static SelectedPlan describe(Selection selection, PlanStore store, RunRequest request) {
    return describe(
        selection,
        store,
        request.date(),
        OffsetDateTime.ofInstant(
            Instant.ofEpochMilli(request.dayStartMillis()), ZoneId.of(request.timeZone())),
        request.slotSeconds());
  }

  static SelectedPlan describe(
      Selection selection, PlanStore store, String date, OffsetDateTime start, int slotSeconds) {
    int index = selection.planIndex();
    Optional<PlanSet> plans = selection.plans().filter(unused -> index >= 0);
    Submission.Annotation annotation =
        plans
            .flatMap(set -> store.findSubmission(selection.agent(), date, set))
            .map(submission -> submission.getAnnotation(index))
            .orElse(Submission.Annotation.NONE);
    return new SelectedPlan(
        plans.filter(set -> store.hasNewerPlans(selection.agent(), date, set)).isPresent(),
        index >= 0 ? index : null,
        annotation.id().orElse(null),
        plans
            .map(set -> (double) set.getLocalCost(index) / Aggregate.LOCAL_COST_SCALE)
            .orElse(null),
        plans.map(set -> set.getDefaultIndex() == index).orElse(null),
        start,
        Duration.ofSeconds((long) slotSeconds * selection.watts().length),
        slotSeconds,
        "W",
        selection.watts(),
        annotation.payload().orElse(null));
  }
}
