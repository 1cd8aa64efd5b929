package org.treeplan.testkit.history;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reduces responses to {@link NodeSums}, with the grid files of one run as the ground truth. Beside
 * those of {@code grid set}, {@code options.csv} may state {@code min_node_movers}, and {@code
 * other-load.csv} a constant load in kW by node.
 */
final class NodeReducer {
  private static final int MIN_GROUP_SIZE = 1000;

  record Round(int round, List<Long> totalWatts, @Nullable List<Node> nodes) {}

  record Node(String nodeId, List<Long> totalWatts) {}

  private record Definition(String parentId, long importLimitWatts, long exportLimitWatts) {}

  private final Map<String, Definition> definitions = new HashMap<>();
  private final Map<String, List<String>> pathsByAgent = new HashMap<>();

  /** By node, its other load in every slot. */
  private final Map<String, Long> otherLoadWatts = new HashMap<>();

  private final int allowedGroupSize;

  private NodeReducer(Path directory) {
    Path otherLoads = directory.resolve("other-load.csv");
    if (Files.exists(otherLoads)) {
      readRows(otherLoads).forEach(row -> otherLoadWatts.put(row.get(0), parseWatts(row.get(1))));
    }
    Path options = directory.resolve("options.csv");
    allowedGroupSize =
        Files.exists(options)
            ? 2 * Integer.parseInt(readRows(options).get(0).get(0))
            : MIN_GROUP_SIZE;
    for (List<String> row : readRows(directory.resolve("grid.csv"))) {
      definitions.put(
          row.get(0), new Definition(row.get(1), parseWatts(row.get(2)), parseWatts(row.get(3))));
    }
    for (List<String> row : readRows(directory.resolve("homes.csv"))) {
      pathsByAgent.put(
          row.get(0),
          Stream.iterate(row.get(1), id -> !id.isEmpty(), id -> getDefinition(id).parentId())
              .toList());
    }
  }

  /** Reads the subdirectory {@code grid-<runId>}, or else {@code grid}, if either exists. */
  static Optional<NodeReducer> findGrid(Path planDirectory, String runId) {
    return Stream.of("grid-" + runId, "grid")
        .map(planDirectory::resolve)
        .filter(Files::isDirectory)
        .findFirst()
        .map(NodeReducer::new);
  }

  NodeSums reduceRound(Round round) {
    Map<String, List<Long>> wattsByNode = new HashMap<>();
    long[] shortfalls = new long[round.totalWatts().size()];
    for (Node node : Objects.requireNonNullElse(round.nodes(), List.<Node>of())) {
      wattsByNode.put(node.nodeId(), node.totalWatts());
      Definition limits = getDefinition(node.nodeId());
      for (int slot = 0; slot < shortfalls.length; slot++) {
        long watts = node.totalWatts().get(slot) + otherLoadWatts.getOrDefault(node.nodeId(), 0L);
        shortfalls[slot] +=
            Math.max(
                0, Math.max(watts - limits.importLimitWatts(), -watts - limits.exportLimitWatts()));
      }
    }
    Map<List<String>, Long> groupSizes =
        pathsByAgent.values().stream()
            .collect(
                Collectors.groupingBy(
                    path -> path.stream().filter(wattsByNode::containsKey).toList(),
                    Collectors.counting()));
    return new NodeSums(
        round.round(),
        wattsByNode,
        Arrays.stream(shortfalls).boxed().toList(),
        Collections.min(groupSizes.values()),
        allowedGroupSize);
  }

  /** Returns null for an answer that lacks agents. */
  @Nullable NodeSums reduceSelections(SelectionReducer.Response response) {
    if (!response.unresolvedAgentIds().isEmpty()) {
      return null;
    }
    Map<String, List<Long>> wattsByNode = new HashMap<>();
    for (SelectionReducer.Entry entry : response.selections()) {
      for (String nodeId : pathsByAgent.getOrDefault(entry.agentId(), List.of())) {
        List<Long> sum =
            wattsByNode.computeIfAbsent(
                nodeId, unused -> new ArrayList<>(Collections.nCopies(entry.watts().length, 0L)));
        for (int slot = 0; slot < sum.size(); slot++) {
          sum.set(slot, sum.get(slot) + entry.watts()[slot]);
        }
      }
    }
    return new NodeSums(response.round(), wattsByNode, List.of(), 0, 0);
  }

  private Definition getDefinition(String nodeId) {
    return Objects.requireNonNull(definitions.get(nodeId), () -> "grid.csv lacks node " + nodeId);
  }

  private static long parseWatts(String kilowatts) {
    return Math.round(1000 * Double.parseDouble(kilowatts));
  }

  private static List<List<String>> readRows(Path file) {
    try (Stream<String> lines = Files.lines(file)) {
      return lines.skip(1).map(line -> List.of(line.split(",", -1))).toList();
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }
}
