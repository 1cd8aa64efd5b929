package org.treeplan.cli.command;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.treeplan.node.series.PowerUnit;
import picocli.CommandLine.Option;

/** The options that name a directory of plan files and their unit. */
public final class PlanFileOptions {
  @Option(
      names = "--plans",
      required = true,
      paramLabel = "DIR",
      description = "Directory of agent_<id>.plans files.")
  private Path directory = Path.of("");

  @Option(names = "--unit", paramLabel = "UNIT", description = "Unit of the values: W, kW or MW.")
  private @Nullable String unit;

  @Option(
      names = "--scale",
      paramLabel = "X",
      description = "For unitless data: multiply each value by X before rounding it to an integer.")
  private @Nullable Double scale;

  public Path getDirectory() {
    return directory;
  }

  public boolean isUnitless() {
    return scale != null;
  }

  public double getWattsPerUnit() {
    if (unit != null && scale == null) {
      return PowerUnit.parse(unit).getWatts();
    }
    if (unit != null || scale == null) {
      throw new IllegalArgumentException("--plans requires exactly one of --unit and --scale");
    }
    if (!(scale > 0 && Double.isFinite(scale))) {
      throw new IllegalArgumentException(
          "--scale is " + scale + ", expected a positive finite number");
    }
    return scale;
  }
}
