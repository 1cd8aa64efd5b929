package org.treeplan.testkit.operator;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.treeplan.cli.client.ApiClient;
import org.treeplan.cli.client.RunClient;
import org.treeplan.cli.local.ClusterManifest;
import org.treeplan.cli.local.ExitCleanup;
import org.treeplan.node.config.ClientConfig;
import org.treeplan.node.dashboard.Pages;
import org.treeplan.node.http.Json;
import org.treeplan.node.ledgerapi.RoundView;
import org.treeplan.node.ledgerapi.RunView;

/** Saves screenshots in {@code target/screenshots}; {@code -Ddashboard.agents} sets their size. */
@Timeout(600)
class DashboardIT {
  private static final int AGENT_COUNT = Integer.getInteger("dashboard.agents", 600);
  private static final String FIRST_RUN = OperatorCluster.DATE + "-1";

  @TempDir Path directory;

  @Test
  void showsCommittedStateLiveAndInReport() throws Exception {
    try (TestBrowser browser = new TestBrowser();
        ExitCleanup cleanup = new ExitCleanup()) {
      OperatorCluster cluster = new OperatorCluster(directory, AGENT_COUNT, 3, cleanup);
      var replicas = cluster.manifest.listProcesses(ClusterManifest.Role.LEDGER);
      browser.page.navigate(replicas.get(0).url());

      verifySignIn(browser, cluster.manifest.operatorToken());
      verifyLiveUpdates(browser, cluster);
      browser.saveScreenshot("dashboard");
      verifyReadOnlyToken(browser, cluster);

      replicas.stream()
          .skip(1)
          .forEach(replica -> ProcessHandle.of(replica.pid()).orElseThrow().destroyForcibly());
      browser.assertText("#error", "quorum");
      browser.assertText("#replicas", "unreachable");
      browser.saveScreenshot("no-quorum");
      assertThat(browser.requestedUrls)
          .allMatch(url -> url.startsWith(replicas.get(0).url() + "/"));

      verifyReport(browser, cluster.ledger);
      assertThat(browser.scriptErrors).isEmpty();
    }
  }

  private static void verifySignIn(TestBrowser browser, String token) {
    browser.signIn("wrong");
    browser.assertText("#error", "unknown or revoked");
    browser.saveScreenshot("sign-in");
    browser.signIn(token);
    browser.assertText("#no-runs", "No run yet");
    browser.assertText("#replicas", "leader");
  }

  private static void verifyLiveUpdates(TestBrowser browser, OperatorCluster cluster)
      throws Exception {
    cluster.readOutput(
        "run --cutoff PT4M --start-at PT2M --finalize converged --wait --date "
            + OperatorCluster.DATE);
    browser.assertText("#state", "final");
    RoundView round = new RunClient(cluster.ledger).getLatestRound(FIRST_RUN);
    assertThat(round.round()).isPositive();
    RunView run = new RunClient(cluster.ledger).getRun(FIRST_RUN);
    double bound = round.lowerBoundWatts();
    assertThat(run.certifiedGap())
        .isEqualTo((round.peakWatts() - bound) / (run.baselinePeakWatts() - bound));
    browser.assertText("#tiles", "bound covers");
    assertThat(run.warnings()).isEmpty();
    browser.assertText("#versions", "3 replicas, 4 hosts");
    browser.assertText("#month", "January 2027");
    browser.assertText("#savings-tiles", browser.page.locator("#tiles strong").nth(1).innerText());
    assertChartsShow(browser, round);

    String repeatRun =
        cluster.readOutput("run --cutoff PT1H --date " + OperatorCluster.DATE).strip();
    browser.assertText("#subtitle", repeatRun);
    browser.assertText("#state", "optimizing");
    browser.assertText("#tiles", "Time to cutoff");
    browser.saveScreenshot("optimizing");

    browser.page.click("#runs a[href='#" + FIRST_RUN + "']");
    browser.assertText("#subtitle", "Run " + FIRST_RUN);
    assertChartsShow(browser, round);
    cluster.readOutput("schedule set");
    browser.assertText("#schedule", "15:00");
  }

  private void verifyReadOnlyToken(TestBrowser browser, OperatorCluster cluster) throws Exception {
    Path credentials = directory.resolve("reader");
    cluster.runCommand("enroll credential create reader", "--output=" + credentials);
    browser.page.click("#sign-out");
    browser.signIn(ClientConfig.read(credentials).token());
    browser.assertText("#home-note", "needs an operator token");
    browser.assertText("#load-chart", "After");
  }

  private void verifyReport(TestBrowser browser, ApiClient ledger) throws Exception {
    String markup = "</script><b id='markup'>{{script}} $1</b>";
    String path = "/v1/runs/" + FIRST_RUN;
    RunView run =
        Json.MAPPER.convertValue(
            ((ObjectNode) ledger.getJson(path)).put("cost", markup), RunView.class);
    List<RoundView> rounds =
        ledger.sendJson("GET", path + "/rounds", null, RoundView.Listing.class).rounds();
    String url =
        Files.writeString(
                directory.resolve("report.html"),
                Pages.renderReport(
                    run,
                    rounds,
                    new Pages.ReportOptions(null, null, Pages.Baseline.of(rounds.get(0)))))
            .toUri()
            .toString();

    browser.page.navigate("about:blank");
    browser.requestedUrls.clear();
    browser.page.setViewportSize(390, 800);
    browser.page.navigate(url);
    browser.assertText("#subtitle", markup);
    assertThat(browser.page.locator("#markup").count()).isZero();
    assertChartsShow(browser, rounds.get(rounds.size() - 1));
    assertThat(browser.requestedUrls).containsExactly(url);
    assertThat(browser.page.evaluate("document.documentElement.scrollWidth")).isEqualTo(390);
    browser.saveScreenshot("report-phone");
  }

  private static void assertChartsShow(TestBrowser browser, RoundView round) {
    assertThat(
            browser.page.evaluate(
                "JSON.stringify(charts.get('load-chart').plot.data[2].slice(0, -1))"))
        .isEqualTo(Json.format(round.totalWatts()));
    assertThat(browser.page.evaluate("charts.get('convergence-chart').plot.data[0].length"))
        .isEqualTo(round.round() + 1);
  }
}
