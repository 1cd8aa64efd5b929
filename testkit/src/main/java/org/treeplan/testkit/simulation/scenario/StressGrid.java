package org.treeplan.testkit.simulation.scenario;

import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.treeplan.core.grid.Grid;
import org.treeplan.protocol.grid.GridDefinition;
import org.treeplan.testkit.benchmark.PeakBound;
import org.treeplan.testkit.benchmark.Workload;
import org.treeplan.testkit.simulation.Population;
import org.treeplan.testkit.simulation.Simulation;

/**
 * A grid with three zones: under no node, directly under a substation, or under a feeder of that
 * substation.
 */
public final class StressGrid {
  public static final int ZONE_COUNT = 3;
  public static final int FEEDER_ZONE = 2;

  /** Per zone, the name of the total of that zone and the later ones. */
  static final List<String> NAMES = List.of("total", "substation", "feeder");

  private StressGrid() {}

  /**
   * Returns a grid with agent {@code i} in zone {@code i % 3}, in which each limit is {@code
   * headroom} above the node's lowest peak.
   */
  public static GridDefinition createDefinition(Simulation simulation, double headroom) {
    int[] zones =
        IntStream.range(0, simulation.getShape().agentCount())
            .map(agent -> agent % ZONE_COUNT)
            .toArray();
    long[] limitWatts = new long[ZONE_COUNT];
    for (int zone = 1; zone < ZONE_COUNT; zone++) {
      limitWatts[zone] =
          (long) ((1 + headroom) * computeBoundWatts(simulation.getPopulation(), zones, zone));
    }
    return createDefinition(zones, zone -> limitWatts[zone], zone -> limitWatts[zone]);
  }

  /** Takes the zone of each agent, and each node's limits by its own zone. */
  static GridDefinition createDefinition(
      int[] zones, IntToLongFunction importWatts, IntToLongFunction exportWatts) {
    return new GridDefinition(
        IntStream.range(1, ZONE_COUNT)
            .mapToObj(
                zone ->
                    new GridDefinition.Entry(
                        new Grid.Node(
                            NAMES.get(zone),
                            zone == FEEDER_ZONE ? 0 : Grid.NO_NODE,
                            importWatts.applyAsLong(zone),
                            exportWatts.applyAsLong(zone)),
                        IntStream.range(0, zones.length)
                            .filter(agent -> zones[agent] == zone)
                            .mapToObj(Population::formatAgentId)
                            .toList()))
            .toList(),
        1);
  }

  private static double computeBoundWatts(Population population, int[] zones, int firstZone) {
    return PeakBound.computeBound(
        IntStream.range(0, zones.length)
            .filter(agent -> zones[agent] >= firstZone)
            .mapToObj(agent -> Workload.listWatts(population.generatePlans(agent, 0)))
            .toList());
  }
}
