package org.treeplan.cli.enroll;

import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.treeplan.cli.local.HostShare;
import org.treeplan.core.validation.Arguments;
import org.treeplan.node.config.AgentConfig;
import org.treeplan.node.config.ClusterConfig;
import org.treeplan.node.config.Endpoint;
import org.treeplan.node.config.HostConfig;
import org.treeplan.node.enrollment.EnrollmentBodies.Invitee;
import org.treeplan.node.enrollment.HostSpec;
import org.treeplan.node.enrollment.Provisioner;
import org.treeplan.protocol.run.TreeSettings;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Writes the directories of a new cluster. */
@Command(
    name = "init",
    description = "Write the CA, credentials and configuration of a new cluster.")
public final class InitCommand implements Callable<Integer> {

  @Spec private CommandSpec spec = CommandSpec.create();

  @Option(
      names = "--output",
      required = true,
      paramLabel = "DIR",
      description = "Where to create one directory per process, and the operator's.")
  private Path outputDirectory = Path.of("");

  @Option(
      names = "--replicas",
      required = true,
      split = ",",
      paramLabel = "HOST[:PORT]",
      description =
          "The ledger replicas. Each uses 3 ports from PORT (default: "
              + ClusterConfig.Replica.DEFAULT_PORT
              + ").")
  private List<String> replicaAddresses = new ArrayList<>();

  @Option(
      names = "--time-zone",
      required = true,
      paramLabel = "ZONE",
      description = "The IANA time zone of delivery days, such as Europe/Amsterdam.")
  private ZoneId timeZone = ZoneId.of("UTC");

  @Option(
      names = "--slot-minutes",
      paramLabel = "N",
      description = "The slot length, a divisor of 60 (default: ${DEFAULT-VALUE}).")
  private int slotMinutes = 15;

  @Option(
      names = "--hosts",
      paramLabel = "FILE",
      description =
          "Stand-in hosts, one HOST[:PORT] per line. Each uses 2 ports from PORT (default: "
              + HostConfig.DEFAULT_PORT
              + ").")
  private @Nullable Path hostsFile;

  @Option(
      names = "--agents",
      paramLabel = "N",
      description =
          "Instead of --csv: divide the agents 0 to N-1 among the stand-in hosts, in order.")
  private @Nullable Integer agentCount;

  @Option(
      names = "--daily-kwh",
      paramLabel = "KWH",
      description =
          "The billed energy per day of each of those agents (default: ${DEFAULT-VALUE}).")
  private BigDecimal dailyKwh = BigDecimal.valueOf(20);

  @Mixin private final AgentCsvOptions csvOptions = new AgentCsvOptions();

  @Option(
      names = "--host-api-interface",
      paramLabel = "IP",
      description = "Where the stand-in hosts' HTTP API listens (default: ${DEFAULT-VALUE}).")
  private String hostApiInterface = "127.0.0.1";

  @Option(
      names = "--power-limit-watts",
      paramLabel = "W",
      description = "The largest power in a stand-in agent's plans (default: ${DEFAULT-VALUE}).")
  private int powerLimitWatts = AgentConfig.DEFAULT_POWER_LIMIT_WATTS;

  @Option(
      names = "--min-movers",
      paramLabel = "N",
      description = "The stand-in agents' privacy floor (default: ${DEFAULT-VALUE}).")
  private int minMoversFloor = TreeSettings.DEFAULT_MIN_MOVERS;

  private final Set<Endpoint> usedEndpoints = new HashSet<>();

  @Override
  public Integer call() throws IOException {
    // A 25-hour day of 1-minute slots would exceed the slot limit of a plan.
    if (slotMinutes < 2 || 60 % slotMinutes != 0) {
      throw new IllegalArgumentException(
          "--slot-minutes is " + slotMinutes + ", expected a divisor of 60 above 1");
    }
    Arguments.requirePositive("--power-limit-watts", powerLimitWatts);
    Arguments.requireAtLeast("--min-movers", minMoversFloor, TreeSettings.MIN_ENROLLED_FLOOR);
    List<ClusterConfig.Replica> replicas = new ArrayList<>();
    for (String address : replicaAddresses) {
      reservePorts(address, ClusterConfig.Replica.DEFAULT_PORT, 3);
      replicas.add(ClusterConfig.Replica.parse(address));
    }
    List<HostSpec> hosts = createHosts();
    Provisioner.Deployment deployment =
        Provisioner.provisionCluster(
            outputDirectory, new ClusterConfig(replicas, timeZone, slotMinutes * 60), hosts);
    spec.commandLine()
        .getOut()
        .printf(
            "Wrote %d replicas and %d stand-in hosts to %s.%nCopy each directory to its machine and start them in any order:%n"
                + "  treeplan ledger --config ledger-0/config%n%sThe operator's credentials are in %s.%n",
            replicas.size(),
            hosts.size(),
            outputDirectory,
            hosts.isEmpty() ? "" : "  treeplan host --config host-0/config\n",
            deployment.operatorDirectory());
    return 0;
  }

  private List<HostSpec> createHosts() throws IOException {
    if (hostsFile == null && agentCount == null && !csvOptions.hasFile()) {
      return List.of();
    }
    if (hostsFile != null && agentCount == null && csvOptions.hasFile()) {
      return assignAgents(readHostEndpoints(hostsFile), csvOptions.readAgents());
    }
    if (hostsFile != null && agentCount != null && !csvOptions.hasFile()) {
      long wattHours = AgentCsv.toDailyWattHours(dailyKwh, 1);
      return assignAgents(
          readHostEndpoints(hostsFile),
          IntStream.range(0, agentCount)
              .mapToObj(index -> new Invitee(Integer.toString(index), wattHours))
              .toList());
    }
    throw new IllegalArgumentException("stand-in hosts need --hosts with either --agents or --csv");
  }

  private List<HostSpec> assignAgents(List<List<Endpoint>> endpoints, List<Invitee> agents) {
    int hostCount = endpoints.size();
    if (hostCount == 0 || agents.size() < hostCount) {
      throw new IllegalArgumentException(
          "found "
              + hostCount
              + " hosts and "
              + agents.size()
              + " agents, expected at least 1 host and 1 agent per host");
    }
    List<HostSpec> hosts = new ArrayList<>();
    for (int host = 0; host < hostCount; host++) {
      HostShare share = HostShare.of(agents.size(), hostCount, host);
      List<HostSpec.Agent> hostAgents =
          agents.subList(share.start(), share.end()).stream()
              .map(
                  agent ->
                      new HostSpec.Agent(agent.agentId(), agent.dailyWattHours(), powerLimitWatts))
              .toList();
      Endpoint apiAddress = new Endpoint(hostApiInterface, endpoints.get(host).get(1).port());
      apiAddress.requireUrlHost();
      hosts.add(
          new HostSpec(
              "host-" + host, endpoints.get(host).get(0), apiAddress, minMoversFloor, hostAgents));
    }
    return hosts;
  }

  private List<List<Endpoint>> readHostEndpoints(Path file) throws IOException {
    List<List<Endpoint>> endpoints = new ArrayList<>();
    List<String> lines = AgentCsv.readText(file).lines().toList();
    for (int index = 0; index < lines.size(); index++) {
      String address = lines.get(index).replaceFirst("#.*", "");
      try {
        if (!address.isBlank()) {
          endpoints.add(reservePorts(address, HostConfig.DEFAULT_PORT, 2));
        }
      } catch (IllegalArgumentException e) {
        throw new IllegalArgumentException(
            file + ", line " + (index + 1) + ": " + e.getMessage(), e);
      }
    }
    return endpoints;
  }

  /** Returns {@code portCount} consecutive endpoints that no other process uses. */
  private List<Endpoint> reservePorts(String text, int defaultPort, int portCount) {
    List<Endpoint> endpoints = Endpoint.parseRange(text, defaultPort, portCount);
    for (Endpoint endpoint : endpoints) {
      if (!usedEndpoints.add(endpoint)) {
        throw new IllegalArgumentException(
            endpoint + " is used twice; a replica uses 3 consecutive ports and a host uses 2");
      }
    }
    return endpoints;
  }
}
