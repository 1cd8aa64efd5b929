package org.treeplan.cli.command;

import java.io.IOException;
import org.jspecify.annotations.Nullable;
import org.treeplan.core.calendar.Horizon;
import org.treeplan.core.optimize.SearchSettings;
import org.treeplan.node.ledgerapi.RunOptions;
import org.treeplan.node.series.DecimalSeparator;
import org.treeplan.protocol.run.TreeSettings;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The picocli mixin for {@link RunOptions}. The ledger validates the values. */
public final class RunSettingsOptions {
  @Mixin private CostOptions costOptions = new CostOptions();

  @Option(
      names = "--lookahead-hours",
      paramLabel = "N",
      description =
          "Hours after the delivery day that count too, if homes submit plans for them (default: "
              + Horizon.DEFAULT_LOOKAHEAD_HOURS
              + ").")
  private @Nullable Integer lookaheadHours;

  @Option(
      names = "--fanout",
      paramLabel = "N",
      description = "Children per tree node (default: " + TreeSettings.DEFAULT_FANOUT + ").")
  private @Nullable Integer fanout;

  @Option(
      names = "--cohort-size",
      paramLabel = "N",
      description =
          "Minimum agents per tree node (default: " + TreeSettings.DEFAULT_COHORT_SIZE + ").")
  private @Nullable Integer cohortSize;

  @Option(
      names = "--min-movers",
      paramLabel = "N",
      description =
          "Fewest changed plans in a sum that is unmasked (default: "
              + TreeSettings.DEFAULT_MIN_MOVERS
              + ").")
  private @Nullable Integer minMovers;

  @Option(
      names = "--max-iterations",
      paramLabel = "N",
      description = "Iteration limit (default: " + SearchSettings.DEFAULT_MAX_ITERATIONS + ").")
  private @Nullable Integer maxIterations;

  @Option(
      names = "--burden-weight",
      paramLabel = "W",
      description =
          "From 0 (the default) to 1. Each home rests on a share of the days: W times its recent burden.")
  private @Nullable Double burdenWeight;

  @Option(
      names = "--seed",
      paramLabel = "N",
      description =
          "Seed for the cohorts and tree roles of a roster of stand-ins (default: random).")
  private @Nullable Long seed;

  /** Sets {@code options}; {@code planUnitWatts} is null if the command reads no plan files. */
  public void applyTo(RunOptions options, @Nullable Double planUnitWatts, CurveAligner aligner)
      throws IOException {
    costOptions.applyTo(options, planUnitWatts, aligner);
    options.lookaheadHours = lookaheadHours;
    options.fanout = fanout;
    options.cohortSize = cohortSize;
    options.minMovers = minMovers;
    options.maxIterations = maxIterations;
    options.burdenWeight = burdenWeight;
    options.seed = seed;
  }

  @Nullable DecimalSeparator getDecimal() {
    return costOptions.getDecimal();
  }
}
