package org.treeplan.testkit.fault;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import org.treeplan.cli.generate.PlanFileWriter;
import org.treeplan.cli.local.ClusterSpec;
import org.treeplan.cli.local.ExitCleanup;
import org.treeplan.cli.local.LocalRun;
import org.treeplan.cli.local.PlanDirectory;
import org.treeplan.node.ledgerapi.OpenRunBody;
import org.treeplan.node.ledgerapi.RunView;
import org.treeplan.protocol.run.TreeSettings;
import org.treeplan.testkit.benchmark.StandardFaults;
import org.treeplan.testkit.benchmark.Workload;
import org.treeplan.testkit.fleet.FleetHistory;
import org.treeplan.testkit.fleet.LocalFleetCluster;
import org.treeplan.testkit.history.Verdict;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "faults",
    description =
        "Kill, pause and partition the operator's processes during runs of enrolled homes, and check the clients' history against the guarantees.",
    showDefaultValues = true)
public final class FleetFaultsCommand implements Callable<Integer> {
  private static final int REPLICA_COUNT = 3;
  private static final int ROUND_TRIP_MILLIS = 40;
  private static final Duration JOIN_TIMEOUT = Duration.ofSeconds(20);

  @Parameters(paramLabel = "DIR", description = "A directory of plan files in kW, one per home.")
  private Path planDirectory = Path.of("");

  @Option(
      names = "--output",
      required = true,
      paramLabel = "DIR",
      description = "New directory for data, logs and the history.")
  private Path outputDirectory = Path.of("");

  @Option(
      names = "--seed",
      description = "Determines the order, targets and durations of the faults.")
  private long seed = 1;

  @Option(names = "--runs", description = "The number of runs, each for its own date.")
  private int runCount = 1;

  @Option(names = "--gateways", description = "Standalone gateways beside the replicas.")
  private int gatewayCount = 2;

  @Option(names = "--window-seconds", description = "The time from each run's start to its cutoff.")
  private int windowSeconds = 300;

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    PlanDirectory plans = PlanDirectory.validateFiles(planDirectory, PlanFileWriter.WATTS_PER_UNIT);
    ClusterSpec spec =
        new ClusterSpec(
            plans,
            ClusterSpec.createNominalDay(),
            runCount,
            0,
            REPLICA_COUNT,
            TreeSettings.DEFAULT_MIN_MOVERS,
            true,
            List.of());
    Random random = new Random(seed);
    try (ExitCleanup cleanup = new ExitCleanup()) {
      LocalFleetCluster cluster =
          LocalFleetCluster.start(outputDirectory, spec, gatewayCount, cleanup);
      FleetFaults faults = cleanup.addResource(new FleetFaults(cluster, ROUND_TRIP_MILLIS, random));
      FleetHistory history =
          cleanup.addResource(new FleetHistory(cluster, plans.origin(), outputDirectory));
      Workload workload = Workload.readFiles(plans);
      for (LocalDate date : spec.listDates()) {
        executeRun(cluster, workload, date, faults, random);
      }
      Verdict verdict = history.checkHistory(Integer.MAX_VALUE);
      System.out.println(verdict);
      return verdict.isPassed() ? 0 : 1;
    }
  }

  private void executeRun(
      LocalFleetCluster cluster,
      Workload workload,
      LocalDate date,
      FleetFaults faults,
      Random random)
      throws IOException, InterruptedException {
    StandardFaults agentFaults =
        new StandardFaults(cluster, workload.listAgentIds(), random.nextLong());
    agentFaults.injectInitialFaults();
    OpenRunBody settings = new OpenRunBody();
    settings.date = date;
    settings.slotCount = workload.getSlotCount();
    settings.finalize = OpenRunBody.Finalization.CUTOFF;
    settings.gateClosure = OffsetDateTime.now(ZoneOffset.UTC).plus(JOIN_TIMEOUT);
    LocalRun run =
        new LocalRun(cluster, settings, JOIN_TIMEOUT, JOIN_TIMEOUT.plusSeconds(windowSeconds));
    Polling.waitUntil("round 0 is committed", () -> run.fetchStatus().startedAt() != null);
    Polling.waitUntil(
        "the standard faults are injected",
        () -> {
          agentFaults.injectDueFaults(run.fetchStatus());
          return !agentFaults.hasPendingFaults();
        });
    faults.injectEachFault();
    RunView status = run.fetchStatus();
    for (; !status.isFinal(); status = run.fetchStatus()) {
      Thread.sleep(1000);
    }
    agentFaults.clearFaults();
    Set<String> offlineIds = agentFaults.getOfflineAgentIds();
    FleetHistory.storeOfflineHomes(outputDirectory, status.id(), offlineIds);
    var rounds = run.fetchRounds();
    var last = rounds.get(rounds.size() - 1);
    double boundWatts =
        workload.computeBound(
            run.fetchVerifiedSelections(last).stream()
                .filter(home -> offlineIds.contains(home.agentId()))
                .toList());
    System.out.printf(
        "run %s: %d rounds, %d iterations, epoch %d, %d waiting, committed gap %.2f%%, bound %s W%n",
        status.id(),
        rounds.size(),
        last.iteration(),
        status.tree().epoch(),
        status.offsetCount(),
        100 * workload.computeGap(last.peakWatts(), boundWatts),
        last.lowerBoundWatts());
  }
}
