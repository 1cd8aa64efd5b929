package org.treeplan.node.ledgerapi;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.treeplan.core.cost.Limits;
import org.treeplan.core.cost.Objective;

/**
 * Finds an import or export peak above that of the default plans, as when all homes follow one
 * cheap hour. A slot with a limit is exempt, because the limit has its own warning.
 */
final class PeakWarnings {
  static final String RAISED = "peak_raised";

  /** Late homes and revisions change the total by less than this factor. */
  private static final double TOLERANCE_FACTOR = 1.05;

  private PeakWarnings() {}

  /** Both totals have one value per slot of the horizon. */
  static List<Warning> listWarnings(long[] beforeWatts, long[] afterWatts, Limits limits) {
    return Stream.of(
            findRise(beforeWatts, afterWatts, 1, limits.upperWatts()),
            findRise(beforeWatts, afterWatts, -1, limits.lowerWatts()))
        .flatMap(Optional::stream)
        .toList();
  }

  /** {@code sign} is 1 for import and -1 for export. */
  private static Optional<Warning> findRise(
      long[] beforeWatts, long[] afterWatts, int sign, long[] limitWatts) {
    long peakBefore = Arrays.stream(beforeWatts).map(watts -> sign * watts).reduce(0, Math::max);
    long peakAfter =
        IntStream.range(0, afterWatts.length)
            .filter(
                slot ->
                    slot >= limitWatts.length
                        || Math.abs(limitWatts[slot]) >= Objective.MAX_CURVE_VALUE)
            .mapToLong(slot -> sign * afterWatts[slot])
            .reduce(0, Math::max);
    // An export below the earlier import peak loads the grid no more than that peak did.
    long toleratedWatts = Math.max(peakBefore, Arrays.stream(beforeWatts).max().orElse(0));
    if (peakAfter <= TOLERANCE_FACTOR * toleratedWatts) {
      return Optional.empty();
    }
    return Optional.of(
        new Warning(
            RAISED,
            String.format(
                Locale.ROOT,
                "The run raises the %s peak from %,d W to %,d W.",
                sign > 0 ? "import" : "export",
                peakBefore,
                peakAfter),
            "Amend the day with %s, and add that option to the schedule."
                .formatted(sign > 0 ? "--upper-limit" : "--lower-limit"),
            null));
  }
}
