package org.treeplan.node.hostapi;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.io.IOException;
import java.time.Instant;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.treeplan.core.calendar.DeliveryDay;
import org.treeplan.core.optimize.RecommendationChooser;
import org.treeplan.core.plan.Burden;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.node.config.AgentConfig;
import org.treeplan.node.hostapi.InstructionReader.InstructionView;
import org.treeplan.node.hostapi.InstructionReader.Resolved;
import org.treeplan.node.plans.FollowedPlan;
import org.treeplan.node.plans.PlanStore;
import org.treeplan.node.plans.PlanVersion;
import org.treeplan.node.plans.StepSeries;
import org.treeplan.node.plans.VersionTerms;
import org.treeplan.protocol.host.KnownRound;
import org.treeplan.protocol.member.Candidates;
import org.treeplan.protocol.member.Selection;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.runtime.RefusedException;

/** Describes an agent's days for the household's page, from the host's own disk. */
final class DayViews {
  /**
   * An instruction with its alternatives and its reasons.
   *
   * @param plans includes those that an opt-out has withdrawn; empty if the host has lost them
   * @param chosenIndex the instruction's index in {@code plans}
   * @param previousValues the instruction's values before the amendment in force, if there is one
   * @param lastChange the latest amendment that gave the agent another plan, if there is one
   * @param defaultValues the default plan with the previous day's carry-over
   * @param movedEarlier see {@link #hasMovedEarlier}
   * @param movedNight see {@link #hasMovedNight}
   * @param slots the instruction's own slots, also where the next day's replace them
   * @param initialPrices like {@code prices}, for round 0
   * @param prices see {@link RecommendationChooser#computeRelativePrices}; empty if unknown
   */
  record Day(
      InstructionView instruction,
      boolean optedOut,
      List<PlanView> plans,
      @Nullable Integer chosenIndex,
      int @Nullable [] previousValues,
      @Nullable Change lastChange,
      int @Nullable [] defaultValues,
      boolean movedEarlier,
      boolean movedNight,
      List<Slot> slots,
      @Nullable Instant cutoff,
      @Nullable String cost,
      double[] initialPrices,
      double[] prices) {}

  record Change(Instant changedAt, int[] previousValues) {}

  /**
   * {@code burden} is null if the host has lost the plans, or if submitted ones {@code
   * movedEarlier}.
   */
  record Summary(
      String date,
      String source,
      @JsonProperty("final") boolean isFinal,
      boolean optedOut,
      @Nullable Integer planIndex,
      @Nullable String id,
      @JsonProperty("default") @Nullable Boolean isDefault,
      boolean movedEarlier,
      @Nullable Double burden) {}

  record Listing(List<Summary> days) {}

  private final InstructionReader instructions;
  private final HomeSchedule schedule;
  private final PlanStore store;

  DayViews(InstructionReader instructions, HomeSchedule schedule) {
    this.instructions = instructions;
    this.schedule = schedule;
    store = schedule.store();
  }

  Day describeDay(AgentConfig agent, String date) {
    Resolved resolved = instructions.requireInstruction(agent, date);
    DayPlan plan = resolved.plan();
    Optional<PlanVersion> version = findSubmission(plan);
    Optional<RunRequest> request = plan.round().map(KnownRound::request);
    return new Day(
        resolved.view(),
        isOptedOut(plan),
        version
            .map(stored -> PlanView.listSlotMeans(stored.getSubmitted(), plan.getDay()))
            .orElse(List.of()),
        version.map(unused -> plan.planIndex()).orElse(null),
        plan.round().flatMap(round -> findPreviousValues(agent, plan, round)).orElse(null),
        findLastChange(agent, plan).orElse(null),
        version.map(stored -> computeDefaultValues(stored, plan.getSlotSeconds())).orElse(null),
        hasMovedEarlier(agent, plan),
        hasMovedNight(agent, plan.getDay()),
        plan.streamSlots(instructions.listHeatPumpNames(agent)).toList(),
        request.map(RunRequest::cutoffMillis).map(Instant::ofEpochMilli).orElse(null),
        request.map(known -> known.search().objective().name()).orElse(null),
        computePrices(plan.round(), KnownRound::initialTotalWatts),
        computePrices(plan.round(), KnownRound::totalWatts));
  }

  /** A revision's default plan repeats the elapsed time, in which a load may have been moved. */
  private boolean hasMovedEarlier(AgentConfig agent, DayPlan plan) {
    return plan.planIndex() == plan.getVersion().getPlans().getDefaultIndex()
        && findSubmission(plan).isPresent()
        && schedule.getServedPlan(agent, plan.getDay()).hasMoved();
  }

  /**
   * The default plan of {@code day} includes the previous date's night, wherever that has been
   * moved.
   */
  private boolean hasMovedNight(AgentConfig agent, DeliveryDay day) {
    return schedule
        .findPreviousPlan(agent, day)
        .filter(previous -> !previous.getVersion().isImported())
        .filter(
            previous ->
                previous
                    .curve()
                    .findPowerDifference(
                        previous.getDefaultCurve(),
                        FollowedPlan.getDaySeconds(previous.getDay()),
                        previous.curve().getEndSecond())
                    .isPresent())
        .isPresent();
  }

  private static Optional<PlanVersion> findSubmission(DayPlan plan) {
    return Optional.of(plan.getVersion()).filter(version -> !version.isRestored());
  }

  /** A damaged version has lost its opt-out, of which the store has a second copy. */
  private boolean isOptedOut(DayPlan plan) {
    return plan.getVersion().isOptedOut()
        || store.hasPersistentOptOut(plan.agent(), plan.getDay().date().toString());
  }

  /** Skips the amendments that kept the agent's plan. Empty if no round counts the instruction. */
  private Optional<Change> findLastChange(AgentConfig agent, DayPlan plan) {
    int[] watts = plan.computeWatts();
    Optional<KnownRound> round = plan.round().filter(unused -> !plan.instruction().isWaiting());
    for (; round.isPresent(); round = findBase(round.get())) {
      int[] previous = findPreviousValues(agent, plan, round.get()).orElse(watts);
      if (!Arrays.equals(previous, watts)) {
        long changedMillis = round.get().confirmation().timeMillis();
        return Optional.of(new Change(Instant.ofEpochMilli(changedMillis), previous));
      }
    }
    return Optional.empty();
  }

  /**
   * Returns the instruction with the candidate of the result that {@code amendment} replaces. Empty
   * if that result counts earlier plans, since the host has not kept their instruction.
   */
  private Optional<int[]> findPreviousValues(
      AgentConfig agent, DayPlan plan, KnownRound amendment) {
    PlanSet plans = plan.getVersion().getPlans();
    return findBase(amendment)
        .map(base -> schedule.applyRound(agent, Optional.of(base), Candidates.of(plans)))
        .filter(previous -> !previous.isWaiting() || previous.countedAs() != Selection.Kind.PLAN)
        .map(
            previous -> {
              int[] candidate = plans.getWatts(previous.plan().planIndex());
              int[] values = plan.computeWatts();
              int end = Math.min(values.length, candidate.length);
              for (int slot = amendment.request().getFrozenSlotCount(); slot < end; slot++) {
                values[slot] += candidate[slot] - plans.getWatts(plan.planIndex())[slot];
              }
              return values;
            });
  }

  private Optional<KnownRound> findBase(KnownRound amendment) {
    return amendment
        .request()
        .findBase()
        .flatMap(base -> schedule.rounds().getRounds(amendment.request().date()).findRound(base));
  }

  /** Returns what the home would have drawn without any run. */
  static int[] computeDefaultValues(PlanVersion version, int slotSeconds) {
    StepSeries power =
        version
            .withTerms(terms -> terms.withSource(terms.source(), VersionTerms.Continuation.NONE))
            .getCurve(version.getPlans().getDefaultIndex(), slotSeconds)
            .power();
    return power
        .addScaled(version.getSubmitted().getDefaultOffsets().sumLoads(), 1)
        .crop(0, power.getEndSecond())
        .computeSlotMeans(slotSeconds);
  }

  private static double[] computePrices(
      Optional<KnownRound> round, Function<KnownRound, long[]> getTotalWatts) {
    return round
        .filter(known -> getTotalWatts.apply(known).length == known.request().getSlotCount())
        .map(
            known ->
                RecommendationChooser.computeRelativePrices(
                    known.request().search().objective(), getTotalWatts.apply(known)))
        .orElse(new double[0]);
  }

  /** Synchronized to bound memory: it loads every stored date in turn. */
  synchronized Listing listDays(AgentConfig agent) {
    return new Listing(
        store.listDates().stream().flatMap(date -> findSummary(agent, date).stream()).toList());
  }

  /** Empty also if a file cannot be read, so that one past day does not fail the whole page. */
  private Optional<Summary> findSummary(AgentConfig agent, String date) {
    try {
      return store.scanDates(
          List.of(date, LocalDate.parse(date).minusDays(1).toString()),
          () ->
              instructions
                  .resolveInstruction(agent, date)
                  .map(resolved -> summarizeDay(agent, resolved, date)));
    } catch (RefusedException e) {
      if (!(e.getCause() instanceof IOException)) {
        throw e;
      }
      return Optional.empty();
    }
  }

  private Summary summarizeDay(AgentConfig agent, Resolved resolved, String date) {
    InstructionView view = resolved.view();
    DayPlan plan = resolved.plan();
    boolean movedEarlier = hasMovedEarlier(agent, plan);
    return new Summary(
        date,
        view.source(),
        view.isFinal(),
        isOptedOut(plan),
        view.plan().planIndex(),
        view.plan().id(),
        view.plan().isDefault(),
        movedEarlier,
        findSubmission(plan).flatMap(stored -> findBurden(plan, movedEarlier)).orElse(null));
  }

  /** Generated plans have equal costs, so any change from their recorded default counts as 1. */
  private static Optional<Double> findBurden(DayPlan plan, boolean movedEarlier) {
    PlanVersion version = plan.getVersion();
    if (movedEarlier) {
      return Optional.of(1.0).filter(unused -> version.isGenerated());
    }
    return Optional.of(Burden.computeBurden(version.getPlans(), plan.planIndex()));
  }
}
