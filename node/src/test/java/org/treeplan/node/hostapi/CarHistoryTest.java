package org.treeplan.node.hostapi;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.treeplan.node.devices.Appliance;
import org.treeplan.node.devices.Car;
import org.treeplan.node.devices.ChargerReport;
import org.treeplan.node.devices.DeviceEvent;
import org.treeplan.node.devices.DeviceState;
import org.treeplan.node.devices.TimeRange;

/**
 * Seeded histories of a {@link CarModel} and a boiler, with events, edits, outages of the charger,
 * runs and restarts in any order. The car has its energy by each departure, or a shortfall that no
 * plan could avoid. The boiler runs once a day. A smaller need adds no load in any minute, and the
 * instruction and the default plan of elapsed slots never change. Minutes count from the start of
 * {@link #TODAY}.
 */
class CarHistoryTest extends HomeRoutesFixture {
  private static final int DAY_MINUTES = 24 * 60;
  private static final int DAY_COUNT = 3;
  private static final int MINUTE_COUNT = (DAY_COUNT + 5) * DAY_MINUTES;

  private final List<String> history = new ArrayList<>();
  private final Map<String, int[]> elapsedValues = new HashMap<>();
  private final int[][] setpoints = new int[2][MINUTE_COUNT];
  private SplittableRandom random;
  private int minute;
  private int carWatts = 7400;
  private int carKwh = 20;
  private int fromHour = 18;
  private int untilHour = 7;
  private int stayDay;
  private @Nullable CarModel car;
  private double shortfallKwh;

  static IntStream listSeeds() {
    int firstSeed = Integer.getInteger("treeplan.firstHistory", 0);
    return IntStream.range(firstSeed, firstSeed + Integer.getInteger("treeplan.historyCount", 4));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void theCarHasItsEnergyByEachDeparture(int seed) throws IOException {
    random = new SplittableRandom(seed);
    advanceTo(8 * 60, false);
    putCar();
    editBoiler();
    while (minute < DAY_COUNT * DAY_MINUTES) {
      stayDay = minute / DAY_MINUTES;
      advanceTo(
          random.nextInt(Math.max(minute + 1, toMinute(stayDay, 12)), toMinute(stayDay, 26)),
          false);
      completeRun();
      recordStep("the car arrives");
      CarModel stay = arrive();
      while (minute + 1 < stay.departure) {
        checkInvariants(stay);
        applyStep(stay);
      }
      assertThat(stay.getMinDue() / 60_000.0)
          .as("the lacking kWh at the departure, after %s", history)
          .isLessThanOrEqualTo(shortfallKwh + 0.001);
      car = null;
      sendEvent(DeviceEvent.Type.UNPLUGGED, null, null);
    }
    for (int day = 0; day < DAY_COUNT; day++) {
      assertThat(IntStream.range(toMinute(day, 0) + 1, toMinute(day + 1, 0)))
          .as("the starts of the boiler on day %s after %s", day, history)
          .filteredOn(time -> setpoints[1][time] > 0 && setpoints[1][time - 1] == 0)
          .hasSize(1);
    }
  }

  private CarModel arrive() throws IOException {
    var stay = new CarModel();
    car = stay;
    stay.departure = toMinute(stayDay + 1, untilHour);
    stay.requestEnergy(60_000L * carKwh, false);
    switch (random.nextInt(4)) {
      case 0 -> sendReport(ChargerReport.ARRIVAL);
      case 1 -> sendEvent(DeviceEvent.Type.PLUGGED_IN, null, null);
      default -> stateValues(stay, random.nextInt(1, 4));
    }
    return stay;
  }

  private void applyStep(CarModel stay) throws IOException {
    switch (random.nextInt(20)) {
      case 0, 1 -> stateValues(stay, random.nextInt(1, 4));
      case 2 -> repeatArrival(stay);
      case 3, 4 -> chargeNow(stay);
      case 5 -> {
        boolean isSkip = random.nextBoolean();
        sendEvent(isSkip ? DeviceEvent.Type.SKIP : DeviceEvent.Type.FINISHED, null, null);
        stay.cancelCharge(isSkip);
      }
      case 6 -> leaveAndReturn(stay);
      case 7, 8 -> editCar(stay);
      case 9 -> editBoiler();
      case 10, 11, 12 -> completeRun();
      case 13 -> {
        recordStep("restart");
        restartHost();
        api.checkTime();
      }
      case 14 -> interruptCharger(stay);
      default -> advanceTo(Math.min(stay.departure - 1, minute + random.nextInt(1, 200)), true);
    }
  }

  /** The bits of {@code fields} select the energy and the departure. */
  private void stateValues(CarModel stay, int fields) throws IOException {
    Integer kwh = (fields & 1) == 0 ? null : random.nextInt(1, 40);
    Integer departure =
        (fields & 2) == 0
            ? null
            : minute + 2 + random.nextInt(minute < DAY_COUNT * DAY_MINUTES ? 22 * 60 : 60);
    // Without the energy, a stay that has passed its first night has no single window to ask.
    if (kwh == null && stay.isCancelled() && minute >= toMinute(stayDay + 1, 5)) {
      return;
    }
    boolean isLess = departure == null && kwh != null && 60_000L * kwh < stay.getMinDue();
    int[] before = setpoints[0].clone();
    boolean hadResult = isLess && history.get(history.size() - 1).contains("run of day");
    sendEvent(DeviceEvent.Type.PLUGGED_IN, kwh, departure);
    if (kwh != null || stay.isCancelled()) {
      stay.requestEnergy(60_000L * (kwh == null ? carKwh : kwh), kwh != null);
    }
    if (departure != null) {
      stay.departure = departure;
      stay.isDepartureStated = true;
    }
    if (hadResult && shortfallKwh == 0 && stay.departure < toMinute(minute / DAY_MINUTES + 1, 12)) {
      readSetpoints();
      assertThat(IntStream.range(minute, stay.departure))
          .as("the minutes with more load for less energy, after %s", history)
          .noneMatch(time -> setpoints[0][time] > before[time]);
    }
  }

  private void repeatArrival(CarModel stay) throws IOException {
    if (stay.isFinished || random.nextBoolean()) {
      sendReport(ChargerReport.ARRIVAL);
    } else {
      sendEvent(DeviceEvent.Type.PLUGGED_IN, null, null);
    }
  }

  private void chargeNow(CarModel stay) throws IOException {
    Integer kwh = random.nextBoolean() ? null : random.nextInt(1, 15);
    long energy =
        kwh != null ? 60_000L * kwh : stay.getMinDue() > 0 ? stay.getMinDue() : 60_000L * carKwh;
    if (minute < toMinute(stayDay + 1, 5)) {
      sendEvent(DeviceEvent.Type.CHARGE_NOW, kwh, null);
      boolean isExtra =
          stay.isCancelled() || stay.hasExtraCharge() || (kwh == null && stay.getMinDue() == 0);
      stay.chargeNow(energy, isExtra);
      readSetpoints();
      assertThat(setpoints[0][minute + 1]).as("the power after %s", history).isEqualTo(carWatts);
    }
  }

  /** After a drive, or if nothing was due, the driver states both values. */
  private void leaveAndReturn(CarModel stay) throws IOException {
    boolean isDrive =
        stay.isFinished
            || random.nextBoolean()
            || minute + 30 >= stay.departure
            || (stay.isSkipped && stay.isDepartureStated)
            || minute + 1 < toMinute(stayDay, fromHour);
    sendReport(ChargerReport.DEPARTURE);
    car = null;
    advanceTo(minute + (isDrive ? random.nextInt(1, 300) : random.nextInt(1, 29)), false);
    car = stay;
    if (isDrive || random.nextBoolean()) {
      sendReport(ChargerReport.ARRIVAL);
    } else {
      sendEvent(DeviceEvent.Type.PLUGGED_IN, null, null);
    }
    if (isDrive) {
      stateValues(stay, 3);
    }
  }

  private void interruptCharger(CarModel stay) throws IOException {
    int start = minute + 1;
    if (start + 130 < Math.min(stay.departure, toMinute(stayDay + 1, 0))) {
      advanceTo(minute + random.nextInt(1, 120), false);
      recordStep("undelivered since " + start);
      for (int repeat = 0; repeat < 2; repeat++) {
        getControl()
            .applyUndelivered(AGENT, "car", new TimeRange(toInstant(start), toInstant(minute + 1)));
      }
    }
  }

  private void editCar(CarModel stay) throws IOException {
    switch (random.nextInt(4)) {
      case 0 -> carWatts = 7400 / random.nextInt(1, 3);
      case 1 -> carKwh = random.nextInt(5, 25);
      case 2 -> fromHour = random.nextInt(16, 22);
      default -> untilHour = minute < toMinute(stayDay + 1, 4) ? random.nextInt(5, 10) : untilHour;
    }
    putCar();
    stay.editEnergy(60_000L * carKwh);
    stay.departure = stay.isDepartureStated ? stay.departure : toMinute(stayDay + 1, untilHour);
  }

  private void putCar() throws IOException {
    recordStep("car of %s W, %s kWh, %s-%s".formatted(carWatts, carKwh, fromHour, untilHour));
    var session =
        new Car.WeeklySession(
            null, LocalTime.of(fromHour, 0), LocalTime.of(untilHour, 0), (double) carKwh);
    getControl().putDevice(AGENT, "car", new Car(carWatts, 1400, List.of(session)));
  }

  /** Before the day's run has begun, an edit leaves enough time for it. */
  private void editBoiler() throws IOException {
    readSetpoints();
    int start = minute / DAY_MINUTES * DAY_MINUTES;
    boolean hasBegun = Arrays.stream(setpoints[1], start, minute + 1).sum() > 0;
    int firstHour = random.nextInt(9, 18);
    int lastHour = random.nextInt(firstHour + 3, 21);
    if (hasBegun || minute + 3 * 60 < start + 60 * lastHour) {
      var boiler =
          new Appliance(
              500 * random.nextInt(1, 4),
              Duration.ofMinutes(random.nextInt(30, 170)),
              LocalTime.of(firstHour, 0),
              LocalTime.of(lastHour, 0),
              null);
      recordStep(boiler.toString());
      getControl().putDevice(AGENT, "boiler", boiler);
      if (!hasBegun && random.nextInt(4) == 0 && minute > start) {
        recordStep("the boiler starts now");
        getControl().applyEvent(AGENT, "boiler", DeviceEvent.of(DeviceEvent.Type.CHARGE_NOW));
      }
    }
  }

  private void completeRun() {
    int day = minute / DAY_MINUTES + random.nextInt(2);
    if (minute + 60 < toMinute(day + 1, 0)) {
      TestRounds runs = getLedger(TODAY.date().plusDays(day)).openRun(Duration.ofMinutes(5));
      int[] eligible = runs.getCandidates().eligibleIndexes();
      int index = eligible[random.nextInt(eligible.length)];
      recordStep("run of day %s counts plan %s".formatted(day, index));
      runs.countPlan(index).finishRun();
    }
  }

  /** The host plans at each midnight, and the car takes its setpoints if it {@code isPowered}. */
  private void advanceTo(int target, boolean isPowered) {
    do {
      int next = Math.min(target, (minute / DAY_MINUTES + 1) * DAY_MINUTES);
      readSetpoints();
      if (car != null && isPowered) {
        car.takeEnergy(sumCarWatts(minute + 1, next + 1));
      }
      minute = next;
      setTime(toInstant(minute).plusSeconds(1));
      api.checkTime();
    } while (minute < target);
  }

  private void checkInvariants(CarModel stay) {
    readSetpoints();
    DeviceState.SessionState session = getControl().getDevice(AGENT, "car").session();
    shortfallKwh = session == null ? 0 : session.shortfallKwh();
    long planned = sumCarWatts(minute + 1, stay.departure);
    int first = Math.max(minute + 1, stay.isDepartureStated ? 0 : toMinute(stayDay, fromHour));
    assertThat(planned)
        .as("the planned energy at %s until %s, after %s", minute, stay.departure, history)
        .isBetween(
            Math.min(stay.getMinDue(), (long) carWatts * (stay.departure - first)),
            stay.getMaxDue());
    assertThat((stay.getMinDue() - planned) / 60_000.0)
        .as("the unplanned kWh at %s, after %s", minute, history)
        .isLessThanOrEqualTo(shortfallKwh + 0.001);
    for (int day = Math.max(0, minute / DAY_MINUTES - 1); day <= minute / DAY_MINUTES; day++) {
      checkElapsedSlots(day);
    }
  }

  private void checkElapsedSlots(int day) {
    HomeSchedule schedule = homePlans.getDevicePlanner().schedule();
    DayPlan plan =
        schedule.findPlan(AGENT, schedule.createDay(TODAY.date().plusDays(day))).orElseThrow();
    int slotCount = Math.min(96, (minute - toMinute(day, 0)) / 15);
    Map.of(
            "instruction",
            plan.computeWatts(),
            "default",
            DayViews.computeDefaultValues(plan.getVersion(), 900))
        .forEach(
            (name, watts) -> {
              int[] earlier = elapsedValues.put(name + day, Arrays.copyOf(watts, slotCount));
              assertThat(
                      earlier == null
                          ? -1
                          : Arrays.mismatch(earlier, Arrays.copyOf(watts, earlier.length)))
                  .as("the first changed slot of the %s of day %s, after %s", name, day, history)
                  .isNegative();
            });
  }

  private void readSetpoints() {
    LocalDate today = TODAY.date().plusDays(minute / DAY_MINUTES);
    api.getInstructions()
        .streamSlots(AGENT, today, today.plusDays(1))
        .filter(slot -> !slot.start().isBefore(TODAY.getStart()))
        .forEach(
            slot -> {
              int start = (int) Duration.between(TODAY.getStart(), slot.start()).toMinutes();
              int end = (int) Duration.between(TODAY.getStart(), slot.end()).toMinutes();
              for (int device = 0; device < setpoints.length; device++) {
                int watts = slot.setpoints().getOrDefault("P_deferrable" + device, 0).intValue();
                Arrays.fill(
                    setpoints[device], Math.min(end, Math.max(start, minute + 1)), end, watts);
              }
            });
  }

  private void sendEvent(DeviceEvent.Type type, @Nullable Integer kwh, @Nullable Integer departure)
      throws IOException {
    recordStep("%s %s kWh until %s".formatted(type, kwh, departure));
    var event =
        new DeviceEvent(
            type,
            kwh == null ? null : (double) kwh,
            departure == null ? null : toInstant(departure).atZone(ZONE).toOffsetDateTime());
    getControl().applyEvent(AGENT, "car", event);
  }

  private void sendReport(ChargerReport report) throws IOException {
    recordStep(report.toString());
    getControl().applyChargerReport(AGENT, "car", report);
  }

  private DeviceControl getControl() {
    return api.getDeviceControl();
  }

  private long sumCarWatts(int from, int to) {
    return Arrays.stream(setpoints[0], from, to).asLongStream().sum();
  }

  private void recordStep(String step) {
    history.add("%n%s (%02d:%02d): %s".formatted(minute, minute / 60 % 24, minute % 60, step));
  }

  private static int toMinute(int day, int hour) {
    return day * DAY_MINUTES + 60 * hour;
  }

  private static Instant toInstant(int time) {
    return TODAY.getStart().plusSeconds(60L * time);
  }
}
