package org.treeplan.testkit.simulation.scenario;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.grid.Grid;
import org.treeplan.core.grid.SlotLimits;
import org.treeplan.protocol.grid.GridDefinition;
import org.treeplan.protocol.grid.NodeInput;
import org.treeplan.protocol.grid.NodeInputs;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.testkit.benchmark.PeakBound;
import org.treeplan.testkit.benchmark.Workload;
import org.treeplan.testkit.simulation.Population;
import org.treeplan.testkit.simulation.Simulation;
import org.treeplan.testkit.simulation.check.CheckedCluster;

/**
 * Draws a feeder with transformers of skewed sizes, homes that the grid lacks, privacy floors that
 * differ and change, and limits and other load by slot.
 */
record RandomSmallZones(CheckedCluster cluster, RandomGenerator random) {
  private static final long FLOOR_CHANGE_NANOS = 10_000_000_000L;

  void setGrid() {
    RunRequest request = cluster.getFirstRequest();
    int minMovers = request.tree().minMovers();
    int smallMinMovers =
        minMovers > GridDefinition.MIN_NODE_MOVERS
            ? GridDefinition.MIN_NODE_MOVERS
            : Math.max(2, minMovers - 1);
    int agentCount = cluster.getSimulation().getShape().agentCount();
    List<Integer> agents = new ArrayList<>(IntStream.range(0, agentCount).boxed().toList());
    Collections.shuffle(agents, new Random(random.nextLong()));
    List<Integer> listed = agents.subList(random.nextInt(2) * random.nextInt(3), agentCount);
    List<GridDefinition.Entry> entries = new ArrayList<>();
    List<NodeInput> inputs = new ArrayList<>();
    entries.add(new GridDefinition.Entry(createNode("feeder", Grid.NO_NODE, listed), List.of()));
    for (int start = 0, end; start < listed.size(); start = end) {
      end =
          Math.min(
              listed.size(),
              start
                  + (int)
                      RandomFaults.drawLogUniform(random, smallMinMovers, 12L * smallMinMovers));
      List<Integer> homes = listed.subList(start, end);
      Grid.Node node = createNode("transformer-" + entries.size(), 0, homes);
      entries.add(
          new GridDefinition.Entry(node, homes.stream().map(Population::formatAgentId).toList()));
      if (random.nextBoolean()) {
        inputs.add(drawInput(node, request));
      }
    }
    drawFloors(smallMinMovers, minMovers);
    cluster.setGrid(
        new GridDefinition(
            entries, agentCount / 2, smallMinMovers, NodeInputs.NONE.applyChanges(inputs)));
  }

  private Grid.Node createNode(String id, int parent, List<Integer> homes) {
    Population population = cluster.getSimulation().getPopulation();
    double boundWatts =
        PeakBound.computeBound(
            homes.stream()
                .map(agent -> Workload.listWatts(population.generatePlans(agent, 0)))
                .toList());
    long limitWatts = (long) (random.nextDouble(1.1, 2) * Math.abs(boundWatts));
    return new Grid.Node(id, parent, limitWatts, limitWatts);
  }

  private NodeInput drawInput(Grid.Node node, RunRequest request) {
    long[] importWatts = new long[request.getDaySlotCount()];
    long[] otherWatts = new long[importWatts.length];
    long limitWatts = node.importLimitWatts();
    Arrays.setAll(
        importWatts,
        slot ->
            random.nextInt(4) == 0
                ? (long) (random.nextDouble(0.7, 1.3) * limitWatts)
                : Objective.MAX_CURVE_VALUE);
    Arrays.setAll(otherWatts, slot -> (long) (random.nextDouble(-0.1, 0.2) * limitWatts));
    return new NodeInput(
        request.date(),
        node.id(),
        request.slotSeconds(),
        new SlotLimits(importWatts, new long[0], otherWatts));
  }

  /**
   * The hosts of some seeds refuse small zones from the start, and one may begin to during a run.
   */
  private void drawFloors(int smallMinMovers, int minMovers) {
    Simulation simulation = cluster.getSimulation();
    double strictShare =
        smallMinMovers < minMovers ? random.nextInt(3) * random.nextDouble(0.25) : 0;
    for (int index = 0; index < simulation.getShape().hostCount(); index++) {
      int host = index;
      if (random.nextDouble() >= strictShare) {
        continue;
      }
      if (random.nextInt(8) == 0
          && simulation
              .getLog()
              .getCommittedState()
              .readRegistry(registry -> registry.findHost(host).isPresent())) {
        simulation
            .getEvents()
            .schedule(random.nextLong(1, FLOOR_CHANGE_NANOS), () -> raiseFloor(host, minMovers));
      } else {
        cluster.storeFloor(host, minMovers);
        simulation
            .getShape()
            .streamAgents(host)
            .forEach(agent -> simulation.getPopulation().setMinMoversFloor(agent, minMovers));
      }
    }
  }

  private void raiseFloor(int host, int floor) {
    Simulation simulation = cluster.getSimulation();
    for (int agent : simulation.getShape().streamAgents(host).toArray()) {
      simulation.getPopulation().setMinMoversFloor(agent, floor);
      if (simulation.getHost(agent).isRunning()) {
        simulation.getHost(agent).getNode().setMinMoversFloor(agent, floor);
      }
    }
  }
}
