package org.treeplan.testkit.enrollment;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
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
  /** They have a car's event, a boiler's event, and an opt-out. */
  private static final List<String> HOMES = List.of("home-0", "home-1", "home-9");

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
  void homesThatLoseTheirDisksRestoreTheBackupsOfTheEarlierRelease() throws Exception {
    deployment.restoreBackupArchive();
    for (String home : HOMES) {
      deployment.removeData(home);
    }
    deployment.startProcesses();

    for (String home : HOMES) {
      // A host uploads only after it has restored.
      deployment.processes.waitUntil(
          () -> Files.readString(root.resolve(home + ".log")).contains("Backed up the selections"));
      String prefix = "/v1/agents/" + home + "/";
      for (var route : Map.of("instruction", "values", "opt-out", "opted_out").entrySet()) {
        String path = prefix + route.getKey() + "/" + deployment.finalDate;
        JsonNode body = deployment.getFromHome(home, route.getKey(), deployment.finalDate);
        assertThat(body.get(route.getValue()))
            .isEqualTo(deployment.getExpectedBody(path).get(route.getValue()));
      }
    }
    for (String home : HOMES.subList(0, 2)) {
      String token = deployment.processes.readHost(home).apiToken();
      String prefix = "/v1/agents/" + home + "/";
      // The open date has no backup, and is planned last.
      String openPath = prefix + "instruction/" + deployment.openDate;
      deployment.processes.waitUntil(
          () -> deployment.processes.getStatus(home, token, openPath) == 200);
      deployment.assertResponses((prefix + "devices")::equals);
    }
  }

  @Test
  void backupArchiveRestores() throws Exception {
    deployment.restoreBackupArchive();
    deployment.startProcesses();

    deployment.assertResponses(path -> !path.startsWith("/v1/runs/" + deployment.openDate));
    deployment.assertExactFinalTotal(deployment.finalDate, 3);
  }
}
