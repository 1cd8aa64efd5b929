package org.treeplan.node.plans;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.treeplan.node.plans.TestDays.AUTUMN;
import static org.treeplan.node.plans.TestDays.SPRING;
import static org.treeplan.node.plans.TestDays.WINTER;
import static org.treeplan.node.plans.TestDays.createHourlyRamp;
import static org.treeplan.node.plans.TestDays.formatRows;

import java.nio.charset.StandardCharsets;
import java.time.LocalTime;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntUnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.treeplan.core.calendar.DeliveryDay;
import org.treeplan.core.calendar.Horizon;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.protocol.runtime.RefusedException;

class CsvPlansTest {
  private static final CsvOptions NO_OPTIONS = CsvOptions.NONE;
  private static final CsvOptions ALL_OPTIONS =
      CsvOptions.parse(
          Map.of(
                  "unit",
                  "W",
                  "time_zone",
                  "Europe/Amsterdam",
                  "decimal",
                  "comma",
                  "date_order",
                  "mdy",
                  "columns",
                  "plans")
              ::get);
  private static final String SHEET =
      "time,usual (kW),late (W)\ncost,0,0.5\n"
          + formatRows(WINTER, "HH:mm", slot -> ",1.25," + slot / 4);

  static Stream<String> listEquivalentSheets() {
    return Stream.of(
        SHEET,
        SHEET.replace("(W)", "W"),
        SHEET.replace("cost,", "-,-,-\ncost,"),
        SHEET.replace("time", "Uhrzeit"),
        SHEET.replace("time", ""),
        "Exported,2027-01-11 14:00\n" + SHEET + "Source: my meter",
        SHEET.replace("usual (kW),late (W)", "usual,late\n,kW,W"),
        SHEET + "Total,120,1104",
        SHEET.replace("\n", ",Remarks\n"),
        "\uFEFF" + SHEET.replace("\n", "\r\n"),
        "sep=;\n" + SHEET.replace(',', ';').replace('.', ','),
        SHEET.replace(',', '\t'),
        "My plans,,\n\n" + SHEET.replace("\n", ",,\n,,,\n"),
        SHEET.replace(",", " , "),
        SHEET.replaceAll("[^,\n]+", "\"$0\"").replace(',', ';'),
        SHEET.replace("time", "Timestamp").replace(" (kW)", "_kw").replace("(W)", "[W]"),
        SHEET.replace("(kW)", "(W)").replace("1.25", "\"1,250\""));
  }

  @ParameterizedTest
  @MethodSource("listEquivalentSheets")
  void readsSheetsAsSpreadsheetsSaveThem(String sheet) {
    Submission submission = parseSheet(WINTER, sheet, NO_OPTIONS);
    assertThat(submission.annotations())
        .map(annotation -> annotation.id().orElseThrow())
        .containsExactly("usual", "late");
    assertThat(submission.plans().getWatts(0)).hasSize(96).containsOnly(1250);
    assertThat(submission.plans().getWatts(1)).isEqualTo(createHourlyRamp(96, 0));
    assertThat(submission.plans().getLocalCost(1)).isEqualTo(500_000);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "yyyy-MM-dd HH:mm:ssxxx",
        "yyyy-MM-dd'T'HH:mm",
        "H:mm",
        "dd.MM.yyyy HH:mm",
        "M/d/yy h:mm a"
      })
  void readsDstDaysInEachTimestampNotation(String pattern) {
    for (DeliveryDay day : List.of(WINTER, SPRING, AUTUMN)) {
      assertThat(
              parseSheet(
                      day,
                      "start,a\n" + formatRows(day, pattern, slot -> "," + slot / 4),
                      ALL_OPTIONS)
                  .plans()
                  .getWatts(0))
          .isEqualTo(createHourlyRamp(day.getSlotCount(), 0));
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      00:30,1.25 | 00:30,#N/A       | plan 0 ("usual (kW)"): line 5, slot 2: "#N/A" is not a number
      00:30,1.25 | 00:30,           | slot 2: "" is not a finite number
      00:30,1.25 | 00:30,460.9      | slot 2: 460900 W exceeds
      00:30,1.25 | 00:30,1,25       | line 5: found 4 cells, expected 3
      00:30,1.25 | 00:30,"1,25"     | slot 2: "1,25" is not a number
      00:30,1.25 | 00:30,"1         | malformed CSV
      00:30      | 00:15            | duplicate timestamp
      00:30      | cost             | line 5: duplicate cost row
      00:30      | 0O:30            | line 5: "0O:30" is not a timestamp
      00:00      | 0O:00            | line 3: "0O:00" is neither a timestamp nor a header
      00:30      | 13/01/2027 00:30 | gap in the timestamps
      (kW)       | plan             | unit is missing
      (kW)       | (kVA)            | unit is "kVA"
      cost       | discomfort       | line 2: "discomfort" is neither
      :          | h                | found no row with a time
      late (W)   | low price        | the column "low price" is ambiguous
      """)
  void namesTheCauseOfARefusal(String target, String replacement, String cause) {
    assertThatThrownBy(() -> parseSheet(WINTER, SHEET.replace(target, replacement), NO_OPTIONS))
        .isInstanceOf(RefusedException.class)
        .hasMessageContaining(cause);
  }

  @Test
  void readsEnergyAndRefusesAContradictingUnit() {
    String sheet =
        "Start;Bezug (kWh) - Haus\n"
            + formatRows(
                WINTER, "dd.MM.yyyy HH:mm:ss", slot -> slot == 72 || slot == 30 ? ";0,9" : ";0,1");
    var kilowatts = CsvOptions.parse(Map.of("unit", "kW", "time_zone", "Europe/Amsterdam")::get);
    assertThatThrownBy(() -> parseSheet(WINTER, sheet, kilowatts))
        .hasMessageContaining("the unit kWh in the header contradicts the requested unit kW");
    assertThatThrownBy(
            () -> parseSheet(WINTER, "Unit;kWh\n" + sheet.replace("(kWh)", ""), kilowatts))
        .hasMessageContaining("the unit kWh in the title contradicts");
    int[] watts = parseSheet(WINTER, sheet, NO_OPTIONS).plans().getWatts(0);
    assertThat(Arrays.copyOfRange(watts, 71, 74)).containsExactly(400, 3600, 400);
  }

  @ParameterizedTest
  @CsvSource({
    "usual [kWh],''",
    "Usual [k Wh],''",
    "usual_k_wh,''",
    "usual kW h,''",
    "volume;unit,;kWh",
    "Energiemenge in kWh;Ersatzwert,;nein"
  })
  void readsAMeterExportWithDateStartAndEndColumns(String header, String extraCells) {
    String sheet =
        "\uFEFFdate;start;end;"
            + header
            + "\n"
            + formatRows(
                WINTER,
                "dd.MM.yyyy;HH:mm:ss;",
                slot ->
                    LocalTime.MIDNIGHT.plusMinutes(15L * slot + 15)
                        + (slot == 76 || slot == 30 ? ";0,75" : ";0,08")
                        + extraCells);
    PlanSet plans = parseSheet(WINTER, sheet, NO_OPTIONS).plans();
    assertThat(plans.getPlanCount()).isEqualTo(1);
    assertThat(Arrays.copyOfRange(plans.getWatts(0), 75, 78)).containsExactly(320, 3000, 320);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "price (EUR/kWh)",
        "price",
        "Strompreis [ct/kWh]",
        "price_eur_kwh",
        "€/MWh",
        "SoC (%)",
        "CO2 (g/kWh)"
      })
  void takesNoOtherQuantityForAPlan(String header) {
    String sheet =
        "time;evening;night;"
            + header
            + "\n"
            + formatRows(WINTER, "HH:mm", slot -> ";400;500;0,25");
    assertThat(parseSheet(WINTER, sheet, ALL_OPTIONS).annotations())
        .map(annotation -> annotation.id().orElseThrow())
        .containsExactly("evening", "night");
  }

  @ParameterizedTest
  @CsvSource({
    "Bezug (kW);Einspeisung (kW),parts of one",
    "a (kW);total (W),parts of one",
    "SoC (%);meter (Wh),cumulative"
  })
  void refusesMeterColumnsThatAreNoPlans(String header, String cause) {
    String sheet = "time;" + header + "\n" + formatRows(WINTER, "HH:mm", slot -> ";1;" + slot);
    assertThatThrownBy(() -> parseSheet(WINTER, sheet, NO_OPTIONS)).hasMessageContaining(cause);
  }

  @Test
  void refusesARegisterThatSometimesFalls() {
    String sheet =
        "time;value (Wh)\n"
            + formatRows(WINTER, "HH:mm", slot -> ";" + (10 * slot - (slot % 8 == 7 ? 15 : 0)));

    assertThatThrownBy(() -> parseSheet(WINTER, sheet, NO_OPTIONS))
        .hasMessageContaining("cumulative");
  }

  @Test
  void refusesANetRegisterThatFallsForHours() {
    String sheet =
        "time;value (Wh)\n"
            + formatRows(
                WINTER,
                "HH:mm",
                slot -> ";" + (10 * slot - 15 * Math.max(0, Math.min(slot - 40, 28))));

    assertThatThrownBy(() -> parseSheet(WINTER, sheet, NO_OPTIONS))
        .hasMessageContaining("cumulative");
  }

  /** Each shape ends the day at another level than it began at, or has no step above noise. */
  @Test
  void acceptsSmoothForecastsAndLoadsThatRunAtMidnight() {
    List<IntUnaryOperator> shapes =
        List.of(
            slot -> (int) (200 + 150 * Math.sin(slot * Math.PI / 48)),
            slot -> (int) (100 - 900 * Math.max(0, Math.sin((slot - 24) * Math.PI / 48))),
            slot -> 100 + 10 * (slot % 2) + 900 * Math.max(0, (slot - 80) / 4));
    for (IntUnaryOperator shape : shapes) {
      String sheet =
          "time;value (Wh)\n" + formatRows(WINTER, "HH:mm", slot -> ";" + shape.applyAsInt(slot));
      assertThat(parseSheet(WINTER, sheet, NO_OPTIONS).plans().getWatts(0)[95])
          .isEqualTo(4 * shape.applyAsInt(95));
    }
  }

  @Test
  void limitsTheRowCount() {
    assertThatThrownBy(() -> parseSheet(WINTER, "00:00\n".repeat(40_001), NO_OPTIONS))
        .hasMessageContaining("found 40001 rows");
  }

  @Test
  void refusesANormalDaysSheetOnDstDays() {
    assertThatThrownBy(() -> parseSheet(SPRING, SHEET, NO_OPTIONS))
        .hasMessageContaining("has 92 slots");
    assertThatThrownBy(() -> parseSheet(AUTUMN, SHEET, NO_OPTIONS))
        .hasMessageContaining("gap in the timestamps");
  }

  @Test
  void requiresAParameterForAmbiguousNumbers() {
    String sheet = "time;a (W)\n" + formatRows(WINTER, "HH:mm", slot -> ";1.250");
    assertThatThrownBy(() -> parseSheet(WINTER, sheet, NO_OPTIONS))
        .hasMessageContaining("\"1.250\" is ambiguous");
    assertThat(parseSheet(WINTER, sheet, ALL_OPTIONS).plans().getWatts(0)).containsOnly(1250);
  }

  @Test
  void readsConcatenatedEmhassFilesWithTwoOffsets() {
    String file =
        "timestamp,P_PV,P_deferrable0,P_grid,optim_status\n"
            + formatRows(
                AUTUMN, "yyyy-MM-dd HH:mm:ssxxx", slot -> ",9.0,3000.0," + slot / 4 + ",Optimal");
    Submission submission = parseSheet(AUTUMN, file + file, NO_OPTIONS);
    assertThat(submission.plans().getPlanCount()).isEqualTo(2);
    assertThat(submission.plans().getWatts(1)).isEqualTo(createHourlyRamp(100, 0));
    assertThat(TestDays.formatPayload(submission, 1)).startsWith("{\"P_deferrable0\":[3000,");
    assertThatThrownBy(
            () -> parseSheet(AUTUMN, file + file.replace("Optimal", "Infeasible"), NO_OPTIONS))
        .hasMessageStartingWith("plan 1: slot 0: optim_status");
    assertThatThrownBy(
            () -> parseSheet(AUTUMN, file.replace("Optimal", "Optimal (Relaxed)"), NO_OPTIONS))
        .hasMessageContaining("optim_status is \"Optimal (Relaxed)\"");
  }

  @Test
  void readsAnEmhassFileThatASpreadsheetSavedAgain() {
    String file =
        "TIMESTAMP;P_BATT;P_GRID\n"
            + formatRows(WINTER, "yyyy-MM-dd HH:mmxxx", slot -> ";-2,0;1.001,25");
    Submission submission = parseSheet(WINTER, file, NO_OPTIONS);
    assertThat(submission.plans().getWatts(0)).containsOnly(1001);
    assertThat(TestDays.formatPayload(submission, 0)).startsWith("{\"P_batt\":[-2,");
  }

  @Test
  void mutatedSheetsAreAcceptedOrRefusedButNeverCrash() {
    var random = new Random(1);
    String alphabet = ",;\t\n\":.-+e09 Z#\0";
    for (int trial = 0; trial < 2000; trial++) {
      var sheet = new StringBuilder(SHEET);
      for (int edit = 0; edit < 2; edit++) {
        sheet.setCharAt(random.nextInt(80), alphabet.charAt(random.nextInt(alphabet.length())));
      }
      try {
        assertThat(parseSheet(WINTER, sheet.toString(), NO_OPTIONS).plans().getSlotCount())
            .isEqualTo(96);
      } catch (RefusedException e) {
        assertThat(e.getReason()).isEqualTo(RefusedException.Reason.INVALID);
      }
    }
  }

  @Test
  void refusesASheetWhoseCellsWouldExhaustASmallHeap() {
    for (String cell : List.of("1,", "1\n", "1\t")) {
      assertThatThrownBy(
              () -> parseSheet(WINTER, cell.repeat(ValueBudget.MAX_VALUE_COUNT + 1), NO_OPTIONS))
          .hasMessageContaining("80000 values");
    }
  }

  private static Submission parseSheet(DeliveryDay day, String sheet, CsvOptions options) {
    return new CsvPlans(Horizon.ofHours(day, 12), FollowedPlan.createEmpty(day), 100_000, options)
        .parseSubmission(sheet.getBytes(StandardCharsets.UTF_8));
  }
}
