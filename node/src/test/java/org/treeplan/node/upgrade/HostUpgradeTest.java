package org.treeplan.node.upgrade;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.treeplan.node.config.AgentConfig;
import org.treeplan.node.config.HostConfig;
import org.treeplan.node.plans.PlanStore;
import org.treeplan.node.plans.PlanVersion;
import org.treeplan.node.plans.VersionTerms.OptOut;
import org.treeplan.node.storage.DurableFiles;

/** Converts a date with each kind of version of plan store format 4, and plans of two slots. */
class HostUpgradeTest {
  private static final String DATE = "2027-01-12";
  private static final Instant NOW = Instant.parse("2027-01-11T12:00:00Z");

  @TempDir private Path root;
  private Path data;
  private HostConfig config;

  @BeforeEach
  void copyFixture() throws IOException {
    data = Files.createDirectory(root.resolve("data"));
    DurableFiles.copyRecursively(Path.of("src/test/fixtures-plans-4"), data.resolve("plans"));
    HostConfig stored = HostConfig.read(Path.of("src/test/fixtures"));
    config =
        new HostConfig(
            stored.version(),
            0,
            stored.name(),
            stored.cluster(),
            null,
            stored.apiAddress(),
            stored.apiToken(),
            IntStream.range(0, 5)
                .mapToObj(
                    number ->
                        new AgentConfig(
                            "home-" + number, number, new byte[32], "example", 17_250, 2, false))
                .toList());
  }

  @Test
  void convertsEveryKindOfVersion() throws IOException {
    PlanStore store = convertAndOpen();

    assertThat(store.listLatest(0, DATE))
        .extracting(version -> version.getPlans().getWatts(0)[0])
        .containsExactly(2);
    assertThat(store.getVersions(0, DATE))
        .extracting(plans -> plans.getWatts(0)[0])
        .containsExactly(2, 1);
    PlanVersion optOut = store.findLatest(1, DATE).orElseThrow();
    int defaultIndex = optOut.getPlans().getDefaultIndex();
    assertThat(optOut.getPlans().getWatts(defaultIndex)).containsExactly(0, 3);
    assertThat(optOut.getPlans().getBeta()).contains(0.25);
    assertThat(optOut.getSubmitted().getAnnotation(defaultIndex).id()).contains("usual");
    assertThat(optOut.getSubmitted().getAnnotation(0).payload()).contains("[1]");
    assertThat(store.findLatest(2, DATE).orElseThrow().getTerms().optOut())
        .isEqualTo(OptOut.UNTIL_NEXT_SUBMISSION);
    assertThat(IntStream.range(0, 5).filter(agent -> store.hasPersistentOptOut(agent, DATE)))
        .containsExactly(1, 3);
    assertThat(store.getVersions(4, DATE))
        .extracting(plans -> plans.getWatts(0)[0])
        .containsExactly(5, 6);
    assertThat(store.getDamagedFiles()).isEmpty();
  }

  @Test
  void convertsOnlyOnceAndKeepsTheTimeOfTheLastWrite() throws IOException {
    FileTime writeTime = FileTime.from(NOW.minusSeconds(86_400));
    Files.setLastModifiedTime(data.resolve("plans/" + DATE), writeTime);
    convertAndOpen();
    Map<Path, String> expected = readFiles(data);

    convertAndOpen();

    assertThat(readFiles(data)).isEqualTo(expected);
    assertThat(data.toFile().list()).containsExactlyInAnyOrder("plans", "rounds");
    assertThat(Files.getLastModifiedTime(data.resolve("plans/" + DATE))).isEqualTo(writeTime);
  }

  @Test
  void failureLeavesTheEarlierDataUnchanged() throws IOException {
    Files.createDirectory(data.resolve("plans/" + DATE + "/000000000009-0.segment"));
    Map<Path, String> expected = readFiles(data.resolve("plans"));

    assertThatIOException().isThrownBy(this::convertAndOpen).withMessageContaining("unchanged");

    assertThat(readFiles(data.resolve("plans"))).isEqualTo(expected);
    Files.delete(data.resolve("plans/" + DATE + "/000000000009-0.segment"));
    assertThat(convertAndOpen().findLatest(0, DATE)).isPresent();
  }

  @Test
  void interruptedInstallationIsFinished() throws IOException {
    convertAndOpen();
    Map<Path, String> expected = readFiles(data);
    Files.createDirectory(data.resolve("converted"));
    for (String name : List.of("plans", "rounds")) {
      Files.move(data.resolve(name), data.resolve("converted/" + name));
    }
    DurableFiles.copyRecursively(Path.of("src/test/fixtures-plans-4"), data.resolve("plans"));
    Files.delete(data.resolve("plans/" + DATE + "/000000000004-1.segment"));

    convertAndOpen();

    assertThat(readFiles(data)).isEqualTo(expected);
  }

  @Test
  void damagedSegmentLosesOnlyThePlansOfItsAgent() throws IOException {
    Path segment = data.resolve("plans/" + DATE + "/000000000002-0.segment");
    Files.write(segment, Arrays.copyOf(Files.readAllBytes(segment), 20));

    PlanStore store = convertAndOpen();

    assertThat(store.findLatest(0, DATE)).isEmpty();
    assertThat(store.findLatest(1, DATE)).isPresent();
  }

  private PlanStore convertAndOpen() throws IOException {
    HostUpgrade.convertIfNeeded(config, data, NOW);
    return new PlanStore(data.resolve("plans"));
  }

  private static Map<Path, String> readFiles(Path directory) throws IOException {
    Map<Path, String> contents = new TreeMap<>();
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path file : paths.filter(Files::isRegularFile).toList()) {
        contents.put(file, HexFormat.of().formatHex(Files.readAllBytes(file)));
      }
    }
    return contents;
  }
}
