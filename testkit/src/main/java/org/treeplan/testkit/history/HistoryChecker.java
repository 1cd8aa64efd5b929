package org.treeplan.testkit.history;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.treeplan.testkit.history.Operation.Kind;
import org.treeplan.testkit.history.Operation.RunState;
import org.treeplan.testkit.history.Verdict.Property;

/** Checks a history against the guarantees. This package depends on no product code. */
public final class HistoryChecker {
  private static final Set<Integer> VALID_STATUSES = Set.of(Operation.NO_RESPONSE, 200, 404, 503);

  private static final Set<Kind> UNORDERED_KINDS =
      Set.of(Kind.UNAUTHORIZED, Kind.STATUSES, Kind.COUNTS);

  private HistoryChecker() {}

  public static Verdict checkFile(Path historyFile, Exemptions exemptions) throws IOException {
    return checkHistory(HistoryFile.readHistory(historyFile), exemptions);
  }

  static Verdict checkHistory(History history, Exemptions exemptions) {
    Verdict verdict = new Verdict();
    List<Operation> operations =
        history.operations().stream().sorted(Comparator.comparing(Operation::invokedAt)).toList();
    Map<String, RunState> runs = new TreeMap<>();
    for (Operation operation : operations) {
      checkStatus(operation, verdict);
      operation.body().runs().forEach(run -> runs.put(run.id(), run));
    }
    if (runs.values().stream().allMatch(run -> run.latestRound() == null)) {
      verdict.addViolation(Property.COVERAGE, "no replica listed a run with a committed round");
    }
    Map<String, List<Operation>> readsByRun = new HashMap<>();
    for (RunState run : runs.values()) {
      verdict.addCount(run.finalizedAt() == null ? "unfinished runs" : "final runs", 1);
      List<Operation> reads =
          operations.stream()
              .filter(read -> read.status() == 200 || read.status() == 404)
              .filter(read -> !UNORDERED_KINDS.contains(read.call().kind()))
              .filter(read -> read.call().kind() == Kind.RUNS || read.call().run().equals(run.id()))
              .toList();
      new OrderChecker(run, verdict)
          .checkReads(reads, run.isDiscarded() || exemptions.lateRunIds().contains(run.id()));
      new ConditionChecker(run, verdict).checkReads(reads);
      readsByRun.put(run.id(), reads);
      CostModel costs =
          new CostModel(run, checkInputs(run, operations, verdict), NodeChecker.hasNodes(reads));
      new NodeChecker(run.id(), run.frozenSlotCount(), history.hosts(), verdict).checkReads(reads);
      new RoundChecker(run, costs, history.hosts(), exemptions, verdict).checkReads(reads);
      new AttendanceChecker(run.id(), verdict).checkReads(operations);
      // An amendment inherits its standard profiles.
      if (run.amends() == null) {
        new ProfileChecker(run, history.hosts(), verdict).checkReads(reads);
      }
    }
    for (RunState run : runs.values()) {
      if (run.amends() != null) {
        new AmendmentChecker(
                run, exemptions.offlineAgentIds().getOrDefault(run.id(), Set.of()), verdict)
            .checkReads(
                readsByRun.getOrDefault(run.id(), List.of()),
                readsByRun.getOrDefault(run.amends(), List.of()));
      }
    }
    return verdict;
  }

  /**
   * Compares {@code run} with its date's last inputs before it was final, and returns their prices.
   */
  private static List<Double> checkInputs(
      RunState run, List<Operation> operations, Verdict verdict) {
    Optional<Operation.Inputs> inputs =
        operations.stream()
            .filter(
                write ->
                    run.finalizedAt() == null || write.returnedAt().isBefore(run.finalizedAt()))
            .flatMap(write -> Stream.ofNullable(write.body().inputs()))
            .filter(written -> written.date().equals(run.date()))
            .reduce((older, newer) -> newer);
    if (inputs.isPresent()
        && !(run.cost().equals("price")
            && run.upperLimitWatts().stream()
                .limit(run.slotCount())
                .toList()
                .equals(inputs.get().upperLimitWatts()))) {
      verdict.addViolation(
          Property.DAILY_INPUTS, "run " + run.id() + " ignores the inputs of its date");
    }
    return inputs.map(Operation.Inputs::prices).orElse(List.of());
  }

  private static void checkStatus(Operation operation, Verdict verdict) {
    int status = operation.status();
    verdict.addCount("calls", 1);
    verdict.addCount(
        "calls without a response or with status 503",
        status == Operation.NO_RESPONSE || status == 503 ? 1 : 0);
    if (operation.call().kind() != Kind.UNAUTHORIZED) {
      if (!VALID_STATUSES.contains(status)) {
        verdict.addViolation(Property.VALID_STATUS, operation + " returned status " + status);
      }
    } else if (status == 401 || status == 403) {
      verdict.addCount("unauthorized calls refused", 1);
    } else if (status != Operation.NO_RESPONSE && status != 503) {
      verdict.addViolation(Property.ACCESS_CONTROL, operation + " returned status " + status);
    }
  }
}
