package org.treeplan.node.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class SerialExecutorTest {
  @Test
  void submitsOneTaskAtATimeAndContinuesAfterAFailure() {
    Queue<Runnable> pool = new ArrayDeque<>();
    List<String> events = new ArrayList<>();
    var executor = new SerialExecutor(pool::add);

    executor.execute(
        () -> {
          executor.execute(() -> events.add("third"));
          throw new IllegalStateException("first");
        });
    executor.execute(() -> events.add("second"));

    assertThat(pool).hasSize(1);
    assertThatThrownBy(pool.remove()::run).hasMessage("first");
    assertThat(pool).hasSize(1);
    pool.remove().run();
    pool.remove().run();
    assertThat(events).containsExactly("second", "third");
    assertThat(pool).isEmpty();
  }
}
