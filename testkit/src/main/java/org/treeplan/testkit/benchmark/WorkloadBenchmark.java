package org.treeplan.testkit.benchmark;

import java.io.IOException;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.treeplan.cli.generate.PlanFileWriter;
import org.treeplan.cli.local.ClusterSpec;
import org.treeplan.cli.local.ExitCleanup;
import org.treeplan.cli.local.LocalCluster;
import org.treeplan.cli.local.PlanDirectory;
import org.treeplan.node.fault.AgentTrafficMeter;
import org.treeplan.testkit.benchmark.BenchmarkOptions.Scenario;

/**
 * Measures the scenarios on one workload. Each cluster starts with a fault-free run, reported as
 * {@code first}; all other runs find its JIT compilers warm.
 */
final class WorkloadBenchmark {
  /** Each run needs its own date, and the hosts store one copy of the plans per date. */
  private static final int MAX_RUNS_PER_CLUSTER = 6;

  private interface RunTask {
    void measureRun(LocalCluster cluster, LocalDate date) throws IOException, InterruptedException;
  }

  private final PlanDirectory plans;
  private final Workload workload;
  private final BenchmarkOptions options;
  private final Figures figures;
  private final Random faultSeeds;

  WorkloadBenchmark(Path directory, BenchmarkOptions options, Figures figures, Random faultSeeds) {
    plans = PlanDirectory.validateFiles(directory, PlanFileWriter.WATTS_PER_UNIT);
    workload = Workload.readFiles(plans);
    this.options = options;
    this.figures = figures;
    this.faultSeeds = faultSeeds;
  }

  void measureScenario(Scenario scenario) throws IOException, InterruptedException {
    ClusterSpec separate = options.createSpec(plans);
    ClusterSpec shared = options.cluster.shareProcesses(separate);
    switch (scenario) {
      case SOLVE -> {
        for (int index = 0; index < options.runCount; index++) {
          figures.addRun("solve", ColdSolve.measureFigures(workload, shared));
        }
      }
      case FAILOVER -> {
        for (ProcessKill.Target target : ProcessKill.Target.values()) {
          repeatTask(separate, (cluster, date) -> measureFailover(target, cluster, date));
        }
      }
      case TRAFFIC -> repeatTask(shared, this::measureTraffic);
      case FAULTS -> repeatTask(shared, this::measureStandardFaults);
      case FETCH -> repeatTask(shared, this::measureFetch);
      case RUNS -> repeatTask(shared, this::measureWarmRun);
    }
  }

  private void repeatTask(ClusterSpec base, RunTask task) throws IOException, InterruptedException {
    for (int remaining = options.runCount; remaining > 0; remaining -= MAX_RUNS_PER_CLUSTER) {
      ClusterSpec spec = base.withDayCount(1 + Math.min(remaining, MAX_RUNS_PER_CLUSTER));
      try (ExitCleanup cleanup = new ExitCleanup()) {
        LocalCluster cluster =
            LocalCluster.start(options.createClusterDirectory(cleanup), spec, cleanup);
        List<LocalDate> dates = spec.listDates();
        figures.addRun(
            "first",
            measureRun(cluster, dates.get(0), FaultSchedule.NONE).computeFaultFreeFigures());
        for (LocalDate date : dates.subList(1, dates.size())) {
          task.measureRun(cluster, date);
        }
      }
    }
  }

  private void measureWarmRun(LocalCluster cluster, LocalDate date)
      throws IOException, InterruptedException {
    figures.addRun("warm", measureRun(cluster, date, FaultSchedule.NONE).computeFaultFreeFigures());
  }

  private void measureFetch(LocalCluster cluster, LocalDate date)
      throws IOException, InterruptedException {
    RunMeasurement run = measureRun(cluster, date, FaultSchedule.NONE);
    figures.addRun(
        "fetch",
        Map.of(SelectionRush.FIGURE, SelectionRush.measureMillis(cluster, run.getResult())));
  }

  private void measureTraffic(LocalCluster cluster, LocalDate date)
      throws IOException, InterruptedException {
    String path = "/v1/traffic-measurement";
    cluster.callHosts((host, client) -> client.sendRequest("PUT", path, null));
    measureRun(cluster, date, FaultSchedule.NONE);
    Map<String, Double> values = new TreeMap<>();
    for (var maxima :
        cluster.callHosts(
            (host, client) ->
                client.sendJson("DELETE", path, null, AgentTrafficMeter.Maxima.class))) {
      values.merge("member_kb_per_run", maxima.memberBytes() / 1e3, Math::max);
      values.merge("role_kb_per_iteration", maxima.iterationBytes() / 1e3, Math::max);
    }
    figures.addRun("traffic", values);
  }

  private void measureStandardFaults(LocalCluster cluster, LocalDate date)
      throws IOException, InterruptedException {
    FaultSchedule faults =
        new StandardFaults(cluster, workload.listAgentIds(), faultSeeds.nextLong());
    figures.addRun("faults", measureRun(cluster, date, faults).computeConvergenceFigures());
  }

  private void measureFailover(ProcessKill.Target target, LocalCluster cluster, LocalDate date)
      throws IOException, InterruptedException {
    ProcessKill kill = new ProcessKill(cluster, target);
    RunMeasurement run = measureRun(cluster, date, kill);
    figures.addRun(
        target.name().toLowerCase(Locale.ROOT) + "_kill",
        new TreeMap<>(
            Map.of(
                "ms_to_next_commit",
                kill.computeResumptionMillis(run.getResult()),
                RunMeasurement.GAP_FIGURE,
                run.computeGapPercent())));
  }

  private RunMeasurement measureRun(LocalCluster cluster, LocalDate date, FaultSchedule faults)
      throws IOException, InterruptedException {
    return new RunMeasurement(cluster, workload, date, faults, options).awaitVerification();
  }
}
