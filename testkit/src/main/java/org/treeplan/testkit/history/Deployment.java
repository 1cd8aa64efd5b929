package org.treeplan.testkit.history;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The fields of {@code cluster.json} that a client needs. */
public record Deployment(String caCertificate, String operatorToken, List<Server> processes) {
  /**
   * A replica (role {@code ledger}) or a host. Only hosts have the nullable fields.
   *
   * @param agentTokens the tokens of some agents by agent id, to test that they read no other agent
   * @param fallbackWatts the hourly curve that an enrolled home has declared
   */
  public record Server(
      String name,
      String role,
      String url,
      @Nullable String token,
      @Nullable List<String> agentIds,
      @Nullable Map<String, String> agentTokens,
      @Nullable List<Long> fallbackWatts) {
    List<String> getAgentIds() {
      return Objects.requireNonNull(agentIds, () -> name + " has no agent_ids");
    }
  }

  public static Deployment read(Path manifestFile) throws IOException {
    return HistoryJson.MAPPER.readValue(manifestFile.toFile(), Deployment.class);
  }

  public Deployment withAgentTokens(Map<String, Map<String, String>> tokensByHost) {
    return new Deployment(
        caCertificate,
        operatorToken,
        processes.stream()
            .map(
                server ->
                    new Server(
                        server.name,
                        server.role,
                        server.url,
                        server.token,
                        server.agentIds,
                        tokensByHost.get(server.name),
                        server.fallbackWatts))
            .toList());
  }

  List<Server> listReplicas() {
    return processes.stream().filter(server -> server.role.equals("ledger")).toList();
  }

  List<Server> listHosts() {
    return processes.stream().filter(server -> server.role.equals("host")).toList();
  }
}
