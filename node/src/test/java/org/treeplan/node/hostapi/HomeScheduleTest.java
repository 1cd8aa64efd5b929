package org.treeplan.node.hostapi;

import static org.assertj.core.api.Assertions.assertThat;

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
  private final List<String> history = new ArrayList<>();
  @TempDir Path root;
  private Path directory;
  private Path oldDisk;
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
    random = new SplittableRandom(seed);
    directory = root.resolve("disk");
    setTime(days.get(0).calendar.getStart().minus(Duration.ofMinutes(11 * 60 + 30)));
    startHost();
    oldDisk = copyDisk();
    while (days.get(DAY_COUNT - 1).getCurrentHour() < 24) {
      List<Day> open =
          days.stream()
              .filter(day -> day.getCurrentHour() >= -24 && day.getCurrentHour() < 30)
              .toList();
      applyEvent(open.get(random.nextInt(open.size())));
      checkSchedule();
    }
  }

  private void applyEvent(Day day) throws IOException {
    int event = random.nextInt(20);
    history.add("day %d, hour %d: event %d".formatted(day.number, day.getCurrentHour(), event));
    switch (event) {
      case 0, 1, 2 -> submitPlans(day);
      case 3, 4, 5, 6 -> commitRun(day);
      case 7, 8 -> setOptOut(day, !day.isOptedOut);
      case 9 -> optOutAndUndo(day);
      case 10 -> startHost();
      case 11 -> oldDisk = copyDisk();
      case 12 -> restoreDisk();
      case 13, 14 -> reconnectHost();
      default -> setTime(now.plus(Duration.ofHours(1 + random.nextInt(3))));
    }
  }

  /** Follows the household guide: the plans include the previous day's load after midnight. */
  private void submitPlans(Day day) throws IOException {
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
    editor.submitPlans(AGENT, day.calendar, day.submitted, 0);
  }

  private boolean hasPlansAfter(Day day) {
    return days.stream().skip(day.number + 1).anyMatch(later -> later.hasPlans);
  }

  private void commitRun(Day day) {
    if (!day.hasPlans || unsynchronized != null || day.getCurrentHour() >= 22) {
      return;
    }
    day.ledger.openRun(now, day.isNextDayFinal());
    int[] before = day.findInstruction().orElseThrow().plan().values();
    int[] expected = before;
    if (day.submitted != null) {
      PlanSet plans = store.findLatestVersion(0, day.date, Long.MAX_VALUE).orElseThrow();
      var frozen =
          new FixedLoad(
              before,
              day.ledger.getFrozenSlotCount(),
              Optional.of(day.calendar.getSlotCount()).filter(unused -> day.isNextDayFinal()));
      int[] indexes =
          IntStream.range(0, plans.getPlanCount())
              .filter(index -> frozen.computeDistanceWatts(plans.getWatts(index)) == 0)
              .toArray();
      int index = indexes[random.nextInt(indexes.length)];
      day.ledger.commitPlan(store, index);
      expected = plans.getWatts(index);
    }
    unsynchronized = day;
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

  private void reconnectHost() {
    if (unsynchronized != null) {
      storeRound(unsynchronized, unsynchronized.ledger.createRound(now, List.of()));
      unsynchronized = null;
    }
  }

  private void storeRound(Day day, KnownRound round) {
    rounds.updateRounds(day.date, known -> known.withRound(round, Set.of()));
    rounds.close();
    editor.updateNextDay(AGENT, day.calendar.date());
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
      storeRound(day, day.ledger.createRound(now, List.of(day.ledger.restorePlan(store))));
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
    assertThat(latest.getPlans().getWatts(plan.planIndex()))
        .as("the plans for runs after %s", history)
        .isEqualTo(plan.values());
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
