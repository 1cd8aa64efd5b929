package org.treeplan.cli.command;

import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.treeplan.cli.epos.CurveFile;
import org.treeplan.node.ledgerapi.RunOptions;
import org.treeplan.node.plans.PowerUnit;
import picocli.CommandLine.Option;

/** The options that define a run's objective. */
final class CostOptions {
  @Option(
      names = "--cost",
      paramLabel = "NAME",
      description =
          "Global cost to minimize: peak (default), variance, target, price, rss, rss-unit-length, rss-min-max, rmse or xcorr.")
  private @Nullable String cost;

  @Option(
      names = "--target",
      paramLabel = "FILE",
      description = "Target of the total per slot, for target, rss, rmse and xcorr.")
  private @Nullable Path targetFile;

  @Option(
      names = "--prices",
      paramLabel = "FILE",
      description = "Price per slot, for --cost price.")
  private @Nullable Path priceFile;

  @Option(names = "--lower-limit", paramLabel = "FILE", description = "Lowest total per slot.")
  private @Nullable Path lowerLimitFile;

  @Option(names = "--upper-limit", paramLabel = "FILE", description = "Highest total per slot.")
  private @Nullable Path upperLimitFile;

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

  void applyTo(RunOptions options, @Nullable Double planUnitWatts) throws IOException {
    Double unitWatts = planUnitWatts;
    if (unit != null) {
      unitWatts = (double) PowerUnit.parse(unit).getWatts();
    }
    options.cost = cost;
    options.alpha = alpha;
    options.beta = beta;
    options.costUnitWatts = unitWatts;
    options.prices = priceFile == null ? null : CurveFile.readValues(priceFile);
    options.targetWatts = readWatts(targetFile, unitWatts);
    options.lowerLimitWatts = readWatts(lowerLimitFile, unitWatts);
    options.upperLimitWatts = readWatts(upperLimitFile, unitWatts);
  }

  private static long @Nullable [] readWatts(@Nullable Path file, @Nullable Double unitWatts)
      throws IOException {
    if (file == null) {
      return null;
    }
    if (unitWatts == null) {
      throw new IllegalArgumentException("--cost-unit is required for the values in " + file);
    }
    return CurveFile.convertToWatts(CurveFile.readValues(file), unitWatts);
  }
}
