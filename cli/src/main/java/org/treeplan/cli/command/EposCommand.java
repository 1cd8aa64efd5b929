package org.treeplan.cli.command;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.treeplan.cli.epos.EposExperiment;
import org.treeplan.cli.epos.EposTables;
import org.treeplan.cli.local.ClusterSpec;
import org.treeplan.cli.local.ExitCleanup;
import org.treeplan.cli.local.LocalCluster;
import org.treeplan.cli.local.PlanDirectory;
import org.treeplan.cli.solve.ResultFiles;
import org.treeplan.cli.solve.ResultSummary;
import org.treeplan.cli.solve.SolveResult;
import org.treeplan.cli.solve.Solver;
import org.treeplan.core.optimize.SearchSettings;
import org.treeplan.node.ledgerapi.OpenRunBody;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "epos",
    description = "Run an I-EPOS configuration in classic mode on a temporary local cluster.")
public final class EposCommand implements Callable<Integer> {
  @Parameters(paramLabel = "DIR", description = "The directory that contains conf and datasets.")
  private Path rootDirectory = Path.of("");

  @Option(
      names = "--config",
      paramLabel = "FILE",
      description = "Default: DIR/conf/epos.properties.")
  private @Nullable Path configFile;

  @Option(
      names = "--output",
      required = true,
      paramLabel = "DIR",
      description = "Directory for global-cost.csv, selected-plans.csv and global-response.csv.")
  private Path outputDirectory = Path.of("");

  @Mixin private LocalClusterOptions clusterOptions = new LocalClusterOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    EposExperiment experiment =
        new EposExperiment(
            rootDirectory,
            configFile == null ? rootDirectory.resolve("conf/epos.properties") : configFile);
    OpenRunBody first = experiment.createSettings(0);
    SearchSettings search = first.createSearchSettings();
    int simulationCount = experiment.getSimulationCount();
    try (ExitCleanup cleanup = new ExitCleanup()) {
      Path planDirectory = cleanup.createTemporaryDirectory();
      experiment.writePlanFiles(planDirectory);
      ClusterSpec spec =
          SolveOptions.createSpec(
              PlanDirectory.validateFiles(planDirectory, experiment.getScale()),
              first,
              clusterOptions);
      Files.createDirectories(outputDirectory);
      LocalCluster cluster = LocalCluster.start(cleanup.createTemporaryDirectory(), spec, cleanup);
      EposTables tables = new EposTables();
      for (int simulation = 0; simulation < simulationCount; simulation++) {
        SolveResult result =
            Solver.solvePlans(
                cluster,
                simulation == 0 ? first : experiment.createSettings(simulation),
                Duration.ofDays(1),
                experiment.getScale());
        tables.addRun(result, search, experiment.getScale());
        System.out.print(
            "Simulation "
                + simulation
                + "\n"
                + ResultSummary.describeCost(result, search.objective()));
      }
      ResultFiles.writeFiles(outputDirectory, tables.formatFiles());
    }
    return 0;
  }
}
