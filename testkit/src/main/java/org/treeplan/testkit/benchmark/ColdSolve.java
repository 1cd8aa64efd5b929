package org.treeplan.testkit.benchmark;

import java.io.Closeable;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.treeplan.cli.local.ClusterSpec;
import org.treeplan.cli.local.ExitCleanup;
import org.treeplan.cli.local.JavaCommand;

/** Times {@code treeplan solve} as a new process, from plan files to result files. */
final class ColdSolve {
  private static final long SAMPLE_INTERVAL_MILLIS = 100;

  private ColdSolve() {}

  static Map<String, Double> measureFigures(Workload workload, ClusterSpec spec)
      throws IOException, InterruptedException {
    try (ExitCleanup cleanup = new ExitCleanup()) {
      Path output = cleanup.createTemporaryDirectory();
      // The option that packaging/bin/treeplan passes for this command.
      List<String> command = JavaCommand.createCliCommand(List.of("-XX:TieredStopAtLevel=1"));
      Collections.addAll(
          command,
          "solve",
          "--plans=" + spec.plans().path(),
          "--unit=kW",
          "--output=" + output,
          "--hosts=" + spec.hostCount(),
          "--host-processes=" + spec.layout().hostProcessCount(),
          "--local-gateways=" + spec.layout().gatewayCount(),
          "--replicas=" + spec.replicaCount());
      spec.jvmOptions().forEach(option -> command.add("--jvm-option=" + option));
      long startNanos = System.nanoTime();
      Process process =
          new ProcessBuilder(command)
              .redirectOutput(Redirect.DISCARD)
              .redirectError(Redirect.INHERIT)
              .start();
      cleanup.<Closeable>addResource(process::destroy);
      Duration cpuTime = sampleCpuTimeUntilExit(process);
      if (process.exitValue() != 0) {
        throw new IOException("solve exited with status " + process.exitValue());
      }
      double seconds = (System.nanoTime() - startNanos) / 1e9;
      Map<String, Long> selections = readColumns(output.resolve("selections.csv"));
      List<Long> total = List.copyOf(readColumns(output.resolve("total.csv")).values());
      long[] expectedTotal =
          workload.sumPlans(id -> Objects.requireNonNull(selections.get(id)).intValue());
      if (!total.equals(Arrays.stream(expectedTotal).boxed().toList())) {
        throw new IllegalStateException("total.csv is not the sum of the plans in selections.csv");
      }
      double gap = workload.computeGap(Collections.max(total), workload.computeBound(List.of()));
      return new TreeMap<>(
          Map.of(
              "seconds",
              seconds,
              "cpu_seconds",
              cpuTime.toMillis() / 1e3,
              RunMeasurement.GAP_FIGURE,
              100 * gap));
    }
  }

  /** Sums the last sample of {@code process} and of each of its children. */
  private static Duration sampleCpuTimeUntilExit(Process process) throws InterruptedException {
    Map<ProcessHandle, Duration> times = new HashMap<>();
    while (!process.waitFor(SAMPLE_INTERVAL_MILLIS, TimeUnit.MILLISECONDS)) {
      Stream.concat(Stream.of(process.toHandle()), process.children())
          .forEach(
              handle ->
                  handle.info().totalCpuDuration().ifPresent(time -> times.put(handle, time)));
    }
    return times.values().stream().reduce(Duration.ZERO, Duration::plus);
  }

  private static Map<String, Long> readColumns(Path file) throws IOException {
    Map<String, Long> rows = new LinkedHashMap<>();
    Files.readAllLines(file).stream()
        .skip(1)
        .map(line -> line.split(",", 2))
        .forEach(cells -> rows.put(cells[0], Long.valueOf(cells[1])));
    return rows;
  }
}
