package org.treeplan.testkit.benchmark;

import java.io.IOException;
import java.nio.file.Path;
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
import org.treeplan.testkit.benchmark.FleetBenchmarkCommand.Scenario;
import org.treeplan.testkit.fleet.FleetCluster;
import org.treeplan.testkit.fleet.LocalFleetCluster;

/** Measures the scenarios of {@code fleet benchmark} on one cluster, each run on the next date. */
final class FleetScenarios {
  private final FleetCluster cluster;
  private final DailyWorkloads workloads;
  private final List<String> agentIds;
  private final BenchmarkOptions options;
  private final Path outputDirectory;
  private final Random faultSeeds;
  private LocalDate nextDate;
  private LocalDate pastDate = LocalDate.now(ZoneOffset.UTC);

  FleetScenarios(
      FleetCluster cluster,
      DailyWorkloads workloads,
      BenchmarkOptions options,
      Path outputDirectory) {
    this.cluster = cluster;
    this.workloads = workloads;
    agentIds = workloads.awaitWorkload().listAgentIds();
    this.options = options;
    this.outputDirectory = outputDirectory;
    faultSeeds = new Random(options.seed);
    nextDate = workloads.getFirstDate();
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
    List<FaultSchedule> schedules =
        new ArrayList<>(
            List.of(observer, agentFaults, new OfflineHomeRecorder(agentFaults, outputDirectory)));
    kill.ifPresent(schedules::add);
    RunMeasurement run =
        new RunMeasurement(
            cluster, workloads.awaitWorkload(), date, FaultSchedule.combine(schedules), options);

    return observer.reportRun(run.awaitVerification());
  }

  private Map<String, Double> measureReconnection() throws IOException, InterruptedException {
    cluster.setStoppedHomes(Set.copyOf(agentIds));
    Instant start = Instant.now();
    cluster.setStoppedHomes(Set.of());
    return describeInterval(cluster, start, "all_connected_s");
  }

  private Map<String, Double> measureSmallHeapRoles() throws IOException, InterruptedException {
    LocalDate date = prepareNextDate();
    var roles = new SmallHeapRoles((LocalFleetCluster) cluster, agentIds);
    Map<String, Double> figures =
        new RunMeasurement(cluster, workloads.awaitWorkload(), date, roles, options)
            .computeConvergenceFigures();
    figures.putAll(roles.getFigures());
    return figures;
  }

  private Map<String, Double> measureDelivery() throws IOException, InterruptedException {
    pastDate = pastDate.minusDays(1);
    importPlans(pastDate);
    var result =
        new RunMeasurement(
                cluster, workloads.awaitWorkload(), pastDate, FaultSchedule.NONE, options)
            .awaitVerification();
    return new DeliveryMeasurement(
            cluster,
            workloads.awaitWorkload(),
            pastDate,
            result.getResult().selections(),
            faultSeeds.nextLong())
        .measureRuns(createStandardFaults());
  }

  private Map<String, Double> measureEvening() throws IOException, InterruptedException {
    LocalDate date = prepareNextDate();
    new RunMeasurement(cluster, workloads.awaitWorkload(), date, FaultSchedule.NONE, options)
        .awaitVerification();
    var revisions =
        new ForecastRevisions(
            cluster, workloads.getOrigin(date), agentIds, date, faultSeeds.nextLong());
    return new EveningMeasurement(cluster, date, revisions).measureEvening(options.amendmentCount);
  }

  private StandardFaults createStandardFaults() {
    return new StandardFaults(cluster, agentIds, faultSeeds.nextLong());
  }

  private LocalDate prepareNextDate() throws IOException, InterruptedException {
    LocalDate date = nextDate;
    nextDate = date.plusDays(1);
    importPlans(date);
    return date;
  }

  private void importPlans(LocalDate date) throws IOException, InterruptedException {
    workloads.selectDate(date);
    cluster.importPlans(workloads.getOrigin(date), List.of(date));
    workloads.awaitWorkload();
  }
}
