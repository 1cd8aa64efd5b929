package org.treeplan.node.plans;

import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What the previous date's {@link Night} adds to the plans of a date. The submitted power includes
 * that night as it was instructed then, so only its exact later changes are added. Runs that one
 * date has replaced stay off until their own date is submitted again.
 *
 * @param included the night's setpoints at the submission
 * @param night the latest one; empty while the previous date has had no instruction
 * @param addedWatts the changes of the night's power that no setpoint accounts for
 * @param replacedNight the coverage in which this date has replaced the night's setpoints
 * @param replacedOwn the coverage in which the previous date has replaced or repeated this date's
 * @param isReplaced whether the previous date has since been submitted with {@link Overlap#REPLACE}
 */
public record CarryOver(
    PlanCurve included,
    Optional<Night> night,
    StepSeries addedWatts,
    int powerLimitWatts,
    PlanCurve replacedNight,
    PlanCurve replacedOwn,
    boolean isReplaced) {
  public CarryOver(
      PlanCurve included, Optional<Night> night, StepSeries addedWatts, int powerLimitWatts) {
    this(included, night, addedWatts, powerLimitWatts, PlanCurve.EMPTY, PlanCurve.EMPTY, false);
  }

  /** Returns the carry-over of plans that are submitted while {@code night} is instructed. */
  public static CarryOver create(Optional<Night> night, int powerLimitWatts) {
    return new CarryOver(
        new PlanCurve(StepSeries.EMPTY, getCurve(night).setpoints()),
        night.map(Night::asEarlier),
        StepSeries.EMPTY,
        powerLimitWatts);
  }

  /** Returns this carry-over for plans that replace the night's setpoints in {@code coverage}. */
  public CarryOver withReplacedNight(PlanCurve coverage) {
    return new CarryOver(
        included,
        night,
        addedWatts,
        powerLimitWatts,
        replacedNight.fillGaps(coverage),
        replacedOwn,
        isReplaced);
  }

  /** Returns this carry-over for the plans of {@code earlier}, whose power has an older night. */
  public CarryOver withIncludedNight(CarryOver earlier) {
    return new CarryOver(
        PlanCurve.create(
            StepSeries.EMPTY,
            earlier.included.streamNames(),
            name -> earlier.omitReplaced(earlier.included, name)),
        night,
        earlier.addedWatts,
        powerLimitWatts,
        replacedNight,
        replacedOwn,
        isReplaced);
  }

  /** Returns this carry-over for {@code own}, whose stated runs are not those of the night. */
  public CarryOver omitRunsOf(Submission own) {
    return new CarryOver(
        PlanCurve.create(
            StepSeries.EMPTY,
            included.streamNames(),
            name ->
                IntStream.range(0, Setpoint.isDeferrable(name) ? own.annotations().size() : 0)
                    .mapToObj(index -> own.getStatedSetpoints(index).getSeries(name))
                    .reduce(included.getSeries(name), StepSeries::removeRuns)),
        night,
        addedWatts,
        powerLimitWatts,
        replacedNight,
        replacedOwn,
        isReplaced);
  }

  /** Returns the coverage of the night's runs that this date has replaced. */
  public PlanCurve findReplacedRuns() {
    return selectRuns(
        getCurve(night),
        (name, run) -> run.findDifference(getNightSeries(name), 0, run.getEndSecond()).isPresent());
  }

  /**
   * Returns the carry-over after the previous date's instruction has become {@code next}. Two
   * candidates of one submission differ only by loads. A revision may also have a new forecast,
   * which is not carried.
   *
   * @param getDefaultNight of the submission of {@code next}
   * @param own the submission that has this carry-over
   */
  public CarryOver withNight(Night next, Supplier<PlanCurve> getDefaultNight, Submission own) {
    if (night.equals(Optional.of(next))) {
      return this;
    }
    // Where the previous date had no instruction, the plans include its default plan.
    StepSeries defaultWatts = getDefaultNight.get().subtractLoads();
    StepSeries lastWatts = getCurve(night).subtractLoads();
    boolean isSameSubmission =
        night.filter(last -> last.submissionDigest() == next.submissionDigest()).isPresent();
    // After a fast clock, the same submission replaces more of the earlier one's forecast.
    int exactSecond =
        isSameSubmission ? night.orElseThrow().fixedSecond() : lastWatts.getEndSecond();
    PlanCurve replaced = replacedOwn;
    boolean isReplacing = next.isLater() && next.overlap() == Overlap.REPLACE;
    if (isReplacing) {
      replaced = replaced.fillGaps(next.coverage());
    } else if (next.isLater() && !isSameSubmission && next.overlap() != Overlap.ADD) {
      replaced = replaced.fillGaps(findEqualRuns(next.curve(), own));
    }
    StepSeries change =
        next.curve()
            .subtractLoads()
            .combine(lastWatts.fillGaps(defaultWatts), (watts, earlier) -> watts - earlier)
            .crop(next.continuesPower() ? 0 : exactSecond, Integer.MAX_VALUE);
    return new CarryOver(
        included,
        Optional.of(next),
        addedWatts.addScaled(change, 1),
        powerLimitWatts,
        replacedNight,
        replaced,
        isReplaced || isReplacing);
  }

  /** Returns the coverage of the new runs of {@code later} that a plan of {@code own} has too. */
  private PlanCurve findEqualRuns(PlanCurve later, Submission own) {
    return selectRuns(
        later,
        (name, run) ->
            !included.getSeries(name).listRuns().contains(run)
                && IntStream.range(0, own.annotations().size())
                    .anyMatch(
                        index ->
                            own.getStatedSetpoints(index)
                                .getSeries(name)
                                .crop(0, later.getEndSecond())
                                .listRuns()
                                .contains(run)));
  }

  /** Returns the coverage of those runs of deferrable loads that pass {@code isSelected}. */
  private static PlanCurve selectRuns(PlanCurve curve, BiPredicate<String, StepSeries> isSelected) {
    return PlanCurve.create(
            StepSeries.EMPTY,
            curve.streamNames().filter(Setpoint::isDeferrable),
            name ->
                curve.getSeries(name).listRuns().stream()
                    .filter(run -> isSelected.test(name, run))
                    .reduce(StepSeries.EMPTY, StepSeries::fillGaps))
        .toCoverage();
  }

  /** Returns {@code instruction}, which has the night of {@code earlier}, with this night. */
  PlanCurve applyChanges(PlanCurve instruction, CarryOver earlier) {
    PlanCurve contained =
        PlanCurve.create(
                StepSeries.EMPTY, getCurve(earlier.night).streamNames(), earlier::getNightSeries)
            .crop(0, instruction.getEndSecond());
    StepSeries added = addedWatts.addScaled(earlier.addedWatts, -1);
    return equals(earlier)
        ? instruction
        : new CarryOver(
                contained, night, added, powerLimitWatts, replacedNight, replacedOwn, isReplaced)
            .applyTo(instruction, 0);
  }

  /** Returns {@code plan} with the night's setpoints and changes from {@code startSecond} on. */
  PlanCurve applyTo(PlanCurve plan, int startSecond) {
    if (getCurve(night).setpoints().isEmpty()
        && included.setpoints().isEmpty()
        && replacedOwn.setpoints().isEmpty()
        && addedWatts.isEmpty()) {
      return plan;
    }
    int endSecond = plan.getEndSecond();
    PlanCurve own = plan.crop(startSecond, endSecond);
    PlanCurve contained =
        mapSetpoints(
            own, name -> mergeSeries(name, own.getSeries(name), omitReplaced(included, name)));
    PlanCurve merged =
        mapSetpoints(
            own,
            name -> {
              StepSeries series =
                  mergeSeries(name, getOwnSeries(own, name, startSecond), getNightSeries(name));
              return Setpoint.isDeferrable(name) && own.getSeries(name).isEmpty()
                  ? series.padWithZeros(0, endSecond)
                  : series.fillGaps(own.getSeries(name));
            });
    StepSeries change =
        merged.sumLoads().addScaled(contained.sumLoads(), -1).addScaled(addedWatts, 1);
    StepSeries power = plan.power().combine(change, this::addWithinLimit);
    return plan.splice(startSecond, new PlanCurve(power, merged.setpoints()).crop(0, endSecond));
  }

  /** Returns the night's setpoint {@code name}, without the runs that this date has replaced. */
  StepSeries getNightSeries(String name) {
    return getUnreplacedSeries(getCurve(night), name);
  }

  /**
   * Returns the setpoint {@code name} of {@code plan} without the runs that belong to the previous
   * date: those that the plan has repeated from the night, and those that the night has replaced.
   */
  StepSeries getOwnSeries(PlanCurve plan, String name, int startSecond) {
    StepSeries own = plan.getSeries(name).crop(startSecond, Integer.MAX_VALUE);
    if (Setpoint.isDeferrable(name)) {
      StepSeries repeated =
          getUnreplacedSeries(included, name).crop(startSecond, Integer.MAX_VALUE);
      int nightEnd = repeated.getEndSecond();
      own = own.crop(0, nightEnd).removeRuns(repeated).splice(nightEnd, own);
    }
    return omitReplacedOwn(name, own);
  }

  /** Returns this date's setpoint {@code name} without the part that the night has replaced. */
  StepSeries omitReplacedOwn(String name, StepSeries own) {
    return omitCoverage(name, own, replacedOwn);
  }

  /** Returns the setpoint {@code name} of a night, without the part that this date has replaced. */
  StepSeries omitReplaced(PlanCurve curve, String name) {
    return omitCoverage(name, curve.getSeries(name), replacedNight);
  }

  private StepSeries getUnreplacedSeries(PlanCurve curve, String name) {
    return night.filter(Night::isLater).isPresent()
        ? curve.getSeries(name)
        : omitReplaced(curve, name);
  }

  private static StepSeries omitCoverage(String name, StepSeries series, PlanCurve coverage) {
    double omitted = Setpoint.isDeferrable(name) ? 0 : Double.NaN;
    return series.combine(
        coverage.getSeries(name),
        (value, covered) -> Double.isNaN(value) || Double.isNaN(covered) ? value : omitted);
  }

  /** Equal runs count once. Any other device than a deferrable load is planned anew. */
  private static StepSeries mergeSeries(String name, StepSeries own, StepSeries carried) {
    return Setpoint.isDeferrable(name)
        ? own.combine(
            carried,
            (value, other) -> StepSeries.isRunning(value) || Double.isNaN(other) ? value : other)
        : own.fillGaps(carried);
  }

  private PlanCurve mapSetpoints(PlanCurve plan, Function<String, StepSeries> getSeries) {
    return PlanCurve.create(
        StepSeries.EMPTY,
        Stream.of(plan, included, getCurve(night)).flatMap(PlanCurve::streamNames),
        getSeries);
  }

  private double addWithinLimit(double watts, double change) {
    return StepSeries.isRunning(change)
        ? Math.max(-powerLimitWatts, Math.min(powerLimitWatts, watts + change))
        : watts;
  }

  private static PlanCurve getCurve(Optional<Night> night) {
    return night.map(Night::curve).orElse(PlanCurve.EMPTY);
  }
}
