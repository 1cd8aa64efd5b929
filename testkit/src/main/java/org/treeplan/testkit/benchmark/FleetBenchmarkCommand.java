package org.treeplan.testkit.benchmark;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;
import org.treeplan.cli.generate.PlanFileWriter;
import org.treeplan.cli.local.ClusterSpec;
import org.treeplan.cli.local.ExitCleanup;
import org.treeplan.cli.local.PlanDirectory;
import org.treeplan.cli.local.PlanOrigin;
import org.treeplan.testkit.fleet.FleetCluster;
import org.treeplan.testkit.fleet.FleetHistory;
import org.treeplan.testkit.fleet.FleetOptions;
import org.treeplan.testkit.fleet.LocalFleetCluster;
import org.treeplan.testkit.fleet.MachineOptions;
import org.treeplan.testkit.history.Verdict;
import org.treeplan.testkit.search.GridOption;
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
    LEADER,
    GATEWAY,
    RECONNECT,
    DELIVERY,
    EVENING,
    ROLES
  }

  /** The history checker sums the selections of the first and the last round. */
  private static final int SWEPT_ROUND_COUNT = 2;

  @Option(
      names = "--plans",
      paramLabel = "DIR",
      description =
          "A directory of plan files in kW, one per home, on every machine (default: generated homes).")
  private @Nullable Path planDirectory;

  @Option(
      names = "--agents",
      paramLabel = "N",
      description = "Number of generated homes (default: ${DEFAULT-VALUE}).")
  private int agentCount = 8_000;

  @Option(
      names = "--reseed",
      description = "Generate other plans for each run, with the next seed.")
  private boolean reseeds;

  @Option(
      names = "--check-history",
      description =
          "Let clients query the replicas and the homes throughout, and check their record.")
  private boolean checksHistory;

  @Option(
      names = "--warm-up",
      description = "Begin with one more fault-free run, which is reported as cold.")
  private boolean warmsUp;

  @Option(
      names = "--scenarios",
      split = ",",
      paramLabel = "NAME",
      description = {
        "In the order given; default: all of these.",
        "runs: fault-free runs",
        "standard: the standard faults",
        "leader, gateway: the standard faults, and that process is killed",
        "reconnect: all homes restart at once",
        "delivery: the meter readings of a past day are summed under the standard faults",
        "evening: a cap is tried, set and kept by rolling amendments while homes revise",
        "roles: the root and its children are separate processes, whose memory is measured"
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

  @Mixin private GridOption grid = new GridOption();
  @Mixin private FleetOptions fleetOptions = new FleetOptions();

  @ArgGroup(exclusive = false, heading = "To spread the processes over several machines:%n")
  private @Nullable MachineOptions machines;

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    if (machines != null && scenarios.contains(Scenario.ROLES)) {
      throw new IllegalArgumentException(
          "--scenarios includes roles, which starts processes on one machine; omit it with --deployment");
    }
    if (reseeds && planDirectory != null) {
      throw new IllegalArgumentException("--reseed applies to generated homes; omit it or --plans");
    }
    try (ExitCleanup cleanup = new ExitCleanup()) {
      Path directory =
          reusedDirectory == null ? options.createClusterDirectory(cleanup) : reusedDirectory;
      if (machines != null && !machines.isDriver(gatewayCount)) {
        machines.runProcesses(
            directory, gatewayCount, options.cluster.getJvmOptions(), fleetOptions);
        return 0;
      }
      return measureCluster(directory, cleanup) ? 0 : 1;
    }
  }

  /** Returns false if the history checker finds a violation. */
  private boolean measureCluster(Path directory, ExitCleanup cleanup)
      throws IOException, InterruptedException, ExecutionException {
    PlanDirectory plans =
        planDirectory == null
            ? PlanDirectory.declareGeneratedHomes(options.seed, agentCount)
            : PlanDirectory.validateFiles(planDirectory, PlanFileWriter.WATTS_PER_UNIT);
    PlanOrigin origin = plans.origin();
    DailyWorkloads workloads = new DailyWorkloads(plans, firstDate, reseeds);
    ClusterSpec spec = grid.lowerFloor(options.createSpec(plans).withDayCount(0));
    Instant start = Instant.now();
    FleetCluster cluster =
        machines == null
            ? LocalFleetCluster.start(directory, spec, gatewayCount, fleetOptions, cleanup)
            : machines.connectCluster(spec, gatewayCount);
    grid.storeGrid(cluster.getLedgerClient());
    Figures figures = new Figures();
    figures.addRun(
        "setup", FleetScenarios.describeInterval(cluster, start, "enroll_and_connect_s"));
    Optional<FleetHistory> history =
        checksHistory
            ? Optional.of(
                cleanup.addResource(
                    new FleetHistory(cluster, origin, workloads::getOrigin, directory)))
            : Optional.empty();
    var runner = new FleetScenarios(cluster, workloads, options, directory);
    if (warmsUp) {
      figures.addRun("cold", runner.measureScenario(Scenario.RUNS));
    }
    for (Scenario scenario : scenarios) {
      for (int index = 0; index < options.runCount; index++) {
        figures.addRun(scenario.name().toLowerCase(Locale.ROOT), runner.measureScenario(scenario));
      }
    }
    if (options.runCount > 1) {
      figures.printSummary();
    }
    if (history.isEmpty()) {
      return true;
    }
    Verdict verdict = history.get().checkHistory(SWEPT_ROUND_COUNT);
    System.out.println(verdict);
    return verdict.isPassed();
  }
}
