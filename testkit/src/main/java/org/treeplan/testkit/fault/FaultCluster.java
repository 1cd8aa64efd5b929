package org.treeplan.testkit.fault;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.treeplan.cli.local.ClusterManifest.ProcessEntry;
import org.treeplan.cli.local.ClusterManifest.Role;
import org.treeplan.cli.local.ClusterSpec;
import org.treeplan.cli.local.ExitCleanup;
import org.treeplan.cli.local.LocalCluster;
import org.treeplan.node.config.AgentConfig;
import org.treeplan.node.config.HostConfig;
import org.treeplan.node.enrollment.HostSpec;
import org.treeplan.node.fault.AgentFaultInjector;

/** A local cluster with its fault injectors. */
record FaultCluster(LocalCluster local, ProcessFaults processes, NetworkFaults network) {
  private static final int AGENT_TOKENS_PER_HOST = 2;

  static FaultCluster start(Path directory, ClusterSpec spec, ExitCleanup cleanup)
      throws IOException, InterruptedException {
    LocalCluster local = LocalCluster.start(directory, spec, cleanup);
    ProcessFaults processes = cleanup.addResource(new ProcessFaults(local));
    return new FaultCluster(
        local, processes, cleanup.addResource(new NetworkFaults(local, processes)));
  }

  static Path getConfigDirectory(ProcessEntry process) {
    return Path.of(process.command().get(process.command().indexOf("--config") + 1));
  }

  List<String> listAgentIds() {
    return local.getSpec().plans().agents().stream().map(HostSpec.Agent::id).toList();
  }

  List<ProcessEntry> listProcesses() {
    return local.getManifest().processes();
  }

  List<ProcessEntry> listProcesses(Role role) {
    return local.getManifest().listProcesses(role);
  }

  /** Returns the tokens of a few agents, by host name and agent id. */
  Map<String, Map<String, String>> readAgentTokens() throws IOException {
    Map<String, Map<String, String>> tokens = new HashMap<>();
    for (ProcessEntry host : listProcesses(Role.HOST)) {
      tokens.put(
          host.name(),
          HostConfig.read(getConfigDirectory(host)).agents().stream()
              .limit(AGENT_TOKENS_PER_HOST)
              .collect(Collectors.toMap(AgentConfig::id, AgentConfig::apiToken)));
    }
    return tokens;
  }

  /** Replaces all agent faults. */
  void setOfflineAgents(Set<String> agentIds) {
    local.callHosts(
        (host, client) ->
            client.sendRequest(
                "PUT",
                "/v1/faults/agents",
                new AgentFaultInjector.Request(
                    Objects.requireNonNull(host.agentIds()).stream()
                        .filter(agentIds::contains)
                        .toList(),
                    null,
                    null,
                    null)));
  }
}
