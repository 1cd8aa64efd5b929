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
import org.treeplan.node.plans.PlanStore;
import org.treeplan.node.plans.PlanVersion;
import org.treeplan.protocol.host.InstructionFinder;
import org.treeplan.protocol.host.KnownRound;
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
      List<Slot> slots,
      @Nullable Instant cutoff,
      @Nullable String cost,
      double[] initialPrices,
      double[] prices) {}

  record Change(Instant changedAt, int[] previousValues) {}

  /** {@code burden} is null if the host has lost the plans. */
  record Summary(
      String date,
      String source,
      @JsonProperty("final") boolean isFinal,
      boolean optedOut,
      @Nullable Integer planIndex,
      @Nullable String id,
      @JsonProperty("default") @Nullable Boolean isDefault,
      @Nullable Double burden) {}

  record Listing(List<Summary> days) {}

  private final InstructionReader instructions;
  private final PlanStore store;

  DayViews(InstructionReader instructions, PlanStore store) {
    this.instructions = instructions;
    this.store = store;
  }

  Day describeDay(AgentConfig agent, String date) {
    Resolved resolved = instructions.requireInstruction(agent, date);
    Optional<PlanVersion> version = resolved.version();
    DeliveryDay day = instructions.parseDay(date);
    Optional<RunRequest> request = resolved.round().map(KnownRound::request);
    return new Day(
        resolved.view(),
        isOptedOut(resolved, date),
        version
            .map(stored -> PlanView.listPlans(stored.getSubmitted(), day).plans())
            .orElse(List.of()),
        version
            .map(stored -> stored.toSubmittedIndex(resolved.selection().planIndex()))
            .orElse(null),
        resolved
            .findPrevious()
            .map(previous -> computePreviousValues(resolved, previous.watts()))
            .orElse(null),
        findLastChange(resolved).orElse(null),
        version.map(DayViews::computeDefaultValues).orElse(null),
        resolved.dayPlan().streamSlots().toList(),
        request.map(RunRequest::cutoffMillis).map(Instant::ofEpochMilli).orElse(null),
        request.map(known -> known.search().objective().name()).orElse(null),
        computePrices(resolved.round(), KnownRound::initialTotalWatts),
        computePrices(resolved.round(), KnownRound::totalWatts));
  }

  /** An earlier version stands in for a damaged one, and lacks its opt-out. */
  private boolean isOptedOut(Resolved resolved, String date) {
    return resolved
        .version()
        .filter(
            version -> version.isOptedOut() || store.isOptedOut(resolved.selection().agent(), date))
        .isPresent();
  }

  /** Skips the amendments that kept the agent's plan. Empty if no round counts the instruction. */
  private static Optional<Change> findLastChange(Resolved resolved) {
    InstructionFinder finder = resolved.finder();
    int[] watts = resolved.selection().watts();
    Optional<KnownRound> round =
        resolved.round().filter(unused -> resolved.view().source().equals("selection"));
    while (round.isPresent()) {
      RunRequest request = round.get().request();
      int[] previousWatts =
          finder.findAmendedInstruction(request).map(before -> before.plan().watts()).orElse(watts);
      if (!Arrays.equals(previousWatts, watts)) {
        return Optional.of(
            new Change(
                Instant.ofEpochMilli(
                    round
                        .get()
                        .confirmation()
                        .map(KnownRound.Confirmation::timeMillis)
                        .orElse(request.cutoffMillis())),
                computePreviousValues(resolved, previousWatts)));
      }
      round =
          request
              .findBase()
              .flatMap(
                  base ->
                      finder.rounds().rounds().stream()
                          .filter(known -> known.run() == base.run())
                          .findFirst());
    }
    return Optional.empty();
  }

  private static int[] computeDefaultValues(PlanVersion version) {
    PlanVersion submitted = PlanVersion.of(version.getSubmitted());
    PlanSet plans =
        version.findCarryOver().map(submitted::withCarryOver).orElse(submitted).getPlans();
    return plans.getWatts(plans.getDefaultIndex());
  }

  /** Keeps the previous day's carry-over, which the instruction has and a selection does not. */
  private static int[] computePreviousValues(Resolved resolved, int[] previousWatts) {
    int[] values = resolved.view().plan().values().clone();
    int[] currentWatts = resolved.selection().watts();
    int slotCount = Math.min(values.length, Math.min(previousWatts.length, currentWatts.length));
    for (int slot = 0; slot < slotCount; slot++) {
      values[slot] += previousWatts[slot] - currentWatts[slot];
    }
    return values;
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
                  .map(resolved -> summarizeDay(resolved, date)));
    } catch (RefusedException e) {
      if (!(e.getCause() instanceof IOException)) {
        throw e;
      }
      return Optional.empty();
    }
  }

  private Summary summarizeDay(Resolved resolved, String date) {
    InstructionView view = resolved.view();
    Selection selection = resolved.selection();
    return new Summary(
        date,
        view.source(),
        view.isFinal(),
        isOptedOut(resolved, date),
        view.plan().planIndex(),
        view.plan().id(),
        view.plan().isDefault(),
        resolved
            .version()
            .map(
                stored ->
                    Burden.computeBurden(
                        stored.getSubmitted().plans(),
                        stored.toSubmittedIndex(selection.planIndex())))
            .orElse(null));
  }
}
