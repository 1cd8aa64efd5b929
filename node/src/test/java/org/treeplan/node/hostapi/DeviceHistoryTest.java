package org.treeplan.node.hostapi;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.treeplan.core.calendar.DeliveryDay;
import org.treeplan.core.calendar.StandardProfile;
import org.treeplan.node.http.Json;

/**
 * Seeded histories of a home with described devices, some with a clock change. They mix runs,
 * amendments, restores, opt-outs, restarts, wrong clocks, lost and old disks, the car's events, and
 * added and deleted devices. After each step, no elapsed setpoint has changed, the power is the
 * profile plus the setpoints, and each device gets what it needs, at a power that it can take.
 * Minutes count from the first midnight.
 */
class DeviceHistoryTest extends HomeRoutesFixture {
  private static final int DAY_COUNT = 3;
  private static final List<String> FIRST_DATES = List.of("2027-03-27", "2027-10-30", "2027-02-02");
  private static final int MAX_CAR_WATTS = 7400;
  private static final int MIN_CAR_WATTS = 1400;
  private static final int PUMP_WATTS = 1000;

  /**
   * The car needs the energy in this period, and must be off from its end until the next starts.
   *
   * @param replacedEnd windows that open from then on are only postponed by this need
   * @param isImmediate whether all of the energy is due at once
   */
  private record Need(int start, int end, long wattMinutes, int replacedEnd, boolean isImmediate) {
    Need(int start, int end, long wattMinutes) {
      this(start, end, wattMinutes, end, false);
    }
  }

  private final List<String> history = new ArrayList<>();
  private final List<DeliveryDay> days = new ArrayList<>();
  private final List<Need> needs = new ArrayList<>();

  /** What a need could still get when an event created it. */
  private final Map<Need, Long> minWattMinutes = new HashMap<>();

  private final int[] runCounts = new int[DAY_COUNT + 2];
  private SplittableRandom random;
  private int[][] setpoints = new int[3][0];
  private Optional<Path> oldDisk = Optional.empty();

  /** The need that the car has left, if its latest event is {@code unplugged}. */
  private Optional<Need> interrupted = Optional.empty();

  private int resumableEnd;
  private boolean isAway;
  private int carFromHour;
  private int minute;

  static IntStream listSeeds() {
    int firstSeed = Integer.getInteger("treeplan.firstHistory", 0);
    return IntStream.range(firstSeed, firstSeed + Integer.getInteger("treeplan.historyCount", 3));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void everyDeviceGetsWhatItNeeds(int seed) throws IOException {
    random = new SplittableRandom(seed);
    LocalDate first = LocalDate.parse(FIRST_DATES.get(seed % FIRST_DATES.size()));
    first
        .datesUntil(first.plusDays(DAY_COUNT + 4))
        .forEach(date -> days.add(new DeliveryDay(date, ZONE, 900)));
    carFromHour = seed % 2 == 0 ? 18 : 1;
    if (carFromHour > 7) {
      needs.add(new Need(0, getMinute(0, 7), 20 * 60_000));
    }
    streamRegularNeeds().forEach(needs::add);
    setMinute(-1);
    describeDevices();
    // The night of the day before has a backup too.
    getLedger(first.minusDays(1)).openRun().countPlan(0).finishRun();
    setMinute(0);
    api.checkTime();
    checkInvariants();
    while (minute < getMinute(DAY_COUNT, 0)) {
      api.checkTime();
      applyEvent();
      storeBackups();
      checkInvariants();
    }
  }

  @Test
  void aCopyFromBeforeAFastClockIsNotTakenForTheLaterDisk() throws IOException {
    everyDeviceGetsWhatItNeeds(30_018);
  }

  @Test
  void anOldDiskKeepsTheElapsedSetpointsAfterARestore() throws IOException {
    everyDeviceGetsWhatItNeeds(41_009);
  }

  private void describeDevices() throws IOException {
    Map<String, Object> session =
        Map.of("from", "%02d:00".formatted(carFromHour), "until", "07:00", "energy_kwh", 20);
    putDevice(
        "car",
        Map.of(
            "type",
            "ev",
            "max_power_watts",
            MAX_CAR_WATTS,
            "min_power_watts",
            MIN_CAR_WATTS,
            "sessions",
            List.of(session)));
    putDevice(
        "boiler",
        Map.of(
            "type",
            "shiftable",
            "power_watts",
            2000,
            "duration",
            "PT90M",
            "from",
            "20:00",
            "until",
            "09:00"));
    putDevice(
        "pump",
        Map.of(
            "type",
            "heat_pump",
            "power_watts",
            PUMP_WATTS,
            "max_power_watts",
            1800,
            "max_pause",
            "PT2H"));
  }

  private void putDevice(String name, Map<String, Object> description) throws IOException {
    sendRequest("PUT", "devices/" + name, Json.format(description));
  }

  private void applyEvent() throws IOException {
    int day = getToday() + random.nextInt(2);
    TestRounds runs = getLedger(days.get(day).date());
    switch (random.nextInt(18)) {
      case 0, 1, 2 -> completeRun(day, runs);
      case 3 -> {
        boolean isOptedOut = random.nextInt(3) == 0;
        recordEvent("opt-out of day " + day + ": " + isOptedOut);
        setOptOut(days.get(day), isOptedOut);
      }
      case 4 -> {
        if (runCounts[day] > 0) {
          recordEvent("restore before the last run of day " + day);
          runCounts[day]--;
          runs.loseLatestRun();
        }
      }
      case 5 -> restartWithClockError();
      case 9, 10 -> replaceDisk();
      case 6, 7, 8 -> sendCarEvent();
      case 11 -> changeAnotherDevice();
      default -> {
        // A running host plans each new day in its first slot.
        setMinute(Math.min(minute + random.nextInt(1, 400), getMinute(getToday() + 1, 0)));
        api.checkTime();
      }
    }
  }

  private void completeRun(int day, TestRounds runs) {
    if (minute + 60 < getMinute(day + 1, 0)) {
      int[] eligible = runs.openRun(Duration.ofMinutes(5)).getCandidates().eligibleIndexes();
      int index = eligible[random.nextInt(eligible.length)];
      recordEvent("run of day %s counts plan %s of %s".formatted(day, index, eligible.length));
      runCounts[day]++;
      runs.setTotalWatts(random.longs(runs.getRequest().getSlotCount(), 0, 1_000_000).toArray());
      runs.countPlan(index).finishRun();
      assertThat(
              api.getInstructions()
                  .findInstruction(AGENT, days.get(day).date())
                  .orElseThrow()
                  .source())
          .as("%s", history)
          .isEqualTo("selection");
    }
  }

  private void restartWithClockError() throws IOException {
    localClockError = Duration.ofMinutes(random.nextInt(-24 * 60, 30 * 60));
    recordEvent("offline restart with a clock error of " + localClockError);
    host.hasQuorum = false;
    host.hasLedgerTime = false;
    restartHost();
    api.checkTime();
    host.hasLedgerTime = true;
    localClockError = Duration.ZERO;
    api.checkTime();
    readBackups();
    api.checkTime();
  }

  /** Only a result has a backup. A process plans its devices before it has read that. */
  private void replaceDisk() throws IOException {
    Path copy = copyDisk();
    if (Arrays.stream(runCounts, 0, getToday() + 1).allMatch(count -> count > 0)) {
      Optional<Path> disk = oldDisk.filter(unused -> random.nextBoolean());
      recordEvent(disk.isPresent() ? "old disk" : "lost disk");
      if (disk.isPresent()) {
        replaceDisk(disk.get());
      } else {
        loseDisk();
      }
      api.checkTime();
      readBackups();
      api.checkTime();
    }
    oldDisk = Optional.of(copy);
  }

  /** Revises all plans. Its energy is below the tolerance of {@link #checkPower}. */
  private void changeAnotherDevice() throws IOException {
    boolean isDeleted = fetchStatus("DELETE", "devices/washer", "") == 200;
    recordEvent(isDeleted ? "the washer is deleted" : "a washer is added");
    if (!isDeleted) {
      putDevice(
          "washer",
          Map.of(
              "type",
              "shiftable",
              "power_watts",
              1,
              "duration",
              "PT1M",
              "from",
              "06:00",
              "until",
              "05:00"));
    }
  }

  private void sendCarEvent() throws IOException {
    int start = minute + 1;
    int kwh = random.nextInt(1, 40);
    int immediateEnd = start + (kwh * 60_000 + MAX_CAR_WATTS - 1) / MAX_CAR_WATTS;
    int departure = immediateEnd + random.nextInt(random.nextInt(4) == 0 ? 30 * 60 : 600);
    int eventKind = random.nextInt(7);
    boolean isStillAway =
        isAway && interrupted.filter(need -> need.end > start && resumableEnd > start).isEmpty();
    if (eventKind == 1 || eventKind == 5) {
      Optional<Need> resumed = interrupted.filter(need -> need.end > start && resumableEnd > start);
      if (eventKind == 5 && resumed.isEmpty()) {
        return;
      }
      resumed.ifPresent(this::resumeNeed);
    }
    Optional<Need> current =
        needs.stream().filter(need -> need.start <= start && start < need.end).findFirst();
    long lacking =
        current
            .map(need -> isStillAway ? need.wattMinutes : computeLackingWattMinutes(need))
            .orElse(0L);
    int end = current.map(Need::end).orElse(start);
    int replacedEnd = current.map(Need::replacedEnd).orElse(start + 1);
    switch (eventKind) {
      case 0, 6 -> {
        Optional<Need> left = isAway ? interrupted : current.filter(need -> need.wattMinutes > 0);
        // A car that has been away since an earlier window has taken nothing of this one.
        boolean leavesLaterWindow = isStillAway && lacking > 0;
        if (leavesLaterWindow) {
          left = Optional.of(new Need(start, end, lacking));
        }
        if ((!isAway || leavesLaterWindow) && left.isPresent()) {
          int lastStart = Math.min(end, replacedEnd);
          resumableEnd =
              streamRegularNeeds()
                  .filter(regular -> regular.start > start && regular.start < lastStart)
                  .mapToInt(regular -> start + 30)
                  .min()
                  .orElse(Integer.MAX_VALUE);
        }
        boolean wasAway = isAway;
        postEvent(Map.of("type", "unplugged"));
        // A repetition changes nothing while the car can resume its session.
        if (isStillAway || !wasAway) {
          replaceNeeds(new Need(start, start + 1, 0));
        }
        interrupted = left;
        isAway = true;
      }
      case 1 -> {
        postEvent(Map.of("type", "charge_now", "energy_kwh", kwh));
        boolean hasRest =
            end > immediateEnd && lacking > (long) MAX_CAR_WATTS * (immediateEnd - start);
        replaceNeeds(
            new Need(
                start,
                Math.max(end, immediateEnd),
                hasRest ? lacking : kwh * 60_000L,
                replacedEnd,
                !hasRest));
        checkInvariants();
        assertThat(Arrays.copyOfRange(setpoints[0], start, immediateEnd))
            .as("%s", history)
            .containsOnly(MAX_CAR_WATTS);
      }
      case 2 -> {
        if (current.isPresent()) {
          postEvent(Map.of("type", "finished"));
          replaceNeeds(new Need(start, end, 0, replacedEnd, false));
        }
      }
      case 5 -> postEvent(Map.of("type", "plugged_in"));
      default -> {
        postEvent(
            Map.of("type", "plugged_in", "energy_kwh", kwh, "departure", toInstant(departure)));
        replaceNeeds(new Need(start, departure, kwh * 60_000L));
        if (random.nextBoolean()) {
          checkInvariants();
          storeBackups();
          setMinute(
              Math.min(minute + random.nextInt(departure - start), getMinute(getToday() + 1, 0)));
          api.checkTime();
          int laterDeparture = departure + random.nextInt(300);
          postEvent(Map.of("type", "plugged_in", "departure", toInstant(laterDeparture)));
          replaceNeeds(new Need(start, laterDeparture, kwh * 60_000L));
        }
      }
    }
  }

  private void postEvent(Map<String, Object> event) throws IOException {
    recordEvent(event.toString());
    assertThat(fetchStatus("POST", "devices/car/events", Json.format(event)))
        .as("the status after %s", history)
        .isEqualTo(200);
    interrupted = Optional.empty();
    isAway = false;
  }

  private long computeLackingWattMinutes(Need need) {
    return need.wattMinutes - sumWatts(setpoints[0], need.start, minute + 1);
  }

  private void resumeNeed(Need need) {
    long lackingMinutes = (computeLackingWattMinutes(need) + MAX_CAR_WATTS - 1) / MAX_CAR_WATTS;
    int end = need.isImmediate ? Math.max(need.end, minute + 1 + (int) lackingMinutes) : need.end;
    replaceNeeds(new Need(need.start, end, need.wattMinutes, need.replacedEnd, need.isImmediate));
  }

  /** An event restores the regular sessions that only its predecessor has replaced. */
  private void replaceNeeds(Need added) {
    needs.removeIf(need -> need.end > added.start);
    needs.add(added);
    streamRegularNeeds()
        .filter(regular -> regular.start >= Math.min(added.end, added.replacedEnd))
        .filter(regular -> regular.end > added.end)
        .map(
            regular ->
                new Need(Math.max(regular.start, added.end), regular.end, regular.wattMinutes))
        .forEach(needs::add);
    for (Need need : needs.subList(needs.indexOf(added), needs.size())) {
      int first = Math.max(need.start, minute + 1);
      long capacity =
          sumWatts(setpoints[0], Math.min(need.start, minute + 1), minute + 1)
              + (long) MAX_CAR_WATTS * (need.end - first);
      minWattMinutes.put(need, Math.min(need.wattMinutes, capacity));
    }
  }

  private Stream<Need> streamRegularNeeds() {
    return IntStream.range(0, DAY_COUNT + 3)
        .mapToObj(
            day ->
                new Need(
                    getMinute(day, carFromHour),
                    getMinute(day + (carFromHour > 7 ? 1 : 0), 7),
                    20 * 60_000));
  }

  private void checkInvariants() {
    int today = getToday();
    int end = getMinute(today + 2, 0);
    int[][] next = new int[3][getMinute(today + 3, 0)];
    int[] watts = new int[next[0].length];
    api.getInstructions()
        .streamSlots(AGENT, days.get(0).date(), days.get(today + 1).date())
        .filter(slot -> toMinute(slot.start()) >= 0)
        .forEach(
            slot -> {
              Arrays.fill(watts, toMinute(slot.start()), toMinute(slot.end()), slot.watts());
              for (int device = 0; device < next.length; device++) {
                int value = slot.setpoints().getOrDefault("P_deferrable" + device, 0).intValue();
                Arrays.fill(next[device], toMinute(slot.start()), toMinute(slot.end()), value);
              }
            });
    for (int device = 0; device < next.length; device++) {
      int count = Math.min(minute, setpoints[device].length);
      assertThat(Arrays.mismatch(next[device], 0, count, setpoints[device], 0, count))
          .as("the first changed minute of device %s after %s", device, history)
          .isNegative();
    }
    setpoints = next;
    checkCar(end);
    for (int day = 0; day <= today + 1; day++) {
      checkPower(day, watts);
      checkBoiler(day);
      checkPump(day);
    }
  }

  private void checkCar(int end) {
    int[] car = setpoints[0];
    assertThat(
            Arrays.stream(car)
                .filter(value -> value != 0 && (value < MIN_CAR_WATTS || value > MAX_CAR_WATTS)))
        .as("the car's power after %s", history)
        .isEmpty();
    for (Need need :
        needs.stream().filter(each -> each.start < end && each.end <= end + 11 * 60).toList()) {
      assertThat(sumWatts(car, need.start, need.end))
          .as("the energy of %s after %s", need, history)
          .isBetween(
              minWattMinutes.getOrDefault(need, need.wattMinutes),
              need.wattMinutes + MAX_CAR_WATTS);
    }
    assertThat(
            IntStream.range(minute + 1, end)
                .filter(time -> car[time] != 0)
                .filter(
                    time ->
                        needs.stream().noneMatch(need -> need.start <= time && time < need.end)))
        .as("the minutes in which the car is away after %s", history)
        .isEmpty();
  }

  private void checkBoiler(int day) {
    int[] running =
        IntStream.range(getMinute(day, 9), getMinute(day + 1, 9))
            .filter(time -> setpoints[1][time] != 0)
            .toArray();
    assertThat(running).as("the boiler of day %s after %s", day, history).hasSize(90);
    assertThat(running[0]).isGreaterThanOrEqualTo(getMinute(day, 20));
    assertThat(Arrays.copyOfRange(setpoints[1], running[0], running[0] + 90)).containsOnly(2000);
  }

  private void checkPump(int day) {
    int[] pump = Arrays.copyOfRange(setpoints[2], getMinute(day, 0), getMinute(day + 1, 0));
    assertThat(sumWatts(pump, 0, pump.length))
        .as("the heat pump of day %s after %s", day, history)
        .isEqualTo((long) PUMP_WATTS * pump.length);
    assertThat(
            Arrays.stream(pump).filter(value -> value != 0 && (value < PUMP_WATTS || value > 1800)))
        .isEmpty();
    var text = new StringBuilder();
    Arrays.stream(pump).forEach(value -> text.append(value == 0 ? '0' : ' '));
    assertThat(text.toString().strip().split(" +"))
        .as("the pauses of day %s after %s", day, history)
        .hasSizeLessThanOrEqualTo(2)
        .allMatch(pause -> pause.length() <= 120);
  }

  private void checkPower(int day, int[] watts) {
    int[] shape = StandardProfile.createShape(days.get(day));
    for (int slot = 0; slot < shape.length; slot++) {
      int start = getMinute(day, 0) + 15 * slot;
      double loadWatts =
          Arrays.stream(setpoints).mapToLong(values -> sumWatts(values, start, start + 15)).sum()
              / 15.0;
      assertThat(watts[start] - loadWatts - shape[slot] * 8000e-6)
          .as("the error of the power at minute %s after %s", start, history)
          .isBetween(-1.5, 1.5);
    }
  }

  private static long sumWatts(int[] values, int from, int to) {
    return Arrays.stream(values, from, to).asLongStream().sum();
  }

  private int getToday() {
    return (int) days.stream().filter(day -> !day.getStart().isAfter(now)).count() - 1;
  }

  private void setMinute(int next) {
    minute = next;
    setTime(toInstant(minute).plusSeconds(1));
  }

  private void recordEvent(String event) {
    history.add("%n%s: %s".formatted(minute, event));
  }

  private int getMinute(int day, int hour) {
    return toMinute(days.get(day).date().atTime(hour, 0).atZone(ZONE).toInstant());
  }

  private Instant toInstant(int time) {
    return days.get(0).getStart().plusSeconds(60L * time);
  }

  private int toMinute(Instant time) {
    return (int) Duration.between(days.get(0).getStart(), time).toMinutes();
  }
}
