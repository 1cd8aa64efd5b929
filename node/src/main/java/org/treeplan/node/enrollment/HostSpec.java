package org.treeplan.node.enrollment;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.treeplan.node.config.AgentConfig;
import org.treeplan.node.config.ClusterConfig;
import org.treeplan.node.config.ConfigFiles;
import org.treeplan.node.config.Endpoint;
import org.treeplan.node.config.HostConfig;
import org.treeplan.node.config.Secrets;

/**
 * A host to be enrolled.
 *
 * @param transportAddress names the machine, for the certificate of its HTTP API
 * @param minMoversFloor the privacy floor of each of its agents
 */
public record HostSpec(
    String name,
    @Nullable Endpoint transportAddress,
    Endpoint apiAddress,
    int minMoversFloor,
    List<Agent> agents) {
  /** An agent to be enrolled. */
  public record Agent(String id, long dailyWattHours, int powerLimitWatts) {}

  /** Returns the configuration, with new API tokens, once the ledger has assigned the numbers. */
  HostConfig createConfig(ClusterConfig cluster, int host, int firstAgent, List<byte[]> secrets) {
    List<AgentConfig> configs = new ArrayList<>();
    for (int index = 0; index < agents.size(); index++) {
      Agent agent = agents.get(index);
      configs.add(
          new AgentConfig(
              agent.id(),
              firstAgent + index,
              secrets.get(index),
              Secrets.generateToken(),
              agent.powerLimitWatts(),
              minMoversFloor,
              true));
    }
    return new HostConfig(
        ConfigFiles.VERSION,
        host,
        name,
        cluster,
        transportAddress,
        apiAddress,
        Secrets.generateToken(),
        configs);
  }
}
