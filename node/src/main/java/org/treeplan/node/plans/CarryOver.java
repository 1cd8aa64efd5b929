package org.treeplan.node.plans;

import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * What the previous date's {@link Night} adds to the plans of a date. The submitted power includes
 * that night as it was instructed then, so only its exact later changes are added.
 *
 * @param included the night's setpoints at the submission
 * @param night the latest one; empty while the previous date has had no instruction
 * @param addedWatts the changes of the night's power that no setpoint accounts for
 */
public record CarryOver(
    PlanCurve included, Optional<Night> night, StepSeries addedWatts, int powerLimitWatts) {
  /** Returns the carry-over of plans that are submitted while {@code night} is instructed. */
  public static CarryOver create(Optional<Night> night, int powerLimitWatts) {
    return new CarryOver(
        new PlanCurve(StepSeries.EMPTY, getCurve(night).setpoints()),
        night.map(Night::asEarlier),
        StepSeries.EMPTY,
        powerLimitWatts);
  }

  /**
   * Returns the carry-over after the previous date's instruction has become {@code next}. Two
   * candidates of one submission differ only by loads. A revision may also have a new forecast,
   * which is not carried.
   *
   * @param getDefaultNight of the submission of {@code next}
   */
  public CarryOver withNight(Night next, Supplier<PlanCurve> getDefaultNight) {
    if (night.equals(Optional.of(next))) {
      return this;
    }
    // Where the previous date had no instruction, the plans include its default plan.
    StepSeries defaultWatts = getDefaultNight.get().subtractLoads();
    StepSeries lastWatts = getNightCurve().subtractLoads();
    boolean isExact =
        next.continuesPower()
            || night.filter(last -> last.submissionDigest() == next.submissionDigest()).isPresent();
    StepSeries change =
        next.curve()
            .subtractLoads()
            .combine(lastWatts.fillGaps(defaultWatts), (watts, earlier) -> watts - earlier)
            .crop(isExact ? 0 : lastWatts.getEndSecond(), Integer.MAX_VALUE);
    return new CarryOver(
        included, Optional.of(next), addedWatts.addScaled(change, 1), powerLimitWatts);
  }

  /** Returns this carry-over for a submission that follows the night's. */
  public CarryOver withLaterSubmission() {
    return new CarryOver(included, night.map(Night::asEarlier), addedWatts, powerLimitWatts);
  }

  PlanCurve getNightCurve() {
    return getCurve(night);
  }

  /**
   * Returns {@code plan} with the night's setpoints and changes from {@code startSecond} on.
   *
   * @param overlap of the plan's submission
   */
  PlanCurve applyTo(PlanCurve plan, int startSecond, Overlap overlap) {
    PlanCurve current = getNightCurve();
    if (current.setpoints().isEmpty() && included.setpoints().isEmpty() && addedWatts.isEmpty()) {
      return plan;
    }
    int endSecond = plan.getEndSecond();
    PlanCurve contained =
        mapSetpoints(
            plan,
            name ->
                takesDevice(plan, name, overlap == Overlap.REPLACE)
                    ? plan.getSeries(name)
                    : overlayRuns(plan.getSeries(name), included.getSeries(name)));
    PlanCurve merged = mapSetpoints(plan, name -> mergeSeries(plan, name, startSecond, overlap));
    StepSeries change =
        merged.sumLoads().addScaled(contained.sumLoads(), -1).addScaled(addedWatts, 1);
    StepSeries power = plan.power().combine(change, this::addWithinLimit);
    return plan.splice(startSecond, new PlanCurve(power, merged.setpoints()).crop(0, endSecond));
  }

  /**
   * Returns the setpoint {@code name} of {@code plan} without the runs that it has repeated from
   * the night, which belong to the previous date.
   */
  StepSeries getOwnSeries(PlanCurve plan, String name, int startSecond) {
    StepSeries own = plan.getSeries(name).crop(startSecond, Integer.MAX_VALUE);
    StepSeries repeated = included.getSeries(name).crop(startSecond, Integer.MAX_VALUE);
    int nightEnd = repeated.getEndSecond();
    return own.crop(0, nightEnd).removeRuns(repeated).splice(nightEnd, own);
  }

  private StepSeries mergeSeries(PlanCurve plan, String name, int startSecond, Overlap overlap) {
    StepSeries carried = getNightCurve().getSeries(name);
    boolean isNightLater = night.filter(Night::isLater).isPresent();
    StepSeries own =
        Setpoint.isDeferrable(name) ? getOwnSeries(plan, name, startSecond) : plan.getSeries(name);
    StepSeries merged;
    if (night.filter(Night::replacesNextDate).isPresent()) {
      merged = carried.fillGaps(own);
    } else if (takesDevice(plan, name, overlap == Overlap.REPLACE && !isNightLater)) {
      merged = plan.getSeries(name);
    } else {
      merged = overlayRuns(own, carried);
    }
    return Setpoint.isDeferrable(name) && plan.getSeries(name).isEmpty()
        ? merged.padWithZeros(0, plan.getEndSecond())
        : merged;
  }

  /** Only a deferrable load has runs. Any other device is planned anew from midnight. */
  private static boolean takesDevice(PlanCurve plan, String name, boolean replaces) {
    return !plan.getSeries(name).isEmpty() && (replaces || !Setpoint.isDeferrable(name));
  }

  private PlanCurve mapSetpoints(PlanCurve plan, Function<String, StepSeries> getSeries) {
    return PlanCurve.create(
        StepSeries.EMPTY,
        Stream.of(plan, included, getNightCurve()).flatMap(PlanCurve::streamNames),
        getSeries);
  }

  private double addWithinLimit(double watts, double change) {
    return StepSeries.isRunning(change)
        ? Math.max(-powerLimitWatts, Math.min(powerLimitWatts, watts + change))
        : watts;
  }

  /** Equal runs count once. */
  private static StepSeries overlayRuns(StepSeries own, StepSeries carried) {
    return own.combine(
        carried,
        (value, other) -> StepSeries.isRunning(value) || Double.isNaN(other) ? value : other);
  }

  private static PlanCurve getCurve(Optional<Night> night) {
    return night.map(Night::curve).orElse(PlanCurve.EMPTY);
  }
}
