package org.treeplan.testkit.field;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.treeplan.cli.generate.PlanFileWriter;
import org.treeplan.cli.local.ClusterSpec;
import org.treeplan.cli.local.ExitCleanup;
import org.treeplan.cli.local.PlanDirectory;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.node.enrollment.HostSpec;
import org.treeplan.node.http.Json;
import org.treeplan.protocol.run.TreeSettings;
import org.treeplan.testkit.benchmark.Workload;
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
import picocli.CommandLine.Parameters;

/** Prints one line of JSON. */
@Command(
    name = "field",
    description = "Run enrolled homes under field conditions and score the run.",
    showDefaultValues = true)
public final class FleetFieldCommand implements Callable<Integer> {
  private static final int REPLICA_COUNT = 3;
  private static final int SWEPT_ROUND_COUNT = 2;

  @Parameters(paramLabel = "DIR", description = "A directory of plan files in kW.")
  private Path planDirectory = Path.of("");

  @Option(names = "--seed", description = "The seed of the conditions.")
  private long seed = 1;

  @Option(names = "--gateways", description = "Standalone gateways beside the replicas.")
  private int gatewayCount;

  @Option(
      names = "--lead-seconds",
      description = "The time before the start in which plans arrive.")
  private int leadSeconds = 180;

  @Option(
      names = "--data-dir",
      paramLabel = "DIR",
      description = "Keep the cluster's data and logs in DIR.")
  private @Nullable Path dataDirectory;

  @Option(
      names = "--jvm-option",
      description = "An option for the replicas and gateways; repeatable.")
  private List<String> jvmOptions = new ArrayList<>();

  @Option(
      names = "--repeated-failures",
      description = "Add homes that fail again and again, and a stream of revisions.")
  private boolean hasRepeatedFailures;

  @Option(
      names = "--mass-revision",
      description = "Have nine homes in ten revise their plans before gate closure.")
  private boolean hasMassRevision;

  @Option(
      names = "--device-share",
      description = "The share of the homes that describe devices instead of submitting plans.")
  private double deviceShare;

  @Option(
      names = "--check-history",
      description = "Let clients query the replicas and the homes, and check their record.")
  private boolean checksHistory;

  @Mixin private GridOption grid = new GridOption();
  @Mixin private FleetOptions fleetOptions = new FleetOptions();

  @ArgGroup(exclusive = false, heading = "To spread the processes over several machines:%n")
  private @Nullable MachineOptions machines;

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    try (ExitCleanup cleanup = new ExitCleanup()) {
      if (machines == null || machines.isDriver(gatewayCount)) {
        measureRun(cleanup);
      } else {
        machines.runProcesses(createDataDirectory(cleanup), gatewayCount, jvmOptions, fleetOptions);
      }
    }
    return 0;
  }

  private Path createDataDirectory(ExitCleanup cleanup) throws IOException {
    return dataDirectory == null
        ? cleanup.createTemporaryDirectory()
        : Files.createDirectories(dataDirectory);
  }

  private void measureRun(ExitCleanup cleanup)
      throws IOException, InterruptedException, ExecutionException {
    PlanDirectory files = PlanDirectory.validateFiles(planDirectory, PlanFileWriter.WATTS_PER_UNIT);
    List<PlanSet> plans = Workload.readPlanSets(planDirectory);
    FieldConditions drawn = FieldConditions.draw(seed, plans);
    FieldConditions revised = hasMassRevision ? drawn.withMassRevision(seed) : drawn;
    FieldConditions conditions = hasRepeatedFailures ? revised.withRepeatedFailures(seed) : revised;
    List<HostSpec.Agent> agents =
        IntStream.range(0, plans.size())
            .mapToObj(
                agent ->
                    new HostSpec.Agent(
                        files.agents().get(agent).id(),
                        conditions.homes().get(agent).declareWattHours(plans.get(agent)),
                        files.agents().get(agent).powerLimitWatts()))
            .toList();
    ClusterSpec spec =
        grid.lowerFloor(
            new ClusterSpec(
                new PlanDirectory(
                    files.path(),
                    files.wattsPerUnit(),
                    files.slotCount(),
                    files.valueCount(),
                    agents),
                ClusterSpec.createNominalDay(),
                0,
                0,
                REPLICA_COUNT,
                TreeSettings.DEFAULT_MIN_MOVERS,
                true,
                jvmOptions));
    Map<String, Object> line = new LinkedHashMap<>();
    line.put("workload", String.valueOf(planDirectory.getFileName()));
    line.put("seed", seed);
    long startNanos = System.nanoTime();
    Path directory = createDataDirectory(cleanup);
    FleetCluster cluster =
        machines == null
            ? LocalFleetCluster.start(directory, spec, gatewayCount, fleetOptions, cleanup)
            : machines.connectCluster(spec, gatewayCount);
    line.put("setup_s", TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - startNanos));
    grid.storeGrid(cluster.getLedgerClient());
    PlanSubmitter submitter =
        PlanSubmitter.create(
            cluster,
            agents.stream().map(HostSpec.Agent::id).toList(),
            plans,
            deviceShare,
            spec.day().date());
    Optional<FleetHistory> history = Optional.empty();
    if (checksHistory) {
      grid.copyForHistoryChecker(directory);
      history =
          Optional.of(
              cleanup.addResource(
                  FieldHistory.startRecording(
                      submitter,
                      conditions,
                      agents,
                      grid.readDefinition().nodes().size(),
                      directory)));
    }
    FleetField field = new FleetField(submitter, conditions, seed, leadSeconds);
    line.putAll(field.execute(grid.readDefinition()));
    System.out.println(Json.format(line));
    if (history.isPresent()) {
      field.storeAbsentHomes(directory);
      Verdict verdict = history.get().checkHistory(SWEPT_ROUND_COUNT);
      System.err.println(verdict);
      if (!verdict.isPassed()) {
        throw new IOException("the history violates " + verdict.getViolatedProperties());
      }
    }
    if (field.getFailedQueryCount() > 0) {
      throw new IOException(
          field.getFailedQueryCount() + " queries of all selections failed, expected none");
    }
  }
}
