package org.treeplan.node.transport;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** Runs tasks in order, while a {@link CongestionWindow} has room. Used only on one thread. */
final class Pacer {
  /** Starts to watch the message that {@code host} is sent next. */
  @FunctionalInterface
  interface Sampler {
    /** {@code listener} must be called once, later, on the pacer's thread. */
    void sampleMessage(int host, Consumer<CongestionWindow.Outcome> listener);
  }

  private final CongestionWindow window;
  private final LongSupplier nanoClock;
  private final Sampler sampler;
  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private int messageCount;

  Pacer(CongestionWindow window, LongSupplier nanoClock, Sampler sampler) {
    this.nanoClock = nanoClock;
    this.window = window;
    this.sampler = sampler;
  }

  int getQueuedCount() {
    return tasks.size();
  }

  /** Like {@link #addTask}, for a task that sends one message to {@code host}. */
  void addMessage(int host, Runnable send) {
    addTask(
        () -> {
          if (++messageCount % CongestionWindow.SAMPLING_INTERVAL == 0) {
            CongestionWindow.Sample sample = window.addSample(nanoClock.getAsLong());
            sampler.sampleMessage(
                host,
                outcome -> {
                  window.recordOutcome(sample, outcome, nanoClock.getAsLong());
                  runDueTasks();
                });
          }
          send.run();
        });
  }

  /** Runs {@code task} after the earlier ones, possibly within this call. It must not add any. */
  void addTask(Runnable task) {
    tasks.add(task);
    runDueTasks();
  }

  private void runDueTasks() {
    while (!tasks.isEmpty() && !window.isFull()) {
      EventLoopScheduler.runTask(tasks.remove());
    }
  }
}
