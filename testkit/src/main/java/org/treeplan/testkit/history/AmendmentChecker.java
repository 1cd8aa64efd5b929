package org.treeplan.testkit.history;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.treeplan.testkit.history.Operation.HostAnswer;
import org.treeplan.testkit.history.Operation.RunState;
import org.treeplan.testkit.history.Verdict.Property;

/** Compares the selections of the amendment {@code run} with the final ones of its base. */
record AmendmentChecker(RunState run, Set<String> offlineAgentIds, Verdict verdict) {
  void checkReads(List<Operation> reads, List<Operation> baseReads) {
    Map<String, HostAnswer> baseByHost = new HashMap<>();
    for (Operation read : baseReads) {
      streamAnswers(read)
          .filter(HostAnswer::isFinal)
          .forEach(answer -> baseByHost.put(read.call().server(), answer));
    }
    for (Operation read : reads) {
      HostAnswer before = baseByHost.get(read.call().server());
      if (before != null) {
        streamAnswers(read).forEach(after -> compareAnswers(read.call().server(), before, after));
      }
    }
    Map<String, Long> hashes = collectHashes(reads);
    Set<String> changedIds = new TreeSet<>();
    collectHashes(baseReads)
        .forEach(
            (id, hash) -> {
              if (!hashes.getOrDefault(id, hash).equals(hash)) {
                changedIds.add(id);
              }
            });
    verdict.addCount("selections changed by amendments", changedIds.size());
    if (!changedIds.isEmpty() && changedIds.size() < run.settings().minMovers()) {
      addViolation("only " + changedIds.size() + " agents differ from the base");
    }
    changedIds.stream()
        .filter(offlineAgentIds::contains)
        .forEach(id -> addViolation("offline agent " + id + " has changed"));
  }

  private void compareAnswers(String host, HostAnswer before, HostAnswer after) {
    int count = run.frozenSlotCount();
    if (after.sum().standardProfileCount() > before.sum().standardProfileCount()) {
      addViolation(
          "an agent of " + host + " lost its inherited selection in round " + after.round());
    } else if (!after
        .sum()
        .slotHashes()
        .subList(0, count)
        .equals(before.sum().slotHashes().subList(0, count))) {
      addViolation("an agent of " + host + " changed a frozen slot in round " + after.round());
    }
  }

  private static Stream<HostAnswer> streamAnswers(Operation read) {
    return read.body().answers().stream().filter(answer -> answer.unresolvedCount() == 0);
  }

  private static Map<String, Long> collectHashes(List<Operation> reads) {
    Map<String, Long> hashes = new HashMap<>();
    reads.stream()
        .flatMap(AmendmentChecker::streamAnswers)
        .map(HostAnswer::wattsHashesByAgent)
        .forEach(hashes::putAll);
    return hashes;
  }

  private void addViolation(String description) {
    verdict.addViolation(Property.AMENDMENT, "run " + run.id() + ": " + description);
  }
}
