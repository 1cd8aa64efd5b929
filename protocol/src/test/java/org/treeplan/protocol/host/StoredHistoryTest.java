package org.treeplan.protocol.host;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.treeplan.protocol.member.AgentHistory;
import org.treeplan.protocol.member.RunHistory;
import org.treeplan.protocol.message.Reply;
import org.treeplan.protocol.run.RunGrid;
import org.treeplan.protocol.run.RunSpec;
import org.treeplan.protocol.run.TestSpecs;
import org.treeplan.protocol.runtime.ManualScheduler;
import org.treeplan.protocol.token.TokenTable;

class StoredHistoryTest {
  private static final RunSpec SPEC = TestSpecs.createSpec(false);
  private static final String DATE = SPEC.request().date();
  private static final int ENROLLED_HOST = 5;

  private final ManualScheduler scheduler = new ManualScheduler();
  private final MemoryStore store = new MemoryStore();

  @Test
  void oneWriteTakesAllHistoriesThatArriveDuringThePreviousOne() {
    RunHistory history = loadHistory(0, 1);
    store.nextSync = new CompletableFuture<>();
    CompletableFuture<?> first = history.storeHistory(createHistory(0));
    scheduler.runFor(Duration.ZERO);
    List<CompletableFuture<?>> later =
        IntStream.range(1, 100)
            .<CompletableFuture<?>>mapToObj(agent -> history.storeHistory(createHistory(agent)))
            .toList();
    scheduler.runFor(Duration.ZERO);
    assertThat(first).isNotDone();

    store.nextSync.complete(true);
    scheduler.runFor(Duration.ZERO);

    assertThat(first).isCompleted();
    assertThat(later).allMatch(CompletableFuture::isDone);
    assertThat(store.updateCount).isEqualTo(2);
    assertThat(store.getRounds(DATE).histories()).hasSize(100);
  }

  @Test
  void aFailedWriteFailsOnlyItsOwnHistories() {
    RunHistory history = loadHistory(0, 1);
    store.nextSync = CompletableFuture.failedFuture(new IOException("disk is full"));
    CompletableFuture<?> failed = history.storeHistory(createHistory(0));
    scheduler.runFor(Duration.ZERO);

    store.nextSync = CompletableFuture.completedFuture(true);
    CompletableFuture<?> repeated = history.storeHistory(createHistory(0));
    scheduler.runFor(Duration.ZERO);

    assertThat(failed).isCompletedExceptionally();
    assertThat(repeated).isCompleted();
    assertThat(history.getHistory(0).backups()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, ENROLLED_HOST})
  void onlyAnEnrolledHomeNoticesThatTheLedgerLacksAnEarlierRun(int host) {
    assertThat(loadHistory(host, 1, 1).hasLostRun()).isFalse();
    assertThat(loadHistory(host, 2, 1, 2).hasLostRun()).isFalse();
    assertThat(loadHistory(host, 3, 1, 3).hasLostRun()).isEqualTo(host == ENROLLED_HOST);
  }

  private RunHistory loadHistory(int host, long run, long... recordedRuns) {
    var spec = new RunSpec(run, 1, SPEC.id(), 0, SPEC.request(), SPEC.roster(), RunGrid.NONE);
    CompletableFuture<RunHistory> loaded =
        StoredHistory.load(
            new Reply.Spec(
                spec,
                ENROLLED_HOST,
                new byte[0],
                new int[0],
                new int[0],
                new int[0],
                TokenTable.create(0),
                recordedRuns),
            store.createEnvironment(scheduler, (agent, date) -> List.of()),
            host,
            Optional.empty());
    scheduler.runFor(Duration.ZERO);
    return loaded.join();
  }

  private static AgentHistory createHistory(int agent) {
    return new AgentHistory(agent, List.of(), List.of(new byte[] {1}));
  }
}
