package org.treeplan.testkit.simulation.check;

import java.util.List;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.protocol.run.RunGrid;

/** One total of {@code run}, and each home's term in it. */
public record TotalTruth(RunTruth run, String name, CountedPlan[] plans) {
  /** Returns one {@link Aggregate} per zone. */
  public List<long[]> computeZoneTotals() {
    RunGrid grid = run.getGrid();
    long[][] sums =
        new long[grid.grid().getZoneCount()][Aggregate.getWidth(plans[0].getWatts().length)];
    for (int agent = 0; agent < plans.length; agent++) {
      plans[agent].addTo(sums[grid.getZone(agent)]);
    }
    return List.of(sums);
  }

  public long[] computeWatts() {
    return Aggregate.getWatts(Aggregate.sum(computeZoneTotals()));
  }

  public String describe() {
    return name + " of run " + run.getId();
  }
}
