package org.treeplan.node.plans;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.treeplan.node.plans.TestDays.WINTER;
import static org.treeplan.node.plans.TestDays.createDay;
import static org.treeplan.node.plans.TestDays.createHourlyRamp;
import static org.treeplan.node.plans.TestDays.joinItems;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.Collections;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.treeplan.core.calendar.DeliveryDay;
import org.treeplan.core.calendar.Horizon;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.node.http.Json;
import org.treeplan.protocol.runtime.RefusedException;

class JsonPlansTest {
  private static final String PLAN =
      "{'start':'2027-01-12T00:00+01:00','duration':'PT24H','unit':'kW','values':[0,3.6"
          + ",0".repeat(22)
          + "]}";
  private static final String EMHASS_RESPONSE =
      "{'status':'ok','errors':[],'emhass_schema_version':'1.0','plan':["
          + joinItems(
              96,
              ",",
              row ->
                  "{'timestamp':'%s','P_grid':%s,'P_Load':7,'P_batt':-50.0,'optim_status':'Optimal'}"
                      .formatted(
                          Instant.parse("2027-01-11T13:00:00Z").plusSeconds(1800L * row), row / 2))
          + "]}";

  @ParameterizedTest
  @CsvSource(
      textBlock =
          """
      2027-01-12, 2027-01-12T00:00:00+01:00, PT24H,  96,  4,  96,  0
      2027-01-12, 2027-01-11T23:00:00.000Z,  PT24H,  48,  2,  96,  0
      2027-01-12, 2027-01-12 00:00:00+0100,  P1D,    24,  1,  96,  0
      2027-01-12, 2027-01-12T00:00+01:00,    PT24H, 288, 12,  96,  0
      2027-01-12, 2027-01-11T14:00+01:00,    PT48H, 192,  4, 152, 10
      2027-01-12, 2027-01-12T00:00+01:00,    P3D,    72,  1, 192,  0
      2027-03-27, 2027-03-27T00:00+01:00,    P2D,    47,  1, 188,  0
      2027-10-31, 2027-10-31T00:00+02:00,    P2D,    49,  1, 196,  0
      2027-03-28, 2027-03-28T00:00+01:00,    PT23H,  92,  4,  92,  0
      2027-03-28, 2027-03-28T00:00+01:00,    P1D,    23,  1,  92,  0
      2027-10-31, 2027-10-31T00:00+02:00,    P1D,   100,  4, 100,  0
      """)
  void alignsByInstant(
      String date,
      String start,
      String duration,
      int valueCount,
      int valuesPerHour,
      int slotCount,
      int firstWatts) {
    assertThat(parseRamp(date, start, duration, valueCount, valuesPerHour))
        .isEqualTo(createHourlyRamp(slotCount, firstWatts));
  }

  @ParameterizedTest
  @CsvSource(
      textBlock =
          """
      2027-01-12, 2027-01-12T00:15+01:00, PT24H, 96, leave a gap
      2027-01-12, 2027-01-11T14:00+01:00, PT24H, 96, leave a gap
      2027-01-12, 2027-01-12T00:00Z,      PT24H, 96, leave a gap
      2027-01-12, 2027-01-12T00:00+01:00, PT6H,  24, leave a gap
      2027-01-12, 2027-01-11T23:50+01:00, PT48H, 48, slot boundary
      2027-01-12, 2027-01-12T00:00,       PT24H, 96, UTC offset
      2027-01-12, 2027-01-12T00:00+01:00, PT24H, 95, supported step
      2027-01-12, 2027-01-12T00:00+01:00, PT0S,  96, supported step
      2027-01-12, 2027-01-12T00:00+01:00, PT9223372036854775807S, 96, 100 years
      2027-01-12, 2027-01-12T00:00+01:00, -P99999999999D, 96, duration
      2027-01-12, 2027-01-12T00:00+01:00, -PT99999999999999H, 96, 100 years
      2027-01-12, 2027-01-12T00:00+01:00, 24h,   96, ISO 8601 duration
      2027-03-28, 2027-03-28T00:00+01:00, PT24H, 96, has 92 slots
      2027-03-28, 2027-03-28T00:00+01:00, P1D,   96, has 92 slots
      2027-10-31, 2027-10-31T00:00+02:00, PT24H, 96, has 100 slots
      """)
  void refusesValuesThatDoNotFitTheDay(
      String date, String start, String duration, int valueCount, String cause) {
    assertThatThrownBy(() -> parseRamp(date, start, duration, valueCount, 1))
        .isInstanceOf(RefusedException.class)
        .hasMessageContaining(cause);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      3.6          | NaN                 | slot 1: "NaN" is not a finite number
      3.6          | -Infinity           | slot 1: "-Infinity" is not a finite number
      3.6          | null                | slot 1: "null" is not a finite number
      3.6          | 'unavailable'       | slot 1: "unavailable" is not a finite number
      3.6          | 1e999               | slot 1: "1E+999" is not a finite number
      3.6          | 3600                | slot 1: 3600000 W exceeds the power limit of 100000 W
      3.6          | 4294967.295         | slot 1: 4294967295 W exceeds
      3.6          | -2147483.647        | slot 1: -2147483647 W exceeds
      'kW'         | null                | unit is missing
      'kW'         | 'kVA'               | unit is "kVA"
      'kW'         | 'mW'                | unit is "mW"
      'kW'         | 'kW','defualt':true | unknown field "defualt"
      'kW'         | 'kW','default':1    | default is "1"
      'kW'         | 'kW','cost':NaN     | local cost: "NaN"
      """)
  void namesPlanSlotAndCause(String target, String replacement, String cause) {
    assertThatThrownBy(() -> parsePlans(PLAN, PLAN.replace(target, replacement)))
        .isInstanceOf(RefusedException.class)
        .hasMessageStartingWith("plan 1: " + cause);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "null",
        "[]",
        "{",
        "{'plans':[]}",
        "{'plans':[1]}",
        "{'plans':{}}",
        "{'plan':null}",
        "{'plan':[1,2]}",
        "{'values':1e99999999999}"
      })
  void refusesOtherDocuments(String document) {
    assertThatThrownBy(() -> parseDocument(WINTER, document)).isInstanceOf(RefusedException.class);
  }

  @Test
  void appliesUnitSignAndNumericStrings() {
    PlanSet plans =
        parsePlans(
                PLAN,
                addFields("'sign-convention':'production-positive'"),
                PLAN.replace("3.6", "'2.5'"),
                PLAN.replace("3.6", "-0.0"))
            .plans();
    assertThat(IntStream.range(0, 4).map(plan -> plans.getWatts(plan)[4]))
        .containsExactly(3600, -3600, 2500, 0);
  }

  @Test
  void keepsAnnotationsCostAndDefault() {
    Submission submission =
        parsePlans(
            PLAN,
            addFields(
                "'id':'late','cost':0.5,'default':true,'payload':{'n':1.10,'m':12345678901234567890}"));
    assertThat(submission.plans().getDefaultIndex()).isEqualTo(1);
    assertThat(submission.plans().getLocalCost(1)).isEqualTo(500_000);
    assertThat(submission.getAnnotation(1).id()).contains("late");
    assertThat(submission.getAnnotation(1).payload())
        .contains("{\"n\":1.10,\"m\":12345678901234567890}");
  }

  @Test
  void enforcesLimits() {
    assertThatThrownBy(() -> parsePlans(addFields("'default':true"), addFields("'default':true")))
        .hasMessageContaining("[0, 1] are marked as default");
    assertThatThrownBy(
            () ->
                parsePlans(
                    addFields("'payload':'" + "x".repeat(Candidate.MAX_PAYLOAD_BYTES) + "'")))
        .hasMessageContaining("payload has");
    assertThatThrownBy(() -> parsePlans(addFields("'id':'" + "x".repeat(129) + "'")))
        .hasMessageContaining("id has 129");
    assertThatThrownBy(() -> parsePlans(joinItems(257, ",", plan -> PLAN)))
        .hasMessageContaining("found 257 plans");
  }

  @ParameterizedTest
  @ValueSource(strings = {"Optimal", "Optimal_Inaccurate", "Optimal (Incumbent)"})
  void readsGridPowerAndSetpointsFromEmhass(String status) {
    Submission submission = parseDocument(WINTER, EMHASS_RESPONSE.replace("Optimal", status));
    assertThat(submission.plans().getWatts(0)).isEqualTo(createHourlyRamp(152, 10));
    assertThat(TestDays.formatPayload(submission, 0))
        .isEqualTo("{\"P_batt\":[" + joinItems(152, ",", slot -> -50) + "]}");
  }

  @ParameterizedTest
  @CsvSource({
    "Optimal, Infeasible, optim_status is",
    "Optimal, Optimal (Relaxed), optim_status is",
    "ok, no-run, status is",
    "1.0, 2.0, schema version is",
    "P_grid, P_other, P_grid is missing",
    "11T13:30, 11T13:00, duplicate timestamp",
    "11T13:00, 11T12:00, gap in the timestamps"
  })
  void refusesUnusableEmhassResults(String target, String replacement, String cause) {
    assertThatThrownBy(
            () -> parsePlans(EMHASS_RESPONSE, EMHASS_RESPONSE.replace(target, replacement)))
        .hasMessageStartingWith("plan 1: ")
        .hasMessageContaining(cause);
  }

  @Test
  void keepsTheSetpointsOfEachBatteryAndInverter() throws IOException {
    String response =
        EMHASS_RESPONSE.replace(
            "'P_Load'", "'P_batt_0':800,'P_batt_1':-850,'P_PV_curtailment_1':5,'P_Load'");
    JsonNode payload = Json.MAPPER.readTree(TestDays.formatPayload(parsePlans(response), 0));
    assertThat(
            payload.propertyStream().map(field -> field.getKey() + "=" + field.getValue().get(72)))
        .containsExactly("P_PV_curtailment_1=5", "P_batt=-50", "P_batt_0=800", "P_batt_1=-850");
  }

  @Test
  void countsOnlyTheGridColumnOfEarlierEmhassResults() {
    String otherColumns = joinItems(12, "", column -> "'P_other" + column + "':0.5123456789,");
    String response =
        "{'plan':["
            + joinItems(
                552,
                ",",
                row ->
                    "{%s'timestamp':'%s','P_grid':412.25}"
                        .formatted(otherColumns, WINTER.getStart().plusSeconds(300L * (row - 120))))
            + "]}";
    Submission submission = parsePlans(Collections.nCopies(16, response).toArray(String[]::new));
    assertThat(submission.plans().getWatts(15)).hasSize(144).containsOnly(412);
    assertThatThrownBy(() -> parsePlans(Collections.nCopies(140, response).toArray(String[]::new)))
        .hasMessageContaining("80000 values");
  }

  @Test
  void refusesAPlanWhoseTextWouldExhaustASmallHeap() {
    String payload = joinItems(30_000, ",", index -> "'" + index + "x".repeat(90) + "':0");
    assertThatThrownBy(() -> parsePlans(addFields("'payload':{" + payload + "}")))
        .hasMessageContaining("characters per plan");
  }

  @Test
  void refusesAnEmhassResultWithErrors() {
    assertThatThrownBy(() -> parsePlans(EMHASS_RESPONSE.replace("[]", "['list is too short']")))
        .hasMessageContainingAll("has errors", "list is too short");
  }

  @Test
  void resamplesTenMinuteStepsAndPreservesEnergy() {
    String rows =
        joinItems(
            150,
            ",",
            row ->
                "{'timestamp':'%s','P_grid':%s}"
                    .formatted(
                        WINTER.getStart().plusSeconds(600L * (row - 1)), row == 2 ? 3300 : 300));
    assertThat(parsePlans("{'plan':[" + rows + "]}").plans().getWatts(0))
        .hasSize(99)
        .startsWith(1300, 1300, 300);
  }

  @ParameterizedTest
  @CsvSource({"kWh,24,0.9,900", "kWh,96,0.9,3600", "Wh,144,100,600", "MWh,48,0.001,2000"})
  void convertsEnergyPerStep(String unit, int valueCount, String value, int expectedWatts) {
    String plan =
        "{'start':'2027-01-12T00:00+01:00','duration':'P1D','unit':'%s','values':[%s]}"
            .formatted(unit, joinItems(valueCount, ",", index -> value));
    assertThat(parsePlans(plan).plans().getWatts(0)).hasSize(96).containsOnly(expectedWatts);
  }

  @Test
  void storesTheHomesOwnBeta(@TempDir Path directory) throws IOException {
    new PlanStore(directory)
        .submitPlans(
            1, "2027-01-12", parseDocument(WINTER, "{'beta':0.25,'plans':[" + PLAN + "]}"));
    assertThat(new PlanStore(directory).getVersions(1, "2027-01-12").get(0).getBeta())
        .contains(0.25);
    assertThatThrownBy(() -> parseDocument(WINTER, "{'beta':2,'plans':[" + PLAN + "]}"))
        .hasMessage("beta is 2.0, expected 0 to 1");
  }

  private static String addFields(String fields) {
    return "{" + fields + "," + PLAN.substring(1);
  }

  private static int[] parseRamp(
      String date, String start, String duration, int valueCount, int valuesPerHour) {
    return parseDocument(
            createDay(date),
            "{'start':'%s','duration':'%s','unit':'W','values':[%s]}"
                .formatted(
                    start, duration, joinItems(valueCount, ",", index -> index / valuesPerHour)))
        .plans()
        .getWatts(0);
  }

  private static Submission parsePlans(String... plans) {
    return parseDocument(WINTER, "{'plans':[" + String.join(",", plans) + "]}");
  }

  private static Submission parseDocument(DeliveryDay day, String document) {
    return new JsonPlans(Horizon.ofHours(day, 12), FollowedPlan.createEmpty(day), 100_000)
        .parseSubmission(document.replace('\'', '"').getBytes(StandardCharsets.UTF_8));
  }

  @Test
  void acceptsACalendarDayWhoseMidnightIsSkipped() {
    var day = new DeliveryDay(LocalDate.parse("2027-03-28"), ZoneId.of("Atlantic/Azores"), 900);
    String body =
        Json.format(
            Map.of("start", day.getStart(), "duration", "P1D", "unit", "W", "values", new int[23]));

    Submission submission =
        new JsonPlans(Horizon.ofHours(day, 12), FollowedPlan.createEmpty(day), 1000)
            .parseSubmission(body.getBytes(StandardCharsets.UTF_8));

    assertThat(submission.plans().getSlotCount()).isEqualTo(92);
  }
}
