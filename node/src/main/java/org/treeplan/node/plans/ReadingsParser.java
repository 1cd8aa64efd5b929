package org.treeplan.node.plans;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.BooleanNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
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

  private static final Pattern REGISTER_HEADER =
      Pattern.compile("(?iu)today|cumul|kumul|counter|register|(meter|teller|zähler)stand");

  /** Noise reverses the energy per step after about 1.5 changes. */
  private static final int MIN_REGISTER_RUN_LENGTH = 6;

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
      refuseRegister(
          schedule
              .path("values")
              .valueStream()
              .map(value -> value.asDouble(Double.NaN))
              .filter(Double::isFinite)
              .toList(),
          /* header= */ "",
          "the field \"cumulative\": false");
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
    if (signConvention.isEmpty()) {
      requireNetLoad(new LoadLabels(table, column));
    }
    int sign = signConvention.map(JsonSchedule::parseSign).orElse(1);
    var values = new ArrayList<Double>();
    PowerRows rows =
        CsvPlans.readRows(
            table,
            column,
            table.createTimeline(day),
            table.resolveDecimalSeparator(List.of(column)),
            unit,
            maxWatts,
            values);
    ReadingsUpdate update =
        alignRows(
            new PowerRows(
                rows.timeline(),
                rows.hasValue(),
                (row, stepSeconds) -> sign * rows.wattsReader().readValue(row, stepSeconds)));
    if (unit.isEnergy() && !hasStepValues) {
      refuseRegister(values, column.header(), "the parameter cumulative=false");
    }
    return update;
  }

  private static void requireNetLoad(LoadLabels labels) {
    Optional<String> label = labels.findOtherFlowLabel().or(labels::findOmittedExportHeader);
    if (label.isPresent()) {
      throw InputErrors.createError(
          "the file names %s, so the column may not be the net load; send import minus export in one column, or if it is the whole net load, set the parameter sign-convention to consumption-positive or production-positive"
              .formatted(InputErrors.quoteText(label.get())));
    }
  }

  private static void refuseRegister(List<Double> energies, String header, String declaration) {
    if (REGISTER_HEADER.matcher(header).find()
        || PlanColumns.mayBeOneWayRegister(energies)
        || mayBeNetRegister(energies)) {
      throw PlanColumns.createRegisterError("if they are the energy per step, set " + declaration);
    }
  }

  /** A net register falls during export, but changes its direction only a few times a day. */
  private static boolean mayBeNetRegister(List<Double> energies) {
    int[] signs =
        IntStream.range(1, energies.size())
            .map(step -> (int) Math.signum(energies.get(step) - energies.get(step - 1)))
            .filter(sign -> sign != 0)
            .toArray();
    long runCount =
        1 + IntStream.range(1, signs.length).filter(step -> signs[step] != signs[step - 1]).count();
    return signs.length >= MIN_REGISTER_RUN_LENGTH * runCount;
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
