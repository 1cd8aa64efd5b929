package org.treeplan.testkit.benchmark;

import java.io.IOException;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.treeplan.cli.client.ApiClient;

/**
 * Queries the ledger at a fixed rate, whether or not earlier queries have returned. A latency
 * includes the client's retries at other replicas.
 */
final class QueryProbe implements AutoCloseable {
  private static final long INTERVAL_MILLIS = 50;

  private final ApiClient ledger;
  private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
  private final ExecutorService clients = Executors.newCachedThreadPool();
  private final Queue<CompletableFuture<Double>> latencyMillis = new ConcurrentLinkedQueue<>();

  QueryProbe(ApiClient ledger) {
    this.ledger = ledger;
    var unused =
        timer.scheduleAtFixedRate(
            () -> latencyMillis.add(CompletableFuture.supplyAsync(this::measureQuery, clients)),
            0,
            INTERVAL_MILLIS,
            TimeUnit.MILLISECONDS);
  }

  /** Stops the queries, and returns their sorted latencies. That of a failure is infinite. */
  double[] finishMeasurement() {
    close();
    return latencyMillis.stream().mapToDouble(CompletableFuture::join).sorted().toArray();
  }

  @Override
  public void close() {
    timer.shutdownNow();
    clients.shutdown();
  }

  private double measureQuery() {
    long startNanos = System.nanoTime();
    try {
      ledger.sendRequest("GET", "/v1/runs?limit=1", null);
      return (System.nanoTime() - startNanos) / 1e6;
    } catch (IOException | InterruptedException failure) {
      return Double.POSITIVE_INFINITY;
    }
  }
}
