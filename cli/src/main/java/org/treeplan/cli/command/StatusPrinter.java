package org.treeplan.cli.command;

import java.io.PrintWriter;
import java.time.OffsetDateTime;
import java.time.temporal.ChronoUnit;
import java.util.List;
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
    for (ReplicaView replica : replicas) {
      String state = replica.state() + (replica.voter() ? "" : ", non-voter");
      printRow(
          "Replica " + replica.number(),
          String.join("  ", replica.url(), state, replica.detail()).strip());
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
    printRow("Gate closure", String.valueOf(next.gateClosure().toLocalTime()));
    if (schedule.amendEvery() != null) {
      printRow(
          "Amends every", schedule.amendEvery() + ", if enough homes wait or a limit is exceeded");
    }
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

  static String describeAbandonedRun(RunView run) {
    if (run.isDiscarded()) {
      return "run %s %s, and has changed nothing"
          .formatted(run.id(), run.dryRun() ? "was a dry run" : "did not meet its limits");
    }
    if (run.isCancelled()) {
      return "run %s was cancelled, and the homes keep the earlier result; amend it with %s"
          .formatted(run.id(), Warning.formatRepeatCommand(run.date().toString()));
    }
    return "run %s was unfinished in the restored backup; repeat it with %s"
        .formatted(run.id(), Warning.formatRepeatCommand(run.date().toString()));
  }

  void printRow(String label, String value) {
    output.printf("%-15s%s%n", label, value);
  }

  static String formatTime(OffsetDateTime time) {
    return time.truncatedTo(ChronoUnit.SECONDS).toString();
  }
}
