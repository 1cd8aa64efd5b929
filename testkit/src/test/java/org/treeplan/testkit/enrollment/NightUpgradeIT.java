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

/**
 * Starts the current code on homes of commit 61810fa6 whose cars charge after midnight. The result
 * counts home-0 by an estimate. Since then home-1 has opted out, home-2 has moved its charging and
 * home-3 has reserved plans. The next day's run has no round, because home-7 has no plans.
 */
class NightUpgradeIT {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  private Path root;

  private StoredDeployment deployment;

  @BeforeEach
  void copyDeployment() throws IOException {
    deployment = new StoredDeployment("commit-61810fa6/nights", root);
  }

  @AfterEach
  void stopDeployment() throws IOException {
    if (deployment != null) {
      deployment.close();
    }
  }

  @Test
  void homesKeepTheirInstructionsWithoutALedger() throws Exception {
    deployment.startHosts();

    deployment.assertResponses(
        path -> path.matches("/v1/agents/.*/(instruction|schedule|plans|opt-out).*"));
  }

  @Test
  void runWithoutARoundContinuesWithTheConvertedPlans() throws Exception {
    deployment.startProcesses();
    deployment.assertResponses(path -> true);
    String date = deployment.openDate;
    assertThat(
            deployment
                .assertExactFinalTotal(deployment.finalDate, 2)
                .get("home-0")
                .get("counted_as")
                .asText())
        .isEqualTo("estimate");

    deployment.putToHome("home-7", "plans", date, deployment.getFromHome("home-6", "plans", date));
    deployment.processes.waitUntil(
        () -> deployment.ledger.getJson("/v1/runs/" + date + "-1").get("latest_round").isNumber());

    JsonNode total =
        deployment.ledger.getJson("/v1/runs/" + date + "-1/rounds/0").get("total_watts");
    for (int slot = 0; slot < 24; slot++) {
      long expected = 0;
      for (int home : new int[] {0, 1, 2, 3, 4, 5, 6, 6}) {
        expected +=
            deployment
                .getExpectedBody("/v1/agents/home-" + home + "/instruction/" + date)
                .get("values")
                .get(slot)
                .asLong();
      }
      assertThat(total.get(slot).asLong()).as("slot %s", slot).isEqualTo(expected);
    }
  }

  @Test
  void optOutAfterTheUpgradeRemovesTheNightLoadFromTheNextDay() throws Exception {
    deployment.startProcesses();
    assertThat(readMorningPeak()).isGreaterThan(3000);

    deployment.putToHome("home-5", "opt-out", deployment.finalDate, Map.of());

    assertThat(
            deployment
                .getFromHome("home-5", "instruction", deployment.finalDate)
                .get("id")
                .asText())
        .isEqualTo("from-19");
    assertThat(readMorningPeak()).isLessThan(300);
  }

  private int readMorningPeak() throws Exception {
    return deployment
        .getFromHome("home-5", "instruction", deployment.openDate)
        .get("values")
        .valueStream()
        .limit(12)
        .mapToInt(JsonNode::asInt)
        .max()
        .orElseThrow();
  }
}
