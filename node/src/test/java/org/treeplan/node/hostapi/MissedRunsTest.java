package org.treeplan.node.hostapi;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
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
      publications.disconnectBroker();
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
    api.getDeviceControl().getChargers().putCharger(AGENT, "boiler", 0, List.of());
    startPublisher();
    setHour(13);

    startPublisher();

    assertThat(countPlannedMinutes()).isZero();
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
