package org.treeplan.node.hostapi;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.treeplan.node.plans.PlanVersion;

/** Generated plans are derived data: they replace no request, and are generated again if lost. */
class GeneratedPlansTest extends HomeRoutesFixture {
  @BeforeEach
  void describeCar() throws IOException {
    putCar(8);
  }

  @Test
  void damagedSubmittedPlansKeepTheirInstructionAndAreReported() throws IOException {
    submitPlans(200, TODAY, "", planCharge(TODAY, 0, PlanBuilder.DEVICE, 13));

    damageTodaysPlans();

    assertThat(listChargingHours()).containsExactly(13);
    assertThat(store.getDamagedFiles()).isNotEmpty();
  }

  @Test
  void damagedGeneratedPlansAreGeneratedAgain() throws IOException {
    damageTodaysPlans();

    assertThat(getVersion().isGenerated()).isTrue();
    assertThat(listChargingHours()).containsExactly(18, 19);
    assertThat(store.getDamagedFiles()).isEmpty();
  }

  @Test
  void theBackupRepairsTheRequestOfDamagedPlans() throws IOException {
    submitPlans(200, TODAY, "", planCharge(TODAY, 0, PlanBuilder.DEVICE, 13));
    commitPlan(0);
    sendRequest("DELETE", "plans/" + TODAY.date(), "");
    storeBackups();

    damageTodaysPlans();
    readBackups();

    assertThat(getVersion().isOptedOut()).isTrue();
    assertThat(listChargingHours()).containsExactly(13);
    assertThat(store.getDamagedFiles()).isNotEmpty();
  }

  @Test
  void aRevisionKeepsTheOptOutOfWithdrawnPlans() throws IOException {
    sendRequest("DELETE", "plans/" + TODAY.date(), "");

    putCar(12);

    assertThat(listChargingHours()).containsExactly(18, 19, 20);
    assertThat(getVersion().isOptedOut()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRevisionOnAnOldDiskKeepsTheOptOutOfTheBackup(boolean isOptedOut) throws IOException {
    commitPlan(0);
    setOptOut(TODAY, !isOptedOut);
    Path oldDisk = copyDisk();
    setHour(-9);
    setOptOut(TODAY, isOptedOut);
    storeBackups();
    setHour(-8);
    replaceDisk(oldDisk);

    putCar(12);
    readBackups();
    api.checkTime();

    assertThat(getVersion().isOptedOut()).isEqualTo(isOptedOut);
    assertThat(listChargingHours()).containsExactly(18, 19, 20);
  }

  @Test
  void generatedPlansInTheBackupDoNotReplaceEarlierSubmittedOnes() throws IOException {
    commitPlan(0);
    submitPlans(200, TODAY, "", planCharge(TODAY, 0, PlanBuilder.DEVICE, 13));
    Path firstDisk = copyDisk();
    setHour(-9);
    loseDisk();
    readBackups();
    setOptOut(TODAY, false);
    putCar(12);
    storeBackups();

    replaceDisk(firstDisk);
    readBackups();
    api.checkTime();

    assertThat(listChargingHours()).containsExactly(13);
  }

  private void putCar(int energyKwh) throws IOException {
    sendRequest(
        "PUT",
        "devices/car",
        """
        {"type": "ev", "max_power_watts": 4000, "min_power_watts": 1400,
         "sessions": [{"from": "18:00", "until": "23:00", "energy_kwh": %s}]}"""
            .formatted(energyKwh));
  }

  private PlanVersion getVersion() {
    return store.findCurrent(AGENT.number(), TODAY.date().toString()).orElseThrow();
  }

  private List<Integer> listChargingHours() throws IOException {
    return fetchSlots(TODAY)
        .valueStream()
        .filter(slot -> slot.at("/setpoints/" + PlanBuilder.DEVICE).asInt() > 0)
        .map(slot -> (int) getHour(slot, "start"))
        .distinct()
        .toList();
  }

  private void damageTodaysPlans() throws IOException {
    try (Stream<Path> files = Files.list(directory.resolve("plans/" + TODAY.date()))) {
      for (Path file : files.toList()) {
        Files.write(file, new byte[9]);
      }
    }
    restartHost();
    api.checkTime();
  }
}
