package org.treeplan.node.hostapi;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.treeplan.core.calendar.DeliveryDay;
import org.treeplan.core.plan.Freeze;
import org.treeplan.node.config.ClusterConfig;
import org.treeplan.node.config.Endpoint;

/**
 * Seeded histories of three days, some with a clock change. They mix revisions in steps of 5 to 60
 * minutes, opt-outs, reserved plans, amendments, runs that the host learns late, restores of the
 * ledger, lost and old disks, and requests to a host that is offline or has a wrong clock. After
 * each event, every named load runs once with its energy, the power is a forecast plus the
 * setpoints, no elapsed value has changed, and a selection equals its counted plan. Minutes count
 * from the start of the first day.
 */
@Execution(ExecutionMode.CONCURRENT)
class HomeHistoryTest extends HomeRoutesFixture {
  private static final int DAY_COUNT = 3;
  private static final int DEFAULT_SEED_COUNT = 15;
  private static final int[] STEP_MINUTES = {5, 10, 15, 20, 30, 60};
  private static final int MINUTE_COUNT = 60 * 24 * (DAY_COUNT + 2);
  private static final int MAX_FORECAST_RISE_WATTS = 40;
  private static final List<String> FIRST_DATES =
      List.of("2027-02-02", "2027-03-27", "2027-10-30", "2027-03-28", "2027-10-31");
  private static final List<Load> LOADS =
      List.of(
          new Load("P_deferrable0", 7400, 180, 17 * 60, 32 * 60),
          new Load("P_deferrable1", 2000, 60, 9 * 60, 17 * 60));

  private static final Set<Integer> COMPLETED_SEEDS = ConcurrentHashMap.newKeySet();
  private static final Set<String> COMPLETED_EVENTS = ConcurrentHashMap.newKeySet();

  /** Each date runs it once, within a window of minutes since its own start. */
  private record Load(String name, int watts, int minutes, int firstMinute, int endMinute) {}

  /** What the devices are told for each minute. */
  private record Schedule(int[] watts, int[][] setpoints) {}

  private final List<String> history = new ArrayList<>();
  private final Map<ChangeStamp, List<String>> payloadsByStamp = new HashMap<>();
  private final List<DeliveryDay> days = new ArrayList<>();
  private final int[] runCounts = new int[DAY_COUNT];

  /** The days whose newest run has counted the home, and has not yet told it the result. */
  private final BitSet unlearnedDays = new BitSet();

  private SplittableRandom random;
  private Schedule schedule;
  private Optional<Path> oldDisk = Optional.empty();
  private int minute;
  private int plannedDayCount;
  private int selectionCount;
  private boolean losesDiskWithoutResult;

  static IntStream listSeeds() {
    int firstSeed = Integer.getInteger("treeplan.firstHistory", 0);
    return IntStream.range(
        firstSeed, firstSeed + Integer.getInteger("treeplan.historyCount", DEFAULT_SEED_COUNT));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void eachLoadRunsOnceAndNoElapsedSlotChanges(int seed) throws IOException {
    random = new SplittableRandom(seed);
    LocalDate first = LocalDate.parse(FIRST_DATES.get(seed % FIRST_DATES.size()));
    first
        .datesUntil(first.plusDays(DAY_COUNT + 1))
        .forEach(date -> days.add(new DeliveryDay(date, ZONE, 900)));
    setMinute(-12 * 60);
    schedule = readSchedule();

    while (minute < getStart(DAY_COUNT) + 8 * 60) {
      if (plannedDayCount < DAY_COUNT && minute >= getStart(plannedDayCount) - 12 * 60) {
        recordEvent("a day of %s hours".formatted(days.get(plannedDayCount).getSlotCount() / 4));
        submitPlans(plannedDayCount++, "");
      } else {
        applyEvent();
      }
      storeKnownBackups();
      checkInvariants();
    }

    assertThat(selectionCount).isPositive();
    COMPLETED_SEEDS.add(seed);
    COMPLETED_EVENTS.add(history.toString());
  }

  @AfterAll
  static void checkCoverageOfDefaultSeeds() {
    if (IntStream.range(0, DEFAULT_SEED_COUNT).allMatch(COMPLETED_SEEDS::contains)) {
      String events = COMPLETED_EVENTS.toString();
      Stream<String> revisions =
          IntStream.of(STEP_MINUTES)
              .mapToObj(
                  "from [1-9]\\d* to \\d+ in steps of %s, [^\\n]*\\n\\d+: status 200"::formatted);
      Stream<String> others =
          Stream.of(
              "opt-out of day .: true",
              "opt-out of day .: false",
              "next_run=true",
              "amendment of day",
              "restore before",
              "lost disk",
              "old disk",
              "read and submitted: 200",
              "a day of 23 hours",
              "a day of 25 hours");
      assertThat(Stream.concat(revisions, others))
          .allMatch(pattern -> Pattern.compile(pattern).matcher(events).find());
    }
  }

  @Test
  void anOldDiskKeepsTheRestoredRecordOfADayThatHasEnded() throws IOException {
    eachLoadRunsOnceAndNoElapsedSlotChanges(23_371);
  }

  @Test
  void aNumberFromAFastClockDoesNotMakePlansIncludeALaterNight() throws IOException {
    eachLoadRunsOnceAndNoElapsedSlotChanges(22_218);
  }

  @Test
  void plansThatAreSubmittedAgainStartNoLoadInThePast() throws IOException {
    eachLoadRunsOnceAndNoElapsedSlotChanges(23_279);
  }

  @Test
  void aRevisionOnAnOldDiskAtTheStartOfASlotKeepsTheEnergy() throws IOException {
    eachLoadRunsOnceAndNoElapsedSlotChanges(3033);
  }

  static IntStream listFurtherSeeds() {
    return listSeeds().filter(seed -> seed % 4 == 0).map(seed -> 1_000_000 + seed);
  }

  @ParameterizedTest
  @MethodSource("listFurtherSeeds")
  void aDiskMayBeLostOnADateWithoutAResult(int seed) throws IOException {
    losesDiskWithoutResult = true;
    eachLoadRunsOnceAndNoElapsedSlotChanges(seed);
  }

  private void applyEvent() throws IOException {
    int[] open =
        IntStream.range(0, plannedDayCount)
            .filter(day -> minute < getStart(day) + 32 * 60)
            .toArray();
    int day = open[random.nextInt(open.length)];
    TestRounds runs = getLedger(days.get(day).date());
    switch (random.nextInt(26)) {
      case 0, 1, 2, 3 -> submitPlans(day, "");
      case 4 -> submitPlans(day, "?next_run=true");
      case 5, 6 -> assertThat(changeOptOut(day)).as("%s", history).isEqualTo(200);
      case 7, 8, 9, 13 -> {
        connectHost();
        completeRun(day, runs);
      }
      case 10 -> {
        if (runCounts[day] > 0) {
          connectHost();
          recordEvent("restore before the last run of day " + day);
          runCounts[day]--;
          runs.loseLatestRun();
        }
      }
      case 11 -> {
        recordEvent("restart, and a copy of the disk");
        restartOffline(0);
        connectHost();
        oldDisk = Optional.of(copyDisk());
      }
      case 12, 14 -> replaceDisk(day);
      case 17 -> resubmitPlans(day);
      case 15 -> restartOffline(0);
      case 16 -> {
        restartOffline(random.nextInt(-48 * 60, 8 * 60));
        sendOfflineRequest(day);
        connectHost();
      }
      default -> setMinute(minute + 5 * random.nextInt(1, 30));
    }
  }

  /**
   * Plans that a restore has lost cannot be read, and those that time has overtaken are refused.
   */
  private void resubmitPlans(int day) {
    String route = "/v1/agents/a/plans/" + days.get(day).date();
    HttpResponse<String> read = server.sendRequest("GET", route, "a-token", "");
    if (read.statusCode() == 200) {
      int status = server.sendRequest("PUT", route, "a-token", read.body()).statusCode();
      recordEvent("the plans of day %s are read and submitted: %s".formatted(day, status));
      assertThat(status).as("%s", history).isIn(200, 409);
    }
  }

  private int changeOptOut(int day) {
    boolean isOptedOut = random.nextBoolean();
    recordEvent("opt-out of day " + day + ": " + isOptedOut);
    return fetchStatus(isOptedOut ? "PUT" : "DELETE", "opt-out/" + days.get(day).date(), "");
  }

  /** The planner knows the true instruction and time, so the host may refuse its plans. */
  private void sendOfflineRequest(int day) {
    int status = random.nextBoolean() ? changeOptOut(day) : sendPlans(day, "").statusCode();
    assertThat(status).as("%s", history).isIn(200, 400, 409);
  }

  /** The process has stored the time of its last slot. */
  private void restartOffline(int clockErrorMinutes) throws IOException {
    connectHost();
    recordEvent("offline restart with a clock error of " + clockErrorMinutes);
    api.checkTime();
    rounds.close();
    host.hasQuorum = false;
    host.hasLedgerTime = false;
    localClockError = Duration.ofMinutes(clockErrorMinutes);
    restartHost();
  }

  /** Tells the host the time, the results and the backups that it lacks. */
  private void connectHost() {
    boolean learnsRun = !unlearnedDays.isEmpty();
    unlearnedDays.stream()
        .forEach(
            day -> {
              recordEvent("the host learns the run of day " + day);
              getLedger(days.get(day).date()).finishRun();
            });
    unlearnedDays.clear();
    if (!host.hasQuorum) {
      recordEvent("connection");
      host.hasLedgerTime = true;
      localClockError = Duration.ZERO;
      api.checkTime();
      readBackups();
    }
    if (learnsRun) {
      // The planner must know the new night before its next request.
      checkInvariants();
    }
  }

  private void storeKnownBackups() {
    if (host.hasQuorum && unlearnedDays.isEmpty()) {
      storeBackups();
    }
  }

  private void replaceDisk(int day) throws IOException {
    if (losesDiskWithoutResult
        || Arrays.stream(runCounts, 0, plannedDayCount).allMatch(count -> count > 0)) {
      connectHost();
      storeBackups();
      Optional<Path> disk = oldDisk.filter(unused -> random.nextBoolean());
      recordEvent(disk.isPresent() ? "old disk" : "lost disk");
      if (disk.isPresent()) {
        replaceDisk(disk.get());
      } else {
        loseDisk();
      }
      if (random.nextBoolean()) {
        sendOfflineRequest(day);
      }
      connectHost();
    }
  }

  private void completeRun(int day, TestRounds runs) {
    int leadMinutes = 5 * random.nextInt(1, 12);
    if (minute + leadMinutes < getStart(day + 1) - 30) {
      int[] eligible =
          runs.openRun(Duration.ofMinutes(leadMinutes)).getCandidates().eligibleIndexes();
      int index = eligible[random.nextInt(eligible.length)];
      recordEvent(
          "%s of day %s with a lead of %s counts plan %s"
              .formatted(runCounts[day] == 0 ? "run" : "amendment", day, leadMinutes, index));
      runCounts[day]++;
      runs.setTotalWatts(random.longs(runs.getRequest().getSlotCount(), 0, 1_000_000).toArray());
      runs.countPlan(index);
      if (random.nextInt(4) == 0) {
        recordEvent("the host does not learn that run yet");
        unlearnedDays.set(day);
      } else {
        runs.finishRun();
        assertThat(findInstruction(day).source()).as("%s", history).isEqualTo("selection");
      }
    }
  }

  private void submitPlans(int day, String query) {
    HttpResponse<String> response = sendPlans(day, query);
    assertThat(response.statusCode()).as("%s after %s", response.body(), history).isEqualTo(200);
  }

  /** The planner keeps each load that has begun, and includes the previous date's night. */
  private HttpResponse<String> sendPlans(int day, String query) {
    int start = getStart(day);
    int stepMinutes = drawStepMinutes(start);
    int firstMinute =
        minute <= start || random.nextInt(3) == 0
            ? 0
            : (minute - start) / stepMinutes * stepMinutes;
    int endMinute = 60 * random.nextInt(33, 44);
    endMinute += endMinute - firstMinute == 24 * 60 ? 60 : 0;
    boolean repeatsNightSetpoints = random.nextBoolean();
    String fullQuery =
        query.isEmpty() && !repeatsNightSetpoints && random.nextBoolean() ? "?overlap=add" : query;
    int forecastRiseWatts = random.nextInt(MAX_FORECAST_RISE_WATTS);
    var plans = new PlanBuilder[random.nextInt(1, 4)];
    var starts = new ArrayList<Integer>();
    for (int index = 0; index < plans.length; index++) {
      PlanBuilder plan =
          new PlanBuilder(days.get(day), firstMinute / 60.0, endMinute / 60.0)
              .setStepMinutes(stepMinutes)
              .addPower(0, 48, forecastRiseWatts);
      for (Load load : LOADS) {
        int loadStart = drawLoadStart(start, load, stepMinutes);
        starts.add(loadStart);
        plan.addLoad(load.name, loadStart / 60.0, (loadStart + load.minutes) / 60.0, load.watts);
      }
      for (int night = 0; night < 9 * 60; night++) {
        plan.addLoad(
            repeatsNightSetpoints ? LOADS.get(0).name : "unnamed",
            night / 60.0,
            (night + 1) / 60.0,
            schedule.setpoints[0][start + night]);
      }
      plans[index] = plan;
    }
    recordEvent(
        "plans%s for day %s from %s to %s in steps of %s, with loads at %s"
            .formatted(fullQuery, day, firstMinute, endMinute, stepMinutes, starts));
    String route = "/v1/agents/a/plans/" + days.get(day).date() + fullQuery;
    var response = server.sendRequest("PUT", route, "a-token", formatPlans(plans));
    recordEvent("status " + response.statusCode());
    return response;
  }

  /** Returns a step in which the plan can repeat the loads that it must keep. */
  private int drawStepMinutes(int start) {
    int[] fitting =
        IntStream.of(STEP_MINUTES)
            .filter(
                step ->
                    IntStream.range(start + 1, Math.max(start + 9 * 60, minute + 3 * 60 + 1))
                        .filter(time -> time % step != 0)
                        .noneMatch(
                            time ->
                                Arrays.stream(schedule.setpoints)
                                    .anyMatch(values -> values[time] != values[time - 1])))
            .toArray();
    return fitting[random.nextInt(fitting.length)];
  }

  private int drawLoadStart(int start, Load load, int stepMinutes) {
    int[] values = schedule.setpoints[LOADS.indexOf(load)];
    int planned =
        IntStream.range(load.firstMinute, load.endMinute)
            .filter(time -> values[start + time] != 0)
            .findFirst()
            .orElse(Integer.MAX_VALUE);
    int[] possible =
        IntStream.rangeClosed(load.firstMinute, load.endMinute - load.minutes)
            .filter(time -> time % stepMinutes == 0 && start + time > minute)
            .toArray();
    return planned <= minute - start || possible.length == 0
        ? planned
        : possible[random.nextInt(possible.length)];
  }

  private void checkInvariants() {
    Schedule next = readSchedule();
    if (!Arrays.deepEquals(next.setpoints, schedule.setpoints)) {
      recordEvent(
          "the setpoints change at "
              + Arrays.stream(next.setpoints).map(HomeHistoryTest::listChangeMinutes).toList());
    }
    int elapsedCount = Math.max(0, minute);
    for (int index = 0; index < LOADS.size(); index++) {
      assertThat(
              Arrays.mismatch(
                  next.setpoints[index],
                  0,
                  elapsedCount,
                  schedule.setpoints[index],
                  0,
                  elapsedCount))
          .as("the first changed minute of device %s after %s", index, history)
          .isNegative();
      checkLoads(LOADS.get(index), next.setpoints[index]);
    }
    int endedCount = elapsedCount / 15 * 15;
    assertThat(Arrays.mismatch(next.watts, 0, endedCount, schedule.watts, 0, endedCount))
        .as("the first minute with a changed power after %s", history)
        .isNegative();
    for (int start = 0; start < getStart(plannedDayCount); start += 15) {
      int first = start;
      double loadWatts =
          Arrays.stream(next.setpoints)
                  .mapToInt(values -> Arrays.stream(values, first, first + 15).sum())
                  .sum()
              / 15.0;
      assertThat(next.watts[start] - loadWatts - PlanBuilder.BASE_WATTS)
          .as("the forecast at minute %s after %s", start, history)
          .isBetween(-1.0, (double) MAX_FORECAST_RISE_WATTS);
    }
    IntStream.range(0, plannedDayCount).forEach(this::checkSelection);
    Endpoint unused = Endpoint.createLoopback(1);
    var cluster =
        new ClusterConfig(List.of(new ClusterConfig.Replica(unused, unused, unused)), ZONE, 900);
    var checker =
        new ViewChecker(
            AGENT, api.getInstructions(), new HomeSchedule(cluster, host, store, rounds));
    checker.checkViews(history);
    checker.checkStamp(payloadsByStamp, history);
    schedule = next;
  }

  private static List<Integer> listChangeMinutes(int[] values) {
    return IntStream.range(1, values.length)
        .filter(time -> values[time] != values[time - 1])
        .boxed()
        .toList();
  }

  private void checkLoads(Load load, int[] values) {
    int[] running = IntStream.range(0, values.length).filter(time -> values[time] != 0).toArray();
    assertThat(running.length)
        .as("the minutes of %s after %s", load.name, history)
        .isEqualTo(plannedDayCount * load.minutes);
    for (int day = 0; day < plannedDayCount; day++) {
      int first = running[day * load.minutes];
      assertThat(first - getStart(day))
          .as("the start of %s after %s", load.name, history)
          .isBetween(load.firstMinute, load.endMinute - load.minutes);
      assertThat(Arrays.copyOfRange(values, first, first + load.minutes))
          .as("the run of %s after %s", load.name, history)
          .containsOnly(load.watts);
    }
  }

  private void checkSelection(int day) {
    InstructionReader.InstructionView instruction = findInstruction(day);
    if (instruction.source().equals("selection") && !unlearnedDays.get(day)) {
      TestRounds runs = getLedger(days.get(day).date());
      Freeze freeze = runs.getRequest().getFreeze();
      int[] values = instruction.plan().values();
      int end = Math.min(freeze.endSlot(), values.length);
      assertThat(Arrays.copyOfRange(values, freeze.firstSlot(), end))
          .as("the selection of day %s after %s", day, history)
          .isEqualTo(
              Arrays.copyOfRange(
                  runs.findCountedPlan().orElseThrow().watts(), freeze.firstSlot(), end));
      selectionCount++;
    }
  }

  private InstructionReader.InstructionView findInstruction(int day) {
    return api.getInstructions().findInstruction(AGENT, days.get(day).date()).orElseThrow();
  }

  private Schedule readSchedule() {
    var read = new Schedule(new int[MINUTE_COUNT], new int[LOADS.size()][MINUTE_COUNT]);
    for (DeliveryDay day : days) {
      for (Slot slot : api.getInstructions().listSlots(AGENT, day.date())) {
        int from = toMinute(slot.start());
        int to = toMinute(slot.end());
        Arrays.fill(read.watts, from, to, slot.watts());
        for (int index = 0; index < LOADS.size(); index++) {
          int value = slot.setpoints().getOrDefault(LOADS.get(index).name, 0).intValue();
          Arrays.fill(read.setpoints[index], from, to, value);
        }
      }
    }
    return read;
  }

  private void setMinute(int next) {
    minute = next;
    setTime(days.get(0).getStart().plusSeconds(60L * minute + 1));
  }

  private void recordEvent(String event) {
    history.add("%n%s: %s".formatted(minute, event));
  }

  private int getStart(int day) {
    return toMinute(days.get(day).getStart());
  }

  private int toMinute(Instant time) {
    return (int) Duration.between(days.get(0).getStart(), time).toMinutes();
  }
}
