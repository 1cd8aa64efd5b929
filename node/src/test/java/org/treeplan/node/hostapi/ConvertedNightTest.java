package org.treeplan.node.hostapi;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.treeplan.core.calendar.DeliveryDay;
import org.treeplan.node.config.ClusterConfig;
import org.treeplan.node.config.Endpoint;
import org.treeplan.node.config.HostConfig;
import org.treeplan.node.http.Json;
import org.treeplan.node.plans.PlanVersion;
import org.treeplan.node.plans.Setpoint;
import org.treeplan.node.plans.StepSeries;
import org.treeplan.node.plans.Submission;
import org.treeplan.node.plans.VersionTerms;
import org.treeplan.node.storage.DurableFiles;
import org.treeplan.node.upgrade.HostUpgrade;

/**
 * Converts data directories that commit 61810fa6 wrote in seeded histories of two dates with a
 * night charge: submissions, runs, and revisions before and after the next date's result.
 */
class ConvertedNightTest extends HomeRoutesFixture {
  private static final String FIXTURE =
      System.getProperty("treeplan.convertedNights", "src/test/fixtures-nights-5.zip");

  /** The same directories, after the conversion of commit d1a85489. */
  private static final String CONVERTED_FIXTURE = "src/test/fixtures-nights-6.zip";

  /**
   * Histories with a battery, which commit d1a85489 has converted and served. In all but the
   * "unchanged" ones, the home has then opted out and in. "reported" ones lack the data for a
   * repair.
   */
  private static final String BATTERY_FIXTURE = "src/test/fixtures-battery-nights-6.zip";

  /** {@code slots} has that release's power, car and battery in each slot of both days. */
  private record Expected(List<String> history, Instant now, List<List<Integer>> slots) {}

  static List<String> listCases() throws IOException {
    return listDirectories(FIXTURE);
  }

  static List<String> listBatteryCases() throws IOException {
    return listDirectories(BATTERY_FIXTURE);
  }

  private static List<String> listDirectories(String fixture) throws IOException {
    try (var archive = new ZipFile(fixture)) {
      return archive.stream().map(entry -> entry.getName().split("/", -1)[0]).distinct().toList();
    }
  }

  @ParameterizedTest
  @MethodSource("listCases")
  void theScheduleStaysAndTheStoredPlansCanBeSentAgain(String name) throws IOException {
    Path disk = extractCase(FIXTURE, name);
    var expected = Json.MAPPER.readValue(disk.resolve("expected.json").toFile(), Expected.class);
    setTime(expected.now());

    HostUpgrade.convertIfNeeded(createConfig(), disk, expected.now());
    replaceDisk(disk);
    host.hasQuorum = true;

    assertThat(listValues()).as("after %s", expected.history()).isEqualTo(expected.slots());
    for (DeliveryDay day : List.of(TODAY, TOMORROW)) {
      String route = "plans/" + day.date();
      sendRequest("PUT", route, sendRequest("GET", route, "").toString());
      List<List<Integer>> actual = listValues();
      // Its own request lets a waiting home choose again, unless the night is frozen.
      if (expected.history().stream().anyMatch(step -> step.startsWith("next run"))) {
        assertThat(actual)
            .as("after %s, and the same plans", expected.history())
            .isEqualTo(expected.slots());
      }
      assertThat(sumValues(actual))
          .as("the energy after %s", expected.history())
          .isEqualTo(sumValues(expected.slots()));
    }
  }

  @ParameterizedTest
  @MethodSource("listCases")
  void aWronglyConvertedNightIsRepaired(String name) throws IOException {
    Path disk = extractCase(CONVERTED_FIXTURE, name);
    var expected = Json.MAPPER.readValue(disk.resolve("expected.json").toFile(), Expected.class);
    setTime(expected.now());
    replaceDisk(disk);
    host.hasQuorum = true;
    // Like that release, these record the wrong night and carry it over.
    listValues();
    api.runMaintenance();

    for (int start = 0; start < 2; start++) {
      restartHost();
      api.checkTime();

      assertThat(listValues()).as("after %s", expected.history()).isEqualTo(expected.slots());
      assertThat(hasNightWarning()).as("the warning after %s", expected.history()).isFalse();
    }
  }

  @ParameterizedTest
  @MethodSource("listBatteryCases")
  void aConvertedNightWithABatteryIsRepairedOrReported(String name) throws IOException {
    Path disk = extractCase(BATTERY_FIXTURE, name);
    var expected = Json.MAPPER.readValue(disk.resolve("expected.json").toFile(), Expected.class);
    setTime(expected.now());
    replaceDisk(disk);
    host.hasQuorum = true;

    for (int start = 0; start < 2; start++) {
      restartHost();
      api.checkTime();

      if (name.startsWith("reported")) {
        assertThat(hasNightWarning()).as("the warning after %s", expected.history()).isTrue();
      } else if (expected.history().contains("tomorrow 200")) {
        assertPayloadHasBattery(disk, expected);
      } else {
        assertThat(listValues()).as("after %s", expected.history()).isEqualTo(expected.slots());
      }
    }
  }

  /**
   * Where tomorrow's plans name no battery, that release had its setpoint only in today's payload.
   * The schedule may now repeat it.
   */
  private void assertPayloadHasBattery(Path disk, Expected expected) throws IOException {
    int[] expectedSlots =
        Json.MAPPER.readValue(disk.resolve("battery-slots.json").toFile(), int[].class);
    JsonNode payload = getInstruction(TODAY).at("/payload/P_batt");
    assertThat(IntStream.range(96, 144).filter(slot -> payload.path(slot).asInt() != 0).toArray())
        .as("after %s", expected.history())
        .isEqualTo(expectedSlots);
    List<List<Integer>> actual = listValues();
    assertThat(omitBattery(actual)).isEqualTo(omitBattery(expected.slots()));
    for (int slot = 0; slot < actual.size(); slot++) {
      assertThat(actual.get(slot).get(2)).isIn(0, payload.path(slot).asInt());
    }
  }

  private static List<List<Integer>> omitBattery(List<List<Integer>> slots) {
    return slots.stream().map(values -> values.subList(0, 2)).toList();
  }

  @Test
  void aRevisionDuringItsDayIsRepairedWithoutItsRecord() throws IOException {
    Path disk = extractCase(CONVERTED_FIXTURE, "1");
    var expected = Json.MAPPER.readValue(disk.resolve("expected.json").toFile(), Expected.class);
    DurableFiles.deleteRecursively(disk.resolve("rounds/served"));
    setHour(13);
    replaceDisk(disk);
    host.hasQuorum = true;

    api.checkTime();

    assertThat(omitBattery(listValues())).isEqualTo(omitBattery(expected.slots()));
    assertThat(hasNightWarning()).isFalse();
  }

  /** A revision has replaced the only version with the frozen night, and an opt-out its record. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNightThatCannotBeRepairedIsReportedUntilItEndsOrIsSubmitted(boolean isSubmitted)
      throws IOException {
    Path disk = extractCase(BATTERY_FIXTURE, "reported-157");
    setHour(13);
    replaceDisk(disk);
    host.hasQuorum = true;

    api.checkTime();
    assertThat(hasNightWarning()).isTrue();

    if (isSubmitted) {
      submitPlans(200, TODAY, "", planToday(0, 36).addBattery(27, 28, -2000));
    } else {
      setHour(49);
    }
    assertThat(hasNightWarning()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {26, 30})
  void aMovedBatteryIsReported(int statedHour) throws IOException {
    convertBatteryNight(statedHour);

    assertThat(hasNightWarning()).isEqualTo(statedHour != 26);
  }

  @Test
  void aMovedBatteryIsRepaired() throws IOException {
    convertBatteryNight(30);

    assertHours(slot -> -slot.at("/setpoints/P_batt").asInt(), 26);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNightFromABackupIsReportedIfItWasConverted(boolean isConverted) throws IOException {
    reviseFrozenBatteryNight();
    if (isConverted) {
      markConverted(createBatterySetpoints(30));
    }
    storeBackups();
    loseDisk();
    api.checkTime();

    readBackups();
    api.checkTime();

    assertThat(hasNightWarning()).isEqualTo(isConverted);
    submitPlans(200, TODAY, "", createBatteryPlan().addPower(20, 21, 500));
    assertThat(hasNightWarning()).isFalse();
  }

  /** The night needs the battery, but no version or record has its setpoint any longer. */
  @Test
  @ExpectedToFail(
      value = "no stored version shows that the night had a setpoint",
      withExceptions = AssertionError.class)
  void aNightWithoutAnySetpointIsRepairedOrReported() throws IOException {
    reviseFrozenBatteryNight(List.of());
    markConverted(List.of());
    DurableFiles.deleteRecursively(directory.resolve("rounds/served"));
    restartHost();
    host.hasQuorum = true;

    api.checkTime();

    if (!hasNightWarning()) {
      assertHours(slot -> -slot.at("/setpoints/P_batt").asInt(), 26);
    }
  }

  /** The frozen night charges from hour 26, and the revision's setpoint from {@code statedHour}. */
  private void convertBatteryNight(int statedHour) throws IOException {
    reviseFrozenBatteryNight();
    markConverted(createBatterySetpoints(statedHour));
    restartHost();
    host.hasQuorum = true;
    api.checkTime();
  }

  private static PlanBuilder createBatteryPlan() {
    return planToday(0, 36).addBattery(26, 27, -CAR_WATTS);
  }

  private void reviseFrozenBatteryNight() throws IOException {
    reviseFrozenBatteryNight(createBatterySetpoints(26));
  }

  /** The version from before the freeze is stored with {@code earlierSetpoints}. */
  private void reviseFrozenBatteryNight(List<Setpoint> earlierSetpoints) throws IOException {
    PlanBuilder plan = createBatteryPlan();
    submitPlans(200, TODAY, "", plan);
    markConverted(earlierSetpoints);
    commitPlan(0);
    setHour(12);
    submitPlans(200, TOMORROW, "", planTomorrow().addPower(2, 3, CAR_WATTS));
    commitNextPlan(0);
    setHour(13);
    submitPlans(200, TODAY, "", plan.addPower(20, 21, 500));
  }

  private static List<Setpoint> createBatterySetpoints(int hour) {
    int[] watts = new int[4 * 36];
    Arrays.fill(watts, 4 * hour, 4 * hour + 4, -CAR_WATTS);
    return List.of(new Setpoint("P_batt", StepSeries.ofSlots(watts, 900)));
  }

  /** Gives today's plans the terms of a conversion, and {@code setpoints}. */
  private void markConverted(List<Setpoint> setpoints) throws IOException {
    var annotation = new Submission.Annotation(Optional.empty(), Optional.empty(), setpoints);
    PlanVersion version = store.findLatest(AGENT.number(), TODAY.date().toString()).orElseThrow();
    VersionTerms terms = version.getTerms();
    VersionTerms.Continuation old = terms.continuation();
    VersionTerms.Source stated = terms.source();
    var source =
        new VersionTerms.Source(
            stated.submittedMillis(),
            stated.digest(),
            stated.slotSeconds(),
            stated.overlap(),
            false,
            Optional.empty(),
            0,
            false,
            0);
    var converted =
        new PlanVersion(
            new Submission(version.getSubmitted().plans(), List.of(annotation)),
            terms.withSource(
                source,
                new VersionTerms.Continuation(
                    0, old.fixedSecond(), old.instruction(), old.exclusions(), old.carryOver())));
    store.updateVersions(AGENT.number(), TODAY.date().toString(), unused -> List.of(converted));
  }

  private boolean hasNightWarning() {
    return server.sendRequest("GET", "/health", "", "").body().contains("a night's setpoints");
  }

  private static List<Integer> sumValues(List<List<Integer>> slots) {
    return IntStream.range(0, slots.get(0).size())
        .mapToObj(index -> slots.stream().mapToInt(slot -> slot.get(index)).sum())
        .toList();
  }

  private List<List<Integer>> listValues() throws IOException {
    return listSlots().stream()
        .map(
            slot ->
                List.of(
                    slot.get("watts").asInt(),
                    slot.at("/setpoints/P_deferrable0").asInt(),
                    slot.at("/setpoints/P_batt").asInt()))
        .toList();
  }

  private static HostConfig createConfig() {
    Endpoint unused = Endpoint.createLoopback(1);
    var cluster =
        new ClusterConfig(List.of(new ClusterConfig.Replica(unused, unused, unused)), ZONE, 900);
    return new HostConfig(1, 0, "home", cluster, null, unused, "host-token", List.of(AGENT));
  }

  private Path extractCase(String fixture, String name) throws IOException {
    try (var archive = new ZipFile(fixture)) {
      for (ZipEntry entry : archive.stream().toList()) {
        if (entry.getName().startsWith(name + "/") && !entry.isDirectory()) {
          Path file = directory.resolve(entry.getName());
          Files.createDirectories(file.getParent());
          Files.copy(archive.getInputStream(entry), file);
        }
      }
    }
    return directory.resolve(name);
  }
}
