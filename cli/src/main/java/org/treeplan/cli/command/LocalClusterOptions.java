package org.treeplan.cli.command;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.treeplan.cli.local.ClusterSpec;
import org.treeplan.cli.local.PlanDirectory;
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
  private static final int DEFAULT_AGENTS_PER_HOST = 2500;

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
          "Processes among which the hosts are divided (default: 1 in solve, demo and epos, otherwise one per host).")
  private @Nullable Integer hostProcessCount;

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
    // The team of a host's only agent needs MIN_HOST_COUNT other hosts.
    if (hosts == MIN_HOST_COUNT && agentCount < 2 * hosts) {
      hosts++;
      Arguments.requireAtLeast("agent count", agentCount, hosts);
    }
    Arguments.requireRange("--replicas", replicaCount, 1, MAX_REPLICA_COUNT);
    return new ClusterSpec(
            plans, day, 1, hosts, replicaCount, tree.minMovers(), enablesFaultInjection, jvmOptions)
        .withHostProcessCount(Objects.requireNonNullElse(hostProcessCount, hosts));
  }

  /**
   * Like {@link #createSpec}, for a cluster that ends when any process exits. By default its hosts
   * share one JVM, which loads and compiles their code once (journal/0240-shared-host-process.md).
   */
  ClusterSpec createTemporarySpec(PlanDirectory plans, TreeSettings tree) {
    return createSpec(plans, ClusterSpec.createNominalDay(), tree, false)
        .withHostProcessCount(Objects.requireNonNullElse(hostProcessCount, 1));
  }

  /** One host more than the minimum lets a run continue while a host is down. */
  private static int computeDefaultHostCount(int agentCount) {
    return Math.max(
        MIN_HOST_COUNT + 1,
        Math.min(
            agentCount / DEFAULT_AGENTS_PER_HOST, Runtime.getRuntime().availableProcessors() / 2));
  }
}
