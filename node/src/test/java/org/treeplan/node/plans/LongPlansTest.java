package org.treeplan.node.plans;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.treeplan.core.calendar.DeliveryDay;
import org.treeplan.core.calendar.Horizon;
import org.treeplan.core.plan.PlanSet;

class LongPlansTest {
  private static final ZoneId ZONE = ZoneId.of("Europe/Amsterdam");
  private static final DeliveryDay DAY = new DeliveryDay(LocalDate.parse("2027-01-12"), ZONE, 3600);

  @ParameterizedTest
  @CsvSource({
    "18, -3, 3.00 kWh more, before the delivery day",
    "-3, 18, 3.00 kWh less, before the delivery day",
    "18, 36, 3.00 kWh more, after the delivery day and its lookahead",
    "-3, 36, 3.00 kWh less, before the delivery day"
  })
  void excludesEnergyThatMovesOutOfTheHorizon(
      int defaultHour, int hour, String amount, String period) {
    Submission submission =
        parseSubmission(12, formatPlan(-10, 38, defaultHour), formatPlan(-10, 38, hour));

    assertThat(submission.getAnnotation(0).exclusion()).isEmpty();
    assertThat(submission.getAnnotation(1).exclusion().orElseThrow()).contains(amount, period);
  }

  @Test
  void acceptsASpreadsheetForTheRestOfTheDay() {

    String csv =
        IntStream.range(13, 30)
            .mapToObj(hour -> DAY.getStart().plus(Duration.ofHours(hour)) + ",2\n")
            .collect(Collectors.joining("", "time,plan (kW)\n", ""));
    assertThat(
            new CsvPlans(
                    Horizon.ofHours(DAY, 12),
                    new FollowedPlan(
                        DAY,
                        new PlanCurve(StepSeries.ofSlots(new int[24], 3600), List.of()),
                        12 * 3600),
                    100_000,
                    CsvOptions.NONE)
                .parseSubmission(csv.getBytes(StandardCharsets.UTF_8))
                .plans()
                .getWatts(0))
        .hasSize(30)
        .startsWith(0)
        .endsWith(2000);
  }

  @Test
  void acceptsEnergyThatMovesWithinTheHorizonOrWithinAnUncountedPeriod() {
    assertThat(parsePlans(24, formatPlan(-10, 38, 18), formatPlan(-10, 38, 36)).getWatts(1))
        .hasSize(38)
        .endsWith(3500, 500);
    assertThat(parsePlans(12, formatPlan(0, 48, 40), formatPlan(0, 48, 44)).getPlanCount())
        .isEqualTo(2);
  }

  @Test
  void extendsAShorterCandidateWithItsOwnMorning() {
    assertThat(parsePlans(12, formatPlan(0, 24, 1), formatPlan(0, 27, 26)).getWatts(0))
        .hasSize(27)
        .endsWith(500, 3500, 500);
  }

  @Test
  void aMissingValueAfterMidnightEndsThePlanAndAnExcessiveOneIsRefused() {
    assertThat(parsePlans(12, formatPlan(0, 48, 30).replace("3.5", "null")).getSlotCount())
        .isEqualTo(30);
    assertThatThrownBy(() -> parsePlans(12, formatPlan(0, 48, 30).replace("3.5", "3500")))
        .hasMessageContainingAll("slot 30", "exceeds the power limit");
  }

  @ParameterizedTest
  @CsvSource({
    "2027-03-27, 0 1 3 4 5",
    "2027-03-28, 0 1 2 2 3",
    "2027-10-30, 0 1 2 2 3",
    "2027-10-31, 0 1 2 4 5"
  })
  void theMorningRepeatsByLocalTime(LocalDate date, String expectedSlots) {
    var day = new DeliveryDay(date, ZONE, 3600);
    assertThat(
            Arrays.stream(Horizon.ofHours(day, 5).mapToDaySlots())
                .skip(day.getSlotCount())
                .mapToObj(Integer::toString))
        .containsExactly(expectedSlots.split(" "));
  }

  private static String formatPlan(int startHour, int endHour, int chargingHour) {
    return "{\"start\":\"%s\",\"duration\":\"PT%sH\",\"unit\":\"kW\",\"values\":%s}"
        .formatted(
            DAY.getStart().plusSeconds(3600L * startHour),
            endHour - startHour,
            IntStream.range(startHour, endHour)
                .mapToObj(hour -> hour == chargingHour ? 3.5 : 0.5)
                .toList());
  }

  private static PlanSet parsePlans(int lookaheadHours, String... plans) {
    Submission submission = parseSubmission(lookaheadHours, plans);
    assertThat(submission.annotations()).allMatch(annotation -> annotation.exclusion().isEmpty());
    return submission.plans();
  }

  private static Submission parseSubmission(int lookaheadHours, String... plans) {
    return new JsonPlans(
            Horizon.ofHours(DAY, lookaheadHours), FollowedPlan.createEmpty(DAY), 100_000)
        .parseSubmission(("{\"plans\":" + List.of(plans) + "}").getBytes(StandardCharsets.UTF_8));
  }
}
