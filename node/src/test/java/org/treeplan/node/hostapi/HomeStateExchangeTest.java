package org.treeplan.node.hostapi;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.node.hostapi.PlanBuilder.DEVICE;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.treeplan.core.calendar.DeliveryDay;
import org.treeplan.node.http.Json;
import org.treeplan.protocol.member.BackupContent;

/** What a backup holds without a run, without plans, and for plans that are too large. */
class HomeStateExchangeTest extends HomeRoutesFixture {
  private static final int STEP_SECONDS = 10;
  private static final int STEP_COUNT = 36 * 3600 / STEP_SECONDS;

  @Test
  void aNewDiskGetsPlansThatNoRunHasCounted() throws IOException {
    putPlans(TODAY, -1, 18, 2);
    storeBackups();

    loseDisk();
    readBackups();

    assertChargingHours(18);
  }

  @Test
  void aNewDiskGetsAnOptOutWithoutPlans() throws IOException {
    setOptOut(TODAY, true);
    storeBackups();

    loseDisk();
    readBackups();

    assertThat(isOptedOut()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anOptOutOnANewDiskOutlastsARestartAndTheBackup(boolean isOptedOut) throws IOException {
    putPlans(TODAY, -1, 18, 2);
    setOptOut(TODAY, !isOptedOut);
    commitPlan(0);
    setHour(-9);
    loseDisk();

    setOptOut(TODAY, isOptedOut);
    restartHost();
    readBackups();

    assertThat(isOptedOut()).isEqualTo(isOptedOut);
  }

  @Test
  void plansOnAnOldDiskDoNotBringBackAnOptOutThatHasEnded() throws IOException {
    setOptOut(TODAY, true);
    Path oldDisk = copyDisk();
    setHour(-9);
    setOptOut(TODAY, false);
    storeBackups();
    setHour(-8);
    replaceDisk(oldDisk);

    putPlans(TODAY, -1, 18, 2);
    readBackups();

    assertThat(isOptedOut()).isFalse();
  }

  @Test
  void aFullDiskFollowsTheSelectionOfItsBackup() throws IOException {
    putPlans(TODAY, -1, 18, 22);
    Path diskBeforeRun = copyDisk();
    commitPlan(1);
    setHour(20);
    replaceDisk(diskBeforeRun);
    store.loadDate(TODAY.date().toString(), Runnable::run).join();
    for (int sequence = 2; sequence < 9; sequence++) {
      Files.createDirectories(
          directory.resolve("plans/%s/%012d-0.segment/full".formatted(TODAY.date(), sequence)));
    }

    readBackups();

    assertChargingHours(22);
    assertThat(getSource(TODAY)).isEqualTo("selection");
  }

  @ParameterizedTest
  @ValueSource(doubles = {-9, 12.1, 26.1})
  void powerInShortStepsIsBackedUpAsSlotMeans(double hour) throws IOException {
    String plans = createNoisyPlans(TODAY, 27, false);
    sendRequest("PUT", "plans/" + TODAY.date(), plans);
    sendRequest("PUT", "plans/" + TOMORROW.date(), createNoisyPlans(TOMORROW, 20, false));
    commitPlan(0);
    setHour(hour);
    storeBackups();
    List<Object> expected = readInstructions();

    loseDisk();
    readBackups();

    assertThat(List.of(ledger, nextLedger))
        .allMatch(
            each -> each.getHomeState().content().length < BackupContent.MAX_HOME_STATE_BYTES);
    assertThat(readInstructions()).isEqualTo(expected);
    assertThat(fetchHealth()).doesNotContain("too large");
    sendRequest("PUT", "plans/" + TODAY.date(), plans);
    assertThat(readInstructions()).last().isEqualTo(expected.get(2));
  }

  @Test
  void setpointsThatDoNotFitDegradeTheHealthAndLeaveTheOptOutBackedUp() throws IOException {
    sendRequest("PUT", "plans/" + TODAY.date(), createNoisyPlans(TODAY, 18, true));
    setOptOut(TODAY, true);
    storeBackups();
    assertThat(fetchHealth()).contains("degraded", "too large to back up");

    loseDisk();
    readBackups();

    assertThat(isOptedOut()).isTrue();
  }

  /** Returns each date's slot means, and the periods of the device. */
  private List<Object> readInstructions() throws IOException {
    return List.of(
        getInstruction(TODAY).get("values"),
        getInstruction(TOMORROW).get("values"),
        listSlots().stream()
            .filter(slot -> slot.at("/setpoints/" + DEVICE).asInt() > 0)
            .map(slot -> (int) getHour(slot, "start"))
            .distinct()
            .toList());
  }

  private static String createNoisyPlans(DeliveryDay day, int chargingHour, boolean hasBattery) {
    double[] noise = new SplittableRandom(chargingHour).doubles(STEP_COUNT, 100, 900).toArray();
    int[] car =
        IntStream.range(0, STEP_COUNT)
            .map(step -> step * STEP_SECONDS / 3600 == chargingHour ? CAR_WATTS : 0)
            .toArray();
    return Json.format(
        Map.of(
            "start",
            day.getStart(),
            "duration",
            "PT36H",
            "unit",
            "W",
            "values",
            IntStream.range(0, STEP_COUNT).mapToDouble(step -> noise[step] + car[step]).toArray(),
            "payload",
            hasBattery ? Map.of("P_batt", noise) : Map.of(DEVICE, car)));
  }

  private boolean isOptedOut() throws IOException {
    return sendRequest("GET", "opt-out/" + TODAY.date(), "").get("opted_out").asBoolean();
  }

  private String fetchHealth() {
    return server.sendRequest("GET", "/health", "none", "").body();
  }
}
