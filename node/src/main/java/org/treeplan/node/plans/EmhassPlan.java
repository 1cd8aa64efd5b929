package org.treeplan.node.plans;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.treeplan.core.calendar.DeliveryDay;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.node.http.Json;

/**
 * One EMHASS optimization result, from its JSON API or its CSV file.
 *
 * @param rows the cells of each time step by column name
 * @param numberNormalizer rewrites a numeric cell with a decimal point
 */
record EmhassPlan(List<Map<String, String>> rows, Function<String, String> numberNormalizer) {
  /** Watts at the grid connection; positive is import. */
  static final String GRID_COLUMN = "P_grid";

  EmhassPlan {
    for (int slot = 0; slot < rows.size(); slot++) {
      String status = rows.get(slot).getOrDefault("optim_status", "Optimal");
      if (!status.toLowerCase(Locale.ROOT).startsWith("optimal")) {
        throw InputErrors.createError(
            "slot "
                + slot
                + ": optim_status is "
                + InputErrors.quoteText(status)
                + ", expected Optimal");
      }
    }
  }

  /** Reads the response of {@code /api/v1/plan} or {@code /api/v1/dry-run}. */
  static EmhassPlan fromResponse(JsonNode response) {
    String status = response.path("status").asText("ok");
    if (!status.equals("ok")) {
      throw InputErrors.createError(
          "the EMHASS status is " + InputErrors.quoteText(status) + ", expected ok");
    }
    // A new major version may change units or signs.
    String version =
        response.path("emhass_schema_version").asText(response.path("schema_version").asText("1"));
    if (!version.matches("1(\\..*)?")) {
      throw InputErrors.createError(
          "the EMHASS schema version is " + InputErrors.quoteText(version) + ", expected 1.x");
    }
    return new EmhassPlan(
        response
            .path("plan")
            .valueStream()
            .map(
                row ->
                    row.propertyStream()
                        .collect(
                            Collectors.toMap(Map.Entry::getKey, cell -> cell.getValue().asText())))
            .toList(),
        Function.identity());
  }

  /** Returns a power column for each slot of {@code day}. */
  int[] alignColumn(String column, DeliveryDay day, long maxWatts) {
    double[] watts =
        PlanValues.parseWatts(
            rows.size(), slot -> numberNormalizer.apply(getCell(slot, column)), 1, maxWatts);
    List<Instant> starts =
        IntStream.range(0, rows.size())
            .mapToObj(
                slot ->
                    InputErrors.parseAt(
                        "slot " + slot, () -> Timestamps.parseInstant(getCell(slot, "timestamp"))))
            .toList();
    return PowerSeries.fromRows(starts, watts).alignTo(day);
  }

  /** Returns the device setpoints that realize this plan, as a JSON object of flat arrays. */
  String createPayload(DeliveryDay day) {
    var setpoints = new TreeMap<String, int[]>();
    for (String column : rows.get(0).keySet()) {
      if (column.matches("(?i)P_deferrable\\d+|P_batt|P_PV_curtailment")) {
        setpoints.put(
            column, InputErrors.parseAt(column, () -> alignColumn(column, day, PlanSet.MAX_WATTS)));
      }
    }
    return Json.format(setpoints);
  }

  private String getCell(int slot, String column) {
    String cell = rows.get(slot).get(column);
    if (cell == null) {
      throw InputErrors.createError(column + " is missing");
    }
    return cell;
  }
}
