package org.treeplan.testkit.ledger;

import java.io.IOException;
import java.io.OutputStream;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryMXBean;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;
import org.treeplan.cli.local.ExitCleanup;
import org.treeplan.node.storage.FileBuffer;
import org.treeplan.protocol.ledger.LedgerState;
import org.treeplan.protocol.registry.Registry;
import org.treeplan.protocol.run.RunStatus;
import picocli.CommandLine;
import picocli.CommandLine.Option;

@CommandLine.Command(
    name = "ledger-month",
    description =
        "Apply daily runs to one ledger state under a simulated clock, and print its size.")
public final class LedgerMonthCommand implements Callable<Integer> {
  /** Retention has deleted the replaced rolling amendments of the dates before these. */
  private static final int AMENDMENT_DAY_COUNT = 8;

  /** Retention has deleted the backups of the dates before these. */
  private static final int BACKUP_DAY_COUNT = 4;

  @Option(
      names = "--nodes",
      description = "Transformers, each with three curves per day (default: ${DEFAULT-VALUE}).")
  private int nodeCount;

  @Option(
      names = "--amendments",
      description = "Rolling amendments per day (default: ${DEFAULT-VALUE}).")
  private int amendmentCount;

  @Option(names = "--homes", description = "Enrolled homes (default: ${DEFAULT-VALUE}).")
  private int homeCount = 1_000_000;

  @Option(names = "--days", description = "Daily runs (default: ${DEFAULT-VALUE}).")
  private int dayCount = 40;

  @Option(names = "--backup-bytes", description = "Size of a backup (default: ${DEFAULT-VALUE}).")
  private int backupBytes = 800;

  @Option(
      names = "--removals",
      description = "Homes that leave per day (default: ${DEFAULT-VALUE}).")
  private int removalCount = 100;

  @Override
  public Integer call() throws IOException {
    try (ExitCleanup cleanup = new ExitCleanup()) {
      Path directory = cleanup.createTemporaryDirectory();
      var state =
          new LedgerState(new Registry(), 0, () -> new FileBuffer(directory), FileBuffer.EXECUTOR);
      var days =
          new SyntheticDays(
              state, new SyntheticDays.Workload(homeCount, nodeCount, backupBytes, removalCount));
      printSize(state, 0);
      for (int day = 1; day <= dayCount; day++) {
        days.applyDate(
            day > dayCount - BACKUP_DAY_COUNT,
            day > dayCount - AMENDMENT_DAY_COUNT ? amendmentCount : Math.min(amendmentCount, 2),
            spec -> {});
        if (day % Math.max(10, dayCount / 5) == 0 || day == dayCount) {
          printSize(state, day);
        }
      }
      System.out.println("slowest commands in ms: " + days.getSlowestMillisByCommand());
    }
    return 0;
  }

  private static void printSize(LedgerState state, int day) throws IOException {
    long[] snapshotBytes = {0};
    long startNanos = System.nanoTime();
    state
        .captureSnapshot()
        .writeTo(
            new OutputStream() {
              @Override
              public void write(int value) {
                snapshotBytes[0]++;
              }

              @Override
              public void write(byte[] bytes, int offset, int length) {
                snapshotBytes[0] += length;
              }
            });
    long snapshotMillis = (System.nanoTime() - startNanos) / 1_000_000;
    MemoryMXBean memory = ManagementFactory.getMemoryMXBean();
    memory.gc();
    List<RunStatus> runs = state.listRuns();
    System.out.printf(
        "day=%d heap_mb=%d snapshot_mb=%d files_mb=%d encoding_ms=%d runs=%d newest_query_us=%d oldest_query_us=%d%n",
        day,
        memory.getHeapMemoryUsage().getUsed() / 1_000_000,
        snapshotBytes[0] / 1_000_000,
        state.getBulkBytes() / 1_000_000,
        snapshotMillis,
        runs.size(),
        runs.isEmpty() ? 0 : measureQueryMicros(state, runs.get(runs.size() - 1), 101),
        runs.isEmpty() ? 0 : measureQueryMicros(state, runs.get(0), 1));
  }

  /** Returns the median time of the reads behind the page of {@code run}. */
  private static long measureQueryMicros(LedgerState state, RunStatus run, int sampleCount) {
    long[] nanos = new long[sampleCount];
    for (int index = 0; index < sampleCount; index++) {
      long startNanos = System.nanoTime();
      state.findUnconfirmedRun();
      state.listRuns(run.request().date());
      state.getRun(run.id()).listShortfalls();
      state.getRounds(run.id());
      state.listAttendanceHistory(run.id());
      nanos[index] = System.nanoTime() - startNanos;
    }
    Arrays.sort(nanos);
    return nanos[sampleCount / 2] / 1000;
  }
}
