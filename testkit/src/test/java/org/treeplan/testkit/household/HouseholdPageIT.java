package org.treeplan.testkit.household;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.microsoft.playwright.assertions.PlaywrightAssertions;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.treeplan.cli.local.ExitCleanup;
import org.treeplan.testkit.operator.TestBrowser;

/** Saves screenshots in {@code target/screenshots}. */
@Timeout(600)
class HouseholdPageIT {
  private static final String MARKUP_ID = "<b id='markup'>late</b>";

  @Test
  void showsTheInstructionOnAPhoneThroughOutages(@TempDir Path directory) throws Exception {
    try (TestBrowser browser = new TestBrowser();
        ExitCleanup cleanup = new ExitCleanup()) {
      var cluster = new HouseholdCluster(directory, cleanup);
      cluster.submitPlans(cluster.tomorrow, 400, "evening", "night", MARKUP_ID);
      browser.page.navigate(cluster.host.url());
      browser.usePhoneViewport();
      browser.signIn("wrong");
      browser.assertText("#error", "Not signed in");
      assertThat(browser.page.content()).doesNotContain("evening");
      browser.signIn(cluster.agent.apiToken());

      verifyResult(browser, cluster);
      verifyOtherDays(browser, cluster);
      verifyOptOutWithoutLedger(browser, cluster);

      browser.page.click("#sign-out");
      assertThat(browser.page.content()).doesNotContain("evening");
      browser.page.reload();
      browser.assertText("#sign-in", "Sign in");
      assertThat(browser.scriptErrors).isEmpty();
      assertThat(browser.requestedUrls).allMatch(url -> url.startsWith(cluster.host.url() + "/"));
    }
  }

  private static void verifyResult(TestBrowser browser, HouseholdCluster cluster) throws Exception {
    browser.assertText("#title", "Tomorrow");
    browser.assertText("#state", "provisional");
    browser.assertText("#plan-name", "evening");
    browser.assertText("#connection .connected", "connected");

    cluster.runUntilFinal(cluster.today.minusDays(1));
    cluster.runUntilFinal(cluster.tomorrow);

    browser.assertText("#state", "final");
    browser.assertText("#explanation", "counts on you");
    browser.assertText("#prices", "not money");
    browser.assertText("#price-chart", "Price before");
    assertChartShowsSelection(browser, cluster, cluster.tomorrow);
    browser.page.check("#candidate-rows input[value='2']");
    browser.assertText("#plan-chart", MARKUP_ID);
    assertThat(browser.page.locator("#markup").count()).isZero();
    browser.usePhoneViewport();
    browser.saveScreenshot("household");
  }

  private static void verifyOtherDays(TestBrowser browser, HouseholdCluster cluster)
      throws Exception {
    browser.page.click("#next-day");
    browser.assertText("#no-plans", "no plans");
    browser.page.click("#opt-out");
    browser.assertText("#no-plans", "You opted out");
    cluster.submitPlans(cluster.tomorrow.plusDays(1), 400, "evening", "night");
    browser.assertText("#state", "opted out");
    browser.assertText("#history-summary", "of 2 days");
    browser.page.locator("#history a").first().click();
    browser.assertText("#title", "Yesterday");
    assertChartShowsSelection(browser, cluster, cluster.today.minusDays(1));
    assertThat(browser.page.isVisible("#opt-out")).isFalse();
    browser.saveScreenshot("household-past");
    browser.page.navigate(cluster.host.url());
    browser.assertText("#title", "Tomorrow");
  }

  private static void verifyOptOutWithoutLedger(TestBrowser browser, HouseholdCluster cluster)
      throws Exception {
    String route = "instruction/" + cluster.tomorrow;
    JsonNode selected = cluster.sendRequest("GET", route, null);
    cluster.faults.killProcesses(cluster.replicas);
    browser.assertText("#host-warnings", "cannot reach the cooperative");
    browser.page.click("#opt-out");
    browser.assertText("#state", "opted out");
    browser.assertText("#opt-out-note", "when it reconnects");
    assertThat(cluster.sendRequest("GET", route, null).get("id").asText()).isEqualTo("evening");
    browser.saveScreenshot("household-disconnected");

    cluster.faults.pauseProcess(cluster.host);
    browser.assertText("#error", "Not up to date");
    browser.saveScreenshot("household-stale");
    cluster.faults.killProcesses(List.of(cluster.host));
    cluster.faults.restartProcess(cluster.host, cluster.host.command());
    PlaywrightAssertions.assertThat(browser.page.locator("#error")).isHidden();

    browser.page.click("#opt-out");
    browser.assertText("#state", "final");
    assertThat(cluster.sendRequest("GET", route, null)).isEqualTo(selected);
  }

  private static void assertChartShowsSelection(
      TestBrowser browser, HouseholdCluster cluster, LocalDate date) throws Exception {
    assertThat(
            browser.page.evaluate(
                "JSON.stringify(charts.get('plan-chart').plot.data[1].slice(0, -1))"))
        .isEqualTo(cluster.sendRequest("GET", "selection/" + date, null).get("values").toString());
  }
}
