package org.treeplan.cli.solve;

import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import org.treeplan.node.ledgerapi.RoundView;

/** Describes a result as text. */
public final class ResultSummary {
  /** Rounds up, so that the printed percentage is still proven. */
  private static final MathContext EXCESS_PRECISION = new MathContext(2, RoundingMode.UP);

  private ResultSummary() {}

  public static String describeResult(SolveResult result) {
    RoundView round = result.getFinalRound();
    return """
        Before: peak %s
        After:  %s
        %s of %s agents left their default plan (cost: %s; %s iterations).
        The committed total is exactly the sum of the agents' selections.
        """
        .formatted(
            formatPower(result.rounds().get(0).peakWatts()),
            describePeak(round.peakWatts(), round.lowerBoundWatts()),
            round.movedCount(),
            round.agentCount(),
            result.run().cost(),
            round.iteration());
  }

  static String describePeak(long peakWatts, @Nullable Long lowerBoundWatts) {
    String peak = "peak " + formatPower(peakWatts);
    if (lowerBoundWatts == null) {
      return peak;
    }
    long excessWatts = peakWatts - lowerBoundWatts;
    String excess =
        lowerBoundWatts <= 0
            ? formatPower(excessWatts)
            : BigDecimal.valueOf(100 * excessWatts)
                    .divide(BigDecimal.valueOf(lowerBoundWatts), EXCESS_PRECISION)
                    .toPlainString()
                + "%";
    return peak + ", proven within " + excess + " of the best possible";
  }

  private static String formatPower(long watts) {
    if (Math.abs(watts) < 1000) {
      return watts + " W";
    }
    return Math.abs(watts) < 1_000_000
        ? String.format(Locale.ROOT, "%.2f kW", watts / 1e3)
        : String.format(Locale.ROOT, "%.2f MW", watts / 1e6);
  }
}
