package org.treeplan.testkit.local;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.treeplan.cli.client.ApiClient;
import org.treeplan.cli.client.RunClient;
import org.treeplan.cli.local.ClusterManifest;
import org.treeplan.cli.local.JavaCommand;
import org.treeplan.node.config.ConfigFiles;
import org.treeplan.node.ledgerapi.OpenRunBody;
import org.treeplan.node.ledgerapi.RoundView;
import org.treeplan.node.plans.PlanFiles;

@Timeout(600)
class ClusterCommandIT {
  private static final LocalDate DATE = LocalDate.of(2027, 1, 12);

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  private Process launcher;

  @AfterEach
  void stopLauncher() throws InterruptedException {
    launcher.destroy();
    launcher.waitFor();
  }

  @Test
  void processesEndWithTheLauncherAndARestartKeepsTheResult() throws Exception {
    TestClusters.writeHomes(directory, 300);
    ClusterManifest manifest = startLauncher(DATE);
    RunClient ledger =
        new RunClient(ApiClient.createForLedger(Path.of(manifest.caCertificate()).getParent()));
    assertThat(ledger.listRuns(DATE)).isEmpty();
    OpenRunBody body = new OpenRunBody();
    body.date = DATE;
    body.cutoff = OffsetDateTime.now(ZoneId.of("UTC")).plusMinutes(4);
    body.finalize = OpenRunBody.Finalization.CONVERGED;
    body.maxIterations = 5;
    String runId = ledger.openRun(body);
    while (!ledger.getRun(runId).isFinal()) {
      Thread.sleep(100);
    }
    RoundView finalRound = ledger.getLatestRound(runId);

    List<ProcessHandle> children = launcher.children().toList();
    assertThat(children).hasSameSizeAs(manifest.processes());
    launcher.destroyForcibly().waitFor();
    TestProcesses.waitUntilExited(children);
    startLauncher(DATE);
    assertThat(ledger.getLatestRound(runId)).usingRecursiveComparison().isEqualTo(finalRound);
    stopLauncher();

    // The next restart stores a plan of 300 kW, above the power limit that the first start has
    // derived.
    Files.writeString(
        PlanFiles.listFiles(directory.resolve("plans")).values().iterator().next(),
        "0:" + String.join(",", Collections.nCopies(finalRound.totalWatts().length, "300")) + "\n");

    startLauncher(DATE.plusDays(1));
    assertThat(ledger.getLatestRound(runId)).usingRecursiveComparison().isEqualTo(finalRound);
    List<ProcessHandle> restartedChildren = launcher.children().toList();
    stopLauncher();
    assertThat(restartedChildren).isNotEmpty().noneMatch(ProcessHandle::isAlive);
  }

  private ClusterManifest startLauncher(LocalDate date) throws Exception {
    Path manifestFile = directory.resolve("data").resolve(ClusterManifest.FILE_NAME);
    Files.deleteIfExists(manifestFile);
    Path logFile = directory.resolve("launcher.log");
    List<String> command = JavaCommand.createCliCommand(List.of());
    Collections.addAll(
        command,
        "cluster",
        "--plans=plans",
        "--unit=kW",
        "--date=" + date,
        "--hosts=3",
        "--replicas=1",
        "--data-dir=data");
    launcher = TestProcesses.startProcess(command, logFile);
    while (!Files.exists(manifestFile)) {
      if (launcher.waitFor(100, TimeUnit.MILLISECONDS)) {
        // While this cluster is down, a concurrent test's can take its ports until that one ends.
        assertThat(Files.readString(logFile)).contains("is in use by another process");
        Files.delete(logFile);
        launcher = TestProcesses.startProcess(command, logFile);
      }
    }
    return ConfigFiles.readFile(manifestFile, ClusterManifest.class);
  }
}
