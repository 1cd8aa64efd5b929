package org.treeplan.testkit.deployment;

import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.treeplan.cli.command.PopulationOptions;
import org.treeplan.cli.generate.HomeGenerator;
import org.treeplan.core.calendar.StandardProfile;
import org.treeplan.core.plan.PlanSet;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "roster",
    description = "Print the homes of 'generate' with their daily energy, for 'init --csv'.")
public final class RosterCommand implements Callable<Integer> {
  @Mixin private PopulationOptions population = new PopulationOptions();

  @Override
  public Integer call() {
    System.out.print(
        IntStream.range(0, population.getAgentCount())
            .parallel()
            .mapToObj(this::formatRow)
            .collect(Collectors.joining("\n", "agent_id,daily_kwh\n", "\n")));
    return 0;
  }

  private String formatRow(int index) {
    PlanSet plans = HomeGenerator.generateHome(population.getSeed(), index);
    return index
        + ","
        + StandardProfile.estimateDailyWattHours(plans.getWatts(plans.getDefaultIndex())) / 1000;
  }
}
