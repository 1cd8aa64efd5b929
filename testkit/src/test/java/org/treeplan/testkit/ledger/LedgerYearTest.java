package org.treeplan.testkit.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.treeplan.node.storage.FileBuffer;
import org.treeplan.protocol.ledger.AppendBuffer;
import org.treeplan.protocol.ledger.LedgerState;
import org.treeplan.protocol.ledger.PageFault;
import org.treeplan.protocol.registry.Registry;
import org.treeplan.protocol.run.Round;
import org.treeplan.protocol.run.RunKind;
import org.treeplan.protocol.run.RunSpec;
import org.treeplan.protocol.run.RunStatus;

/** A year of runs with a grid, amendments, deliveries and backups, far above the heap budget. */
class LedgerYearTest {
  private static final int NODE_COUNT = 5;
  private static final int AMENDMENT_COUNT = 3;

  /** What a run has when it closes, as hash codes. */
  private record Content(
      long key, int curves, List<Integer> rounds, int tokens, long historyId, int history) {}

  private final Map<String, Content> contentsById = new HashMap<>();
  private final AtomicLong readCount = new AtomicLong();
  private Runnable accessListener = () -> {};

  @TempDir private Path directory;

  @Test
  void keepsEverythingForItsPeriodInABoundedHeap() throws IOException {
    LedgerState state = createState(Runnable::run);
    var days = new SyntheticDays(state, new SyntheticDays.Workload(500, NODE_COUNT, 100, 1));
    applyDates(days, state, 65);
    long earlierBytes = measureResidentBytes(state);
    long earlierBulkBytes = state.getBulkBytes();
    applyDates(days, state, 300);

    // A date keeps four runs, each with its request and up to three totals. With the zones and
    // the curves, one run has 30 KB.
    assertThat((measureResidentBytes(state) - earlierBytes) / 300).isLessThan(4 * 4_500);
    // A date has 17 KB of curves and zone totals. Any selections would add 4 KB.
    assertThat((state.getBulkBytes() - earlierBulkBytes) / 300).isBetween(10_000L, 20_000L);
    assertRoutineQueriesReadNoDisk(state);
    assertRetainedContent(state);
    byte[] snapshot = encodeSnapshot(state);
    LedgerState restored = createState(Runnable::run);
    restored.readSnapshot(new ByteArrayInputStream(snapshot));
    assertRetainedContent(restored);
    assertThat(Arrays.mismatch(encodeSnapshot(restored), snapshot)).isEqualTo(-1);
  }

  @Test
  void pagesWithoutTheLockAndStillDeterministically() throws IOException {
    LedgerState state = createState(FileBuffer.EXECUTOR);
    LedgerState expected = createState(Runnable::run);
    var lockedAccessCount = new AtomicLong();
    accessListener = () -> lockedAccessCount.addAndGet(Thread.holdsLock(state) ? 1 : 0);
    for (LedgerState each : List.of(state, expected)) {
      var days = new SyntheticDays(each, new SyntheticDays.Workload(500, NODE_COUNT, 100, 1));
      for (int day = 0; day < 40; day++) {
        days.applyDate(false, AMENDMENT_COUNT, spec -> {});
      }
    }
    assertThat(Arrays.mismatch(encodeSnapshot(state), encodeSnapshot(expected))).isEqualTo(-1);

    long initialCount = readCount.get();
    for (RunStatus run : state.listRuns()) {
      assertThat(PageFault.runQuery(() -> state.getRounds(run.id()))).isNotEmpty();
    }
    assertThat(readCount).hasValueGreaterThan(initialCount);
    assertThat(lockedAccessCount).hasValue(0);
  }

  private void applyDates(SyntheticDays days, LedgerState state, int count) {
    for (int index = 0; index < count; index++) {
      days.applyDate(true, AMENDMENT_COUNT, spec -> recordContent(state, spec));
    }
  }

  private void recordContent(LedgerState state, RunSpec spec) {
    if (spec.request().getKind() == RunKind.PLANNING) {
      contentsById.put(spec.id(), readContent(state, spec.key(), spec.id()));
    }
  }

  private static Content readContent(LedgerState state, long key, String id) {
    return new Content(
        key,
        state.getRun(id).runGrid().grid().hashCode(),
        state.getRounds(id).stream().map(LedgerYearTest::hashRound).toList(),
        Arrays.hashCode(state.getCommittedTokens(key).tokens().ciphertexts()),
        state.getSeenHistory(key).id(),
        state.getSeenHistory(key).blocks().size());
  }

  private static int hashRound(Round round) {
    return Arrays.hashCode(round.zoneTotals().words());
  }

  private void assertRetainedContent(LedgerState state) {
    List<RunStatus> runs = state.listRuns();
    LocalDate lastDate = LocalDate.parse(runs.get(runs.size() - 1).request().date());
    for (int age = 0; age < 365; age++) {
      List<RunStatus> dateRuns = state.listRuns(lastDate.minusDays(age).toString());
      // Only the first run, the result and its base outlast 7 days.
      assertThat(dateRuns).hasSize(age <= 7 ? 1 + AMENDMENT_COUNT : 3);
      for (RunStatus run : dateRuns) {
        Content expected = contentsById.get(run.id());
        Content actual = readContent(state, expected.key(), run.id());
        List<Integer> rounds = new ArrayList<>(expected.rounds());
        if (age > 7) {
          rounds.subList(1, rounds.size() - 1).clear();
        }
        assertThat(run.runGrid().grid().nodes()).hasSize(NODE_COUNT);
        assertThat(actual.curves()).isEqualTo(expected.curves());
        assertThat(actual.rounds()).isEqualTo(rounds);
        assertThat(actual.tokens() == expected.tokens()).as(run.id()).isEqualTo(age <= 35);
        assertThat(actual.historyId() == expected.historyId()).as(run.id()).isEqualTo(age <= 7);
        assertThat(actual.history() >= expected.history()).as(run.id()).isEqualTo(age <= 7);
      }
    }
  }

  /** These are the reads of the schedulers, the metrics and the savings of a period. */
  private void assertRoutineQueriesReadNoDisk(LedgerState state) {
    long initialCount = readCount.get();
    for (RunStatus run : state.listRuns()) {
      state.listResults(List.of(run.request().date()));
      state.listDeliveryRuns(run.request().date());
      state.findReplacement(run.id());
      state.findBase(run);
      state.computeRunRevision(run.id());
      assertThat(state.getSummedStart(run.id()).zoneTotals()).hasSize(1);
      assertThat(state.getFirstTotal(run.id())).hasSameSizeAs(run.latestTotal().orElseThrow());
    }
    assertThat(readCount).hasValue(initialCount);
  }

  /** A snapshot has all that is in the heap, and the bulk that is not. */
  private static long measureResidentBytes(LedgerState state) throws IOException {
    return encodeSnapshot(state).length - state.getBulkBytes();
  }

  private static byte[] encodeSnapshot(LedgerState state) throws IOException {
    var output = new ByteArrayOutputStream();
    state.captureSnapshot().writeTo(output);
    return output.toByteArray();
  }

  private LedgerState createState(Executor diskExecutor) {
    return new LedgerState(
        new Registry(), 0, this::createCountingBuffer, diskExecutor, agentCount -> 64 << 10);
  }

  private AppendBuffer createCountingBuffer() {
    var file = new FileBuffer(directory);
    return new AppendBuffer() {
      @Override
      public void append(byte[] bytes) {
        accessListener.run();
        file.append(bytes);
      }

      @Override
      public byte[] read(long offset, int length) {
        readCount.incrementAndGet();
        accessListener.run();
        return file.read(offset, length);
      }

      @Override
      public void retain() {
        file.retain();
      }

      @Override
      public void close() {
        file.close();
      }
    };
  }
}
