package org.treeplan.node.hostapi;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.node.hostapi.PlanBuilder.BASE_WATTS;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.LocalDate;
import java.util.BitSet;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.treeplan.core.calendar.DeliveryDay;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.node.http.Json;
import org.treeplan.node.plans.PlanStore;
import org.treeplan.node.plans.ServedPlan;
import org.treeplan.protocol.host.KnownRound;
import org.treeplan.protocol.runtime.HostRefusal;
import org.treeplan.protocol.token.TokenTable;

/** Follows one home's car through the routes, with a real plan store and scripted rounds. */
class InstructionRoutesTest extends HomeRoutesFixture {
  @Test
  void aLongPlanHasTheClustersSlotsBeforeAnyResult() throws IOException {
    putPlans(TODAY, -1, 19);

    JsonNode instruction = getInstruction(TODAY);

    assertThat(instruction.get("duration").asText()).isEqualTo("PT36H");
    assertThat(instruction.get("slot_seconds").asInt()).isEqualTo(900);
    assertThat(listScheduledHours()).containsExactly(19);
  }

  @Test
  void undoingAnOptOutRestoresAllCandidatesAndTheConfirmedPlan() throws IOException {
    putPlans(TODAY, -1, 18, 2, 14, 20, 22, 26);
    commitPlan(1);
    setHour(12);
    JsonNode plans = sendRequest("GET", "plans/" + TODAY.date(), "");
    JsonNode confirmed = getInstruction(TODAY);

    assertThat(sendRequest("PUT", "opt-out/" + TODAY.date(), "").get("plan_count").asInt())
        .isEqualTo(1);
    assertThat(getInstruction(TODAY).get("plan_index")).isEqualTo(confirmed.get("plan_index"));
    assertThat(getInstruction(TODAY).get("default").asBoolean()).isFalse();
    restartHost();
    setHour(13);
    sendRequest("DELETE", "opt-out/" + TODAY.date(), "");

    assertThat(sendRequest("GET", "plans/" + TODAY.date(), "")).isEqualTo(plans);
    assertThat(getInstruction(TODAY)).isEqualTo(confirmed);
    setHour(72);
    assertThat(sendRequest("GET", "days", "").at("/days/0/plan_index"))
        .isEqualTo(confirmed.get("plan_index"));
  }

  @Test
  void undoingAnOptOutDoesNotChargeTheCarTwice() throws IOException {
    putPlans(TODAY, -1, 18, 22);
    commitPlan(1);
    setHour(12);
    sendRequest("PUT", "opt-out/" + TODAY.date(), "");
    setHour(20);

    sendRequest("DELETE", "opt-out/" + TODAY.date(), "");

    assertThat(getInstruction(TODAY).get("source").asText()).isEqualTo("nearest");
    assertThat(listScheduledHours()).isEmpty();
  }

  @Test
  void anAmendmentCarriesItsChangeIntoTomorrowsPlans() throws IOException {
    putPlans(TODAY, -1, 18, 26);
    commitPlan(0);
    setHour(12);
    putPlans(TOMORROW, -1, 19, 21);
    JsonNode submitted = sendRequest("GET", "plans/" + TOMORROW.date(), "");
    setHour(13);

    commitPlan(1);
    sendRequest("PUT", "plans/" + TOMORROW.date(), submitted.toString());

    assertThat(listScheduledHours()).containsExactly(26, 43);
    PlanSet offered =
        new PlanStore(directory.resolve("plans"))
            .findCurrent(0, TOMORROW.date().toString())
            .orElseThrow()
            .getPlans();
    assertThat(IntStream.range(0, 2).map(index -> offered.getWatts(index)[8]))
        .containsOnly(BASE_WATTS + CAR_WATTS);
    assertThat(sendRequest("GET", "plans/" + TOMORROW.date(), "")).isEqualTo(submitted);
  }

  @Test
  void theSetpointsOfADayIncludeThePreviousDaysCar() throws IOException {
    putPlans(TODAY, -1, 18, 26);
    commitPlan(1);
    setHour(26);
    assertThat(sendRequest("GET", "schedule", "").at("/slots/0/setpoints/P_deferrable0").asInt())
        .isEqualTo(CAR_WATTS);
    assertThat(sendRequest("GET", "schedule?date=" + TOMORROW.date(), "").get("slots")).hasSize(48);

    setHour(12);
    putPlans(TOMORROW, 2, 19);
    setHour(26);

    JsonNode instruction = getInstruction(TOMORROW);
    assertThat(instruction.at("/values/8").asInt()).isEqualTo(BASE_WATTS + CAR_WATTS);
    assertThat(instruction.at("/payload/P_deferrable0/8").asInt()).isEqualTo(CAR_WATTS);
    assertThat(instruction.at("/payload/P_deferrable0/76").asInt()).isEqualTo(CAR_WATTS);

    assertThat(sendRequest("GET", "schedule", "").at("/slots/0/setpoints/P_deferrable0").asInt())
        .isEqualTo(CAR_WATTS);
  }

  @Test
  void aRevisionThatHasTheCountedPlanKeepsIt() throws IOException {
    putPlans(TODAY, -1, 18, 2, 4);
    commitPlan(1);

    putPlans(TODAY, -1, 18, 4, 22, 2);

    assertThat(getSource(TODAY)).isEqualTo("selection");
    assertThat(listScheduledHours()).containsExactly(2);
  }

  @Test
  void aHomeCanOptOutAfterAnyNumberOfCountedRevisions() throws IOException {
    for (int hour = 0; hour < 30; hour++) {
      putPlans(TODAY, -1, hour, hour + 1);
      ledger.openRun().countPlan(1);
    }
    restartHost();

    assertThat(sendRequest("PUT", "opt-out/" + TODAY.date(), "").get("opted_out").asBoolean())
        .isTrue();
    assertThat(listScheduledHours()).containsExactly(29);
    assertThat(store.getVersions(0, TODAY.date().toString())).hasSize(31);
  }

  @Test
  void aRevokedHostDeletesExpiredPlansWithoutTheLedger() throws IOException {
    putPlans(new DeliveryDay(LocalDate.parse("2020-02-02"), ZONE, 900), -1, 18);
    Files.setLastModifiedTime(directory.resolve("plans/2020-02-02"), FileTime.fromMillis(0));
    host.hasLedgerTime = false;
    api.runMaintenance();
    assertThat(store.listDates()).hasSize(1);

    host.refusal = Optional.of(HostRefusal.REVOKED);
    api.runMaintenance();

    assertThat(store.listDates()).isEmpty();
  }

  @Test
  void aHomeOutsideTheRosterIsNotCounted() throws IOException {
    putPlans(TODAY, -1, 18);
    KnownRound round = ledger.openRun().createRound(true);
    var other =
        new KnownRound(
            1,
            "run-1",
            round.openedAtMillis(),
            round.request(),
            round.confirmation(),
            new long[0],
            new int[0],
            TokenTable.create(0),
            new long[0],
            new BitSet());
    rounds.updateRounds(TODAY.date().toString(), known -> known.withRound(other));
    rounds.close();

    assertThat(getInstruction(TODAY).hasNonNull("counted_as")).isFalse();
  }

  @Test
  void aClockChangeDayAcceptsItsStoredPlansAndARollingDay() throws IOException {
    var day = new DeliveryDay(LocalDate.parse("2027-03-28"), ZONE, 900);
    assertThat(
            fetchStatus(
                "PUT",
                "plans/" + day.date(),
                Json.format(
                    Map.of(
                        "start",
                        "2027-03-27T23:00:00+01:00",
                        "duration",
                        "PT25H",
                        "unit",
                        "W",
                        "values",
                        new int[25]))))
        .isEqualTo(200);
    JsonNode stored = sendRequest("GET", "plans/2027-03-28", "");

    sendRequest("PUT", "plans/2027-03-28", stored.toString());
    assertThat(sendRequest("GET", "plans/2027-03-28", "")).isEqualTo(stored);

    setHour((int) Duration.between(TODAY.getStart(), day.getStart()).toHours() + 9);
    assertThat(
            fetchStatus(
                "PUT",
                "plans/" + day.date(),
                Json.format(
                    Map.of(
                        "start",
                        "2027-03-28T10:00:00+02:00",
                        "duration",
                        "P1D",
                        "unit",
                        "W",
                        "values",
                        new int[24]))))
        .isEqualTo(200);
  }

  @ParameterizedTest
  @ValueSource(strings = {"Date=2027-02-02", "date=-999999999-01-01"})
  void theScheduleRefusesAnInvalidQuery(String query) {
    assertThat(fetchStatus("GET", "schedule?" + query, "")).isEqualTo(400);
  }

  @Test
  void oneAgentsRecordIsWrittenWithoutThoseOfAllOthers() throws IOException {
    IntStream.range(0, 320)
        .forEach(agent -> rounds.getServed().putPlan("2027-02-02", ServedPlan.createEmpty(agent)));
    rounds.getServed().syncChanges();
    restartHost();

    assertThat(directory.resolve("rounds/served/2027-02-02").toFile().listFiles()).hasSize(10);
    assertThat(rounds.getServed().findPlan(319, "2027-02-02")).isPresent();
  }

  @Test
  void maintenanceUnloadsTheRecordsOfPastDates() throws IOException {
    putPlans(TODAY, -1, 18);
    ServedPlan loaded = rounds.getServed().findPlan(0, "2027-02-02").orElseThrow();
    setHour(49);

    api.runMaintenance();

    assertThat(rounds.getServed().findPlan(0, "2027-02-02").orElseThrow())
        .isNotSameAs(loaded)
        .isEqualTo(loaded);
  }

  @Test
  void importedPlansNeedNoRecordBeforeTheirDayAndKeepTheirElapsedSlots() throws IOException {
    int[][] watts = new int[3][96];
    IntStream.range(0, 3).forEach(index -> watts[index][8 + 32 * index] = CAR_WATTS);
    store.importPlans("2027-02-02", Map.of(0, new PlanSet(watts, new long[3], 0)));
    commitPlan(1);
    assertThat(directory.resolve("rounds/served")).doesNotExist();
    assertThat(rounds.hasHomeState(0, "2027-02-02")).isFalse();
    setHour(5);

    assertThat(ledger.openRun().getCandidates().eligibleIndexes()).containsExactly(1, 2);
    setOptOut(TODAY, true);
    assertThat(getInstruction(TODAY).get("plan_index").asInt()).isEqualTo(1);
  }
}
