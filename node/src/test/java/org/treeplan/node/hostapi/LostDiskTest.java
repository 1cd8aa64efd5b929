package org.treeplan.node.hostapi;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.node.hostapi.PlanBuilder.DEVICE;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.treeplan.node.http.Json;

/** A host with a new or an old disk continues what the ledger's backup says that it has served. */
class LostDiskTest extends HomeRoutesFixture {
  @Test
  void anOldCopyOfARestoredDiskKeepsItsCountedPlanThroughTheNextAmendment() throws IOException {
    putPlans(TODAY, -1, 18, 22);
    commitPlan(0);
    setHour(1);
    loseDisk();
    readBackups();
    submitPlans(
        200,
        TODAY,
        "",
        planCharge(TODAY, 0, DEVICE, 19).addPower(0, 36, 10),
        planCharge(TODAY, 0, DEVICE, 26).addPower(0, 36, 10));
    Path oldDisk = copyDisk();
    setHour(12);
    commitPlan(1);
    replaceDisk(oldDisk);
    readBackups();

    setHour(17);
    ledger.openRun().finishRun();

    assertThat(getSource(TODAY)).isEqualTo("selection");
  }

  @Test
  void aBackupHasThePayload() throws IOException {
    var plan = new HashMap<>(planToday(0, 24).toSchedule());
    plan.put("payload", Map.of("charge_at", "02:00"));
    sendRequest("PUT", "plans/" + TODAY.date(), Json.format(plan));
    commitPlan(0);

    loseDisk();
    readBackups();

    assertThat(getInstruction(TODAY).at("/payload/charge_at").asText()).isEqualTo("02:00");
  }

  @Test
  void anOptOutOnAnOldDiskDoesNotBringBackItsPlans() throws IOException {
    putPlans(TODAY, -1, 18);
    commitPlan(0);
    Path oldDisk = copyDisk();
    putPlans(TODAY, -1, 2);
    setHour(10);
    storeBackups();

    replaceDisk(oldDisk);
    setOptOut(TODAY, true);
    readBackups();

    assertChargingHours(2);
  }

  @Test
  void theBackupHasTheInstructionAndItsSetpoints() throws IOException {
    putPlans(TODAY, -1, 8, 21);
    commitPlan(1);
    setHour(12);

    restoreOnNewDisk();

    assertChargingHours(21);
    assertThat(getInstruction(TODAY).toString())
        .contains("\"source\":\"selection\"", "\"plan_index\":1", "\"id\":null");
    assertThat(fetchStatus("GET", "plans/" + TODAY.date(), "")).isEqualTo(404);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anUncountedRequestOutlastsTheDisk(boolean isOptOut) throws IOException {
    putPlans(TODAY, -1, 8, 21);
    commitPlan(1);
    if (isOptOut) {
      setOptOut(TODAY, true);
    } else {
      putPlans(TODAY, -1, 8);
    }
    setHour(12);

    restoreOnNewDisk();

    assertChargingHours(8);
    assertThat(getSource(TODAY)).isNotEqualTo("selection");
    assertThat(putPlans(TODAY, -1, 8, 21).get("opted_out").asBoolean()).isEqualTo(isOptOut);
    assertChargingHours(8);
  }

  @ParameterizedTest
  @ValueSource(strings = {DEVICE, "unnamed"})
  void theStoredPlansOfARevisionAreAcceptedAgain(String name) throws IOException {
    submitPlans(200, TODAY, "", planCharges(TODAY, name, 20, 12));
    commitPlan(0);
    setHour(10);
    submitPlans(200, TODAY, "", planCharge(TODAY, 10, name, 21), planCharge(TODAY, 10, name, 12));
    setHour(19);
    String route = "plans/" + TODAY.date();
    JsonNode stored = sendRequest("GET", route, "");
    JsonNode expected = getInstruction(TODAY).get("values");

    restoreOnNewDisk();
    sendRequest("PUT", route, stored.toString());

    assertThat(getInstruction(TODAY).get("values")).isEqualTo(expected);
  }

  @Test
  void aNewDiskAcceptsOnlyWholePlansUntilItHasReadTheBackup() throws IOException {
    putPlans(TODAY, -1, 18, 2);
    commitPlan(1);
    setHour(10);
    loseDisk();

    assertThat(submitRefused(TODAY, "", planCharge(TODAY, 10, DEVICE))).contains("from midnight");
    readBackups();
    submitPlans(200, TODAY, "", planCharge(TODAY, 10, DEVICE));

    assertChargingHours(2);
  }

  @ParameterizedTest
  @CsvSource({"false,false", "false,true", "true,false", "true,true"})
  void theSamePlansRepeatNoLoadInAnyOrder(boolean isOffline, boolean optsOut) throws IOException {
    putPlans(TODAY, -1, 18, 2);
    commitPlan(1);
    setHour(10);
    loseDisk();
    if (!isOffline) {
      readBackups();
    }

    setOptOut(TODAY, optsOut);
    putPlans(TODAY, -1, 18, 2);
    readBackups();

    assertChargingHours(2);
    assertThat(getSource(TODAY)).isEqualTo("selection");
  }

  @Test
  void aRestartKeepsTheSlotsThatANewDiskHasServed() throws IOException {
    putPlans(TODAY, -1, 18, 21);
    commitPlan(1);
    setHour(13);
    loseDisk();
    putPlans(TODAY, -1, 18, 21);
    setHour(20);

    restartHost();
    readBackups();

    assertChargingHours(18);
  }

  @Test
  void theBackupReplacesNothingThatARollingOptimizerHasServedOffline() throws IOException {
    putPlans(TODAY, -1, 21);
    commitPlan(0);
    setHour(10);
    loseDisk();
    putPlans(TODAY, -1, 12);
    setHour(14);
    submitPlans(200, TODAY, "", planCharge(TODAY, 14, DEVICE));

    readBackups();

    assertChargingHours(12);
  }

  @Test
  void aRevisionCannotRepeatALoadOfTheBackup() throws IOException {
    putPlans(TODAY, -1, 18, 2);
    commitPlan(1);
    setHour(10);
    restoreOnNewDisk();

    submitRefused(TODAY, "", planCharges(TODAY, DEVICE, 18));
    submitPlans(
        200, TODAY, "", planCharge(TODAY, 0, DEVICE, 18, 14), planCharge(TODAY, 0, DEVICE, 2, 14));

    assertChargingHours(2, 14);
  }

  @Test
  void plansForTheNextRunLeaveTheBackupInForce() throws IOException {
    putPlans(TODAY, -1, 18, 2);
    commitPlan(1);
    restoreOnNewDisk();

    submitPlans(200, TODAY, "?next_run=true", planCharges(TODAY, DEVICE, 17));

    restartHost();
    assertChargingHours(2);
    commitPlan(0);
    assertChargingHours(17);
  }

  @Test
  void anOldDiskLearnsOfALaterRequestFromItsNumber() throws IOException {
    putPlans(TODAY, -1, 18, 21);
    commitPlan(1);
    Path copy = copyDisk();
    setHour(6);
    putPlans(TODAY, -1, 8);
    storeBackups();
    setHour(12);

    replaceDisk(copy);
    readBackups();

    assertChargingHours(8);
    assertThat(fetchStatus("GET", "plans/" + TODAY.date(), "")).isEqualTo(409);
    setOptOut(TODAY, true);
    assertChargingHours(8);
  }

  @Test
  void anOldDiskFollowsALaterAmendmentAndTheEndOfItsOptOut() throws IOException {
    putPlans(TODAY, -1, 21, 10);
    setOptOut(TODAY, true);
    commitPlan(0);
    Path copy = copyDisk();
    setHour(8);
    setOptOut(TODAY, false);
    commitPlan(1);
    setHour(13);

    replaceDisk(copy);
    readBackups();

    assertChargingHours(10);
    assertThat(sendRequest("GET", "plans/" + TODAY.date(), "").get("plans")).hasSize(2);
  }

  @Test
  void aRequestToAnOldDiskOverridesTheBackup() throws IOException {
    putPlans(TODAY, -1, 21);
    Path copy = copyDisk();
    setHour(-9);
    putPlans(TODAY, -1, 18, 2);
    commitPlan(1);
    replaceDisk(copy);
    setHour(-8);

    putPlans(TODAY, -1, 21);
    restartHost();
    readBackups();

    assertChargingHours(21);
  }

  @Test
  void anIntactDiskKeepsARequestThatItHasNotBackedUp() throws IOException {
    putPlans(TODAY, -1, 18, 21);
    commitPlan(1);
    putPlans(TODAY, -1, 8);
    setHour(12);

    restartHost();
    readBackups();

    assertChargingHours(8);
  }

  @ParameterizedTest
  @CsvSource({
    "true,true,true", "true,true,false", "true,false,true", "true,false,false",
    "false,true,true", "false,true,false", "false,false,true", "false,false,false"
  })
  void theSamePlansKeepTheNightInAnyOrder(
      boolean isOffline, boolean hasNextResult, boolean submitsNextDayFirst) throws IOException {
    putPlans(TODAY, -1, 20, 26);
    commitPlan(1);
    setHour(13);
    putPlans(TOMORROW, 2, 19, 14);
    if (hasNextResult) {
      commitNextPlan(0);
    }
    setHour(16);
    loseDisk();
    if (!isOffline) {
      readBackups();
    }

    for (boolean isNextDay : List.of(submitsNextDayFirst, !submitsNextDayFirst)) {
      if (isNextDay) {
        putPlans(TOMORROW, isOffline && !submitsNextDayFirst ? "?night=backup" : "", 2, 19, 14);
      } else {
        putPlans(TODAY, -1, 20, 26);
      }
    }
    readBackups();

    assertChargingHours(26, 43);
    assertThat(getSource(TOMORROW)).isEqualTo(hasNextResult ? "selection" : "default");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theSamePlansKeepACarriedChange(boolean isOffline) throws IOException {
    putPlans(TODAY, -1, 18, 26);
    putPlans(TOMORROW, -1, 18, 21);
    commitPlan(1);
    commitNextPlan(1);
    setHour(-5);
    loseDisk();
    if (!isOffline) {
      readBackups();
    }

    putPlans(TODAY, -1, 18, 26);
    putPlans(TOMORROW, "?night=served", -1, 18, 21);
    readBackups();

    assertChargingHours(26, 45);
    assertThat(getSource(TOMORROW)).isEqualTo("selection");
  }

  @ParameterizedTest
  @CsvSource({"P_deferrable0,false", "P_deferrable0,true", "unnamed,false", "unnamed,true"})
  void theSamePlansRestoreACountedCarryOverWithoutABackup(String name, boolean submitsNextDayFirst)
      throws IOException {
    submitPlans(200, TODAY, "", planCharges(TODAY, name, 18, 26));
    putPlans(TOMORROW, -1, 18, 21);
    commitPlan(1);
    nextLedger.openRun().countPlan(1);
    setHour(-5);
    loseDisk();
    ledger.restoreBackup();
    nextLedger.storeRound(true);

    if (submitsNextDayFirst) {
      putPlans(TOMORROW, -1, 18, 21);
    }
    submitPlans(200, TODAY, "", planCharges(TODAY, name, 18, 26));
    putPlans(TOMORROW, -1, 18, 21);

    assertPowerHours(26, 45);
    assertThat(getSource(TOMORROW)).isEqualTo("selection");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theSameRequestsKeepAReplacedRunOff(boolean isOffline) throws IOException {
    PlanBuilder moved = planCharge(TOMORROW, 0, DEVICE, 14);
    putPlans(TODAY, -1, 26);
    commitPlan(0);
    submitPlans(200, TOMORROW, "?overlap=replace", moved);
    commitNextPlan(0);
    storeBackups();
    setHour(16);
    loseDisk();
    if (!isOffline) {
      readBackups();
    }

    submitPlans(200, TOMORROW, "?overlap=replace", moved);
    putPlans(TODAY, -1, 26);
    readBackups();

    assertChargingHours(38);
  }

  @Test
  void anOfflineOptOutMovesTheLoadOutOfTheNextDatesBackup() throws IOException {
    finalizeBothDays();
    loseDisk();

    putPlans(TODAY, -1, 20, 26);
    setOptOut(TODAY, true);
    readBackups();

    assertChargingHours(20, 43);
  }

  @Test
  void aShorterRevisionRemovesTheNightLoadOfABackup() throws IOException {
    finalizeBothDays();
    restoreOnNewDisk();

    submitPlans(
        200, TODAY, "?overlap=replace", planToday(16, 24).addLoad(DEVICE, 18, 19, CAR_WATTS));

    assertChargingHours(18, 43);
  }

  @Test
  void anOptOutKeepsCountedPlansThatWereSubmittedAgain() throws IOException {
    putPlans(TODAY, -1, 18, 2);
    ledger.openRun().countPlan(1);
    loseDisk();
    ledger.storeRound(true);
    host.hasQuorum = true;
    putPlans(TODAY, -1, 18, 2);

    putPlans(TODAY, -1, 19);

    assertThat(store.getVersions(0, TODAY.date().toString())).hasSize(2);
  }

  private void finalizeBothDays() throws IOException {
    putPlans(TODAY, -1, 20, 26);
    commitPlan(1);
    setHour(13);
    putPlans(TOMORROW, 2, 19, 14);
    commitNextPlan(0);
    setHour(16);
  }

  private void restoreOnNewDisk() throws IOException {
    storeBackups();
    loseDisk();
    readBackups();
  }
}
