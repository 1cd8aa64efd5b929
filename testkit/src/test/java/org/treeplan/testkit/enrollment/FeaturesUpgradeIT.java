package org.treeplan.testkit.enrollment;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Starts the current code on ledger format 7 and plan store format 6: described devices with
 * events, meter readings and their sum, a node with dated limits, a dry run, an amendment, and an
 * open run before its gate closure.
 */
class FeaturesUpgradeIT {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  private Path root;

  private StoredDeployment deployment;

  @BeforeEach
  void copyDeployment() throws IOException {
    deployment = new StoredDeployment("ledger-7/features", root);
  }

  @AfterEach
  void stopDeployment() throws IOException {
    if (deployment != null) {
      deployment.close();
    }
  }

  @Test
  void storedDataOpensAndOpenRunContinues() throws Exception {
    // The open run moves the next date's dispatches as soon as the hosts reach the ledger.
    deployment.startHosts();
    deployment.assertResponses(path -> path.endsWith("/devices"));
    deployment.replayLogsAtReplicas();
    deployment.assertResponses(path -> true);

    String run = deployment.openDate + "-1";
    JsonNode firstRound = deployment.getExpectedBody("/v1/runs/" + run + "/rounds/0");
    deployment.processes.waitUntil(
        () ->
            deployment.getLatestRound(run).get("peak_watts").asLong()
                < firstRound.get("peak_watts").asLong());
    assertThat(deployment.processes.runCommand(1, "enroll list --credentials ~/dso"))
        .contains("reads only runs and the totals of its nodes");
  }

  @Test
  void backupArchiveRestores() throws Exception {
    deployment.restoreBackupArchive();
    deployment.startProcesses();

    deployment.assertResponses(path -> !path.startsWith("/v1/runs/" + deployment.openDate));
    deployment.assertExactFinalTotal(deployment.finalDate, 3);
  }
}
