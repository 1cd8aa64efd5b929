package org.treeplan.node.plans;

import java.util.List;
import java.util.Optional;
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
  private record SharedDevice(
      String name, StepSeries earlier, StepSeries later, Overlap overlap, boolean isReplaced) {}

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
   * Returns why a candidate cannot take the place of the one at {@code followedIndex}: an adjacent
   * date has replaced that one's runs of a device, and would not replace this one's.
   */
  Optional<String> findReplacedRun(PlanVersion version, int planIndex, int followedIndex) {
    return findReplacedRun(
            listPreviousDevices(version, planIndex), listPreviousDevices(version, followedIndex))
        .or(
            () ->
                findReplacedRun(
                    listNextDevices(version, planIndex), listNextDevices(version, followedIndex)));
  }

  private static Optional<String> findReplacedRun(
      List<SharedDevice> devices, List<SharedDevice> followed) {
    return Stream.concat(devices.stream(), followed.stream())
        .filter(SharedDevice::isReplaced)
        .map(SharedDevice::name)
        .filter(name -> !listRuns(devices, name).equals(listRuns(followed, name)))
        .findFirst()
        .map(
            name ->
                "an adjacent date has replaced the instruction's runs of %s, and this plan has others"
                    .formatted(name));
  }

  private static List<List<StepSeries>> listRuns(List<SharedDevice> devices, String name) {
    return devices.stream()
        .filter(device -> device.name().equals(name))
        .flatMap(device -> Stream.of(device.earlier().listRuns(), device.later().listRuns()))
        .toList();
  }

  private List<SharedDevice> listPreviousDevices(PlanVersion version, int planIndex) {
    return version
        .getTerms()
        .carryOver()
        .flatMap(CarryOver::night)
        .map(
            night ->
                listDevices(
                    night.curve(),
                    new NextPlan(version, planIndex),
                    previousNightSeconds,
                    night.isLater() ? night.overlap() : version.getTerms().source().overlap(),
                    night.replacesNextDate()))
        .orElse(List.of());
  }

  private List<SharedDevice> listNextDevices(PlanVersion version, int planIndex) {
    Submission.Annotation annotation = version.getSubmitted().getAnnotation(planIndex);
    if (next.isEmpty() || annotation.setpoints().isEmpty()) {
      return List.of();
    }
    VersionTerms.Source own = version.getTerms().source();
    VersionTerms.Source other = next.get().version().getTerms().source();
    boolean isLater = own.submittedMillis() > other.submittedMillis();
    return listDevices(
        extractNight(
            new PlanCurve(StepSeries.EMPTY, annotation.setpoints())
                .crop(annotation.startSecond(), Integer.MAX_VALUE)),
        next.get(),
        nightSeconds,
        (isLater ? own : other).overlap(),
        !isLater && other.overlap() == Overlap.REPLACE);
  }

  /** Lists the deferrable loads that both dates name, without the runs that both have. */
  private static List<SharedDevice> listDevices(
      PlanCurve night, NextPlan later, int nightSeconds, Overlap overlap, boolean isReplaced) {
    Submission.Annotation annotation =
        later.version().getSubmitted().getAnnotation(later.planIndex());
    var plan = new PlanCurve(StepSeries.EMPTY, annotation.setpoints());
    Optional<CarryOver> carryOver = later.version().getTerms().carryOver();
    return night
        .streamNames()
        .filter(name -> Setpoint.isDeferrable(name) && !plan.getSeries(name).isEmpty())
        .map(
            name -> {
              StepSeries whole = night.getSeries(name);
              int start =
                  Math.max(annotation.startSecond(), whole.streamStarts().findFirst().orElse(0));
              StepSeries earlier = whole.crop(start, nightSeconds);
              StepSeries submitted = plan.getSeries(name).crop(start, nightSeconds);
              StepSeries own =
                  carryOver
                      .map(stored -> stored.getOwnSeries(plan, name, annotation.startSecond()))
                      .orElse(submitted)
                      .crop(start, nightSeconds);
              return new SharedDevice(
                  name,
                  earlier.removeRuns(submitted),
                  own.removeRuns(earlier),
                  overlap,
                  isReplaced);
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
