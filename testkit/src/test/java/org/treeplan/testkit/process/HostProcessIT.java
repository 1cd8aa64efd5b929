package org.treeplan.testkit.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.treeplan.cli.client.ApiClient;
import org.treeplan.cli.client.RunClient;
import org.treeplan.cli.generate.PlanFileWriter;
import org.treeplan.cli.local.PortBlock;
import org.treeplan.node.config.AgentConfig;
import org.treeplan.node.config.ClusterConfig;
import org.treeplan.node.config.Endpoint;
import org.treeplan.node.config.HostConfig;
import org.treeplan.node.enrollment.HostSpec;
import org.treeplan.node.enrollment.Provisioner;
import org.treeplan.node.ledgerapi.OpenRunBody;
import org.treeplan.node.plans.PlanFiles;
import org.treeplan.node.process.HostProcess;
import org.treeplan.node.process.LedgerProcess;
import org.treeplan.node.process.NodeProcess;
import org.treeplan.node.process.ProcessSettings;
import org.treeplan.node.tls.Credentials;
import org.treeplan.node.tls.Pem;
import org.treeplan.node.tls.Tls;
import org.treeplan.protocol.run.TreeSettings;

/** Runs the services of one replica and of five hosts in this JVM, on loopback sockets. */
@Timeout(300)
class HostProcessIT {
  private final LocalDate date = LocalDate.now(ZoneOffset.UTC).plusDays(2);
  private static final int NAT_HOST = 4;
  private static final int AGENTS_PER_HOST = 300;
  private static final String AGENT_FAULTS = "/v1/faults/agents";

  private final List<HostSpec> hosts = new ArrayList<>();
  private final Deque<NodeProcess> processes = new ArrayDeque<>();
  private PortBlock ports;
  private Provisioner.Deployment deployment;

  @BeforeEach
  void provisionCluster(@TempDir Path directory) throws IOException {
    ports = PortBlock.reserveAnyBlock();
    for (int host = 0; host <= NAT_HOST; host++) {
      var agents =
          IntStream.range(host * AGENTS_PER_HOST, (host + 1) * AGENTS_PER_HOST)
              .mapToObj(id -> new HostSpec.Agent(Integer.toString(id), 50_000, 100_000))
              .toList();
      hosts.add(
          new HostSpec(
              "host-" + host,
              host == NAT_HOST ? null : ports.allocateAddress(),
              ports.allocateAddress(),
              TreeSettings.DEFAULT_MIN_MOVERS,
              agents));
    }
    var replica =
        new ClusterConfig.Replica(
            ports.allocateAddress(), ports.allocateAddress(), ports.allocateAddress());
    deployment =
        Provisioner.provisionCluster(
            directory, new ClusterConfig(List.of(replica), ZoneOffset.UTC, 900), hosts);
  }

  @AfterEach
  void stopProcesses() throws IOException {
    processes.forEach(NodeProcess::close);
    ports.close();
  }

  @Test
  void agentsBehindNatJoinOnceTheirInjectedOutageEnds() throws Exception {
    for (int host = 0; host <= NAT_HOST; host++) {
      startHost(host, true);
    }
    ApiClient natHost = createHostClient(NAT_HOST, deployment.hosts().get(NAT_HOST).apiToken());
    natHost.sendRequest(
        "PUT",
        AGENT_FAULTS,
        Map.of("offline", hosts.get(NAT_HOST).agents().stream().map(HostSpec.Agent::id).toList()));
    processes.push(LedgerProcess.start(createSettings(deployment.replicas().get(0), false)));
    while (!natHost.getJson("/health").path("status").asText().equals("ok")) {
      Thread.sleep(50);
    }

    RunClient runs = new RunClient(ApiClient.createForLedger(deployment.operatorDirectory()));
    OpenRunBody request = new OpenRunBody();
    request.date = date;
    request.startAt = OffsetDateTime.now(ZoneOffset.UTC).plusMinutes(2);
    request.cutoff = request.startAt.plusMinutes(2);
    request.finalize = OpenRunBody.Finalization.CONVERGED;
    request.maxIterations = 10;
    String id = runs.openRun(request);
    int reachableAgentCount = NAT_HOST * AGENTS_PER_HOST;
    while (runs.getRun(id).joinedCount() < reachableAgentCount - AGENTS_PER_HOST / 2) {
      Thread.sleep(50);
    }
    assertThat(runs.getRun(id).joinedCount()).isLessThanOrEqualTo(reachableAgentCount);

    natHost.sendRequest("PUT", AGENT_FAULTS, Map.of());
    while (!runs.getRun(id).isFinal()) {
      Thread.sleep(50);
    }
    assertThat(natHost.getJson("/v1/runs/" + id + "/selections").findValuesAsText("counted_as"))
        .hasSize(AGENTS_PER_HOST)
        .containsOnly("plan");
    assertInstructionOutlivesAllProcesses(natHost);
    assertWrongSecretIsRefusedWithoutTheLedger(natHost);
  }

  private void assertWrongSecretIsRefusedWithoutTheLedger(ApiClient natHost) throws Exception {
    processes.pop().close();
    Path configDirectory = deployment.hosts().get(NAT_HOST).directory().getConfigDirectory();
    HostConfig config = HostConfig.read(configDirectory);
    config.agents().get(0).secret()[0]++;
    config.write(configDirectory);

    startHost(NAT_HOST, false);

    String suffix = "/instruction/" + date;
    assertThatThrownBy(() -> natHost.getJson("/v1/agents/" + config.agents().get(0).id() + suffix))
        .hasMessageContaining("not the enrolled one");
    assertThat(
            natHost
                .getJson("/v1/agents/" + config.agents().get(1).id() + suffix)
                .get("source")
                .asText())
        .isEqualTo("selection");
  }

  private void assertInstructionOutlivesAllProcesses(ApiClient natHost) throws Exception {
    String prefix = "/v1/agents/" + NAT_HOST * AGENTS_PER_HOST;
    JsonNode selection = natHost.getJson(prefix + "/selection/" + date);
    while (!processes.isEmpty()) {
      processes.pop().close();
    }
    startHost(NAT_HOST, false);

    JsonNode instruction = natHost.getJson(prefix + "/instruction/" + date);
    assertThat(instruction.get("source").asText()).isEqualTo("selection");
    assertThat(instruction.get("round")).isEqualTo(selection.get("round"));
    assertThat(instruction.get("values")).isEqualTo(selection.get("values"));
  }

  @Test
  void aHostReservesDiskSpaceAtItsStart() throws Exception {
    startHost(0, false);

    Path dataDirectory = deployment.hosts().get(0).directory().getDataDirectory();
    assertThat(dataDirectory.resolve("rounds.reserve")).isNotEmptyFile();
    assertThat(dataDirectory.resolve("rounds-served.reserve")).isNotEmptyFile();
  }

  @Test
  void faultRoutesRequireTheSwitchAndTheHostToken() throws Exception {
    startHost(0, false);
    ApiClient owner = createHostClient(0, deployment.hosts().get(0).apiToken());
    assertThatThrownBy(() -> owner.sendRequest("PUT", AGENT_FAULTS, Map.of()))
        .hasMessageContaining("not found");

    startHost(1, true);
    HostConfig config = HostConfig.read(deployment.hosts().get(1).directory().getConfigDirectory());
    ApiClient agent = createHostClient(1, config.agents().get(0).apiToken());
    assertThatThrownBy(() -> agent.sendRequest("PUT", AGENT_FAULTS, Map.of()))
        .hasMessageContaining("bearer token");
  }

  @Test
  void aFailedStartNamesThePortAndReleasesTheDataDirectory() throws Exception {
    Endpoint address = hosts.get(0).apiAddress();
    try (var occupant = new ServerSocket()) {
      occupant.bind(address.toSocketAddress());
      assertThatThrownBy(() -> startHost(0, false))
          .hasMessageContaining(Integer.toString(address.port()));
    }
    startHost(0, false);
    assertThatThrownBy(() -> startHost(0, false))
        .hasMessageContaining("in use by another Treeplan process");
  }

  private void startHost(int host, boolean enablesFaultInjection) throws IOException {
    processes.push(
        HostProcess.start(
            createSettings(deployment.hosts().get(host).directory(), enablesFaultInjection),
            (agents, store) -> {
              Path directory = deployment.hosts().get(host).directory().root().resolve("plans");
              if (!Files.exists(directory)) {
                PlanFileWriter.writeHomes(
                    directory, 1, agents.stream().mapToInt(AgentConfig::number));
              }
              store.importPlans(
                  date.toString(),
                  agents.stream()
                      .collect(
                          Collectors.toMap(
                              AgentConfig::number,
                              agent ->
                                  PlanFiles.readPlans(
                                      PlanFiles.getFile(directory, agent.id()), 1000))));
            }));
  }

  private ApiClient createHostClient(int host, String token) throws IOException {
    return new ApiClient(
        Tls.createClientContext(
            Pem.readCertificate(deployment.operatorDirectory().resolve(Credentials.AUTHORITY_FILE)),
            peer -> peer == host),
        List.of(hosts.get(host).apiAddress()),
        token);
  }

  private static ProcessSettings createSettings(
      Provisioner.ProcessDirectory directory, boolean enablesFaultInjection) {
    return new ProcessSettings(
        directory.getConfigDirectory(),
        directory.getDataDirectory(),
        Optional.empty(),
        Optional.empty(),
        enablesFaultInjection);
  }
}
