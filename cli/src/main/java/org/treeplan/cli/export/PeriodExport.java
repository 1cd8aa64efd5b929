package org.treeplan.cli.export;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.io.IOException;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.treeplan.cli.client.RunClient;
import org.treeplan.node.ledgerapi.RoundView;
import org.treeplan.node.ledgerapi.RunView;
import org.treeplan.node.ledgerapi.SavingsView;

/**
 * The final totals of several days beside their baselines. Also the JSON export.
 *
 * @param nodeId null for the total of all homes, which alone has {@code savings}
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record PeriodExport(
    @Nullable String nodeId, @Nullable SavingsView savings, List<Slot> slots) {
  /**
   * The mean power in one slot, without optimization and in the final round.
   *
   * @param beforeWatts null for a node that was added after the date's baseline
   */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  public record Slot(
      LocalDate date,
      String run,
      int slot,
      OffsetDateTime start,
      OffsetDateTime end,
      @Nullable Long beforeWatts,
      long watts) {}

  /**
   * Omits the days whose run does not enforce {@code nodeId}. Throws {@link IllegalStateException}
   * if no day of the inclusive period has a final result.
   */
  public static PeriodExport fetch(
      RunClient runs, LocalDate from, LocalDate to, @Nullable String nodeId)
      throws IOException, InterruptedException {
    SavingsView savings = runs.getSavings(from, to);
    if (savings.days().isEmpty()) {
      throw new IllegalStateException("no final result from " + from + " to " + to);
    }
    List<Slot> slots = new ArrayList<>();
    for (SavingsView.Day day : savings.days()) {
      RunView run = runs.getRun(day.run());
      if (nodeId != null && run.nodes().stream().noneMatch(node -> node.nodeId().equals(nodeId))) {
        continue;
      }
      RoundView round = runs.getLatestRound(day.run());
      Optional<long[]> beforeWatts =
          runs.getBaseline(day.run())
              .findWatts(nodeId)
              .map(
                  watts ->
                      nodeId == null
                          ? watts
                          : TotalExport.addEstimate(
                              watts, TotalExport.getNodeTotal(round, nodeId)));
      for (TotalExport.Slot after : TotalExport.create(run, round, nodeId).slots()) {
        slots.add(
            new Slot(
                day.date(),
                day.run(),
                after.slot(),
                after.start(),
                after.end(),
                beforeWatts.map(watts -> watts[after.slot()]).orElse(null),
                after.watts()));
      }
    }
    if (slots.isEmpty()) {
      throw new IllegalArgumentException(
          "the period from %s to %s has no total for node '%s'".formatted(from, to, nodeId));
    }
    return new PeriodExport(nodeId, nodeId == null ? savings : null, slots);
  }

  /** Returns CSV. No field is free text, so none needs quoting. */
  public String formatCsv() {
    DateTimeFormatter iso = DateTimeFormatter.ISO_OFFSET_DATE_TIME;
    return slots.stream()
        .map(
            row ->
                "%s,%s,%s,%s,%s,%s,%s"
                    .formatted(
                        row.date,
                        row.run,
                        row.slot,
                        iso.format(row.start),
                        iso.format(row.end),
                        Objects.toString(row.beforeWatts, ""),
                        row.watts))
        .collect(Collectors.joining("\n", "date,run,slot,start,end,before_watts,watts\n", "\n"));
  }

  public String describeSavings() {
    if (savings == null) {
      return "";
    }

    List<String> repeatedDates =
        savings.days().stream()
            .filter(day -> !day.baselineRun().equals(day.run()))
            .map(day -> day.date().toString())
            .toList();
    return String.format(
            Locale.ROOT,
            """
            Days with a final result: %d of %d
            Highest peak: %,d W, from %,d W before
            Mean daily peak saved: %,d W
            Energy shifted: %,d Wh
            """,
            savings.days().size(),
            ChronoUnit.DAYS.between(savings.from(), savings.to()) + 1,
            savings.peakWatts(),
            savings.baselinePeakWatts(),
            savings.meanPeakSavedWatts(),
            savings.shiftedWattHours())
        + (repeatedDates.isEmpty()
            ? ""
            : "Repeated days, whose curve before is from an earlier run: "
                + String.join(", ", repeatedDates)
                + "\n");
  }
}
