package org.treeplan.testkit.operator;

import static org.assertj.core.api.Assertions.assertThat;

import com.microsoft.playwright.assertions.PlaywrightAssertions;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.treeplan.cli.client.RunClient;
import org.treeplan.cli.local.ClusterManifest;
import org.treeplan.cli.local.ExitCleanup;
import org.treeplan.core.calendar.DeliveryDay;
import org.treeplan.node.ledgerapi.RoundView;

/** What the operator sees after a midday amendment, while the next day's run is open. */
@Timeout(600)
class AmendmentFiguresIT {
  private static final int AGENT_COUNT = Integer.getInteger("dashboard.agents", 600);
  private static final int CAPPED_HOUR = 14;

  /** A time zone in which it is past noon, whenever the test runs. */
  private final ZoneId zone =
      ZoneId.of("Etc/GMT%+d".formatted(LocalTime.now(ZoneOffset.UTC).getHour() - 12));

  private final LocalDate today = LocalDate.now(zone);
  private final String firstRun = today + "-1";
  private final String amendment = today + "-2";
  private final String nextRun = today.plusDays(1) + "-1";

  @AutoClose private final TestBrowser browser = new TestBrowser();
  @TempDir Path directory;

  @Test
  void measuresAnAmendmentAgainstTheDayAndAgainstItsBase() throws Exception {
    try (ExitCleanup cleanup = new ExitCleanup()) {
      var cluster =
          new OperatorCluster(
              directory, AGENT_COUNT, 1, new DeliveryDay(today, zone, 900), cleanup);
      RunClient runs = new RunClient(cluster.ledger);
      cluster.readOutput("run --fresh --cutoff PT4M --finalize converged --wait --date " + today);
      cluster.readOutput("run --cutoff PT2H --date " + today.plusDays(1));
      RoundView base = runs.getLatestRound(firstRun);
      cluster.readOutput(
          "run --cutoff PT4M --finalize converged --wait --date %s --upper-limit %s"
              .formatted(today, writeCap(base, 97)));
      RoundView before = runs.getRound(firstRun, 0);
      RoundView after = runs.getLatestRound(amendment);
      long reducedWattHours =
          Math.round(
              IntStream.range(0, 96)
                      .mapToLong(
                          slot -> Math.max(0, base.totalWatts()[slot] - after.totalWatts()[slot]))
                      .sum()
                  / 4.0);

      assertThat(cluster.readOutput("status"))
          .contains(
              amendment + "  final",
              nextRun + "  joining",
              String.format(Locale.ROOT, "(%,d W before optimization)", before.peakWatts()),
              String.format(Locale.ROOT, "%,d Wh less", reducedWattHours),
              "Stop reason    " + runs.getRun(amendment).stopReason(),
              "met in every slot")
          .doesNotContain(firstRun + "  final");

      browser.page.navigate(
          cluster.manifest.listProcesses(ClusterManifest.Role.LEDGER).get(0).url());
      browser.signIn(cluster.manifest.operatorToken());
      verifyDashboard(before, base, after);
      browser.assertText("#tiles", "stop reason: " + runs.getRun(amendment).stopReason());
      browser.page.click("#current-runs a[href='#" + nextRun + "']");
      browser.assertText("#state", "joining");
      verifyMissedDaysFilter();
      verifyDiscardedRuns(cluster);
      verifyInfeasibleCap(cluster, writeCap(base, 1));
      assertThat(browser.scriptErrors).isEmpty();
      cluster.readOutput("schedule set --open-at 23:50 --start-at 23:52 --cutoff 23:58");
      assertThat(cluster.readOutput("schedule set --amend-every PT15M"))
          .contains("opens 23:50", "Amends every   PT15M");
    }
  }

  private void verifyDashboard(RoundView before, RoundView base, RoundView after) {
    browser.assertText("#state", "amendment final");
    browser.assertText("#subtitle", "amendment of " + firstRun + " · frozen until 1");
    String savedShare =
        String.format(Locale.ROOT, "%.1f%%", 100 - 100.0 * after.peakWatts() / before.peakWatts());
    browser.assertText("#tiles", savedShare + " of the peak before optimization");
    browser.assertText("#runs tr:first-child", savedShare);
    browser.assertText("#savings-tiles", savedShare);
    browser.assertText("#tiles", "Whagainst run " + firstRun);
    browser.assertText(
        "#tiles", String.format(Locale.ROOT, "%,d off their default plan", after.movedCount()));
    browser.assertText("#tiles", "Limits met4 slots");
    assertThat(
            browser.page.evaluate(
                "charts.get('load-chart').plot.data.slice(1, 4).map((line) => `[${line.slice(0, -1).join(', ')}]`)"))
        .isEqualTo(
            Stream.of(before, after, base)
                .map(round -> Arrays.toString(round.totalWatts()))
                .toList());
    browser.saveScreenshot("amendment");
  }

  private void verifyDiscardedRuns(OperatorCluster cluster) throws Exception {
    String export = cluster.readOutput("export --format json --date " + today);
    String command = "run --reduce 9.5MW --from 19:00 --to 21:00 --date " + today;

    var dryRun = cluster.runCommand(command + " --dry-run");
    var rejected = cluster.runCommand(command + " --only-if-met");

    assertThat(dryRun.output())
        .contains("discarded", "operator, as a dry run", "9,500,000 W less", "Infeasible")
        .containsPattern("at least [\\d,]*0 W in every slot");
    assertThat(rejected.output()).contains("did not meet its limits, and has changed nothing");
    assertThat(List.of(dryRun.exitStatus(), rejected.exitStatus())).containsOnly(3);
    assertThat(cluster.readOutput("export --format json --date " + today)).isEqualTo(export);
    browser.page.click("#runs a[href='#" + today + "-3']");
    browser.assertText("#state", "dry run discarded");
    browser.assertText("#run-notes", "Asked for 9.5 MW less from 19:00 to 21:00.");
    browser.assertText("#tiles", "(infeasible)");
    browser.saveScreenshot("dry-run");
  }

  private void verifyInfeasibleCap(OperatorCluster cluster, Path cap) throws Exception {
    Path lowerLimit =
        Files.writeString(
            directory.resolve("lower.csv"),
            IntStream.range(0, 24)
                .mapToObj(
                    hour ->
                        LocalTime.of(hour, 0)
                            + (hour == CAPPED_HOUR + 1 ? "," + 100 * AGENT_COUNT : ","))
                .collect(Collectors.joining("\n", "time,limit (kW)\n", "\n")));
    var result =
        cluster.runCommand(
            "run --cutoff PT4M --finalize converged --wait --date %s --upper-limit %s"
                .formatted(today, cap));
    assertThat(result.output())
        .contains("Stop reason    limit_infeasible", "misses the limit of the total by at least");
    browser.page.click("#follow");
    browser.assertText("#tiles", "is unavoidable");
    browser.assertText("#tiles", "no lower bound while a limit is not met");
    assertThat(browser.page.textContent("#charts")).doesNotContain("Lower bound");

    cluster.runCommand(
        "run --cutoff PT4M --finalize converged --max-iterations 3 --wait --date %s --upper-limit %s --lower-limit %s"
            .formatted(today, cap, lowerLimit));
    browser.assertText("#run-warnings", "above the upper limit: slots 56-59 (14:00-15:00).");
    browser.assertText("#run-warnings", "below the lower limit: slots 60-63 (15:00-16:00).");
    String status =
        cluster
            .runCommand("run --cutoff PT4M --finalize converged --no-limits --wait --date " + today)
            .output();
    assertThat(status).contains("Lifted limits  in 8 of the slots");
    browser.assertText("#run-notes", "which were stricter in 8 slots between 14:00 and 16:00.");
  }

  /** No home has plans for the next day, and all had plans today. */
  private void verifyMissedDaysFilter() {
    browser.page.selectOption("#home-sort", "missed_days");
    browser.page.fill("#home-missed-days", "2");
    browser.assertText("#home-note", "No home matches");
    browser.page.fill("#home-missed-days", "1");
    PlaywrightAssertions.assertThat(browser.page.locator("#home-rows tr")).hasCount(10);
    browser.usePhoneViewport();
    browser.saveScreenshot("next-day-phone");
  }

  /** Writes a cap at {@code percent} of the peak of {@code base} in {@link #CAPPED_HOUR}. */
  private Path writeCap(RoundView base, int percent) throws Exception {
    long peakWatts =
        Arrays.stream(base.totalWatts(), 4 * CAPPED_HOUR, 4 * CAPPED_HOUR + 4).max().orElseThrow();
    return Files.writeString(
        directory.resolve("cap.csv"),
        IntStream.range(0, 24)
            .mapToObj(
                hour ->
                    LocalTime.of(hour, 0)
                        + ","
                        + (hour == CAPPED_HOUR ? peakWatts * percent / 100 : ""))
            .collect(Collectors.joining("\n", "time,limit (W)\n", "\n")));
  }
}
