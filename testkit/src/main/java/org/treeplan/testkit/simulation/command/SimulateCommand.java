package org.treeplan.testkit.simulation.command;

import java.util.concurrent.Callable;
import java.util.stream.LongStream;
import org.treeplan.testkit.simulation.EventQueue;
import org.treeplan.testkit.simulation.Simulation;
import org.treeplan.testkit.simulation.Violation;
import org.treeplan.testkit.simulation.scenario.NamedScenarios;
import org.treeplan.testkit.simulation.scenario.Scenario;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs simulator scenarios for a range of seeds, on all available processors. */
@Command(
    name = "simulate",
    description = "Run the protocol under simulated faults and check its invariants.")
public final class SimulateCommand implements Callable<Integer> {
  private static final int SEEDS_PER_DETERMINISM_CHECK = 20;

  @Option(names = "--scenario", description = "One of ${COMPLETION-CANDIDATES}.")
  private NamedScenarios.Name name = NamedScenarios.Name.RANDOM;

  @Option(names = "--seed", description = "The first seed.")
  private long firstSeed = 1;

  @Option(names = "--seeds", description = "The number of consecutive seeds.")
  private int seedCount = 1;

  @Option(names = "--agents", description = "The roster size of a scenario that is not random.")
  private int agentCount = 40_000;

  @Option(names = "--trace", description = "Print every fault, log entry and message of one seed.")
  private boolean trace;

  @Option(
      names = "--traffic",
      description = "Also print the maximum bytes per role and per log entry.")
  private boolean traffic;

  @Override
  public Integer call() {
    if (seedCount < 1 || (trace && seedCount > 1)) {
      throw new IllegalArgumentException(
          "--seeds is " + seedCount + ", expected at least 1, and exactly 1 with --trace");
    }
    reduceLogging();
    long failureCount =
        LongStream.range(firstSeed, firstSeed + seedCount)
            .parallel()
            .filter(seed -> !checkSeed(seed))
            .count();
    System.out.printf("%s: %s of %s seeds passed%n", name, seedCount - failureCount, seedCount);
    return failureCount == 0 ? 0 : 1;
  }

  static void reduceLogging() {
    System.getProperties().putIfAbsent("org.slf4j.simpleLogger.log.org.treeplan.protocol", "error");
    // Scenarios inject wrong secrets, so this logger's errors are expected.
    System.getProperties()
        .putIfAbsent("org.slf4j.simpleLogger.log.org.treeplan.protocol.host.SecretCheck", "off");
  }

  private boolean checkSeed(long seed) {
    Scenario scenario = NamedScenarios.createScenario(name, seed, agentCount);
    Simulation simulation = scenario.cluster().getSimulation();
    TrafficMeter meter = new TrafficMeter(simulation.getShape().agentCount());
    if (traffic) {
      simulation.addObserver(meter);
    }
    if (trace) {
      simulation.addObserver(new TracePrinter(simulation.getEvents()));
    }
    try {
      scenario.execute();
      if (seed % SEEDS_PER_DETERMINISM_CHECK == 0) {
        Scenario replay = NamedScenarios.createScenario(name, seed, agentCount);
        replay.execute();
        Violation.require(
            replay.cluster().getTraceHash() == scenario.cluster().getTraceHash(),
            Violation.Invariant.DETERMINISTIC,
            () -> "a second execution sent other messages");
      }
    } catch (Violation violation) {
      System.out.printf(
          "%s at %s ms; replay: testkit/treeplan simulate --scenario %s --agents %s --seed %s --trace%n",
          violation.getMessage(),
          simulation.getEvents().getNanos() / EventQueue.MILLISECOND,
          name,
          simulation.getShape().agentCount(),
          seed);
      if (trace) {
        violation.printStackTrace(System.out);
      }
      return false;
    }
    if (!name.isRandom()) {
      System.out.printf(
          "%s seed %s: %s%n", name, seed, RunFigures.computeFigures(scenario.cluster()));
    }
    if (traffic) {
      System.out.printf("%s seed %s: %s%n", name, seed, meter.getFigures());
    }
    return true;
  }
}
