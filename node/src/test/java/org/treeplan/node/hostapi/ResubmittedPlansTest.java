package org.treeplan.node.hostapi;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.node.hostapi.PlanBuilder.BASE_WATTS;
import static org.treeplan.node.hostapi.PlanBuilder.DEVICE;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Plans and opt-outs that a home sends again after a lost disk. */
class ResubmittedPlansTest extends HomeRoutesFixture {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anOfflineOptOutOfTheNextDateKeepsTheNight(boolean readsNextDateFirst) throws IOException {
    finalizeBothDates(20);
    resubmitOffline(20);
    setOptOut(TOMORROW, true);

    (readsNextDateFirst ? nextLedger : ledger).restoreBackup();
    (readsNextDateFirst ? ledger : nextLedger).restoreBackup();

    assertChargingHours(26, 43);
  }

  @Test
  void offlinePlansKeepTheNightIfTheEarlierBackupArrivesFirst() throws IOException {
    finalizeBothDates(20);
    resubmitOffline(20);

    ledger.restoreBackup();
    nextLedger.restoreBackup();
    restartHost();

    assertChargingHours(26, 43);
    assertThat(getSource(TOMORROW)).isEqualTo("selection");
  }

  @Test
  void offlinePlansKeepTheNightIfTheHostReconnectsAfterMidnight() throws IOException {
    finalizeBothDates(4);
    resubmitOffline(4);
    setHour(25);

    readBackups();

    assertThat(fetchNightWatts()).isEqualTo(CAR_WATTS);
  }

  @Test
  void offlinePlansKeepTheNightOfACountedOptOut() throws IOException {
    setOptOut(TOMORROW, true);
    finalizeBothDates(20);
    resubmitOffline(20);

    readBackups();

    assertChargingHours(26, 43);
  }

  /** The next date's own power at 02:00 is that of another device. */
  @Test
  void offlinePlansThatIncludeTheDefaultPlanGetTheNightLoad() throws IOException {
    putPlans(TODAY, -1, 20, 26);
    putPlans(TOMORROW, 2, 19, 14);
    commitPlan(1);
    setHour(10);
    storeBackups();
    loseDisk();
    putPlans(TODAY, -1, 20, 26);
    assertThat(submitRefused(TOMORROW, "", planTomorrow()))
        .contains("night=served", "night=backup");
    putPlans(TOMORROW, "?night=served", 2, 19, 14);

    readBackups();

    assertThat(fetchNightWatts()).isEqualTo(2 * CAR_WATTS);
  }

  /** The next date's own power at 02:00 is that of another device. */
  @Test
  void aRepeatedOfflineOptOutLosesNoLoad() throws IOException {
    putPlans(TODAY, -1, 20, 26);
    commitPlan(1);
    setOptOut(TODAY, true);
    putPlans(TOMORROW, 2, 19, 14);
    commitNextPlan(0);
    storeBackups();
    setHour(16);
    loseDisk();
    putPlans(TODAY, -1, 20, 26);
    setOptOut(TODAY, true);

    readBackups();

    assertPowerHours(20, 26, 43);
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 14})
  void aLoadThatIsAddedToEveryCandidateIsARevision(int addedHour) throws IOException {
    putPlans(TODAY, -1, 18, 2);
    commitPlan(1);
    restoreOnNewDisk();

    submitPlans(
        200,
        TODAY,
        "",
        planCharge(TODAY, 0, DEVICE, 18, addedHour),
        planCharge(TODAY, 0, DEVICE, 2, addedHour));

    assertChargingHours(2, addedHour);
  }

  @Test
  void aRevisedLoadThatRanBeforeAnAmendmentIsNotRepeated() throws IOException {
    putPlans(TODAY, -1, 17, 21);
    commitPlan(1);
    setHour(6);
    putPlans(TODAY, -1, 8, 19);
    setHour(12);
    commitPlan(0);
    setHour(14);
    restoreOnNewDisk();
    assertChargingHours(8);

    putPlans(TODAY, -1, 8, 19);

    assertChargingHours(8);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anOptOutAppliesToCountedPlansThatAreResubmittedForTheNextRun(boolean deletesPlans)
      throws IOException {
    putPlans(TODAY, -1, 18, 21);
    commitPlan(1);
    restoreOnNewDisk();
    submitPlans(200, TODAY, "?next_run=true", planCharges(TODAY, DEVICE, 18, 21));
    setHour(1);

    sendRequest(
        deletesPlans ? "DELETE" : "PUT", (deletesPlans ? "plans/" : "opt-out/") + TODAY.date(), "");

    assertChargingHours(18);
    setOptOut(TODAY, false);
    assertChargingHours(21);
  }

  @Test
  void theCountedPlanCannotReplaceARevisionWhoseLoadHasRun() throws IOException {
    putPlans(TODAY, -1, 18, 21);
    commitPlan(0);
    restoreOnNewDisk();
    putPlans(TODAY, -1, 2);
    setHour(10);

    submitRefused(TODAY, "", planCharge(TODAY, 0, DEVICE, 18));

    assertChargingHours(2);
  }

  @Test
  void theSamePlansRestoreASelectionWithACarriedChange() throws IOException {
    putPlans(TODAY, -1, 18, 26);
    putPlans(TOMORROW, -1, 18, 21);
    commitPlan(1);
    commitNextPlan(1);
    restoreOnNewDisk();

    putPlans(TODAY, -1, 18, 26);
    putPlans(TOMORROW, -1, 18, 21);

    assertChargingHours(26, 45);
    assertThat(getSource(TOMORROW)).isEqualTo("selection");
  }

  @Test
  void plansThatPrecededANightChargeAreRestoredWithIt() throws IOException {
    submitPlans(200, TOMORROW, "", planTomorrow());
    putPlans(TODAY, -1, 26);
    commitNextPlan(0);
    restoreOnNewDisk();

    putPlans(TODAY, -1, 26);
    submitPlans(200, TOMORROW, "", planTomorrow());

    assertChargingHours(26);
    assertThat(getSource(TOMORROW)).isEqualTo("selection");
  }

  @Test
  void aChargeThatHasMovedWithTheBatteryIsRestored() throws IOException {
    PlanBuilder[] plans = {
      planCharge(TODAY, 0, DEVICE, 26).addBattery(26, 27, CAR_WATTS),
      planCharge(TODAY, 0, DEVICE, 29).addBattery(29, 30, CAR_WATTS)
    };
    PlanBuilder next = planTomorrow().addPower(2, 3, CAR_WATTS).addBattery(2, 3, 0);
    submitPlans(200, TODAY, "", plans);
    submitPlans(200, TOMORROW, "", next);
    commitPlan(1);
    commitNextPlan(0);
    restoreOnNewDisk();

    submitPlans(200, TODAY, "", plans);
    submitPlans(200, TOMORROW, "", next);

    assertChargingHours(29);
    assertThat(getSource(TOMORROW)).isEqualTo("selection");
  }

  @Test
  void anOptOutBeforeTheSamePlansKeepsOneNightCharge() throws IOException {
    finalizeBothDates(28);
    restoreOnNewDisk();
    setOptOut(TODAY, true);

    putPlans(TODAY, -1, 28, 26);
    putPlans(TOMORROW, 2, 19, 14);

    assertChargingHours(28, 43);
  }

  @Test
  void anIntactDiskAcceptsTheNextDateOffline() throws IOException {
    api.checkTime();
    putPlans(TODAY, -1, 20, 26);
    replaceDisk(copyDisk());

    putPlans(TOMORROW, -1, 19, 14);

    assertChargingHours(20, 43);
  }

  private void finalizeBothDates(int defaultHour) throws IOException {
    putPlans(TODAY, -1, defaultHour, 26);
    commitPlan(1);
    setHour(13);
    putPlans(TOMORROW, 2, 19, 14);
    commitNextPlan(0);
    setHour(16);
  }

  private void resubmitOffline(int defaultHour) throws IOException {
    storeBackups();
    loseDisk();
    putPlans(TODAY, -1, defaultHour, 26);
    putPlans(TOMORROW, "?night=backup", 2, 19, 14);
  }

  private void restoreOnNewDisk() throws IOException {
    storeBackups();
    loseDisk();
    readBackups();
  }

  /** Returns the next date's power at 02:00 above the base load. */
  private int fetchNightWatts() throws IOException {
    return fetchSlots(TOMORROW).at("/8/watts").asInt() - BASE_WATTS;
  }
}
