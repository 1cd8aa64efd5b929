package org.treeplan.node.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.treeplan.protocol.runtime.Scheduler;

class PacerTest {
  private final Queue<Runnable> timers = new ArrayDeque<>();
  private long nowNanos;
  private final Scheduler scheduler =
      new Scheduler() {
        @Override
        public long getNanoTime() {
          return nowNanos;
        }

        @Override
        public void schedule(long delayNanos, Runnable task) {
          timers.add(
              () -> {
                nowNanos += delayNanos;
                task.run();
              });
        }

        @Override
        public void execute(Runnable task) {
          timers.add(task);
        }
      };

  @Test
  void runsASmallBurstAtOnceAndTheRestInOrderAtTheRate() {
    Pacer pacer = new Pacer(scheduler, () -> 2000);
    List<Integer> finished = new ArrayList<>();
    List<Integer> numbers = IntStream.range(0, 1020).boxed().toList();
    nowNanos = 60_000_000_000L;
    numbers.forEach(number -> pacer.addTask(() -> finished.add(number)));
    assertThat(finished).hasSize(20);

    while (!timers.isEmpty()) {
      timers.remove().run();
    }
    assertThat(finished).isEqualTo(numbers);
    assertThat(nowNanos).isEqualTo(60_500_000_000L);
  }
}
