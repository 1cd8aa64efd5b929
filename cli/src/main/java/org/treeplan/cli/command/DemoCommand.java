package org.treeplan.cli.command;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.treeplan.cli.local.ExitCleanup;
import org.treeplan.cli.local.PlanDirectory;
import org.treeplan.cli.solve.ProgressLog;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.core.validation.Arguments;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "demo", description = "Generate homes and solve them on a temporary local cluster.")
public final class DemoCommand implements Callable<Integer> {
  private static final long POPULATION_SEED = 1;

  @Option(
      names = "--agents",
      paramLabel = "N",
      description = "Number of homes (default on this machine: ${DEFAULT-VALUE}).")
  private int agentCount = Math.min(40_000, 2000 * Runtime.getRuntime().availableProcessors());

  @Option(
      names = "--output",
      paramLabel = "DIR",
      description = "Directory for the result files and report.html (default: write none).")
  private @Nullable Path outputDirectory;

  @Mixin private SolveOptions solveOptions = new SolveOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    Arguments.requireRange("--agents", agentCount, 1, Aggregate.MAX_AGENT_COUNT);
    try (ExitCleanup cleanup = new ExitCleanup()) {
      ProgressLog.printStep("Generating " + agentCount + " homes");
      return solveOptions.solvePlans(
          PlanDirectory.declareGeneratedHomes(POPULATION_SEED, agentCount),
          /* isUnitless= */ false,
          outputDirectory,
          cleanup);
    }
  }
}
