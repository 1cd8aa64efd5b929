package org.treeplan.node.plans;

import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.treeplan.core.calendar.DeliveryDay;
import org.treeplan.core.plan.EnergyTolerance;

/**
 * Decides whether the candidates of {@code day} agree with the adjacent dates about a deferrable
 * load. Two dates share the <em>night</em> from their common midnight until the earlier one's
 * horizon. The {@link Overlap} of the later submission applies to their runs. Unless it adds them,
 * equal runs count once.
 *
 * @param previousNightSeconds the length of the night that {@code day} starts with
 * @param nightSeconds the length of the night after it
 * @param next empty while the next date has no plans
 */
public record AdjacentDates(
    DeliveryDay day, int previousNightSeconds, int nightSeconds, Optional<NextPlan> next) {
  /** The candidate that the next date follows. */
  public record NextPlan(PlanVersion version, int planIndex) {}

  /** One candidate's runs of a device and the other date's, in seconds of the later date. */
  private record SharedDevice(String name, StepSeries earlier, StepSeries later, Overlap overlap) {}

  /** Returns the part of a curve of {@code day} that the next date shares. */
  public PlanCurve extractNight(PlanCurve curve) {
    int midnight = FollowedPlan.getDaySeconds(day);
    return curve.extractPeriod(midnight, midnight + nightSeconds);
  }

  /** Returns why a candidate cannot run beside an adjacent date's instruction. */
  Optional<String> findConflict(PlanVersion version, int planIndex) {
    return findSharedDevice(version, planIndex, AdjacentDates::describeCollision)
        .or(() -> findCutRun(version, planIndex).filter(unused -> !isReplacing(version)));
  }

  /**
   * Returns why a submission must state its overlap. A later switch between its candidates moves a
   * load, so it is never ambiguous.
   */
  Optional<String> findAmbiguity(PlanVersion version, int planIndex) {
    return findSharedDevice(version, planIndex, AdjacentDates::describeAmbiguity);
  }

  /** Returns why a replacement, which ends with the night, would leave a part of a run. */
  Optional<String> findPartialReplacement(PlanVersion version, int planIndex) {
    if (next.isEmpty() || !isReplacing(version)) {
      return Optional.empty();
    }
    int end = FollowedPlan.getDaySeconds(day) + nightSeconds;
    PlanCurve own = version.getSubmitted().getStatedSetpoints(planIndex);
    return own.streamNames()
        .filter(Setpoint::isDeferrable)
        .filter(name -> getNextSeries(name).runsAcross(nightSeconds))
        .filter(
            name ->
                own.getSeries(name).getValue(end - 1) == 0
                    || own.getSeries(name).getValue(end) == 0)
        .findFirst()
        .map(
            name ->
                "the plans for %s run %s past %s, where a replacement ends; first remove that run from them"
                    .formatted(getNextDay().date(), name, FollowedPlan.describeSlot(day, end)))
        .or(() -> findCutRun(version, planIndex));
  }

  private Optional<String> findSharedDevice(
      PlanVersion version,
      int planIndex,
      BiFunction<SharedDevice, DeliveryDay, Optional<String>> describeDevice) {
    return Stream.concat(
            listPreviousDevices(version, planIndex).stream()
                .flatMap(device -> describeDevice.apply(device, day).stream()),
            listNextDevices(version, planIndex).stream()
                .flatMap(device -> describeDevice.apply(device, getNextDay()).stream()))
        .findFirst();
  }

  private static boolean isReplacing(PlanVersion version) {
    return version.getTerms().source().overlap() == Overlap.REPLACE;
  }

  private StepSeries getNextSeries(String name) {
    return next.map(plan -> plan.version().getSubmitted().getStatedSetpoints(plan.planIndex()))
        .orElse(PlanCurve.EMPTY)
        .getSeries(name);
  }

  /** The next date's plans end this date's setpoints, which must not stop a run halfway. */
  private Optional<String> findCutRun(PlanVersion version, int planIndex) {
    if (next.isEmpty()) {
      return Optional.empty();
    }
    int end = FollowedPlan.getDaySeconds(day) + nightSeconds;
    PlanCurve own = version.getSubmitted().getStatedSetpoints(planIndex);
    return own.streamNames()
        .filter(Setpoint::isDeferrable)
        .filter(name -> own.getSeries(name).runsAcross(end))
        .filter(name -> !StepSeries.isRunning(getNextSeries(name).getValue(nightSeconds)))
        .findFirst()
        .map(
            name ->
                "%s runs past %s, where the plans for %s take over without it; end the run by then, or plan its rest on that date first"
                    .formatted(name, FollowedPlan.describeSlot(day, end), getNextDay().date()));
  }

  /**
   * Returns why a candidate cannot follow {@code instruction}: the next date has replaced that
   * one's runs of a device, and would not replace this one's.
   */
  Optional<String> findReplacedNight(PlanVersion version, int planIndex, PlanCurve instruction) {
    return findEarlierCarryOver(version)
        .flatMap(
            carryOver ->
                findDifferentRuns(
                    carryOver.replacedNight(),
                    extractNight(version.getCurve(planIndex, day.slotSeconds())),
                    extractNight(instruction)));
  }

  /** Returns whether the next date has replaced setpoints of {@code version}. */
  public boolean hasReplacedNight(PlanVersion version) {
    return findEarlierCarryOver(version)
        .filter(carryOver -> !carryOver.replacedNight().setpoints().isEmpty())
        .isPresent();
  }

  /**
   * Returns why a switch would move a load to or from the time that the next date has taken over.
   */
  Optional<String> findMoveAfterNight(PlanVersion version, int planIndex, int followedIndex) {
    int endSlot = (FollowedPlan.getDaySeconds(day) + nightSeconds) / day.slotSeconds();
    int[] watts = version.getPlans().getWatts(planIndex);
    int[] followed = version.getPlans().getWatts(followedIndex);
    long wattSum =
        IntStream.range(endSlot, watts.length)
            .mapToLong(slot -> watts[slot] - followed[slot])
            .sum();
    return next.filter(
            unused ->
                EnergyTolerance.toWattHours((double) Math.abs(wattSum), day.slotSeconds())
                    > EnergyTolerance.computeWattHours(
                        followed, day.getSlotCount(), day.slotSeconds()))
        .map(
            unused ->
                "it moves energy across %s, where the plans for %s take over"
                    .formatted(
                        FollowedPlan.describeSlot(day, endSlot * day.slotSeconds()),
                        getNextDay().date()));
  }

  boolean hasReplacedNextDate() {
    return next.flatMap(plan -> plan.version().getTerms().carryOver())
        .filter(CarryOver::isReplaced)
        .isPresent();
  }

  /** Like {@link #findReplacedNight}, for the runs that the previous date has replaced. */
  Optional<String> findReplacedMorning(PlanVersion version, int planIndex, int followedIndex) {
    Submission submitted = version.getSubmitted();
    return version
        .getTerms()
        .carryOver()
        .flatMap(
            carryOver ->
                findDifferentRuns(
                    carryOver.replacedOwn(),
                    submitted.getStatedSetpoints(planIndex).crop(0, previousNightSeconds),
                    submitted.getStatedSetpoints(followedIndex).crop(0, previousNightSeconds)));
  }

  private static Optional<String> findDifferentRuns(
      PlanCurve coverage, PlanCurve candidate, PlanCurve followed) {
    return coverage
        .streamNames()
        .filter(Setpoint::isDeferrable)
        .filter(
            name ->
                !candidate.getSeries(name).listRuns().equals(followed.getSeries(name).listRuns()))
        .findFirst()
        .map(
            name ->
                "an adjacent date has replaced the instruction's runs of %s, and this plan has others"
                    .formatted(name));
  }

  /** Returns the next date's carry-over if {@code version} has preceded that date's submission. */
  private Optional<CarryOver> findEarlierCarryOver(PlanVersion version) {
    return next.map(plan -> plan.version().getTerms())
        .filter(
            terms ->
                terms.source().submittedMillis() >= version.getTerms().source().submittedMillis())
        .flatMap(VersionTerms::carryOver);
  }

  private List<SharedDevice> listPreviousDevices(PlanVersion version, int planIndex) {
    Optional<CarryOver> carryOver = version.getTerms().carryOver();
    return carryOver
        .flatMap(CarryOver::night)
        .map(
            night ->
                listDevices(
                    night.curve().streamNames(),
                    carryOver.orElseThrow()::getNightSeries,
                    new NextPlan(version, planIndex),
                    previousNightSeconds,
                    night.isLater() ? night.overlap() : version.getTerms().source().overlap()))
        .orElse(List.of());
  }

  private List<SharedDevice> listNextDevices(PlanVersion version, int planIndex) {
    if (next.isEmpty()) {
      return List.of();
    }
    PlanCurve night = extractNight(version.getSubmitted().getStatedSetpoints(planIndex));
    Optional<CarryOver> later = findEarlierCarryOver(version);
    return listDevices(
        night.streamNames(),
        name ->
            later
                .map(carryOver -> carryOver.omitReplaced(night, name))
                .orElse(night.getSeries(name)),
        next.get(),
        nightSeconds,
        (later.isPresent() ? next.get().version() : version).getTerms().source().overlap());
  }

  /** Lists the deferrable loads among {@code names}, without the runs that both dates have. */
  private static List<SharedDevice> listDevices(
      Stream<String> names,
      Function<String, StepSeries> getNightSeries,
      NextPlan later,
      int nightSeconds,
      Overlap overlap) {
    Submission submission = later.version().getSubmitted();
    PlanCurve plan = submission.getStatedSetpoints(later.planIndex());
    int planStart = submission.getAnnotation(later.planIndex()).startSecond();
    Optional<CarryOver> carryOver = later.version().getTerms().carryOver();
    return names
        .filter(Setpoint::isDeferrable)
        .map(
            name -> {
              StepSeries whole = getNightSeries.apply(name);
              int start = Math.max(planStart, whole.streamStarts().findFirst().orElse(0));
              StepSeries earlier = whole.crop(start, nightSeconds);
              StepSeries submitted = plan.getSeries(name).crop(start, nightSeconds);
              // A submission that adds its runs repeats none of the other date's.
              boolean repeatsNight = later.version().getTerms().source().overlap() != Overlap.ADD;
              StepSeries own =
                  carryOver
                      .map(
                          stored ->
                              repeatsNight
                                  ? stored.getOwnSeries(plan, name, planStart)
                                  : stored.omitReplacedOwn(name, submitted))
                      .orElse(submitted)
                      .crop(start, nightSeconds);
              return overlap == Overlap.ADD
                  ? new SharedDevice(name, earlier, own, overlap)
                  : new SharedDevice(
                      name, earlier.removeRuns(submitted), own.removeRuns(earlier), overlap);
            })
        .toList();
  }

  private static Optional<String> describeCollision(SharedDevice device, DeliveryDay laterDay) {
    return device
        .earlier()
        .combine(device.later(), (first, second) -> first * second)
        .listRuns()
        .stream()
        .findFirst()
        .filter(unused -> device.overlap() != Overlap.REPLACE)
        .map(
            both ->
                "the plans for %s and %s both run %s in %s; move one run, or submit with overlap=replace"
                    .formatted(
                        laterDay.date().minusDays(1),
                        laterDay.date(),
                        device.name(),
                        describeStart(laterDay, both)));
  }

  private static Optional<String> describeAmbiguity(SharedDevice device, DeliveryDay laterDay) {
    List<StepSeries> earlier = device.earlier().listRuns();
    List<StepSeries> later = device.later().listRuns();
    if (device.overlap() != Overlap.UNSTATED || earlier.isEmpty() || later.isEmpty()) {
      return Optional.empty();
    }
    return Optional.of(
        ("%s runs from %s by the plans for %s and from %s by those for %s; submit with"
                + " overlap=replace to move the run, or submit with overlap=add for a second run")
            .formatted(
                device.name(),
                describeStart(laterDay, earlier.get(0)),
                laterDay.date().minusDays(1),
                describeStart(laterDay, later.get(0)),
                laterDay.date()));
  }

  private static String describeStart(DeliveryDay day, StepSeries run) {
    return FollowedPlan.describeSlot(day, run.startSeconds()[0]);
  }

  private DeliveryDay getNextDay() {
    return new DeliveryDay(day.date().plusDays(1), day.timeZone(), day.slotSeconds());
  }
}
