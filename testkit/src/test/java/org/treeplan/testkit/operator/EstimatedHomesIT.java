package org.treeplan.testkit.operator;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.treeplan.cli.local.ClusterManifest;
import org.treeplan.cli.local.ExitCleanup;

/** One home revises its plans after the search, so the total keeps an estimate of its load. */
@Timeout(600)
class EstimatedHomesIT {
  private static final String DATE = OperatorCluster.DATE;
  private static final String ESTIMATES = ", with 1 home estimated";

  @TempDir Path directory;

  @Test
  void qualifiesAMetLimit() throws Exception {
    Path limit =
        Files.writeString(directory.resolve("limit.csv"), "limit (kW)\n" + "2000\n".repeat(96));
    verifyQualification(" --upper-limit " + limit, "all that have a limit", "met in every slot");
  }

  @Test
  void qualifiesTheBound() throws Exception {
    verifyQualification("", "homes", " W)");
  }

  /**
   * {@code tileText} and {@code statusText} are the figures that {@link #ESTIMATES} must follow.
   */
  private void verifyQualification(String runOptions, String tileText, String statusText)
      throws Exception {
    try (TestBrowser browser = new TestBrowser();
        ExitCleanup cleanup = new ExitCleanup()) {
      var cluster = new OperatorCluster(directory, 400, 1, cleanup);
      cluster.readOutput("run --start-at PT5S --cutoff PT50M --date " + DATE + runOptions);
      browser.page.navigate(
          cluster.manifest.listProcesses(ClusterManifest.Role.LEDGER).get(0).url());
      browser.signIn(cluster.manifest.operatorToken());
      browser.assertText("#tree", "converged");

      cluster.firstHost.sendRequest(
          "PUT",
          "/v1/agents/0/plans/" + DATE,
          Map.of(
              "plans",
              List.of(
                  Map.of(
                      "unit",
                      "W",
                      "start",
                      DATE + "T00:00+01:00",
                      "duration",
                      "PT24H",
                      "values",
                      Collections.nCopies(24, 20_000)))));

      browser.assertText("#tiles", tileText + ESTIMATES);
      browser.assertText("#run-warnings", "1 home waiting");
      browser.saveScreenshot("estimates");
      assertThat(cluster.readOutput("status")).contains(statusText + ESTIMATES);
      assertThat(cluster.readOutput("homes --status waiting").lines()).hasSize(2);
      assertThat(browser.scriptErrors).isEmpty();
    }
  }
}
