package org.treeplan.testkit.privacy;

import static org.treeplan.testkit.simulation.EventQueue.SECOND;

import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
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

/** Audits one simulated run per directory of plan files, and prints what it exposes. */
@Command(
    name = "privacy",
    description = "Audit a run and measure what it exposes.",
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

  @Option(names = "--cost", description = "The global cost. Prices and targets are a sine curve.")
  private String cost = "peak";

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
    directories.forEach(
        directory -> output.println(Json.format(measureRun(Workload.readPlanSets(directory)))));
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

  private Map<String, Number> measureRun(List<PlanSet> plans) {
    if (usesFieldConditions) {
      if (!cost.equals("peak")) {
        throw new IllegalArgumentException("--cost is " + cost + "; --field supports only peak");
      }
      SimulatedField field = new SimulatedField(seed, plans, createTree());
      RunExposure exposure = new RunExposure(field.getCluster());
      field.getCluster().setGrid(gridOption.readDefinition());
      field.execute();
      return exposure.computeFigures();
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
    RunExposure exposure = new RunExposure(cluster);
    RunRequest request =
        cluster.createRequest(
            createTree(),
            SearchSettings.create(createObjective(cost, plans.size(), shape.slotCount())),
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
    return exposure.computeFigures();
  }

  /** The prices or the target are one period of a sine, from 500 to 1,100 per home. */
  static Objective createObjective(String name, int agentCount, int slotCount) {
    if (name.equals("peak") || name.equals("variance")) {
      return Objective.of(name);
    }
    return Objective.of(
        name,
        IntStream.range(0, slotCount)
            .mapToDouble(slot -> 800 + 300 * Math.sin(2 * Math.PI * slot / slotCount))
            .mapToLong(watts -> Math.round(agentCount * watts))
            .toArray());
  }
}
