package org.treeplan.testkit.household;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.treeplan.node.config.Endpoint;
import org.treeplan.node.devices.Dispatch;
import org.treeplan.node.http.Json;
import org.treeplan.testkit.fault.Polling;

/** The process of src/test/ocpp/charger.js, on three phases. */
public final class OcppCharger implements Closeable {
  private static final int WATTS_PER_AMPERE = 3 * 230;
  private final Path log;
  private final Process process;
  private int skippedCount;

  public static void assumeInstalled() throws IOException, InterruptedException {
    assumeTrue(
        new ProcessBuilder("sh", "-c", "node -e 'require(\"ocpp-rpc\")'").start().waitFor() == 0,
        "needs Node.js with ocpp-rpc on NODE_PATH");
  }

  public OcppCharger(Path directory, Endpoint address, String id, String password)
      throws IOException {
    log = Files.createTempFile(directory, "charger", ".log");
    process =
        new ProcessBuilder(
                "node", "src/test/ocpp/charger.js", "ws://" + address + "/ocpp", id, password)
            .redirectOutput(log.toFile())
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
  }

  public void assertNoFailure() throws IOException {
    assertThat(Files.readString(log)).doesNotContain("\"invalid\"", "\"failure\"");
  }

  @Override
  public void close() {
    process.destroyForcibly();
  }

  public void sendStatus(String status) throws IOException {
    sendCommand(status);
  }

  /** Skips the earlier events, and passes a line to the script. */
  public void sendCommand(String line) throws IOException {
    skipEvents();
    process.getOutputStream().write((line + "\n").getBytes(UTF_8));
    process.getOutputStream().flush();
  }

  public void skipEvents() throws IOException {
    skippedCount += readEvents().size();
  }

  public List<JsonNode> readEvents() throws IOException {
    List<JsonNode> events = new ArrayList<>();
    for (String line : Files.readAllLines(log)) {
      events.add(Json.MAPPER.readTree(line));
    }
    return events.subList(skippedCount, events.size());
  }

  public void waitForEvent(String name) throws Exception {
    Polling.waitUntil(
        "the charger has the event " + name,
        () -> readEvents().stream().anyMatch(event -> event.get("event").asText().equals(name)));
  }

  /** Waits until the newest profile satisfies {@code condition}, and returns it. */
  public List<Dispatch> waitForProfile(String description, Predicate<List<Dispatch>> condition)
      throws Exception {
    List<Dispatch> newest = new ArrayList<>();
    Polling.waitUntil(
        "the charger's profile has " + description,
        () -> {
          List<JsonNode> profiles =
              readEvents().stream().filter(event -> event.has("csChargingProfiles")).toList();
          newest.clear();
          profiles.stream()
              .reduce((earlier, later) -> later)
              .map(OcppCharger::parseProfile)
              .ifPresent(newest::addAll);
          return !profiles.isEmpty() && condition.test(newest);
        });
    return newest;
  }

  /** Returns the periods of a profile that allow a current, each of which a charger can take. */
  private static List<Dispatch> parseProfile(JsonNode request) {
    JsonNode schedule = request.at("/csChargingProfiles/chargingSchedule");
    assertThat(schedule.get("chargingRateUnit").asText()).isEqualTo("A");
    Instant start = Instant.parse(schedule.get("startSchedule").asText());
    JsonNode periods = schedule.get("chargingSchedulePeriod");
    List<Dispatch> dispatches = new ArrayList<>();
    for (int index = 0; index < periods.size(); index++) {
      double amperes = periods.get(index).get("limit").asDouble();
      if (amperes > 0) {
        assertThat(amperes).isBetween(6.0, 16.0);
        dispatches.add(
            new Dispatch(
                start.plus(Duration.ofSeconds(periods.get(index).get("startPeriod").asLong())),
                start.plus(Duration.ofSeconds(periods.get(index + 1).get("startPeriod").asLong())),
                (int) Math.round(amperes * WATTS_PER_AMPERE)));
      }
    }
    return dispatches;
  }
}
