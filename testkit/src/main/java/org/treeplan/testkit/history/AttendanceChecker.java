package org.treeplan.testkit.history;

import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.treeplan.testkit.history.Operation.Attendance;
import org.treeplan.testkit.history.Operation.CountedLoad;
import org.treeplan.testkit.history.Operation.HostAnswer;
import org.treeplan.testkit.history.Operation.Kind;
import org.treeplan.testkit.history.Verdict.Property;

/**
 * Compares the statuses and counts that the operator reads for a final run with the homes' own
 * answers.
 */
record AttendanceChecker(String runId, Verdict verdict) {
  void checkReads(List<Operation> operations) {
    List<Operation> reads =
        operations.stream().filter(read -> read.call().run().equals(runId)).toList();
    Map<String, CountedLoad> loads = collectLoads(reads);
    Map<String, String> statuses = new HashMap<>();
    for (Operation read : reads) {
      Attendance attendance = read.body().attendance();
      if (attendance != null && read.call().kind() == Kind.STATUSES) {
        attendance.agents().forEach(agent -> statuses.put(agent.agentId(), agent.status()));
        loads.forEach(
            (agentId, load) -> checkStatus(agentId, load, statuses.getOrDefault(agentId, "")));
        verdict.addCount("statuses compared with selections", loads.size());
      } else if (attendance != null && !statuses.isEmpty()) {
        checkCounts(attendance, statuses, loads);
      }
    }
  }

  private static Map<String, CountedLoad> collectLoads(List<Operation> reads) {
    Map<String, CountedLoad> loads = new HashMap<>();
    for (Operation read : reads) {
      for (HostAnswer answer : read.body().answers()) {
        answer.wattsHashesByAgent().keySet().forEach(id -> loads.put(id, CountedLoad.LATEST_PLAN));
        loads.putAll(answer.loadsByAgent());
      }
    }
    return loads;
  }

  private void checkStatus(String agentId, CountedLoad load, String status) {
    Set<String> invalidStatuses =
        switch (load) {
          case LATEST_PLAN -> Set.of("waiting");
          case EARLIER_PLAN -> Set.of();
          case PROFILE -> Set.of("selected");
        };
    if (status.isEmpty() || invalidStatuses.contains(status)) {
      addViolation(
          "agent %s has status '%s', but is counted as %s".formatted(agentId, status, load));
    }
  }

  private void checkCounts(
      Attendance counts, Map<String, String> statuses, Map<String, CountedLoad> loads) {
    counts
        .statusCounts()
        .forEach(
            (status, count) ->
                compareCount(status, count, Collections.frequency(statuses.values(), status)));
    if (loads.size() < statuses.size()) {
      return;
    }
    compareCount(
        "joined_count",
        counts.joinedCount(),
        loads.size() - Collections.frequency(loads.values(), CountedLoad.PROFILE));
    int waitingCount = Collections.frequency(statuses.values(), "waiting");
    // An offline or faulty home stays in offset_count if it has said that it waits.
    long unreachableCount =
        statuses.entrySet().stream()
            .filter(agent -> Set.of("offline", "faulty").contains(agent.getValue()))
            .filter(agent -> loads.get(agent.getKey()) != CountedLoad.LATEST_PLAN)
            .count();
    if (counts.offsetCount() < waitingCount
        || counts.offsetCount() > waitingCount + unreachableCount) {
      addViolation(
          "offset_count is %s, expected %s to %s"
              .formatted(counts.offsetCount(), waitingCount, waitingCount + unreachableCount));
    }
    verdict.addCount("waiting statuses compared with selections", waitingCount);
  }

  private void compareCount(String name, int reported, int expected) {
    if (reported != expected) {
      addViolation(name + " is " + reported + ", expected " + expected);
    }
  }

  private void addViolation(String description) {
    verdict.addViolation(Property.ATTENDANCE, "run " + runId + ": " + description);
  }
}
