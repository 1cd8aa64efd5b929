package org.treeplan.node.hostapi;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import java.time.LocalDate;
import java.time.YearMonth;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.NavigableMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.treeplan.core.plan.Flexibility;
import org.treeplan.node.plans.MeterDay;
import org.treeplan.protocol.member.MeterReadings;

/**
 * What one home has delivered in a month, as JSON. It has daily sums and no load curve, so that the
 * member can share it.
 *
 * @param days those with readings
 */
record Statement(String agentId, String month, List<Day> days, Figures total) {
  private static final double WATT_SECONDS_PER_KWH = 3.6e6;

  record Day(LocalDate date, @JsonUnwrapped Figures figures) {}

  /**
   * Sums over the slots that have a reading. On a day without a plan, only the metered energy is
   * not 0.
   *
   * @param deviationKwh the differences between meter and plan, without their signs
   * @param plannedShiftKwh by how much the plan is below the default plan
   * @param deliveredShiftKwh the part of that by which the meter is below the default plan too
   */
  record Figures(
      int meteredSlotCount,
      int gapSlotCount,
      double plannedKwh,
      double meteredKwh,
      double deviationKwh,
      double plannedShiftKwh,
      double deliveredShiftKwh) {

    static Figures compute(Collection<MeterDay> days, int slotSeconds) {
      int meteredCount = 0;
      int gapCount = 0;
      long metered = 0;
      long planned = 0;
      long deviation = 0;
      long plannedShift = 0;
      long deliveredShift = 0;
      for (MeterDay day : days) {
        MeterReadings readings = day.readings();
        gapCount += readings.countGaps();
        for (int slot :
            IntStream.range(0, readings.watts().length).filter(readings::hasReading).toArray()) {
          meteredCount++;
          metered += readings.watts()[slot];
          if (day.hasPlan()) {
            var flex =
                new Flexibility(
                    day.defaultWatts()[slot], day.plannedWatts()[slot], readings.watts()[slot]);
            planned += flex.plannedWatts();
            deviation += Math.abs(flex.actualWatts() - flex.plannedWatts());
            plannedShift -= Math.min(0, flex.getOrderedWatts());
            deliveredShift -= Math.min(0, flex.getDeliveredWatts());
          }
        }
      }
      return new Figures(
          meteredCount,
          gapCount,
          toKwh(planned, slotSeconds),
          toKwh(metered, slotSeconds),
          toKwh(deviation, slotSeconds),
          toKwh(plannedShift, slotSeconds),
          toKwh(deliveredShift, slotSeconds));
    }

    private static double toKwh(long wattSum, int slotSeconds) {
      return Math.round(1000.0 * wattSum * slotSeconds / WATT_SECONDS_PER_KWH) / 1000.0;
    }

    private String formatCsvRow(String label) {
      return String.format(
          Locale.ROOT,
          "%s,%d,%d,%.3f,%.3f,%.3f,%.3f,%.3f\n",
          label,
          meteredSlotCount,
          gapSlotCount,
          plannedKwh,
          meteredKwh,
          deviationKwh,
          plannedShiftKwh,
          deliveredShiftKwh);
    }
  }

  static Statement create(
      String agentId, YearMonth month, NavigableMap<LocalDate, MeterDay> days, int slotSeconds) {
    return new Statement(
        agentId,
        month.toString(),
        days.entrySet().stream()
            .map(
                day -> new Day(day.getKey(), Figures.compute(List.of(day.getValue()), slotSeconds)))
            .toList(),
        Figures.compute(days.values(), slotSeconds));
  }

  /** Returns CSV. No field is free text, so none needs quoting. */
  String formatCsv() {
    return "date,metered_slot_count,gap_slot_count,planned_kwh,metered_kwh,deviation_kwh,planned_shift_kwh,delivered_shift_kwh\n"
        + days.stream()
            .map(day -> day.figures.formatCsvRow(day.date.toString()))
            .collect(Collectors.joining())
        + total.formatCsvRow("total");
  }
}
