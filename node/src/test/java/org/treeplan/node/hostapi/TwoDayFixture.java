package org.treeplan.node.hostapi;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.treeplan.core.calendar.DeliveryDay;

/** Submits the plans of {@link PlanBuilder} for two consecutive days. */
abstract class TwoDayFixture extends HomeRoutesFixture {
  final TestRounds nextLedger = new TestRounds(AGENT, TOMORROW);

  static PlanBuilder planToday(double startHour, double endHour) {
    return new PlanBuilder(TODAY, startHour, endHour);
  }

  static PlanBuilder planTomorrow() {
    return new PlanBuilder(TOMORROW, 0, 24);
  }

  void assertStatus(int expectedStatus, DeliveryDay day, PlanBuilder... plans) {
    assertThat(submitPlans(day, "", Arrays.stream(plans).map(PlanBuilder::toSchedule).toArray()))
        .isEqualTo(expectedStatus);
  }

  /** Gives the next day a result, with its plan {@code planIndex} if it has plans. */
  void finalizeNextDay(int planIndex) {
    nextLedger.openRun(now, false);
    if (store.findLatest(0, TOMORROW.date().toString()).isPresent()) {
      nextLedger.commitPlan(store, planIndex);
    }
    storeRound(nextLedger.createRound(now, List.of()));
  }

  JsonNode fetchSlots(DeliveryDay day) throws IOException {
    return sendRequest("GET", "schedule?date=" + day.date(), "").get("slots");
  }

  /** Returns the power of a schedule's {@code slot} that its setpoints do not account for. */
  static int computeBaseWatts(JsonNode slot) {
    return slot.get("watts").asInt()
        + slot.at("/setpoints/P_batt").asInt()
        - slot.at("/setpoints/P_deferrable0").asInt();
  }

  /** Also checks that the power of both days is the base load plus the setpoints. */
  void assertOnlyLoad(Integer... expectedHours) throws IOException {
    assertChargingHours(expectedHours);
    for (DeliveryDay day : List.of(TODAY, TOMORROW)) {
      assertThat(fetchSlots(day))
          .allMatch(slot -> computeBaseWatts(slot) == PlanBuilder.BASE_WATTS);
    }
  }
}
