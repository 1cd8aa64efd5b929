package org.treeplan.testkit.operator;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.microsoft.playwright.Locator;
import com.microsoft.playwright.Page;
import com.microsoft.playwright.Route;
import com.microsoft.playwright.assertions.PlaywrightAssertions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalTime;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.treeplan.cli.client.RunClient;
import org.treeplan.cli.local.ClusterManifest;
import org.treeplan.cli.local.ClusterManifest.ProcessEntry;
import org.treeplan.cli.local.ExitCleanup;

/** What the dashboard and the CLI show when runs and processes fail. The steps share a cluster. */
@Timeout(600)
class DashboardFaultsIT {
  private static final String DATE = OperatorCluster.DATE;
  private static final String FIRST_RUN = DATE + "-1";

  @AutoClose private final TestBrowser browser = new TestBrowser();
  private final Page page = browser.page;
  @TempDir Path directory;
  private OperatorCluster cluster;
  private List<ProcessEntry> replicas;

  @Test
  void showsEachFaultWithItsNextStep() throws Exception {
    try (ExitCleanup cleanup = new ExitCleanup()) {
      cluster = new OperatorCluster(directory, 400, 3, cleanup);
      replicas = cluster.manifest.listProcesses(ClusterManifest.Role.LEDGER);
      page.navigate(replicas.get(0).url());
      browser.signIn(cluster.manifest.operatorToken());
      verifyUnmetLimitsAndCostAxis();
      verifyRoundsOfALostRunAreDropped();
      verifyNoHomeIsOfflineBeforeTheFirstAnswer();
      verifyEmptyRunOnALongDay();
      verifySavingsOfTwoDays();
      verifyKilledHostIsListed();
      verifyFinalRunSurvivesARestart();
      verifyNavigationToAReplacedRun();
      verifyScheduleThatCannotOpen();
      verifyPausedReplica();
      verifyBlockedRecovery();
      verifySignOutDuringAnOutage();
      assertThat(browser.scriptErrors).isEmpty();
    }
  }

  private void verifyUnmetLimitsAndCostAxis() throws Exception {
    Path limits =
        Files.writeString(
            directory.resolve("limits.csv"),
            IntStream.range(0, 24)
                .mapToObj(
                    hour -> LocalTime.of(hour, 0) + "," + (hour == 17 || hour == 18 ? "50" : ""))
                .collect(Collectors.joining("\n", "time,limit (kW)\n", "\n")));
    var result =
        cluster.runCommand(
            "run --cutoff PT4M --finalize converged --max-iterations 10 --cost variance --wait --date "
                + DATE,
            "--upper-limit=" + limits);
    assertThat(result.exitStatus()).as(result.errorOutput()).isEqualTo(3);
    browser.assertText("#state", "final 1 warning");
    browser.assertText("#run-warnings", "The limits are not met in 8 slots");
    assertThat(cluster.readOutput("status"))
        .contains("not met in 8 slots", "Tell the grid operator");
    hoverSlot(68.8, 96);
    browser.assertText("#load-chart .u-legend", "17:00");
    browser.assertText("#load-chart .u-legend", "Upper limit50 kW");
    assertThat(page.evaluate("charts.get('load-chart').plot.scales.y.max < 1e7")).isEqualTo(true);

    long[] watts = new RunClient(cluster.ledger).getRound(FIRST_RUN, 0).totalWatts();
    double mean = Arrays.stream(watts).average().orElseThrow();
    double variance =
        Arrays.stream(watts)
            .asDoubleStream()
            .map(value -> Math.pow((value - mean) / 1000, 2))
            .average()
            .orElseThrow();
    page.locator("#convergence-chart .u-over").hover(new Locator.HoverOptions().setPosition(2, 50));
    Locator cost = page.locator("#convergence-chart .u-value").nth(1);
    PlaywrightAssertions.assertThat(cost).not().isEmpty();
    assertThat(Double.parseDouble(cost.innerText().replace(",", "")))
        .isBetween(0.9999 * variance, 1.0001 * variance);
    assertThat(page.evaluate("charts.get('convergence-chart').plot.axes[1]._splits.length > 1"))
        .isEqualTo(true);
    browser.saveScreenshot("limits");
  }

  /** The page first gets a run with the same id and other costs, as it may before a restore. */
  private void verifyRoundsOfALostRunAreDropped() throws Exception {
    String path = "/v1/runs/" + FIRST_RUN;
    var lostRun = (ObjectNode) cluster.ledger.getJson(path);
    lostRun.put("started_at", "2020-01-01T00:00:00Z");
    JsonNode lostRounds = cluster.ledger.getJson(path + "/rounds");
    lostRounds.get("rounds").forEach(round -> ((ObjectNode) round).put("global_cost", 123.456));
    page.route(
        "**" + path + "/rounds?*",
        route -> route.fulfill(new Route.FulfillOptions().setBody(lostRounds.toString())));
    page.route(
        "**/v1/runs?*",
        route -> route.fulfill(new Route.FulfillOptions().setBody("{\"runs\":[" + lostRun + "]}")));
    page.reload();
    browser.assertText("#tiles", "123.456");

    page.unrouteAll();
    PlaywrightAssertions.assertThat(page.locator("#tiles")).not().containsText("123.456");
  }

  private void verifyNoHomeIsOfflineBeforeTheFirstAnswer() throws Exception {
    var run = (ObjectNode) cluster.ledger.getJson("/v1/runs/" + FIRST_RUN);
    run.put("state", "joining").putArray("warnings");
    run.withObject("status_counts").put("offline", 400);
    page.route(
        "**/v1/runs?*",
        route -> route.fulfill(new Route.FulfillOptions().setBody("{\"runs\":[" + run + "]}")));
    page.reload();
    browser.assertText("#home-note", "No home has answered this run yet.");
    page.unrouteAll();
  }

  private void verifyEmptyRunOnALongDay() {
    cluster.readOutput("run --cutoff PT8S --wait --date 2027-10-31");
    browser.assertText("#run-warnings", "No home has joined");
    hoverSlot(8.8, 100);
    browser.assertText("#load-chart .u-legend", "02:00 GMT+2");
    hoverSlot(12.2, 100);
    browser.assertText("#load-chart .u-legend", "02:00 GMT+1");
  }

  private void verifySavingsOfTwoDays() {
    cluster.readOutput("run --cutoff PT5S --wait --date 2027-01-09");
    browser.assertText("#savings-tiles", "Days with a result2");
    browser.assertText("#savings-chart", "Peak before");
    page.getByLabel("Previous month").click();
    browser.assertText("#month", "December 2026");
    browser.assertText("#savings-tiles", "No final result");
    page.getByLabel("Next month").click();
  }

  private void verifyKilledHostIsListed() throws Exception {
    cluster.readOutput("run --cutoff PT50M --max-iterations 5 --date " + DATE);
    browser.assertText("#subtitle", DATE + "-2");
    browser.assertText("#tree", "converged");
    ProcessEntry host = cluster.manifest.listProcesses(ClusterManifest.Role.HOST).get(3);
    cluster.faults.killProcesses(List.of(host));
    browser.assertText("#run-warnings", "100 homes offline");
    browser.assertText("#homes", "Joined, but offline100");
    assertThat(cluster.readOutput("status")).contains("100 offline", "--status offline");
    String csv = cluster.readOutput("homes --status offline --date " + DATE);
    assertThat(csv.lines().skip(1).map(row -> row.substring(0, row.indexOf(','))))
        .containsExactlyElementsOf(host.agentIds());

    page.click("#run-warnings button");
    browser.assertText("#home-rows", "contact lost");
    assertThat(page.waitForDownload(() -> page.click("#download-homes")).path()).hasContent(csv);
    browser.saveScreenshot("offline");
    page.fill("#home-search", host.agentIds().get(99));
    PlaywrightAssertions.assertThat(page.locator("#home-rows td:first-child"))
        .hasText(new String[] {host.agentIds().get(99)});
  }

  private void verifyFinalRunSurvivesARestart() throws Exception {
    cluster.readOutput(
        "run --fresh --start-at PT5S --cutoff PT4M --finalize converged --max-iterations 5 --wait --date "
            + DATE);
    String path = "/v1/runs/" + DATE + "-3";
    JsonNode run = cluster.ledger.getJson(path);
    JsonNode agents = cluster.ledger.getJson(path + "/agents");
    assertThat(run.at("/status_counts/offline").asInt()).isEqualTo(100);
    assertThat(run.at("/tree/cohort_count").asInt()).isPositive();
    assertThat(agents.get("agents"))
        .allMatch(agent -> agent.hasNonNull("last_seen") && agent.hasNonNull("version"));
    assertThat(cluster.readOutput("homes --missed-days 2").lines()).hasSize(101);
    cluster.faults.killProcesses(replicas.subList(1, 2));
    cluster.faults.recoverProcesses(replicas);
    for (ProcessEntry replica : replicas) {
      assertThat(cluster.getJson(replica, path)).isEqualTo(run);
      assertThat(cluster.getJson(replica, path + "/agents")).isEqualTo(agents);
    }
  }

  private void verifyNavigationToAReplacedRun() {
    browser.assertText("#subtitle", DATE + "-3");
    browser.usePhoneViewport();
    browser.saveScreenshot("dashboard-phone");
    page.press("#runs a[href='#" + FIRST_RUN + "']", "Enter");
    browser.assertText("#state", "replaced");
    browser.assertText("#run-warnings", DATE + "-3 has replaced this run");
    PlaywrightAssertions.assertThat(page.locator("#title")).isFocused();
    PlaywrightAssertions.assertThat(page.locator("#title")).isInViewport();
    page.click("#follow");
  }

  private void verifyScheduleThatCannotOpen() {
    cluster.runCommand(
        "schedule set --open-at 00:00 --start-at 23:59:58 --cutoff 23:59:59 --min-movers 5000");
    browser.assertText("#cluster-warnings", "The scheduled run cannot open");
    cluster.readOutput("schedule clear");
  }

  private void verifyPausedReplica() throws IOException {
    browser.assertText(
        "#subtitle", cluster.readOutput("run --cutoff PT50M --date 2027-01-13").strip());
    cluster.faults.pauseProcess(replicas.get(0));
    browser.assertText("#error", "waiting for this replica");
    String tiles = page.locator("#tiles").textContent();
    PlaywrightAssertions.assertThat(page.locator("#tiles")).not().hasText(tiles);
    browser.assertText("#replicas", "unknown");
    PlaywrightAssertions.assertThat(page.locator("#replicas a").last())
        .hasAttribute("href", replicas.get(2).url());
    cluster.faults.resumeProcess(replicas.get(0));
    PlaywrightAssertions.assertThat(page.locator("#error")).isHidden();
  }

  private void verifyBlockedRecovery() throws IOException {
    cluster.faults.killProcesses(replicas.subList(1, 3));
    Files.move(Path.of(replicas.get(1).dataDirectory()), directory.resolve("lost-disk"));
    cluster.faults.restartProcess(replicas.get(1), replicas.get(1).command());
    browser.assertText("#cluster-warnings", "Replica 2 is unreachable and blocks the recovery");
    browser.saveScreenshot("blocked-recovery-phone");
  }

  private void verifySignOutDuringAnOutage() {
    page.click("#sign-out");
    browser.signIn("wrong");
    browser.assertText("#error", "quorum");
    PlaywrightAssertions.assertThat(page.locator("#content")).isHidden();
    assertThat(page.locator("main").textContent() + page.title()).doesNotContain("2027", "kW");
  }

  private void hoverSlot(double position, int slotCount) {
    Locator plot = page.locator("#load-chart .u-over");
    plot.hover(
        new Locator.HoverOptions()
            .setPosition(plot.boundingBox().width * position / slotCount, 50));
  }
}
