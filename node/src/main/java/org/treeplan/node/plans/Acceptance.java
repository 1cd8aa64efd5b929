package org.treeplan.node.plans;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.treeplan.core.calendar.DeliveryDay;
import org.treeplan.node.plans.VersionTerms.Continuation;
import org.treeplan.node.plans.VersionTerms.Exclusion;
import org.treeplan.node.plans.VersionTerms.Source;

/**
 * Checks a submission whenever it becomes current, and derives the version that continues the
 * instruction. A candidate that cannot be followed is excluded. The submission is refused if none
 * remains, or if its meaning for an adjacent date is ambiguous.
 *
 * @param instruction empty for a date's first plans
 * @param sharedNights what the adjacent dates have served in the nights that they share with this
 *     one, where those dates decide
 * @param defaultPlan of the instruction's submission; empty if it is lost
 * @param fixedSecond the instruction stays until the step that contains it
 * @param comparedSecond the candidates need not repeat the instruction before it
 * @param comparesCurrentStep for plans that the host has had before: they do not ask for a start
 *     now, so they must have matched the instruction in the elapsed part of the current step too
 */
public record Acceptance(
    AdjacentDates dates,
    Optional<PlanCurve> instruction,
    PlanCurve sharedNights,
    PlanCurve defaultPlan,
    int fixedSecond,
    int comparedSecond,
    boolean comparesCurrentStep,
    long nowMillis) {
  /** A {@code comparedSecond} with which the planner answers for the elapsed time. */
  public static final int IGNORES_ELAPSED = Integer.MAX_VALUE;

  /**
   * The checked version.
   *
   * @param elapsedRefusal present if no candidate continues the instruction
   * @param nightRefusal present if the submission conflicts with an adjacent date
   */
  public record Result(
      PlanVersion version, Optional<String> elapsedRefusal, Optional<String> nightRefusal) {
    public Optional<String> findRefusal() {
      return elapsedRefusal.or(() -> nightRefusal);
    }
  }

  /** Ignores the continuation of {@code terms}. */
  public Result checkSubmission(Submission submitted, VersionTerms terms) {
    Source source = terms.source();
    var draft = new PlanVersion(submitted, terms.withSource(source, Continuation.NONE));
    int planCount = submitted.plans().getPlanCount();
    List<PlanCurve> curves =
        IntStream.range(0, planCount)
            .mapToObj(index -> draft.getComparedCurve(index, getDay().slotSeconds()))
            .toList();
    var reasons = new TreeMap<Integer, String>();
    for (int index = 0; index < planCount; index++) {
      int planIndex = index;
      submitted
          .getAnnotation(index)
          .exclusion()
          .or(() -> findElapsedDifference(draft, planIndex, curves.get(planIndex)))
          .ifPresent(reason -> reasons.put(planIndex, reason));
    }
    Optional<String> elapsedRefusal =
        describeDefaultPlan(submitted, reasons)
            .map(
                reason ->
                    "no plan continues the instruction: "
                        + reason
                        + "; omit or repeat the elapsed slots, or submit with elapsed=ignore");
    excludeOtherPasts(draft, curves, reasons);
    excludeInterruptions(draft, curves, reasons);
    boolean continuesPower =
        curves.stream().anyMatch(curve -> findNightChange(curve).isEmpty())
            || (source.overlap() == Overlap.REPLACE
                && curves.stream().noneMatch(PlanCurve::hasNamedLoads));
    Optional<String> ambiguity =
        source.overlap() == Overlap.REPLACE || dates.next().isEmpty()
            ? Optional.empty()
            : findOmittedLoad(curves.get(0).getEndSecond())
                .or(() -> continuesPower ? Optional.empty() : findUnnamedChange(submitted, curves));
    if (ambiguity.isPresent()) {
      IntStream.range(0, planCount).forEach(index -> reasons.putIfAbsent(index, ambiguity.get()));
    }
    Optional<String> conflict = excludeConflicts(draft, reasons);
    return new Result(
        new PlanVersion(
            submitted,
            terms.withSource(
                new Source(
                    source.submittedMillis(),
                    source.digest(),
                    source.slotSeconds(),
                    source.overlap(),
                    continuesPower,
                    source.restoredIndex(),
                    source.previousNightSeconds(),
                    source.includesServedNight(),
                    source.taskDigest()),
                new Continuation(
                    nowMillis,
                    Math.max(0, fixedSecond),
                    instruction.map(curve -> cropInstruction(curve, submitted)),
                    reasons.entrySet().stream()
                        .map(entry -> new Exclusion(entry.getKey(), entry.getValue()))
                        .toList(),
                    terms.carryOver().filter(unused -> fixedSecond > 0 || submitted.isPartial())))),
        elapsedRefusal,
        ambiguity.or(() -> conflict));
  }

  private PlanCurve cropInstruction(PlanCurve curve, Submission submitted) {
    return curve.crop(
        0,
        submitted.annotations().stream()
            .mapToInt(Submission.Annotation::startSecond)
            .reduce(Math.max(0, fixedSecond), Math::max));
  }

  private Optional<String> findElapsedDifference(PlanVersion draft, int index, PlanCurve curve) {
    int from = Math.max(comparedSecond, draft.getSubmitted().getAnnotation(index).startSecond());
    int to =
        comparesCurrentStep
            ? fixedSecond
            : draft.findStepStart(index, fixedSecond, getDay().slotSeconds());
    // A date that replaces the other's runs answers for those that have elapsed too.
    boolean isReplacing =
        draft.getTerms().source().overlap() == Overlap.REPLACE || dates.hasReplacedNextDate();
    PlanCurve shared = isReplacing ? sharedNights : PlanCurve.EMPTY;
    return instruction
        .map(served -> shared.fillGaps(served))
        .flatMap(served -> curve.findDifference(served, from, to))
        .or(() -> curve.findSetpointDifference(shared, from, to))
        .map(difference -> FollowedPlan.describeDifference(getDay(), difference));
  }

  /**
   * Candidates share their forecast, so those whose elapsed power differs have different loads in
   * the past. Only those with the past that is nearest to the instruction stay.
   */
  private void excludeOtherPasts(
      PlanVersion draft, List<PlanCurve> curves, Map<Integer, String> reasons) {
    if (instruction.isEmpty() || comparedSecond == IGNORES_ELAPSED) {
      return;
    }
    int slotSeconds = getDay().slotSeconds();
    int end = fixedSecond / slotSeconds * slotSeconds;
    int[] served = instruction.get().power().crop(0, end).computeSlotMeans(slotSeconds);
    List<Integer> indexes =
        IntStream.range(0, curves.size())
            .filter(index -> !reasons.containsKey(index))
            .boxed()
            .toList();
    ToLongFunction<Integer> computeDistance =
        index -> {
          int[] watts = draft.getPlans().getWatts(index);
          return IntStream.range(0, Math.min(served.length, watts.length))
              .mapToLong(slot -> Math.abs(watts[slot] - served[slot]))
              .sum();
        };
    Optional<PlanCurve> nearest =
        indexes.stream().min(Comparator.comparingLong(computeDistance)).map(curves::get);
    for (int index : indexes) {
      int start = Math.max(comparedSecond, draft.getSubmitted().getAnnotation(index).startSecond());
      curves
          .get(index)
          .findPowerDifference(nearest.orElseThrow(), start, end)
          .ifPresent(
              difference ->
                  reasons.put(
                      index,
                      "its power differs in the elapsed %s from that of a plan that is nearer to the instruction"
                          .formatted(FollowedPlan.describeSlot(getDay(), difference.second()))));
    }
  }

  /**
   * The elapsed part of the current step counts as omitted. A candidate would repeat that part of a
   * load that it interrupts, and lose that of one that it starts. So it yields to one that
   * continues the instruction, unless it is the default plan and starts the load.
   */
  private void excludeInterruptions(
      PlanVersion draft, List<PlanCurve> curves, Map<Integer, String> reasons) {
    if (instruction.isEmpty() || comparedSecond == IGNORES_ELAPSED || fixedSecond <= 0) {
      return;
    }
    Submission submitted = draft.getSubmitted();
    var interruptions = new TreeMap<Integer, String>();
    boolean isContinued = false;
    for (int index = 0; index < curves.size(); index++) {
      boolean isDefault = index == submitted.plans().getDefaultIndex();
      boolean hasOmittedTime =
          fixedSecond > draft.findStepStart(index, fixedSecond, getDay().slotSeconds())
              || fixedSecond == submitted.getAnnotation(index).startSecond();
      Optional<PlanCurve.Difference> difference =
          hasOmittedTime
              ? curves.get(index).findDifference(instruction.get(), fixedSecond, fixedSecond + 1)
              : Optional.empty();
      isContinued |= difference.isEmpty() && !reasons.containsKey(index);
      if (difference
          .filter(found -> !isDefault || found.value() < found.otherValue())
          .isPresent()) {
        interruptions.put(index, FollowedPlan.describeDifference(getDay(), difference.get()));
      }
    }
    if (isContinued) {
      interruptions.forEach(reasons::putIfAbsent);
    }
  }

  /** Compares the power after midnight with the instruction, and past its end the next date's. */
  private Optional<PlanCurve.Difference> findNightChange(PlanCurve curve) {
    int midnight = FollowedPlan.getDaySeconds(getDay());
    StepSeries next =
        dates
            .next()
            .map(plan -> plan.version().getCurve(plan.planIndex(), getDay().slotSeconds()).power())
            .orElse(StepSeries.EMPTY)
            .shift(midnight);
    return instruction.flatMap(
        served ->
            curve.findDifference(
                new PlanCurve(served.power().fillGaps(next), List.of()),
                Math.max(midnight, fixedSecond),
                midnight + dates.nightSeconds()));
  }

  /** Plans that end before a known load of the night may have moved, cancelled or kept it. */
  private Optional<String> findOmittedLoad(int endSecond) {
    int from = Math.max(endSecond, fixedSecond);
    int to = FollowedPlan.getDaySeconds(getDay()) + dates.nightSeconds();
    PlanCurve served = instruction.orElse(PlanCurve.EMPTY);
    return IntStream.concat(
            served.setpoints().stream()
                .filter(setpoint -> Setpoint.isDeferrable(setpoint.name()))
                .flatMap(setpoint -> setpoint.series().crop(from, to).listRuns().stream())
                .mapToInt(run -> run.startSeconds()[0]),
            served.subtractLoads().findDifference(defaultPlan.subtractLoads(), from, to).stream())
        .min()
        .stream()
        .mapToObj(
            second ->
                ("the plans end before %s, where the instruction has a load, and %s has plans;"
                        + " extend them to show what becomes of that load, or submit with"
                        + " overlap=replace to drop its setpoint")
                    .formatted(
                        FollowedPlan.describeSlot(getDay(), second), getDay().date().plusDays(1)))
        .findFirst();
  }

  /** The next date's power has the night's loads, and a change without a name may be one. */
  private Optional<String> findUnnamedChange(Submission submitted, List<PlanCurve> curves) {
    int index = submitted.plans().getDefaultIndex();
    return findNightChange(curves.get(index))
        .filter(unused -> curves.stream().noneMatch(PlanCurve::hasNamedLoads))
        .map(
            difference ->
                ("%s: %s. The plans for %s include that night, and a load cannot be told from a"
                        + " forecast; name the loads as P_deferrable0, P_deferrable1, ..., keep the"
                        + " instruction's power after midnight in one plan, or submit with"
                        + " overlap=replace and then submit that date's plans again")
                    .formatted(
                        describePlan(submitted, index),
                        FollowedPlan.describeDifference(getDay(), difference),
                        getDay().date().plusDays(1)));
  }

  /** Returns the refusal, if the submission has not stated its overlap or no candidate remains. */
  private Optional<String> excludeConflicts(PlanVersion draft, Map<Integer, String> reasons) {
    Submission submitted = draft.getSubmitted();
    Optional<String> first = Optional.empty();
    for (int index = 0; index < submitted.plans().getPlanCount(); index++) {
      Optional<String> conflict =
          reasons.containsKey(index) ? Optional.empty() : findConflict(draft, index);
      if (conflict.isPresent()) {
        reasons.put(index, conflict.get());
        String refusal = describePlan(submitted, index) + ": " + conflict.get();
        first = first.or(() -> Optional.of(refusal));
      }
    }
    return first.filter(
        unused ->
            draft.getTerms().source().overlap() == Overlap.UNSTATED
                || reasons.size() == submitted.plans().getPlanCount());
  }

  /** A planner that answers for the elapsed time is a rolling one, and sends the next date next. */
  private Optional<String> findConflict(PlanVersion draft, int index) {
    return dates
        .findAmbiguity(draft, index)
        .or(() -> dates.findConflict(draft, index))
        .or(
            () ->
                dates
                    .findPartialReplacement(draft, index)
                    .filter(unused -> comparedSecond != IGNORES_ELAPSED))
        .or(() -> instruction.flatMap(served -> dates.findReplacedNight(draft, index, served)));
  }

  /** Returns why the default plan is excluded, if all plans are. */
  private static Optional<String> describeDefaultPlan(
      Submission submitted, Map<Integer, String> reasons) {
    int index = submitted.plans().getDefaultIndex();
    return reasons.size() < submitted.plans().getPlanCount()
        ? Optional.empty()
        : Optional.of(describePlan(submitted, index) + ": " + reasons.get(index));
  }

  private static String describePlan(Submission submitted, int index) {
    return Candidate.describePlan(index, submitted.getAnnotation(index).id().orElse(""));
  }

  private DeliveryDay getDay() {
    return dates.day();
  }
}
