package org.treeplan.cli.command;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.treeplan.cli.local.ClusterSpec;
import org.treeplan.cli.local.PlanDirectory;
import org.treeplan.cli.local.ProcessLayout;
import org.treeplan.core.calendar.DeliveryDay;
import org.treeplan.core.validation.Arguments;
import org.treeplan.protocol.run.TreeSettings;
import org.treeplan.protocol.topology.Topology;
import picocli.CommandLine.Option;

/** The options that size a cluster on this machine. */
public final class LocalClusterOptions {
  private static final int MIN_HOST_COUNT = 3;
  private static final int MAX_HOST_COUNT = 200;
  private static final int MAX_REPLICA_COUNT = 9;
  private static final int MAX_GATEWAY_COUNT = 32;
  private static final int HOSTS_PER_GATEWAY = 2;

  /** A smaller run ends before another JVM repays its start. */
  private static final int MIN_AGENTS_WITH_GATEWAYS = 100_000;

  private static final int DEFAULT_AGENTS_PER_HOST = 2500;
  private static final int AGENTS_PER_SHARED_HOST = 1500;

  /** Leaves cores to the replicas, the gateways and the compilers. */
  private static final double SHARED_HOSTS_PER_CORE = 0.875;

  @Option(
      names = "--hosts",
      paramLabel = "N",
      description =
          "Hosts, at least 3; 4 or 5 agents get at least 4 (default: by agent and core count).")
  private @Nullable Integer hostCount;

  @Option(
      names = "--host-processes",
      paramLabel = "N",
      description =
          "Processes among which the hosts are divided, and likewise the gateways (default: one each in cluster, otherwise 1).")
  private @Nullable Integer hostProcessCount;

  @Option(
      names = "--local-gateways",
      paramLabel = "N",
      description =
          "Standalone gateways (default: none in cluster or below 100,000 agents, otherwise one per two hosts).")
  private @Nullable Integer gatewayCount;

  @Option(
      names = "--replicas",
      paramLabel = "N",
      description = "Ledger replica processes (default: ${DEFAULT-VALUE}).")
  private int replicaCount = 3;

  @Option(
      names = "--jvm-option",
      paramLabel = "OPTION",
      description = "Additional JVM option of every process, such as --jvm-option=-Xmx2g.")
  private List<String> jvmOptions = new ArrayList<>();

  public List<String> getJvmOptions() {
    return jvmOptions;
  }

  @SuppressWarnings("UnusedVariable") // There is no other mode to select.
  @Option(
      names = "--dial-out",
      description = "Hosts only dial out and accept no connections, as they always do.")
  private boolean dialsOut;

  /** Returns the specification, or throws if the roster is too small for {@code tree}. */
  public ClusterSpec createSpec(
      PlanDirectory plans, DeliveryDay day, TreeSettings tree, boolean enablesFaultInjection) {
    int agentCount = plans.agents().size();
    int hosts = Objects.requireNonNullElse(hostCount, computeDefaultHostCount(agentCount));
    Topology.computeCohortCount(agentCount, tree);
    Arguments.requireRange("--hosts", hosts, MIN_HOST_COUNT, Math.min(agentCount, MAX_HOST_COUNT));
    // The holder set of a host's only agent needs MIN_HOST_COUNT other hosts.
    if (hosts == MIN_HOST_COUNT && agentCount < 2 * hosts) {
      hosts++;
      Arguments.requireAtLeast("agent count", agentCount, hosts);
    }
    Arguments.requireRange("--replicas", replicaCount, 1, MAX_REPLICA_COUNT);
    return new ClusterSpec(
            plans, day, 1, hosts, replicaCount, tree.minMovers(), enablesFaultInjection, jvmOptions)
        .withLayout(createLayout(hosts, MAX_HOST_COUNT, 0, replicaCount));
  }

  /**
   * Returns {@code spec} with the defaults of a cluster in which no process is killed. Its hosts
   * share one JVM, which loads and compiles their code once. So do its replicas, and its gateways
   * (journal/0240-shared-processes.md).
   */
  public ClusterSpec shareProcesses(ClusterSpec spec) {
    int agentCount = spec.plans().agents().size();
    int hosts = spec.hostCount();
    if (hostCount == null && hostProcessCount == null) {
      int coreCount = Runtime.getRuntime().availableProcessors();
      hosts = Math.max(hosts, computeSharedHostCount(agentCount, coreCount));
    }
    int gateways =
        agentCount < MIN_AGENTS_WITH_GATEWAYS
            ? 0
            : Math.min(MAX_GATEWAY_COUNT, hosts / HOSTS_PER_GATEWAY);
    return spec.withProcessCounts(hosts, spec.replicaCount())
        .withLayout(createLayout(hosts, 1, gateways > spec.replicaCount() ? gateways : 0, 1));
  }

  /** In a shared JVM, a host costs little more than its thread (journal/2122-demo.md). */
  static int computeSharedHostCount(int agentCount, int coreCount) {
    return Math.min(
        MAX_HOST_COUNT,
        Math.min(agentCount / AGENTS_PER_SHARED_HOST, (int) (SHARED_HOSTS_PER_CORE * coreCount)));
  }

  private ProcessLayout createLayout(
      int hosts, int defaultProcessCount, int defaultGatewayCount, int replicaProcessCount) {
    int processes = Objects.requireNonNullElse(hostProcessCount, defaultProcessCount);
    int gateways = Objects.requireNonNullElse(gatewayCount, defaultGatewayCount);
    Arguments.requireRange("--host-processes", processes, 1, MAX_HOST_COUNT);
    Arguments.requireRange("--local-gateways", gateways, 0, MAX_GATEWAY_COUNT);
    return new ProcessLayout(
        Math.min(hosts, processes), gateways, Math.min(gateways, processes), replicaProcessCount);
  }

  /** One host more than the minimum lets a run continue while a host is down. */
  private static int computeDefaultHostCount(int agentCount) {
    return Math.max(
        MIN_HOST_COUNT + 1,
        Math.min(
            agentCount / DEFAULT_AGENTS_PER_HOST, Runtime.getRuntime().availableProcessors() / 2));
  }
}
