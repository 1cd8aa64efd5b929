package org.treeplan.node.hostapi;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.node.hostapi.PlanBuilder.DEVICE;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.treeplan.node.storage.DurableFiles;
import org.treeplan.protocol.host.KnownRounds;

/**
 * A file that cannot be read is not a missing file. A symbolic link to itself injects the error.
 */
class DiskErrorTest extends HomeRoutesFixture {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "plans/2027-02-02",
        "plans/2027-02-02/000000000001-0.segment",
        "rounds/2027-02-02",
        "rounds/served/2027-02-02"
      })
  void aFailedReadIsAnErrorAndIsNotCached(String path) throws IOException {
    putPlans(TODAY, -1, 18, 2);
    commitPlan(1);
    setHour(10);
    JsonNode expected = getInstruction(TODAY);

    injectReadError(path);
    assertThat(fetchStatus("GET", "instruction/" + TODAY.date(), "")).isEqualTo(503);
    assertThat(fetchStatus("PUT", "opt-out/" + TODAY.date(), "")).isEqualTo(507);
    repairFile(path);

    assertThat(getInstruction(TODAY)).isEqualTo(expected);
  }

  @Test
  void aRoundWaitsUntilItsFileCanBeRead() throws IOException {
    putPlans(TODAY, -1, 18, 2, 21);
    commitPlan(1);
    ledger.openRun().countPlan(2);
    injectReadError("rounds/2027-02-02");
    ledger.storeRound(true);
    assertThat(fetchHealth()).contains("degraded");
    repairFile("rounds/2027-02-02");
    rounds.retryWrites();
    rounds.close();
    restartHost();

    assertThat(rounds.getRounds("2027-02-02").rounds()).hasSize(2);
    assertChargingHours(21);
  }

  @Test
  void aRoundThatCannotBeStoredSurvivesAnOfflineRestart() throws IOException {
    putPlans(TODAY, -1, 18, 22);
    commitPlanWithoutRoundFiles(1);

    restartHost();

    assertChargingHours(22);
  }

  @ParameterizedTest
  @CsvSource({"21, 3", "6, 19"})
  void anInstructionThatCannotBeRecordedSurvivesARestartDuringItsDay(int defaultHour, int movedHour)
      throws IOException {
    putPlans(TODAY, -1, defaultHour, movedHour);
    commitPlanWithoutRoundFiles(1);

    setHour(10);
    restartHost();
    assertChargingHours(movedHour);

    restartHost();
    assertChargingHours(movedHour);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aReservedInstructionDoesNotHideALaterOne(boolean hasRecovered) throws IOException {
    putPlans(TODAY, -1, 21, 3, 6);
    commitPlanWithoutRoundFiles(1);

    if (hasRecovered) {
      restartHost();
      commitPlan(2);
    } else {
      commitPlanWithoutRoundFiles(2);
    }
    setHour(10);
    restartHost();

    assertChargingHours(6);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aReservedRoundDoesNotHideALaterOne(boolean hasRecovered) throws IOException {
    putPlans(TODAY, -1, 18, 22, 20);
    commitPlanWithoutRoundFiles(1);
    restartHost();
    assertChargingHours(22);

    if (hasRecovered) {
      commitPlan(2);
    } else {
      commitPlanWithoutRoundFiles(2);
    }
    restartHost();

    assertChargingHours(20);
  }

  @Test
  void aTornWriteOfTheReserveLeavesThePreviousRound() throws IOException {
    putPlans(TODAY, -1, 18, 22, 20);
    commitPlanWithoutRoundFiles(1);
    Path file = directory.resolve("rounds.reserve");
    byte[] earlier = Files.readAllBytes(file);
    runWithoutRoundFiles(
        () -> {
          rounds.updateRounds(TODAY.date().toString(), known -> KnownRounds.NONE);
          rounds.close();
        });
    byte[] torn = Files.readAllBytes(file);
    torn[Arrays.mismatch(earlier, torn)] ^= 1;
    Files.write(file, torn);

    restartHost();

    assertChargingHours(22);
  }

  private void commitPlanWithoutRoundFiles(int planIndex) throws IOException {
    runWithoutRoundFiles(() -> commitPlan(planIndex));
  }

  /** Runs {@code action} while no file can be created in the directory of the rounds. */
  private void runWithoutRoundFiles(Runnable action) throws IOException {
    api.reserveSpace();
    rounds.close();
    Path stored = Files.createDirectories(directory.resolve("rounds"));
    Path moved = Files.move(stored, directory.resolve("moved"));
    Files.createFile(stored);
    action.run();
    Files.delete(stored);
    Files.move(moved, stored);
  }

  @Test
  void aSubmissionFailsIfItsOptOutCannotBeRead() throws IOException {
    sendRequest("PUT", "opt-out/" + TODAY.date(), "");
    injectReadError("plans/2027-02-02/0.opt-out-1");

    submitPlans(507, TODAY, "", planCharges(TODAY, DEVICE, 18, 2));
  }

  @Test
  void aRefusedRequestThatLeftItsFileNeverWins() throws IOException {
    Path plans = directory.resolve("plans/2027-02-02");
    putPlans(TODAY, -1, 18, 2);
    commitPlan(1);
    byte[] takesPart = Files.readAllBytes(plans.resolve("000000000001-0.segment"));
    sendRequest("PUT", "opt-out/" + TODAY.date(), "");
    Path refused = plans.resolve("000000000003-0.segment");
    Files.createDirectories(refused.resolve("occupied"));
    assertThat(fetchStatus("DELETE", "opt-out/" + TODAY.date(), "")).isEqualTo(507);
    // This is the state after a failed sync of the directory.
    DurableFiles.deleteRecursively(refused);
    Files.write(refused, takesPart);

    sendRequest("PUT", "opt-out/" + TODAY.date(), "");
    restartHost();

    assertChargingHours(18);
  }

  @Test
  void aCarryOverThatCannotBeStoredIsNoSelection() throws IOException {
    putPlans(TODAY, -1, 18, 26);
    putPlans(TOMORROW, -1, 18, 21);
    Files.createDirectories(directory.resolve("plans/2027-02-03/000000000002-0.segment/occupied"));
    ledger.openRun().countPlan(1).storeRound(true);
    nextLedger.openRun().countPlan(1).storeRound(true);

    assertChargingHours(26, 45);
    assertThat(getInstruction(TOMORROW).toString())
        .contains("\"source\":\"nearest\"", "\"has_newer_plans\":true");
  }

  @Test
  void aDamagedPlanFileIsReportedAtTheStartAndKeepsTheOptOut() throws IOException {
    sendRequest("PUT", "opt-out/" + TODAY.date(), "");
    putPlans(TODAY, -1, 18, 2);
    Files.write(directory.resolve("plans/2027-02-02/000000000001-0.segment"), new byte[9]);

    restartHost();
    // The loader runs its tasks in order.
    store.scanDateAsync("2027-01-01", () -> {}, Runnable::run).join();

    assertThat(fetchHealth()).contains("degraded");
    putPlans(TODAY, -1, 18, 2);
    assertThat(store.hasPersistentOptOut(0, "2027-02-02")).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {-5, 10, 20})
  void aDamagedOptOutStaysInForce(int hour) throws IOException {
    putPlans(TODAY, -1, 18, 21);
    commitPlan(1);
    sendRequest("PUT", "opt-out/" + TODAY.date(), "");
    setHour(hour);
    assertChargingHours(18);

    damageSecondSegment();

    assertChargingHours(18);
    setHour(20);
    assertChargingHours(18);
    sendRequest("DELETE", "opt-out/" + TODAY.date(), "");
    assertChargingHours(18);
  }

  @Test
  void anOptOutKeepsItsPlansIfTheCountedVersionIsDamaged() throws IOException {
    putPlans(TODAY, -1, 18, 2);
    commitPlan(1);
    setOptOut(TODAY, true);

    Files.write(directory.resolve("plans/2027-02-02/000000000001-0.segment"), new byte[9]);
    restartHost();

    assertThat(getInstruction(TODAY).get("default").asBoolean()).isTrue();
    setOptOut(TODAY, false);
    assertChargingHours(2);
  }

  @Test
  void aDamagedRevisionKeepsItsInstructionUntilNewPlansArrive() throws IOException {
    putPlans(TODAY, -1, 18, 4);
    commitPlan(1);
    setHour(1);
    putPlans(TODAY, -1, 15);
    setHour(10);

    damageSecondSegment();

    assertChargingHours(15);
    sendRequest("GET", "days/" + TODAY.date(), "");
    putPlans(TODAY, -1, 16);
    assertChargingHours(16);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aRequestThatWaitsForAStalledSyncRepeatsNoLoad(boolean isOptOut) throws IOException {
    putPlans(TODAY, -1, 18, 10);
    commitPlan(1);
    setHour(9);
    store.setElapsedSlotCounter(
        date -> {
          if (Files.exists(directory.resolve("plans/2027-02-02/000000000002-0.segment"))) {
            setHour(11);
          }
          return HomeSchedule.toSecond(TODAY, now) / 900;
        });

    int status =
        isOptOut
            ? fetchStatus("PUT", "opt-out/" + TODAY.date(), "")
            : fetchStatus(
                "PUT", "plans/" + TODAY.date(), formatPlans(planCharge(TODAY, 9, DEVICE, 18)));

    assertChargingHours(10);
    assertThat(status).isEqualTo(isOptOut ? 200 : 409);
    restartHost();
    assertChargingHours(10);
  }

  @Test
  void theListOfDaysOmitsAnUnreadableOne() throws IOException {
    putPlans(TODAY, -1, 18);
    putPlans(TOMORROW, -1, 18);

    injectReadError("plans/2027-02-03/000000000001-0.segment");

    assertThat(sendRequest("GET", "days", "").findValuesAsText("date"))
        .containsExactly("2027-02-02");
    assertThat(fetchHealth()).contains("degraded");
  }

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aDamagedOptOutIsServedAfterManyAmendments() throws IOException {
    putPlans(TODAY, -1, 18, 21);
    setHour(1);
    for (int count = 0; count < 40; count++) {
      commitPlan(0);
    }
    sendRequest("PUT", "opt-out/" + TODAY.date(), "");

    damageSecondSegment();

    assertChargingHours(18);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void theRecordOutlastsTheOnlyPlanFile(boolean hasSelection) throws IOException {
    putPlans(TODAY, -1, 21);
    if (hasSelection) {
      commitPlan(0);
    }
    setHour(12);
    assertChargingHours(21);

    Files.write(directory.resolve("plans/2027-02-02/000000000001-0.segment"), new byte[9]);
    restartHost();

    assertChargingHours(21);
    sendRequest("GET", "days/" + TODAY.date(), "");
  }

  private void damageSecondSegment() throws IOException {
    Files.write(directory.resolve("plans/2027-02-02/000000000002-0.segment"), new byte[9]);
    restartHost();
  }

  private String fetchHealth() {
    return server.sendRequest("GET", "/health", "none", "").body();
  }

  private void injectReadError(String path) throws IOException {
    Path file = directory.resolve(path);
    Files.move(file, directory.resolve("intact"));
    Files.createSymbolicLink(file, file);
    restartHost();
  }

  private void repairFile(String path) throws IOException {
    Files.delete(directory.resolve(path));
    Files.move(directory.resolve("intact"), directory.resolve(path));
  }
}
