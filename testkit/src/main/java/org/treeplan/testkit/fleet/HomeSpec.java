package org.treeplan.testkit.fleet;

import java.io.IOException;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.treeplan.cli.local.ClusterSpec;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.node.config.AgentConfig;
import org.treeplan.node.enrollment.HostSpec;
import org.treeplan.node.plans.PlanFiles;
import org.treeplan.node.plans.PlanStore;
import org.treeplan.node.process.HostRuntime;

/**
 * All that a fleet needs to run one home, so that only the driver reads plan files.
 *
 * @param index orders the homes in the fleet's responses
 * @param enrollmentToken null if the agent is already enrolled
 * @param plans null if the home starts without plans
 */
record HomeSpec(
    int index, HostSpec.Agent agent, @Nullable String enrollmentToken, @Nullable Plans plans) {
  /** One plan set for each of {@code dates}. */
  record Plans(List<LocalDate> dates, int[][] watts, long[] localCosts, int defaultIndex) {
    static Plans readFile(ClusterSpec spec, String agentId) {
      PlanSet plans =
          PlanFiles.readPlans(
              PlanFiles.getFile(spec.plans().path(), agentId), spec.plans().wattsPerUnit());
      return new Plans(
          spec.listDates(),
          IntStream.range(0, plans.getPlanCount()).mapToObj(plans::getWatts).toArray(int[][]::new),
          IntStream.range(0, plans.getPlanCount()).mapToLong(plans::getLocalCost).toArray(),
          plans.getDefaultIndex());
    }
  }

  /** Implements {@link HostRuntime.PlanImporter}. */
  void importPlans(List<AgentConfig> agents, PlanStore store) throws IOException {
    if (plans != null) {
      PlanSet planSet = new PlanSet(plans.watts(), plans.localCosts(), plans.defaultIndex());
      for (LocalDate date : plans.dates()) {
        store.importPlans(date.toString(), Map.of(agents.get(0).number(), planSet));
        store.unloadIdleDates();
      }
    }
  }
}
