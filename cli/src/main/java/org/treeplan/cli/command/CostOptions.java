package org.treeplan.cli.command;

import java.io.IOException;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.treeplan.node.ledgerapi.RunOptions;
import org.treeplan.node.series.DecimalSeparator;
import org.treeplan.node.series.PowerUnit;
import org.treeplan.node.series.SeriesUnit;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that define a run's objective. */
final class CostOptions {
  @Option(
      names = "--cost",
      paramLabel = "NAME",
      description =
          "Global cost to minimize: peak, variance, target, price, rss, rss-unit-length, rss-min-max, rmse or xcorr (default: price with --prices, target with --target, else peak).")
  private @Nullable String cost;

  @Mixin private CurveOptions curveOptions = new CurveOptions();

  @Option(names = "--alpha", paramLabel = "X", description = "Weight of unfairness (default: 0).")
  private @Nullable Double alpha;

  @Option(names = "--beta", paramLabel = "X", description = "Weight of local cost (default: 0).")
  private @Nullable Double beta;

  @Option(
      names = "--cost-unit",
      paramLabel = "UNIT",
      description =
          "W, kW or MW: the unit of the target, the limits and the weighted cost (default: that of the plan files, if any).")
  private @Nullable String unit;

  static Optional<SeriesUnit> parseUnit(@Nullable String symbol) {
    return Optional.ofNullable(symbol)
        .map(text -> new SeriesUnit(PowerUnit.parse(text).getWatts(), false));
  }

  void applyTo(RunOptions options, @Nullable Double planUnitWatts, CurveAligner aligner)
      throws IOException {
    Optional<SeriesUnit> requestedUnit = parseUnit(unit);
    Optional<SeriesUnit> planUnit =
        Optional.ofNullable(planUnitWatts).map(watts -> new SeriesUnit(watts, false));
    options.cost = cost;
    options.alpha = alpha;
    options.beta = beta;
    options.costUnitWatts = requestedUnit.or(() -> planUnit).map(SeriesUnit::watts).orElse(null);
    curveOptions.applyTo(options, requestedUnit, planUnit, aligner);
  }

  @Nullable DecimalSeparator getDecimal() {
    return curveOptions.getDecimal();
  }
}
