package org.treeplan.node.hostapi;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.treeplan.node.devices.Dispatch;
import org.treeplan.node.mqtt.TestPublications;

/** A boiler that follows MQTT is planned for 10:00 to 12:00, and may run until 22:00. */
class MissedRunsTest extends HomeRoutesFixture {
  @BeforeEach
  void describeBoiler() throws IOException {
    setHour(-2);
    sendRequest(
        "PUT",
        "devices/boiler",
        """
        {"type": "shiftable", "power_watts": 2000, "duration": "PT2H", "from": "10:00", "until": "22:00"}\
        """);
    commitPlan(0);
    setHour(9);
    api.checkTime();
  }

  @ParameterizedTest
  @CsvSource({"true, 9, 13, 120", "false, 9, 13, 120", "true, 9, 11, 120", "true, 10, 13, 0"})
  void onlyARunWhoseStartWasNotPublishedIsMadeUp(
      boolean isHostDown, int startHour, int endHour, int expectedMinutes) throws IOException {
    TestPublications publications = startPublisher();
    setHour(startHour);
    publications.publishStates(now, true);

    setHour(endHour);
    if (isHostDown) {
      restartHost();
      api.checkTime();
      startPublisher();
    } else {
      publications.publishStates(now, true);
    }

    assertThat(countPlannedMinutes()).isBetween((long) expectedMinutes, expectedMinutes + 1L);
  }

  @Test
  void aRunIsMadeUpOnce() throws IOException {
    startPublisher();
    setHour(13);
    TestPublications publications = startPublisher();
    Dispatch run = api.getDeviceControl().getDevice(AGENT, "boiler").plannedDispatches().get(0);
    setTime(run.start());
    publications.publishStates(now, true);
    setTime(run.end().plusSeconds(600));

    startPublisher();

    assertThat(countPlannedMinutes()).isZero();
  }

  @Test
  void aDeviceAtAChargerDoesNotDependOnMqtt() throws IOException {
    api.getDeviceControl().getChargers().putCharger(AGENT, "boiler", 0, false, false, List.of());
    startPublisher();
    setHour(13);

    startPublisher();

    assertThat(countPlannedMinutes()).isZero();
  }

  /** A full disk accepts no new file. The hard link retains only writes to the existing one. */
  @Test
  void aRunThatIsPublishedWithAFullDiskIsNotRepeated() throws IOException {
    TestPublications publications = startPublisher();
    Path file = directory.resolve("mqtt-published-until");
    Path link = Files.createLink(directory.resolve("link"), file);
    setHour(10);
    publications.publishStates(now.minusSeconds(60), true);
    Files.move(link, file, StandardCopyOption.REPLACE_EXISTING);
    setHour(13);

    startPublisher();

    assertThat(countPlannedMinutes()).isZero();
  }

  @Test
  void aRunIsNotRepeatedAfterAKillBetweenItsPublicationAndTheWrite() throws IOException {
    TestPublications publications = startPublisher();
    setHour(10);
    publications.publishWithoutStoring(now.minusSeconds(60));
    setHour(13);

    startPublisher();

    assertThat(countPlannedMinutes()).isZero();
  }

  @Test
  void aRunThatIsPublishedBetweenTwoUnreportedGapsIsNotRepeated() throws IOException {
    TestPublications publications = startPublisher();
    setHour(10);
    publications.publishWithoutStoring(now.minusSeconds(60));
    setHour(13);

    publications.publishStates(now, true);

    assertThat(countPlannedMinutes()).isZero();
  }

  @Test
  void anUnreportedGapOutlastsARestart() throws IOException {
    startPublisher();
    setHour(13);
    host.hasQuorum = false;
    startPublisher();
    host.hasQuorum = true;

    startPublisher();

    assertThat(countPlannedMinutes()).isBetween(120L, 121L);
  }

  @ParameterizedTest
  @CsvSource({"9, 120", "10, 0"})
  void aBootWithAStaleClockMakesUpOnlyAnUnpublishedRun(int lastHour, int expectedMinutes)
      throws IOException {
    TestPublications publications = startPublisher();
    setHour(lastHour);
    publications.publishStates(now, true);
    var rebooted = new TestPublications(AGENT, api.getDeviceControl(), directory);
    rebooted.publishStates(TODAY.getStart().plus(Duration.ofHours(9)), true);
    setHour(13);

    rebooted.publishStates(now, false);

    assertThat(countPlannedMinutes()).isBetween((long) expectedMinutes, expectedMinutes + 1L);
  }

  @Test
  void aChargeWithoutASessionIsMadeUp() throws IOException {
    sendRequest(
        "PUT",
        "devices/car",
        """
        {"type": "ev", "max_power_watts": 7400,
         "sessions": [{"weekdays": [6], "from": "18:00", "until": "07:00", "energy_kwh": 7.4}]}\
        """);
    startPublisher();
    setHour(10);
    sendRequest("POST", "devices/car/events", "{\"type\": \"charge_now\"}");
    setHour(13);

    startPublisher();

    List<Dispatch> runs = api.getDeviceControl().getDevice(AGENT, "car").plannedDispatches();
    assertThat(Dispatch.sumWattMinutes(runs, now, now.plusSeconds(7200))).isEqualTo(7400 * 60);
  }

  @ParameterizedTest
  @CsvSource({"19, 120", "27, 0"})
  void anExtraRunIsMadeUpOnlyWithinTheWindow(int returnHour, int expectedMinutes)
      throws IOException {
    setHour(16);
    startPublisher();
    sendRequest("POST", "devices/boiler/events", "{\"type\": \"charge_now\"}");
    setHour(returnHour);
    api.checkTime();

    startPublisher();

    List<Dispatch> runs = api.getDeviceControl().getDevice(AGENT, "boiler").plannedDispatches();
    assertThat(Dispatch.sumWattMinutes(runs, now, now.plusSeconds(3 * 3600)))
        .isEqualTo(2000L * expectedMinutes);
  }

  private TestPublications startPublisher() throws IOException {
    var publications = new TestPublications(AGENT, api.getDeviceControl(), directory);
    publications.publishStates(now, true);
    return publications;
  }

  /** Counts today's, from now on. */
  private long countPlannedMinutes() {
    return api.getDeviceControl().getDevice(AGENT, "boiler").plannedDispatches().stream()
        .filter(run -> run.start().isBefore(TOMORROW.getStart()))
        .mapToLong(
            run ->
                Duration.between(run.start().isBefore(now) ? now : run.start(), run.end())
                    .toMinutes())
        .sum();
  }
}
