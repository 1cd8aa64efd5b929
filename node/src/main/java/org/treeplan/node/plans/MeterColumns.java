package org.treeplan.node.plans;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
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
          "((?<!\\p{L})l|(?<!\\p{Lu})P?L)[123](?!\\d)|(?i)(ph|f)ase[ _-]?[123abcrst](?!\\p{L})");

  /** The characters that enumerate three phases. OBIS codes begin with 2, 4 and 6. */
  private static final Set<String> PHASE_ENUMERATIONS = Set.of("123", "abc", "rst", "uvw", "246");

  /** Excludes "plant", and short words inside others, as in "Grundlast". */
  private static final Pattern PLAN_NAME =
      Pattern.compile(
          "(?i)plan(?!t)|opti[oe]|variant|s[cz]enario|alternati|candidate|choice|schedule|profi|strateg|program"
              + "|(alt|case|model{0,2}|run)(?-i:(?!\\p{Ll}))");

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
   * Refuses a meter's register, which falls only at its daily reset or during a dropout. If {@code
   * isDeclaredPlan}, it must never fall, and rise in most steps.
   */
  static void checkNotCumulative(double[] energies, boolean isDeclaredPlan) {
    int riseCount = 0;
    int consecutiveRiseCount = 0;
    boolean hasRamp = false;
    boolean hasReset = false;
    int dropoutEnd = 0;
    for (int step = 1; step < energies.length; step++) {
      if (energies[step] < energies[step - 1]) {
        OptionalInt recoveryStep = findRecoveryStep(energies, step);
        if (isDeclaredPlan || (recoveryStep.isEmpty() && (hasReset || !isReset(energies, step)))) {
          return;
        }
        hasReset |= recoveryStep.isEmpty();
        dropoutEnd = recoveryStep.orElse(dropoutEnd);
      }
      boolean rises = step > dropoutEnd && energies[step] > energies[step - 1];
      riseCount += rises ? 1 : 0;
      consecutiveRiseCount = rises ? consecutiveRiseCount + 1 : 0;
      hasRamp |= consecutiveRiseCount > MAX_CONSECUTIVE_RISE_COUNT;
    }
    boolean risesInMostSteps = 2 * riseCount > energies.length;
    if (risesInMostSteps || (!isDeclaredPlan && (hasRamp || riseCount > MAX_RISE_COUNT))) {
      boolean hasFall = hasReset || dropoutEnd > 0;
      throw InputErrors.createError(
          "the values rise like cumulative meter readings; expected the energy per step, or mean power"
              + (risesInMostSteps && !hasFall ? "" : "; add a cost row if the column is a plan"));
    }
  }

  /** Returns the step after the zeros from {@code fallStep}, if it regains the earlier reading. */
  private static OptionalInt findRecoveryStep(double[] energies, int fallStep) {
    return IntStream.range(fallStep, energies.length)
        .dropWhile(step -> energies[step] == 0)
        .limit(1)
        .filter(step -> energies[step] >= energies[fallStep - 1])
        .findFirst();
  }

  /**
   * A plan's only peak falls back to the base load and stays there. A reset falls below both ends
   * of the day: to zero, or to the first reading of a load that then raises it further.
   */
  private static boolean isReset(double[] energies, int step) {
    int lastStep = energies.length - 1;
    double reading = energies[step];
    return step == lastStep
        ? reading == 0 || reading < energies[0]
        : reading < Math.min(energies[0], energies[lastStep])
            && (reading == 0 || (reading > 0 && energies[step + 1] > reading));
  }

  private static Optional<String> findCause(Series plan, List<Series> others) {
    if (isSum(plan, others)) {
      return Optional.of("is the sum of the others, as if they were parts of one plan");
    }
    if (others.stream().anyMatch(other -> isOppositeFlow(plan, other))) {
      return Optional.of("and another may be the import and the export of one plan");
    }
    String name = plan.column.getName();
    List<Series> siblings =
        others.stream()
            .filter(other -> differsByOneCharacter(name, other.column.getName()))
            .toList();
    // "PL" also abbreviates "plan", so it takes all three phases.
    if (siblings.size() >= (name.startsWith("PL") ? 2 : 1) && PHASE_NAME.matcher(name).find()) {
      return Optional.of("names one of several phases");
    }
    // Alternatives have the same base load, or move the same energy.
    if (others.stream()
        .anyMatch(
            other ->
                sharesBaseLoad(plan, other) || hasSimilarEnergy(plan, other, ROUNDING_TOLERANCE))) {
      return Optional.empty();
    }
    if (mayBePhase(plan, siblings)) {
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

  /**
   * Phases are enumerated, and unlike the plans of one device, they have load for most of the day.
   */
  private static boolean mayBePhase(Series plan, List<Series> siblings) {
    String name = plan.column.getName();
    if (siblings.size() != PHASE_COUNT - 1) {
      return false;
    }
    int index = Arrays.mismatch(name.toCharArray(), siblings.get(0).column.getName().toCharArray());
    if (PLAN_NAME.matcher(new StringBuilder(name).replace(index, index + 1, " ")).find()) {
      return false;
    }
    String enumeration =
        Stream.concat(Stream.of(plan), siblings.stream())
            .map(series -> series.column.getName().substring(index, index + 1))
            .sorted()
            .collect(Collectors.joining());
    long activeCount = streamSteps(plan).filter(step -> plan.watts[step] != 0).count();
    return MEASUREMENT_NAME.matcher(name).find()
        || (PHASE_ENUMERATIONS.contains(enumeration.toLowerCase(Locale.ROOT))
            && 2 * activeCount > plan.watts.length
            && siblings.stream().noneMatch(other -> isScaledCopy(plan, other)));
  }

  private static boolean isScaledCopy(Series plan, Series other) {
    double factor = sumMagnitudes(other) / sumMagnitudes(plan);
    double error =
        streamSteps(plan)
            .mapToDouble(step -> Math.abs(factor * plan.watts[step] - other.watts[step]))
            .sum();
    return error < ROUNDING_TOLERANCE * sumMagnitudes(other);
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
