package org.treeplan.node.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class QueryFloodTest {
  private static final long QUERY_NANOS = 20_000_000;

  private final QueryScheduler scheduler = new QueryScheduler();
  private final ExecutorService executor = Executors.newFixedThreadPool(16);
  private final Object lock = new Object();
  private final AtomicInteger answeredCount = new AtomicInteger();

  @AfterEach
  void stopExecutor() {
    executor.shutdownNow();
  }

  @Test
  void aFloodGetsItsShareOfTheLockAndAnotherClientPassesIt() {
    long startNanos = System.nanoTime();
    List<CompletableFuture<Integer>> flood = new ArrayList<>();
    for (int index = 0; index < 1000; index++) {
      flood.add(scheduler.submitQuery("flood", lock, executor, this::runSlowQuery));
    }

    flood.get(39).join();

    assertThat(System.nanoTime() - startNanos)
        .as("39 queries cost 3.9 s, of which 2 s are the burst")
        .isGreaterThan(1_900_000_000L);
    assertThat(scheduler.submitQuery("other", lock, executor, answeredCount::get).join())
        .isLessThan(500);
  }

  @Test
  void cheapQueriesAreLimitedToo() {
    long startNanos = System.nanoTime();
    for (int index = 0; index < 2400; index++) {
      scheduler.submitQuery("flood", lock, executor, () -> true).join();
    }

    assertThat(System.nanoTime() - startNanos)
        .as("2,399 requests cost 2.4 s")
        .isGreaterThan(390_000_000L);
  }

  @Test
  void aFailedQueryDoesNotBlockTheNext() {
    var failed =
        scheduler.submitQuery(
            "client",
            lock,
            executor,
            () -> {
              throw new IllegalStateException();
            });

    assertThat(scheduler.submitQuery("client", lock, executor, () -> 7).join()).isEqualTo(7);
    assertThat(failed.handle((value, failure) -> failure).join())
        .hasCauseInstanceOf(IllegalStateException.class);
  }

  @Test
  void eachResponseIsBuiltBeforeTheClientsNextQuery() {
    Executor responses = scheduler.createResponseExecutor("client", executor);
    List<CompletableFuture<Integer>> pendingCounts = new ArrayList<>();
    synchronized (lock) {
      for (int index = 0; index < 10; index++) {
        pendingCounts.add(
            scheduler
                .submitQuery("client", lock, executor, answeredCount::get)
                .thenApplyAsync(builtCount -> runSlowQuery() - builtCount, responses));
      }
    }

    assertThat(pendingCounts).map(CompletableFuture::join).containsOnly(1);
  }

  @Test
  void theLockIsFreeBetweenTheStepsOfAQuery() {
    var isStarted = new CompletableFuture<Boolean>();
    var isObserved = new AtomicBoolean();
    CompletableFuture<Boolean> result =
        scheduler.submitSteps(
            "client",
            lock,
            executor,
            () -> {
              isStarted.complete(true);
              return Optional.of(isObserved.get()).filter(observed -> observed);
            });

    isStarted.join();
    scheduler.submitQuery("other", lock, executor, () -> isObserved.getAndSet(true)).join();

    assertThat(result.join()).isTrue();
  }

  private int runSlowQuery() {
    var threads = ManagementFactory.getThreadMXBean();
    long endNanos = threads.getCurrentThreadCpuTime() + QUERY_NANOS;
    while (threads.getCurrentThreadCpuTime() < endNanos) {
      Thread.onSpinWait();
    }
    return answeredCount.incrementAndGet();
  }
}
