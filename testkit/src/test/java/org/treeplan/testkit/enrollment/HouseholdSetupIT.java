package org.treeplan.testkit.enrollment;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.microsoft.playwright.Dialog;
import com.microsoft.playwright.assertions.PlaywrightAssertions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.treeplan.cli.client.ApiClient;
import org.treeplan.node.config.HostConfig;
import org.treeplan.node.http.Json;
import org.treeplan.testkit.household.Mosquitto;
import org.treeplan.testkit.operator.TestBrowser;

/** Follows a household from its enrollment letter to its page, and through later enrollments. */
@Timeout(600)
class HouseholdSetupIT {
  @TempDir private static Path root;
  private static TestDeployment deployment;

  @BeforeAll
  static void startLedger() throws Exception {
    deployment = new TestDeployment(root);
    deployment.startLedger();
  }

  @AfterAll
  static void stopProcesses() throws IOException {
    deployment.close();
  }

  @Test
  void letterLeadsToThePageOnAPhone() throws Exception {
    try (TestBrowser browser = new TestBrowser()) {
      String letter =
          deployment.runAsOperator("enroll invite member --daily-kwh 9 --letter --min-movers 5");
      String token = findText(letter, "treeplan1\\.\\S+");
      String joinOutput =
          deployment.runCommand(
              0,
              findText(letter, "enroll join .*")
                  .replace("home/config", "~/member/config")
                  .replace("0.0.0.0:7411", deployment.allocateAddress()));
      deployment.startProcess("host", "member");
      ApiClient host = deployment.createHostClient("member");
      deployment.waitUntil(() -> host.getJson("/health").isObject());
      assertThat(deployment.getStatus("member", token, "/v1/status")).isEqualTo(401);

      browser.page.navigate(findText(joinOutput, "https://\\S+"));
      browser.usePhoneViewport();
      browser.saveScreenshot("household-sign-in");
      browser.signIn(token.substring(0, 200));
      browser.assertText("#error", "truncated");
      loseSignInResponse(browser, token);
      browser.signIn(token.replaceAll(".{72}", "$0 \u200b"));
      browser.assertText("#home", "member");
      browser.assertText("#progress", "has not opened the planning");
      browser.assertText("#next-step", "send its plans");
      browser.saveScreenshot("household-first-day");
      verifyDevices(browser);
      assertThat(joinOutput).contains("at least 5 homes");
      verifyPrivacyFloor(browser);

      browser.page.click("#sign-out");
      browser.signIn(token);
      browser.assertText("#error", "already signed in once");
      browser.page.navigate(
          findText(
              deployment.runCommand(0, "enroll link --config ~/member/config"), "https://\\S+"));
      browser.assertText("#home", "member");
      assertThat(browser.page.url()).doesNotContain("token");

      verifyExclusion(browser);
      deployment.runAsOperator("enroll remove member");
      browser.assertText("#host-warnings", "The cooperative has removed this home");
      browser.saveScreenshot("household-removed");
      assertThat(browser.scriptErrors).isEmpty();
    }
  }

  @Test
  void csvHasALetterPerHome() throws IOException {
    Files.writeString(root.resolve("homes.csv"), "agent_id,daily_kwh\n100%s,5\n");
    deployment.runAsOperator("enroll invite --csv ~/homes.csv --output ~/letters.csv --letter");

    CSVFormat format = CSVFormat.DEFAULT.builder().setHeader().get();
    assertThat(CSVParser.parse(Files.readString(root.resolve("letters.csv")), format).getRecords())
        .singleElement()
        .satisfies(
            row -> assertThat(row.get("letter")).contains("100%s", "--token " + row.get("token")));
  }

  private static void verifyDevices(TestBrowser browser) {
    browser.page.click("#add-device");
    browser.page.fill("#device-form [name=energy_kwh]", "200");
    browser.page.click("#save-device");
    assertFieldError(browser, "[name=energy_kwh]", "7.4 kW deliver at most 96.2 kWh");
    browser.page.fill("#device-form [name=energy_kwh]", "22.2");
    verifyFieldErrors(browser);
    browser.usePhoneViewport();
    browser.saveScreenshot("household-device-form");
    browser.page.click("#save-device");
    browser.assertText("#device-list", "Runs tomorrow at 18:00 until 21:00, at 7.4 kW");
    // After 21:00, the charge that starts at once precedes it in tomorrow's list.
    browser.assertText("#devices", "18:00 to 21:00: runs at 7.4 kW");
    assertThat(browser.page.textContent("#devices"))
        .containsPattern("car(00:00 to 0.:..: runs at 7.4 kW)?18:00 to 21:00: runs at 7.4 kW");

    for (String type : List.of("shiftable", "heat_pump", "base_load")) {
      browser.page.click("#add-device");
      browser.page.selectOption("#device-type", type);
      browser.page.click("#save-device");
      browser.assertText("#device-note", "Saved");
    }
    browser.assertText("#device-list", "Runs tomorrow at 10:00 until 12:00, at 2 kW");
    browser.assertText("#devices", "heat-pumpAll day: runs at 1.2 kW");
    browser.page.press("[aria-label='Edit: boiler']", "Enter");
    browser.page.fill("#device-form [name=duration]", "900");
    browser.page.keyboard().press("Enter");
    assertFieldError(browser, "[name=duration]", "Running time is 900 minutes");
    browser.page.fill("#device-form [name=duration]", "90");
    browser.page.keyboard().press("Enter");
    PlaywrightAssertions.assertThat(browser.page.locator("[aria-label='Edit: boiler']"))
        .isFocused();
    browser.assertText("#device-list", "Runs tomorrow at 10:00 until 11:30, at 2 kW");

    browser.page.click("[aria-label='Plugged in…: car']");
    browser.page.fill("#plug-energy", "4.5");
    browser.page.fill("#plug-departure", formatTimeAfter(5));
    browser.page.click("#save-plug-in");
    browser.assertText("#device-list", "Needs 4.5 kWh");
    browser.page.click("[aria-label='Charge now: car']");
    browser.assertText(".device:first-child", "You asked for an immediate start");
    browser.assertText(".device:first-child [role=status]", "Saved");
    browser.usePhoneViewport();
    browser.saveScreenshot("household-devices");

    browser.page.onceDialog(Dialog::accept);
    browser.page.click("[aria-label='Edit: boiler']");
    browser.page.click("#remove-device");
    PlaywrightAssertions.assertThat(browser.page.locator("#device-list h3")).hasCount(3);

    browser.page.click("#add-device");
    PlaywrightAssertions.assertThat(browser.page.locator("#device-name")).hasValue("car-2");
    browser.page.fill("#device-name", "..");
    browser.page.click("#save-device");
    assertFieldError(browser, "#device-name", "needs a letter");
    browser.page.fill("#device-name", "Zo\u00eb's <car>");
    browser.page.fill("#device-form [name=from]", formatTimeAfter(12));
    browser.page.fill("#device-form [name=until]", formatTimeAfter(18));
    browser.page.fill("#device-form [name=energy_kwh]", "7.4");
    browser.page.click("#save-device");
    browser.assertText("#device-list", "zoe-s-car");

    PlaywrightAssertions.assertThat(browser.page.getByLabel("Charge now and later: zoe-s-car"))
        .isVisible();
    browser.page.getByLabel("Charge now, not later: zoe-s-car").click();
    browser.assertText(".device:last-child", "You asked for an immediate start");
  }

  private static String formatTimeAfter(int hours) {
    return LocalTime.now(ZoneOffset.UTC)
        .plusHours(hours)
        .truncatedTo(ChronoUnit.MINUTES)
        .toString();
  }

  /** Each error of the API is at its field, with the form's label and unit. */
  private static void verifyFieldErrors(TestBrowser browser) {
    browser.page.fill("[name=max_power_watts]", "7400");
    browser.page.click("#save-device");
    assertFieldError(browser, "[name=max_power_watts]", "but its limit is 100 kW");
    browser.page.fill("[name=max_power_watts]", "7.4");
    browser.page.fill("[name=min_power_watts]", "11");
    browser.page.click("#save-device");
    assertFieldError(browser, "[name=min_power_watts]", "Lowest power is 11 kW");
    browser.page.fill("[name=min_power_watts]", "1.4");

    String second = "#device-sessions > :nth-child(2) ";
    browser.page.click("#add-session");
    browser.page.click("#save-device");
    assertFieldError(browser, second + "[value='1']", "Choose at least one");
    browser.page.check(second + "[value='6']");
    browser.page.click("#save-device");
    assertFieldError(browser, second + "[value='1']", "overlap on Sat at 18:00");
    browser.page.fill(second + "[name=energy_kwh]", "0");
    browser.page.click("#save-device");
    assertFieldError(browser, second + "[name=energy_kwh]", "expected more than 0");
    browser.page.click(second + "button");
  }

  private static void assertFieldError(TestBrowser browser, String selector, String expectedText) {
    browser.assertText("#field-error", expectedText);
    PlaywrightAssertions.assertThat(
            browser.page.locator(selector + "[aria-describedby=field-error]"))
        .isFocused();
  }

  /** The host executes the exchange, and the page gets a network error instead of the response. */
  private static void loseSignInResponse(TestBrowser browser, String token) {
    browser.page.evaluate(
        "() => { const sendRequest = fetch; fetch = (...args) => sendRequest(...args).then(() => Promise.reject()); }");
    browser.signIn(token);
    browser.assertText("#error", "your host does not respond");
    browser.page.reload();
  }

  /** The home requires 32 movers, and the run has 2. */
  private static void verifyExclusion(TestBrowser browser) throws IOException {
    for (String name : List.of("neighbor-a", "neighbor-b", "neighbor-c")) {
      enrollHome(name, name, "");
    }
    LocalDate date = LocalDate.now(ZoneOffset.UTC).plusDays(3);
    deployment.runAsOperator("run --min-movers 2 --cutoff PT1H --date " + date);
    browser.page.navigate(browser.page.url() + "#" + date);
    browser.assertText("#next-step", "fewer homes than your host requires");
  }

  @Test
  void newEnrollmentsKeepTheDeviceInHomeAssistant() throws Exception {
    try (Mosquitto broker = new Mosquitto(root.resolve("broker"))) {
      broker.restartBroker();
      enrollHome("agent-number-0", "unused", "");
      enrollHome("home", "first", "");
      broker.writeConfig(root.resolve("first/config"), "broker.pem");
      Map<String, String> expectedIds = readUniqueIds(broker, "first");
      String firstDevice = "treeplan_" + deployment.readHost("first").agents().get(0).number();
      assertThat(expectedIds).hasSize(5).containsValue(firstDevice + "_planned_power");

      deployment.runAsOperator("enroll remove home");
      enrollHome("home", "second", "");
      broker.writeConfig(root.resolve("second/config"), "broker.pem");
      assertThat(readUniqueIds(broker, "second")).isEqualTo(expectedIds);

      broker.restartBroker();
      assertThat(readUniqueIds(broker, "second"))
          .as("without retained messages")
          .isEqualTo(expectedIds);

      // Earlier releases left such a document behind at each new enrollment.
      String staleTopic = "homeassistant/sensor/treeplan_0/planned_power/config";
      String staleDocument =
          "{\"device\": {\"identifiers\": [\"treeplan_0\"], \"name\": \"Treeplan home\"}}";
      assertThat(broker.publishMessage(staleTopic, staleDocument, "-r")).isTrue();
      deployment.runAsOperator("enroll remove home");
      assertThat(enrollHome("home", "third", " --restore ~/second/config"))
          .contains("copied mqtt.json and broker.pem");
      assertThat(readUniqueIds(broker, "third")).isEqualTo(expectedIds);
      assertThat(deployment.readHost("third").apiToken())
          .isEqualTo(deployment.readHost("second").apiToken());
    }
  }

  /** Runs the host until it is online, and returns each retained discovery topic's unique_id. */
  private static Map<String, String> readUniqueIds(Mosquitto broker, String name) throws Exception {
    String availabilityTopic =
        "treeplan/host-" + deployment.readHost(name).number() + "/availability";
    deployment.startProcess("host", name);
    deployment.waitUntil(() -> "online".equals(broker.readPayloads().get(availabilityTopic)));
    deployment.killProcess(name);
    broker.replaceSubscriber();
    var uniqueIds = new TreeMap<String, String>();
    for (Map.Entry<String, String> message : broker.readPayloads().entrySet()) {
      if (message.getKey().startsWith("homeassistant/")) {
        JsonNode document = Json.MAPPER.readTree(message.getValue());
        assertThat(document.path("state_topic").asText())
            .startsWith(
                "treeplan/agent-" + deployment.readHost(name).agents().get(0).number() + "/");
        uniqueIds.put(message.getKey(), document.path("unique_id").asText());
      }
    }
    return uniqueIds;
  }

  private static String enrollHome(String agentId, String name, String options) throws IOException {
    return deployment.joinHome(
        name, deployment.runAsOperator("enroll invite " + agentId + " --daily-kwh 9"), options);
  }

  private static String findText(String text, String regex) {
    return Pattern.compile(regex).matcher(text).results().findFirst().orElseThrow().group();
  }

  private static void verifyPrivacyFloor(TestBrowser browser) throws IOException {
    assertThat(browser.page.inputValue("#floor")).isEqualTo("5");
    browser.page.selectOption("#floor", "32");
    browser.assertText("#floor-note", "Saved");
    browser.saveScreenshot("household-privacy");
    assertThat(HostConfig.read(root.resolve("member/config")).agents().get(0).minMoversFloor())
        .isEqualTo(32);
  }
}
