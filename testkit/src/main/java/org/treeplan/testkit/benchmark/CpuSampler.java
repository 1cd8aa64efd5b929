package org.treeplan.testkit.benchmark;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** Samples the summed CPU time of some processes, indexed by wall-clock time. */
final class CpuSampler implements AutoCloseable {
  private static final long INTERVAL_MILLIS = 20;

  private final List<ProcessHandle> processes;
  private final NavigableMap<Instant, Duration> samples = new ConcurrentSkipListMap<>();
  private final ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor();

  CpuSampler(List<ProcessHandle> processes) {
    this.processes = processes;
    addSample();
    var unused =
        executor.scheduleAtFixedRate(this::addSample, 0, INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
  }

  /** Returns the CPU time of the shortest sampled interval that contains the given one. */
  Duration getCpuTime(Instant start, Instant end) {
    return Objects.requireNonNull(samples.ceilingEntry(end))
        .getValue()
        .minus(Objects.requireNonNull(samples.floorEntry(start)).getValue());
  }

  @Override
  public void close() {
    executor.shutdownNow();
    addSample();
  }

  private void addSample() {
    samples.put(
        Instant.now(),
        processes.stream()
            .flatMap(process -> process.info().totalCpuDuration().stream())
            .reduce(Duration.ZERO, Duration::plus));
  }
}
