package org.treeplan.node.hostapi;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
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

  @Test
  @ExpectedToFail(
      value = "the delivered energy is in backups that expire after a day",
      withExceptions = AssertionError.class)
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

  private double getRemainingKwh() throws IOException {
    return sendRequest("GET", "devices/car", "").at("/session/remaining_kwh").asDouble(-1);
  }
}
