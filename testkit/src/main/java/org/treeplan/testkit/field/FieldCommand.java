package org.treeplan.testkit.field;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.node.http.Json;
import org.treeplan.testkit.benchmark.Workload;
import org.treeplan.testkit.search.GridOption;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Prints one line of JSON per directory of plan files and seed. */
@Command(
    name = "field",
    description = "Simulate runs under field conditions and score them.",
    showDefaultValues = true)
public final class FieldCommand implements Runnable {
  @Parameters(arity = "1..*", paramLabel = "DIR", description = "Directories of plan files in kW.")
  private List<Path> directories = new ArrayList<>();

  @Option(names = "--seed", description = "The first seed of the conditions.")
  private long firstSeed = 1;

  @Option(names = "--seeds", description = "The number of consecutive seeds.")
  private int seedCount = 1;

  @Option(names = "--zones", description = "The number of feeders, whose limits never bind.")
  private int zoneCount = 1;

  @Option(names = "--gate", description = "The seconds from the start to gate closure.")
  private double gateSeconds = FieldConditions.GATE_SECONDS;

  @Option(
      names = "--rise",
      description = "The watts by which nine homes in ten raise their plans before gate closure.")
  private int riseWatts;

  @Option(
      names = "--repeated-failures",
      description = "Add homes that fail again and again, and a stream of revisions.")
  private boolean hasRepeatedFailures;

  @Mixin private GridOption grid = new GridOption();

  @Override
  public void run() {
    System.getProperties().putIfAbsent("org.slf4j.simpleLogger.log.org.treeplan.protocol", "error");
    for (Path directory : directories) {
      List<PlanSet> plans = Workload.readPlanSets(directory);
      for (long seed = firstSeed; seed < firstSeed + seedCount; seed++) {
        Map<String, Object> line = new LinkedHashMap<>();
        line.put("workload", String.valueOf(directory.getFileName()));
        line.put("seed", seed);
        SimulatedField field = new SimulatedField(seed, plans);
        line.putAll(
            (hasRepeatedFailures ? field.withRepeatedFailures() : field)
                .withZones(zoneCount)
                .withGrid(grid.readDefinition())
                .withGate(gateSeconds)
                .withRise(riseWatts)
                .execute());
        System.out.println(Json.format(line));
      }
    }
  }
}
