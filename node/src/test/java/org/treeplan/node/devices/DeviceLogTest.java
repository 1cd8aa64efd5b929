package org.treeplan.node.devices;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.node.devices.TestDevice.CAR;
import static org.treeplan.node.devices.TestDevice.ZONE;
import static org.treeplan.node.devices.TestDevice.toInstant;
import static org.treeplan.node.devices.TestDevice.toJson;

import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.treeplan.node.http.Json;
import org.treeplan.protocol.runtime.RefusedException;

class DeviceLogTest {
  static IntStream listSeeds() {
    return IntStream.range(0, 10);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void checkpointsBoundTheLogAndChangeNoDevice(int seed) {
    var random = new SplittableRandom(seed);
    var disk = new TestDevice();
    Optional<Device> expected = Optional.empty();
    double hour = 0;
    for (int step = 0; step < 150; step++) {
      hour += random.nextInt(seed % 2 == 0 ? 2 : 12);
      DeviceChange change = drawChange(random, hour);
      try {
        expected = Device.applyChange("car", expected, change, toInstant(hour), ZONE);
      } catch (IllegalArgumentException | RefusedException refused) {
        continue;
      }

      disk.addChange(hour, "car", change);

      assertThat(disk.log.getDevices()).isEqualTo(expected.stream().toList());
      assertThat(disk.log.getEntries()).hasSizeLessThanOrEqualTo(34);
    }
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void theUnionIsTheSameInAnyOrderAndAfterStorage(int seed) {
    var random = new SplittableRandom(seed);
    List<TestDevice> disks = List.of(new TestDevice(), new TestDevice());
    for (int hour = 0; hour < 100; hour++) {
      TestDevice disk = disks.get(random.nextInt(2));
      disk.addChange(hour, random.nextBoolean() ? "car" : "van", drawChange(random, hour));
      if (random.nextInt(20) == 0) {
        disks.get(1).log = disks.get(0).log;
      }
    }
    StoredDevices first = storeLog(disks.get(0).log);
    StoredDevices second = storeLog(disks.get(1).log);

    StoredDevices union = first.mergeWith(second, ZONE);

    assertThat(second.mergeWith(first, ZONE)).isEqualTo(union);
    assertThat(union.mergeWith(first, ZONE).mergeWith(second, ZONE)).isEqualTo(union);
    assertThat(union.toHome(ZONE).devices()).extracting(Device::number).doesNotHaveDuplicates();
  }

  @Test
  void aReportBeforeTheRestoreAppliesToTheRestoredCar() {
    DeviceLog backup = new TestDevice().describe(0, CAR).addEvent(19, "unplugged").log;
    TestDevice disk = new TestDevice().addEvent(22, "ARRIVAL");

    disk.log = disk.log.mergeWith(backup.getEntries(), 1);

    assertThat(disk.formatNeeds(22)).isEqualTo("18 by 31");
  }

  /** The sessions are those that plan store format 6 had after events at 12:00. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
                                                             |   | 18 by 31
                                                             | 6 | 12 by 31
          plugged_in 12 29 9                                 |   | 9 by 29
          skip 12 31 0                                       |   | 0
          unplugged 12 12.02 0                               |   | 18 by 31
          charge_now 12 13 6                                 |   | 6! + 18 by 31
          charge_now 12 12.5 3; plugged_in 18 31 15          |   | 3! + 15 by 31
          """)
  void format6KeepsItsSessions(String sessions, Integer creditKwh, String expectedNeeds) {
    List<String> stored =
        sessions == null
            ? List.of()
            : List.of(sessions.split("; ")).stream().map(DeviceLogTest::formatSession).toList();
    String json =
        """
        {'home':{'next_number':2,'devices':[{'name':'car','number':0,'description':%s,'described_at':'%s','event_sessions':%s,'credit':%s}],
        'forecasts':{'2027-02-02':[1,2]}},'changed_millis_by_part':{'description/car':1,'events/car':%s,'description/van':2,'forecast/2027-02-02':3}}
        """
            .formatted(
                CAR,
                toInstant(0),
                stored,
                creditKwh == null
                    ? null
                    : "{'start':'%s','watt_minutes':%s}"
                        .formatted(toInstant(18), 60_000 * creditKwh),
                toInstant(11.99).toEpochMilli());

    StoredDevices converted = StoredDevices.parse(toJson(json), ZONE);

    var disk = new TestDevice();
    disk.log = converted.toHome(ZONE).log();
    assertThat(disk.formatNeeds(12)).isEqualTo(expectedNeeds);
    assertThat(converted.nextNumber()).isEqualTo(2);
    assertThat(converted.forecasts()).containsEntry(TestDevice.DATE, List.of(1, 2));
    assertThat(converted.log()).anyMatch(entry -> entry.change() instanceof DeviceChange.Deletion);
    assertThat(converted.mergeWith(StoredDevices.parse(toJson(json), ZONE), ZONE))
        .isEqualTo(converted);
  }

  @Test
  void format6CountsWhatAnApplianceHadRunBeforeAnEvent() {
    String json =
        """
        {'home':{'next_number':1,'forecasts':{},'devices':[{'name':'boiler','number':0,'described_at':'%s','event_sessions':[%s],
        'description':{'type':'shiftable','power_watts':2000,'duration':'PT2H','from':'13:00','until':'23:00'}}]},
        'changed_millis_by_part':{'description/boiler':1,'events/boiler':%s}}
        """
            .formatted(
                toInstant(0),
                formatSession("charge_now 14.5 15 1"),
                toInstant(14.5).toEpochMilli());
    Device boiler = StoredDevices.parse(toJson(json), ZONE).toHome(ZONE).devices().get(0);
    var run = new Dispatch(toInstant(13), toInstant(15), 2000);

    var needs = new DeviceNeeds(boiler, toInstant(14.75), ZONE, (device, range) -> List.of(run));

    assertThat(needs.listNeeds(TestDevice.DATE).get(0).range().end()).isEqualTo(run.end());
  }

  private static String formatSession(String text) {
    String[] words = text.split(" ", -1);
    return "{'start':'%s','end':'%s','watt_minutes':%s,'event':'%s','follows_described_energy':false,'follows_described_end':false}"
        .formatted(
            toInstant(Double.parseDouble(words[1])),
            toInstant(Double.parseDouble(words[2])),
            60_000 * Integer.parseInt(words[3]),
            words[0]);
  }

  private static StoredDevices storeLog(DeviceLog log) {
    StoredDevices stored =
        StoredDevices.EMPTY.withHome(StoredDevices.EMPTY.toHome(ZONE).withLog(log));
    return StoredDevices.parse(toJson(Json.format(stored)), ZONE);
  }

  private static DeviceChange drawChange(SplittableRandom random, double hour) {
    int kind = random.nextInt(40);
    if (kind == 0) {
      return new DeviceChange.Deletion();
    } else if (kind < 8) {
      String json = CAR.replace("18:00", random.nextInt(14, 24) + ":00");
      return new DeviceChange.Description(0, DeviceDescription.parse(toJson(json)));
    } else if (kind < 12) {
      return new DeviceChange.Undelivered(new TimeRange(toInstant(hour - 1), toInstant(hour)));
    } else if (kind < 20) {
      return new DeviceChange.Report(List.of(ChargerReport.values()).get(random.nextInt(3)));
    }
    DeviceEvent event =
        kind < 25
            ? new DeviceEvent(
                DeviceEvent.Type.PLUGGED_IN,
                9.0,
                toInstant(hour + 30).atZone(ZONE).toOffsetDateTime())
            : DeviceEvent.of(List.of(DeviceEvent.Type.values()).get(random.nextInt(5)));
    return new DeviceChange.Event(event, 60_000L * random.nextInt(3), /* hasCharger= */ false);
  }
}
