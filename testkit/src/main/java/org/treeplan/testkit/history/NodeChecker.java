package org.treeplan.testkit.history;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.treeplan.testkit.history.Operation.Kind;
import org.treeplan.testkit.history.Verdict.Property;

/** Checks the node totals of one run: agreement, sums, their part of the cost, and group sizes. */
record NodeChecker(String runId, int frozenSlotCount, List<String> hosts, Verdict verdict) {

  private static final String LEDGER = "";

  static boolean hasNodes(List<Operation> reads) {
    return reads.stream()
        .filter(read -> read.call().kind() == Kind.ROUND)
        .flatMap(read -> Stream.ofNullable(read.body().nodes()))
        .anyMatch(sums -> !sums.wattsByNode().isEmpty());
  }

  void checkReads(List<Operation> reads) {
    Map<Integer, Map<String, NodeSums>> sumsByRound = new TreeMap<>();
    for (Operation read : reads) {
      NodeSums sums = read.body().nodes();
      if (sums == null) {
        continue;
      }
      boolean isRound = read.call().kind() == Kind.ROUND;
      NodeSums first =
          sumsByRound
              .computeIfAbsent(sums.round(), unused -> new HashMap<>())
              .computeIfAbsent(isRound ? LEDGER : read.call().server(), unused -> sums);
      if (!first.equals(sums)) {
        addViolation(Property.IMMUTABILITY, sums, read + " has other node totals than before");
      }
      if (isRound && !sums.wattsByNode().isEmpty()) {
        checkRound(sums, read.body().rounds().get(0).cost().get(0).longValue());
      }
    }
    sumsByRound.values().forEach(this::compareSums);
  }

  private void checkRound(NodeSums totals, long statedWatts) {
    long expected =
        totals.shortfallWatts().stream().skip(frozenSlotCount).mapToLong(Long::longValue).sum();
    if (statedWatts != expected) {
      addViolation(
          Property.MONOTONIC_COST,
          totals,
          "the shortfall is " + statedWatts + " W, recomputed as " + expected);
    }
    if (totals.minGroupSize() < totals.allowedGroupSize()) {
      addViolation(
          Property.GROUP_SIZE,
          totals,
          "the node totals reveal a group of " + totals.minGroupSize() + " agents");
    }
  }

  private void compareSums(Map<String, NodeSums> sumsBySource) {
    NodeSums totals = sumsBySource.remove(LEDGER);
    if (totals == null || !sumsBySource.keySet().containsAll(hosts)) {
      return;
    }
    verdict.addCount("node totals summed over all agents", totals.wattsByNode().size());
    for (var node : totals.wattsByNode().entrySet()) {
      List<List<Long>> parts =
          sumsBySource.values().stream()
              .flatMap(sums -> Stream.ofNullable(sums.wattsByNode().get(node.getKey())))
              .toList();
      List<Long> expected =
          IntStream.range(0, node.getValue().size())
              .mapToObj(slot -> parts.stream().mapToLong(watts -> watts.get(slot)).sum())
              .toList();
      if (!expected.equals(node.getValue())) {
        addViolation(
            Property.EXACT_TOTAL,
            totals,
            "the total of node " + node.getKey() + " is not the sum of its selections");
      }
    }
  }

  private void addViolation(Property property, NodeSums sums, String description) {
    verdict.addViolation(property, "run " + runId + ", round " + sums.round() + ": " + description);
  }
}
