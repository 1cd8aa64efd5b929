package org.treeplan.node.hostapi;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.OffsetDateTime;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.treeplan.node.config.AgentConfig;
import org.treeplan.node.http.Json;

/**
 * Starts on data directories that hosts of commit d1a85489 wrote. Each home has a described car and
 * boiler and final results for today and tomorrow. It has then sent an event or described its base
 * load, so it waits at a candidate that the rule of that release has chosen.
 */
class UpgradedInstructionTest extends HomeRoutesFixture {
  private static final Path FIXTURE = Path.of("src/test/fixtures-waiting-6.zip");

  @ParameterizedTest
  @ValueSource(strings = {"0", "4", "5", "8", "9"})
  void aWaitingHomeKeepsItsSchedule(String name) throws IOException {
    JsonNode expected;
    try (FileSystem archive = FileSystems.newFileSystem(FIXTURE)) {
      expected = Json.MAPPER.readTree(Files.readString(archive.getPath(name, "expected.json")));
      hostedAgent =
          new AgentConfig(
              AGENT.id(),
              expected.get("number").asInt(),
              expected.get("secret").binaryValue(),
              AGENT.apiToken(),
              60_000,
              2,
              false);
      setTime(OffsetDateTime.parse(expected.get("now").asText()).toInstant().plusSeconds(20));
      replaceDisk(archive.getPath(name));
    }
    host.hasQuorum = true;

    for (int start = 0; start < 2; start++) {
      api.checkTime();
      for (Map.Entry<String, JsonNode> date : expected.get("slots").properties()) {
        assertThat(
                formatSlots(sendRequest("GET", "schedule?date=" + date.getKey(), "").get("slots")))
            .isEqualTo(formatSlots(date.getValue()));
      }
      restartHost();
    }
  }

  private static List<String> formatSlots(JsonNode slots) {
    return slots
        .valueStream()
        .map(
            slot ->
                "%s %s %s %s"
                    .formatted(
                        slot.get("start"),
                        slot.get("watts"),
                        slot.at("/setpoints/P_deferrable0").asInt(),
                        slot.at("/setpoints/P_deferrable1").asInt()))
        .toList();
  }
}
