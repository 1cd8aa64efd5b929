package org.treeplan.cli.generate;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.stream.IntStream;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.node.plans.PlanFiles;

/** Writes generated homes as plan files in kW. */
public final class PlanFileWriter {
  public static final double WATTS_PER_UNIT = 1000;

  private PlanFileWriter() {}

  /** Writes the homes with the given indexes, which become their agent ids. Overwrites no file. */
  public static void writeHomes(Path directory, long seed, IntStream indexes) throws IOException {
    Files.createDirectories(directory);
    indexes
        .parallel()
        .forEach(
            index ->
                writePlans(
                    PlanFiles.getFile(directory, Integer.toString(index)),
                    HomeGenerator.generateHome(seed, index)));
  }

  private static void writePlans(Path file, PlanSet plans) {
    StringBuilder text = new StringBuilder();
    for (int plan = 0; plan < plans.getPlanCount(); plan++) {
      text.append((double) plans.getLocalCost(plan) / Aggregate.LOCAL_COST_SCALE);
      char separator = ':';
      for (int watts : plans.getWatts(plan)) {
        text.append(separator).append(BigDecimal.valueOf(watts, 3));
        separator = ',';
      }
      text.append('\n');
    }
    try {
      Files.writeString(file, text, StandardOpenOption.CREATE_NEW);
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }
}
