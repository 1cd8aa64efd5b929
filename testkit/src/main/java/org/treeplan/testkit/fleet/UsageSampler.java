package org.treeplan.testkit.fleet;

import java.io.Closeable;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.treeplan.cli.local.ClusterManifest;
import org.treeplan.cli.local.ClusterManifest.ProcessEntry;

/**
 * Samples the CPU time of this machine's processes, and the kernel's stall counters, from {@code
 * /proc}. Without that file system, all usage is 0. Thread-safe.
 */
public final class UsageSampler implements Closeable {
  private static final long INTERVAL_MILLIS = 200;
  private static final double TICKS_PER_SECOND = 100;
  private static final double PAGE_BYTES = 4096;

  /** Indexes in {@code /proc/PID/stat}, counted from the state. */
  private static final int USER_FIELD = 11;

  private static final int KERNEL_FIELD = 12;
  private static final int RESIDENT_FIELD = 21;

  /**
   * The usage of one process and of its machine in an interval.
   *
   * @param busiestThreadSeconds the CPU time of the busiest thread of each sample; 0 for a fleet
   * @param residentBytes at the end of the interval
   * @param idleSeconds the mean over the machine's cores
   * @param cpuStallSeconds in which any thread of the machine waited for a core
   * @param diskStallSeconds in which any thread of the machine waited for a disk
   */
  public record Usage(
      String name,
      double userSeconds,
      double kernelSeconds,
      double busiestThreadSeconds,
      double residentBytes,
      double idleSeconds,
      double cpuStallSeconds,
      double diskStallSeconds) {
    public double getCpuSeconds() {
      return userSeconds + kernelSeconds;
    }
  }

  private final List<ProcessSamples> processes;
  private final ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor();

  /** Follows the children of this process that have the commands of {@code entries}. */
  UsageSampler(List<ProcessEntry> entries) {
    processes = entries.stream().map(ProcessSamples::new).toList();
    var unused =
        executor.scheduleAtFixedRate(this::addSamples, 0, INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
  }

  /** Returns each process's usage between two times since the epoch. */
  synchronized List<Usage> computeUsage(long startMillis, long endMillis) {
    addSamples();
    return processes.stream().map(process -> process.computeUsage(startMillis, endMillis)).toList();
  }

  @Override
  public void close() {
    executor.shutdownNow();
  }

  private synchronized void addSamples() {
    List<String> cpuLines =
        readText(Path.of("/proc/stat")).lines().filter(line -> line.startsWith("cpu")).toList();
    double[] idleTicks = parseFields(cpuLines.stream().findFirst().orElse(""), 4, 5);
    double[] machine = {
      (idleTicks[0] + idleTicks[1]) / TICKS_PER_SECOND / Math.max(1, cpuLines.size() - 1),
      readStallSeconds("cpu"),
      readStallSeconds("io")
    };
    processes.forEach(process -> process.addSample(machine));
  }

  private static double readStallSeconds(String resource) {
    // The first line is "some avg10=A avg60=B avg300=C total=MICROSECONDS".
    return parseFields(readText(Path.of("/proc/pressure", resource)).replace('=', ' '), 8)[0] / 1e6;
  }

  /** Returns zeros if {@code text} has too few fields. */
  private static double[] parseFields(String text, int... indexes) {
    String[] fields = text.split("\\s+", -1);
    return Arrays.stream(indexes)
        .mapToDouble(index -> index < fields.length ? Double.parseDouble(fields[index]) : 0)
        .toArray();
  }

  /** Returns an empty text for the file of a process or thread that has ended. */
  private static String readText(Path file) {
    try {
      return Files.readString(file, StandardCharsets.ISO_8859_1);
    } catch (IOException ended) {
      return "";
    }
  }

  /** The counters of one process, which continue across its restarts. */
  private static final class ProcessSamples {
    private final ProcessEntry entry;

    /** By time. The values are in the order of the components of {@link Usage}. */
    private final NavigableMap<Long, double[]> samples = new TreeMap<>();

    private Optional<ProcessHandle> process = Optional.empty();
    private double[] lastFields = new double[3];
    private Map<String, Double> lastNanosByThread = Map.of();
    private double userSeconds;
    private double kernelSeconds;
    private double busiestThreadSeconds;

    ProcessSamples(ProcessEntry entry) {
      this.entry = entry;
    }

    void addSample(double[] machine) {
      if (process.filter(ProcessHandle::isAlive).isEmpty()) {
        String command = String.join("\0", entry.command()) + "\0";
        process =
            ProcessHandle.current()
                .children()
                .filter(child -> readText(getFile(child, "cmdline")).equals(command))
                .findAny();
        lastFields = new double[3];
      }
      process.ifPresent(this::readCounters);
      samples.put(
          System.currentTimeMillis(),
          new double[] {
            userSeconds,
            kernelSeconds,
            busiestThreadSeconds,
            lastFields[2] * PAGE_BYTES,
            machine[0],
            machine[1],
            machine[2]
          });
    }

    Usage computeUsage(long startMillis, long endMillis) {
      double[] start = interpolateSample(startMillis);
      double[] end = interpolateSample(endMillis);
      return new Usage(
          entry.name(),
          end[0] - start[0],
          end[1] - start[1],
          end[2] - start[2],
          end[3],
          end[4] - start[4],
          end[5] - start[5],
          end[6] - start[6]);
    }

    private void readCounters(ProcessHandle running) {
      String status = readText(getFile(running, "stat"));
      if (status.isEmpty()) {
        return;
      }
      double[] fields =
          parseFields(
              status.substring(status.lastIndexOf(')') + 2),
              USER_FIELD,
              KERNEL_FIELD,
              RESIDENT_FIELD);
      userSeconds += (fields[0] - lastFields[0]) / TICKS_PER_SECOND;
      kernelSeconds += (fields[1] - lastFields[1]) / TICKS_PER_SECOND;
      lastFields = fields;
      if (entry.role() != ClusterManifest.Role.HOST) {
        readThreads(getFile(running, "task"));
      }
    }

    private void readThreads(Path directory) {
      Map<String, Double> nanosByThread = new HashMap<>();
      double maxNanos = 0;
      for (String thread : Objects.requireNonNullElse(directory.toFile().list(), new String[0])) {
        double nanos =
            parseFields("0 " + readText(directory.resolve(thread + "/schedstat")) + "0", 1)[0];
        nanosByThread.put(thread, nanos);
        maxNanos = Math.max(maxNanos, nanos - lastNanosByThread.getOrDefault(thread, nanos));
      }
      lastNanosByThread = nanosByThread;
      busiestThreadSeconds += maxNanos / 1e9;
    }

    private double[] interpolateSample(long millis) {
      var before = Objects.requireNonNullElse(samples.floorEntry(millis), samples.firstEntry());
      var after = Objects.requireNonNullElse(samples.ceilingEntry(millis), before);
      double weight =
          (double) (millis - before.getKey()) / Math.max(1, after.getKey() - before.getKey());
      double[] values = before.getValue().clone();
      Arrays.setAll(
          values, index -> values[index] + weight * (after.getValue()[index] - values[index]));
      return values;
    }

    private static Path getFile(ProcessHandle process, String name) {
      return Path.of("/proc", Long.toString(process.pid()), name);
    }
  }
}
