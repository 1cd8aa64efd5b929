package org.treeplan.testkit.privacy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.treeplan.protocol.message.CohortPoll;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.message.Scope;
import org.treeplan.testkit.simulation.check.CountedPlan;
import org.treeplan.testkit.simulation.check.RunTruth;
import org.treeplan.testkit.simulation.check.TotalTruth;

/**
 * Lists the working totals of one run. Each comes from the tokens in the polls of one iteration; a
 * home that is not polled stays at its last polled or committed plan.
 */
final class TotalLog {
  private final RunTruth run;
  private final List<WorkingTotal> totals = new ArrayList<>();
  private final CountedPlan[] plans;
  private long iteration;
  private boolean isChanged;

  TotalLog(RunTruth run) {
    this.run = run;
    plans = new CountedPlan[run.getAgentCount()];
  }

  List<WorkingTotal> listTotals() {
    addWorkingTotal();
    return totals;
  }

  void recordPoll(Message.RelayPoll message) {
    long polled = message.poll().iteration();
    if (!message.poll().hasRounds() || polled < iteration) {
      return;
    }
    if (polled > iteration) {
      addWorkingTotal();
      if (iteration == 0 || Scope.getEpoch(polled) != Scope.getEpoch(iteration)) {
        // A new root drops the uncommitted changes, also of the homes that it cannot poll.
        Arrays.setAll(plans, run::getCountedPlan);
      }
      iteration = polled;
    }
    for (CohortPoll cohort : message.cohorts()) {
      for (int row = 0; row < cohort.agents().length; row++) {
        int agent = cohort.agents()[row];
        CountedPlan plan = run.resolveToken(agent, cohort.tokens().get(row));
        isChanged |= !plan.equals(plans[agent]);
        plans[agent] = plan;
      }
    }
  }

  private void addWorkingTotal() {
    if (isChanged) {
      TotalTruth truth = new TotalTruth(run, "the working total " + (int) iteration, plans.clone());
      totals.add(new WorkingTotal(truth, iteration, truth.computeWatts()));
    }
    isChanged = false;
  }
}
