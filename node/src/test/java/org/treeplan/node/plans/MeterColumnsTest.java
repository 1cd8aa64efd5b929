package org.treeplan.node.plans;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.params.provider.Arguments.arguments;
import static org.treeplan.node.plans.TestDays.WINTER;
import static org.treeplan.node.plans.TestDays.joinItems;

import java.nio.charset.StandardCharsets;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.treeplan.core.calendar.Horizon;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.node.series.Notation;
import org.treeplan.node.series.SeriesUnit;

class MeterColumnsTest {
  static Stream<Arguments> listMeterExports() {
    return Stream.of(
        createCase("Active import (kWh),Active export (kWh)", hour -> "0.6,0.1"),
        createCase(
            "Active energy kWh,Returned energy kWh", hour -> hour / 6 == 2 ? "0,1.8" : "0.6,0"),
        createCase("house (kW),car (kW),all (kW)", hour -> hour == 18 ? "1,2,3" : "1,0,1"),
        createCase("L1 (W),L2 (W),L3 (W)", hour -> (300 + hour) + ",280," + (270 - hour)),
        createCase("Phase A (W),Phase B (W)", hour -> "300,300"),
        createCase("PowerL1 (W),PowerL2 (W),PowerL3 (W)", hour -> "300,301,302"),
        createCase("a_power (W),b_power (W),c_power (W)", hour -> "300,200,420"),
        createCase("import (kWh)", hour -> Math.min((hour + 18) % 24, 7)),
        createCase("usage (kWh),sum (kWh)", hour -> "0.5,1"),
        createCase("Duration,Consumption,Unit", hour -> "60,0.5,kWh"),
        createCase("import today (kWh)", hour -> Math.min(hour, 7)),
        createCase("import today (kWh)", hour -> hour == 0 ? 9 : Math.min(hour, 7)));
  }

  @ParameterizedTest
  @MethodSource("listMeterExports")
  void requiresACostRowForColumnsLikeThoseOfAMeter(String header, String rows) {
    assertThatThrownBy(() -> parsePlans("time," + header + "\n" + rows, Optional.empty()))
        .hasMessageContaining("add a cost row");
    int planCount = header.replace(",Unit", "").split(",", -1).length;
    assertThat(
            parsePlans(
                    "time," + header + "\ncost" + ",0".repeat(planCount) + "\n" + rows,
                    Optional.empty())
                .getPlanCount())
        .isEqualTo(planCount);
  }

  @Test
  void refusesARegisterBesideACostRow() {
    String csv = "time,register (kWh),usage (kWh)\ncost,0,0\n00:00,1,1\n01:00,1,2";

    assertThatThrownBy(() -> parsePlans(csv, Optional.empty()))
        .hasMessageContaining("names a cumulative register");
  }

  static Stream<Arguments> listAlternatives() {
    return Stream.of(
        createCase("option 1,option 2,option 3", hour -> hour == 18 ? "8,1,4" : "1,1,1"),
        createCase(
            "evening,night,skip", hour -> hour == 18 ? "7,0,0" : hour == 2 ? "0,7,0" : "0,0,0"),
        createCase("option 1,option 2,option 3", hour -> "1.0,0.95,0.9"),
        createCase("p0,p1,p2", hour -> "1.0,0.95,0.9"),
        createCase("21 C,20 C,19 C", hour -> "1.0,0.95,0.9"),
        createCase("full,top-up,skip", hour -> hour < 6 ? "7,0,0" : hour == 18 ? "0,7,0" : "0,0,0"),
        createCase("fast,slow,skip", hour -> hour < 6 ? "4,0,0" : hour < 14 ? "0,3,0" : "0,0,0"),
        createCase("usual,self-consumption,no export", hour -> "1,0.8,0.9"));
  }

  @ParameterizedTest
  @MethodSource("listAlternatives")
  void readsAlternativesOnlyIfTheyAreDeclared(String header, String rows) {
    String text = "time," + header + "\n" + rows;
    assertThatThrownBy(() -> parsePlans(text, Optional.of("kW")))
        .hasMessageContaining("columns=plans");
    assertThat(parsePlans(text, Optional.of("kW"), true).getPlanCount()).isEqualTo(3);
  }

  @ParameterizedTest
  @ValueSource(strings = {"pricePerKWh", "priceEurPerKwh", "tariffKwh", "costPerKWh"})
  void refusesACamelCasePriceColumn(String header) {
    String text =
        "time,load (kW)," + header + "\n" + joinItems(24, "\n", hour -> hour + ":00,0.4,0.25");
    assertThatThrownBy(() -> parsePlans(text, Optional.empty()))
        .hasMessageContaining("is ambiguous");
  }

  static Stream<Arguments> listPlansWithTimeAnnotations() {
    return Stream.of(
        createCase("time,load (W),time_resolution", hour -> "400,PT1H"),
        createCase("Uhrzeit,Last (W),Zeitfenster", hour -> hour > 5 ? "400,HT" : "400,NT"),
        createCase(
            "time (Europe/Amsterdam),time (UTC),load (W)",
            hour -> WINTER.getStart().plusSeconds(3600L * hour) + ",400"));
  }

  @ParameterizedTest
  @MethodSource("listPlansWithTimeAnnotations")
  void readsAPlanBesideAColumnAboutTime(String header, String rows) {
    assertThat(parsePlans(header + "\n" + rows, Optional.empty()).getWatts(0)).containsOnly(400);
  }

  static Stream<Arguments> listRisingPlans() {
    return Stream.of(
        createCase("late charge (kWh)", hour -> hour < 21 ? 0 : hour == 21 ? 3.5 : 7),
        createCase("evening peak (kWh)", hour -> hour < 15 || hour > 20 ? 1 : hour - 13));
  }

  @ParameterizedTest
  @MethodSource("listRisingPlans")
  void readsRisingEnergyOnlyIfItIsDeclared(String header, String rows) {
    String text = "time," + header + "\n" + rows;
    assertThatThrownBy(() -> parsePlans(text, Optional.empty()))
        .hasMessageContaining("columns=plans");
    assertThat(parsePlans(text, Optional.empty(), true).getWatts(0)).contains(7000);
  }

  @Test
  void readsEnergyThatFallsTwiceWithoutADeclaration() {
    String text =
        "time,usage (kWh)\n" + joinItems(24, "\n", hour -> hour + ":00," + (1 + hour % 8));
    assertThat(parsePlans(text, Optional.empty()).getWatts(0)).startsWith(1000).endsWith(8000);
  }

  @ParameterizedTest
  @ValueSource(strings = {"Battery 10 kWh", "PV 5 kW", "Prices in EUR/kWh", "Power in W"})
  void readsAGridColumnInWattsBelowATitle(String title) {
    String text = title + "\ntime,P_grid\n" + joinItems(24, "\n", hour -> hour + ":00,400");
    assertThat(parsePlans(text, Optional.empty()).getWatts(0)).containsOnly(400);
  }

  @ParameterizedTest
  @ValueSource(strings = {"P_PV (kW),P_batt (kW),P_grid (kW)", "P_PV,P_batt,P_grid\n,kW,kW,kW"})
  void readsAnEmhassResultWithUnitsAsOnePlan(String header) {
    String text = "time," + header + "\n" + joinItems(24, "\n", hour -> hour + ":00,1,2,3.6");
    PlanSet plans = parsePlans(text, Optional.empty());
    assertThat(plans.getPlanCount()).isEqualTo(1);
    assertThat(plans.getWatts(0)).containsOnly(3600);
  }

  @Test
  void refusesACounterWithTwoRises() {
    String text =
        "time,charger (kWh)\n"
            + joinItems(24, "\n", hour -> hour + ":00," + (hour < 21 ? 0 : hour == 21 ? 3.5 : 7));
    assertThatThrownBy(() -> parsePlans(text, Optional.empty()));
  }

  @Test
  void appliesTheRequestedUnitToTheGridColumn() {
    String text = "time,P_grid\n" + joinItems(24, "\n", hour -> hour + ":00,3.6");
    assertThat(parsePlans(text, Optional.of("kW")).getWatts(0)).containsOnly(3600);
  }

  @Test
  void refusesCircuitsWithoutTheirSum() {
    String text =
        "time,house (W),heat pump (W)\n"
            + joinItems(24, "\n", hour -> hour + ":00,400," + (700 - hour));
    assertThatThrownBy(() -> parsePlans(text, Optional.empty()));
  }

  @Test
  void refusesPhasesOfEqualEnergy() {
    String text =
        "time,L1 (W),L2 (W),L3 (W)\n"
            + joinItems(24, "\n", hour -> hour + ":00," + (300 + hour) + ",311," + (323 - hour));
    assertThatThrownBy(() -> parsePlans(text, Optional.empty()));
  }

  @Test
  void refusesACounterWithFewRises() {
    String text =
        "time,import today (kWh)\n"
            + joinItems(24, "\n", hour -> hour + ":00," + Math.min(hour, 3));
    assertThatThrownBy(() -> parsePlans(text, Optional.empty()));
  }

  @Test
  void refusesACounterThatIsResetAtMidnightUtc() {
    String text =
        "time,energy (kWh)\n" + joinItems(24, "\n", hour -> hour + ":00," + (hour + 22) % 24);
    assertThatThrownBy(() -> parsePlans(text, Optional.empty()));
  }

  @Test
  void refusesAGridColumnBelowATitleWithAnotherUnit() {
    String text = "Power in kW\ntime,P_grid\n" + joinItems(24, "\n", hour -> hour + ":00,3.6");
    assertThatThrownBy(() -> parsePlans(text, Optional.empty()));
  }

  private static Arguments createCase(String header, IntFunction<Object> formatCells) {
    return arguments(header, joinItems(24, "\n", hour -> hour + ":00," + formatCells.apply(hour)));
  }

  private static PlanSet parsePlans(String text, Optional<String> unit) {
    return parsePlans(text, unit, false);
  }

  private static PlanSet parsePlans(String text, Optional<String> unit, boolean declaresPlans) {
    var options = new CsvOptions(unit.map(SeriesUnit::parse), Notation.UNSPECIFIED, declaresPlans);
    return new CsvPlans(new Horizon(WINTER, 0), FollowedPlan.createEmpty(WINTER), 100_000, options)
        .parseSubmission(text.getBytes(StandardCharsets.UTF_8))
        .plans();
  }
}
