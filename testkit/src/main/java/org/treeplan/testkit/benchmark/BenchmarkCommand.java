package org.treeplan.testkit.benchmark;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import org.treeplan.cli.generate.PlanFileWriter;
import org.treeplan.cli.local.ExitCleanup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "benchmark",
    description =
        "Measure quality, speed and recovery on local clusters. Exits with 1 on a wrong answer.")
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

  @Mixin private BenchmarkOptions options = new BenchmarkOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    System.out.printf(
        "Java %s, %s cores%n", Runtime.version(), Runtime.getRuntime().availableProcessors());
    Figures figures = new Figures();
    Random faultSeeds = new Random(options.seed);
    try (ExitCleanup cleanup = new ExitCleanup()) {
      if (planDirectories.isEmpty()) {
        planDirectories.add(cleanup.createTemporaryDirectory());
        PlanFileWriter.writeHomes(
            planDirectories.get(0), options.seed, IntStream.range(0, agentCount));
      }
      for (Path directory : planDirectories) {
        System.out.println("Workload " + directory);
        var benchmark =
            new WorkloadBenchmark(new Workload(directory), options, figures, faultSeeds);
        for (BenchmarkOptions.Scenario scenario : options.scenarios) {
          benchmark.measureScenario(scenario);
        }
      }
    }
    figures.printSummary();
    return 0;
  }
}
