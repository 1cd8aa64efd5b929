package org.treeplan.node.plans;

import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.treeplan.core.calendar.DeliveryDay;

/**
 * Decides whether the candidates of {@code day} agree with the adjacent dates about a deferrable
 * load. Two dates share the <em>night</em> from their common midnight until the earlier one's
 * horizon. Equal runs in it count once. For different runs, the {@link Overlap} of the later
 * submission applies.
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
    return Stream.concat(
            listPreviousDevices(version, planIndex).stream()
                .flatMap(device -> describeConflict(device, day, "previous").stream()),
            listNextDevices(version, planIndex).stream()
                .flatMap(device -> describeConflict(device, getNextDay(), "next").stream()))
        .findFirst();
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
              StepSeries own =
                  carryOver
                      .map(stored -> stored.getOwnSeries(plan, name, planStart))
                      .orElse(submitted)
                      .crop(start, nightSeconds);
              return new SharedDevice(
                  name, earlier.removeRuns(submitted), own.removeRuns(earlier), overlap);
            })
        .toList();
  }

  private static Optional<String> describeConflict(
      SharedDevice device, DeliveryDay laterDay, String otherDate) {
    List<StepSeries> earlier = device.earlier().listRuns();
    List<StepSeries> later = device.later().listRuns();
    if (device.overlap() == Overlap.REPLACE || earlier.isEmpty() || later.isEmpty()) {
      return Optional.empty();
    }
    if (device.overlap() == Overlap.ADD) {
      return device
          .earlier()
          .combine(device.later(), (first, second) -> first * second)
          .listRuns()
          .stream()
          .findFirst()
          .map(
              both ->
                  "it runs %s in %s, as does the %s date's instruction; move that run, or submit with overlap=replace"
                      .formatted(device.name(), describeStart(laterDay, both), otherDate));
    }
    return Optional.of(
        "%s runs from %s by %s and from %s by %s; submit with overlap=replace to move the run, or with overlap=add for a second run"
            .formatted(
                device.name(),
                describeStart(laterDay, earlier.get(0)),
                "the plans for " + laterDay.date().minusDays(1),
                describeStart(laterDay, later.get(0)),
                "those for " + laterDay.date()));
  }

  private static String describeStart(DeliveryDay day, StepSeries run) {
    return FollowedPlan.describeSlot(day, run.startSeconds()[0]);
  }

  private DeliveryDay getNextDay() {
    return new DeliveryDay(day.date().plusDays(1), day.timeZone(), day.slotSeconds());
  }
}
