package org.treeplan.node.hostapi;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.treeplan.node.config.AgentConfig;
import org.treeplan.node.config.ClusterConfig;
import org.treeplan.node.config.Endpoint;
import org.treeplan.node.config.HostConfig;
import org.treeplan.node.devices.DeviceStore;
import org.treeplan.node.http.Json;
import org.treeplan.node.plans.PlanStore;
import org.treeplan.node.plans.RoundFiles;
import org.treeplan.node.upgrade.HostUpgrade;
import org.treeplan.protocol.host.HostQueries;

/**
 * Converts data directories that the host tests of commit 61810fa6 wrote, each with the instruction
 * that it served then. They cover revisions, opt-outs, carry-overs, reservations and damaged disks.
 */
class ConvertedInstructionTest {
  private static final String FIXTURE = "src/test/fixtures-hosts-5.zip";

  /**
   * Rounds as commit 25b67d8 stored them. It chose among revised plans by other rules and recorded
   * no choice, so today's rule would repeat a charge that has run.
   */
  private static final String UNSERVED_FIXTURE = "src/test/fixtures-hosts-unserved.zip";

  private record Expected(
      AgentConfig agent,
      ClusterConfig cluster,
      Instant now,
      LocalDate date,
      JsonNode instruction) {}

  @TempDir private Path directory;

  static List<Arguments> listCases() throws IOException {
    List<Arguments> cases = new ArrayList<>();
    for (String fixture : List.of(FIXTURE, UNSERVED_FIXTURE)) {
      try (var archive = new ZipFile(fixture)) {
        archive.stream()
            .map(entry -> entry.getName().split("/", -1)[0])
            .distinct()
            .forEach(name -> cases.add(Arguments.of(fixture, name)));
      }
    }
    return cases;
  }

  @ParameterizedTest
  @MethodSource("listCases")
  void instructionStaysInForce(String fixture, String name) throws IOException {
    extractCase(fixture, name);
    Path data = directory.resolve(name);
    Expected expected =
        Json.MAPPER.readValue(data.resolve("expected.json").toFile(), Expected.class);
    var config =
        new HostConfig(
            1,
            0,
            "home",
            expected.cluster(),
            null,
            Endpoint.createLoopback(7411),
            "example",
            List.of(expected.agent()));

    HostUpgrade.convertIfNeeded(config, data, expected.now());

    try (var rounds = new RoundFiles(data.resolve("rounds"))) {
      var schedule =
          new HomeSchedule(
              expected.cluster(),
              createHost(expected.now()),
              new PlanStore(data.resolve("plans")),
              rounds);
      JsonNode actual =
          Json.MAPPER.readTree(
              Json.format(
                  new InstructionReader(
                          schedule,
                          new DeviceStore(data.resolve("devices"), expected.cluster().timeZone()))
                      .findInstruction(expected.agent(), expected.date())
                      .orElseThrow()));
      for (String field : List.of("run", "round", "id", "values")) {
        assertThat(actual.get(field)).as(field).isEqualTo(expected.instruction().get(field));
      }
      // The payload now also has the setpoints that used to be only in the schedule.
      for (var member : expected.instruction().get("payload").properties()) {
        assertThat(
                actual
                    .get("payload")
                    .path(member.getKey())
                    .equals(ConvertedInstructionTest::compareValues, member.getValue()))
            .as("%s is %s in %s", member.getKey(), member.getValue(), actual.get("payload"))
            .isTrue();
      }
    }
  }

  private static int compareValues(JsonNode first, JsonNode second) {
    if (first.isNumber() && second.isNumber()) {
      return first.decimalValue().compareTo(second.decimalValue());
    }
    return first.equals(second) ? 0 : 1;
  }

  private static HostQueries createHost(Instant now) {
    return (HostQueries)
        Proxy.newProxyInstance(
            HostQueries.class.getClassLoader(),
            new Class<?>[] {HostQueries.class},
            (proxy, method, arguments) ->
                switch (method.getName()) {
                  case "getLedgerTimeMillis" -> OptionalLong.of(now.toEpochMilli());
                  case "hasEnrolledSecret", "hasReadBackups" -> true;
                  default -> throw new UnsupportedOperationException(method.getName());
                });
  }

  private void extractCase(String fixture, String name) throws IOException {
    try (var archive = new ZipFile(fixture)) {
      for (ZipEntry entry :
          archive.stream().filter(each -> each.getName().startsWith(name + "/")).toList()) {
        Path file = directory.resolve(entry.getName());
        Files.createDirectories(file.getParent());
        Files.copy(archive.getInputStream(entry), file);
      }
    }
  }
}
