package org.treeplan.cli.command;

import java.time.OffsetDateTime;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.treeplan.cli.grid.GridText;
import org.treeplan.cli.solve.ResultSummary;
import org.treeplan.node.ledgerapi.AssessmentView;
import org.treeplan.node.ledgerapi.LoadChange;
import org.treeplan.node.ledgerapi.OpenRunBody;
import org.treeplan.node.ledgerapi.RunView;

/** Prints one run and its warnings, for {@code status} and {@code run --wait}. */
record RunPrinter(StatusPrinter printer) {
  void printRun(RunView run) {
    printer.printRow("Run", run.id() + "  " + run.state());
    printTerms(run);
    if (run.isAbandoned()) {
      printer.printRow("", StatusPrinter.describeAbandonedRun(run));
      if (run.assessment() != null) {
        printAssessment(run.assessment());
      }
    } else {
      printSettings(run);
      printParticipation(run);
      if (run.latestRound() != null) {
        printResult(run);
        printLimits(run);
      }
    }
    new HealthPrinter(printer).printRunWarnings(run);
  }

  private void printTerms(RunView run) {
    if (run.openedBy() != null) {
      printer.printRow(
          "Opened by",
          run.openedBy()
              + (run.dryRun() ? ", as a dry run" : "")
              + (run.onlyIfMet() ? ", only if every limit is met" : "")
              + (run.rolling() ? ", as a rolling amendment" : ""));
    }
    OpenRunBody.Reduction asked = run.reduce();
    if (asked != null) {
      printFormatted(
          "Asked",
          "%,d W less%s from %s to %s on %s",
          asked.watts(),
          asked.nodeId() == null ? "" : " at node " + asked.nodeId(),
          asked.from(),
          asked.to(),
          run.date());
    }
  }

  private void printAssessment(AssessmentView figures) {
    printer.printRow(
        "Limits",
        (figures.meetsLimits() ? "can be met" : "not met")
            + describeFixedHomes(figures.fixedCount(), figures.waitingCount()));
    if (!figures.meetsLimits() && figures.unmetLimits().isEmpty()) {
      printer.printRow("Not met", "a limit of the total or of a node, by less than 5,000 W");
    }
    for (AssessmentView.UnmetLimit limit : figures.unmetLimits()) {
      printFormatted(
          limit.infeasible() ? "Infeasible" : "Not met",
          "the limit of %s, by about %,d W",
          limit.nodeId() == null ? "the total" : "node " + limit.nodeId(),
          limit.shortfallWatts());
    }
    if (figures.minReductionWatts() != null) {
      printFormatted(
          "Reduction",
          "at least %,d W in every slot, and %,d W on average",
          figures.minReductionWatts(),
          figures.meanReductionWatts());
    }
    printFormatted("Rebound", "at most %,d W more in another slot", figures.reboundWatts());
    printFormatted(
        "Peak", "about %,d W (%,d W before)", figures.peakWatts(), figures.peakBeforeWatts());
    printFormatted("Homes moved", "at most %,d", figures.movedCount());
  }

  private void printSettings(RunView run) {
    if (run.amends() != null) {
      printer.printRow(
          "Amends",
          run.amends() + (run.isFinal() ? "" : ", which homes follow until this run is final"));
    }
    if (!run.liftedLimitSlots().isEmpty()) {
      printFormatted(
          "Lifted limits",
          "in %s of the slots, where run %s had stricter ones",
          run.liftedLimitSlots().size(),
          run.amends());
    }
    printTime(
        run.startedAt() == null ? "Starts by" : "Started",
        Objects.requireNonNullElse(run.startedAt(), run.startAt()));
    if (run.gateClosure() != null && !run.gateClosure().isEqual(run.startAt())) {
      printTime("Gate closure", run.gateClosure());
    }
    printTime("Cutoff", run.cutoff());
    if (run.finalizedAt() != null) {
      printTime("Ended", run.finalizedAt());
    }
    if (run.burdenWeight() > 0) {
      printer.printRow("Burden weight", String.valueOf(run.burdenWeight()));
    }
    if (run.frozenSlotCount() > 0) {
      printer.printRow(
          "Frozen until",
          run.dayStart()
              .plusSeconds((long) run.frozenSlotCount() * run.slotSeconds())
              .atZoneSameInstant(run.timeZone())
              .toLocalTime()
              .toString());
    }
  }

  private void printParticipation(RunView run) {
    RunView.Tree tree = run.tree();
    printFormatted(
        "Homes",
        "%s of %s joined (%s offline %s), %s waiting",
        run.joinedCount(),
        run.agentCount(),
        tree.offlineCount(),
        run.isFinal() ? "at the end" : "now",
        run.waitingCount());
    if (run.revisedCount() > 0 && run.replacedBy() == null) {
      printer.printRow("Revised", formatHomes(run.revisedCount()) + " more waiting since the end");
    }
    if (tree.rootAgentId() != null) {
      printFormatted(
          "Tree",
          "%s cohorts, %s failed; root agent %s, epoch %s",
          tree.cohortCount(),
          tree.failedCohortCount(),
          tree.rootAgentId(),
          tree.epoch());
    }
    if (!tree.faultyAgentIds().isEmpty()) {
      printer.printRow("Faulty devices", String.join(", ", tree.faultyAgentIds()));
    }
  }

  private void printResult(RunView run) {
    printer.printRow("Round", run.latestRound() + (run.tree().converged() ? ", converged" : ""));
    if (run.stopReason() != null) {
      printer.printRow("Stop reason", run.stopReason());
    }
    printFormatted(
        "Peak",
        "%,d W (%,d W before optimization)%s",
        run.peakWatts(),
        run.peakBeforeWatts(),
        describeWaitingHomes(run.offsetCount()));
    if (run.lookaheadPeakWatts() != null) {
      printFormatted("Lookahead peak", "%,d W", run.lookaheadPeakWatts());
    }
    LoadChange change = run.amendedLoad();
    if (change != null) {
      printFormatted(
          "Amended load",
          "%,d Wh less and %,d Wh more than in %s",
          change.reducedWattHours(),
          change.addedWattHours(),
          run.amends());
    }
    if (run.certifiedGap() != null) {
      printFormatted(
          "Certified gap",
          "%.2f%% (lower bound %,d W)%s",
          100 * run.certifiedGap(),
          run.lowerBoundWatts(),
          describeFixedHomes(run.lowerBoundFixedCount(), run.lowerBoundWaitingCount()));
    }
  }

  private void printLimits(RunView run) {
    if (!run.lowerLimitWatts().isEmpty() || !run.upperLimitWatts().isEmpty()) {
      printer.printRow(
          "Limits",
          (run.limitViolations().isEmpty() && run.hasFrozenViolations()
                  ? "met in every unfrozen slot"
                  : ResultSummary.describeViolations(run.limitViolations()))
              + describeWaitingHomes(run.offsetCount()));
    }
    GridText.summarizeLimits(run).ifPresent(summary -> printer.printRow("Node limits", summary));
    for (RunView.InfeasibleLimit limit : run.infeasibleLimits()) {
      printFormatted(
          "Infeasible",
          "every selection of the connected homes misses the limit of %s by at least %,d W%s",
          limit.nodeId() == null ? "the total" : "node " + limit.nodeId(),
          limit.minShortfallWatts(),
          describeFixedHomes(limit.fixedCount(), limit.waitingCount()));
    }
    run.nodes().stream()
        .filter(node -> node.offsetCount() > 0)
        .forEach(
            node ->
                printer.printRow(
                    "Waiting", "node " + node.nodeId() + describeWaitingHomes(node.offsetCount())));
  }

  /** Returns the suffix of a figure that leaves out the latest plans of {@code count} homes. */
  private static String describeWaitingHomes(int count) {
    return count == 0 ? "" : ", with " + formatHomes(count) + " waiting";
  }

  /** Returns the suffix of a bound or a proof. */
  private static String describeFixedHomes(
      @Nullable Integer fixedCount, @Nullable Integer waitingCount) {
    if (fixedCount == null || fixedCount == 0) {
      return "";
    }
    return ", with "
        + formatHomes(fixedCount)
        + " fixed"
        + (waitingCount == null || waitingCount == 0
            ? ""
            : ", " + waitingCount + " of them waiting");
  }

  private static String formatHomes(int count) {
    return count + (count == 1 ? " home" : " homes");
  }

  private void printTime(String label, OffsetDateTime time) {
    printer.printRow(label, StatusPrinter.formatTime(time));
  }

  private void printFormatted(String label, String format, @Nullable Object... arguments) {
    printer.printRow(label, String.format(Locale.ROOT, format, arguments));
  }
}
