package org.treeplan.node.hostapi;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.node.hostapi.PlanBuilder.DEVICE;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.treeplan.node.devices.Dispatch;

/** Covers the plans that a host generates from its backups after a lost disk. */
class DeviceRestoreTest extends DevicesFixture {
  @ParameterizedTest
  @ValueSource(doubles = {17, 17.5})
  void aNewDiskKeepsARevisedInstruction(double lossHour) throws IOException {
    selectNight();
    setHour(17);
    putDevice("car", CAR.replace("22.2", "30"));
    List<Dispatch> revised = listDispatches(0, 0, 36);
    storeBackups();
    storeDeviceBackup();
    setHour(lossHour);

    loseDisk();
    readBackups();
    api.checkTime();

    assertThat(listDispatches(0, 0, 36)).isEqualTo(revised);
  }

  /** Release d1a85489 wrote no backup for a date without a run. */
  @Test
  void aDateWithoutARunOrABackupKeepsItsDefaultPlan() throws IOException {
    setHour(12);
    putDevice("car", CAR);
    commitNextPlan(0);
    List<Dispatch> expected = listDispatches(0, 0, 48);
    storeBackups();
    storeDeviceBackup();

    loseDisk();
    nextLedger.restoreCountedPlan();
    restoreHomeStates(List.of(nextLedger));
    host.hasQuorum = true;
    api.checkTime();

    assertThat(listDispatches(0, 0, 48)).isEqualTo(expected);
    assertThat(getInstruction(TOMORROW).get("source").asText()).isEqualTo("selection");
  }

  @Test
  void aNewDiskRepeatsNoChargeOfASessionOfSeveralDays() throws IOException {
    setHour(12);
    putDevice("car", CAR);
    postEvent("{'type':'plugged_in','energy_kwh':40,'departure':'%s'}".formatted(toInstant(108)));
    for (int hour = 24; hour <= 72; hour += 12) {
      setHour(hour);
      api.checkTime();
    }
    assertThat(getRemainingKwh()).isZero();
    storeDeviceBackup();

    loseDisk();
    // The backups of the first dates have expired.
    restoreHomeStates(List.of());
    host.hasQuorum = true;
    api.checkTime();

    assertThat(getRemainingKwh()).as("remaining_kwh after the loss").isZero();
  }

  /** The disk is replaced after the last backups of all dates have expired, and then once more. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aHostThatWasDownForDaysRepeatsNoCharge(boolean isOldDisk) throws IOException {
    setHour(11);
    putDevice("car", CAR);
    storeBackups();
    Path oldDisk = copyDisk();
    setHour(12);
    postEvent("{'type':'plugged_in','energy_kwh':60,'departure':'%s'}".formatted(toInstant(132)));
    storeBackups();

    for (int hour : new int[] {80, 82}) {
      setHour(hour);
      if (isOldDisk) {
        replaceDisk(oldDisk);
      } else {
        loseDisk();
      }
      api.checkTime();
      restoreHomeStates(List.of());
      host.hasQuorum = true;
      api.checkTime();
      storeDeviceBackup();

      assertThat(getRemainingKwh()).as("remaining_kwh in hour %s", hour).isZero();
      assertThat(api.getDeviceControl().getDevice(AGENT, "car").plannedDispatches())
          .noneMatch(run -> run.start().isBefore(toInstant(132)));
    }
  }

  @ParameterizedTest
  @ValueSource(doubles = {13, 17, 22})
  void aNewDiskKeepsTheNightOfADateWithoutAResult(double lossHour) throws IOException {
    setHour(11);
    putDevice("car", CAR.replace("22.2", "60"));
    commitNextPlan(1);
    setHour(lossHour);
    api.checkTime();
    List<Dispatch> expected = listDispatches(0, 0, 60);
    storeBackups();

    loseDisk();
    readBackups();
    api.checkTime();

    assertThat(listDispatches(0, 0, 60)).isEqualTo(expected);
    assertThat(getSource(TOMORROW)).isEqualTo("selection");
  }

  /** The followed candidate is the only one of the backup, and the third of the submission. */
  @ParameterizedTest
  @ValueSource(doubles = {3, 5.5, 7})
  void aResubmissionAfterALostDiskKeepsTheFollowedCandidate(double lossHour) throws IOException {
    submitPlans(200, TODAY, "", planCharges(TODAY, DEVICE, 18, 20, 5));
    commitPlan(2);
    setHour(2);
    ledger.openRun(Duration.ofHours(4)).countPlan(2).finishRun();
    PlanBuilder[] revision = planCharges(TODAY, DEVICE, 18, 20, 5);
    Arrays.stream(revision).forEach(plan -> plan.addPower(22, 23, 100));
    submitPlans(200, TODAY, "", revision);
    List<Dispatch> expected = listDispatches(0, 0, 24);
    assertThat(expected).containsExactly(createDispatch(5, 6, CAR_WATTS));
    setHour(lossHour);
    storeBackups();

    loseDisk();
    readBackups();
    submitPlans(200, TODAY, "", revision);

    assertThat(listDispatches(0, 0, 24)).isEqualTo(expected);
    assertThat(getInstruction(TODAY).get("plan_index").asInt()).isEqualTo(2);
  }

  private double getRemainingKwh() throws IOException {
    return sendRequest("GET", "devices/car", "").at("/session/remaining_kwh").asDouble(-1);
  }
}
