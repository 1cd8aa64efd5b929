package org.treeplan.testkit.history;

import java.math.BigInteger;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.treeplan.testkit.history.Operation.HostAnswer;
import org.treeplan.testkit.history.Operation.Kind;
import org.treeplan.testkit.history.Operation.RoundTotal;
import org.treeplan.testkit.history.Operation.RunState;
import org.treeplan.testkit.history.Operation.SelectionSum;
import org.treeplan.testkit.history.Verdict.Property;

/** Checks the contents of the rounds of one run: agreement, sums and costs. */
final class RoundChecker {
  private final RunState run;
  private final CostModel costs;
  private final List<String> hosts;
  private final Exemptions exemptions;
  private final Verdict verdict;
  private final NavigableMap<Integer, RoundTotal> totals = new TreeMap<>();
  private final Map<Integer, Map<String, SelectionSum>> sumsByRound = new TreeMap<>();

  RoundChecker(
      RunState run, CostModel costs, List<String> hosts, Exemptions exemptions, Verdict verdict) {
    this.run = run;
    this.costs = costs;
    this.hosts = hosts;
    this.exemptions = exemptions;
    this.verdict = verdict;
  }

  void checkReads(List<Operation> reads) {
    for (Operation read : reads) {
      addTotals(read);
      read.body().answers().forEach(answer -> addAnswer(read, answer));
    }
    verdict.addCount("rounds", totals.size());
    for (RoundTotal total : totals.values()) {
      checkCost(total);
      checkSum(total);
      if (total.round() > 0
          && run.startedAt() != null
          && run.startedAt().plusMillis(total.elapsedMs()).isAfter(run.cutoff())) {
        addViolation(Property.FINALITY, total.round(), "committed after the cutoff");
      }
    }
    checkProfileCounts();
    if (run.finalizedAt() != null && !totals.isEmpty()) {
      checkParticipation(totals.lastKey());
    }
  }

  private void addTotals(Operation read) {
    List<RoundTotal> rounds = read.body().rounds();
    for (int index = 0; index < rounds.size(); index++) {
      RoundTotal total = rounds.get(index).withoutFinalFlag();
      if (!totals.computeIfAbsent(total.round(), round -> total).equals(total)) {
        addViolation(
            Property.IMMUTABILITY, total.round(), read + " differs from an earlier response");
      }
      if (read.call().kind() == Kind.ROUNDS && total.round() != index) {
        addViolation(
            Property.DURABILITY, index, read + " lists round " + total.round() + " at this index");
      }
    }
  }

  private void addAnswer(Operation read, HostAnswer answer) {
    verdict.addCount("selections compared with plan files", answer.sum().agentCount());
    answer.errors().forEach(error -> addViolation(Property.VALID_SELECTION, answer.round(), error));
    if (answer.unresolvedCount() > 0) {
      verdict.addCount("host answers with unresolved agents", 1);
    } else if (!getSums(answer.round())
        .computeIfAbsent(read.call().server(), host -> answer.sum())
        .equals(answer.sum())) {
      addViolation(
          Property.IMMUTABILITY, answer.round(), read + " differs from an earlier response");
    }
  }

  private void checkSum(RoundTotal total) {
    Map<String, SelectionSum> sumsByHost = getSums(total.round());
    List<String> missingHosts =
        hosts.stream().filter(host -> !sumsByHost.containsKey(host)).toList();
    if (!missingHosts.isEmpty()) {
      if (run.finalizedAt() != null && total.round() == totals.lastKey()) {
        addViolation(
            Property.COVERAGE,
            total.round(),
            missingHosts.size() + " hosts gave no complete answer, such as " + missingHosts.get(0));
      }
      return;
    }
    verdict.addCount("rounds summed over all agents", 1);
    Collection<SelectionSum> sums = sumsByHost.values();
    IntStream.range(0, total.totalWatts().size())
        .forEach(
            slot ->
                compareSum(
                    total,
                    "slot " + slot,
                    total.totalWatts().get(slot),
                    sums.stream().mapToLong(sum -> sum.watts().get(slot))));
    compareSum(
        total,
        "local cost",
        CostModel.getLocalCost(total).longValueExact(),
        sums.stream().mapToLong(SelectionSum::localCost));
    compareSum(
        total,
        "agent_count",
        total.agentCount(),
        sums.stream().mapToLong(SelectionSum::agentCount));
    compareSum(
        total,
        "standard_profile_count",
        total.standardProfileCount(),
        sums.stream().mapToLong(SelectionSum::standardProfileCount));
    compareSum(
        total,
        "moved_count",
        total.movedCount(),
        sums.stream().mapToLong(SelectionSum::movedCount));
  }

  private void compareSum(RoundTotal total, String name, long committed, LongStream addends) {
    long sum = addends.sum();
    if (sum != committed) {
      addViolation(
          Property.EXACT_TOTAL,
          total.round(),
          name + " is " + committed + ", but the selections sum to " + sum);
    }
  }

  /** An agent that has joined stays at a plan while it is unreachable. */
  private void checkProfileCounts() {
    Map<String, Integer> previousCounts = new HashMap<>();
    sumsByRound.forEach(
        (round, sums) ->
            sums.forEach(
                (host, sum) -> {
                  Integer previous = previousCounts.put(host, sum.standardProfileCount());
                  if (previous != null && sum.standardProfileCount() > previous) {
                    addViolation(
                        Property.VALID_SELECTION,
                        round,
                        "an agent of " + host + " reverted to its standard profile");
                  }
                }));
  }

  private void checkParticipation(int finalRound) {
    getSums(finalRound)
        .forEach(
            (host, sum) -> {
              int absentCount = exemptions.absentCounts().applyAsInt(run.id(), host);
              if (sum.standardProfileCount() > absentCount) {
                addViolation(
                    Property.PARTICIPATION,
                    finalRound,
                    "%s agents of %s have no plan, but only %s were absent"
                        .formatted(sum.standardProfileCount(), host, absentCount));
              }
            });
  }

  private void checkCost(RoundTotal total) {
    BigInteger[] cost = costs.computeCost(total);
    if (!List.of(cost).equals(total.cost())) {
      addViolation(
          Property.MONOTONIC_COST,
          total.round(),
          "cost is " + total.cost() + ", recomputed as " + List.of(cost));
    }
    var previous = totals.lowerEntry(total.round());
    if (previous != null && Arrays.compare(cost, costs.computeCost(previous.getValue())) > 0) {
      addViolation(
          Property.MONOTONIC_COST,
          total.round(),
          "cost " + List.of(cost) + " exceeds that of round " + previous.getKey());
    }
  }

  private Map<String, SelectionSum> getSums(int round) {
    return sumsByRound.computeIfAbsent(round, key -> new HashMap<>());
  }

  private void addViolation(Property property, int round, String description) {
    verdict.addViolation(property, "run " + run.id() + ", round " + round + ": " + description);
  }
}
