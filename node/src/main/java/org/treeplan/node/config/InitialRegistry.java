package org.treeplan.node.config;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.treeplan.protocol.registry.AgentTable;
import org.treeplan.protocol.registry.ApiCredential;
import org.treeplan.protocol.registry.Registry;
import org.treeplan.protocol.registry.RegistryCommand;

/** The registry before the first log entry. The file is identical at every replica. */
public record InitialRegistry(
    int version,
    ApiCredential operator,
    List<Host> hosts,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<RegistryCommand.AddGateway> gateways) {
  private static final String FILE_NAME = "initial-registry.json";

  /** A host whose number is its index in {@code hosts}. */
  public record Host(
      String name, @Nullable Endpoint address, String keyFingerprint, AgentTable agents) {}

  public InitialRegistry {
    gateways = Objects.requireNonNullElse(gateways, List.of());
  }

  public InitialRegistry(int version, ApiCredential operator, List<Host> hosts) {
    this(version, operator, hosts, List.of());
  }

  public static InitialRegistry read(Path configDirectory) throws IOException {
    return ConfigFiles.readFile(configDirectory.resolve(FILE_NAME), InitialRegistry.class);
  }

  public void write(Path configDirectory) throws IOException {
    ConfigFiles.writeFile(configDirectory.resolve(FILE_NAME), this);
  }

  public Registry createRegistry() {
    Registry registry = new Registry();
    registry.apply(new RegistryCommand.AddCredential(operator), 0);
    for (Host host : hosts) {
      Optional<String> address = Optional.ofNullable(host.address()).map(Endpoint::toString);
      registry.apply(
          new RegistryCommand.AddHost(host.name(), address, host.keyFingerprint(), host.agents()),
          0);
    }
    gateways.forEach(gateway -> registry.apply(gateway, 0));
    return registry;
  }
}
