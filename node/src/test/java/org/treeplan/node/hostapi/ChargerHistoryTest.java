package org.treeplan.node.hostapi;

import static org.assertj.core.api.Assertions.assertThat;

import eu.chargetime.ocpp.model.core.ChargingProfilePurposeType;
import eu.chargetime.ocpp.model.core.Reason;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.treeplan.node.ocpp.ChargerModel;

/**
 * Seeded nights with a faulty charger, network, host and power supply. At each departure the car
 * has its energy or the host reports the shortfall, and it has the energy if the faults have left
 * enough time.
 */
class ChargerHistoryTest extends ChargerFixture {
  private static final int NIGHT_COUNT = 2;

  /** Lets the longest backoff pass. */
  private static final Duration RECOVERY_TIME = Duration.ofMinutes(5);

  private enum Fault {
    NETWORK,
    HOST,
    CHARGER_POWER,
    HOME_POWER,
    REJECTED_STARTS,
    REJECTED_PROFILES,
    FAILED_PROFILES,
    LOST_RESPONSES
  }

  private final Map<Fault, Instant> faultEnds = new EnumMap<>(Fault.class);
  private final List<String> steps = new ArrayList<>();
  private SplittableRandom random;
  private Instant lastFaultTime = Instant.EPOCH;
  private Reason bootReason = Reason.PowerLoss;
  private double neededKwh;
  private Instant departure = Instant.EPOCH;

  static IntStream listSeeds() {
    int first = Integer.getInteger("treeplan.firstHistory", 0);
    return IntStream.range(first, first + Integer.getInteger("treeplan.historyCount", 6));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void aCarLeavesWithItsEnergyOrAReportedShortfall(int seed) throws IOException {
    charger.hasMeter = seed % 2 == 0;
    charger.dropsBeforeQueue = seed % 4 == 1;
    bootReason = seed % 3 == 0 ? Reason.Other : Reason.PowerLoss;
    runHistory(seed);
  }

  /** No meter reading tells the host how much the car has received. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void aCarLeavesWithItsEnergyOrAReportedShortfallWithoutAMeter(int seed) throws IOException {
    runHistory(seed);
  }

  private void runHistory(int seed) throws IOException {
    random = new SplittableRandom(seed);
    charger.takesOnlyWholeAmperes = random.nextBoolean();
    charger.stopsAtZeroAmperes = random.nextInt(3) == 0;
    charger.losesProfilesAtBoot = random.nextInt(3) == 0;
    charger.reportsAvailableAtBoot = random.nextBoolean();
    charger.sendsStatusBeforeQueue = random.nextBoolean();
    charger.hasUnusableTimestamps = random.nextInt(3) == 0;
    charger.startsWithoutRequest = random.nextInt(3) == 0;
    startHome();
    if (random.nextBoolean()) {
      charger.addForeignProfile(random.nextInt(2), ChargingProfilePurposeType.TxDefaultProfile, 0);
    }
    runUntil(12.1);
    for (int night = 0; night < NIGHT_COUNT; night++) {
      runNight(24 * night);
    }
  }

  private void runNight(int firstHour) throws IOException {
    departure = toTime(firstHour + 31);
    Instant arrival = toTime(firstHour + random.nextDouble(16, 26));
    Instant lastFaultEnd = toTime(firstHour + (random.nextBoolean() ? 27 : 30.8));
    runFaults(arrival, lastFaultEnd, false);
    neededKwh = SESSION_KWH;
    boolean isNearlyFull = random.nextInt(4) == 0;
    charger.plugCar(isNearlyFull ? 5 : 200);
    recordStep("arrival, nearly full " + isNearlyFull);
    // In its last minute a session is no longer shown.
    runFaults(departure.minusSeconds(120), lastFaultEnd, true);
    double shortfallKwh = getSession().shortfallKwh();
    runUntil(firstHour + 31);

    double lackingKwh = Math.min(charger.freeKwh, neededKwh - charger.chargedKwh);
    Duration timeLeft = Duration.between(lastFaultTime.plus(RECOVERY_TIME), departure);
    boolean hadTime = timeLeft.toMinutes() * ChargerModel.CAR_WATTS / 60_000.0 >= neededKwh;
    assertThat(lackingKwh)
        .as("%s", String.join("\n", steps))
        .isLessThanOrEqualTo((hadTime ? 0 : shortfallKwh) + TOLERANCE_KWH);
    charger.unplugCar();
    recordStep("departure with %.1f of %.1f kWh".formatted(charger.chargedKwh, neededKwh));
  }

  private void runFaults(Instant end, Instant lastFaultEnd, boolean hasCar) throws IOException {
    while (now.isBefore(end)) {
      if (now.isBefore(lastFaultEnd) && random.nextInt(120) == 0) {
        Fault fault = Fault.values()[random.nextInt(Fault.values().length)];
        Instant faultEnd = now.plusSeconds(60L * random.nextInt(1, random.nextBoolean() ? 5 : 400));
        faultEnds.put(fault, faultEnd.isBefore(lastFaultEnd) ? faultEnd : lastFaultEnd);
        recordStep(fault + " until " + faultEnds.get(fault).atZone(ZONE).toLocalTime());
      }
      applyFaults();
      if (now.isBefore(lastFaultEnd) && isHostUp() && random.nextInt(200) == 0) {
        changePlan(hasCar);
      }
      runMinute();
    }
  }

  private void applyFaults() throws IOException {
    faultEnds.values().removeIf(end -> !end.isAfter(now));
    lastFaultTime = faultEnds.isEmpty() ? lastFaultTime : now;
    boolean hasHomePower = !faultEnds.containsKey(Fault.HOME_POWER);
    if (!hasHomePower || faultEnds.containsKey(Fault.CHARGER_POWER)) {
      charger.cutPower();
    } else if (!charger.hasPower()) {
      charger.restorePower(bootReason);
    }
    if (!hasHomePower || faultEnds.containsKey(Fault.HOST)) {
      stopHost();
    } else if (!isHostUp()) {
      startHostAgain();
    }
    hasNetwork = !faultEnds.containsKey(Fault.NETWORK);
    charger.rejectsStarts = faultEnds.containsKey(Fault.REJECTED_STARTS);
    charger.rejectsProfiles = faultEnds.containsKey(Fault.REJECTED_PROFILES);
    charger.failsProfiles = faultEnds.containsKey(Fault.FAILED_PROFILES);
    charger.losesProfileResponses = faultEnds.containsKey(Fault.LOST_RESPONSES);
  }

  private void changePlan(boolean hasCar) throws IOException {
    int choice = random.nextInt(3);
    if (choice == 0) {
      String from = List.of("17:00", "18:00", "21:00", "23:00").get(random.nextInt(4));
      recordStep("window from " + from);
      describeCar(from);
    } else if (choice == 1 && hasCar) {
      int kwh = random.nextInt(5, 40);
      recordStep("plugged_in with " + kwh + " kWh");
      sendRequest(
          "POST", "devices/car/events", "{\"type\": \"plugged_in\", \"energy_kwh\": " + kwh + "}");
      // The event applies from the next minute.
      runMinute();
      neededKwh = kwh;
      charger.chargedKwh = 0;
      lastFaultTime = now;
    } else if (charger.hasPower()) {
      recordStep("reboot");
      charger.cutPower();
      charger.restorePower(Reason.Reboot);
      lastFaultTime = now;
    }
  }

  private void recordStep(String step) {
    steps.add(now.atZone(ZONE).toLocalDateTime() + " " + step);
  }
}
