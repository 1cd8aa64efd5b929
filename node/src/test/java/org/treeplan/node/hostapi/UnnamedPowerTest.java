package org.treeplan.node.hostapi;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.node.hostapi.PlanBuilder.DEVICE;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Changes of a plan's power that none of its setpoints explains. */
class UnnamedPowerTest extends TwoDayFixture {
  private static final int HEATING_WATTS = 1200;
  private static final int SMALL_LOAD_WATTS = 1000;

  @Test
  void aSmallLoadThatHasRunIsNotRepeated() throws IOException {
    assertSmallLoadIsNotRepeated(0);
  }

  @Test
  @ExpectedToFail(
      value = "beside a new forecast, a change below the median power counts as a forecast too",
      withExceptions = AssertionError.class)
  void aSmallLoadThatHasRunIsNotRepeatedBesideANewForecast() throws IOException {
    assertSmallLoadIsNotRepeated(10);
  }

  @Test
  void aBatteryWithASetpointKeepsANightCharge() throws IOException {
    assertNightChargeIsKept(planTomorrow().addBattery(2, 3, 3200));
  }

  @Test
  @ExpectedToFail(
      value = "a fall of the power by three quarters of a carried load counts as its removal",
      withExceptions = AssertionError.class)
  void aBatteryWithoutASetpointKeepsANightCharge() throws IOException {
    assertNightChargeIsKept(planTomorrow().addPower(2, 3, -3200));
  }

  /** At noon, a revision moves the load from 03:00 to 18:00. Its response may be a refusal. */
  private void assertSmallLoadIsNotRepeated(int forecastRiseWatts) throws IOException {
    assertStatus(200, TODAY, planSmallLoad(3));
    commitPlan(0);
    setHour(12);

    submitPlans(TODAY, "", planSmallLoad(18).addPower(13, 16, forecastRiseWatts).toSchedule());

    assertThat(getInstruction(TODAY).at("/values/72").asInt())
        .isEqualTo(PlanBuilder.BASE_WATTS + HEATING_WATTS);
  }

  private void assertNightChargeIsKept(PlanBuilder nextPlan) throws IOException {
    assertStatus(200, TODAY, planToday(0, 36).addLoad(DEVICE, 26, 27, CAR_WATTS));
    commitPlan(0);

    assertStatus(200, TOMORROW, nextPlan.addPower(2, 3, CAR_WATTS));
    finalizeNextDay(0);

    assertThat(fetchSlots(TOMORROW).at("/8/setpoints/" + DEVICE).asInt()).isEqualTo(CAR_WATTS);
  }

  private static PlanBuilder planSmallLoad(int hour) {
    return planToday(0, 24)
        .addPower(0, 24, HEATING_WATTS)
        .addPower(hour, hour + 2, SMALL_LOAD_WATTS);
  }
}
