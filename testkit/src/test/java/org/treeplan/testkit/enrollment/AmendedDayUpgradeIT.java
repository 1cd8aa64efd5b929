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
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Starts the current code on enrolled homes of an earlier release. Their amendment counts a
 * revision (home-6), an opt-out (home-7) and a late home (home-9), and left a revision out
 * (home-0).
 */
@ParameterizedClass
@ValueSource(strings = {"commit-0a661ae", "commit-25b67d8", "commit-61810fa6"})
class AmendedDayUpgradeIT {

  @Parameter private String release;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  private Path root;

  private StoredDeployment deployment;

  @BeforeEach
  void copyDeployment() throws IOException {
    deployment = new StoredDeployment(release + "/homes", root);
  }

  @AfterEach
  void stopDeployment() throws IOException {
    if (deployment != null) {
      deployment.close();
    }
  }

  @Test
  void storedDataOpensAndOpenRunEndsWithExactTotal() throws Exception {
    deployment.replayLogs();

    assertStoredDay(true);

    Map<String, JsonNode> selections = deployment.assertExactFinalTotal(deployment.openDate, 1);
    assertThat(selections).hasSize(11);
    for (String home : selections.keySet()) {
      assertInstructionIsACandidate(home, deployment.openDate);
    }

    deployment.restartAfterConversion();
    assertStoredDay(true);
  }

  @Test
  void selectionsAreReadFromTheLedgerAfterTheHomesLoseTheirData() throws Exception {
    for (int number = 0; number <= 10; number++) {
      deployment.removeData("home-" + number);
    }
    deployment.startProcesses();

    deployment
        .assertExactFinalTotal(deployment.finalDate, 2)
        .forEach(
            (home, selection) ->
                assertThat(selection.get("values")).isEqualTo(readStoredValues(home, "selection")));
  }

  @Test
  void backupArchiveRestores() throws Exception {
    deployment.restoreBackupArchive();
    deployment.startProcesses();

    assertStoredDay(false);
  }

  private void assertStoredDay(boolean includesOpenRun) throws Exception {
    String date = deployment.finalDate;
    deployment.assertResponses(
        path ->
            !path.contains("home-0/instruction")
                && (includesOpenRun || !path.contains(deployment.openDate)));
    // The source of home-0 has the current name for a revision that is not counted.
    assertThat(deployment.getFromHome("home-0", "instruction", date).get("values"))
        .isEqualTo(readStoredValues("home-0", "instruction"));

    assertInstructionIsACandidate("home-0", date);
    deployment.assertExactFinalTotal(date, 2);
  }

  private void assertInstructionIsACandidate(String home, String date) throws Exception {
    assertThat(deployment.getFromHome(home, "plans", date).findValues("values"))
        .contains(deployment.getFromHome(home, "instruction", date).get("values"));
  }

  private JsonNode readStoredValues(String home, String route) {
    return deployment
        .getExpectedBody("/v1/agents/%s/%s/%s".formatted(home, route, deployment.finalDate))
        .get("values");
  }
}
