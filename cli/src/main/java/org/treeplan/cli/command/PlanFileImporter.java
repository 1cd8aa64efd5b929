package org.treeplan.cli.command;

import java.io.IOException;
import java.time.LocalDate;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import org.treeplan.cli.local.PlanOrigin;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.node.config.AgentConfig;
import org.treeplan.node.plans.PlanStore;
import org.treeplan.node.plans.Submission;
import org.treeplan.node.process.HostRuntime;
import org.treeplan.node.series.InputErrors;

/**
 * Stores each agent's plans from {@code origin} for each of {@code dates}, unless it has plans for
 * that date.
 *
 * @param minSlotCount the number of values that a plan needs to take part in a run for a date
 */
public record PlanFileImporter(
    PlanOrigin origin, List<LocalDate> dates, ToIntFunction<LocalDate> minSlotCount)
    implements HostRuntime.PlanImporter {
  @Override
  public void importPlans(List<AgentConfig> agents, PlanStore store) throws IOException {
    for (LocalDate date : dates) {
      String isoDate = date.toString();
      List<AgentConfig> missing =
          agents.stream()
              .filter(agent -> store.getVersions(agent.number(), isoDate).isEmpty())
              .toList();
      origin.checkNotation(missing.stream().map(AgentConfig::id).toList());
      Map<Integer, PlanSet> plansByAgent =
          new HashMap<>(
              missing.parallelStream()
                  .collect(Collectors.toMap(AgentConfig::number, agent -> readPlans(agent, date))));
      for (AgentConfig agent : missing) {
        // Only a submission applies an opt-out that awaits the agent's first plans.
        if (store.hasPersistentOptOut(agent.number(), isoDate)) {
          store.submitPlans(
              agent.number(),
              isoDate,
              new Submission(
                  Objects.requireNonNull(plansByAgent.remove(agent.number())), List.of()));
        }
      }
      store.importPlans(isoDate, plansByAgent);
      store.unloadIdleDates();
    }
  }

  private PlanSet readPlans(AgentConfig agent, LocalDate date) {
    PlanSet plans = origin.loadPlans(agent.id());
    if (plans.getSlotCount() < minSlotCount.applyAsInt(date)) {
      throw InputErrors.createError(
          "%s: found %s values per plan, expected at least the %s slots of %s"
              .formatted(
                  origin.describePlans(agent.id()),
                  plans.getSlotCount(),
                  minSlotCount.applyAsInt(date),
                  date));
    }
    for (int plan = 0; plan < plans.getPlanCount(); plan++) {
      for (int watts : plans.getWatts(plan)) {
        if (Math.abs(watts) > agent.powerLimitWatts()) {
          throw InputErrors.createError(
              "%s, plan %s: %s W exceeds the agent's power_limit_watts of %s; check --unit or --scale"
                  .formatted(
                      origin.describePlans(agent.id()), plan, watts, agent.powerLimitWatts()));
        }
      }
    }
    return plans;
  }
}
