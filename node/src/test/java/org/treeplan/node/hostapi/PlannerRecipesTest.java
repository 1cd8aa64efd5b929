package org.treeplan.node.hostapi;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.node.hostapi.PlanBuilder.BASE_WATTS;
import static org.treeplan.node.hostapi.PlanBuilder.DEVICE;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.treeplan.core.calendar.DeliveryDay;
import org.treeplan.node.http.Json;

/** The planners of the household guide work with one fixed query, and without a refusal. */
class PlannerRecipesTest extends HomeRoutesFixture {
  private static final int CHARGE_MINUTES = 180;

  /**
   * The car is plugged in from 18:00 to 07:00. Each call plans what it still lacks at a random
   * time, with a new forecast and a new battery schedule.
   */
  @ParameterizedTest
  @CsvSource({
    "2027-02-02,5,36",
    "2027-02-02,30,24",
    "2027-03-27,15,24",
    "2027-10-30,30,36",
    "2027-03-27,10,30",
    "2027-10-30,15,24"
  })
  void aRollingOptimizerChargesTheCarOnceEachNight(LocalDate date, int stepMinutes, int hourCount)
      throws IOException {
    var first = new DeliveryDay(date, ZONE, 900);
    var random = new SplittableRandom(stepMinutes);
    int[] chargedMinutes = new int[4];
    for (int minute = 10 * 60; minute < 58 * 60; minute += stepMinutes) {
      setTime(first.getStart().plusSeconds(60L * minute + 3));
      int endMinute = minute + 60 * hourCount;
      PlanBuilder plan =
          new PlanBuilder(first, minute / 60.0, endMinute / 60.0)
              .setStepMinutes(stepMinutes)
              .addLoad(DEVICE, 0, 0, 0)
              .addPower(0, 96, random.nextInt(2000));
      int batteryHour = minute / 60 + random.nextInt(hourCount);
      plan.addBattery(batteryHour, batteryHour + 2, random.nextInt(-3000, 3000));
      for (int night = 0; night < chargedMinutes.length; night++) {
        int lackingMinutes = CHARGE_MINUTES - chargedMinutes[night];
        int earliest = Math.max(minute, 60 * (24 * night + 18));
        int latest = 60 * (24 * night + 31) - lackingMinutes;
        if (lackingMinutes > 0) {
          int start =
              earliest + stepMinutes * random.nextInt((latest - earliest) / stepMinutes + 1);
          plan.addLoad(DEVICE, start / 60.0, (start + lackingMinutes) / 60.0, CAR_WATTS);
        }
      }
      Instant end = first.getStart().plusSeconds(60L * endMinute);
      LocalDate today = LocalDate.ofInstant(now, ZONE);
      putResults(today, "?elapsed=ignore&overlap=replace", plan);
      if (LocalDate.ofInstant(end, ZONE).isAfter(today.plusDays(1))) {
        putResults(today.plusDays(1), "?elapsed=ignore&overlap=replace", plan);
      }
      if (minute % (24 * 60) == 14 * 60) {
        completeRun(today.plusDays(1), 0);
      }
      if (minute % (8 * 60) == 0) {
        // This also resets the rate limit, which counts real seconds.
        restartHost();
      }

      Slot current = api.getInstructions().listSlots(AGENT, now.atZone(ZONE)).get(0);
      Map<?, ?> planned = (Map<?, ?>) ((List<?>) plan.toEmhassResult().get("plan")).get(0);
      assertThat(current.setpoints())
          .as("minute %s", minute)
          .containsEntry(DEVICE, (Integer) planned.get(DEVICE))
          .containsEntry("P_batt", (Integer) planned.get("P_batt"));
      if (current.setpoints().get(DEVICE).intValue() > 0) {
        chargedMinutes[(minute / 60 - 18) / 24] += stepMinutes;
      }
    }

    assertThat(chargedMinutes).startsWith(CHARGE_MINUTES, CHARGE_MINUTES, 0);
    long recordedMinutes =
        date.datesUntil(date.plusDays(3))
            .flatMap(day -> api.getInstructions().listSlots(AGENT, day).stream())
            .filter(slot -> slot.start().isBefore(now))
            .filter(slot -> slot.setpoints().getOrDefault(DEVICE, 0).intValue() > 0)
            .mapToLong(slot -> Duration.between(slot.start(), slot.end()).toMinutes())
            .sum();
    assertThat(recordedMinutes).isEqualTo(2 * CHARGE_MINUTES);
  }

  /**
   * The car may charge from 18:00 until 16:00, beyond the night that two dates share. Each call has
   * three candidates, and a run may select any of them between the two requests of a call.
   */
  @ParameterizedTest
  @CsvSource({"24,1", "30,2", "36,3", "36,4"})
  void aRollingOptimizerWithCandidatesKeepsOneChargeInTheSchedule(int hourCount, int seed)
      throws IOException {
    var random = new SplittableRandom(seed);
    int chargeHour = 39;
    submitPlans(200, TODAY, "", planToday(0, 24));
    for (int hour = 16; hour < 41; hour++) {
      setHour(hour - 1 / 120.0);
      int[] chargeHours =
          chargeHour < hour
              ? new int[] {chargeHour}
              : random.ints(3, Math.max(18, hour), 40).toArray();
      var plans = new PlanBuilder[chargeHours.length];
      for (int index = 0; index < plans.length; index++) {
        plans[index] =
            new PlanBuilder(TODAY, hour, hour + hourCount)
                .addLoad(DEVICE, chargeHours[index], chargeHours[index] + 1, CAR_WATTS);
      }
      LocalDate today = LocalDate.ofInstant(now, ZONE);
      String query = "?elapsed=ignore&overlap=replace";
      putResults(today, query, plans);
      int[] eligible = getLedger(today).openRun().getCandidates().eligibleIndexes();
      getLedger(today).countPlan(eligible[random.nextInt(eligible.length)]).finishRun();
      int index = sendRequest("GET", "instruction/" + today, "").get("plan_index").asInt();
      if (hour % 24 + hourCount >= 48) {
        putResults(today.plusDays(1), query, plans[index]);
      }
      chargeHour = chargeHours[index];
      assertChargingHours(chargeHour);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "2027-03-28,-0.5",
    "2027-03-28,0.5",
    "2027-03-28,0",
    "2027-10-31,0",
    "2027-10-31,0.5",
    "2027-10-31,1.5"
  })
  void aRollingScheduleOf24HoursMayContainAClockChange(LocalDate date, double hour)
      throws IOException {
    var day = new DeliveryDay(date, ZONE, 900);
    setTime(day.getStart().plusSeconds((long) (3600 * hour)));

    submitPlans(200, day, "?elapsed=ignore&overlap=replace", new PlanBuilder(day, hour, hour + 24));

    assertThat(fetchSlots(day)).hasSize(day.getSlotCount());
  }

  /** At 14:00, dry runs plan from then until the noon after the delivery day. */
  @Test
  void theDailyEmhassRecipeRunsEachLoadOnce() throws IOException {
    for (int dayIndex = 0; dayIndex < 3; dayIndex++) {
      var day = new DeliveryDay(TODAY.date().plusDays(dayIndex), ZONE, 900);
      setHour(24 * dayIndex - 10);
      List<Slot> selected = api.getInstructions().listSlots(AGENT, now.atZone(ZONE));
      var plans = new ArrayList<PlanBuilder>();
      // The second candidate runs the car twice, the first time before the previous date's noon.
      for (int[] hours : new int[][] {{18, 19}, {9, 27}, {26, 27}}) {
        PlanBuilder plan = new PlanBuilder(day, -10, 36).setStepMinutes(30).addBattery(1, 7, 500);
        Arrays.stream(hours).forEach(hour -> plan.addLoad(DEVICE, hour, hour + 1, CAR_WATTS));
        for (Slot slot : selected) {
          double hour = Duration.between(day.getStart(), slot.start()).toMinutes() / 60.0;
          plan.addPower(hour, hour + 0.25, slot.setpoints().get(DEVICE).intValue());
        }
        plans.add(plan);
      }

      JsonNode receipt = putResults(day.date(), "?overlap=add", plans.toArray(PlanBuilder[]::new));

      assertThat(receipt.get("ineligible")).isEmpty();
      completeRun(day.date(), dayIndex == 0 ? 2 : 1);
    }

    assertChargingHours(26, 27, 33);
    assertThat(fetchSlots(TOMORROW).at("/8/watts").asInt()).isEqualTo(BASE_WATTS + CAR_WATTS - 500);
  }

  private void completeRun(LocalDate date, int planIndex) {
    if (store.findCurrent(0, date.toString()).isPresent()) {
      getLedger(date).openRun().countPlan(planIndex).finishRun();
    }
  }

  private JsonNode putResults(LocalDate date, String query, PlanBuilder... plans)
      throws IOException {
    return sendRequest(
        "PUT",
        "plans/" + date + query,
        Json.format(
            Map.of("plans", Arrays.stream(plans).map(PlanBuilder::toEmhassResult).toList())));
  }
}
