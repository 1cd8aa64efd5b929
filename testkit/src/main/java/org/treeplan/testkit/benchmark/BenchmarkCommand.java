package org.treeplan.testkit.benchmark;

import java.io.IOException;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.treeplan.cli.generate.PlanFileWriter;
import org.treeplan.cli.local.ExitCleanup;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "benchmark",
    description =
        "Measure quality, speed and recovery on local clusters or a deployment. Exits with 1 on a wrong answer.")
public final class BenchmarkCommand implements Callable<Integer> {
  @Option(
      names = "--plans",
      arity = "1..*",
      paramLabel = "DIR",
      description = "Workloads: directories of plan files in kW (default: generated homes).")
  private List<Path> planDirectories = new ArrayList<>();

  @Option(
      names = "--agents",
      paramLabel = "N",
      description = "Number of generated homes (default: ${DEFAULT-VALUE}).")
  private int agentCount = 40_000;

  @Option(
      names = "--scenarios",
      split = ",",
      paramLabel = "NAME",
      description = {
        "Default: all of these.",
        "solve: the solve command, cold",
        "traffic: bytes sent per agent",
        "failover: the root's host, the ledger leader or a gateway is killed",
        "faults: runs under the standard faults",
        "fetch: every home fetches its final selection at once",
        "runs: fault-free runs"
      })
  private List<BenchmarkOptions.Scenario> scenarios = List.of(BenchmarkOptions.Scenario.values());

  static final class DeploymentOptions {
    @Option(
        names = "--manifest",
        required = true,
        paramLabel = "FILE",
        description =
            "Measure this running deployment of generated homes, started with --enable-fault-injection.")
    private Path manifestFile = Path.of("");

    @Option(
        names = "--first-date",
        required = true,
        paramLabel = "YYYY-MM-DD",
        description =
            "Each run takes the next date without a run. The hosts must hold plans for it.")
    private LocalDate firstDate = LocalDate.EPOCH;
  }

  @ArgGroup(exclusive = false)
  private @Nullable DeploymentOptions deployment;

  @Mixin private BenchmarkOptions options = new BenchmarkOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    System.out.printf(
        "Java %s, %s cores%n", Runtime.version(), Runtime.getRuntime().availableProcessors());
    Figures figures = new Figures();
    Random faultSeeds = new Random(options.seed);
    if (deployment == null) {
      measureLocalClusters(figures, faultSeeds);
    } else if (planDirectories.isEmpty()) {
      new DeploymentBenchmark(deployment.manifestFile, deployment.firstDate, scenarios, options)
          .measureScenarios(Workload.generateHomes(agentCount, options.seed), figures, faultSeeds);
    } else {
      throw new IllegalArgumentException("--manifest takes --agents and --seed, not --plans");
    }
    figures.printSummary();
    return 0;
  }

  private void measureLocalClusters(Figures figures, Random faultSeeds)
      throws IOException, InterruptedException {
    try (ExitCleanup cleanup = new ExitCleanup()) {
      if (planDirectories.isEmpty()) {
        planDirectories.add(cleanup.createTemporaryDirectory());
        PlanFileWriter.writeHomes(
            planDirectories.get(0), options.seed, IntStream.range(0, agentCount));
      }
      for (Path directory : planDirectories) {
        System.out.println("Workload " + directory);
        var benchmark = new WorkloadBenchmark(directory, options, figures, faultSeeds);
        for (BenchmarkOptions.Scenario scenario : scenarios) {
          benchmark.measureScenario(scenario);
        }
      }
    }
  }
}
