package org.treeplan.cli.command;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.treeplan.cli.Main;
import org.treeplan.node.config.ClientConfig;
import org.treeplan.node.config.ConfigFiles;
import org.treeplan.node.config.Endpoint;
import org.treeplan.node.tls.CertificateAuthority;
import org.treeplan.node.tls.Certificates;
import org.treeplan.node.tls.Tls;

/** Runs {@code export} against fixed responses of the ledger's API. */
class ExportCommandTest {
  /** Run 1 has opened again after run 2, and {@code feeder_2} has lost homes. */
  private static final String RESULT =
      """
      {"id": "2027-01-12-1", "revision": 3, "state": "final", "date": "2027-01-12",
       "time_zone": "Europe/Amsterdam", "day_start": "2027-01-12T00:00:00+01:00",
       "slot_seconds": 900, "slot_count": 96, "warnings": [],
       "nodes": [{"node_id": "feeder_0"}, {"node_id": "feeder_1"}],
       "omitted_node_ids": ["feeder_2"]}
      """;

  private static final int REPLICA_PEER = -1;
  private static final String UFTP_OPTIONS =
      "--format=uftp --sender-domain=a.example --recipient-domain=b.example --congestion-point=ea1.2027-01.example.b:{node}";

  @TempDir Path directory;
  private final StringWriter errors = new StringWriter();
  private HttpsServer server;

  @BeforeEach
  void startServer() throws IOException {
    CertificateAuthority authority = CertificateAuthority.create();
    server = HttpsServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.setHttpsConfigurator(
        new HttpsConfigurator(
            Tls.createContext(
                authority.issueCredentials(REPLICA_PEER, List.of()), Certificates.ANY_PEER)));
    server.start();
    new ClientConfig(
            ConfigFiles.VERSION,
            List.of(Endpoint.createLoopback(server.getAddress().getPort())),
            "token")
        .write(directory, authority.getCertificate());
    serveJson(
        "/v1/runs/2027-01-12-1/rounds/latest",
        """
        {"total_watts": %1$s, "nodes": [{"node_id": "feeder_0", "total_watts": %1$s},
         {"node_id": "feeder_1", "total_watts": %1$s}]}
        """
            .formatted(Arrays.toString(new long[96])));
  }

  @AfterEach
  void stopServer() {
    server.stop(0);
  }

  @Test
  void givesEachNodeTheRevisionOfAReopenedRunAndNamesTheOmittedNodes() {
    serveRuns(RESULT);

    assertThat(executeExport(UFTP_OPTIONS)).as("%s", errors).isZero();

    assertThat(directory.resolve("output").toFile().list()).hasSize(2);
    for (int node = 0; node < 2; node++) {
      assertThat(directory.resolve("output/2027-01-12-1_feeder_" + node + ".xml"))
          .content()
          .contains("Revision=\"20270112003000" + (node + 1) + "\"");
    }
    assertThat(errors.toString()).contains("no total for \"feeder_2\"");
  }

  @Test
  void exportsTheResultBeforeACancelledRun() {
    serveRuns(formatAbandonedRun("cancelled"), RESULT);

    assertThat(executeExport("--format=json")).as("%s", errors).isZero();

    assertThat(directory.resolve("output")).content().contains("2027-01-12-1");
  }

  @Test
  void exportsNoResultBeforeARunThatARestoreHasAbandoned() {
    serveRuns(formatAbandonedRun("abandoned"), RESULT);

    assertThat(executeExport("--format=json")).isEqualTo(1);

    assertThat(errors.toString()).contains("unfinished in the restored backup");
  }

  @Test
  void listsTheHomesOfTheRunBeforeACancelledOne() {
    serveRuns(formatAbandonedRun("cancelled"), RESULT);
    serveJson("/v1/runs/2027-01-12-1/agents.csv", "agent_id");

    int exitCode =
        Main.createCommandLine()
            .execute(
                "homes", "--credentials=" + directory, "--output=" + directory.resolve("output"));

    assertThat(exitCode).isZero();
    assertThat(directory.resolve("output")).hasContent("agent_id");
  }

  private static String formatAbandonedRun(String warningCode) {
    return """
        {"id": "2027-01-12-3", "state": "abandoned", "date": "2027-01-12", "warnings": [{"code": "%s"}]}
        """
        .formatted(warningCode);
  }

  private void serveRuns(String... newestFirst) {
    serveJson("/v1/runs", "{\"runs\": " + Arrays.toString(newestFirst) + "}");
  }

  private void serveJson(String path, String json) {
    server.createContext(
        path,
        exchange -> {
          try (exchange) {
            exchange.sendResponseHeaders(200, 0);
            exchange.getResponseBody().write(json.getBytes(StandardCharsets.UTF_8));
          }
        });
  }

  private int executeExport(String options) {
    return Main.createCommandLine()
        .setErr(new PrintWriter(errors, true))
        .execute(
            Stream.concat(
                    Stream.of(
                        "export",
                        "--date=2027-01-12",
                        "--credentials=" + directory,
                        "--output=" + directory.resolve("output")),
                    Arrays.stream(options.split(" ")))
                .toArray(String[]::new));
  }
}
