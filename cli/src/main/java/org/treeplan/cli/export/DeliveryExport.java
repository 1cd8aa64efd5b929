package org.treeplan.cli.export;

import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.treeplan.node.ledgerapi.DeliveryView;

/** The delivery of several days. Also the JSON export. */
public record DeliveryExport(List<DeliveryView> days) {
  private static final String HEADER =
      "date,run,slot,start,end,baseline_watts,planned_watts,actual_watts,ordered_flex_watts,delivered_flex_watts,power_deficiency_watts,metered_home_count,home_count\n";

  /** Returns CSV. No field is free text, so none needs quoting. */
  public String formatCsv() {
    return days.stream()
        .flatMap(day -> day.slots().stream().map(slot -> formatRow(day, slot)))
        .collect(Collectors.joining("\n", HEADER, "\n"));
  }

  /** Returns one line per day. */
  public String describeCoverage() {
    return days.stream()
        .map(DeliveryExport::describeDay)
        .collect(Collectors.joining("\n", "", "\n"));
  }

  private static String formatRow(DeliveryView day, DeliveryView.Slot slot) {
    return Stream.<@Nullable Object>of(
            day.date(),
            day.run(),
            slot.slot(),
            DateTimeFormatter.ISO_OFFSET_DATE_TIME.format(slot.start()),
            DateTimeFormatter.ISO_OFFSET_DATE_TIME.format(slot.end()),
            slot.baselineWatts(),
            slot.plannedWatts(),
            slot.actualWatts(),
            slot.orderedFlexWatts(),
            slot.deliveredFlexWatts(),
            slot.powerDeficiencyWatts(),
            day.meteredHomeCount(),
            day.homeCount())
        .map(value -> Objects.toString(value, ""))
        .collect(Collectors.joining(","));
  }

  private static void addHomeCount(List<String> parts, @Nullable Integer count, String label) {
    if (count != null && count > 0) {
      parts.add(String.format(Locale.ROOT, "%,d %s", count, label));
    }
  }

  private static String describeDay(DeliveryView day) {
    if (day.deliveryRun() == null) {
      return day.date() + ": no readings have been collected; after the day, pass --collect";
    }
    List<String> parts = new ArrayList<>();
    parts.add(
        String.format(
            Locale.ROOT, "%,d of %,d homes metered", day.meteredHomeCount(), day.homeCount()));
    if (day.gapSlotCount() > 0) {
      parts.add(
          String.format(
              Locale.ROOT,
              "%,d of their %,d slots without a reading",
              day.gapSlotCount(),
              (long) day.meteredHomeCount() * day.slots().size()));
    }
    addHomeCount(
        parts,
        day.waitingHomeCount(),
        "with uncounted readings (too few homes to hide them, or a host lost data)");
    addHomeCount(
        parts, day.unreachedHomeCount(), "not reached (repeat --collect when they are online)");
    if (day.orderedWattHours() == null) {
      parts.add("no baseline, so no flexibility");
    } else if (day.deliveredWattHours() != null) {
      parts.add(
          String.format(
              Locale.ROOT,
              "%,d of %,d Wh delivered",
              day.deliveredWattHours(),
              day.orderedWattHours()));
    }
    return day.date() + ": " + String.join("; ", parts);
  }
}
