package org.treeplan.node.hostapi;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.treeplan.core.calendar.DeliveryDay;
import org.treeplan.node.http.Json;

/**
 * Seeded histories of edits, runs, opt-outs and lost disks during the sessions of a car and a
 * boiler. The car's charger reports each arrival and departure without a figure, and the car takes
 * only what it is told while it is there. Each night it must get its described energy once, and the
 * boiler must run once, without an interruption. A night lasts from noon to noon, and minutes count
 * from the first midnight.
 */
class DeviceEditHistoryTest extends HomeRoutesFixture {
  private static final int NIGHT_COUNT = 2;
  private static final int MAX_CAR_WATTS = 7400;
  private static final List<String> FIRST_DATES = List.of("2027-03-27", "2027-10-30", "2027-02-02");

  private final List<String> history = new ArrayList<>();
  private final BitSet daysWithResult = new BitSet();
  private Optional<Path> oldDisk = Optional.empty();
  private SplittableRandom random;
  private LocalDate firstDate;
  private int[][] setpoints = new int[2][0];
  private int minute;
  private int night;

  private int carWatts = MAX_CAR_WATTS;
  private int carKwh = 20;
  private int carFromHour = 18;
  private int carUntilHour = 7;
  private boolean isPlugged;

  /** What the car has taken for this night before the next minute. */
  private long takenWattMinutes;

  /** Whether the window of this night has closed, which no edit undoes. */
  private boolean isNightOver;

  static IntStream listSeeds() {
    int firstSeed = Integer.getInteger("treeplan.firstHistory", 0);
    return IntStream.range(firstSeed, firstSeed + Integer.getInteger("treeplan.historyCount", 3));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void eachNightGetsItsEnergyOnce(int seed) throws IOException {
    random = new SplittableRandom(seed);
    firstDate = LocalDate.parse(FIRST_DATES.get(seed % FIRST_DATES.size()));
    setMinute(getMinute(0, 12));
    putCar();
    putBoiler();
    postCarEvent("unplugged");
    completeRun(0);
    checkInvariants();
    while (night < NIGHT_COUNT) {
      applyEvent();
      storeBackups();
      checkInvariants();
    }
  }

  @Test
  void aCarThatIsAwayIsToldNothingInAWindowThatAnEditHasPostponed() throws IOException {
    eachNightGetsItsEnergyOnce(102);
  }

  @Test
  void loweringAndRaisingTheEnergyAfterChargeNowAddsNone() throws IOException {
    eachNightGetsItsEnergyOnce(426);
  }

  private void applyEvent() throws IOException {
    switch (random.nextInt(15)) {
      case 0, 1, 2 -> {
        isPlugged = !isPlugged;
        postCarEvent(isPlugged ? "plugged_in" : "unplugged");
        // A car that leaves before its window needs that window's energy again.
        if (!isPlugged && minute + 1 < getMinute(night, carFromHour)) {
          takenWattMinutes = 0;
        }
      }
      case 3 -> {
        // A later one could last past noon, where the next night begins.
        boolean endsInThisNight = minute < getMinute(night + 1, 4);
        if (isPlugged && isWindowOpen() && endsInThisNight && takenWattMinutes < 60_000L * carKwh) {
          postCarEvent("charge_now");
        }
      }
      case 4, 5 -> editCar();
      case 6 -> putBoiler();
      case 7 -> completeRun(getToday() + random.nextInt(2));
      case 8 -> {
        boolean isOptedOut = random.nextBoolean();
        recordEvent("opt-out: " + isOptedOut);
        setOptOut(createDay(getToday()), isOptedOut);
      }
      case 9 -> replaceDisk();
      default -> advanceTime();
    }
  }

  /** Only a result has a backup. */
  private void replaceDisk() throws IOException {
    Path copy = copyDisk();
    if (daysWithResult.nextClearBit(0) > getToday()) {
      recordEvent(oldDisk.isPresent() ? "old disk" : "lost disk");
      if (oldDisk.isPresent()) {
        replaceDisk(oldDisk.get());
      } else {
        loseDisk();
      }
      api.checkTime();
      readBackups();
      api.checkTime();
    }
    oldDisk = Optional.of(copy).filter(unused -> random.nextBoolean());
  }

  private boolean isWindowOpen() {
    return !isNightOver && minute + 1 >= getMinute(night, carFromHour);
  }

  private void editCar() throws IOException {
    switch (random.nextInt(4)) {
      case 0 -> carWatts = MAX_CAR_WATTS / random.nextInt(1, 3);
      case 1 -> carKwh = random.nextInt(5, 25);
      case 2 -> carFromHour = random.nextInt(16, 22);
      default -> carUntilHour = random.nextInt(5, 10);
    }
    putCar();
  }

  private void advanceTime() {
    int noon = getMinute(night + 1, 12);
    int next =
        Math.min(minute + random.nextInt(1, 240), Math.min(noon, getMinute(getToday() + 1, 0)));
    takenWattMinutes += isPlugged ? sumCarWatts(minute + 1, next + 1) : 0;
    setMinute(next);
    if (next == noon) {
      night++;
      takenWattMinutes = 0;
      isNightOver = false;
    }
    api.checkTime();
  }

  private void completeRun(int day) {
    if (minute + 60 < getMinute(day + 1, 0)) {
      TestRounds runs = getLedger(firstDate.plusDays(day));
      int[] eligible = runs.openRun(Duration.ofMinutes(5)).getCandidates().eligibleIndexes();
      int index = eligible[random.nextInt(eligible.length)];
      recordEvent("run of day %s counts plan %s".formatted(day, index));
      runs.countPlan(index).finishRun();
      daysWithResult.set(day);
    }
  }

  private void putCar() throws IOException {
    Map<String, Object> session =
        Map.of(
            "from", formatHour(carFromHour),
            "until", formatHour(carUntilHour),
            "energy_kwh", carKwh);
    putDevice(
        "car", Map.of("type", "ev", "max_power_watts", carWatts, "sessions", List.of(session)));
  }

  /** The window's end stays, so an edit always leaves time for a run that has yet to begin. */
  private void putBoiler() throws IOException {
    if (minute < getMinute(night + 1, 0) || hasBoilerBegun()) {
      putDevice(
          "boiler",
          Map.of(
              "type",
              "shiftable",
              "power_watts",
              500 * random.nextInt(1, 4),
              "duration",
              "PT%sM".formatted(random.nextInt(30, 240)),
              "from",
              formatHour(random.nextInt(14, 24)),
              "until",
              "09:00"));
    }
  }

  private boolean hasBoilerBegun() {
    return Arrays.stream(setpoints[1], getMinute(night, 12), minute + 1).sum() > 0;
  }

  private void putDevice(String name, Map<String, Object> description) throws IOException {
    recordEvent(name + " " + description);
    sendRequest("PUT", "devices/" + name, Json.format(description));
  }

  private void postCarEvent(String type) throws IOException {
    recordEvent(type);
    sendRequest("POST", "devices/car/events", Json.format(Map.of("type", type)));
  }

  private void checkInvariants() {
    int[][] next = new int[2][getMinute(NIGHT_COUNT + 3, 0)];
    api.getInstructions()
        .streamSlots(AGENT, firstDate, firstDate.plusDays(getToday() + 1L))
        .filter(slot -> toMinute(slot.start()) >= 0)
        .forEach(
            slot -> {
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
    isNightOver |= minute + 1 >= getMinute(night + 1, carUntilHour);
    if (isPlugged && !isNightOver) {
      checkCar();
    }
    int[] running =
        IntStream.range(getMinute(night, 12), getMinute(night + 1, 12))
            .filter(time -> setpoints[1][time] != 0)
            .toArray();
    assertThat(running).as("the boiler's minutes after %s", history).isNotEmpty();
    assertThat(running[running.length - 1] - running[0] + 1)
        .as("the span of the boiler's run from %s after %s", running[0], history)
        .isEqualTo(running.length);
  }

  private void checkCar() {
    int first = Math.max(minute + 1, getMinute(night, carFromHour));
    int departure = getMinute(night + 1, carUntilHour);
    long lacking = Math.max(0, 60_000L * carKwh - takenWattMinutes);
    assertThat(sumCarWatts(minute + 1, departure))
        .as("the planned energy at %s, with %s taken, after %s", minute, takenWattMinutes, history)
        .isGreaterThanOrEqualTo(Math.min(lacking, (long) carWatts * (departure - first)));
    assertThat(sumCarWatts(minute + 1, getMinute(night + 1, 12)))
        .as("the planned energy at %s, with %s taken, after %s", minute, takenWattMinutes, history)
        .isLessThanOrEqualTo(lacking + MAX_CAR_WATTS);
  }

  private long sumCarWatts(int from, int to) {
    return Arrays.stream(setpoints[0], from, to).asLongStream().sum();
  }

  private static String formatHour(int hour) {
    return "%02d:00".formatted(hour);
  }

  private void setMinute(int next) {
    minute = next;
    setTime(createDay(0).getStart().plusSeconds(60L * minute + 1));
  }

  private void recordEvent(String event) {
    history.add("%n%s: %s".formatted(minute, event));
  }

  private int getToday() {
    return (int) firstDate.datesUntil(LocalDate.ofInstant(now, ZONE)).count();
  }

  private DeliveryDay createDay(int day) {
    return new DeliveryDay(firstDate.plusDays(day), ZONE, 900);
  }

  private int getMinute(int day, int hour) {
    return toMinute(firstDate.plusDays(day).atTime(hour, 0).atZone(ZONE).toInstant());
  }

  private int toMinute(Instant time) {
    return (int) Duration.between(createDay(0).getStart(), time).toMinutes();
  }
}
