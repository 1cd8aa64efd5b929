package org.treeplan.testkit.fault;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.stream.IntStream;
import org.treeplan.cli.command.LocalClusterOptions;
import org.treeplan.cli.generate.PlanFileWriter;
import org.treeplan.cli.local.ClusterSpec;
import org.treeplan.cli.local.PlanDirectory;
import org.treeplan.node.ledgerapi.RunOptions;
import org.treeplan.testkit.benchmark.Workload;
import org.treeplan.testkit.history.Verdict;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "faults",
    description =
        "Inject faults into local clusters, and check the clients' histories against the guarantees.")
public final class FaultsCommand implements Callable<Integer> {
  /** Each run needs its own date, and the hosts store one copy of the plans per date. */
  private static final int SCENARIOS_PER_CLUSTER = 7;

  @Mixin private LocalClusterOptions cluster = new LocalClusterOptions();

  @Option(
      names = "--output",
      required = true,
      paramLabel = "DIR",
      description = "New directory for plans, data, logs and histories.")
  private Path outputDirectory = Path.of("");

  @Option(
      names = "--agents",
      paramLabel = "N",
      description = "Generated homes (default: ${DEFAULT-VALUE}).")
  private int agentCount = 3000;

  @Option(
      names = "--seed",
      paramLabel = "N",
      description =
          "Determines the homes, and the order, targets and parameters of the faults (default: ${DEFAULT-VALUE}).")
  private long seed = 1;

  @Option(
      names = "--scenarios",
      split = ",",
      paramLabel = "NAME",
      description = "Any of ${COMPLETION-CANDIDATES} (default: all).")
  private List<Scenario> scenarios = new ArrayList<>(List.of(Scenario.values()));

  @Option(
      names = "--exclude",
      split = ",",
      paramLabel = "NAME",
      description =
          "Scenarios to omit. FULL_DISKS needs root to mount a tmpfs, and WRONG_CLOCKS needs faketime.")
  private List<Scenario> excludedScenarios = new ArrayList<>();

  @Override
  public Integer call() throws IOException, InterruptedException {
    Path planDirectory = outputDirectory.resolve("plans");
    PlanFileWriter.writeHomes(planDirectory, seed, IntStream.range(0, agentCount));
    PlanDirectory plans = PlanDirectory.validateFiles(planDirectory, PlanFileWriter.WATTS_PER_UNIT);
    Workload workload = Workload.readFiles(plans);
    ClusterSpec spec =
        cluster.createSpec(
            plans, ClusterSpec.createNominalDay(), new RunOptions().createTreeSettings(seed), true);
    List<List<Scenario>> groups = groupScenarios();
    int failureCount = 0;
    for (int index = 0; index < groups.size(); index++) {
      Path directory = outputDirectory.resolve("cluster-" + index);
      System.out.println(directory);
      ClusterSpec groupSpec =
          groups.get(index).contains(Scenario.OVERLAPPING)
              ? spec.withProcessCounts(
                  OverlappingFaults.HOST_COUNT, OverlappingFaults.REPLICA_COUNT)
              : spec;
      if (Scenario.DATED.containsAll(groups.get(index))) {
        groupSpec = DayScenarios.moveToAfternoon(spec);
      }
      try {
        Verdict verdict =
            new FaultDriver(workload, groupSpec, seed).runScenarios(groups.get(index), directory);
        System.out.println(verdict);
        failureCount += verdict.isPassed() ? 0 : 1;
      } catch (IOException | ExecutionException | RuntimeException error) {
        System.out.println("FAIL: " + error);
        failureCount++;
      }
    }
    System.out.println(
        "seed " + seed + ": " + (failureCount == 0 ? "PASS" : failureCount + " clusters FAILED"));
    return failureCount == 0 ? 0 : 1;
  }

  /** Returns the scenarios of each cluster. {@link Scenario#OVERLAPPING} has its own. */
  private List<List<Scenario>> groupScenarios() {
    scenarios.removeAll(excludedScenarios);
    boolean hasOverlapping = scenarios.removeIf(Scenario.OVERLAPPING::equals);
    List<Scenario> dated = Scenario.DATED.stream().filter(scenarios::contains).toList();
    scenarios.removeAll(dated);
    Collections.shuffle(scenarios, new Random(seed));
    List<List<Scenario>> groups = new ArrayList<>();
    for (int first = 0; first < scenarios.size(); first += SCENARIOS_PER_CLUSTER) {
      groups.add(
          scenarios.subList(first, Math.min(first + SCENARIOS_PER_CLUSTER, scenarios.size())));
    }
    if (!dated.isEmpty()) {
      groups.add(dated);
    }
    if (hasOverlapping) {
      groups.add(List.of(Scenario.OVERLAPPING));
    }
    return groups;
  }
}
