package org.treeplan.testkit.enrollment;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Starts the current code on a copy of a deployment that release 0.1.0 wrote. */
class UpgradeIT {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  private Path root;

  private StoredDeployment deployment;

  @BeforeEach
  void copyDeployment() throws IOException {
    deployment = new StoredDeployment("release-0.1.0", root, "home-3");
  }

  @AfterEach
  void stopDeployment() throws IOException {
    if (deployment != null) {
      deployment.close();
    }
  }

  @Test
  void storedDataOpensAndOpenRunEndsWithExactTotal() throws Exception {
    deployment.startProcesses();
    deployment.assertResponses(path -> true);
    assertCredentials();

    assertCountedAtPlans(deployment.assertExactFinalTotal(deployment.openDate, 1));
  }

  @Test
  void laterRunOfAConvertedDateStartsFromTheDefaultPlans() throws Exception {
    deployment.startProcesses();
    String date = deployment.finalDate;
    String runPath = "/v1/runs/" + date + "-2";

    deployment.repeatRun(0, date, "");

    assertThat(deployment.ledger.getJson(runPath).get("amends").isNull()).isTrue();
    assertThat(deployment.ledger.getJson(runPath + "/rounds/0").get("total_watts"))
        .isNotEqualTo(deployment.getLatestRound(date + "-1").get("total_watts"));
    Map<String, JsonNode> selections = deployment.assertExactFinalTotal(date, 2);
    // The enrolled homes are too few to hide each other in a new round 0.
    selections.keySet().removeIf(agent -> agent.startsWith("home-"));
    assertCountedAtPlans(selections);
  }

  @Test
  void backupArchiveRestores() throws Exception {
    String openRunPath = "/v1/runs/" + deployment.openDate + "-1";
    deployment.restoreBackupArchive();
    deployment.startProcesses();

    deployment.assertResponses(path -> !path.startsWith(openRunPath));
    assertCredentials();
    assertThat(deployment.ledger.getJson(openRunPath).get("state").asText()).isEqualTo("abandoned");
  }

  @Test
  void backupArchiveRestoresAtOneOfItsReplicas() throws Exception {
    String openRunPath = "/v1/runs/" + deployment.openDate + "-1";
    deployment.restoreBackupArchiveAt(2);
    deployment.startProcesses();
    deployment.restartAfterConversion();

    deployment.assertResponses(path -> !path.startsWith(openRunPath));
    assertThat(deployment.ledger.getJson(openRunPath).get("state").asText()).isEqualTo("abandoned");
    assertThat(deployment.ledger.getJson("/v1/replicas").findValuesAsText("state"))
        .containsExactly("leader");
  }

  /** The plans of home-2 are late, and too few to be opened. */
  private static void assertCountedAtPlans(Map<String, JsonNode> selections) {
    selections.remove("home-2");
    assertThat(selections.values())
        .allMatch(selection -> selection.get("counted_as").asText().equals("plan"));
  }

  private void assertCredentials() {
    assertThat(deployment.processes.runCommand(0, "enroll list --credentials ~/viewer"))
        .contains("home-2");
    assertThat(deployment.processes.runCommand(1, "enroll remove 0 --credentials ~/viewer"))
        .contains("read-only");
    assertThat(deployment.processes.runCommand(1, "enroll list --credentials ~/revoked"))
        .contains("revoked");
    assertThat(deployment.processes.runCommand(1, "enroll renew --config ~/home-3/config"))
        .contains("revoked");
  }
}
