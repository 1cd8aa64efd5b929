package org.treeplan.node.plans;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;
import org.treeplan.core.plan.PlanSet;

class PlanStoreTest {
  private static final String DATE = "2027-01-12";

  @TempDir Path directory;
  private PlanStore store;

  @BeforeEach
  void openStore() throws IOException {
    store = new PlanStore(directory);
  }

  @Test
  void loadsADateInTheBackgroundAndThenNeedsNoDisk() throws Exception {
    submitPlans(1, 5);
    openStore();
    var schedulerTasks = new LinkedBlockingQueue<Runnable>();
    var loading = store.loadDate(DATE, schedulerTasks::add);
    assertThat(loading).isNotDone();
    schedulerTasks.take().run();
    assertThat(loading).isCompleted();

    Files.move(directory.resolve(DATE), directory.resolve("moved"));
    store.unloadIdleDates();
    assertThat(store.loadDate(DATE, schedulerTasks::add)).isCompleted();
    store.unloadIdleDates();
    assertThat(readVersions(1)).containsExactly(5);
  }

  @Test
  void restoresPlansAndAnnotationsAfterARestart() throws IOException {
    var submission =
        new Submission(
            createPlans(5),
            List.of(
                new Submission.Annotation(Optional.of("caf\u00e9"), Optional.of("{}")),
                Submission.Annotation.NONE));
    store.submitPlans(1, DATE, submission);
    openStore();
    assertThat(store.findVersion(1, DATE, createPlans(5)).orElseThrow().getSubmitted())
        .usingRecursiveComparison()
        .isEqualTo(submission);
    assertThat(readVersions(2)).isEmpty();
  }

  @Test
  void keepsOnlyVersionsThatARunMayCount() throws IOException {
    submitPlans(1, 0);
    assertThat(readVersions(1)).containsExactly(0);
    for (int watts = 1; watts <= 40; watts++) {
      submitPlans(1, watts);
    }
    assertThat(listSegments()).hasSize(2);
    openStore();
    submitPlans(1, 41);
    assertThat(readVersions(1)).containsExactly(41, 40, 0);
  }

  @Test
  void beyondTheBudgetARevisionIsStoredButNotPinned() throws IOException {
    for (int watts = 0; watts < 16; watts++) {
      submitLargePlans(watts, 0);
      assertThat(readVersions(1)).hasSize(watts + 1);
    }

    for (int watts = 16; watts < 20; watts++) {
      assertThat(store.pinVersion(1, DATE, submitLargePlans(watts, 0))).isFalse();
    }

    openStore();
    assertThat(store.getVersions(1, DATE)).hasSize(17);
    assertThat(store.findLatest(1, DATE).orElseThrow().getSubmitted().plans().getWatts(0))
        .startsWith(19);
  }

  @Test
  void aReservedVersionReplacesOnlyTheReservedOne() throws IOException {
    for (int watts = 0; watts < 20; watts++) {
      submitLargePlans(watts, watts);
    }

    assertThat(listSegments()).hasSize(2);
    assertThat(store.findCurrent(1, DATE).orElseThrow().getPlans().getWatts(0)).startsWith(0);
    assertThat(readVersions(1)).startsWith(19);
  }

  @Test
  void aDayOfFiftyRoundsCostsThreeFsyncs(@TempDir Path recordingDirectory) throws Throwable {
    Executable day =
        () -> {
          submitPlans(1, 5);
          for (int round = 0; round < 50; round++) {
            assertThat(readVersions(1)).containsExactly(5);
          }
        };

    assertThat(countFsyncs(recordingDirectory, day)).isEqualTo(3);
  }

  @Test
  void onlyARunWaitsForTheSyncOfAnEarlierProcessesFiles(@TempDir Path recordingDirectory)
      throws Throwable {
    submitPlans(1, 5);
    openStore();
    Executable loadForRun = () -> store.loadDate(DATE, Runnable::run).join();

    assertThat(
            countFsyncs(recordingDirectory, () -> assertThat(readVersions(1)).containsExactly(5)))
        .isZero();
    assertThat(countFsyncs(recordingDirectory, loadForRun)).isOne();
    store.unloadIdleDates();
    store.unloadIdleDates();
    assertThat(countFsyncs(recordingDirectory, loadForRun)).isZero();
  }

  private long countFsyncs(Path recordingDirectory, Executable action) throws Throwable {
    Path recordingFile = recordingDirectory.resolve("fsync.jfr");
    try (var recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      action.execute();
      recording.stop();
      recording.dump(recordingFile);
    }
    return RecordingFile.readAllEvents(recordingFile).stream()
        .filter(event -> String.valueOf(event.getString("path")).startsWith(directory.toString()))
        .count();
  }

  @Test
  void distantDatesDoNotBlockTomorrow() throws IOException {
    var submission = new Submission(createPlans(1), List.of());
    LocalDate today = LocalDate.now(ZoneOffset.UTC);
    for (int index = 0; index < PlanStore.MAX_DATE_COUNT; index++) {
      Files.createDirectory(directory.resolve(today.plusDays(100 + index).toString()));
    }
    openStore();

    store.submitPlans(1, today.plusDays(1).toString(), submission);

    assertThatThrownBy(() -> store.submitPlans(1, today.plusDays(99).toString(), submission))
        .hasMessageContaining("limit of 128");
  }

  @Test
  void resubmissionWritesNothing() throws IOException {
    submitPlans(1, 5);
    List<Path> segments = listSegments();
    submitPlans(1, 5);
    assertThat(listSegments()).isEqualTo(segments);
  }

  @Test
  void repeatedImportDoesNotSupersedeALaterSubmission() throws IOException {
    importPlans(1000);
    assertThat(listSegments()).hasSize(1);
    submitPlans(7, -1);
    openStore();
    importPlans(1000);
    assertThat(listSegments()).hasSize(2);
    assertThat(readVersions(7)).containsExactly(-1, 7);
  }

  @Test
  void aBitFlipAtAnyOffsetIsReportedAndAffectsOneAgent() throws IOException {
    importPlans(3);
    Path file = listSegments().get(0);
    byte[] content = Files.readAllBytes(file);
    for (int offset = 0; offset < content.length; offset++) {
      byte[] damaged = content.clone();
      damaged[offset] = (byte) (damaged[offset] ^ (1 << (offset % 8)));
      Files.write(file, damaged);
      int damagedAgent = offset / (content.length / 3);
      assertSurvivors(file, agent -> agent != damagedAgent);
    }
  }

  @Test
  void truncationAtAnyLengthIsReportedAndResubmissionRepairsIt() throws IOException {
    importPlans(3);
    Path file = listSegments().get(0);
    byte[] content = Files.readAllBytes(file);
    for (int length = 0; length < content.length; length++) {
      Files.write(file, Arrays.copyOf(content, length));
      int intactCount = length / (content.length / 3);
      assertSurvivors(file, agent -> agent < intactCount);
    }
    submitPlans(2, 2);
    assertSurvivors(file, agent -> true);
  }

  @Test
  void anOlderVersionNeverJoinsInsteadOfADamagedOne() throws IOException {
    importPlans(3);
    submitPlans(1, 50);
    Files.write(listSegments().get(1), new byte[0]);
    openStore();
    assertThat(store.findLatest(1, DATE)).isEmpty();
    assertThat(store.findLatest(2, DATE)).isPresent();
    assertThat(readVersions(1)).as("a run may already count it").containsExactly(1);
    assertThat(store.getDamagedFiles()).hasSize(1);

    submitPlans(1, 1);
    assertThat(store.getDamagedFiles()).isEmpty();
    openStore();
    assertThat(store.findLatest(1, DATE)).isPresent();
    assertThat(store.getDamagedFiles()).isEmpty();
  }

  @Test
  void aFailedWriteIsNotVisible() throws IOException {
    submitPlans(1, 5);
    Files.createDirectories(directory.resolve(DATE).resolve("000000000002-1.segment/occupied"));
    assertThatThrownBy(() -> submitPlans(1, 6)).hasCauseInstanceOf(IOException.class);
    assertThat(readVersions(1)).containsExactly(5);
    submitPlans(1, 6);
    assertThat(readVersions(1)).containsExactly(6, 5);
  }

  @Test
  void unloadsOnlyIdleDates() throws IOException {
    submitPlans(1, 5);
    PlanSet loaded = store.getVersions(1, DATE).get(0);
    store.unloadIdleDates();
    assertThat(store.getVersions(1, DATE).get(0)).isSameAs(loaded);
    store.unloadIdleDates();
    store.unloadIdleDates();
    assertThat(store.getVersions(1, DATE).get(0))
        .isNotSameAs(loaded)
        .usingRecursiveComparison()
        .isEqualTo(loaded);
  }

  @Test
  void aJoinUnloadsTheDatesBeforeThePreviousDay() throws IOException {
    submitPlans(1, 5);
    PlanSet loaded = store.getVersions(1, DATE).get(0);
    store.pinVersion(1, LocalDate.parse(DATE).plusDays(1).toString(), loaded);
    assertThat(store.getVersions(1, DATE).get(0)).isSameAs(loaded);
    store.pinVersion(1, LocalDate.parse(DATE).plusDays(2).toString(), loaded);
    assertThat(store.getVersions(1, DATE).get(0)).isNotSameAs(loaded);
  }

  @Test
  void concurrentWritesAndUnloadsKeepEachNewestVersion() throws IOException {
    IntStream.range(0, 8)
        .parallel()
        .forEach(
            agent -> {
              for (int watts = 0; watts < 12; watts++) {
                submitPlans(agent, watts);
                store.unloadIdleDates();
                store.unloadIdleDates();
              }
            });
    assertThat(store.getDamagedFiles()).isEmpty();
    openStore();
    IntStream.range(0, 8).forEach(agent -> assertThat(readVersions(agent)).startsWith(11));
  }

  @Test
  void diskUsageStaysBoundedOverAYear() throws IOException {
    for (LocalDate date = LocalDate.of(2027, 1, 1);
        date.getYear() == 2027;
        date = date.plusDays(1)) {
      Instant now = date.atStartOfDay().toInstant(ZoneOffset.UTC);
      store.importPlans(date.toString(), Map.of(1, createPlans(1)));
      Files.setLastModifiedTime(directory.resolve(date.toString()), FileTime.from(now));
      store.pruneDates(now);
    }
    assertThat(directory.toFile().list()).hasSize(36).contains("2027-11-26", "2027-12-31");
  }

  @Test
  void keepsAPastDateThatWasWrittenRecently() throws IOException {
    store.importPlans("2016-03-27", Map.of(1, createPlans(1)));
    store.pruneDates(Instant.now());
    assertThat(store.getVersions(1, "2016-03-27")).hasSize(1);
  }

  private void assertSurvivors(Path damagedFile, IntPredicate isIntact) throws IOException {
    openStore();
    for (int agent = 0; agent < 3; agent++) {
      assertThat(readVersions(agent)).isEqualTo(isIntact.test(agent) ? List.of(agent) : List.of());
    }
    assertThat(store.getDamagedFiles()).containsExactly(damagedFile);
  }

  private static PlanSet createPlans(int firstWatts) {
    return new PlanSet(new int[][] {{firstWatts, 2}, {3, -4}}, new long[] {7, -8}, 1);
  }

  private void submitPlans(int agent, int firstWatts) {
    try {
      store.submitPlans(agent, DATE, new Submission(createPlans(firstWatts), List.of()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Submits a sixteenth of the budget. */
  private PlanSet submitLargePlans(int firstWatts, long reservedAfterMillis) throws IOException {
    var large =
        new Submission.Annotation(
            Optional.empty(), Optional.of("1".repeat((int) DateStore.BUDGET_BYTES / 16)));
    var submission =
        new Submission(createPlans(firstWatts), List.of(large, Submission.Annotation.NONE));
    var version =
        new PlanVersion(submission, VersionTerms.NONE.withReservation(reservedAfterMillis));
    return store.updateVersions(1, DATE, latest -> List.of(version)).get(0).getPlans();
  }

  private void importPlans(int agentCount) throws IOException {
    store.importPlans(
        DATE,
        IntStream.range(0, agentCount)
            .boxed()
            .collect(Collectors.toMap(agent -> agent, PlanStoreTest::createPlans)));
  }

  /** Returns the first value of each version. */
  /** Pins the newest version first, as a join does. */
  private List<Integer> readVersions(int agent) {
    store.getVersions(agent, DATE).stream()
        .limit(1)
        .forEach(plans -> store.pinVersion(agent, DATE, plans));
    return store.getVersions(agent, DATE).stream().map(plans -> plans.getWatts(0)[0]).toList();
  }

  private List<Path> listSegments() throws IOException {
    try (Stream<Path> files = Files.list(directory.resolve(DATE))) {
      return files.sorted().toList();
    }
  }
}
