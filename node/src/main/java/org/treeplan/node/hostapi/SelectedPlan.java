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
import org.treeplan.node.plans.PlanVersion;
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
  static SelectedPlan describe(
      Selection resolved, PlanStore store, RunRequest request, long openedAtMillis) {
    Selection selection =
        resolved.kind() == Selection.Kind.PLAN
            ? resolved
            : new Selection(
                resolved.agent(), resolved.kind(), -1, resolved.countedWatts(), Optional.empty());
    Optional<PlanVersion> version =
        selection
            .plans()
            .flatMap(
                set -> store.findVersion(selection.agent(), request.date(), set, openedAtMillis));
    return create(
        selection,
        version,
        hasNewerPlans(resolved, store, request.date()),
        getStart(request),
        request.slotSeconds(),
        selection.watts(),
        version.flatMap(stored -> stored.getAnnotation(selection.planIndex()).payload()));
  }

  /** Describes the plan to follow. */
  static SelectedPlan describe(DayPlan plan, PlanStore store) {
    Selection selection = plan.instruction().plan();
    return create(
        selection,
        plan.version(),
        plan.hasUnstoredCarryOver()
            || hasNewerPlans(selection, store, plan.day().date().toString()),
        plan.getStart(),
        plan.getSlotSeconds(),
        plan.watts(),
        plan.setpoints().payload());
  }

  static OffsetDateTime getStart(RunRequest request) {
    return OffsetDateTime.ofInstant(
        Instant.ofEpochMilli(request.dayStartMillis()), ZoneId.of(request.timeZone()));
  }

  private static boolean hasNewerPlans(Selection selection, PlanStore store, String date) {
    return selection
        .plans()
        .filter(set -> store.hasNewerPlans(selection.agent(), date, set))
        .isPresent();
  }

  private static SelectedPlan create(
      Selection selection,
      Optional<PlanVersion> version,
      boolean hasNewerPlans,
      OffsetDateTime start,
      int slotSeconds,
      int[] watts,
      Optional<String> payload) {
    int index = selection.planIndex();
    Optional<PlanSet> plans = selection.plans();
    return new SelectedPlan(
        hasNewerPlans,
        index >= 0 ? index : null,
        version.flatMap(stored -> stored.getAnnotation(index).id()).orElse(null),
        plans
            .map(set -> (double) set.getLocalCost(index) / Aggregate.LOCAL_COST_SCALE)
            .orElse(null),
        plans.map(set -> set.getDefaultIndex() == index).orElse(null),
        start,
        Duration.ofSeconds((long) slotSeconds * watts.length),
        slotSeconds,
        "W",
        watts,
        payload.orElse(null));
  }
}
