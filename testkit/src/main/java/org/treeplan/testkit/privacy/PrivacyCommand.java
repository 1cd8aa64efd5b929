package org.treeplan.testkit.privacy;

import static org.treeplan.testkit.simulation.EventQueue.SECOND;

import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.optimize.SearchSettings;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.node.http.Json;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.run.TreeSettings;
import org.treeplan.testkit.benchmark.Workload;
import org.treeplan.testkit.field.SimulatedField;
import org.treeplan.testkit.search.GridOption;
import org.treeplan.testkit.simulation.ClusterShape;
import org.treeplan.testkit.simulation.LinkModel;
import org.treeplan.testkit.simulation.check.CheckedCluster;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Audits one simulated run per directory of plan files, and prints what step matching recovers. */
@Command(
    name = "privacy",
    description = "Audit a run and measure what step matching recovers.",
    showDefaultValues = true)
public final class PrivacyCommand implements Runnable {
  @Spec private @Nullable CommandSpec spec;

  @Parameters(arity = "1..*", paramLabel = "DIR", description = "Directories of plan files in kW.")
  private List<Path> directories = new ArrayList<>();

  @Option(names = "--hosts", description = "Stand-in hosts, or 0 for enrolled homes.")
  private int hostCount;

  @Option(
      names = "--year",
      description = "Instead, extrapolate a year's exposure from a run under field conditions.")
  private boolean extrapolatesYear;

  @Option(names = "--field", description = "Audit a run under field conditions.")
  private boolean usesFieldConditions;

  @Option(names = "--holders", description = "Mask holders per cohort, or 0 for the default.")
  private int holderCount;

  @Option(names = "--cohort-size", description = "Agents per tree node.")
  private int cohortSize = TreeSettings.DEFAULT_COHORT_SIZE;

  @Option(names = "--min-movers", description = "The fewest nonzero deltas in an opened sum.")
  private int minMovers = TreeSettings.DEFAULT_MIN_MOVERS;

  @Mixin private GridOption gridOption = new GridOption();

  @Option(names = "--seed", description = "Determines the secrets, the tree and the timing.")
  private long seed = 1;

  @Override
  public void run() {
    System.getProperties().putIfAbsent("org.slf4j.simpleLogger.log.org.treeplan.protocol", "error");
    PrintWriter output = Objects.requireNonNull(spec).commandLine().getOut();
    if (extrapolatesYear) {
      if (!gridOption.readDefinition().nodes().isEmpty()) {
        throw new ParameterException(spec.commandLine(), "--year does not support --grid");
      }
      directories.forEach(
          directory ->
              output.println(
                  Json.format(
                      new YearlyExposure(seed, Workload.readPlanSets(directory), createTree())
                          .computeFigures())));
      return;
    }
    output.println(
        "| workload | vectors | count | fewest homes in one | homes recovered | share |");
    output.println("| --- ".repeat(6) + "|");
    for (Path directory : directories) {
      List<PlanSet> plans = Workload.readPlanSets(directory);
      measureRun(plans)
          .forEach(
              (vectors, exposure) ->
                  output.printf(
                      Locale.ROOT,
                      "| %s | %s | %d | %d | %d | %.3f%% |%n",
                      directory.getFileName(),
                      vectors,
                      exposure.getSumCount(),
                      exposure.getMinAddendCount(),
                      exposure.getRecoveredAgents().cardinality(),
                      100.0 * exposure.getRecoveredAgents().cardinality() / plans.size()));
    }
  }

  private TreeSettings createTree() {
    if (holderCount == 2 && (hostCount == 0 || extrapolatesYear || usesFieldConditions)) {
      throw new IllegalArgumentException("--holders is 2; enrolled homes require at least 3");
    }
    return new TreeSettings(
        TreeSettings.DEFAULT_FANOUT,
        cohortSize,
        minMovers,
        seed,
        false,
        holderCount,
        TreeSettings.DEFAULT_CLOSE_FRACTION);
  }

  private Map<String, Exposure> measureRun(List<PlanSet> plans) {
    if (usesFieldConditions) {
      SimulatedField field = new SimulatedField(seed, plans, createTree());
      PrivacyAudit audit = PrivacyAudit.observeCluster(field.getCluster());
      field.getCluster().setGrid(gridOption.readDefinition());
      field.execute();
      return decodeTranscript(field.getCluster(), audit);
    }
    ClusterShape shape =
        new ClusterShape(
                plans.size(),
                Math.min(hostCount, plans.size()),
                0,
                3,
                plans.get(0).getSlotCount(),
                LinkModel.DATA_CENTER)
            .withEnrolledHomes(hostCount == 0 ? plans.size() : 0);
    CheckedCluster cluster = new CheckedCluster(seed, shape);
    PrivacyAudit audit = PrivacyAudit.observeCluster(cluster);
    RunRequest request =
        cluster.createRequest(
            createTree(),
            SearchSettings.create(Objective.of("peak")),
            60 * SECOND,
            300 * SECOND,
            true);
    for (int agent = 0; agent < plans.size(); agent++) {
      cluster.getSimulation().submitPlans(agent, request.date(), plans.get(agent));
    }
    cluster.setGrid(gridOption.readDefinition());
    cluster.openRun(request, 0);
    cluster.getSimulation().startMachines();
    cluster.awaitFinalRuns();
    return decodeTranscript(cluster, audit);
  }

  private static Map<String, Exposure> decodeTranscript(
      CheckedCluster cluster, PrivacyAudit audit) {
    TranscriptAnalysis analysis =
        new TranscriptAnalysis(audit.verifyOpenableSums(), cluster.getSimulation().getShape());
    Map<String, Exposure> exposures = new LinkedHashMap<>();
    exposures.put("opened sums", analysis.decodeSums());
    exposures.put("differences of opened sums", analysis.decodeDifferences());
    exposures.put("differences of rounds", TranscriptAnalysis.decodeRounds(cluster.getLatestRun()));
    Exposure union = new Exposure();
    exposures.values().forEach(union::addExposure);
    exposures.put("all", union);
    return exposures;
  }
}
