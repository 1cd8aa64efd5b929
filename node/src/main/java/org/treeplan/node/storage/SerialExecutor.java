package org.treeplan.node.storage;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * Runs tasks one at a time and in order, on the threads of a pool. The hosts of one process share
 * that pool, because starting a thread for each would take longer than their tasks. Thread-safe.
 */
public final class SerialExecutor implements Executor {
  private static final int POOL_THREAD_COUNT = 64;

  private final Executor pool;

  /** The head is running, or submitted to the pool. */
  private final Queue<Runnable> tasks = new ArrayDeque<>(1);

  public SerialExecutor(Executor pool) {
    this.pool = pool;
  }

  /** Returns a pool for tasks that wait for a disk. Its threads end when they are idle. */
  public static Executor createPool(String threadName) {
    var pool =
        new ThreadPoolExecutor(
            POOL_THREAD_COUNT,
            POOL_THREAD_COUNT,
            1,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            task -> new Thread(task, threadName));
    pool.allowCoreThreadTimeOut(true);
    return pool;
  }

  @Override
  public synchronized void execute(Runnable task) {
    tasks.add(task);
    if (tasks.size() == 1) {
      submitHead();
    }
  }

  private void submitHead() {
    Runnable head = tasks.element();
    pool.execute(
        () -> {
          try {
            head.run();
          } finally {
            removeHead();
          }
        });
  }

  private synchronized void removeHead() {
    tasks.remove();
    if (!tasks.isEmpty()) {
      submitHead();
    }
  }
}
