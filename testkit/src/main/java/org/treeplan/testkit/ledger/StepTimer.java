package org.treeplan.testkit.ledger;

import java.io.Closeable;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.treeplan.protocol.message.Query;

/** Prints each step's duration, the replicas' CPU time, and the slowest query during the step. */
final class StepTimer implements Closeable {
  /** A blocking step. */
  interface Step {
    void run() throws IOException, InterruptedException;
  }

  private final SyntheticGateway gateway;
  private final ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor();
  private final AtomicLong slowestQueryNanos = new AtomicLong();
  private final Map<Long, Long> cpuMillisByPid = new HashMap<>();
  private final AtomicInteger queryCount = new AtomicInteger();

  StepTimer(SyntheticGateway gateway) {
    this.gateway = gateway;
    var unused = executor.scheduleAtFixedRate(this::sendQuery, 0, 50, TimeUnit.MILLISECONDS);
    System.out.printf(
        "%-44s %9s %9s %17s %8s%n", "step", "ms", "CPU ms", "slowest query ms", "resends");
  }

  /** A step that throws is reported, so that one run shows every limit. */
  void measureStep(String name, Step step) throws InterruptedException {
    long startCpuMillis = sumCpuMillis();
    long startNanos = System.nanoTime();
    String failure = "";
    try {
      step.run();
    } catch (IOException | RuntimeException e) {
      failure = " failed: " + e;
    }
    long millis = (System.nanoTime() - startNanos) / 1_000_000;
    long cpuMillis = sumCpuMillis() - startCpuMillis;
    gateway.sendRequest(0, new Query.GetGateways()).join();
    System.out.printf(
        "%-44s %9d %9d %17d %8d%s%n",
        name,
        millis,
        cpuMillis,
        slowestQueryNanos.getAndSet(0) / 1_000_000,
        gateway.takeResendCount(),
        failure);
  }

  @Override
  public void close() {
    executor.shutdownNow();
  }

  private void sendQuery() {
    long startNanos = System.nanoTime();
    var unused =
        gateway
            .sendRequest(queryCount.getAndIncrement() % 1000, new Query.GetGateways())
            .thenRun(
                () ->
                    slowestQueryNanos.accumulateAndGet(System.nanoTime() - startNanos, Math::max));
  }

  private long sumCpuMillis() {
    ProcessHandle.current()
        .children()
        .forEach(
            process ->
                process
                    .info()
                    .totalCpuDuration()
                    .ifPresent(time -> cpuMillisByPid.put(process.pid(), time.toMillis())));
    return cpuMillisByPid.values().stream().mapToLong(Long::longValue).sum();
  }
}
