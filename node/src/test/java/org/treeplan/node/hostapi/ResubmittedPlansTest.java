package org.treeplan.node.hostapi;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.treeplan.core.calendar.DeliveryDay;
import org.treeplan.protocol.host.KnownRound;

/** Plans and opt-outs that are sent again after a lost disk, for two days that share a night. */
class ResubmittedPlansTest extends TwoDayFixture {
  @ParameterizedTest
  @CsvSource({"false,false", "false,true", "true,false", "true,true"})
  void offlinePlansKeepTheNightInAnyOrder(boolean submitsNextDayFirst, boolean learnsNextDayFirst)
      throws IOException {
    finalizeBothDays(20, 26);
    disconnectNewDisk();
    for (boolean isNextDay : List.of(submitsNextDayFirst, !submitsNextDayFirst)) {
      if (isNextDay) {
        putPlans(TOMORROW, 2, 19, 14);
      } else {
        putPlans(TODAY, -1, 20, 26);
      }
    }

    readBackups(learnsNextDayFirst);

    assertSingleNightCharge();
    assertThat(getInstruction(TOMORROW).get("source").asText()).isEqualTo("selection");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anOfflineOptOutOfTheNextDayKeepsTheNight(boolean learnsNextDayFirst) throws IOException {
    finalizeBothDays(20, 26);
    disconnectNewDisk();
    putPlans(TODAY, -1, 20, 26);
    putPlans(TOMORROW, 2, 19, 14);
    sendRequest("PUT", "opt-out/" + TOMORROW.date(), "");

    readBackups(learnsNextDayFirst);

    assertSingleNightCharge();
  }

  @Test
  void offlinePlansKeepTheNightIfTheHostReconnectsAfterMidnight() throws IOException {
    finalizeBothDays(4, 26);
    disconnectNewDisk();
    putPlans(TODAY, -1, 4, 26);
    putPlans(TOMORROW, 2, 19, 14);
    setHour(25);

    readBackups(false);

    assertThat(fetchSlots(TOMORROW).get(8).get("watts").asInt()).isEqualTo(CAR_WATTS);
  }

  @Test
  void offlinePlansKeepTheNightOfACountedOptOut() throws IOException {
    sendRequest("PUT", "opt-out/" + TOMORROW.date(), "");
    finalizeBothDays(20, 26);
    disconnectNewDisk();
    putPlans(TODAY, -1, 20, 26);
    putPlans(TOMORROW, 2, 19, 14);

    readBackups(false);

    assertSingleNightCharge();
  }

  @Test
  @ExpectedToFail(
      value = "no round names the plans, so they are taken to include the default plan",
      withExceptions = AssertionError.class)
  void offlinePlansKeepTheNightOfADayWithoutARun() throws IOException {
    putPlans(TODAY, -1, 20, 26);
    commitPlan(1);
    putPlans(TOMORROW, 2, 19, 14);

    submitOfflineWithoutNextRun();

    assertSingleNightCharge();
  }

  /**
   * The new disk and the ledger are as in {@link #offlinePlansKeepTheNightOfADayWithoutARun}, but
   * the next day's power at 02:00 is that of another device.
   */
  @Test
  void offlinePlansThatIncludeTheDefaultPlanGetTheNightLoad() throws IOException {
    putPlans(TODAY, -1, 20, 26);
    putPlans(TOMORROW, 2, 19, 14);
    commitPlan(1);
    assertThat(fetchSlots(TOMORROW).get(8).get("watts").asInt()).isEqualTo(2 * CAR_WATTS);

    submitOfflineWithoutNextRun();

    assertThat(fetchSlots(TOMORROW).get(8).get("watts").asInt()).isEqualTo(2 * CAR_WATTS);
  }

  @Test
  void anOptOutKeepsTheSetpointOfTheNightAfterALoadOfThePreviousDay() throws IOException {
    putPlans(TODAY, -1, 26);
    commitPlan(0);
    putPlans(TOMORROW, 2, 28, 26);
    finalizeNextDay(1);
    var lastDay = new DeliveryDay(TOMORROW.date().plusDays(1), ZONE, 900);
    setHour(40);
    loseDisk();
    readBackups(false);
    storeRound(new TestRounds(AGENT, lastDay).openRun(now, false).createRound(now, List.of()));
    putPlans(TODAY, -1, 26);

    sendRequest("PUT", "opt-out/" + TOMORROW.date(), "");
    putPlans(TOMORROW, 2, 28, 26);

    assertThat(fetchSlots(lastDay).get(8).at("/setpoints/P_deferrable0").asInt())
        .isEqualTo(CAR_WATTS);
  }

  @Test
  @ExpectedToFail(
      value = "only the lost disk knew whether the next day's plans include the selection",
      withExceptions = AssertionError.class)
  void anOfflineOptOutRepeatsNoLoadOfAFinalNight() throws IOException {
    finalizeBothDays(20, 26);

    optOutAtDisconnectedNewDisk();

    assertChargingHours(List.of("/watts"), 26, 43);
  }

  /**
   * The new disk and the ledger are as in {@link #anOfflineOptOutRepeatsNoLoadOfAFinalNight}, but
   * the next day's power at 02:00 is that of another device.
   */
  @Test
  void aRepeatedOfflineOptOutLosesNoLoad() throws IOException {
    putPlans(TODAY, -1, 20, 26);
    commitPlan(1);
    sendRequest("PUT", "opt-out/" + TODAY.date(), "");
    putPlans(TOMORROW, 2, 19, 14);
    finalizeNextDay(0);
    setHour(16);
    assertChargingHours(List.of("/watts"), 20, 26, 43);

    optOutAtDisconnectedNewDisk();

    assertChargingHours(List.of("/watts"), 20, 26, 43);
  }

  private void submitOfflineWithoutNextRun() throws IOException {
    setHour(10);
    disconnectNewDisk();
    putPlans(TODAY, -1, 20, 26);
    putPlans(TOMORROW, 2, 19, 14);
    readBackup(ledger);
  }

  private void optOutAtDisconnectedNewDisk() throws IOException {
    disconnectNewDisk();
    putPlans(TODAY, -1, 20, 26);
    sendRequest("PUT", "opt-out/" + TODAY.date(), "");
    readBackups(false);
  }

  private void assertSingleNightCharge() throws IOException {
    assertChargingHours(26, 43);
    assertThat(fetchSlots(TOMORROW).get(8).get("watts").asInt()).isEqualTo(CAR_WATTS);
  }

  private void finalizeBothDays(int defaultHour, int selectedHour) throws IOException {
    putPlans(TODAY, -1, defaultHour, selectedHour);
    commitPlan(1);
    setHour(13);
    putPlans(TOMORROW, selectedHour - 24, 19, 14);
    finalizeNextDay(0);
    setHour(16);
  }

  private void disconnectNewDisk() throws IOException {
    host.hasQuorum = false;
    loseDisk();
  }

  private void readBackups(boolean startsWithNextDay) {
    readBackup(startsWithNextDay ? nextLedger : ledger);
    readBackup(startsWithNextDay ? ledger : nextLedger);
  }

  private void readBackup(TestRounds source) {
    host.hasQuorum = true;
    var backup =
        new KnownRound.RestoredPlan(source.restorePlan(store).backup(), Optional.empty(), 0);
    storeRound(source.createRound(now, List.of(backup)));
  }
}
