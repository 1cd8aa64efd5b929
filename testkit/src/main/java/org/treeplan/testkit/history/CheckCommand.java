package org.treeplan.testkit.history;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "check",
    description =
        "Record clients' queries to a deployment, and check the history against the guarantees. Without --manifest, check an existing history.")
public final class CheckCommand implements Callable<Integer> {
  private static final int STOP_FILE_POLL_MILLIS = 100;

  static final class Recording {
    @Option(
        names = "--manifest",
        required = true,
        paramLabel = "FILE",
        description = "The deployment, in the format of cluster.json.")
    private Path manifestFile = Path.of("");

    @Option(
        names = "--plans",
        required = true,
        paramLabel = "DIR",
        description = "The agents' plan files, in kW.")
    private Path planDirectory = Path.of("");

    @Option(
        names = "--seconds",
        paramLabel = "N",
        description = "Duration of the recording (default: 60).")
    private int durationSeconds = 60;

    @Option(
        names = "--stop-file",
        paramLabel = "FILE",
        description = "End the recording early when this file exists.")
    private @Nullable Path stopFile;

    @Option(
        names = "--ledger-rate",
        paramLabel = "N",
        description = "Queries per second over all replicas (default: 100).")
    private double ledgerRate = 100;

    @Option(
        names = "--host-rate",
        paramLabel = "N",
        description = "Queries per second over all hosts (default: 20).")
    private double hostRate = 20;

    @Option(
        names = "--sweep-rounds",
        paramLabel = "N",
        description =
            "Rounds per run whose selections are finally fetched from every host (default: 5).")
    private int sweepRoundCount = 5;

    @Option(
        names = "--retry-seconds",
        paramLabel = "N",
        description = "Timeout for an unavailable server in the final sweep (default: 30).")
    private int retrySeconds = 30;

    private void recordHistory(Path historyFile)
        throws IOException, InterruptedException, ExecutionException {
      try (Recorder recorder =
          new Recorder(Deployment.read(manifestFile), planDirectory, historyFile)) {
        recorder.startClients(ledgerRate, hostRate);
        System.out.println("recording to " + historyFile);
        long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(durationSeconds);
        while (System.nanoTime() - deadlineNanos < 0
            && (stopFile == null || !Files.exists(stopFile))) {
          Thread.sleep(STOP_FILE_POLL_MILLIS);
        }
        recorder.finishRecording(sweepRoundCount, Duration.ofSeconds(retrySeconds));
      }
    }
  }

  @ArgGroup(exclusive = false)
  private @Nullable Recording recording;

  @Option(
      names = "--history",
      paramLabel = "FILE",
      description = "The history file (default: ${DEFAULT-VALUE}).")
  private Path historyFile = Path.of("history.jsonl");

  @Option(
      names = "--allow-late",
      paramLabel = "RUN",
      description = "A run that had no ledger quorum at its cutoff, and so may become final later.")
  private Set<String> lateRunIds = new HashSet<>();

  @Option(
      names = "--allow-absent",
      paramLabel = "N",
      description =
          "Agents per host that had no plans or no connection, and so may get no plan (default: 0).")
  private int absentCount;

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    if (recording != null) {
      recording.recordHistory(historyFile);
    }
    Verdict verdict =
        HistoryChecker.checkFile(
            historyFile, new Exemptions(lateRunIds, (run, host) -> absentCount));
    System.out.println(verdict);
    return verdict.isPassed() ? 0 : 1;
  }
}
