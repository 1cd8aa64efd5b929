package org.treeplan.testkit.household;

import static org.assertj.core.api.Assertions.assertThat;

import com.microsoft.playwright.Response;
import com.microsoft.playwright.Route;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.treeplan.cli.local.ExitCleanup;
import org.treeplan.node.config.AgentConfig;
import org.treeplan.node.config.HostConfig;
import org.treeplan.node.ledgerapi.OpenRunBody;
import org.treeplan.testkit.fault.Polling;
import org.treeplan.testkit.operator.TestBrowser;

/**
 * Compares the sentences of the household's page with its instruction. Each test has its own dates.
 */
@Timeout(600)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class HouseholdWordingIT {
  @TempDir private static Path directory;
  @AutoClose private static TestBrowser browser;
  private static ExitCleanup cleanup;
  private static HouseholdCluster cluster;

  @BeforeAll
  static void startClusterAndSignIn() throws Exception {
    cleanup = new ExitCleanup();
    browser = new TestBrowser();
    cluster = new HouseholdCluster(directory, cleanup);
    browser.page.navigate(cluster.host.url());
    browser.signIn(cluster.agent.apiToken());
    cluster.submitOvernightPlansForHost(cluster.today);
    runAndOpenPage(cluster.today, 2);
    cluster.submitPlansForHost(cluster.tomorrow, 400, "evening", "night", "late", "last");
    runAndOpenPage(cluster.tomorrow, 18);
  }

  @AfterEach
  void assertNoScriptErrors() {
    assertThat(browser.scriptErrors).isEmpty();
  }

  @AfterAll
  static void stopCluster() throws Exception {
    cleanup.close();
  }

  /** Runs after the tests that need tomorrow's plans. */
  @Test
  @Order(Integer.MAX_VALUE - 1)
  void aNightChargeThatTheNextDayHasMovedLeavesTheWordsAndOutlastsAnOptOut() throws Exception {
    openPage(cluster.today);
    assertThat(getText("#plan-steps")).contains("02:00 to 05:00 after midnight: use 7.4 kW more");
    int[] watts = new int[96];
    Arrays.fill(watts, 6 * 4, 9 * 4, 7_400);

    cluster.submitDevicePlan(cluster.tomorrow, "?overlap=replace", watts);
    openPage(cluster.today);
    assertThat(getText("#plan-steps") + getText("#devices")).doesNotContain("02:00 to 05:00");

    browser.page.click("#opt-out");
    browser.assertText("#state", "opted out");
    assertThat(getText("#plan-name")).isEqualTo("night");
    assertThat(getText("#explanation")).contains("cannot return to your default plan");
    assertThat(getText("#next-step")).contains("set them to the times above");
    assertThat(getText("#opt-out-note"))
        .contains("the plan above")
        .doesNotContain("default plan", "is counted");
    assertThat(getText("#price-explanation")).doesNotContain("no effect");
    browser.page.click("#take-part");
    browser.assertText("#state", "final");
    assertThat(getText("#progress")).contains("has not counted this plan");

    int[] countedWatts = new int[96];
    Arrays.fill(countedWatts, 2 * 4, 5 * 4, 7_400);
    cluster.submitDevicePlan(cluster.tomorrow, "?overlap=replace", countedWatts);
    openPage(cluster.today);
    assertThat(getText("#progress")).startsWith("Confirmed.");
  }

  /** Runs before the tests that amend tomorrow. */
  @Test
  @Order(0)
  void aNightChargeThatThePreviousDayHasMovedIsNotUsual() {
    openPage(cluster.tomorrow);

    assertThat(getText("#plan-steps"))
        .contains("previous day's plan has moved a load", "moves nothing else")
        .doesNotContain("as usual");
  }

  @Test
  void anOptedOutDayStillHasThePreviousNightsCharge() throws Exception {
    LocalDate date = cluster.today.plusDays(30);
    int[] watts = new int[36 * 4];
    Arrays.fill(watts, 26 * 4, 29 * 4, 3_700);
    cluster.submitDevicePlan(date, watts);
    cluster.sendRequest("PUT", "opt-out/" + date.plusDays(1), null);

    openPage(date.plusDays(1));

    assertThat(getText("#devices")).contains("02:00 to 05:00: runs at 3.7 kW");
    assertThat(getText("#next-step")).contains("times above").doesNotContain("as usual");
  }

  @Test
  void offersNoOptOutThatTheHostWouldRefuse() {
    openPage(cluster.today.plusDays(60));
    assertThat(browser.page.isVisible("#opt-out")).isTrue();

    openPage(cluster.today.plusDays(61));
    assertThat(browser.page.isVisible("#opt-out")).isFalse();
  }

  @Test
  void describesEveryRunAndStepOfADevice() throws Exception {
    LocalDate date = cluster.today.plusDays(3);
    int[] watts = new int[96];
    Arrays.fill(watts, 0, 4, 11_000);
    Arrays.fill(watts, 4, 20, 1_600);
    for (int slot = 24; slot < 28; slot++) {
      watts[slot] = 1_000 * (slot - 23);
    }
    for (int hour = 8; hour < 24; hour += 2) {
      Arrays.fill(watts, 4 * hour, 4 * hour + 4, 2_000);
    }
    cluster.submitDevicePlan(date, watts);
    openPage(date);

    assertThat(browser.page.locator("#devices li").allTextContents())
        .hasSize(11)
        .startsWith(
            "00:00 to 01:00: runs at 11 kW",
            "01:00 to 05:00: runs at 1.6 kW",
            "06:00 to 07:00: runs at 1 kW to 4 kW")
        .endsWith("22:00 to 23:00: runs at 2 kW");
  }

  @Test
  void adjacentDaysDoNotDescribeEachOthersLoad() throws Exception {
    LocalDate date = cluster.today.plusDays(5);
    int[] watts = new int[36 * 4];
    Arrays.fill(watts, 26 * 4, 29 * 4, 3_700);
    cluster.submitDevicePlan(date, watts);
    int[] nextWatts = Arrays.copyOfRange(watts, 96, 192);
    Arrays.fill(nextWatts, 8 * 4, 9 * 4, 11_000);
    cluster.submitDevicePlan(date.plusDays(1), nextWatts);
    openPage(date);
    assertThat(getText("#devices") + getText("#plan-steps"))
        .contains("02:00 to 05:00 after midnight: runs at 3.7 kW", "your highest use, 3.7 kW")
        .doesNotContain("11 kW");

    cluster.submitDevicePlan(date, new int[36 * 4]);
    openPage(date.plusDays(1));
    assertThat(getText("#plan-steps")).contains("stays as usual").doesNotContain("less than usual");
  }

  @Test
  void attributesEachChangeToTheCooperativeOrToTheHousehold() throws Exception {
    LocalDate date = cluster.tomorrow;
    runAndOpenPage(date, 2);
    String notice = getText("#amendment");
    assertThat(notice).contains("your plan changed", "02:00 to 05:00: use 7.4 kW more");
    runAndOpenPage(date, 2);
    assertThat(getText("#amendment")).isEqualTo(notice);

    // A return to a plan that a total has had is counted only for some homes, by private coins.
    List<AgentConfig> agents = HostConfig.read(cluster.configDirectory).agents().subList(0, 28);
    for (AgentConfig agent : agents) {
      cluster.sendRequest(agent, "PUT", "opt-out/" + date, null);
    }
    runAndOpenPage(date, 21);
    var agentsBySource = new HashMap<String, AgentConfig>();
    for (AgentConfig agent : agents) {
      agentsBySource.put(
          cluster.sendRequest(agent, "GET", "instruction/" + date, null).get("source").asText(),
          agent);
    }

    assertThat(agentsBySource).containsOnlyKeys("selection", "default");
    try {
      signInAgain(agentsBySource.get("selection").apiToken());
      assertThat(getText("#opt-out-note")).contains("is counted");
      cluster.sendRequest(agentsBySource.get("selection"), "DELETE", "opt-out/" + date, null);
      openPage(date);
      assertThat(getText("#plan-name")).isEqualTo("evening");
      assertThat(getText("#amendment")).doesNotContain("cooperative");
      assertThat(getText("#content")).doesNotContain("adjustment chose", "new ones");

      signInAgain(agentsBySource.get("default").apiToken());
      assertThat(getText("#opt-out-note")).contains("was not counted");
      cluster.sendRequest(agentsBySource.get("default"), "DELETE", "opt-out/" + date, null);
      openPage(date);
      assertThat(getText("#plan-name")).isEqualTo("night");
      assertThat(getText("#amendment")).isEqualTo(notice);
      assertThat(getText("#content")).contains("adjustment chose").doesNotContain("new ones");
    } finally {
      signInAgain(cluster.agent.apiToken());
    }
    cluster.sendRequest("DELETE", "opt-out/" + date, null);

    cluster.submitPlans(date, 900, "evening", "night");
    openPage(date);
    assertThat(getText("#progress")).contains("has not counted this plan");
  }

  @Test
  void runThatStartsEarlyHasNoOptOutDeadline() throws Exception {
    LocalDate date = cluster.today.plusDays(10);
    cluster.submitPlans(date, 400, "evening", "night");
    cluster.openRun(date, new OpenRunBody());
    openPage(date);
    browser.assertText("#progress", "your plan is final today at");
    assertThat(getText("#next-step")).contains("opt out, do so now");
  }

  @Test
  void slowOptOutNeitherDropsOtherDaysNorFailsUnnoticed() throws Exception {
    LocalDate firstDate = cluster.today.plusDays(12);
    List<Route> heldRequests = new ArrayList<>();
    browser.page.route(
        "**/opt-out/" + firstDate,
        route -> {
          if (route.request().method().equals("PUT")) {
            heldRequests.add(route);
          } else {
            route.resume();
          }
        });
    openPage(firstDate);
    for (int offset = 1; offset <= 3; offset++) {
      browser.page.click("#opt-out");
      browser.page.click("#next-day");
      browser.assertText("#subtitle", " " + firstDate.plusDays(offset).getDayOfMonth() + " ");
    }
    heldRequests.forEach(Route::abort);

    for (int offset = 2; offset >= 1; offset--) {
      browser.page.click("#previous-day");
      browser.assertText("#subtitle", " " + firstDate.plusDays(offset).getDayOfMonth() + " ");
      browser.assertText("#state", "opted out");
    }
    browser.assertText("#host-warnings", "is not confirmed");
    browser.page.unrouteAll();
  }

  @Test
  void optOutRightAfterSwitchingHomesAppliesToTheChosenOne() throws Exception {
    LocalDate date = cluster.today.plusDays(20);
    var config = HostConfig.read(cluster.configDirectory);
    String otherId = config.agents().get(1).id();
    openPage(date);
    signInAgain(config.apiToken());
    try {
      // Without responses to its polls, the page keeps the first home's content.
      browser.page.route("**/status", route -> {});
      browser.page.selectOption("#agent", otherId);

      Response response =
          browser.page.waitForResponse(
              candidate -> candidate.request().method().equals("PUT"),
              () -> browser.page.click("#opt-out"));

      assertThat(response.url()).endsWith("/agents/" + otherId + "/opt-out/" + date);
      assertThat(cluster.sendRequest("GET", "opt-out/" + date, null).get("opted_out").asBoolean())
          .isFalse();
    } finally {
      browser.page.unrouteAll();
      signInAgain(cluster.agent.apiToken());
    }
  }

  /** Runs last, because it deletes the plans of every date. */
  @Test
  @Order(Integer.MAX_VALUE)
  void optOutAfterALostDiskIsShownAsAwaitingThePlans() throws Exception {
    LocalDate date = cluster.today;
    String id = cluster.sendRequest("GET", "instruction/" + date, null).get("run").asText();
    cluster.replaceHostDisk();
    Polling.waitUntil(
        "the host has read its backup",
        () ->
            cluster
                .sendRequest("GET", "days", null)
                .findValuesAsText("date")
                .contains(date.toString()));
    waitUntilInstructed(date, id);
    openPage(date);
    // The new disk knows only when it has fetched the result.
    assertThat(getText("#progress"))
        .startsWith("Confirmed. Your host received the result today at");
    browser.page.click("#opt-out");
    browser.assertText("#state", "opted out");

    assertThat(getText("#opt-out-note"))
        .contains("no longer has your plans")
        .doesNotContain("is counted");
    assertThat(getText("#next-step")).contains("send its plans");
  }

  /** Completes a price run, and shows its result. */
  private static void runAndOpenPage(LocalDate date, int freeStartHour) throws Exception {
    waitUntilInstructed(date, cluster.runWithFreeHours(date, freeStartHour));
    openPage(date);
  }

  private static void waitUntilInstructed(LocalDate date, String id) throws Exception {
    Polling.waitUntil(
        "the host has the final result",
        () -> {
          var instruction = cluster.sendRequest("GET", "instruction/" + date, null);
          return instruction.get("final").asBoolean() && instruction.get("run").asText().equals(id);
        });
  }

  private static void openPage(LocalDate date) {
    browser.page.navigate("about:blank");
    browser.page.navigate(cluster.host.url() + "/#" + date);
    browser.assertText("#subtitle", String.valueOf(date.getYear()));
  }

  private static void signInAgain(String token) {
    browser.page.click("#sign-out");
    browser.signIn(token);
    browser.assertText("#connection", "connected");
  }

  private static String getText(String selector) {
    return browser.page.textContent(selector);
  }
}
