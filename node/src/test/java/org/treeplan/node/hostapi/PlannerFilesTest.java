package org.treeplan.node.hostapi;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.treeplan.node.http.Json;

/** A home planner's results, as forecasts and as plans. */
class PlannerFilesTest extends HomeRoutesFixture {
  private static final String FORECAST = "forecast/" + TODAY.date();

  @Test
  void aForecastOmitsTheLoadsThatItsSetpointsControl() throws IOException {
    sendRequest("PUT", "devices/house", "{\"type\":\"base_load\",\"daily_kwh\":8}");
    PlanBuilder result = planToday(0, 24).addLoad(PlanBuilder.DEVICE, 18, 19, CAR_WATTS);

    sendRequest("PUT", FORECAST, Json.format(result.toEmhassResult()));

    assertThat(fetchSlots(TODAY).findValuesAsText("watts")).containsOnly("300");
  }

  @Test
  void aForecastOfProductionIsRefused() {
    assertThat(putCsv(FORECAST, "pv_estimate (W)", hour -> "300").body()).contains("pv_estimate");
    assertThat(putCsv(FORECAST, "direction,W", hour -> "export,300").statusCode()).isEqualTo(400);
    assertThat(putCsv(FORECAST, "load forecast (W)", hour -> "300").statusCode()).isEqualTo(200);
  }

  @Test
  void aSetpointColumnHasEmhassSpellingInAnyCase() throws IOException {
    putCsv(
        "plans/" + TODAY.date(),
        "p_grid,p_deferrable0",
        hour -> hour == 18 ? "4300,4000" : "300,0");

    assertChargingHours(18);
  }

  private HttpResponse<String> putCsv(String route, String header, IntFunction<String> getCells) {
    String csv =
        IntStream.range(0, 24)
            .mapToObj(
                hour -> "%sT%02d:00+01:00,%s\n".formatted(TODAY.date(), hour, getCells.apply(hour)))
            .collect(Collectors.joining("", "timestamp," + header + "\n", ""));
    return server.sendRequest(
        server
            .createRequest("/v1/agents/a/" + route)
            .header("Authorization", "Bearer a-token")
            .header("Content-Type", "text/csv")
            .PUT(HttpRequest.BodyPublishers.ofString(csv)));
  }
}
