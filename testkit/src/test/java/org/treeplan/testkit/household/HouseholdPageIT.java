package org.treeplan.testkit.household;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.microsoft.playwright.assertions.PlaywrightAssertions;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.treeplan.cli.local.ExitCleanup;
import org.treeplan.node.ledgerapi.OpenRunBody;
import org.treeplan.testkit.fault.Polling;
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
      verifyAmendment(browser, cluster);
      verifyOtherDays(browser, cluster);
      verifyLateOptOut(browser, cluster);
      verifyOvernightSetpoints(browser, cluster);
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
    browser.assertText("#progress", "has not opened the planning");
    browser.assertText("#plan-steps", "18:00 to 21:00: your highest use, 7.8 kW");
    browser.assertText("#next-step", "opt out");
    assertFocus(browser, "#title");

    cluster.runUntilFinal(cluster.today.minusDays(1));
    cluster.runUntilFinal(cluster.tomorrow);

    browser.assertText("#state", "final");
    browser.assertText("#explanation", "counts on you");
    browser.assertText("#prices", "not money");
    browser.assertText("#price-chart", "Price before");
    assertChartShowsSelection(browser, cluster, cluster.tomorrow);
    browser.page.press("#candidate-rows input[value='1']", "ArrowDown");
    browser.assertText("#plan-chart", MARKUP_ID);
    assertFocus(browser, "#candidate-rows input[value='2']");
    assertThat(browser.page.locator("#markup").count()).isZero();
    browser.usePhoneViewport();
    browser.saveScreenshot("household");
  }

  /** The amendment's prices are 0 only in the hours of a plan that the home does not follow. */
  private static void verifyAmendment(TestBrowser browser, HouseholdCluster cluster)
      throws Exception {
    JsonNode previous = cluster.sendRequest("GET", "instruction/" + cluster.tomorrow, null);
    int startHour = previous.get("id").asText().equals("night") ? 19 : 2;
    cluster.runWithFreeHours(cluster.tomorrow, startHour);

    browser.assertText("#amendment", "your plan changed");
    browser.assertText(
        "#amendment",
        "%02d:00 to %02d:00: use 7.4 kW more than planned before"
            .formatted(startHour, startHour + 3));
    browser.assertText(
        "#plan-steps", "%02d:00: use 7.4 kW more than usual".formatted(startHour + 3));
    assertChartShowsSelection(browser, cluster, cluster.tomorrow);
    browser.saveScreenshot("household-amended");

    assertThatThrownBy(() -> cluster.submitElapsedPlan())
        .hasMessageContaining("no plan continues the instruction");
    cluster.submitEveningPlansForHost();
    cluster.runWithFreeHours(cluster.today, 18);
    cluster.runWithFreeHours(cluster.today, 19);
    browser.assertText("#today-notice", "Today's plan changed");
    browser.page.press("#today-notice", "Enter");
    browser.assertText("#title", "Today");
    browser.assertText("#amendment", "21:00 to 22:00: use 7.4 kW more than planned before");
    assertFocus(browser, "#title");
    browser.saveScreenshot("household-amended-today");
    browser.page.click("#next-day");
    browser.assertText("#title", "Tomorrow");
  }

  private static void verifyLateOptOut(TestBrowser browser, HouseholdCluster cluster)
      throws Exception {
    browser.page.click("#previous-day");
    browser.assertText("#title", "Today");
    browser.page.press("#opt-out", "Enter");
    browser.assertText("#opt-out-note", "was not counted");
    assertFocus(browser, "#opt-out");
    assertThat(browser.page.isVisible("#amendment")).isFalse();
    browser.saveScreenshot("household-opt-out-late");

    // A lone opt-out is a move to a plan that a total has had, so a private coin decides on it.
    String id = cluster.runWithFreeHours(cluster.today, 21);
    String route = "instruction/" + cluster.today;
    Polling.waitUntil(
        "the host has the final result",
        () -> cluster.sendRequest("GET", route, null).get("run").asText().equals(id));
    boolean isCounted =
        cluster.sendRequest("GET", route, null).get("source").asText().equals("selection");
    browser.assertText("#opt-out-note", isCounted ? "Your opt-out is counted" : "was not counted");
  }

  /** A plan runs a device after midnight, on a day that has no plans and an open run. */
  private static void verifyOvernightSetpoints(TestBrowser browser, HouseholdCluster cluster)
      throws Exception {
    LocalDate date = cluster.today.plusDays(5);
    int[] watts = new int[36 * 4];
    Arrays.fill(watts, 26 * 4, 29 * 4, 7400);
    cluster.submitDevicePlan(date, watts);
    browser.page.navigate(cluster.host.url() + "/#" + date);
    browser.assertText("#devices", "02:00 to 05:00 after midnight: runs at 7.4 kW");
    browser.page.navigate(cluster.host.url() + "/#" + date.plusDays(1));
    browser.assertText("#devices", "02:00 to 05:00: runs at 7.4 kW");
    browser.assertText("#progress", "If it keeps its recent times, planning starts");

    cluster.openRun(date.plusDays(1), new OpenRunBody());
    browser.assertText("#progress", "your plan is final today at");
    browser.assertText("#next-step", "send its plans before planning starts today at");
    browser.saveScreenshot("household-open-run");
    browser.page.navigate(cluster.host.url());
    browser.assertText("#title", "Tomorrow");
  }

  private static void assertFocus(TestBrowser browser, String selector) {
    PlaywrightAssertions.assertThat(browser.page.locator(selector)).isFocused();
  }

  private static void verifyOtherDays(TestBrowser browser, HouseholdCluster cluster)
      throws Exception {
    browser.page.click("#next-day");
    browser.assertText("#explanation", "no plans");
    browser.page.click("#opt-out");
    browser.assertText("#opt-out-note", "You opted out");
    browser.page.click("#opt-out");
    cluster.submitPlans(cluster.tomorrow.plusDays(1), 400, "evening", "night");
    browser.assertText("#opt-out-note", "not counted yet");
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
    browser.page.dblclick("#opt-out");
    browser.assertText("#state", "opted out");
    browser.assertText("#opt-out-note", "was not counted");
    assertThat(cluster.sendRequest("GET", route, null).get("id").asText()).isEqualTo("evening");
    browser.saveScreenshot("household-disconnected");

    cluster.faults.pauseProcess(cluster.host);
    browser.assertText("#error", "Not up to date");
    browser.saveScreenshot("household-stale");
    cluster.faults.killProcesses(List.of(cluster.host));
    browser.page.click("#take-part");
    browser.assertText("#opt-out-note", "not confirmed: your host does not respond");
    browser.saveScreenshot("household-host-down");
    cluster.faults.restartProcess(cluster.host, cluster.host.command());
    PlaywrightAssertions.assertThat(browser.page.locator("#error")).isHidden();

    browser.page.click("#take-part");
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
