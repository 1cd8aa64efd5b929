package org.treeplan.testkit.benchmark;

import java.io.IOException;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.treeplan.cli.client.RunClient;
import org.treeplan.cli.local.ClusterClient;
import org.treeplan.cli.local.ClusterManifest;
import org.treeplan.node.config.ConfigFiles;
import org.treeplan.testkit.benchmark.BenchmarkOptions.Scenario;

/** Measures a running deployment whose hosts hold the workload's plans for consecutive dates. */
final class DeploymentBenchmark {
  private final ClusterClient cluster;
  private final BenchmarkOptions options;
  private final List<Scenario> scenarios;
  private LocalDate date;

  DeploymentBenchmark(
      Path manifestFile, LocalDate firstDate, List<Scenario> scenarios, BenchmarkOptions options)
      throws IOException {
    if (!Set.of(Scenario.RUNS, Scenario.FAULTS, Scenario.FETCH).containsAll(scenarios)
        || options.roundTripMillis > 0) {
      throw new IllegalArgumentException(
          "--manifest needs --scenarios with only runs, faults or fetch, and no --round-trip-ms");
    }
    this.options = options;
    this.scenarios = scenarios;
    cluster = new ClusterClient(ConfigFiles.readFile(manifestFile, ClusterManifest.class));
    date = firstDate;
  }

  void measureScenarios(Workload workload, Figures figures, Random faultSeeds)
      throws IOException, InterruptedException {
    for (Scenario scenario : scenarios) {
      if (scenario == Scenario.FAULTS) {
        measureFaultRuns(workload, figures, faultSeeds);
      } else {
        measureFaultFreeRuns(workload, figures, scenario == Scenario.FETCH);
      }
    }
  }

  /** Each run is verified while the next one joins. */
  private void measureFaultRuns(Workload workload, Figures figures, Random faultSeeds)
      throws IOException, InterruptedException {
    CompletableFuture<Void> reported = CompletableFuture.completedFuture(null);
    for (int index = 0; index < options.runCount && !reported.isCompletedExceptionally(); index++) {
      skipUsedDates();
      // The date varies the schedules between invocations with the same --seed.
      var faults =
          new StandardFaults(
              cluster, workload.listAgentIds(), faultSeeds.nextLong() + date.toEpochDay());
      var run = new RunMeasurement(cluster, workload, date, faults, options);
      reported =
          reported.thenRunAsync(
              () -> {
                Map<String, Double> values = run.computeConvergenceFigures();
                System.out.print(run.getResult().run().date() + " ");
                figures.addRun("faults", values);
              });
    }
    reported.join();
  }

  private void measureFaultFreeRuns(Workload workload, Figures figures, boolean withFetch)
      throws IOException, InterruptedException {
    for (int index = 0; index < options.runCount; index++) {
      skipUsedDates();
      System.out.print(date + " ");
      var run = new RunMeasurement(cluster, workload, date, FaultSchedule.NONE, options);
      figures.addRun("runs", run.computeFaultFreeFigures());
      if (withFetch) {
        figures.addRun(
            "fetch",
            Map.of(SelectionRush.FIGURE, SelectionRush.measureMillis(cluster, run.getResult())));
      }
    }
  }

  private void skipUsedDates() throws IOException, InterruptedException {
    while (!new RunClient(cluster.getLedgerClient()).listRuns(date).isEmpty()) {
      date = date.plusDays(1);
    }
  }
}
