package org.treeplan.cli.command;

import org.treeplan.core.plan.Aggregate;
import org.treeplan.core.validation.Arguments;
import picocli.CommandLine.Option;

/** The options that name a population of synthetic homes. */
public final class PopulationOptions {

  @Option(
      names = "--agents",
      paramLabel = "N",
      description = "Size of the population (default: ${DEFAULT-VALUE}).")
  private int agentCount = 40_000;

  @Option(
      names = "--seed",
      paramLabel = "N",
      description = "Seed of the population (default: ${DEFAULT-VALUE}).")
  private long seed = 1;

  /** Throws if {@code --agents} is out of range. */
  public int getAgentCount() {
    Arguments.requireRange("--agents", agentCount, 1, Aggregate.MAX_AGENT_COUNT);
    return agentCount;
  }

  public long getSeed() {
    return seed;
  }
}
