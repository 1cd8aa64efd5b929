package org.treeplan.node.config;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.treeplan.core.validation.Arguments;

/**
 * The file {@code host.json}, which lies beside the host's TLS credentials in its configuration
 * directory.
 *
 * @param transportAddress the address by which {@code init} named a stand-in host; nothing listens
 *     there
 * @param apiAddress the exact interface and port of the HTTP API
 * @param apiToken grants access to all agents of this host
 */
public record HostConfig(
    int version,
    int number,
    String name,
    ClusterConfig cluster,
    @Nullable Endpoint transportAddress,
    Endpoint apiAddress,
    String apiToken,
    List<AgentConfig> agents) {
  public static final String FILE_NAME = "host.json";

  /** The port in a host's address. The HTTP API uses the next one. */
  public static final int DEFAULT_PORT = 7410;

  public HostConfig {
    Arguments.requirePresent("cluster", cluster);
    Arguments.requirePresent("api_address", apiAddress);
    Arguments.requirePresent("api_token", apiToken);
    Arguments.requirePresent("agents", agents);
  }

  public static HostConfig read(Path configDirectory) throws IOException {
    return ConfigFiles.readFile(configDirectory.resolve(FILE_NAME), HostConfig.class);
  }

  public void write(Path configDirectory) throws IOException {
    ConfigFiles.writeFile(configDirectory.resolve(FILE_NAME), this);
  }

  public HostConfig withAgents(List<AgentConfig> others) {
    return new HostConfig(
        version, number, name, cluster, transportAddress, apiAddress, apiToken, others);
  }

  /** Returns the token with the least access that covers all agents. */
  public String choosePageToken() {
    return agents.size() == 1 ? agents.get(0).apiToken() : apiToken;
  }

  /** Omits the token. */
  @Override
  public String toString() {
    return "HostConfig[" + name + "]";
  }
}
