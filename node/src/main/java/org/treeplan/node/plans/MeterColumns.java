package org.treeplan.node.plans;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.treeplan.node.series.Column;
import org.treeplan.node.series.FlowDirection;
import org.treeplan.node.series.InputErrors;

/**
 * Refuses columns whose values relate like the channels of a meter and not like alternative plans.
 * A cost row declares that the columns of a spreadsheet are plans.
 */
final class MeterColumns {
  /** A column and its power in each step of the day. */
  record Series(Column column, double[] watts) {}

  private static final int PHASE_COUNT = 3;

  /** L1 to L3 are the standard names of the line conductors. */
  private static final Pattern PHASE_NAME =
      Pattern.compile(
          "((?<!\\p{L})l|(?<!\\p{Lu})L)[123](?!\\d)|(?i)(ph|f)ase[ _-]?[123abcrst](?!\\p{L})");

  private static final Pattern MEASUREMENT_NAME =
      Pattern.compile("(?i)power|energ|leistung|vermogen|channel|kana+l|circuit");

  /** A plan that never falls may still rise in the morning, the afternoon and the evening. */
  private static final int MAX_RISE_COUNT = 3;

  /** A device that starts within a step raises that step and the next. */
  private static final int MAX_CONSECUTIVE_RISE_COUNT = 2;

  /** The relative error of a sum of rounded readings. */
  private static final double ROUNDING_TOLERANCE = 0.02;

  /** The relative difference in energy above which a column may have another unit. */
  private static final double UNIT_TOLERANCE = 0.75;

  private MeterColumns() {}

  static void checkAlternatives(List<Series> plans) {
    if (plans.size() < 2) {
      return;
    }
    for (Series plan : plans) {
      Optional<String> cause =
          findCause(
              plan, plans.stream().filter(other -> !other.column.equals(plan.column)).toList());
      if (cause.isPresent()) {
        throw InputErrors.createError(
            "the column %s %s; keep one column of net power per alternative plan, or add a cost row if each column is one"
                .formatted(InputErrors.quoteText(plan.column.header()), cause.get()));
      }
    }
  }

  /**
   * Refuses a meter's register, which falls only at its daily reset. If {@code isDeclaredPlan}, it
   * must have no reset and rise in most steps.
   */
  static void checkNotCumulative(double[] energies, boolean isDeclaredPlan) {
    int riseCount = 0;
    int consecutiveRiseCount = 0;
    boolean hasRamp = false;
    boolean allowsReset = !isDeclaredPlan;
    for (int step = 1; step < energies.length; step++) {
      if (energies[step] < energies[step - 1]) {
        if (!allowsReset || !isReset(energies, step)) {
          return;
        }
        allowsReset = false;
      }
      boolean rises = energies[step] > energies[step - 1];
      riseCount += rises ? 1 : 0;
      consecutiveRiseCount = rises ? consecutiveRiseCount + 1 : 0;
      hasRamp |= consecutiveRiseCount > MAX_CONSECUTIVE_RISE_COUNT;
    }
    boolean risesInMostSteps = 2 * riseCount > energies.length;
    if (risesInMostSteps || (!isDeclaredPlan && (hasRamp || riseCount > MAX_RISE_COUNT))) {
      throw InputErrors.createError(
          "the values rise like cumulative meter readings; expected the energy per step, or mean power"
              + (risesInMostSteps ? "" : "; add a cost row if the column is a plan"));
    }
  }

  /**
   * A plan's only peak falls back to the base load, but a reset falls below both ends of the day.
   */
  private static boolean isReset(double[] energies, int step) {
    int lastStep = energies.length - 1;
    return step == lastStep
        ? energies[step] == 0 || energies[step] < energies[0]
        : energies[step] < Math.min(energies[0], energies[lastStep]) && energies[step] >= 0;
  }

  private static Optional<String> findCause(Series plan, List<Series> others) {
    if (isSum(plan, others)) {
      return Optional.of("is the sum of the others, as if they were parts of one plan");
    }
    if (others.stream().anyMatch(other -> isOppositeFlow(plan, other))) {
      return Optional.of("and another may be the import and the export of one plan");
    }
    String name = plan.column.getName();
    long siblingCount =
        others.stream()
            .filter(other -> differsByOneCharacter(name, other.column.getName()))
            .count();
    if (siblingCount > 0 && PHASE_NAME.matcher(name).find()) {
      return Optional.of("names one of several phases");
    }
    // Alternatives have the same base load, or move the same energy.
    if (others.stream()
        .anyMatch(
            other ->
                sharesBaseLoad(plan, other) || hasSimilarEnergy(plan, other, ROUNDING_TOLERANCE))) {
      return Optional.empty();
    }
    if (siblingCount == PHASE_COUNT - 1 && MEASUREMENT_NAME.matcher(name).find()) {
      return Optional.of(
          "may be one of three phases, since it shares neither load nor energy with another");
    }
    boolean hasOwnUnit =
        plan.column.getQuantity() == Column.Quantity.POWER && !plan.column.hasSharedUnit();
    return !hasOwnUnit
            && sumMagnitudes(plan) > 0
            && others.stream().anyMatch(other -> sumMagnitudes(other) > 0)
            && others.stream().noneMatch(other -> findPeak(plan) == findPeak(other))
            && others.stream().noneMatch(other -> hasSimilarEnergy(plan, other, UNIT_TOLERANCE))
        ? Optional.of(
            "has no unit in its header and another magnitude than the others, so not all may be plans")
        : Optional.empty();
  }

  /** Returns whether both have the same load in a quarter of the steps. */
  private static boolean sharesBaseLoad(Series plan, Series other) {
    long equalCount =
        streamSteps(plan)
            .filter(step -> plan.watts[step] != 0 && plan.watts[step] == other.watts[step])
            .count();
    return 4 * equalCount >= plan.watts.length;
  }

  private static boolean isSum(Series plan, List<Series> others) {
    double error =
        streamSteps(plan)
            .mapToDouble(
                step ->
                    Math.abs(
                        plan.watts[step]
                            - others.stream().mapToDouble(other -> other.watts[step]).sum()))
            .sum();
    return error <= ROUNDING_TOLERANCE * sumMagnitudes(plan)
        && others.stream().filter(other -> sumMagnitudes(other) > 0).count() > 1;
  }

  /**
   * Import and export have headers that differ only in the direction, or rarely flow in one step.
   */
  private static boolean isOppositeFlow(Series plan, Series other) {
    Optional<String> name = FlowDirection.IMPORT.removeFrom(plan.column.getName());
    long overlapCount =
        streamSteps(plan).filter(step -> plan.watts[step] != 0 && other.watts[step] != 0).count();
    long activeCount =
        streamSteps(plan).filter(step -> plan.watts[step] != 0 || other.watts[step] != 0).count();
    // The plans of a single device do not overlap either, but have the same power when it runs,
    // or the same energy and idle steps.
    return (name.isPresent()
            && name.equals(FlowDirection.EXPORT.removeFrom(other.column.getName()))
            && !sharesBaseLoad(plan, other))
        || (2 * activeCount > plan.watts.length
            && 2 * overlapCount < activeCount
            && findPeak(plan) != findPeak(other)
            && (activeCount == plan.watts.length
                || !hasSimilarEnergy(plan, other, ROUNDING_TOLERANCE)));
  }

  private static double findPeak(Series plan) {
    return Arrays.stream(plan.watts).max().orElse(0);
  }

  private static boolean differsByOneCharacter(String name, String other) {
    return name.length() > 1
        && name.length() == other.length()
        && IntStream.range(0, name.length())
                .filter(index -> name.charAt(index) != other.charAt(index))
                .count()
            == 1;
  }

  private static boolean hasSimilarEnergy(Series plan, Series other, double tolerance) {
    return Math.abs(Arrays.stream(plan.watts).sum() - Arrays.stream(other.watts).sum())
        <= tolerance * Math.max(sumMagnitudes(plan), sumMagnitudes(other));
  }

  private static double sumMagnitudes(Series plan) {
    return Arrays.stream(plan.watts).map(Math::abs).sum();
  }

  private static IntStream streamSteps(Series plan) {
    return IntStream.range(0, plan.watts.length);
  }
}
