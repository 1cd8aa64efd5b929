package org.treeplan.testkit.simulation.command;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.treeplan.cli.generate.HomeGenerator;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.testkit.benchmark.Workload;
import org.treeplan.testkit.simulation.Violation;
import org.treeplan.testkit.simulation.scenario.LimitScenario;
import org.treeplan.testkit.simulation.scenario.LimitScenario.Outcome;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Runs a {@link LimitScenario} per seed, on all available processors. */
@Command(
    name = "limits",
    description = "Simulate runs with caps and feeder limits, and count those that are met.",
    showDefaultValues = true)
public final class LimitsCommand implements Callable<Integer> {
  @Parameters(
      paramLabel = "DIR",
      description = "Directories of plan files in kW with 96 slots, as further workloads.")
  private List<Path> directories = new ArrayList<>();

  @Option(names = "--seed", description = "The first seed.")
  private long firstSeed = 1;

  @Option(names = "--seeds", description = "The number of consecutive seeds.")
  private int seedCount = 1;

  @Option(names = "--min-agents", description = "The smallest roster; sizes are log-uniform.")
  private int minAgentCount = 1_000;

  @Option(names = "--max-agents", description = "The largest roster.")
  private int maxAgentCount = 40_000;

  private final AtomicInteger violationCount = new AtomicInteger();

  @Override
  public Integer call() {
    if (seedCount < 1 || minAgentCount < 100 || maxAgentCount < minAgentCount) {
      throw new IllegalArgumentException(
          "--seeds is %s, --min-agents %s and --max-agents %s, expected at least 1, 100 and --min-agents"
              .formatted(seedCount, minAgentCount, maxAgentCount));
    }
    SimulateCommand.reduceLogging();
    List<List<PlanSet>> workloads = directories.stream().map(Workload::readPlanSets).toList();
    List<Outcome> outcomes =
        LongStream.range(firstSeed, firstSeed + seedCount)
            .parallel()
            .mapToObj(seed -> executeSeed(seed, workloads))
            .flatMap(List::stream)
            .toList();
    printCount("Feasible limits met", outcomes, Outcome::isFeasible);
    printCount(
        "  with a root lost", outcomes, outcome -> outcome.isFeasible() && outcome.hasLostRoot());
    printCount("Infeasible limits handled", outcomes, outcome -> !outcome.isFeasible());
    System.out.printf("Seeds that violated another invariant: %s%n", violationCount);
    return violationCount.get() == 0 && outcomes.stream().allMatch(Outcome::isCorrect) ? 0 : 1;
  }

  private List<Outcome> executeSeed(long seed, List<List<PlanSet>> workloads) {
    double sizeDraw = new SplittableRandom(seed).nextDouble();
    int agentCount =
        (int) (minAgentCount * StrictMath.pow((double) maxAgentCount / minAgentCount, sizeDraw));
    int index = Math.floorMod(seed, workloads.size() + 2) - 2;
    String name;
    List<PlanSet> plans;
    if (index == -2) {
      name = "generated";
      plans =
          IntStream.range(0, agentCount)
              .mapToObj(agent -> HomeGenerator.generateHome(seed, agent))
              .toList();
    } else if (index == -1) {
      name = "evening";
      plans = LimitScenario.generateEveningLoads(seed, agentCount);
    } else {
      name = String.valueOf(directories.get(index).getFileName());
      plans = new ArrayList<>(workloads.get(index));
      Collections.shuffle(plans, new Random(seed));
      plans = plans.subList(0, Math.min(agentCount, plans.size()));
    }
    String prefix = "seed %s, %s %s homes".formatted(seed, plans.size(), name);
    try {
      List<Outcome> outcomes = new LimitScenario(seed, plans).execute();
      outcomes.forEach(outcome -> System.out.println(formatOutcome(prefix, outcome)));
      return outcomes;
    } catch (Violation violation) {
      violationCount.incrementAndGet();
      System.out.printf("FAILED %s: %s%n", prefix, violation.getMessage());
      return List.of();
    }
  }

  private static String formatOutcome(String prefix, Outcome outcome) {
    return "%s %s, %s, %s%s: shortfall %s -> %s W, worst slot %s -> %s W, %s iterations, %s"
        .formatted(
            outcome.isCorrect() ? "ok" : "FAILED",
            prefix,
            outcome.isFeasible() ? "feasible" : "infeasible",
            outcome.description(),
            outcome.hasLostRoot() ? ", root lost" : "",
            outcome.start().getSum(),
            outcome.end().getSum(),
            outcome.start().getMax(),
            outcome.end().getMax(),
            outcome.iterationCount(),
            outcome.reason());
  }

  private static void printCount(
      String label, List<Outcome> outcomes, Predicate<Outcome> isIncluded) {
    System.out.printf(
        "%s: %s of %s%n",
        label,
        outcomes.stream().filter(isIncluded).filter(Outcome::isCorrect).count(),
        outcomes.stream().filter(isIncluded).count());
  }
}
