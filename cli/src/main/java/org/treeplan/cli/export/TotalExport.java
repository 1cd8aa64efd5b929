package org.treeplan.cli.export;

import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.treeplan.node.ledgerapi.RoundView;
import org.treeplan.node.ledgerapi.RunView;

/** The total of a final run, with the local start and end of each slot. Also the JSON export. */
public record TotalExport(
    String run,
    int round,
    LocalDate date,
    ZoneId timeZone,
    int slotSeconds,
    int agentCount,
    int standardProfileCount,
    long peakWatts,
    List<Slot> slots) {
  /** The mean power in one slot, consumption positive. */
  public record Slot(int slot, OffsetDateTime start, OffsetDateTime end, long watts) {}

  /** Throws {@link IllegalArgumentException} unless the slots of {@code run} cover its day. */
  public static TotalExport create(RunView run, RoundView round) {
    IntFunction<OffsetDateTime> getSlotStart =
        slot ->
            run.dayStart()
                .atZoneSameInstant(run.timeZone())
                .plusSeconds((long) slot * run.slotSeconds())
                .toOffsetDateTime();
    if (!getSlotStart
        .apply(run.slotCount())
        .isEqual(run.date().plusDays(1).atStartOfDay(run.timeZone()).toOffsetDateTime())) {
      throw new IllegalArgumentException(
          "run %s has no timestamps: its %s slots do not divide %s in %s"
              .formatted(run.id(), run.slotCount(), run.date(), run.timeZone()));
    }
    List<Slot> slots =
        IntStream.range(0, run.slotCount())
            .mapToObj(
                slot ->
                    new Slot(
                        slot,
                        getSlotStart.apply(slot),
                        getSlotStart.apply(slot + 1),
                        round.totalWatts()[slot]))
            .toList();
    return new TotalExport(
        run.id(),
        round.round(),
        run.date(),
        run.timeZone(),
        run.slotSeconds(),
        round.agentCount(),
        round.standardProfileCount(),
        round.peakWatts(),
        slots);
  }

  /** Returns CSV. No field is free text, so none needs quoting. */
  public String formatCsv() {
    DateTimeFormatter iso = DateTimeFormatter.ISO_OFFSET_DATE_TIME;
    return slots.stream()
        .map(
            slot ->
                "%s,%s,%s,%s"
                    .formatted(
                        slot.slot(),
                        iso.format(slot.start()),
                        iso.format(slot.end()),
                        slot.watts()))
        .collect(Collectors.joining("\n", "slot,start,end,watts\n", "\n"));
  }
}
