package org.treeplan.cli.command;

import java.io.PrintWriter;
import java.time.OffsetDateTime;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import org.treeplan.cli.grid.GridText;
import org.treeplan.cli.solve.ResultSummary;
import org.treeplan.node.http.Json;
import org.treeplan.node.ledgerapi.DailySchedule;
import org.treeplan.node.ledgerapi.ReplicaView;
import org.treeplan.node.ledgerapi.RunOptions;
import org.treeplan.node.ledgerapi.RunView;
import org.treeplan.node.ledgerapi.Warning;

/** Prints the ledger's state as labelled rows. */
final class StatusPrinter {
  private final PrintWriter output;

  StatusPrinter(PrintWriter output) {
    this.output = output;
  }

  void printReplicas(List<ReplicaView> replicas) {
    for (int index = 0; index < replicas.size(); index++) {
      ReplicaView replica = replicas.get(index);
      printRow(
          "Replica " + index,
          String.join("  ", replica.url(), replica.state(), replica.detail()).strip());
    }
  }

  void printSchedule(DailySchedule.View view) {
    DailySchedule schedule = view.schedule();
    DailySchedule.Occurrence next = view.nextRun();
    if (schedule == null || next == null) {
      printRow("Schedule", "none; set one with 'treeplan schedule set'");
      return;
    }
    printRow(
        "Schedule",
        "opens %s, starts %s, cutoff %s (%s)"
            .formatted(schedule.openAt(), schedule.startAt(), schedule.cutoff(), view.timeZone()));
    if (schedule.options() != null) {
      printOptions(schedule.options());
    }
    printRow("Next cutoff", formatTime(next.cutoff()) + ", for " + next.date());
    if (view.problem() != null) {
      printRow("Warning", "this run cannot open: " + view.problem());
    }
  }

  /** Prints every option that is set, by its name in the HTTP API. */
  private void printOptions(RunOptions options) {
    List<String> entries =
        Json.MAPPER.valueToTree(options).properties().stream()
            .map(
                option ->
                    option.getKey()
                        + " "
                        + (option.getValue().isArray()
                            ? "(" + option.getValue().size() + " slots)"
                            : option.getValue().asText()))
            .toList();
    if (!entries.isEmpty()) {
      printRow("Options", String.join(", ", entries));
    }
  }

  void printRun(RunView run) {
    RunView.Tree tree = run.tree();
    printRow("Run", run.id() + "  " + run.state());
    if (run.isAbandoned()) {
      printRow("", describeAbandonedRun(run));
      return;
    }
    printRow(
        run.startedAt() == null ? "Starts by" : "Started",
        formatTime(Objects.requireNonNullElse(run.startedAt(), run.startAt())));
    printRow("Cutoff", formatTime(run.cutoff()));
    printRow(
        "Homes",
        "%s of %s joined (%s offline since), %s waiting"
            .formatted(
                run.joinedCount(), run.agentCount(), tree.offlineCount(), run.waitingCount()));
    if (run.amends() != null) {
      printRow("Amends", run.amends());
    }
    if (run.burdenWeight() > 0) {
      printRow("Burden weight", String.valueOf(run.burdenWeight()));
    }
    if (run.frozenSlotCount() > 0) {
      printRow(
          "Frozen until",
          run.dayStart()
              .plusSeconds((long) run.frozenSlotCount() * run.slotSeconds())
              .atZoneSameInstant(run.timeZone())
              .toLocalTime()
              .toString());
    }
    if (tree.rootAgentId() != null) {
      printRow(
          "Tree",
          "%s cohorts, %s failed; root agent %s, epoch %s"
              .formatted(
                  tree.cohortCount(), tree.failedCohortCount(), tree.rootAgentId(), tree.epoch()));
    }
    if (!tree.faultyAgentIds().isEmpty()) {
      printRow("Faulty devices", String.join(", ", tree.faultyAgentIds()));
    }
    if (run.latestRound() != null) {
      printRow("Round", run.latestRound() + (tree.converged() ? ", converged" : ""));
      printRow(
          "Peak",
          String.format(
              Locale.ROOT, "%,d W (%,d W in round 0)", run.peakWatts(), run.baselinePeakWatts()));
    }
    if (run.lookaheadPeakWatts() != null) {
      printRow("Lookahead peak", String.format(Locale.ROOT, "%,d W", run.lookaheadPeakWatts()));
    }
    if (!run.limitViolations().isEmpty()) {
      printRow("Limits", ResultSummary.describeViolations(run.limitViolations()));
    }
    if (!run.nodes().isEmpty() && run.latestRound() != null) {
      printRow("Node limits", GridText.summarizeLimits(run.nodes()));
    }
    if (run.certifiedGap() != null) {
      printRow(
          "Certified gap",
          String.format(
              Locale.ROOT,
              "%.2f%% (lower bound %,d W)",
              100 * run.certifiedGap(),
              run.lowerBoundWatts()));
    }
  }

  static String describeAbandonedRun(RunView run) {
    return "run %s was unfinished in the restored backup; repeat it with %s"
        .formatted(run.id(), Warning.formatRepeatCommand(run.date().toString()));
  }

  void printRow(String label, String value) {
    output.printf("%-15s%s%n", label, value);
  }

  private static String formatTime(OffsetDateTime time) {
    return time.truncatedTo(ChronoUnit.SECONDS).toString();
  }
}
