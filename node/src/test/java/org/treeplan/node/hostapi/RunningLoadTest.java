package org.treeplan.node.hostapi;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.node.hostapi.PlanBuilder.DEVICE;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An opt-out and its end repeat no load that has begun. The default plan charges at 20:00. */
class RunningLoadTest extends TwoDayFixture {
  private static final String OPT_OUT = "opt-out/" + TODAY.date();

  @ParameterizedTest
  @CsvSource({"PUT,opt-out/,P_deferrable0", "DELETE,plans/,P_deferrable0", "PUT,opt-out/,unnamed"})
  void anOptOutKeepsALoadInItsFirstSlot(String method, String route, String name)
      throws IOException {
    selectMorningCharge(name);
    setHour(10);

    sendRequest(method, route + TODAY.date(), "");

    assertChargingHours(List.of("/watts"), 10);
    assertThat(getInstruction(TODAY).get("source").asText()).isEqualTo("selection");
    restartHost();
    submitCharges(name);
    assertChargingHours(List.of("/watts"), 10);
  }

  @Test
  void anOptOutKeepsALoadThatABatterySupplies() throws IOException {
    assertStatus(
        200,
        TODAY,
        planCharge(DEVICE, 20).addBattery(20, 21, CAR_WATTS),
        planCharge(DEVICE, 10).addBattery(10, 11, CAR_WATTS));
    commitPlan(1);
    setHour(10);

    sendRequest("PUT", OPT_OUT, "");

    assertChargingHours(List.of("/setpoints/" + DEVICE), 10);
  }

  @ParameterizedTest
  @CsvSource({"19,20", "20,22"})
  void theEndOfAnOptOutKeepsALoadUnlessItBeganInThatSlot(int optOutHour, int expectedHour)
      throws IOException {
    assertStatus(200, TODAY, planCharge(DEVICE, 20), planCharge(DEVICE, 22));
    commitPlan(1);
    setHour(optOutHour);
    sendRequest("PUT", OPT_OUT, "");
    setHour(20);
    assertOnlyLoad(20);

    sendRequest("DELETE", OPT_OUT, "");
    sendRequest("DELETE", OPT_OUT, "");

    assertOnlyLoad(expectedHour);
  }

  @Test
  void anOptOutStartsTheDefaultLoadAlthoughAThirdPlanHasLessPower() throws IOException {
    assertStatus(
        200,
        TODAY,
        planCharge(DEVICE, 20),
        planCharge(DEVICE, 21),
        planCharge(DEVICE, 22).addBattery(20, 21, 200));
    commitPlan(1);
    setHour(20);

    sendRequest("PUT", OPT_OUT, "");

    assertChargingHours(20);
  }

  @Test
  @ExpectedToFail(
      value =
          "new plans replace the current slot, and an opt-out reduces them to their default plan",
      withExceptions = AssertionError.class)
  void newPlansInTheSlotOfAnOptOutKeepItsRunningLoad() throws IOException {
    selectMorningCharge(DEVICE);
    setHour(10);
    sendRequest("PUT", OPT_OUT, "");

    assertStatus(
        200,
        TODAY,
        planCharge(DEVICE, 20).addPower(10, 24, 10),
        planCharge(DEVICE, 10).addPower(10, 24, 10));

    assertChargingHours(10);
  }

  private void selectMorningCharge(String name) {
    submitCharges(name);
    commitPlan(1);
  }

  private void submitCharges(String name) {
    assertStatus(200, TODAY, planCharge(name, 20), planCharge(name, 10));
  }

  private static PlanBuilder planCharge(String name, int hour) {
    return planToday(0, 24).addLoad(name, hour, hour + 1, CAR_WATTS);
  }
}
