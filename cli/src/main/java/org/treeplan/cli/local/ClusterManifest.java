package org.treeplan.cli.local;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.treeplan.node.config.Endpoint;

/** The file {@code cluster.json}. Replicas and hosts are each in the order of their indexes. */
public record ClusterManifest(
    int version, String caCertificate, String operatorToken, List<ProcessEntry> processes) {
  public static final String FILE_NAME = "cluster.json";

  public enum Role {
    @JsonProperty("ledger")
    LEDGER,
    @JsonProperty("gateway")
    GATEWAY,
    @JsonProperty("host")
    HOST
  }

  /**
   * One process. Only hosts have {@code token} and {@code agentIds}.
   *
   * @param command restarts the process from any working directory
   */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  public record ProcessEntry(
      String name,
      Role role,
      long pid,
      List<String> command,
      String dataDirectory,
      String logFile,
      String url,
      @Nullable String token,
      @Nullable List<String> agentIds) {
    /** Describes a process that has no pid, command or paths on this machine. */
    public static ProcessEntry createRemote(
        String name,
        Role role,
        Endpoint address,
        @Nullable String token,
        @Nullable List<String> agentIds) {
      return new ProcessEntry(
          name, role, -1, List.of(), "", "", address.toHttpsUrl(), token, agentIds);
    }
  }

  public ProcessEntry findHost(String agentId) {
    return processes.stream()
        .filter(process -> process.agentIds() != null && process.agentIds().contains(agentId))
        .findFirst()
        .orElseThrow();
  }

  public List<ProcessEntry> listProcesses(Role role) {
    return processes.stream().filter(process -> process.role() == role).toList();
  }
}
