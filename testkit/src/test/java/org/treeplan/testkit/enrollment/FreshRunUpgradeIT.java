package org.treeplan.testkit.enrollment;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.treeplan.protocol.privacy.UpdateSelection;

/** Runs a date again whose converted result counts enrolled homes. */
class FreshRunUpgradeIT {
  private static final int STORED_HOME_COUNT = 11;
  private static final int HOME_COUNT = 2 * UpdateSelection.MIN_SPLIT_SIZE;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  private Path root;

  @Test
  void onlyAFreshRunReplacesTheResultAndItLeavesARandomSplitOut() throws Exception {
    try (var deployment = new StoredDeployment("commit-61810fa6/homes", root)) {
      deployment.startProcesses();
      String date = deployment.openDate;
      for (int number = STORED_HOME_COUNT; number < HOME_COUNT; number++) {
        deployment.addHome("home-" + number);
        deployment.putToHome(
            "home-" + number, "plans", date, deployment.getFromHome("home-2", "plans", date));
      }

      assertThat(deployment.repeatRun(2, date, " --min-movers 2")).contains("fresh");
      deployment.repeatRun(0, date, " --min-movers 2 --fresh");

      assertThat(deployment.assertExactFinalTotal(date, 2).values())
          .extracting(selection -> selection.get("counted_as").asText())
          .containsOnly("plan", "standard_profile");
      assertThat(
              deployment
                  .ledger
                  .getJson("/v1/runs/" + date + "-2/rounds/0")
                  .get("standard_profile_count")
                  .asInt())
          .isEqualTo(UpdateSelection.MIN_SPLIT_SIZE);
      deployment.assertResponses(path -> path.contains("/selection") || path.contains("/rounds/"));
    }
  }
}
