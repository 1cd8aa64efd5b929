package org.treeplan.node.ledgerapi;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.node.http.TestServer.assertProblem;
import static org.treeplan.node.http.TestServer.readSuccess;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneId;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.treeplan.protocol.ledger.LedgerFormat;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.run.TreeHealth;

class DailyScheduleTest {
  private static final String SCHEDULE =
      "{'open_at': '12:00', 'start_at': '14:30', 'cutoff': '15:00', 'options': {'min_movers': 40}}";

  @AutoClose private final TestReplica replica = new TestReplica();

  @BeforeEach
  void storeSchedule() {
    readSuccess(replica.sendRequest("PUT", "/v1/schedule", SCHEDULE));
  }

  @Test
  void opensOneRunPerDayAcrossRestarts() throws IOException {
    replica.advanceClock("2027-01-11T11:59:59+01:00");
    assertThat(replica.listRunIds("")).isEmpty();
    for (String time :
        List.of("11T12:00", "11T12:01", "11T14:45", "11T15:00", "12T00:00", "12T12:00")) {
      replica.advanceClock("2027-01-" + time + ":00+01:00");
      replica.restartFromSnapshot();
    }
    assertThat(replica.listRunIds("")).containsExactly("2027-01-13-1", "2027-01-12-1");
    assertThat(replica.getJson("/v1/runs").findValuesAsText("state"))
        .containsExactly("joining", "final");
    assertThat(replica.getJson("/v1/runs").findValuesAsText("min_movers")).containsOnly("40");
  }

  @Test
  void reportsWhyTheNextRunCannotOpen() {
    assertThat(
            readSuccess(replica.sendRequest("PUT", "/v1/schedule", SCHEDULE.replace("40", "400")))
                .path("problem")
                .asText())
        .contains("at least 800 agents");
    replica.advanceClock("2027-01-11T12:00:00+01:00");
    assertThat(replica.getJson("/v1/schedule").path("problem").asText())
        .contains("at least 800 agents");
  }

  @Test
  void repeatsARunThatARestoreAbandoned() throws IOException {
    replica.advanceClock("2027-01-11T12:00:00+01:00");
    replica.append(LedgerFormat.encodeCommand(new Command.MarkRestored(1))).join();
    replica.restartFromSnapshot();
    replica.advanceClock("2027-01-11T13:00:00+01:00");
    replica.advanceClock("2027-01-11T15:00:00+01:00");
    assertThat(replica.getJson("/v1/runs").findValuesAsText("state"))
        .containsExactly("final", "abandoned");
  }

  @Test
  void followsCalendarForOneYear() {
    LocalDate first = LocalDate.of(2027, 1, 11);
    first.datesUntil(first.plusYears(1)).forEach(day -> replica.advanceClock(day + "T11:30:00Z"));

    JsonNode runs = replica.getJson("/v1/runs");
    assertThat(runs.findValuesAsText("date")).hasSize(365).doesNotHaveDuplicates();
    assertThat(runs.findValuesAsText("cutoff")).allMatch(cutoff -> cutoff.contains("T15:00:00+"));
    Map<String, Integer> transitionSlotCounts = Map.of("2027-03-28", 92, "2027-10-31", 100);
    for (JsonNode run : runs.get("runs")) {
      assertThat(run.hasNonNull("baseline_peak_watts")).isEqualTo(run.hasNonNull("finalized_at"));
      assertThat(run.get("slot_count").asInt())
          .isEqualTo(transitionSlotCounts.getOrDefault(run.get("date").asText(), 96));
    }
  }

  @Test
  void opensLateAfterOutageAndWaitsForJoins() {
    replica.hasQuorum = false;
    replica.advanceClock("2027-01-11T12:00:00+01:00");
    assertThat(replica.sendRequest("GET", "/metrics", "").body())
        .contains("treeplan_schedule_overdue 1.0");

    replica.hasQuorum = true;
    replica.advanceClock("2027-01-11T14:50:00+01:00");
    assertThat(replica.getJson("/v1/runs/2027-01-12-1").get("start_at").asText())
        .isEqualTo("2027-01-11T14:50:30+01:00");
    assertThat(replica.sendRequest("GET", "/metrics", "").body())
        .contains("treeplan_schedule_overdue 0.0");
  }

  /** A second run would replace the result even if an outage left it at round 0. */
  @Test
  void opensNoRepeatRunAfterRejectedJoins() {
    replica.advanceClock("2027-01-11T12:00:00+01:00");
    replica.advanceClock("2027-01-11T14:30:00+01:00");
    replica.reportHealth(
        new TreeHealth(0, new int[0], 2, 0, 0, 50, 0, 1, true, new int[0], false, 0, false));

    replica.advanceClock("2027-01-11T14:40:00+01:00");
    replica.advanceClock("2027-01-11T15:00:00+01:00");

    assertThat(replica.listRunIds("")).containsExactly("2027-01-12-1");
  }

  @Test
  void appliesAScheduleWhoseCutoffHasPassedToTheOpenRun() {
    replica.advanceClock("2027-01-11T13:00:00+01:00");
    String earlier =
        SCHEDULE.replace("14:30", "12:30").replace("15:00", "12:45").replace("40", "50");

    readSuccess(replica.sendRequest("PUT", "/v1/schedule", earlier));

    JsonNode run = replica.getJson("/v1/runs/2027-01-12-1");
    assertThat(run.findValuesAsText("min_movers")).containsExactly("50");
    assertThat(run.get("start_at").asText()).isEqualTo("2027-01-11T14:30:00+01:00");
    assertThat(run.get("cutoff").asText()).isEqualTo("2027-01-11T15:00:00+01:00");
  }

  @Test
  void limitsTheHourOfTheLookaheadThatTheDaySkips() {
    List<Long> limit =
        LongStream.range(0, 96).map(slot -> slot / 4 == 2 ? 150 : 900).boxed().toList();
    readSuccess(
        replica.sendRequest(
            "PUT",
            "/v1/schedule",
            SCHEDULE.replace("'min_movers': 40", "'upper_limit_watts': " + limit)));

    replica.advanceClock("2027-03-27T12:00:00+01:00");

    long[] watts =
        replica.getRequest("2027-03-28-1").lookahead().orElseThrow().limits().upperWatts();
    assertThat(LongStream.of(watts)).containsExactlyElementsOf(limit.subList(0, 48));
    assertThat(replica.getObjective("2027-03-28-1").limits().upperWatts())
        .hasSize(92)
        .containsOnly(900);
  }

  @Test
  void opensNoRunAfterClear() {
    assertThat(
            readSuccess(replica.sendRequest("DELETE", "/v1/schedule", "")).get("schedule").isNull())
        .isTrue();
    replica.advanceClock("2027-01-11T12:00:00+01:00");
    assertThat(replica.listRunIds("")).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "14:30,15:30,ascending",
    "14:30,2pm,time of day",
    "40,0,min_movers is 0",
    "min_movers,movers,unknown field"
  })
  void keepsScheduleAfterInvalidUpdate(String valid, String invalid, String expectedDetail) {
    JsonNode before = replica.getJson("/v1/schedule");
    assertProblem(
        replica.sendRequest("PUT", "/v1/schedule", SCHEDULE.replace(valid, invalid)),
        400,
        expectedDetail);
    assertThat(replica.getJson("/v1/schedule")).isEqualTo(before);
  }

  @ParameterizedTest
  @CsvSource({"2027-03-28,01:30+01:00,03:00+02:00", "2027-10-31,02:30+02:00,03:00+01:00"})
  void keepsTimesAscendingDuringTransition(
      LocalDate day, String expectedStart, String expectedCutoff) {
    ZoneId zone = ZoneId.of("Europe/Amsterdam");
    var schedule =
        new DailySchedule(LocalTime.of(2, 0), LocalTime.of(2, 30), LocalTime.of(3, 0), null);
    var occurrence = schedule.findNextOccurrence(day.atStartOfDay(zone).toInstant(), zone);
    assertThat(occurrence.openAt()).isBefore(occurrence.startAt());
    assertThat(occurrence.startAt()).hasToString(day + "T" + expectedStart);
    assertThat(occurrence.cutoff()).hasToString(day + "T" + expectedCutoff);
  }
}
