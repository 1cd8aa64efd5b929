package org.treeplan.testkit.privacy;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.BiConsumer;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.treeplan.cli.client.DeliveryClient;
import org.treeplan.cli.generate.HomeGenerator;
import org.treeplan.cli.local.ClusterManifest;
import org.treeplan.cli.local.ClusterManifest.ProcessEntry;
import org.treeplan.cli.local.ExitCleanup;
import org.treeplan.cli.local.LocalCluster;
import org.treeplan.cli.local.LocalRun;
import org.treeplan.cli.local.PlanDirectory;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.node.ledgerapi.OpenRunBody;
import org.treeplan.node.ledgerapi.RoundView;
import org.treeplan.testkit.local.TestClusters;

/**
 * Searches all that real processes store, print, serve and decrypt for four homes' plans and
 * readings.
 */
@Timeout(600)
class CanaryIT {
  private static final int AGENT_COUNT = 120;
  private static final int RUN_LENGTH = 6;

  /** JSSE, used instead of BoringSSL, then logs the plaintext of every TLS record as a hex dump. */
  private static final List<String> JVM_OPTIONS =
      List.of(
          "-Dio.netty.handler.ssl.noOpenSsl=true",
          "-Djavax.net.debug=ssl:record:plaintext",
          "-Dorg.slf4j.simpleLogger.log.org.treeplan=trace",
          "-XX:TieredStopAtLevel=1");

  private static final Pattern HEX_DUMP_LINE =
      Pattern.compile("(?m)^ +[0-9A-F]{4}: ([0-9A-F ]{49})");

  @Test
  void plansAppearOnlyAtTheirOwnHost(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory)
      throws Exception {
    PlanDirectory plans = TestClusters.writeHomes(directory, AGENT_COUNT);
    LocalDate date = LocalDate.now(ZoneOffset.UTC).minusDays(1);
    var spec = TestClusters.createSpec(plans, 3, false, JVM_OPTIONS).withDays(date, 1);
    try (ExitCleanup cleanup = new ExitCleanup()) {
      LocalCluster cluster = LocalCluster.start(directory.resolve("cluster"), spec, cleanup);
      OpenRunBody settings = new OpenRunBody();
      settings.finalize = OpenRunBody.Finalization.CONVERGED;
      settings.maxIterations = 8;
      LocalRun run = LocalRun.open(cluster, settings, Duration.ofMinutes(3), Duration.ofMinutes(8));
      while (!run.fetchStatus().isFinal()) {
        Thread.sleep(200);
      }
      List<RoundView> rounds = run.fetchRounds();
      RoundView last = rounds.get(rounds.size() - 1);
      assertThat(last.peakWatts()).isLessThan(rounds.get(0).peakWatts());

      ProcessEntry owner = cluster.getManifest().findHost("0");
      while (!readFile(Path.of(owner.logFile())).contains("Backed up")) {
        Thread.sleep(200);
      }
      collectReadings(cluster, owner, date);
      List<String> canaries =
          owner.agentIds().stream()
              .limit(4)
              .flatMap(
                  id ->
                      Stream.of(
                          HomeGenerator.generateHome(1, Integer.parseInt(id)), createReadings(id)))
              .flatMap(CanaryIT::encodePlans)
              .distinct()
              .toList();
      List<String> publicTotal =
          encodeValues(Arrays.copyOf(last.totalWatts(), RUN_LENGTH)).toList();
      for (ProcessEntry process : cluster.getManifest().processes()) {
        // Read first, because the owner's HTTP answers also pass through TLS.
        String log = readFile(Path.of(process.logFile()));
        String traffic = decodeTraffic(log);
        String answers = fetchAnswers(cluster, process, run.fetchStatus().id());
        String diagnostics = fetchPaths(cluster, process, Stream.of("/metrics", "/health"));
        boolean isOwner = process.equals(owner);
        assertThat(containsAny(log + diagnostics, canaries))
            .as("log and metrics of %s", process.name())
            .isFalse();
        assertThat(containsAny(traffic, canaries)).as("traffic of %s", process.name()).isFalse();
        assertThat(containsAny(readDirectory(Path.of(process.dataDirectory())), canaries))
            .as("disk of %s", process.name())
            .isEqualTo(isOwner);
        assertThat(containsAny(answers, canaries))
            .as("answers of %s", process.name())
            .isEqualTo(isOwner);
        if (process.equals(
            cluster.getManifest().findHost(run.fetchStatus().tree().rootAgentId()))) {
          assertThat(containsAny(traffic, publicTotal))
              .as("the final total in the root's traffic")
              .isTrue();
        }
      }
    }
  }

  private static PlanSet createReadings(String id) {
    int[] watts = new Random(id.hashCode()).ints(96, 1000, 9000).toArray();
    return new PlanSet(new int[][] {watts}, new long[1], 0);
  }

  private static void collectReadings(LocalCluster cluster, ProcessEntry owner, LocalDate date)
      throws Exception {
    for (String id : owner.agentIds()) {
      // In kW with four decimals, so that the request itself is no canary in the owner's traffic.
      List<String> values =
          Arrays.stream(createReadings(id).getWatts(0))
              .mapToObj(watts -> BigDecimal.valueOf(10L * watts, 4).toString())
              .toList();
      cluster
          .getClient(owner)
          .sendRequest(
              "PUT",
              "/v1/agents/" + id + "/meter/" + date,
              Map.of("start", date + "T00:00Z", "duration", "P1D", "unit", "kW", "values", values));
    }
    var ledger = new DeliveryClient(cluster.getLedgerClient());
    ledger.collectReadings(date, run -> {});
    assertThat(ledger.listDays(date, date, null).get(0).meteredHomeCount())
        .isEqualTo(owner.agentIds().size());
  }

  /** Encodes some consecutive slots from the night, the noon and the evening of each plan. */
  private static Stream<String> encodePlans(PlanSet plans) {
    return IntStream.range(0, plans.getPlanCount())
        .mapToObj(plans::getWatts)
        .flatMap(
            watts ->
                IntStream.of(0, 44, 74)
                    .mapToObj(
                        slot ->
                            Arrays.stream(watts, slot, slot + RUN_LENGTH).asLongStream().toArray()))
        .flatMap(CanaryIT::encodeValues);
  }

  /** Returns {@code watts} as text in W and kW, and as each numeric type in both byte orders. */
  private static Stream<String> encodeValues(long[] watts) {
    List<String> encodings = new ArrayList<>();
    for (String separator : List.of(",", ", ")) {
      for (int scale : new int[] {0, 3}) {
        encodings.add(
            Arrays.stream(watts)
                .mapToObj(value -> BigDecimal.valueOf(value, scale).toString())
                .collect(Collectors.joining(separator)));
      }
    }
    List<BiConsumer<ByteBuffer, Long>> writers =
        List.of(
            ByteBuffer::putLong,
            ByteBuffer::putFloat,
            ByteBuffer::putDouble,
            (buffer, value) -> buffer.putInt(value.intValue()));
    for (ByteOrder order : List.of(ByteOrder.BIG_ENDIAN, ByteOrder.LITTLE_ENDIAN)) {
      for (BiConsumer<ByteBuffer, Long> writer : writers) {
        ByteBuffer buffer = ByteBuffer.allocate(Long.BYTES * watts.length).order(order);
        Arrays.stream(watts).forEach(value -> writer.accept(buffer, value));
        encodings.add(StandardCharsets.ISO_8859_1.decode(buffer.flip()).toString());
      }
    }
    return encodings.stream();
  }

  private static boolean containsAny(String content, List<String> patterns) {
    return patterns.stream().anyMatch(content::contains);
  }

  private static String decodeTraffic(String log) {
    String hex =
        HEX_DUMP_LINE
            .matcher(log)
            .results()
            .map(line -> line.group(1).replace(" ", ""))
            .collect(Collectors.joining());
    return new String(HexFormat.of().parseHex(hex), StandardCharsets.ISO_8859_1);
  }

  private static String fetchAnswers(LocalCluster cluster, ProcessEntry process, String runId)
      throws Exception {
    String runPath = "/v1/runs/" + runId;
    return fetchPaths(
        cluster,
        process,
        process.role() == ClusterManifest.Role.LEDGER
            ? Stream.of(
                "/",
                "/v1/agents",
                "/v1/replicas",
                "/v1/delivery?from=%1$s&to=%1$s".formatted(cluster.getSpec().day().date()),
                "/v1/runs",
                runPath,
                runPath + "/rounds",
                runPath + "/rounds/latest")
            : Stream.concat(
                Stream.of(runPath + "/selections"),
                process.agentIds().stream()
                    .map(
                        id ->
                            "/v1/agents/" + id + "/selection/" + cluster.getSpec().day().date())));
  }

  private static String fetchPaths(LocalCluster cluster, ProcessEntry process, Stream<String> paths)
      throws Exception {
    StringBuilder bodies = new StringBuilder();
    for (String path : paths.toList()) {
      bodies.append(
          new String(
              cluster.getClient(process).sendRequest("GET", path, null),
              StandardCharsets.ISO_8859_1));
    }
    return bodies.toString();
  }

  private static String readDirectory(Path directory) throws IOException {
    StringBuilder content = new StringBuilder();
    try (Stream<Path> files = Files.walk(directory)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        content.append(readFile(file));
      }
    }
    return content.toString();
  }

  /** ISO 8859-1 maps each byte to one character. */
  private static String readFile(Path file) throws IOException {
    return Files.readString(file, StandardCharsets.ISO_8859_1);
  }
}
