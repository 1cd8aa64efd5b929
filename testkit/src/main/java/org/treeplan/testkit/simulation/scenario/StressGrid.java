package org.treeplan.testkit.simulation.scenario;

import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.treeplan.core.grid.Grid;
import org.treeplan.protocol.grid.GridDefinition;
import org.treeplan.testkit.benchmark.PeakBound;
import org.treeplan.testkit.benchmark.Workload;
import org.treeplan.testkit.simulation.Population;
import org.treeplan.testkit.simulation.Simulation;

/**
 * A grid whose limits the default plans exceed. Agent {@code i} is in zone {@code i % 3}: under no
 * node, directly under a substation, or under a feeder of that substation.
 */
public final class StressGrid {
  public static final int ZONE_COUNT = 3;
  public static final int FEEDER_ZONE = 2;

  private StressGrid() {}

  /** Returns a grid in which each limit is {@code headroom} above the node's lowest peak. */
  public static GridDefinition createDefinition(Simulation simulation, double headroom) {
    return new GridDefinition(
        List.of(
            createEntry(simulation, "substation", 1, headroom),
            createEntry(simulation, "feeder", FEEDER_ZONE, headroom)),
        1);
  }

  private static GridDefinition.Entry createEntry(
      Simulation simulation, String id, int ownZone, double headroom) {
    Population population = simulation.getPopulation();
    double boundWatts =
        PeakBound.computeBound(
            streamAgents(simulation, zone -> zone >= ownZone)
                .mapToObj(agent -> Workload.listWatts(population.generatePlans(agent, 0)))
                .toList());
    long limitWatts = (long) ((1 + headroom) * boundWatts);
    return new GridDefinition.Entry(
        new Grid.Node(id, ownZone == FEEDER_ZONE ? 0 : Grid.NO_NODE, limitWatts, limitWatts),
        streamAgents(simulation, zone -> zone == ownZone)
            .mapToObj(agent -> population.getEnrollment(agent).id())
            .toList());
  }

  private static IntStream streamAgents(Simulation simulation, IntPredicate includesZone) {
    return IntStream.range(0, simulation.getShape().agentCount())
        .filter(agent -> includesZone.test(agent % ZONE_COUNT));
  }
}
