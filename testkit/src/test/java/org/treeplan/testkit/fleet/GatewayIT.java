package org.treeplan.testkit.fleet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.treeplan.cli.Main;
import org.treeplan.cli.local.ClusterManifest;
import org.treeplan.cli.local.ClusterManifest.ProcessEntry;
import org.treeplan.cli.local.ClusterSpec;
import org.treeplan.cli.local.ExitCleanup;
import org.treeplan.cli.local.LocalRun;
import org.treeplan.cli.local.PlanDirectory;
import org.treeplan.node.config.GatewayConfig;
import org.treeplan.node.enrollment.HostSpec;
import org.treeplan.node.tls.CertificateAuthority;
import org.treeplan.node.tls.Certificates;
import org.treeplan.node.tls.Credentials;
import org.treeplan.node.tls.Tls;
import org.treeplan.testkit.fault.Polling;
import org.treeplan.testkit.local.TestClusters;

@Timeout(300)
class GatewayIT {
  private static final int HOME_COUNT = 120;

  @TempDir Path directory;
  private LocalFleetCluster cluster;
  private ProcessEntry gateway;

  @Test
  void servesHomesUntilItIsKilledOrRemoved() throws Exception {
    PlanDirectory plans = TestClusters.writeHomes(directory, HOME_COUNT);
    ClusterSpec spec = TestClusters.createSpec(plans, 0, false, List.of());
    try (ExitCleanup cleanup = new ExitCleanup()) {
      cluster = LocalFleetCluster.start(directory, spec, 1, cleanup);
      gateway = cluster.getManifest().listProcesses(ClusterManifest.Role.GATEWAY).get(0);
      verifyIdentity();
      Polling.waitUntil("homes have learned of the gateway", () -> fetchMetric("hosts") > 0);
      Set<String> agentIds =
          plans.agents().stream().map(HostSpec.Agent::id).collect(Collectors.toSet());
      String gatewayHome = connectOneHome(agentIds);
      cluster.setStoppedHomes(Set.of(gatewayHome));
      Polling.waitUntil(
          "the gateway has its share of the homes", () -> fetchMetric("hosts") > HOME_COUNT / 8);
      LocalRun run = TestRuns.openRun(cluster, spec);
      Polling.waitUntil("the run has a root", () -> run.fetchStatus().tree().rootAgentId() != null);
      cluster.killProcess(gateway);
      cluster.setStoppedHomes(Set.of());
      TestRuns.assertAllHomesCounted(run, plans);

      cluster.restartProcess(gateway);
      runAsOperator(0, "enroll", "revoke", connectOneHome(agentIds));
      waitForHostCount(0);
      Polling.waitUntil(
          "the revoked home is refused again", () -> fetchMetric("refused_connections_total") >= 2);
      assertThat(fetchMetric("hosts")).isZero();

      runAsOperator(0, "enroll", "gateway", "remove", gateway.name());
      assertThat(runAsOperator(0, "enroll", "gateway", "list")).isEmpty();
      Polling.waitUntil(
          "the replicas disconnect the gateway", () -> fetchMetric("connections") == 0);
    }
  }

  private void verifyIdentity() throws IOException {
    Path configDirectory = directory.resolve(gateway.name());
    assertThat(configDirectory.resolve(CertificateAuthority.KEY_FILE)).doesNotExist();
    Credentials credentials = Credentials.read(configDirectory);
    assertThatThrownBy(
            () ->
                Tls.createTrustManager(credentials.authority(), Certificates.REPLICAS)
                    .checkClientTrusted(new X509Certificate[] {credentials.certificate()}, "EC"))
        .hasMessageContaining("peer -1001 is not accepted");
    assertThat(runAsOperator(0, "enroll", "gateway", "list")).contains(gateway.name());
    assertThat(
            runAsOperator(
                2,
                "enroll",
                "gateway",
                "add",
                gateway.name(),
                "--address=" + GatewayConfig.read(configDirectory).transportAddress(),
                "--output=" + directory.resolve("duplicate")))
        .contains("already exists");
  }

  /** Restarts the homes one by one, and returns the first that connects to the gateway. */
  private String connectOneHome(Set<String> agentIds) throws IOException, InterruptedException {
    Set<String> stoppedIds = new HashSet<>(agentIds);
    cluster.setStoppedHomes(stoppedIds);
    waitForHostCount(0);
    for (String id : agentIds) {
      stoppedIds.remove(id);
      cluster.setStoppedHomes(stoppedIds);
      if (fetchMetric("hosts") == 1) {
        return id;
      }
    }
    throw new AssertionError("no home connects to the gateway");
  }

  private void waitForHostCount(int expected) throws InterruptedException {
    Polling.waitUntil(
        "the gateway has " + expected + " hosts", () -> fetchMetric("hosts") == expected);
  }

  private long fetchMetric(String name) throws IOException, InterruptedException {
    String prefix = "treeplan_transport_" + name + " ";
    return new String(
            cluster.getClient(gateway).sendRequest("GET", "/metrics", null), StandardCharsets.UTF_8)
        .lines()
        .filter(line -> line.startsWith(prefix))
        .mapToLong(line -> (long) Double.parseDouble(line.substring(prefix.length())))
        .findAny()
        .orElseThrow();
  }

  private String runAsOperator(int expectedStatus, String... arguments) {
    StringWriter output = new StringWriter();
    PrintWriter writer = new PrintWriter(output);
    int status =
        Main.createCommandLine()
            .setOut(writer)
            .setErr(writer)
            .execute(
                Stream.concat(
                        Stream.of(arguments),
                        Stream.of("--credentials=" + directory.resolve("deployment/operator")))
                    .toArray(String[]::new));
    assertThat(status).as(output::toString).isEqualTo(expectedStatus);
    return output.toString();
  }
}
