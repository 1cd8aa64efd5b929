package org.treeplan.testkit.benchmark;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.treeplan.cli.generate.PlanFileWriter;
import org.treeplan.cli.local.ClusterSpec;
import org.treeplan.cli.local.ExitCleanup;
import org.treeplan.cli.local.PlanDirectory;
import org.treeplan.testkit.fleet.FleetCluster;
import org.treeplan.testkit.fleet.LocalFleetCluster;
import org.treeplan.testkit.fleet.MachineOptions;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "benchmark",
    description =
        "Measure runs of separately enrolled and connected homes. Exits with 1 on a wrong answer.")
public final class FleetBenchmarkCommand implements Callable<Integer> {
  enum Scenario {
    RUNS,
    STANDARD,
    FAULTS,
    RECONNECT,
    ROLES
  }

  @Option(
      names = "--plans",
      required = true,
      paramLabel = "DIR",
      description = "A directory of plan files in kW, one per home.")
  private Path planDirectory = Path.of("");

  @Option(
      names = "--scenarios",
      split = ",",
      paramLabel = "NAME",
      description = {
        "Default: all of these.",
        "runs: fault-free runs",
        "standard: the standard faults",
        "faults: the standard faults, and a gateway is killed",
        "reconnect: all homes restart at once",
        "roles: the root and its children are processes with -Xmx64m"
      })
  private List<Scenario> scenarios = List.of(Scenario.values());

  @Option(
      names = "--reuse",
      paramLabel = "DIR",
      description = "Restart this cluster, which --data-dir has kept, instead of enrolling again.")
  private @Nullable Path reusedDirectory;

  @Option(
      names = "--first-date",
      paramLabel = "YYYY-MM-DD",
      description = "Date of the first run; each run needs a new date (default: tomorrow).")
  private LocalDate firstDate = ClusterSpec.createNominalDay().date();

  @Option(
      names = "--gateways",
      paramLabel = "N",
      description = "Standalone gateways beside the replicas (default: none).")
  private int gatewayCount;

  @Mixin private BenchmarkOptions options = new BenchmarkOptions();

  @ArgGroup(exclusive = false, heading = "To spread the processes over several machines:%n")
  private @Nullable MachineOptions machines;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (machines != null
        && (scenarios.contains(Scenario.FAULTS) || scenarios.contains(Scenario.ROLES))) {
      throw new IllegalArgumentException(
          "--scenarios includes faults or roles, which start processes on one machine; with --deployment, select from runs, standard and reconnect");
    }
    try (ExitCleanup cleanup = new ExitCleanup()) {
      if (machines == null || machines.isDriver(gatewayCount)) {
        measureScenarios(cleanup);
      } else {
        machines.runProcesses(
            createDataDirectory(cleanup), gatewayCount, options.cluster.getJvmOptions());
      }
    }
    return 0;
  }

  private Path createDataDirectory(ExitCleanup cleanup) throws IOException {
    return reusedDirectory == null ? options.createClusterDirectory(cleanup) : reusedDirectory;
  }

  private void measureScenarios(ExitCleanup cleanup) throws IOException, InterruptedException {
    PlanDirectory plans = PlanDirectory.validateFiles(planDirectory, PlanFileWriter.WATTS_PER_UNIT);
    Workload workload = Workload.readFiles(plans);
    int dayCount =
        options.runCount
            * (int) scenarios.stream().filter(scenario -> scenario != Scenario.RECONNECT).count();
    ClusterSpec spec = options.createSpec(plans).withDays(firstDate, dayCount);
    Iterator<LocalDate> dates = spec.listDates().iterator();
    Figures figures = new Figures();
    Random random = new Random(options.seed);
    long startNanos = System.nanoTime();
    FleetCluster cluster =
        machines == null
            ? LocalFleetCluster.start(createDataDirectory(cleanup), spec, gatewayCount, cleanup)
            : machines.connectCluster(spec, gatewayCount);
    figures.addRun("setup", Map.of("enroll_and_connect_s", (System.nanoTime() - startNanos) / 1e9));
    for (Scenario scenario : scenarios) {
      for (int index = 0; index < options.runCount; index++) {
        figures.addRun(
            scenario.name().toLowerCase(Locale.ROOT),
            switch (scenario) {
              case RUNS -> measureRun(cluster, workload, dates.next(), FaultSchedule.NONE);
              case STANDARD ->
                  measureRun(
                      cluster,
                      workload,
                      dates.next(),
                      new StandardFaults(cluster, workload.listAgentIds(), random.nextLong()));
              case FAULTS ->
                  measureRun(
                      cluster, workload, dates.next(), createFaults(cluster, workload, random));
              case ROLES -> measureSmallHeapRoles(cluster, workload, dates.next());
              case RECONNECT -> measureReconnection(cluster, workload);
            });
      }
    }
    figures.printSummary();
  }

  private static FaultSchedule createFaults(
      FleetCluster cluster, Workload workload, Random random) {
    return new GatewayKill(
        new StandardFaults(cluster, workload.listAgentIds(), random.nextLong()),
        (LocalFleetCluster) cluster,
        random);
  }

  private Map<String, Double> measureRun(
      FleetCluster cluster, Workload workload, LocalDate date, FaultSchedule faults)
      throws IOException, InterruptedException {
    int pollCountBefore = Arrays.stream(cluster.fetchPollCounts()).sum();
    long[] bytesBefore = cluster.fetchTransferredBytes();
    RunMeasurement run =
        new RunMeasurement(cluster, workload, date, faults, options).awaitVerification();
    long[] bytes = cluster.fetchTransferredBytes();
    Arrays.setAll(bytes, home -> bytes[home] - bytesBefore[home]);
    Arrays.sort(bytes);
    Map<String, Double> figures = run.computeConvergenceFigures();
    figures.put(
        "polls_per_home",
        (double) (Arrays.stream(cluster.fetchPollCounts()).sum() - pollCountBefore) / bytes.length);
    figures.put(
        "final_to_disk_ms",
        (double)
            Duration.between(
                    Objects.requireNonNull(run.getResult().run().finalizedAt()).toInstant(),
                    cluster.awaitStoredRounds(date))
                .toMillis());
    figures.put("uncounted_homes", (double) run.countInexactHomes());
    figures.put("iterations", (double) run.getResult().getFinalRound().iteration());
    figures.put("median_home_kb", bytes[bytes.length / 2] / 1e3);
    figures.put("max_home_kb", bytes[bytes.length - 1] / 1e3);
    return figures;
  }

  private static Map<String, Double> measureReconnection(FleetCluster cluster, Workload workload) {
    cluster.setStoppedHomes(Set.copyOf(workload.listAgentIds()));
    long startNanos = System.nanoTime();
    cluster.setStoppedHomes(Set.of());
    return Map.of("all_connected_s", (System.nanoTime() - startNanos) / 1e9);
  }

  private Map<String, Double> measureSmallHeapRoles(
      FleetCluster cluster, Workload workload, LocalDate date)
      throws IOException, InterruptedException {
    SmallHeapRoles roles = new SmallHeapRoles((LocalFleetCluster) cluster, workload.listAgentIds());
    Map<String, Double> figures =
        new RunMeasurement(cluster, workload, date, roles, options).computeConvergenceFigures();
    figures.putAll(roles.getFigures());
    return figures;
  }
}
