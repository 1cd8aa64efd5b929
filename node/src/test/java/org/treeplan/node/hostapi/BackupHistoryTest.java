package org.treeplan.node.hostapi;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.node.hostapi.PlanBuilder.DEVICE;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.treeplan.core.calendar.DeliveryDay;
import org.treeplan.protocol.host.KnownRound;
import org.treeplan.protocol.host.TestBackupClient;
import org.treeplan.protocol.ledger.TestBackupLedger;

/**
 * Seeded histories of a home with a described car. They mix edits, submitted plans, opt-outs and
 * runs for two dates with old, empty and damaged disks, on which further requests arrive before the
 * backups are read. The host's own uploader and reader exchange them with the ledger's catalog,
 * over a network that delays, repeats and reorders uploads. A model keeps the latest request of
 * each kind, and the home must follow it after each connection.
 */
class BackupHistoryTest extends HomeRoutesFixture {
  private static final List<DeliveryDay> DAYS = List.of(TODAY, TOMORROW);
  private static final int EVENT_COUNT = 30;

  /** The latest requests for a date. Without a {@code chargingHour}, its plans are generated. */
  private static final class DateModel {
    Optional<Integer> chargingHour = Optional.empty();
    boolean isOptedOut;
    boolean isWithdrawn;
  }

  private final List<DateModel> dates = List.of(new DateModel(), new DateModel());

  /** By name: the energy of a car, or the power of an appliance. */
  private final Map<String, Integer> devices = new TreeMap<>();

  private final List<Path> oldDisks = new ArrayList<>();
  private final List<String> history = new ArrayList<>();
  private SplittableRandom random;
  private TestBackupLedger backupLedger;
  private TestBackupClient backupClient;
  private double hour;

  static IntStream listSeeds() {
    int firstSeed = Integer.getInteger("treeplan.firstHistory", 0);
    return IntStream.range(firstSeed, firstSeed + Integer.getInteger("treeplan.historyCount", 6));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void noRequestThatHasReachedTheLedgerIsLost(int seed) throws IOException {
    random = new SplittableRandom(seed);
    hour = seed % 2 == 0 ? -6 : 1;
    setHour(hour);
    backupLedger = new TestBackupLedger(new SplittableRandom(~seed));
    connectHost();
    editCar();
    for (int event = 0; event < EVENT_COUNT; event++) {
      advanceClock();
      api.checkTime();
      backupClient.uploadBackups(listResults());
      switch (random.nextInt(10)) {
        case 0 -> {
          recordEvent("copy of the disk");
          oldDisks.add(copyDisk());
        }
        case 1 -> completeRun(random.nextInt(hour < 0 ? 1 : 2));
        case 2 -> changeAppliance();
        case 3, 4, 5 -> loseData();
        default -> sendRandomRequest();
      }
      checkRequests();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {125, 159, 167})
  void aWithdrawalOnAnOldDiskOutlastsItsEndedOptOut(int seed) throws IOException {
    noRequestThatHasReachedTheLedgerIsLost(seed);
  }

  /** Does what a new process does when it first reaches the ledger. */
  private void connectHost() {
    backupClient =
        new TestBackupClient(
            AGENT.toIdentity(),
            homePlans,
            rounds,
            backupLedger,
            () -> now.toEpochMilli(),
            () -> {
              rounds.close();
              store.runOnLoader(() -> {}, Runnable::run).join();
              rounds.getServed().syncChanges();
            });
    host.onPlans = backupClient::notifyPlans;
    nextLedger.restoreCountedPlan();
    ledger.restoreCountedPlan();
    backupClient.readBackups(listResults());
    host.hasQuorum = true;
  }

  private List<KnownRound> listResults() {
    return Stream.of(ledger, nextLedger)
        .filter(TestRounds::hasResult)
        .map(runs -> runs.createRound(true))
        .toList();
  }

  private void loseData() throws IOException {
    int kind = random.nextInt(4);
    if (kind == 0) {
      damageFile();
    } else if (kind == 1 || oldDisks.isEmpty()) {
      recordEvent("empty disk");
      loseDisk();
    } else {
      int index = random.nextInt(oldDisks.size());
      recordEvent("old disk " + index);
      replaceDisk(oldDisks.get(index));
    }
    api.checkTime();
    for (int count = random.nextInt(3); count > 0; count--) {
      advanceClock();
      sendRandomRequest();
      if (random.nextInt(3) == 0) {
        recordEvent("offline restart");
        restartHost();
        api.checkTime();
      }
    }
    recordEvent("connection");
    connectHost();
    api.checkTime();
  }

  /** Truncates the newest segment of a date, its record, or the devices. */
  private void damageFile() throws IOException {
    Path disk = copyDisk();
    String date = DAYS.get(random.nextInt(2)).date().toString();
    Path parent =
        disk.resolve(
            List.of("plans/" + date, "plans/" + date, "rounds/served/" + date, "devices")
                .get(random.nextInt(4)));
    Files.createDirectories(parent);
    try (Stream<Path> files = Files.list(parent)) {
      Optional<Path> newest =
          files.filter(file -> !file.toString().contains("opt-out")).max(Comparator.naturalOrder());
      if (newest.isPresent()) {
        recordEvent("damage of " + disk.relativize(newest.get()));
        Files.write(newest.get(), new byte[9]);
      }
    }
    replaceDisk(disk);
  }

  /** A host that lacks the plans or the car refuses, and the model then keeps its state. */
  private void sendRandomRequest() {
    int index = random.nextInt(2);
    DeliveryDay day = DAYS.get(index);
    DateModel model = dates.get(index);
    switch (random.nextInt(7)) {
      case 0, 1 -> editCar();
      case 2 -> {
        int chargingHour = random.nextInt(19, 23);
        String plans = formatPlans(planCharge(day, 0, DEVICE, chargingHour));
        if (isConfirmed("PUT", "plans/" + day.date() + "?night=served", plans, chargingHour)) {
          model.chargingHour = Optional.of(chargingHour);
          model.isWithdrawn = false;
        }
      }
      case 3 ->
          model.isWithdrawn |=
              isConfirmed("DELETE", "plans/" + day.date(), "", "") && !model.isOptedOut;
      default -> {
        boolean isOptedOut = random.nextBoolean();
        if (isConfirmed(isOptedOut ? "PUT" : "DELETE", "opt-out/" + day.date(), "", "")) {
          model.isOptedOut = isOptedOut;
          model.isWithdrawn = false;
        }
      }
    }
  }

  private void editCar() {
    int energyKwh = 4 + history.size() % 12;
    String description =
        """
        {"type": "ev", "max_power_watts": 4000, "min_power_watts": 1400,
         "sessions": [{"from": "19:00", "until": "23:45", "energy_kwh": %s}]}"""
            .formatted(energyKwh);
    if (isConfirmed("PUT", "devices/car", description, energyKwh)) {
      devices.put("car", energyKwh);
    }
  }

  private void changeAppliance() {
    String name = random.nextBoolean() ? "boiler" : "washer";
    int watts = 1000 + history.size();
    String description =
        """
        {"type": "shiftable", "power_watts": %s, "duration": "PT1H", "from": "19:00", "until": "23:00"}"""
            .formatted(watts);
    if (devices.containsKey(name) && random.nextBoolean()) {
      assertThat(isConfirmed("DELETE", "devices/" + name, "", "")).as("%s", history).isTrue();
      devices.remove(name);
    } else {
      assertThat(isConfirmed("PUT", "devices/" + name, description, watts))
          .as("%s", history)
          .isTrue();
      devices.put(name, watts);
    }
  }

  private void completeRun(int index) {
    TestRounds runs = getLedger(DAYS.get(index).date()).openRun();
    int[] eligible = runs.getCandidates().eligibleIndexes();
    int planIndex = eligible[random.nextInt(eligible.length)];
    recordEvent("a run for day %s counts plan %s".formatted(index, planIndex));
    runs.countPlan(planIndex).finishRun();
  }

  private boolean isConfirmed(String method, String route, String body, Object summary) {
    int status = fetchStatus(method, route, body);
    recordEvent("%s %s %s: %s".formatted(method, route, summary, status));
    assertThat(status).as("%s", history).isIn(200, 204, 404, 409, 503);
    return status < 300;
  }

  private void checkRequests() throws IOException {
    var described = new TreeMap<String, Integer>();
    JsonNode listed = sendRequest("GET", "devices", "");
    for (JsonNode device : listed.get("devices")) {
      JsonNode description = device.get("description");
      described.put(
          device.get("name").asText(),
          description.path("power_watts").asInt(description.at("/sessions/0/energy_kwh").asInt()));
    }
    assertThat(described).as("%s", history).isEqualTo(devices);
    assertThat(listed.findValuesAsText("setpoint")).as("%s", history).doesNotHaveDuplicates();
    for (int index = 0; index < DAYS.size(); index++) {
      checkDate(DAYS.get(index), dates.get(index));
    }
  }

  private void checkDate(DeliveryDay day, DateModel model) throws IOException {
    String context = day.date() + " after " + history;
    assertThat(sendRequest("GET", "opt-out/" + day.date(), "").get("opted_out").asBoolean())
        .as("the opt-out of %s", context)
        .isEqualTo(model.isOptedOut);
    if (day.equals(TOMORROW) && hour < 0 && model.chargingHour.isEmpty()) {
      return;
    }
    assertThat(store.findCurrent(0, day.date().toString()).orElseThrow().isOptedOut())
        .as("the withdrawal of %s", context)
        .isEqualTo(model.isOptedOut || model.isWithdrawn);
    List<JsonNode> charging =
        fetchSlots(day)
            .valueStream()
            .filter(slot -> slot.at("/setpoints/" + DEVICE).asInt() > 0)
            .toList();
    double energyKwh =
        charging.stream()
            .mapToDouble(
                slot ->
                    slot.at("/setpoints/" + DEVICE).asInt()
                        * (getHour(slot, "end") - getHour(slot, "start"))
                        / 1000)
            .sum();
    int expectedKwh = model.chargingHour.isPresent() ? CAR_WATTS / 1000 : devices.get("car");
    assertThat(energyKwh)
        .as("the energy of %s", context)
        .isBetween(expectedKwh - 0.001, expectedKwh + 0.07);
    model.chargingHour.ifPresent(
        expected ->
            assertThat(getHour(charging.get(0), "start") % 24)
                .as("the submitted charge of %s", context)
                .isEqualTo((double) expected));
  }

  private void advanceClock() {
    hour += 0.25;
    setHour(hour);
  }

  private void recordEvent(String event) {
    history.add("%n%s: %s".formatted(hour, event));
  }
}
