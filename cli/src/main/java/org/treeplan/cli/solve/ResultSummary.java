package org.treeplan.cli.solve;

import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import org.treeplan.cli.grid.GridText;
import org.treeplan.core.cost.Limits;
import org.treeplan.core.cost.Objective;
import org.treeplan.node.ledgerapi.RoundView;

/** Describes a result as text. */
public final class ResultSummary {
  /** Rounds up, so that the printed percentage is still proven. */
  private static final MathContext EXCESS_PRECISION = new MathContext(2, RoundingMode.UP);

  private ResultSummary() {}

  /** {@code unitlessScale} is the factor that made integers of unitless data, or null for power. */
  public static String describeResult(SolveResult result, @Nullable Double unitlessScale) {
    RoundView round = result.getFinalRound();
    return """
        Before: peak %s
        After:  %s
        %s of %s agents left their default plan (cost: %s; %s iterations).
        The committed total is exactly the sum of the agents' selections.
        """
            .formatted(
                formatPower(
                    Arrays.stream(result.baseline().totalWatts()).max().orElseThrow(),
                    unitlessScale),
                describePeak(round.peakWatts(), round.lowerBoundWatts(), unitlessScale),
                round.movedCount(),
                round.agentCount(),
                result.run().cost(),
                round.iteration())
        + GridText.describeLimits(result.run());
  }

  /** Returns the unweighted global cost, the local cost, and the limits that are not met. */
  public static String describeCost(SolveResult result, Objective objective) {
    RoundView round = result.getFinalRound();
    return String.format(
            Locale.ROOT,
            "Cost (%s): %.6g, from %.6g in round 0; mean local cost: %.6g%n",
            objective.name(),
            objective.computeGlobalCost(round.totalWatts()),
            objective.computeGlobalCost(result.rounds().get(0).totalWatts()),
            round.meanLocalCost())
        + (objective.limits().isEmpty()
            ? ""
            : "Limits: " + describeViolations(round.limitViolations()) + "\n");
  }

  public static String describeViolations(List<Limits.Violation> violations) {
    return violations.stream()
        .max(Comparator.comparingLong(Limits.Violation::computeDistanceWatts))
        .map(
            worst ->
                "NOT MET in %s slots; the worst is slot %s, with a total of %s W and a limit of %s W"
                    .formatted(
                        violations.size(), worst.slot(), worst.totalWatts(), worst.limitWatts()))
        .orElse("met in every slot");
  }

  static String describePeak(
      long peakWatts, @Nullable Long lowerBoundWatts, @Nullable Double unitlessScale) {
    String peak = "peak " + formatPower(peakWatts, unitlessScale);
    if (lowerBoundWatts == null) {
      return peak;
    }
    return peak
        + ", proven within "
        + formatExcess(peakWatts, lowerBoundWatts, unitlessScale)
        + " of the best possible";
  }

  static String formatExcess(long peakWatts, long lowerBoundWatts, @Nullable Double unitlessScale) {
    long excessWatts = peakWatts - lowerBoundWatts;
    return lowerBoundWatts <= 0
        ? formatPower(excessWatts, unitlessScale)
        : BigDecimal.valueOf(100 * excessWatts)
                .divide(BigDecimal.valueOf(lowerBoundWatts), EXCESS_PRECISION)
                .toPlainString()
            + "%";
  }

  private static String formatPower(long watts, @Nullable Double unitlessScale) {
    if (unitlessScale != null) {
      return String.format(Locale.ROOT, "%.6g", watts / unitlessScale);
    }
    if (Math.abs(watts) < 1000) {
      return watts + " W";
    }
    return Math.abs(watts) < 1_000_000
        ? String.format(Locale.ROOT, "%.2f kW", watts / 1e3)
        : String.format(Locale.ROOT, "%.2f MW", watts / 1e6);
  }
}
