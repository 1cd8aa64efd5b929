package org.treeplan.node.ledgerapi;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.treeplan.core.grid.Grid;
import org.treeplan.protocol.run.RunGrid;
import org.treeplan.protocol.run.RunStatus;

/**
 * A node that a run enforces, as JSON.
 *
 * @param parentId the nearest enforced ancestor
 * @param offsetCount the waiting homes of this node, which {@link RunView#offsetCount} includes
 * @param violations in the latest round, outside the frozen slots
 */
public record NodeView(
    String nodeId,
    @Nullable String parentId,
    long importLimitWatts,
    long exportLimitWatts,
    int homeCount,
    int offsetCount,
    List<Violation> violations) {
  /**
   * A slot in which a limit is not met.
   *
   * @param shortfallWatts positive above the import limit, negative beyond the export limit
   */
  public record Violation(int slot, long shortfallWatts) {}

  static List<NodeView> listNodes(RunStatus run, int[] zoneWaitingCounts) {
    Grid grid = run.runGrid().grid();
    int firstSlot = run.request().search().objective().frozenSlotCount();
    int endSlot = run.request().getSlotCount() - run.request().getFrozenLookaheadCount();
    Map<Integer, List<Violation>> violations =
        run.latestRound().stream()
            .flatMap(
                round -> grid.findViolations(round.listZoneTotals(), firstSlot, endSlot).stream())
            .collect(Collectors.toMap(Grid.Violation::nodeIndex, NodeView::convertViolation));
    int[] homeCounts = run.runGrid().countNodeAgents();
    int[] waitingCounts = run.runGrid().sumByNode(zoneWaitingCounts);
    List<NodeView> views = new ArrayList<>();
    for (Grid.Node node : grid.nodes()) {
      int index = views.size();
      views.add(
          new NodeView(
              node.id(),
              findParentId(grid.nodes(), node),
              node.importLimitWatts(),
              node.exportLimitWatts(),
              homeCounts[index],
              waitingCounts[index],
              violations.getOrDefault(index, List.of())));
    }
    return views;
  }

  /** Drops those of {@code views}, one per node of {@code grid}, that have gained or lost homes. */
  static List<NodeView> filterExactNodes(RunGrid grid, List<NodeView> views) {
    List<Grid.Node> nodes = grid.grid().nodes();
    BitSet exactNodes = grid.findExactNodes();
    return exactNodes.stream()
        .mapToObj(
            index -> {
              int parent = nodes.get(index).parentIndex();
              while (parent != Grid.NO_NODE && !exactNodes.get(parent)) {
                parent = nodes.get(parent).parentIndex();
              }
              return views
                  .get(index)
                  .withParentId(parent == Grid.NO_NODE ? null : nodes.get(parent).id());
            })
        .toList();
  }

  private NodeView withParentId(@Nullable String id) {
    return new NodeView(
        nodeId, id, importLimitWatts, exportLimitWatts, homeCount, offsetCount, violations);
  }

  static @Nullable String findParentId(List<Grid.Node> nodes, Grid.Node node) {
    return node.parentIndex() == Grid.NO_NODE ? null : nodes.get(node.parentIndex()).id();
  }

  /**
   * Returns one sentence per limit that is not met.
   *
   * @param describePeriod returns the text after a range of slots, given its start and exclusive
   *     end
   */
  public List<String> describeViolations(BiFunction<Integer, Integer, String> describePeriod) {
    List<String> sentences = new ArrayList<>();
    for (boolean isImport : List.of(true, false)) {
      BitSet slots = new BitSet();
      long maxWatts = 0;
      for (Violation violation : violations) {
        if ((violation.shortfallWatts() > 0) == isImport) {
          slots.set(violation.slot());
          maxWatts = Math.max(maxWatts, Math.abs(violation.shortfallWatts()));
        }
      }
      if (!slots.isEmpty()) {
        sentences.add(
            String.format(
                Locale.ROOT,
                "Node %s exceeds its %s limit of %,d W by up to %,d W, in %s.",
                nodeId,
                isImport ? "import" : "export",
                isImport ? importLimitWatts : exportLimitWatts,
                maxWatts,
                SlotRanges.describeSlots(slots, describePeriod)));
      }
    }
    return sentences;
  }

  private static List<Violation> convertViolation(Grid.Violation violation) {
    return IntStream.range(0, violation.slots().size())
        .mapToObj(
            index ->
                new Violation(violation.slots().get(index), violation.shortfallWatts().get(index)))
        .toList();
  }
}
