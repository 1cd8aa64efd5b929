package org.treeplan.testkit.benchmark;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import org.treeplan.cli.local.PlanOrigin;
import org.treeplan.testkit.benchmark.FleetBenchmarkCommand.Scenario;
import org.treeplan.testkit.fleet.FleetCluster;
import org.treeplan.testkit.fleet.FleetHistory;
import org.treeplan.testkit.fleet.LocalFleetCluster;

/** Measures the scenarios of {@code fleet benchmark} on one cluster, each run on the next date. */
final class FleetScenarios {
  private final FleetCluster cluster;
  private final Workload workload;
  private final PlanOrigin origin;
  private final BenchmarkOptions options;
  private final Optional<FleetHistory> history;
  private final Random faultSeeds;
  private LocalDate nextDate;
  private LocalDate pastDate = LocalDate.now(ZoneOffset.UTC);

  FleetScenarios(
      FleetCluster cluster,
      Workload workload,
      PlanOrigin origin,
      BenchmarkOptions options,
      LocalDate firstDate,
      Optional<FleetHistory> history) {
    this.cluster = cluster;
    this.workload = workload;
    this.origin = origin;
    this.options = options;
    this.history = history;
    faultSeeds = new Random(options.seed);
    nextDate = firstDate;
  }

  /** Returns the seconds since {@code start} as {@code name}, and the CPU time in them. */
  static Map<String, Double> describeInterval(FleetCluster cluster, Instant start, String name) {
    Instant end = Instant.now();
    Map<String, Double> figures = new LinkedHashMap<>();
    figures.put(name, Duration.between(start, end).toMillis() / 1e3);
    figures.putAll(FleetRun.fetchUsageFigures(cluster, start, end));
    return figures;
  }

  Map<String, Double> measureScenario(Scenario scenario) throws IOException, InterruptedException {
    return switch (scenario) {
      case RUNS -> measureRun(FaultSchedule.NONE, Optional.empty());
      case STANDARD -> measureRun(createStandardFaults(), Optional.empty());
      case LEADER -> measureFailover(ProcessKill.Target.LEADER);
      case GATEWAY -> measureFailover(ProcessKill.Target.GATEWAY);
      case RECONNECT -> measureReconnection();
      case DELIVERY -> measureDelivery();
      case EVENING -> measureEvening();
      case ROLES -> measureSmallHeapRoles();
    };
  }

  private Map<String, Double> measureFailover(ProcessKill.Target target)
      throws IOException, InterruptedException {
    return measureRun(createStandardFaults(), Optional.of(new ProcessKill(cluster, target)));
  }

  private Map<String, Double> measureRun(FaultSchedule agentFaults, Optional<ProcessKill> kill)
      throws IOException, InterruptedException {
    LocalDate date = prepareNextDate();
    FleetRun observer = new FleetRun(cluster, date, kill);
    List<FaultSchedule> schedules = new ArrayList<>(List.of(observer, agentFaults));
    kill.ifPresent(schedules::add);
    RunMeasurement run =
        new RunMeasurement(cluster, workload, date, FaultSchedule.combine(schedules), options);
    history.ifPresent(
        record ->
            record.addOfflineHomes(run.getResult().run().id(), agentFaults.getOfflineAgentIds()));
    return observer.reportRun(run.awaitVerification());
  }

  private Map<String, Double> measureReconnection() throws IOException, InterruptedException {
    cluster.setStoppedHomes(Set.copyOf(workload.listAgentIds()));
    Instant start = Instant.now();
    cluster.setStoppedHomes(Set.of());
    return describeInterval(cluster, start, "all_connected_s");
  }

  private Map<String, Double> measureSmallHeapRoles() throws IOException, InterruptedException {
    var roles = new SmallHeapRoles((LocalFleetCluster) cluster, workload.listAgentIds());
    Map<String, Double> figures =
        new RunMeasurement(cluster, workload, prepareNextDate(), roles, options)
            .computeConvergenceFigures();
    figures.putAll(roles.getFigures());
    return figures;
  }

  private Map<String, Double> measureDelivery() throws IOException, InterruptedException {
    pastDate = pastDate.minusDays(1);
    cluster.importPlans(origin, List.of(pastDate));
    var result =
        new RunMeasurement(cluster, workload, pastDate, FaultSchedule.NONE, options)
            .awaitVerification();
    return new DeliveryMeasurement(
            cluster, workload, pastDate, result.getResult().selections(), faultSeeds.nextLong())
        .measureRuns(createStandardFaults());
  }

  private Map<String, Double> measureEvening() throws IOException, InterruptedException {
    LocalDate date = prepareNextDate();
    new RunMeasurement(cluster, workload, date, FaultSchedule.NONE, options).awaitVerification();
    var revisions =
        new ForecastRevisions(
            cluster, origin, workload.listAgentIds(), date, faultSeeds.nextLong());
    return new EveningMeasurement(cluster, date, revisions).measureEvening(options.amendmentCount);
  }

  private StandardFaults createStandardFaults() {
    return new StandardFaults(cluster, workload.listAgentIds(), faultSeeds.nextLong());
  }

  private LocalDate prepareNextDate() throws IOException, InterruptedException {
    LocalDate date = nextDate;
    nextDate = date.plusDays(1);
    cluster.importPlans(origin, List.of(date));
    return date;
  }
}
