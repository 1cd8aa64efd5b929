package org.treeplan.node.hostapi;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.nio.file.Files;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.treeplan.core.calendar.DeliveryDay;
import org.treeplan.node.http.Json;
import org.treeplan.node.mqtt.TestMeterFeed;
import org.treeplan.node.plans.MeterStore;
import org.treeplan.node.storage.DurableFiles;
import org.treeplan.protocol.member.MeterReadings;

/** A home's readings, its statement and its forecast. It is 23:01 unless a test sets the time. */
class MeterRoutesTest extends HomeRoutesFixture {
  private static final String TODAY_ROUTE = "meter/" + TODAY.date();

  @BeforeEach
  void setEvening() {
    setHour(23);
  }

  @Test
  void aLaterPartAddsToTheDayAndARepetitionChangesNothing() throws IOException {
    putJson(TODAY, 0, "kWh", 0.4, null, -0.2);
    putJson(TODAY, 2, "W", 700, 800);
    JsonNode receipt = putJson(TODAY, 2, "W", 700, 800);
    restartHost();

    assertThat(receipt.get("metered_slot_count").asInt()).isEqualTo(12);
    assertThat(receipt.get("gap_slot_count").asInt()).isEqualTo(84);
    assertThat(listHourlyValues(TODAY, 5)).containsExactly(400, null, 700, 800, null);
  }

  @Test
  void damagedReadingsDegradeTheHealthUntilTheWholeDayIsSentAgain() throws IOException {
    setHour(25);
    putJson(TODAY, 0, "W", 400, 500);
    Files.write(directory.resolve(TODAY_ROUTE + "/0"), new byte[9]);

    putJson(TODAY, 2, "W", 700);
    assertThat(server.sendRequest("GET", "/health", "none", "").body())
        .contains("stored readings are damaged", "\"damaged_file_count\":1");

    putJson(TODAY, 0, "W", Collections.nCopies(24, 400).toArray(Number[]::new));
    assertThat(server.sendRequest("GET", "/health", "none", "").body())
        .contains("\"damaged_file_count\":0");
  }

  @Test
  void aNullWithdrawsAReadingAndADeleteTheDay() throws IOException {
    putJson(TODAY, 0, "W", 400, 500);
    putJson(TODAY, 0, "W", null, 600);
    assertThat(listHourlyValues(TODAY, 2)).containsExactly(null, 600);

    assertThat(fetchStatus("DELETE", TODAY_ROUTE, "")).isEqualTo(204);

    assertThat(fetchStatus("GET", TODAY_ROUTE, "")).isEqualTo(404);
    assertThat(sendRequest("GET", "meter", "").get("dates")).isEmpty();
    var restarted = new MeterStore(directory.resolve("meter"), store);
    assertThat(restarted.findReadings(0, TODAY.date().toString()).map(MeterReadings::isEmpty))
        .hasValue(true);
    assertThat(restarted.findReadings(0, TOMORROW.date().toString())).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          time,load (W)/00:00,400/01:00,/02:00,unavailable/03:00,800                       |
          Zeit von;Bezug [kW]/02.02.2027 00:00;0,4/02.02.2027 03:00;0,8/02.02.2027 04:00;  |
          end,net (kWh)/01:00,0.4/04:00,0.8/05:00,                                         | ?cumulative=false
          from,to,W/00:00,01:00,400/01:00,01:10,9000/03:00,04:00,800                       |
          time,L1 (W),sum (W)/2027-02-01T22:00Z,1,2/2027-02-01T23:00Z,1,400/2027-02-02T02:00Z,1,800 | ?column=sum
          """)
  void readsCsvWithMissingRowsAndBlankValues(String csv, @Nullable String query)
      throws IOException {
    putCsv(200, csv, Objects.requireNonNullElse(query, ""));

    assertThat(listHourlyValues(TODAY, 5)).containsExactly(400, null, null, 800, null);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          time,load/00:00,1/01:00,2                                  | unit is missing
          time,load (W)/00:00,1/00:00,2/01:00,2                      | duplicate timestamp
          time,load (W)/00:00,1/00:15,2/00:40,2                      | gap in the timestamps
          time,load (W)/00:05,1/00:20,2/00:35,2                      | slot boundary
          time,load (W)/00:00,4294967295/01:00,2                     | exceeds the power limit
          time,load (W)/22:00,1/22:30,1/23:00,2/23:30,2              | not a forecast
          time,load (W)/2027-02-01 00:00,1/2027-02-01 01:00,2        | cover no whole slot
          time,import (W),export (W)/00:00,1,0/01:00,2,0             | import minus export
          time,register (kWh)/00:00,11.1/01:00,11.4/02:00,11.9       | cumulative=false
          time,Export (kW)/00:00,1/01:00,2                           | sign-convention
          time,PV (kW)/00:00,1/01:00,2                               | sign-convention
          time,Gas (kW)/00:00,1/01:00,2                              | sign-convention
          Grid export/time,kW/00:00,1/01:00,2                        | sign-convention
          time,direction,kW/00:00,import,1/01:00,export,2            | sign-convention
          time;Register;kW/00:00;Injection;1/01:00;Injection;2       | sign-convention
          time,value (kWh)/00:00,1.1/01:00,1.0/02:00,1.5/03:00,1.4   | cumulative=false
          time,Net today (kWh)/00:00,3/01:00,2/02:00,4/03:00,1       | cumulative=false
          """)
  void aRefusalNamesItsCauseAndKeepsTheReadings(String csv, String cause) throws IOException {
    putJson(TODAY, 0, "W", 400);

    assertThat(putCsv(400, csv, "").get("detail").asText()).contains(cause);
    assertThat(listHourlyValues(TODAY, 2)).containsExactly(400, null);
  }

  @Test
  void readsAnExportColumnWithTheStatedSignConvention() throws IOException {
    String csv = "time,Export (W)/00:00,600/01:00,-200";

    putCsv(200, csv, "?sign-convention=production-positive");
    assertThat(listHourlyValues(TODAY, 2)).containsExactly(-600, 200);
    putCsv(200, csv, "?sign-convention=consumption-positive");
    assertThat(listHourlyValues(TODAY, 2)).containsExactly(600, -200);
  }

  @Test
  void refusesAnImportColumnBesideNonzeroExport() throws IOException {
    String csv = "time,Import (W),Export (W),Net (W)/00:00,400,0.0,400/01:00,0,%s,-%<s";

    assertThat(putCsv(400, csv.formatted(600), "?column=Import").get("detail").asText())
        .contains("Export (W)", "sign-convention");
    putCsv(200, csv.formatted(0), "?column=Import");
    putCsv(200, csv.formatted(600), "?column=Net");
    assertThat(listHourlyValues(TODAY, 2)).containsExactly(400, -600);
  }

  @Test
  void refusesJsonEnergyUnlessCumulativeIsFalse() throws IOException {
    String body =
        "{\"start\":\"2027-02-02T00:00+01:00\",\"duration\":\"PT3H\",\"unit\":\"kWh\",\"values\":[0.3,0.2,0.1]%s}";

    assertThat(fetchStatus("PUT", TODAY_ROUTE, body.formatted(""))).isEqualTo(400);
    assertThat(fetchStatus("PUT", TODAY_ROUTE, body.formatted(",\"cumulative\":true")))
        .isEqualTo(400);
    sendRequest("PUT", TODAY_ROUTE, body.formatted(",\"cumulative\":false"));
    assertThat(listHourlyValues(TODAY, 3)).containsExactly(300, 200, 100);
  }

  @Test
  void refusesANetRegisterThatFallsDuringExport() throws IOException {
    var register = new StringBuilder("time,net (Wh)");
    var steps = new StringBuilder(register);
    int sumWattHours = 0;
    for (int hour = 0; hour < 22; hour++) {
      int wattHours = (hour >= 9 && hour < 16 ? -900 : 300) + hour * 37 % 100;
      sumWattHours += wattHours;
      register.append("/%02d:00,%d".formatted(hour, sumWattHours));
      steps.append("/%02d:00,%d".formatted(hour, wattHours));
    }

    assertThat(putCsv(400, register.toString(), "").get("detail").asText())
        .contains("cumulative=false");
    putCsv(400, steps.toString(), "");
    putCsv(200, steps.toString(), "?cumulative=false");
  }

  @Test
  void needsTheAgentsTokenAndOneSchedule() {
    assertThat(server.sendRequest("GET", "/v1/agents/a/" + TODAY_ROUTE, "other", "").statusCode())
        .isEqualTo(401);
    for (String body : List.of("", "[1]", "{}", "{\"plans\":[{},{}]}", "{\"values\":[1]} x")) {
      assertThat(fetchStatus("PUT", TODAY_ROUTE, body)).as(body).isEqualTo(400);
    }
    assertThat(fetchStatus("GET", "statements/2027-13", "")).isEqualTo(400);
    assertThat(directory.resolve("meter")).doesNotExist();
  }

  @Test
  void mqttSamplesBecomeSlotsUnlessTheyAreInvalidRetainedOrNotAccepted() throws IOException {
    var feed = new TestMeterFeed(AGENT, api.getMeters(), true);
    List<String> samples =
        List.of(
            "{'value':'0.4','unit':'kW'}",
            "{'value':'unavailable','unit':'W'}",
            "{'value':1,'unit':'kWh'}",
            "7");
    for (int step = 0; step < 6 * samples.size(); step++) {
      setHour(step / 6.0 - 0.1);
      feed.publishMessage("meter", false, samples.get(step / 6));
    }
    String schedule =
        "{'start':'2027-02-02T0%s:00+01:00','duration':'PT1H','unit':'W','values':[900]}";
    String topic = "meter/" + TODAY.date();
    setHour(23);
    feed.publishMessage(topic, false, schedule.formatted(4));
    feed.publishMessage(topic, true, schedule.formatted(5));
    feed.publishMessage("meter/../x", false, schedule.formatted(5));
    new TestMeterFeed(AGENT, api.getMeters(), false)
        .publishMessage(topic, false, schedule.formatted(6));

    assertThat(listHourlyValues(TODAY, 7)).containsExactly(400, null, null, null, 900, null, null);
  }

  @Test
  void aBurstOfMqttReadingsStoresEveryDate() throws IOException {
    var feed = new TestMeterFeed(AGENT, api.getMeters(), true);
    List<LocalDate> dates =
        TODAY.date().minusDays(31).datesUntil(TODAY.date().minusDays(1)).toList();
    String schedule = "{'start':'%sT00:00+01:00','duration':'PT1H','unit':'W','values':[900]}";

    dates.forEach(date -> feed.receiveMessage("meter/" + date, false, schedule.formatted(date)));
    feed.publishMessage("meter", false, "");

    for (LocalDate date : dates) {
      assertThat(listHourlyValues(new DeliveryDay(date, ZONE, 900), 1)).containsExactly(900);
    }
  }

  /** The plan moves one hour of 4 kW from 18:00 to 02:00, and the home moves 3 kW of it. */
  @Test
  void theStatementOutlastsThePlans() throws IOException {
    setHour(-10);
    submitPlans(200, TODAY, "", planCharges(TODAY, PlanBuilder.DEVICE, 18, 2));
    commitPlan(1);
    setHour(49);
    int base = PlanBuilder.BASE_WATTS;
    putJson(TODAY, 2, "W", base + 3000);
    putJson(TODAY, 18, "W", base + 1000);
    api.runMaintenance();
    DurableFiles.deleteRecursively(directory.resolve("plans"));
    DurableFiles.deleteRecursively(directory.resolve("rounds"));
    restartHost();

    String csv =
        server
            .sendRequest("GET", "/v1/agents/a/statements/2027-02?format=csv", "a-token", "")
            .body();

    String energy = String.format(Locale.ROOT, "%.3f", (2 * base + 4000) / 1000.0);
    String figures = ",8,88,%s,%s,2.000,4.000,3.000".formatted(energy, energy);
    assertThat(csv.lines().skip(1)).containsExactly(TODAY.date() + figures, "total" + figures);
    assertThat(sendRequest("GET", "statements/2027-01", "").get("days")).isEmpty();
  }

  @Test
  void theReadingsLessTheSetpointsBecomeTheForecastOfTheNextPlannedDate() throws IOException {
    describeBoiler();
    for (int day = 0; day < 3; day++) {
      setHour(24 * (day + 1));
      Number[] watts = new Number[24];
      Arrays.setAll(watts, hour -> 100 + hour + (hour == 10 ? 2000 : 0));
      watts[5] = day == 1 ? 9000 : watts[5];
      putJson(createDay(day), 0, "W", watts);
      api.checkTime();
    }
    JsonNode planned = getInstruction(createDay(4));
    Number[] corrected = Collections.nCopies(24, 5000).toArray(Number[]::new);
    putJson(createDay(1), 0, "W", corrected);
    putJson(createDay(2), 0, "W", corrected);
    setHour(80);
    api.checkTime();

    assertThat(IntStream.of(4, 5, 10, 23).map(hour -> planned.get("values").get(4 * hour).asInt()))
        .containsExactly(104, 105, 2110, 123);
    assertThat(getInstruction(createDay(4))).isEqualTo(planned);
  }

  @Test
  void aDeviceThatNeverDrawsItsSetpointCausesNoExportInTheForecast() throws IOException {
    describeBoiler();
    for (int day = 0; day < 3; day++) {
      setHour(24 * (day + 1));
      putJson(createDay(day), 0, "W", Collections.nCopies(24, 400).toArray(Number[]::new));
      api.checkTime();
    }

    assertThat(getInstruction(createDay(4)).get("values").get(4 * 10).asInt()).isEqualTo(2400);
  }

  private void describeBoiler() throws IOException {
    setHour(-1);
    sendRequest(
        "PUT",
        "devices/boiler",
        Json.format(
            Map.of(
                "type",
                "shiftable",
                "power_watts",
                2000,
                "duration",
                "PT1H",
                "from",
                "10:00",
                "until",
                "22:00")));
  }

  private static DeliveryDay createDay(int dayOffset) {
    return new DeliveryDay(TODAY.date().plusDays(dayOffset), ZONE, 900);
  }

  private JsonNode putJson(
      DeliveryDay day, int firstHour, String unit, @Nullable Number... hourlyValues)
      throws IOException {
    return sendRequest(
        "PUT",
        "meter/" + day.date(),
        Json.format(
            Map.of(
                "start",
                day.getStart().plusSeconds(3600L * firstHour),
                "duration",
                "PT" + hourlyValues.length + "H",
                "unit",
                unit,
                "cumulative",
                false,
                "values",
                hourlyValues)));
  }

  /** A slash in {@code csv} stands for a line break. */
  private JsonNode putCsv(int expectedStatus, String csv, String query) throws IOException {
    return HostApiTest.parseResponse(
        server.sendRequest(
            server
                .createRequest("/v1/agents/a/" + TODAY_ROUTE + query)
                .header("Authorization", "Bearer a-token")
                .header("Content-Type", "text/csv")
                .PUT(HttpRequest.BodyPublishers.ofString(csv.replace("/", "\r\n")))),
        expectedStatus);
  }

  /** Returns the first slot of each of the first hours. */
  private List<@Nullable Integer> listHourlyValues(DeliveryDay day, int hourCount)
      throws IOException {
    Integer[] values =
        Json.MAPPER.convertValue(
            sendRequest("GET", "meter/" + day.date(), "").get("values"), Integer[].class);
    return IntStream.range(0, hourCount).mapToObj(hour -> values[4 * hour]).toList();
  }
}
