package org.treeplan.node.transport;

import io.netty.channel.EventLoop;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.treeplan.node.runtime.FatalErrors;
import org.treeplan.protocol.runtime.Scheduler;

/**
 * The one thread that runs a node's sockets and protocol code. Each loop turn reads the sockets,
 * delivers the node's messages to itself, runs the timers that were due before the read, runs the
 * submitted tasks, and flushes the output of all of these.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Tasks log their own failures.
public final class EventLoopScheduler implements Scheduler, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(EventLoopScheduler.class);

  private final Loop loop;
  private final boolean ownsLoop;
  private volatile boolean isClosed;

  public EventLoopScheduler() {
    this("treeplan-node");
  }

  public EventLoopScheduler(String threadName) {
    this(new Loop(threadName), true);
  }

  private EventLoopScheduler(Loop loop, boolean ownsLoop) {
    this.loop = loop;
    this.ownsLoop = ownsLoop;
  }

  /** Returns a scheduler for another node on this thread. Closing it cancels only its own tasks. */
  public EventLoopScheduler shareThread() {
    return new EventLoopScheduler(loop, false);
  }

  @Override
  public long getNanoTime() {
    return System.nanoTime();
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    Runnable timer = () -> runUnlessClosed(task);
    if (delayNanos <= 0) {
      loop.dueTimers.add(timer);
    } else {
      loop.addTimer(delayNanos, timer);
    }
  }

  @Override
  public void execute(Runnable task) {
    try {

      loop.execute(() -> runUnlessClosed(task));

    } catch (RejectedExecutionException e) {
      LOG.debug("Dropped a task because the event loop is closed", e);
    }
  }

  /** Cancels all tasks. A scheduler that owns its thread also closes every socket and stops it. */
  @Override
  public void close() {
    isClosed = true;
    if (ownsLoop) {
      loop.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly(5, TimeUnit.SECONDS);
    }
  }

  /** Runs {@code lastTask} on the loop, waits for it and closes this scheduler. */
  void closeAfter(Runnable lastTask) {
    if (!isClosed && !loop.isShuttingDown()) {
      isClosed = true;
      loop.submit(lastTask).awaitUninterruptibly(5, TimeUnit.SECONDS);
    }
    close();
  }

  static IoHandlerFactory createIoHandlerFactory() {
    return Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
  }

  /** Runs {@code task} within this call on the loop, and otherwise like {@link #execute}. */
  void executeInLoop(Runnable task) {
    if (loop.inEventLoop()) {
      runTask(task);
    } else {
      execute(task);
    }
  }

  boolean isClosed() {
    return isClosed;
  }

  EventLoop getEventLoop() {
    return loop;
  }

  void addLocalInput(Runnable delivery) {
    loop.localInput.add(delivery);
  }

  void addFlush(Runnable flush) {
    loop.flushes.add(flush);
  }

  private void runUnlessClosed(Runnable task) {
    if (!isClosed) {
      runTask(task);
    }
  }

  private static void runTasks(Queue<Runnable> tasks, int count) {
    for (int i = 0; i < count; i++) {
      runTask(tasks.remove());
    }
  }

  static void runTask(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException | Error e) {
      FatalErrors.haltIfFatal(e);
      LOG.error("A task failed", e);
    }
  }

  private static final class Loop extends SingleThreadIoEventLoop {
    private static final long MAX_TIMER_SLACK_NANOS = 1 << 23;

    final Queue<Runnable> localInput = new ArrayDeque<>();
    final Queue<Runnable> dueTimers = new ArrayDeque<>();
    final Queue<Runnable> flushes = new ArrayDeque<>();

    private final Map<Long, List<Runnable>> timersByDeadline = new HashMap<>();

    Loop(String threadName) {
      super(null, new DefaultThreadFactory(threadName), createIoHandlerFactory());
    }

    /**
     * Rounds the deadline up by at most 1/64 of the delay, so that thousands of timers share a
     * wakeup and a heap entry.
     */
    void addTimer(long delayNanos, Runnable timer) {
      long nowNanos = System.nanoTime();
      long slackNanos = Math.min(MAX_TIMER_SLACK_NANOS, Long.highestOneBit(delayNanos / 64 + 1));
      timersByDeadline
          .computeIfAbsent(
              (nowNanos + delayNanos) | (slackNanos - 1),
              deadline -> {
                schedule(
                    () -> dueTimers.addAll(timersByDeadline.remove(deadline)),
                    deadline - nowNanos,
                    TimeUnit.NANOSECONDS);
                return new ArrayList<>();
              })
          .add(timer);
    }

    @Override
    protected int runIo() {
      int dueTimerCount = dueTimers.size();
      int eventCount = super.runIo();
      runTasks(localInput, localInput.size());
      runTasks(dueTimers, dueTimerCount);
      return eventCount;
    }

    @Override
    protected void afterRunningAllTasks() {
      super.afterRunningAllTasks();
      runTasks(flushes, flushes.size());
    }

    /** Netty polls without blocking while this is true. */
    @Override
    protected boolean hasTasks() {
      return super.hasTasks()
          || !localInput.isEmpty()
          || !dueTimers.isEmpty()
          || !flushes.isEmpty();
    }
  }
}
