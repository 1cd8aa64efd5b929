package org.treeplan.node.hostapi;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.node.hostapi.PlanBuilder.DEVICE;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Plans that are submitted with {@code next_run} take the checks when a later run opens. */
class ReservedPlansTest extends HomeRoutesFixture {
  private static final String NEXT_RUN = "?next_run=true";

  @ParameterizedTest
  @CsvSource({
    "next_run=True,200",
    "next_run=1,200",
    "next_run=yes,400",
    "next_run,400",
    "next-run=true,400"
  })
  void plansForTheNextRunAreReservedOrRefused(String query, int expectedStatus) throws IOException {
    putPlans(TODAY, -1, 18, 2);
    commitPlan(1);

    submitPlans(expectedStatus, TODAY, "?" + query, planCharges(TODAY, DEVICE, 21));

    restartHost();
    assertChargingHours(2);
  }

  @Test
  void firstPlansApplyAtOnce() throws IOException {
    ledger.openRun().finishRun();

    submitPlans(200, TODAY, NEXT_RUN, planCharges(TODAY, DEVICE, 17));

    assertChargingHours(17);
  }

  @ParameterizedTest
  @CsvSource({"10,5,18", "17,120,20", "19,5,20", "20.5,5,20"})
  void anAmendmentTakesThemOnlyIfTheyEqualTheInstructionInItsFrozenSlots(
      double hour, int leadMinutes, int expectedHour) throws IOException {
    putPlans(TODAY, -1, 20);
    commitPlan(0);
    submitPlans(200, TODAY, NEXT_RUN, planCharges(TODAY, DEVICE, 18));
    setHour(hour);
    assertChargingHours(20);

    ledger.openRun(Duration.ofMinutes(leadMinutes)).countPlan(0).finishRun();

    assertChargingHours(expectedHour);
    assertThat(getSource(TODAY)).isEqualTo("selection");
  }

  @Test
  void anAmendmentTakesTheCandidateWhoseLoadIsYetToRun() throws IOException {
    putPlans(TODAY, -1, 21);
    commitPlan(0);
    submitPlans(200, TODAY, NEXT_RUN, planCharges(TODAY, DEVICE, 10, 19));
    setHour(13);

    assertThat(ledger.openRun().getCandidates().eligibleIndexes()).containsExactly(1);
    assertChargingHours(19);
  }

  @Test
  void plansOfEqualPowerThatSwapTwoLoadsAreSkipped() throws IOException {
    submitPlans(
        200,
        TODAY,
        "",
        planCharge(TODAY, 0, DEVICE, 2).addLoad("P_deferrable1", 18, 19, CAR_WATTS));
    commitPlan(0);
    JsonNode expected = getInstruction(TODAY).get("payload");
    submitPlans(
        200,
        TODAY,
        NEXT_RUN,
        planCharge(TODAY, 0, DEVICE, 18).addLoad("P_deferrable1", 2, 3, CAR_WATTS));
    setHour(10);

    commitPlan(0);

    assertThat(getInstruction(TODAY).get("payload")).isEqualTo(expected);
  }

  @Test
  void skippedPlansDoNotReplaceTheResultWhenTheNextDateBecomesFinal() throws IOException {
    submitPlans(200, TODAY, "", planCharges(TODAY, "unnamed", 26));
    commitPlan(0);
    submitPlans(200, TOMORROW, "", planTomorrow().addPower(2, 3, CAR_WATTS));
    JsonNode receipt = submitPlans(200, TODAY, NEXT_RUN, planCharges(TODAY, "unnamed", 19));
    assertThat(receipt.at("/ineligible/0/reason").asText()).contains("slot 104");

    commitPlan(0);
    commitNextPlan(0);

    assertPowerHours(26);
    assertThat(getSource(TODAY)).isEqualTo("selection");
  }

  @Test
  void aLostAmendmentKeepsThePlansThatItHasTaken() throws IOException {
    putPlans(TODAY, -1, 18);
    commitPlan(0);
    submitPlans(200, TODAY, NEXT_RUN, planCharges(TODAY, DEVICE, 2));
    commitPlan(0);
    setHour(10);

    ledger.loseLatestRun();

    assertChargingHours(2);
  }

  @Test
  void anOptOutAppliesToBothVersions() throws IOException {
    putPlans(TODAY, -1, 18, 2);
    commitPlan(1);
    submitPlans(200, TODAY, NEXT_RUN, planCharges(TODAY, DEVICE, 20, 22));

    setOptOut(TODAY, true);
    assertChargingHours(18);
    restartHost();
    setOptOut(TODAY, false);
    assertChargingHours(2);
    setOptOut(TODAY, true);
    commitPlan(0);
    assertChargingHours(20);
    setOptOut(TODAY, false);
    commitPlan(1);
    assertChargingHours(22);
  }

  @Test
  void bothVersionsGetTheCarryOver() throws IOException {
    putPlans(TODAY, -1, 18, 26);
    putPlans(TOMORROW, -1, 19);
    nextLedger.openRun();
    submitPlans(200, TOMORROW, NEXT_RUN, planCharges(TOMORROW, DEVICE, 20));

    setOptOut(TODAY, true);
    putPlans(TODAY, -1, 26);

    nextLedger.countPlan(0).finishRun();
    assertChargingHours(26, 43);
    assertThat(getSource(TOMORROW)).isEqualTo("selection");
    commitNextPlan(0);
    assertChargingHours(26, 44);
  }

  @ParameterizedTest
  @ValueSource(ints = {-13, -5})
  void aReservationByAWrongClockAppliesToTheNextRun(int wrongHour) throws IOException {
    putPlans(TODAY, -1, 18, 2);
    commitPlan(1);
    host.hasQuorum = false;
    setHour(wrongHour);
    submitPlans(200, TODAY, NEXT_RUN, planCharges(TODAY, DEVICE, 21));
    host.hasQuorum = true;
    setHour(-8);
    api.checkTime();
    assertChargingHours(2);

    setHour(-7);
    ledger.openRun();

    assertChargingHours(21);
  }
}
