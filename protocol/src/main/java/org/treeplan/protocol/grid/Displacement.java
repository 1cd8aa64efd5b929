package org.treeplan.protocol.grid;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.treeplan.core.grid.Grid;
import org.treeplan.protocol.run.NodeCoverage;

/** The agents whose zone is under other enforced nodes than their connection. */
final class Displacement {
  private final NodeTree tree;
  private final BitSet agents = new BitSet();

  /** Per node, its agents that are in none of its zones. */
  private final List<List<Integer>> estimatedAgents;

  /** Per node, the agents in its zones that are connected to another node. */
  private final List<List<Integer>> relocatedAgents;

  private final int[] foreignCounts;
  private int estimatedHomeCount;
  private int foreignHomeCount;

  /** Both arrays have a node of {@code tree}, or {@link Grid#NO_NODE}, for each roster index. */
  Displacement(NodeTree tree, int[] connectedNodes, int[] zoneNodes) {
    this.tree = tree;
    foreignCounts = new int[tree.nodes().size()];
    estimatedAgents =
        Stream.<List<Integer>>generate(ArrayList::new).limit(foreignCounts.length).toList();
    relocatedAgents =
        Stream.<List<Integer>>generate(ArrayList::new).limit(foreignCounts.length).toList();
    IntStream.range(0, zoneNodes.length)
        .filter(agent -> connectedNodes[agent] != zoneNodes[agent])
        .forEach(
            agent -> {
              agents.set(agent);
              estimatedHomeCount += tree.isWithin(zoneNodes[agent], connectedNodes[agent]) ? 0 : 1;
              foreignHomeCount += tree.isWithin(connectedNodes[agent], zoneNodes[agent]) ? 0 : 1;
              tree.visitExclusivePath(
                  connectedNodes[agent],
                  zoneNodes[agent],
                  node -> estimatedAgents.get(node).add(agent));
              tree.visitExclusivePath(
                  zoneNodes[agent],
                  connectedNodes[agent],
                  node -> {
                    foreignCounts[node]++;
                    // An agent under no node may be at this one, so its load is not subtracted.
                    if (connectedNodes[agent] != Grid.NO_NODE) {
                      relocatedAgents.get(node).add(agent);
                    }
                  });
            });
  }

  /** Returns the nodes with their {@link SlotLimits#estimatedWatts}. */
  List<Grid.Node> addProfiles(Function<IntStream, long[]> sumProfiles) {
    List<Grid.Node> nodes = new ArrayList<>(tree.nodes());
    Function<List<Integer>, long[]> sum =
        list -> sumProfiles.apply(list.stream().mapToInt(Integer::intValue));
    for (int index = 0; index < nodes.size(); index++) {
      if (estimatedAgents.get(index).size() + relocatedAgents.get(index).size() > 0) {
        long[] watts = sum.apply(estimatedAgents.get(index));
        long[] excessWatts = sum.apply(relocatedAgents.get(index));
        Arrays.setAll(watts, slot -> watts[slot] - excessWatts[slot]);
        nodes.set(
            index, nodes.get(index).withSlots(nodes.get(index).slots().withEstimatedWatts(watts)));
      }
    }
    return nodes;
  }

  /** Returns the agents whose profiles are in the estimate of {@code node}, with either sign. */
  IntStream streamEstimatedAgents(int node) {
    return Stream.concat(estimatedAgents.get(node).stream(), relocatedAgents.get(node).stream())
        .mapToInt(Integer::intValue);
  }

  NodeCoverage createCoverage(BitSet restrictedNodes) {
    return agents.isEmpty()
        ? new NodeCoverage(restrictedNodes, agents, new int[0], new int[0], 0, 0)
        : new NodeCoverage(
            restrictedNodes,
            agents,
            estimatedAgents.stream().mapToInt(List::size).toArray(),
            foreignCounts,
            estimatedHomeCount,
            foreignHomeCount);
  }
}
