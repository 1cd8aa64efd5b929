package org.treeplan.node.hostapi;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.IntToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.treeplan.core.calendar.DeliveryDay;
import org.treeplan.core.calendar.Horizon;
import org.treeplan.core.plan.FixedLoad;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.node.config.AgentConfig;
import org.treeplan.node.config.ClusterConfig;
import org.treeplan.node.config.Endpoint;
import org.treeplan.node.hostapi.InstructionReader.InstructionView;
import org.treeplan.node.http.Json;
import org.treeplan.node.plans.JsonPlans;
import org.treeplan.node.plans.PlanStore;
import org.treeplan.node.plans.PlanVersion;
import org.treeplan.node.plans.RoundFiles;
import org.treeplan.node.plans.Submission;
import org.treeplan.node.storage.DurableFiles;
import org.treeplan.protocol.host.KnownRound;
import org.treeplan.protocol.runtime.RefusedException;

/**
 * Applies seeded random histories to one home over three days, of which the second has 25 hours.
 * Each day's plans run one device for one hour, at a power that identifies the day.
 */
class HomeScheduleTest {
  private static final ZoneId ZONE = ZoneId.of("Europe/Amsterdam");
  private static final LocalDate FIRST_DATE = LocalDate.parse("2027-10-30");
  private static final int DAY_COUNT = 3;
  private static final int BASE_WATTS = 300;
  private static final int SOLAR_WATTS = 1000 << DAY_COUNT;
  private static final int LOOKAHEAD_HOURS = 12;
  private static final AgentConfig AGENT =
      new AgentConfig("a", 0, new byte[32], "a-token", 100_000, 32, false);

  /** A confirmed submission. Only runs that open after {@code reservedAfterMillis} may use it. */
  private record Request(Submission submission, long reservedAfterMillis) {}

  /** What the test knows about one day. */
  private final class Day {
    final int number;
    final DeliveryDay calendar;
    final String date;
    final TestRounds ledger;
    boolean hasPlans;
    boolean isOptedOut;

    /** Whether {@code oldDisk} lacks a submission or a change of the opt-out. */
    boolean hasRequestSinceCopy;

    /** Null before the first submission, and after the disk has lost it. */
    Submission submitted;

    /** The submissions that are neither replaced nor lost, newest first. */
    final List<Request> requests = new ArrayList<>();

    /** The reservation of the request in force at the last check since midnight; -1 without one. */
    long servedReservation = -1;

    /** The run and the round of that check. */
    Optional<String> servedRound = Optional.empty();

    Day(int number) {
      this.number = number;
      calendar = new DeliveryDay(FIRST_DATE.plusDays(number), ZONE, 3600);
      date = calendar.date().toString();
      ledger = new TestRounds(AGENT, calendar);
    }

    int getDeviceWatts() {
      return 1000 << number;
    }

    boolean isRunning(int watts) {
      return (Math.floorDiv(watts - BASE_WATTS, 1000) & 1 << number) != 0;
    }

    int getCurrentHour() {
      return (int) Math.floorDiv(Duration.between(calendar.getStart(), now).toMinutes(), 60);
    }

    boolean isNextDayFinal() {
      return number + 1 < DAY_COUNT && days.get(number + 1).ledger.hasResult();
    }

    Optional<InstructionView> findInstruction() {
      return reader.findInstruction(AGENT, calendar.date());
    }
  }

  private final List<Day> days = IntStream.range(0, DAY_COUNT).mapToObj(Day::new).toList();
  private final HostApiTest.ScriptedHost host = new HostApiTest.ScriptedHost();
  private final Map<Instant, Integer> elapsedWatts = new HashMap<>();
  private final Map<Instant, Map<String, Number>> elapsedSetpoints = new HashMap<>();
  private final List<String> history = new ArrayList<>();
  @TempDir Path root;
  private Path directory;
  private Path oldDisk;
  private boolean hasFaults;
  private boolean variesPlans;
  private boolean includesKnownIssues;
  private SplittableRandom random;
  private Instant now;
  private PlanStore store;
  private RoundFiles rounds;
  private PlanEditor editor;
  private InstructionReader reader;

  /** The day whose latest round the disconnected host has yet to learn. */
  private Day unsynchronized;

  static IntStream listSeeds() {
    int firstSeed = Integer.getInteger("treeplan.firstHistory", 0);
    return IntStream.range(firstSeed, firstSeed + Integer.getInteger("treeplan.historyCount", 24));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void everyDeviceRunsOnceAndNoElapsedSlotChanges(int seed) throws IOException {
    applyHistory(seed);
  }

  /**
   * Adds reserved and refused plans, missed and lost runs, read errors and requests for past days.
   */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void faultsAndLateRequestsChangeNoElapsedSlot(int seed) throws IOException {
    hasFaults = true;
    applyHistory(seed);
  }

  /**
   * Adds new forecasts, solar power, plans that start late or end at midnight, repeated
   * submissions, write errors, damaged plans, repeated backups and slow clocks.
   */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void newForecastsAndPlanLengthsRunEveryDeviceOnce(int seed) throws IOException {
    hasFaults = true;
    variesPlans = true;
    applyHistory(seed);
  }

  @Test
  void aRunThatIsLearnedLateRepeatsNoLoad() throws IOException {
    newForecastsAndPlanLengthsRunEveryDeviceOnce(5061);
  }

  @Test
  @ExpectedToFail(
      value = "a backup has no setpoints that tell a night load from the base load",
      withExceptions = AssertionError.class)
  void aShorterRevisionRemovesTheNightLoadOfABackup() throws IOException {
    includesKnownIssues = true;
    newForecastsAndPlanLengthsRunEveryDeviceOnce(6543);
  }

  @Test
  @ExpectedToFail(
      value = "an old disk lacks a revision that no round has counted",
      withExceptions = AssertionError.class)
  void aLostRunAndAReplacedDiskChangeNoElapsedSlot() throws IOException {
    includesKnownIssues = true;
    faultsAndLateRequestsChangeNoElapsedSlot(5093);
  }

  @ParameterizedTest
  @CsvSource({
    "5061,false",
    "5096,false",
    "6604,false",
    "7330,false",
    "5093,true",
    "6617,true",
    "8657,true",
    "20126,true",
    "20215,true"
  })
  void historiesWithReservedPlansAndLateOrLostRunsHold(int seed, boolean hasNewForecasts)
      throws IOException {
    hasFaults = true;
    variesPlans = hasNewForecasts;
    applyHistory(seed);
  }

  private void applyHistory(int seed) throws IOException {
    random = new SplittableRandom(seed);
    directory = root.resolve("disk");
    setTime(days.get(0).calendar.getStart().minus(Duration.ofMinutes(11 * 60 + 30)));
    startHost();
    oldDisk = copyDisk();
    while (days.get(DAY_COUNT - 1).getCurrentHour() < 24) {
      List<Day> open =
          days.stream()
              .filter(
                  day ->
                      day.getCurrentHour() >= -24 && day.getCurrentHour() < (hasFaults ? 44 : 30))
              .toList();
      applyEvent(open.get(random.nextInt(open.size())));
      checkSchedule();
    }
  }

  private void applyEvent(Day day) throws IOException {
    int event = random.nextInt(variesPlans ? 32 : hasFaults ? 26 : 20);
    history.add("day %d, hour %d: event %d".formatted(day.number, day.getCurrentHour(), event));
    switch (event) {
      case 0, 1, 2, 26 -> submitPlans(day, 0);
      case 3, 4, 5, 6 -> commitRun(day, false);
      case 7, 8 -> setOptOut(day, !day.isOptedOut);
      case 9 -> optOutAndUndo(day);
      case 10 -> startHost();
      case 11 -> {
        oldDisk = copyDisk();
        days.forEach(copied -> copied.hasRequestSinceCopy = false);
      }
      case 12 -> restoreDisk();
      case 13, 14 -> reconnectHost();
      case 20, 21 -> reservePlans(day);
      case 22 -> commitRun(day, true);
      case 23 -> loseLatestRun(day);
      case 24 -> failReads(day);
      case 25 -> submitConflictingPlan(day);
      case 27 -> failWrite(day);
      case 28 -> damageAndRepeatPlans(day);
      case 29 -> fetchBackupAgain(day);
      case 30 -> optOutUnderASlowClock(day);
      case 31 -> repeatSubmission(day);
      default -> setTime(now.plus(Duration.ofHours(1 + random.nextInt(3))));
    }
  }

  private void reservePlans(Day day) throws IOException {
    if (day.submitted != null && day.ledger.hasResult()) {
      submitPlans(day, now.toEpochMilli());
      setTime(now.plusSeconds(1));
    }
  }

  private void failWrite(Day day) throws IOException {
    if (day.submitted != null) {
      Path plans = directory.resolve("plans").resolve(day.date);
      Path intact = Files.move(plans, root.resolve("intact"));
      Files.createFile(plans);
      assertThatThrownBy(
              () -> editor.setOptOut(AGENT, day.calendar, !day.isOptedOut), "%s", history)
          .isInstanceOfAny(IOException.class, RefusedException.class);
      Files.delete(plans);
      Files.move(intact, plans);
    }
  }

  /** Truncates the day's plan files. The home then repeats its submission, as the guide asks. */
  private void damageAndRepeatPlans(Day day) throws IOException {
    if (day.submitted != null
        && day.requests.size() == 1
        && day.getCurrentHour() < 0
        && day.number == 0) {
      try (Stream<Path> files = Files.list(directory.resolve("plans").resolve(day.date))) {
        for (Path file : files.filter(Files::isRegularFile).toList()) {
          Files.write(file, new byte[0]);
        }
      }
      startHost();
      assertThat(store.findLatest(0, day.date)).isEmpty();
      assertThat(store.getDamagedFiles()).isNotEmpty();
      editor.submitPlans(AGENT, day.calendar, day.submitted, 0);
    }
  }

  private void repeatSubmission(Day day) throws IOException {
    if (day.submitted != null && day.requests.get(0).reservedAfterMillis() == 0) {
      editor.submitPlans(AGENT, day.calendar, day.submitted, 0);
    }
  }

  private void fetchBackupAgain(Day day) {
    if (unsynchronized == null
        && rounds.getRounds(day.date).rounds().stream()
            .limit(1)
            .anyMatch(round -> !round.restoredPlans().isEmpty())) {
      storeRound(day, day.ledger.createRound(now, List.of(day.ledger.restorePlan(store))));
    }
  }

  private void optOutUnderASlowClock(Day day) throws IOException {
    new ClockWatcher(editor, List.of(AGENT)).checkTime();
    rounds.close();
    host.hasLedgerTime = false;
    startHost();
    setOptOut(day, !day.isOptedOut);
    checkSchedule();
    host.hasLedgerTime = true;
  }

  private void loseLatestRun(Day day) {
    if (unsynchronized == null && day.submitted != null && !history.contains("restored")) {
      Set<Long> lostRuns = day.ledger.loseLatestRun();
      rounds.updateRounds(day.date, known -> known.withLostRuns(lostRuns));
      rounds.close();
    }
  }

  /**
   * Sends a request while one file cannot be read. The request must be refused, and have no effect.
   */
  private void failReads(Day day) throws IOException {
    Path file =
        directory
            .resolve(List.of("plans", "rounds", "rounds/served").get(random.nextInt(3)))
            .resolve(day.date);
    if (!Files.exists(file) || day.submitted == null) {
      return;
    }
    boolean wasOptedOut = store.hasPersistentOptOut(0, day.date);
    Path intact = Files.move(file, root.resolve("intact"));
    Files.createSymbolicLink(file, file);
    startHost();
    assertThatThrownBy(() -> editor.setOptOut(AGENT, day.calendar, !wasOptedOut))
        .isInstanceOf(RefusedException.class);
    Files.delete(file);
    Files.move(intact, file);
    assertThat(store.hasPersistentOptOut(0, day.date)).isEqualTo(wasOptedOut);
  }

  /**
   * Moves the device from an elapsed hour to the current one, or from a later hour to the first.
   */
  private void submitConflictingPlan(Day day) {
    if (!day.hasPlans || day.getCurrentHour() < 1 || day.getCurrentHour() >= 24) {
      return;
    }
    int[] watts = day.findInstruction().orElseThrow().plan().values().clone();
    int hour = findHour(day, watts);
    watts[hour] -= day.getDeviceWatts();
    watts[hour < day.getCurrentHour() ? day.getCurrentHour() : 0] += day.getDeviceWatts();
    if (variesPlans && !hasSetpoint(day, hour)) {
      // A backup has no setpoints, so solar power would hide the move.
      return;
    }
    int riseWatts = variesPlans ? 50 : 0;
    Arrays.setAll(watts, slot -> watts[slot] + riseWatts);
    var submission =
        new Submission(
            new PlanSet(new int[][] {watts}, new long[1], 0),
            variesPlans ? List.of(createAnnotation(day, watts)) : List.of());
    assertThatThrownBy(() -> editor.submitPlans(AGENT, day.calendar, submission, 0), "%s", history)
        .hasMessageContaining("in the elapsed slots");
  }

  private boolean hasSetpoint(Day day, int hour) {
    return reader
        .requireInstruction(AGENT, day.date)
        .dayPlan()
        .setpoints()
        .getValues(hour)
        .containsValue(day.getDeviceWatts());
  }

  /** Follows the household guide: the plans include the previous day's load after midnight. */
  private void submitPlans(Day day, long reservedAfterMillis) throws IOException {
    int daySlotCount = day.calendar.getSlotCount();
    int slotCount = daySlotCount + LOOKAHEAD_HOURS;
    if (day.getCurrentHour() >= daySlotCount
        || (!day.hasPlans
            && (day.getCurrentHour() >= 0 || day.isNextDayFinal() || hasPlansAfter(day)))) {
      return;
    }
    int[] included = createForecast(day, slotCount);
    int instructedHour =
        day.findInstruction().map(view -> findHour(day, view.plan().values())).orElse(slotCount);
    int endHour = day.isNextDayFinal() ? daySlotCount : slotCount;
    int[] hours =
        day.hasPlans && (instructedHour < day.getCurrentHour() || instructedHour >= endHour)
            ? new int[] {instructedHour}
            : random.ints(4, Math.max(0, day.getCurrentHour()), endHour).distinct().toArray();
    boolean endsAtMidnight =
        variesPlans
            && Arrays.stream(hours).allMatch(hour -> hour < daySlotCount)
            && random.nextBoolean();
    // See aShorterRevisionRemovesTheNightLoadOfABackup.
    boolean omitsLoadOfBackup =
        endsAtMidnight
            && day.submitted == null
            && day.hasPlans
            && instructedHour >= daySlotCount
            && days.stream().skip(day.number + 1).limit(1).anyMatch(next -> next.submitted != null);
    int[][] watts = new int[hours.length][];
    for (int index = 0; index < hours.length; index++) {
      watts[index] = Arrays.copyOf(included, endsAtMidnight ? daySlotCount : slotCount);
      watts[index][hours[index]] += day.getDeviceWatts();
    }
    // Plans that equal the last ones would be a retry, which includes the earlier load.
    long[] localCosts = random.longs(hours.length, 0, 1_000_000).toArray();
    Submission submission =
        variesPlans && day.getCurrentHour() > 2 && random.nextBoolean()
            ? parseLatePlans(day, watts, localCosts)
            : new Submission(
                new PlanSet(watts, localCosts, 0),
                Arrays.stream(watts).map(plan -> createAnnotation(day, plan)).toList());
    history.add("hours " + Arrays.toString(hours) + " of " + watts[0].length);
    try {
      editor.submitPlans(AGENT, day.calendar, submission, reservedAfterMillis);
    } catch (RefusedException refusal) {
      if (omitsLoadOfBackup) {
        assertThat(refusal).as("%s", history).hasMessageContaining("ends before a similar load");
        return;
      }
      assertThat(Arrays.stream(watts))
          .as("%s after %s", refusal, history)
          .anyMatch(plan -> movesForecastEnergy(day, plan));
      return;
    }
    day.submitted = submission;
    day.hasPlans = true;
    day.requests.removeIf(request -> request.reservedAfterMillis() >= reservedAfterMillis);
    day.requests.add(0, new Request(day.submitted, reservedAfterMillis));
    day.hasRequestSinceCopy = true;
    if (omitsLoadOfBackup && !includesKnownIssues) {
      // The remedy of that known issue.
      submitPlans(days.get(day.number + 1), 0);
    }
  }

  /** The guide takes any change for a load that leaves the imported energy exactly as it was. */
  private boolean movesForecastEnergy(Day day, int[] plan) {
    int[] served = day.findInstruction().orElseThrow().plan().values();
    int[] changes =
        IntStream.range(0, Math.min(plan.length, served.length))
            .map(hour -> Math.max(0, plan[hour]) - Math.max(0, served[hour]))
            .toArray();
    return variesPlans
        && Arrays.stream(changes).sum() == 0
        && Arrays.stream(changes).limit(Math.max(0, day.getCurrentHour())).sum() != 0;
  }

  /** Returns the power without the day's own device. */
  private int[] createForecast(Day day, int slotCount) {
    int[] watts = new int[slotCount];
    Arrays.fill(watts, BASE_WATTS + (variesPlans ? random.nextInt(400, 500) : 0));
    if (variesPlans && day.number != 1) {
      IntStream.range(9, 17).forEach(hour -> watts[hour] -= SOLAR_WATTS);
    }
    if (day.number > 0) {
      Day previous = days.get(day.number - 1);
      int[] night =
          previous.findInstruction().stream()
              .flatMapToInt(view -> Arrays.stream(view.plan().values()))
              .skip(previous.calendar.getSlotCount())
              .toArray();
      IntStream.range(0, night.length)
          .filter(hour -> previous.isRunning(night[hour]))
          .forEach(hour -> watts[hour] += previous.getDeviceWatts());
    }
    return watts;
  }

  private static Submission.Annotation createAnnotation(Day day, int[] watts) {
    return new Submission.Annotation(
        Optional.empty(), Optional.of(Json.format(createPayload(day, watts))));
  }

  private static Map<String, int[]> createPayload(Day day, int[] watts) {
    return Map.of(
        "P_deferrable" + day.number,
        Arrays.stream(watts)
            .map(value -> day.isRunning(value) ? day.getDeviceWatts() : 0)
            .toArray());
  }

  /** Returns the submission of {@code watts} from the current hour on. */
  private Submission parseLatePlans(Day day, int[][] watts, long[] localCosts) {
    var plans = new ArrayList<Map<String, Object>>();
    for (int index = 0; index < watts.length; index++) {
      int[] values = Arrays.copyOfRange(watts[index], day.getCurrentHour(), watts[index].length);
      plans.add(
          Map.of(
              "start",
              day.calendar.getStart().plus(Duration.ofHours(day.getCurrentHour())),
              "duration",
              Duration.ofHours(values.length),
              "unit",
              "W",
              "values",
              values,
              "cost",
              localCosts[index] / 1e6,
              "payload",
              createPayload(day, values)));
    }
    return new JsonPlans(
            Horizon.ofHours(day.calendar, LOOKAHEAD_HOURS),
            editor.schedule().findScheduledPlan(AGENT, day.calendar),
            AGENT.powerLimitWatts())
        .parseSubmission(Json.format(Map.of("plans", plans)).getBytes(StandardCharsets.UTF_8));
  }

  private boolean hasPlansAfter(Day day) {
    return days.stream().skip(day.number + 1).anyMatch(later -> later.hasPlans);
  }

  private void commitRun(Day day, boolean isMissed) {
    if (!day.hasPlans || unsynchronized != null || day.getCurrentHour() >= 22) {
      return;
    }
    day.ledger.openRun(now, day.isNextDayFinal());
    int[] before = day.findInstruction().orElseThrow().plan().values();
    int[] expected = before;
    if (day.submitted != null) {

      KnownRound round = day.ledger.createRound(now, List.of());
      Request request = findRequestInForce(day, Optional.of(round));
      PlanSet plans = findVersion(day, request).getPlans();
      int[] indexes =
          findContinuingPlans(
              day,
              plans,
              createFixedLoad(day, round),
              createElapsedLoad(day, day.getCurrentHour()));
      assertThat(indexes).as("the plans that continue after %s", history).isNotEmpty();
      int index = indexes[random.nextInt(indexes.length)];
      if (!variesPlans && request.reservedAfterMillis() == 0) {
        assertThat(createFixedLoad(day, round).computeDistanceWatts(plans.getWatts(index)))
            .as("the difference in the frozen slots after %s", history)
            .isZero();
      }
      day.ledger.commitPlan(store, plans, index);
      expected =
          hasFaults ? keepElapsedSlots(day, before, plans.getWatts(index)) : plans.getWatts(index);
      day.ledger.backUpInstruction(store, expected);
    }
    unsynchronized = day;
    if (isMissed) {
      return;
    }
    if (random.nextInt(4) == 0) {
      // A disconnected host keeps the run's last round that it knows, here its inherited state.
      storeRound(day, day.ledger.createInheritedRound());
      return;
    }
    reconnectHost();
    InstructionView instruction = day.findInstruction().orElseThrow();
    assertThat(instruction.plan().values()).as("%s", history).isEqualTo(expected);
    assertThat(instruction.source()).as("%s", history).isEqualTo("selection");
  }

  /**
   * Reserved plans, and those of a request after their end, have their own values in elapsed slots.
   */
  private int[] keepElapsedSlots(Day day, int[] served, int[] plan) {
    int count =
        day.requests.size() > 1 || day.getCurrentHour() >= served.length
            ? Math.max(0, Math.min(day.getCurrentHour(), served.length))
            : 0;
    int[] watts = Arrays.copyOf(plan, Math.max(plan.length, count));
    System.arraycopy(served, 0, watts, 0, count);
    return watts;
  }

  private PlanVersion findVersion(Day day, Request request) {
    return store.listLatest(0, day.date).stream()
        .filter(
            version -> version.getSubmitted().plans().hasSameContent(request.submission().plans()))
        .findFirst()
        .orElseThrow(() -> new AssertionError("a confirmed submission is gone after " + history));
  }

  private void reconnectHost() {
    if (unsynchronized != null) {
      storeRound(unsynchronized, unsynchronized.ledger.createRound(now, List.of()));
      unsynchronized = null;
    }
  }

  private void storeRound(Day day, KnownRound round) {
    rounds.updateRounds(day.date, known -> known.withRound(round));
    rounds.close();
  }

  private void setOptOut(Day day, boolean isOptedOut) throws IOException {
    if (day.submitted != null && day.ledger.hasResult()) {
      editor.setOptOut(AGENT, day.calendar, isOptedOut);
      day.isOptedOut = isOptedOut;
      day.hasRequestSinceCopy = true;
    }
  }

  private void optOutAndUndo(Day day) throws IOException {
    Optional<String> before =
        day.findInstruction().filter(view -> view.source().equals("selection")).map(Json::format);
    if (!day.isOptedOut && before.isPresent()) {
      setOptOut(day, true);
      setOptOut(day, false);
      assertThat(day.findInstruction().map(Json::format)).as("%s", history).isEqualTo(before);
    }
  }

  /** Replaces the disk by an old or empty one, at a time when the ledger has every instruction. */
  private void restoreDisk() throws IOException {
    List<Day> planned = days.stream().filter(day -> day.hasPlans).toList();
    if (unsynchronized != null
        || !planned.stream()
            .allMatch(day -> day.findInstruction().orElseThrow().source().equals("selection"))) {
      return;
    }
    history.add("restored");
    List<int[]> instructions =
        planned.stream().map(day -> day.findInstruction().orElseThrow().plan().values()).toList();
    // A backup has no setpoints.
    elapsedSetpoints.clear();
    directory = random.nextBoolean() ? oldDisk : root.resolve("empty-" + history.size());
    startHost();
    oldDisk = copyDisk();
    for (Day day : planned) {
      if (store.findVersion(0, day.date, day.ledger.getCommittedPlans()).isPresent()) {
        // A disk that has the committed plans cannot tell that it lacks later changes.
        DurableFiles.deleteRecursively(directory.resolve("plans").resolve(day.date));
        startHost();
      }
      KnownRound counted = day.ledger.createRound(now, List.of());
      if (hasFaults
          && !includesKnownIssues
          && day.hasRequestSinceCopy
          && !Arrays.equals(
              rounds.getServedPlan(0, day.date).watts(), instructions.get(planned.indexOf(day)))
          && rounds.getRounds(day.date).rounds().stream()
              .anyMatch(round -> round.findToken(0).equals(counted.findToken(0)))) {
        // Nor can one that has the committed token tell that it lacks an uncounted request.
        DurableFiles.deleteRecursively(directory.resolve("rounds/served").resolve(day.date));
        startHost();
      }
      day.submitted = null;
      day.hasRequestSinceCopy = false;
      day.servedReservation = -1;
      day.requests.clear();
      day.isOptedOut = store.hasPersistentOptOut(0, day.date);
      KnownRound result = day.ledger.createRound(now, List.of(day.ledger.restorePlan(store)));
      // An old disk can have a run that the ledger has lost since, and no longer lists.
      rounds.updateRounds(
          day.date,
          known ->
              known.withLostRuns(
                  known.rounds().stream()
                      .filter(round -> !day.ledger.hasRun(round))
                      .map(KnownRound::run)
                      .collect(Collectors.toSet())));
      storeRound(day, result);
    }
  }

  private void checkSchedule() {
    List<Slot> slots =
        FIRST_DATE
            .datesUntil(FIRST_DATE.plusDays(DAY_COUNT + 1))
            .flatMap(date -> reader.listSlots(AGENT, date).stream())
            .toList();
    for (Slot slot : slots) {
      if (!slot.end().isAfter(now)) {
        assertThat(slot.watts())
            .as("%s after %s", slot.start(), history)
            .isEqualTo(elapsedWatts.computeIfAbsent(slot.start(), start -> slot.watts()));
        if (days.stream().allMatch(day -> !day.hasPlans || day.submitted != null)) {
          var running = new HashMap<>(slot.setpoints());
          running.values().removeIf(watts -> watts.intValue() == 0);
          assertThat(running)
              .as("%s after %s", slot.start(), history)
              .isEqualTo(elapsedSetpoints.computeIfAbsent(slot.start(), start -> running));
        }
      }
    }
    for (Day day : days) {
      assertThat(slots)
          .as("day %d after %s", day.number, history)
          .filteredOn(slot -> day.isRunning(slot.watts()))
          .hasSize(day.hasPlans ? 1 : 0);
      if (day.submitted != null) {
        checkPlans(day, slots);
      }
    }
    new ViewChecker(AGENT, reader, store).checkViews(history);
  }

  private void checkPlans(Day day, List<Slot> slots) {
    PlanVersion latest = store.findLatest(0, day.date).orElseThrow();
    SelectedPlan plan = day.findInstruction().orElseThrow().plan();
    assertThat(latest.getSubmitted())
        .as("%s", history)
        .usingRecursiveComparison()
        // Only the parser of a late plan knows that count, which is not stored.
        .ignoringFields(
            day.submitted.filledSlotCount() > 0 ? new String[] {"filledSlotCount"} : new String[0])
        .isEqualTo(day.submitted);
    assertThat(store.hasPersistentOptOut(0, day.date)).as("%s", history).isEqualTo(day.isOptedOut);
    Optional<KnownRound> round = rounds.getRounds(day.date).findInForce(now.toEpochMilli());
    Request request = findRequestInForce(day, round);
    if (day.getCurrentHour() >= 0) {
      day.servedReservation = request.reservedAfterMillis();
      day.servedRound = describeRound(round);
    }
    PlanVersion followed = findVersion(day, request);
    assertThat(followed.isOptedOut()).as("%s", history).isEqualTo(day.isOptedOut);
    assertThat(reader.requireInstruction(AGENT, day.date).version().orElseThrow())
        .as("the version in force after %s", history)
        .isSameAs(followed);
    assertThat(plan.values())
        .as("%s", history)
        .isEqualTo(
            keepElapsedSlots(day, plan.values(), followed.getPlans().getWatts(plan.planIndex())));
    if (!hasFaults) {
      assertThat(latest.getPlans().getWatts(plan.planIndex()))
          .as("the plans for runs after %s", history)
          .isEqualTo(plan.values());
    }
    for (Slot slot : slots) {
      if (slot.end().isAfter(now)) {
        assertThat(slot.setpoints().getOrDefault("P_deferrable" + day.number, 0))
            .as("the setpoint at %s after %s", slot.start(), history)
            .isEqualTo(day.isRunning(slot.watts()) ? day.getDeviceWatts() : 0);
      }
    }
  }

  /**
   * Returns the newest submission that {@code round} may use and that has a plan which runs the
   * device once. From midnight on, only another round or a new submission changes the result.
   */
  private Request findRequestInForce(Day day, Optional<KnownRound> round) {
    Optional<Request> served =
        day.requests.stream()
            .filter(request -> request.reservedAfterMillis() <= day.servedReservation)
            .findFirst();
    if (served.isPresent() && round.isPresent() && describeRound(round).equals(day.servedRound)) {
      return served.get();
    }
    long openedAtMillis = round.map(KnownRound::openedAtMillis).orElse(Long.MAX_VALUE);
    return day.requests.stream()
        .filter(request -> request.reservedAfterMillis() < openedAtMillis)
        .filter(request -> served.equals(Optional.of(request)) || canTakeOver(day, request, round))
        .findFirst()
        .or(() -> served)
        .orElseThrow();
  }

  private static Optional<String> describeRound(Optional<KnownRound> round) {
    return round.map(known -> known.runId() + known.findRoundNumber(0));
  }

  private boolean canTakeOver(Day day, Request request, Optional<KnownRound> round) {
    PlanSet plans = findVersion(day, request).getPlans();
    if (request.reservedAfterMillis() > 0 && round.isPresent()) {
      // The frozen slots end one hour after the last elapsed one, and one plan must fit both ends.
      int frozenCount = round.get().request().getFrozenSlotCount();
      if (!canContinue(
              day,
              plans,
              createFixedLoad(day, round.get(), frozenCount),
              createElapsedLoad(day, frozenCount - 1))
          || !canContinue(day, plans, createFixedLoad(day, round.get()))) {
        return false;
      }
    }
    return canContinue(day, plans, createElapsedLoad(day, day.getCurrentHour()));
  }

  private static boolean canContinue(Day day, PlanSet plans, FixedLoad... loads) {
    return findContinuingPlans(day, plans, loads).length > 0;
  }

  private static FixedLoad createElapsedLoad(Day day, long hour) {
    return new FixedLoad(
        day.findInstruction().orElseThrow().plan().values(),
        (int) Math.max(0, hour),
        Optional.empty());
  }

  private static FixedLoad createFixedLoad(Day day, KnownRound round) {
    return createFixedLoad(
        day, round, Math.max(round.request().getFrozenSlotCount(), round.countElapsedSlots()));
  }

  private static FixedLoad createFixedLoad(Day day, KnownRound round, int slotCount) {
    return new FixedLoad(
        day.findInstruction().orElseThrow().plan().values(),
        slotCount,
        Optional.of(day.calendar.getSlotCount())
            .filter(unused -> round.request().amendment().orElseThrow().freezesNextDay()));
  }

  /** Of the plans that run the device once, returns the nearest to the first of {@code loads}. */
  private static int[] findContinuingPlans(Day day, PlanSet plans, FixedLoad... loads) {
    int[] indexes =
        IntStream.range(0, plans.getPlanCount())
            .filter(
                index ->
                    Stream.of(loads)
                        .noneMatch(
                            fixed ->
                                crossesBoundary(
                                    fixed,
                                    findHour(day, fixed.watts()),
                                    findHour(day, plans.getWatts(index)))))
            .toArray();
    IntToLongFunction computeDistance =
        index -> loads[0].computeDistanceWatts(plans.getWatts(index));
    long minDistance = Arrays.stream(indexes).mapToLong(computeDistance).min().orElse(0);
    return Arrays.stream(indexes)
        .filter(index -> computeDistance.applyAsLong(index) == minDistance)
        .toArray();
  }

  private static boolean crossesBoundary(FixedLoad fixed, int fromHour, int toHour) {
    return (fromHour < fixed.elapsedSlotCount()) != (toHour < fixed.elapsedSlotCount())
        || (fromHour != toHour
            && Math.max(fromHour, toHour) >= fixed.nextDaySlot().orElse(Integer.MAX_VALUE));
  }

  private static int findHour(Day day, int[] watts) {
    return IntStream.range(0, watts.length)
        .filter(hour -> day.isRunning(watts[hour]))
        .findFirst()
        .orElseThrow();
  }

  private void setTime(Instant time) {
    now = time;
    host.ledgerClockOffset = Duration.between(Instant.now(), time);
  }

  private void startHost() throws IOException {
    store = new PlanStore(directory.resolve("plans"));
    rounds =
        new RoundFiles(
            directory.resolve("rounds"),
            () -> host.hasLedgerTime ? Instant.now().plus(host.ledgerClockOffset) : Instant.EPOCH);
    Endpoint unused = Endpoint.createLoopback(1);
    var cluster =
        new ClusterConfig(List.of(new ClusterConfig.Replica(unused, unused, unused)), ZONE, 3600);
    var schedule = new HomeSchedule(cluster, host, store, rounds);
    editor = new PlanEditor(schedule, host, store);
    editor.followRounds(List.of(AGENT));
    reader = new InstructionReader(schedule);
  }

  private Path copyDisk() throws IOException {
    Path copy = root.resolve("copy-" + history.size());
    try (Stream<Path> files = Files.walk(directory)) {
      for (Path file : files.toList()) {
        Files.copy(file, copy.resolve(directory.relativize(file)));
      }
    }
    return copy;
  }
}
