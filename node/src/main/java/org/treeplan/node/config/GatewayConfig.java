package org.treeplan.node.config;

import java.io.IOException;
import java.nio.file.Path;
import org.treeplan.core.validation.Arguments;

/**
 * The file {@code gateway.json}, which lies beside a standalone gateway's TLS credentials.
 *
 * @param transportAddress where hosts connect
 * @param apiToken grants access to the fault injection routes, if they are enabled
 */
public record GatewayConfig(
    int version,
    int number,
    String name,
    ClusterConfig cluster,
    Endpoint transportAddress,
    Endpoint apiAddress,
    String apiToken) {
  public static final String FILE_NAME = "gateway.json";

  public GatewayConfig {
    Arguments.requirePresent("cluster", cluster);
    Arguments.requirePresent("transport_address", transportAddress);
    Arguments.requirePresent("api_address", apiAddress);
    Arguments.requirePresent("api_token", apiToken);
  }

  public static GatewayConfig read(Path configDirectory) throws IOException {
    return ConfigFiles.readFile(configDirectory.resolve(FILE_NAME), GatewayConfig.class);
  }

  public void write(Path configDirectory) throws IOException {
    ConfigFiles.writeFile(configDirectory.resolve(FILE_NAME), this);
  }

  /** Omits the token. */
  @Override
  public String toString() {
    return "GatewayConfig[" + name + "]";
  }
}
