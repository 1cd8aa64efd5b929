package org.treeplan.cli.command;

import java.io.IOException;
import java.time.LocalDate;
import java.util.List;
import java.util.stream.Collectors;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.node.config.AgentConfig;
import org.treeplan.node.plans.PlanFiles;
import org.treeplan.node.plans.PlanStore;
import org.treeplan.node.process.HostRuntime;

/** Stores each agent's plan file for each of {@code dates}, unless it has plans for that date. */
public record PlanFileImporter(PlanFileOptions planFiles, List<LocalDate> dates)
    implements HostRuntime.PlanImporter {
  @Override
  public void importPlans(List<AgentConfig> agents, PlanStore store) throws IOException {
    for (LocalDate date : dates) {
      String isoDate = date.toString();
      store.importPlans(
          isoDate,
          agents.parallelStream()
              .filter(agent -> store.getVersions(agent.number(), isoDate).isEmpty())
              .collect(Collectors.toMap(AgentConfig::number, this::readPlans)));
      store.unloadIdleDates();
    }
  }

  private PlanSet readPlans(AgentConfig agent) {
    return PlanFiles.readPlans(
        PlanFiles.getFile(planFiles.getDirectory(), agent.id()), planFiles.getWattsPerUnit());
  }
}
