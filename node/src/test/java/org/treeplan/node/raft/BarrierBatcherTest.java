package org.treeplan.node.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;

class BarrierBatcherTest {
  @Test
  void readersShareOnlyABarrierThatIsNotYetSubmitted() {
    Queue<Runnable> tasks = new ArrayDeque<>();
    List<CompletableFuture<String>> barriers =
        List.of(new CompletableFuture<>(), new CompletableFuture<>());
    var batcher = new BarrierBatcher<>(barriers.iterator()::next, tasks::add);
    var first = batcher.joinBatch();
    tasks.remove().run();
    var second = batcher.joinBatch();
    var third = batcher.joinBatch();
    assertThat(tasks).isEmpty();

    barriers.get(0).completeExceptionally(new TimeoutException());
    assertThat(first).isCompletedExceptionally();
    assertThat(second).isNotDone();
    tasks.remove().run();
    barriers.get(1).complete("second barrier");
    assertThat(second).isCompletedWithValue("second barrier");
    assertThat(third).isCompletedWithValue("second barrier");
  }
}
