package org.treeplan.node.ledgerapi;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.treeplan.core.grid.Grid;
import org.treeplan.protocol.run.NodeCoverage;
import org.treeplan.protocol.run.RunGrid;
import org.treeplan.protocol.run.RunStatus;

/**
 * A node that a run enforces, as JSON.
 *
 * @param parentId the nearest enforced ancestor
 * @param offsetCount the waiting homes of this node, which {@link RunView#offsetCount} includes
 * @param estimatedCount its homes that its total lacks, and that count against its limits at their
 *     standard profiles
 * @param foreignCount the homes in its total that are not connected to it
 * @param restricted whether only the operator reads its total
 * @param exceeded whether the latest round violates a limit outside the frozen slots
 * @param violations those slots; empty if the caller cannot read the total
 */
public record NodeView(
    String nodeId,
    @Nullable String parentId,
    long importLimitWatts,
    long exportLimitWatts,
    int homeCount,
    int offsetCount,
    int estimatedCount,
    int foreignCount,
    boolean restricted,
    boolean exceeded,
    List<Violation> violations) {
  public NodeView {
    violations = Objects.requireNonNullElse(violations, List.of());
    // An earlier release reports only the violations.
    exceeded |= !violations.isEmpty();
  }

  /**
   * A slot in which a limit is not met.
   *
   * @param shortfallWatts positive above the import limit, negative beyond the export limit
   * @param limitWatts that limit in this slot
   */
  public record Violation(int slot, long shortfallWatts, long limitWatts) {}

  static List<NodeView> listNodes(RunStatus run, int[] zoneWaitingCounts, NodeAccess access) {
    Grid grid = run.runGrid().grid();
    int firstSlot = run.request().search().objective().frozenSlotCount();
    int endSlot = run.request().getSlotCount() - run.request().getFrozenLookaheadCount();
    Map<Integer, List<Violation>> violations =
        run.latestRound().stream()
            .flatMap(
                round -> grid.findViolations(round.listZoneTotals(), firstSlot, endSlot).stream())
            .collect(
                Collectors.toMap(
                    Grid.Violation::nodeIndex, violation -> convertViolation(grid, violation)));
    int[] homeCounts = run.runGrid().countNodeAgents();
    int[] waitingCounts = run.runGrid().sumByNode(zoneWaitingCounts);
    NodeCoverage coverage = run.runGrid().coverage();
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
              coverage.getEstimatedCount(index),
              coverage.getForeignCount(index),
              coverage.restrictedNodes().get(index),
              violations.containsKey(index),
              access.canReadTotal(run.runGrid(), index)
                  ? violations.getOrDefault(index, List.of())
                  : List.of()));
    }
    return views;
  }

  /**
   * Drops those of {@code views}, one per node of {@code grid}, that have gained or lost homes, or
   * that {@code access} does not list.
   */
  static List<NodeView> filterExactNodes(RunGrid grid, List<NodeView> views, NodeAccess access) {
    List<Grid.Node> nodes = grid.grid().nodes();
    BitSet exactNodes = grid.findExactNodes();
    IntStream.range(0, nodes.size())
        .filter(node -> !access.canList(nodes.get(node).id()))
        .forEach(exactNodes::clear);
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

  /** Says how many homes the nodes' totals lack or have in excess, if there are any. */
  public static Optional<String> describeCoverage(int estimatedCount, int foreignCount) {
    List<String> sentences = new ArrayList<>();
    if (estimatedCount > 0) {
      sentences.add(
          String.format(
              Locale.ROOT,
              "Homes that count against their node's limits at their standard profiles, because their privacy floor needs a larger zone: %,d.",
              estimatedCount));
    }
    if (foreignCount > 0) {
      sentences.add(
          String.format(
              Locale.ROOT,
              "Homes that count in the total of another node, because they are too few for a zone: %,d.",
              foreignCount));
    }
    return sentences.isEmpty() ? Optional.empty() : Optional.of(String.join(" ", sentences));
  }

  private NodeView withParentId(@Nullable String id) {
    return new NodeView(
        nodeId,
        id,
        importLimitWatts,
        exportLimitWatts,
        homeCount,
        offsetCount,
        estimatedCount,
        foreignCount,
        restricted,
        exceeded,
        violations);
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
    if (exceeded && violations.isEmpty()) {
      return List.of("Node " + nodeId + " exceeds a limit. Only the operator reads by how much.");
    }
    List<String> sentences = new ArrayList<>();
    for (boolean isImport : List.of(true, false)) {
      BitSet slots = new BitSet();
      long maxWatts = 0;
      long limitWatts = 0;
      for (Violation violation : violations) {
        if ((violation.shortfallWatts() > 0) == isImport) {
          slots.set(violation.slot());
          if (Math.abs(violation.shortfallWatts()) > maxWatts) {
            maxWatts = Math.abs(violation.shortfallWatts());
            limitWatts = violation.limitWatts();
          }
        }
      }
      if (!slots.isEmpty()) {
        sentences.add(
            String.format(
                Locale.ROOT,
                "Node %s exceeds its %s limit of %,d W by up to %,d W, in %s.",
                nodeId,
                isImport ? "import" : "export",
                limitWatts,
                maxWatts,
                SlotRanges.describeSlots(slots, describePeriod)));
      }
    }
    return sentences;
  }

  private static List<Violation> convertViolation(Grid grid, Grid.Violation violation) {
    Grid.Node node = grid.nodes().get(violation.nodeIndex());
    return IntStream.range(0, violation.slots().size())
        .mapToObj(
            index -> {
              int slot = violation.slots().get(index);
              long watts = violation.shortfallWatts().get(index);
              return new Violation(
                  slot,
                  watts,
                  watts > 0 ? node.getImportLimitWatts(slot) : node.getExportLimitWatts(slot));
            })
        .toList();
  }
}
