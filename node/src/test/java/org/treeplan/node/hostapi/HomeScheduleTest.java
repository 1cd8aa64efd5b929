package org.treeplan.node.hostapi;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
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
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.treeplan.core.calendar.DeliveryDay;
import org.treeplan.core.plan.FixedLoad;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.node.config.AgentConfig;
import org.treeplan.node.config.ClusterConfig;
import org.treeplan.node.config.Endpoint;
import org.treeplan.node.hostapi.InstructionReader.InstructionView;
import org.treeplan.node.http.Json;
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
  private static final int LOOKAHEAD_HOURS = 12;
  private static final AgentConfig AGENT =
      new AgentConfig("a", 0, new byte[32], "a-token", 100_000, 32, false);

  /** What the test knows about one day. */
  private final class Day {
    final int number;
    final DeliveryDay calendar;
    final String date;
    final TestRounds ledger;
    boolean hasPlans;
    boolean isOptedOut;

    /** Null before the first submission, and after the disk has lost it. */
    Submission submitted;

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
      return ((watts - BASE_WATTS) / 1000 & 1 << number) != 0;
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
  private SplittableRandom random;
  private Instant now;
  private PlanStore store;
  private RoundFiles rounds;
  private PlanEditor editor;
  private InstructionReader reader;

  /** The day whose latest round the disconnected host has yet to learn. */
  private Day unsynchronized;

  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("treeplan.historyCount", 24));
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
    int event = random.nextInt(hasFaults ? 26 : 20);
    history.add("day %d, hour %d: event %d".formatted(day.number, day.getCurrentHour(), event));
    switch (event) {
      case 0, 1, 2 -> submitPlans(day, 0);
      case 3, 4, 5, 6 -> commitRun(day, false);
      case 7, 8 -> setOptOut(day, !day.isOptedOut);
      case 9 -> optOutAndUndo(day);
      case 10 -> startHost();
      case 11 -> oldDisk = copyDisk();
      case 12 -> restoreDisk();
      case 13, 14 -> reconnectHost();
      case 20, 21 -> reservePlans(day);
      case 22 -> commitRun(day, true);
      case 23 -> loseLatestRun(day);
      case 24 -> failReads(day);
      case 25 -> submitConflictingPlan(day);
      default -> setTime(now.plus(Duration.ofHours(1 + random.nextInt(3))));
    }
  }

  private void reservePlans(Day day) throws IOException {
    if (day.submitted != null && day.ledger.hasResult()) {
      submitPlans(day, now.toEpochMilli());
      setTime(now.plusSeconds(1));
    }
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
    var submission = new Submission(new PlanSet(new int[][] {watts}, new long[1], 0), List.of());
    assertThatThrownBy(() -> editor.submitPlans(AGENT, day.calendar, submission, 0))
        .as("%s", history)
        .hasMessageContaining("in the elapsed slots");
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
    int[] included = new int[slotCount];
    Arrays.fill(included, BASE_WATTS);
    if (day.number > 0) {
      Day previous = days.get(day.number - 1);
      previous
          .findInstruction()
          .ifPresent(
              view ->
                  System.arraycopy(
                      view.plan().values(),
                      previous.calendar.getSlotCount(),
                      included,
                      0,
                      LOOKAHEAD_HOURS));
    }
    int instructedHour =
        day.findInstruction().map(view -> findHour(day, view.plan().values())).orElse(slotCount);
    int endHour = day.isNextDayFinal() ? daySlotCount : slotCount;
    int[] hours =
        day.hasPlans && (instructedHour < day.getCurrentHour() || instructedHour >= endHour)
            ? new int[] {instructedHour}
            : random.ints(4, Math.max(0, day.getCurrentHour()), endHour).distinct().toArray();
    int[][] watts = new int[hours.length][];
    var annotations = new ArrayList<Submission.Annotation>();
    for (int index = 0; index < hours.length; index++) {
      int[] setpoints = new int[slotCount];
      setpoints[hours[index]] = day.getDeviceWatts();
      watts[index] = included.clone();
      watts[index][hours[index]] += day.getDeviceWatts();
      annotations.add(
          new Submission.Annotation(
              Optional.empty(),
              Optional.of(Json.format(Map.of("P_deferrable" + day.number, setpoints)))));
    }
    // Plans that equal the last ones would be a retry, which includes the earlier load.
    long[] localCosts = random.longs(hours.length, 0, 1_000_000).toArray();
    day.submitted = new Submission(new PlanSet(watts, localCosts, 0), annotations);
    day.hasPlans = true;
    editor.submitPlans(AGENT, day.calendar, day.submitted, reservedAfterMillis);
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

      var frozen =
          new FixedLoad(
              before,
              day.ledger.getFrozenSlotCount(),
              Optional.of(day.calendar.getSlotCount()).filter(unused -> day.isNextDayFinal()));
      PlanSet plans =
          listOfferedVersions(day).stream()
              .filter(
                  set ->
                      frozen.computeDistanceWatts(
                              set.getWatts(set.findNearestPlan(before, frozen::isFixed)))
                          == 0)
              .findFirst()
              .orElseThrow(() -> new AssertionError("no plan continues after " + history));
      int[] indexes =
          IntStream.range(0, plans.getPlanCount())
              .filter(index -> frozen.computeDistanceWatts(plans.getWatts(index)) == 0)
              .toArray();
      int index = indexes[random.nextInt(indexes.length)];
      day.ledger.commitPlan(store, plans, index);
      expected = plans.getWatts(index);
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

  /** Only a history with faults reserves plans, which a run can skip for earlier ones. */
  private List<PlanSet> listOfferedVersions(Day day) {
    return hasFaults
        ? store.listEligibleVersions(0, day.date, Long.MAX_VALUE)
        : List.of(store.findLatestVersion(0, day.date, Long.MAX_VALUE).orElseThrow());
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
      day.submitted = null;
      day.isOptedOut = store.hasPersistentOptOut(0, day.date);
      KnownRound result = day.ledger.createRound(now, List.of(day.ledger.restorePlan(store)));
      // An old disk can have a run that the ledger has lost since, and no longer lists.
      rounds.updateRounds(day.date, known -> known.withLostRuns(Set.of(result.run() + 1)));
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
  }

  private void checkPlans(Day day, List<Slot> slots) {
    PlanVersion latest = store.findLatest(0, day.date).orElseThrow();
    SelectedPlan plan = day.findInstruction().orElseThrow().plan();
    assertThat(latest.getSubmitted())
        .as("%s", history)
        .usingRecursiveComparison()
        .isEqualTo(day.submitted);
    assertThat(listOfferedVersions(day))
        .as("the plans for runs after %s", history)
        .anyMatch(
            plans ->
                plan.planIndex() < plans.getPlanCount()
                    && Arrays.equals(plans.getWatts(plan.planIndex()), plan.values()));
    for (Slot slot : slots) {
      if (slot.end().isAfter(now)) {
        assertThat(slot.setpoints().getOrDefault("P_deferrable" + day.number, 0))
            .as("the setpoint at %s after %s", slot.start(), history)
            .isEqualTo(day.isRunning(slot.watts()) ? day.getDeviceWatts() : 0);
      }
    }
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
    rounds = new RoundFiles(directory.resolve("rounds"));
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
