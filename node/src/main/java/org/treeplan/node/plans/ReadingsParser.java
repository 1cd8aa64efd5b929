package org.treeplan.node.plans;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.BooleanNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.treeplan.core.calendar.DeliveryDay;
import org.treeplan.node.series.Column;
import org.treeplan.node.series.InputErrors;
import org.treeplan.node.series.InputText;
import org.treeplan.node.series.LoadLabels;
import org.treeplan.node.series.SeriesTable;
import org.treeplan.node.series.SeriesUnit;
import org.treeplan.node.series.Timeline;
import org.treeplan.protocol.member.MeterReadings;
import org.treeplan.protocol.runtime.RefusedException;

/**
 * Parses meter readings in the forms of one plan: a JSON schedule or a CSV column. Unlike a plan,
 * they may cover any part of the day, and have missing rows and blank values. Throws a {@link
 * RefusedException} that names the line or slot and the cause.
 *
 * @param maxWatts the largest magnitude that a value may have
 */
public record ReadingsParser(DeliveryDay day, long maxWatts) {
  public static final List<String> CSV_PARAMETERS =
      Stream.concat(
              CsvOptions.PARAMETER_NAMES.stream().filter(name -> !name.equals("columns")),
              Stream.of("column", "cumulative", "sign-convention"))
          .toList();

  /**
   * Returns the watts of {@code {"value": 0.4, "unit": "kW"}}, or NaN for a placeholder such as
   * null or "unavailable".
   */
  public static double parsePowerSample(byte[] body, long maxWatts) {
    JsonNode sample = JsonPlans.parseTree(body);
    if (!sample.has("value") || sample.size() != 2) {
      throw InputErrors.createError("expected a JSON object with only value and unit");
    }
    String value = sample.path("value").asText();
    if (!PlanValues.hasDigit(value)) {
      return Double.NaN;
    }
    SeriesUnit unit = SeriesUnit.parse(JsonPlans.getText(sample, "unit"));
    if (unit.isEnergy()) {
      throw InputErrors.createError("unit is " + unit + ", expected a power in W, kW or MW");
    }
    return PlanValues.checkWatts(InputText.parseNumber(value) * unit.watts(), maxWatts);
  }

  public ReadingsUpdate parseJson(byte[] body) {
    JsonNode document = JsonPlans.parseTree(body);
    JsonNode schedule =
        document.size() == 1 && document.path("plans").size() == 1
            ? document.path("plans").path(0)
            : document;
    if (!schedule.has("values")) {
      throw InputErrors.createError(
          "expected one JSON object with start, duration, unit and values");
    }
    JsonNode cumulative = ((ObjectNode) schedule).remove("cumulative");
    if (cumulative != null && !cumulative.equals(BooleanNode.FALSE)) {
      throw InputErrors.createError("cumulative must be false; send the differences of readings");
    }
    ReadingsUpdate update =
        alignRows(
            new JsonSchedule(day, maxWatts, /* acceptsRollingDay= */ false).parseRows(schedule));
    if (cumulative == null && SeriesUnit.parse(JsonPlans.getText(schedule, "unit")).isEnergy()) {
      throw createEnergyError("the field \"cumulative\": false");
    }
    return update;
  }

  /**
   * Parses one table, whose rows may extend beyond the day.
   *
   * @param columnName selects one of several columns
   * @param hasStepValues whether the sender states that the values are no cumulative register
   * @param signConvention states that the column is the whole net load, whatever its labels
   */
  public ReadingsUpdate parseCsv(
      byte[] body,
      CsvOptions options,
      Optional<String> columnName,
      boolean hasStepValues,
      Optional<String> signConvention) {
    List<SeriesTable> tables = CsvPlans.parseTables(body, options.notation().withGapsAllowed());
    if (tables.size() > 1) {
      throw InputErrors.createError("found " + tables.size() + " headers, expected one table");
    }
    SeriesTable table = tables.get(0);
    Column column = selectColumn(table, columnName);
    SeriesUnit unit = CsvPlans.resolveUnit(table, column, day, options);
    int sign = signConvention.map(JsonSchedule::parseSign).orElse(1);
    PowerRows rows =
        CsvPlans.readRows(
            table,
            column,
            table.createTimeline(day),
            table.resolveDecimalSeparator(List.of(column)),
            unit,
            maxWatts,
            /* valueListener= */ value -> {});
    ReadingsUpdate update =
        alignRows(
            new PowerRows(
                rows.timeline(),
                rows.hasValue(),
                (row, stepSeconds) -> sign * rows.wattsReader().readValue(row, stepSeconds)));
    if (unit.isEnergy() && !hasStepValues) {
      throw createEnergyError("the parameter cumulative=false");
    }
    if (signConvention.isEmpty()) {
      requireNetLoad(new LoadLabels(table, column));
    }
    return update;
  }

  private static void requireNetLoad(LoadLabels labels) {
    Optional<String> label =
        labels.findOtherFlowLabel().or(labels::findUnknownHeader).or(labels::findOmittedFlowHeader);
    if (label.isPresent()) {
      throw InputErrors.createError(
          "the file names %s, so the column may not be the net load; send import minus export in one column, or if it is the whole net load, set the parameter sign-convention to consumption-positive or production-positive"
              .formatted(InputErrors.quoteText(label.get())));
    }
  }

  /** A net register rises and falls as the energy per step does, so no values tell them apart. */
  private static RefusedException createEnergyError(String declaration) {
    return PlanColumns.createRegisterError("if they are the energy per step, set " + declaration);
  }

  private static Column selectColumn(SeriesTable table, Optional<String> name) {
    List<Column> candidates =
        name.isEmpty() ? PlanColumns.selectColumns(table, /* isDeclared= */ true) : table.columns();
    List<Column> matches =
        candidates.stream()
            .filter(
                column ->
                    name.isEmpty()
                        || name.get().equalsIgnoreCase(column.header())
                        || name.get().equalsIgnoreCase(column.getName()))
            .toList();
    if (matches.size() != 1) {
      throw InputErrors.createError(
          "expected one column with the net load, import minus export, among %s; add up its parts, or name it with the parameter column"
              .formatted(Column.quoteHeaders(table.columns())));
    }
    return matches.get(0);
  }

  private ReadingsUpdate alignRows(PowerRows rows) {
    Timeline timeline = rows.timeline();
    double[] coverage = timeline.resampleCoveredSlots(day, (row, stepSeconds) -> 0);
    BitSet slots = new BitSet();
    IntStream.range(0, coverage.length).filter(slot -> coverage[slot] == 0).forEach(slots::set);
    if (slots.isEmpty()) {
      throw timeline.createMismatchError("cover no whole slot of the day", day);
    }
    double[] means =
        timeline.resampleCoveredSlots(
            day,
            (row, stepSeconds) ->
                rows.hasValue().test(row)
                    ? rows.wattsReader().readValue(row, stepSeconds)
                    : Double.NaN);
    int[] watts =
        Arrays.stream(means)
            .mapToInt(
                mean ->
                    Double.isNaN(mean) ? MeterReadings.GAP : PlanValues.roundWatts(mean, maxWatts))
            .toArray();
    return new ReadingsUpdate(new MeterReadings(watts), slots);
  }
}
