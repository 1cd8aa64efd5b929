package org.treeplan.testkit.deployment;

import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.treeplan.cli.generate.HomeGenerator;
import org.treeplan.core.calendar.StandardProfile;
import org.treeplan.core.plan.PlanSet;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "roster",
    description = "Print the homes of 'generate' with their daily energy, for 'init --csv'.")
public final class RosterCommand implements Callable<Integer> {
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

  @Override
  public Integer call() {
    System.out.print(
        IntStream.range(0, agentCount)
            .parallel()
            .mapToObj(this::formatRow)
            .collect(Collectors.joining("\n", "agent_id,daily_kwh\n", "\n")));
    return 0;
  }

  private String formatRow(int index) {
    PlanSet plans = HomeGenerator.generateHome(seed, index);
    return index
        + ","
        + StandardProfile.estimateDailyWattHours(plans.getWatts(plans.getDefaultIndex())) / 1000;
  }
}
