package org.treeplan.node.plans;

import java.math.BigInteger;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The power at the grid connection and the setpoints of one plan, in the planner's own steps.
 * Immutable.
 *
 * @param setpoints sorted by name
 */
public record PlanCurve(StepSeries power, List<Setpoint> setpoints) {
  public static final PlanCurve EMPTY = new PlanCurve(StepSeries.EMPTY, List.of());

  /** The first instant at which two curves differ, in the power or in the setpoint {@code name}. */
  public record Difference(int second, String name, double value, double otherValue) {}

  public PlanCurve {
    setpoints =
        setpoints.stream()
            .filter(setpoint -> !setpoint.series().isEmpty())
            .sorted(Comparator.comparing(Setpoint::name))
            .toList();
  }

  public int getEndSecond() {
    return power.getEndSecond();
  }

  /** Returns an empty series if the curve has no setpoint {@code name}. */
  public StepSeries getSeries(String name) {
    for (Setpoint setpoint : setpoints) {
      if (setpoint.name().equals(name)) {
        return setpoint.series();
      }
    }
    return StepSeries.EMPTY;
  }

  Stream<String> streamNames() {
    return setpoints.stream().map(Setpoint::name);
  }

  boolean hasNamedLoads() {
    return streamNames().anyMatch(Setpoint::isNamedLoad);
  }

  /** Returns the part of {@code power} that the setpoints account for. */
  public StepSeries sumLoads() {
    StepSeries sum = StepSeries.EMPTY;
    for (Setpoint setpoint : setpoints) {
      String name = setpoint.name();
      String sumName = name.replaceFirst("_\\d+$", "");
      if (Setpoint.getGridFactor(name) != 0
          && (sumName.equals(name) || getSeries(sumName).isEmpty())) {
        sum = sum.addScaled(setpoint.series(), Setpoint.getGridFactor(name));
      }
    }
    return sum;
  }

  /** Returns the rest of {@code power}: the forecast, and loads without a name. */
  public StepSeries subtractLoads() {
    return power.addScaled(sumLoads(), -1).crop(0, getEndSecond());
  }

  /**
   * Returns this curve before {@code second}, and {@code later} from then on. A power setpoint is 0
   * before its first value, and a deferrable load that {@code later} lacks is switched off.
   */
  public PlanCurve splice(int second, PlanCurve later) {
    PlanCurve joined = prependTo(later, second);
    return create(
        joined.power,
        joined.streamNames(),
        name ->
            Setpoint.isDeferrable(name) && later.getSeries(name).getEndSecond() <= second
                ? joined
                    .getSeries(name)
                    .splice(second, StepSeries.EMPTY.padWithZeros(second, later.getEndSecond()))
                : joined.getSeries(name));
  }

  /** Like {@link #splice}, but a setpoint that {@code later} lacks has no further value. */
  PlanCurve prependTo(PlanCurve later, int second) {
    if (second <= 0) {
      return later;
    }
    return create(
        power.splice(second, later.power),
        Stream.concat(streamNames(), later.streamNames()),
        name -> {
          StepSeries earlier = getSeries(name);
          StepSeries continued = later.getSeries(name);
          return (Setpoint.isPower(name) && !continued.isEmpty()
                  ? earlier.padWithZeros(0, Math.min(second, later.getEndSecond()))
                  : earlier)
              .splice(second, continued);
        });
  }

  /** Returns a <em>coverage</em>: setpoints that are 0 wherever this curve's have a value. */
  public PlanCurve toCoverage() {
    return new PlanCurve(StepSeries.EMPTY, setpoints)
        .mapSeries(series -> series.mapValues(value -> value * 0));
  }

  /** Returns this curve with the values of {@code other} wherever it has none. */
  public PlanCurve fillGaps(PlanCurve other) {
    return create(
        power.fillGaps(other.power),
        Stream.concat(streamNames(), other.streamNames()),
        name -> getSeries(name).fillGaps(other.getSeries(name)));
  }

  public PlanCurve crop(int fromSecond, int toSecond) {
    return mapSeries(series -> series.crop(fromSecond, toSecond));
  }

  /** Returns the part of a period, with its start as second 0. */
  public PlanCurve extractPeriod(int fromSecond, int toSecond) {
    return mapSeries(series -> series.crop(fromSecond, toSecond).shift(-fromSecond));
  }

  /**
   * Compares this curve with {@code other} in a period: by its named loads if both have some, and
   * otherwise by the power. A named load is off before its first value and after its last.
   */
  Optional<Difference> findDifference(PlanCurve other, int fromSecond, int toSecond) {
    if (fromSecond >= toSecond) {
      return Optional.empty();
    }
    if (!hasNamedLoads() || !other.hasNamedLoads()) {
      return findPowerDifference(other, fromSecond, toSecond);
    }
    return streamNames()
        .filter(Setpoint::isNamedLoad)
        .flatMap(
            name ->
                findDifference(
                    name,
                    getSeries(name).padWithZeros(0, getEndSecond()),
                    other.getSeries(name).padWithZeros(0, other.getEndSecond()),
                    fromSecond,
                    toSecond)
                    .stream())
        .min(Comparator.comparingInt(Difference::second));
  }

  /** Compares the setpoints only where both curves have a value. */
  Optional<Difference> findSetpointDifference(PlanCurve other, int fromSecond, int toSecond) {
    return other
        .streamNames()
        .flatMap(
            name ->
                findDifference(name, getSeries(name), other.getSeries(name), fromSecond, toSecond)
                    .stream())
        .min(Comparator.comparingInt(Difference::second));
  }

  /**
   * Returns this curve with the setpoints of {@code frozen} from {@code second} on: all deferrable
   * loads, and those others that this curve states until then.
   */
  public PlanCurve withFrozenSetpoints(int second, PlanCurve frozen) {
    PlanCurve spliced = splice(second, frozen);
    return create(
        power,
        spliced.streamNames(),
        name -> {
          StepSeries own = getSeries(name);
          if (Setpoint.isDeferrable(name)) {
            return spliced.getSeries(name);
          }
          return own.getEndSecond() < second
              ? own
              : frozen.getSeries(name).crop(second, Integer.MAX_VALUE).fillGaps(own);
        });
  }

  /**
   * Returns whether the setpoints equal those of {@code other} from {@code second} on. A missing
   * value counts as 0.
   */
  public boolean hasSameSetpoints(PlanCurve other, int second) {
    return Stream.concat(streamNames(), other.streamNames())
        .allMatch(
            name ->
                getSeries(name)
                    .addScaled(other.getSeries(name), -1)
                    .crop(second, Integer.MAX_VALUE)
                    .listRuns()
                    .isEmpty());
  }

  /**
   * Returns this curve without the runs that {@code next} has moved or cancelled, so that no client
   * follows both. Any other setpoint takes the value of {@code next}.
   *
   * @param next the instruction from {@code midnightSecond} on, in seconds since then
   * @param nightSeconds the power loses those runs for this long
   */
  public PlanCurve withNextDate(PlanCurve next, int midnightSecond, int nightSeconds) {
    PlanCurve followed =
        create(
            power,
            streamNames(),
            name -> {
              boolean isDeferrable = Setpoint.isDeferrable(name);
              return getSeries(name)
                  .combine(
                      next.getSeries(name).shift(midnightSecond),
                      (own, later) ->
                          Double.isNaN(own) || Double.isNaN(later) || (isDeferrable && own == 0)
                              ? own
                              : later);
            });
    StepSeries change =
        followed
            .shiftDeferrableLoads(0)
            .sumLoads()
            .addScaled(shiftDeferrableLoads(0).sumLoads(), -1)
            .crop(0, Math.min(getEndSecond(), midnightSecond + nightSeconds));
    return new PlanCurve(power.addScaled(change, 1), followed.setpoints);
  }

  /** Returns this curve without the deferrable loads that never run, except {@code keptNames}. */
  public PlanCurve omitIdleLoads(Set<String> keptNames) {
    return create(
        power,
        streamNames()
            .filter(
                name ->
                    keptNames.contains(name)
                        || !Setpoint.isDeferrable(name)
                        || !getSeries(name).listRuns().isEmpty()),
        this::getSeries);
  }

  /** Returns only the setpoints of deferrable loads, {@code seconds} later. */
  public PlanCurve shiftDeferrableLoads(int seconds) {
    return create(
        StepSeries.EMPTY,
        streamNames().filter(Setpoint::isDeferrable),
        name -> getSeries(name).shift(seconds));
  }

  public Optional<Difference> findPowerDifference(PlanCurve other, int fromSecond, int toSecond) {
    return findDifference("the power", power, other.power, fromSecond, toSecond);
  }

  /** Like {@link #findDifference}, but also compares the named loads that this curve lacks. */
  Optional<Difference> findMutualDifference(PlanCurve other, int fromSecond, int toSecond) {
    return findDifference(other, fromSecond, toSecond)
        .or(
            () ->
                other
                    .findDifference(this, fromSecond, toSecond)
                    .map(
                        found ->
                            new Difference(
                                found.second, found.name, found.otherValue, found.value)));
  }

  /** Returns the longest step that divides a slot, and within which no value changes. */
  public int computeStepSeconds(int slotSeconds) {
    return IntStream.concat(power.streamStarts(), streamSetpointStarts())
        .reduce(slotSeconds, PlanCurve::computeGcd);
  }

  /** Returns the seconds at which a setpoint changes. */
  public IntStream streamSetpointStarts() {
    return setpoints.stream().flatMapToInt(setpoint -> setpoint.series().streamStarts());
  }

  static int computeGcd(int step, int second) {
    return second % step == 0
        ? step
        : BigInteger.valueOf(step).gcd(BigInteger.valueOf(second)).intValue();
  }

  static PlanCurve create(
      StepSeries power, Stream<String> names, Function<String, StepSeries> getSeries) {
    return new PlanCurve(
        power, names.distinct().map(name -> new Setpoint(name, getSeries.apply(name))).toList());
  }

  private PlanCurve mapSeries(UnaryOperator<StepSeries> operator) {
    return create(operator.apply(power), streamNames(), name -> operator.apply(getSeries(name)));
  }

  private static Optional<Difference> findDifference(
      String name, StepSeries series, StepSeries other, int fromSecond, int toSecond) {
    return series.findDifference(other, fromSecond, toSecond).stream()
        .mapToObj(
            second -> new Difference(second, name, series.getValue(second), other.getValue(second)))
        .findFirst();
  }
}
