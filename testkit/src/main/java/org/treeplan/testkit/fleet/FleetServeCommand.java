package org.treeplan.testkit.fleet;

import com.sun.management.UnixOperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.treeplan.cli.client.ClientOptions;
import org.treeplan.cli.command.PlanFileImporter;
import org.treeplan.cli.command.PlanFileOptions;
import org.treeplan.cli.local.HostShare;
import org.treeplan.core.validation.Arguments;
import org.treeplan.node.config.ClientConfig;
import org.treeplan.node.config.Endpoint;
import org.treeplan.node.http.HttpServer;
import org.treeplan.node.http.Json;
import org.treeplan.node.plans.PlanFiles;
import org.treeplan.node.tls.Certificates;
import org.treeplan.node.tls.Tls;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "serve",
    description = "Enroll one home per plan file and run them all in this process.")
public final class FleetServeCommand implements Callable<Integer> {
  /** A home holds its connection and the lock of its data directory. */
  private static final int DESCRIPTORS_PER_HOME = 2;

  private static final int RESERVED_DESCRIPTOR_COUNT = 512;

  @Mixin private final ClientOptions operator = new ClientOptions();
  @Mixin private final PlanFileOptions planFiles = new PlanFileOptions();

  @Option(
      names = "--date",
      paramLabel = "YYYY-MM-DD",
      description = "Delivery date of --plans; repeatable.")
  private List<LocalDate> dates = new ArrayList<>();

  @Option(
      names = "--data-dir",
      required = true,
      paramLabel = "DIR",
      description = "Holds one subdirectory per home. Homes that have one are not enrolled again.")
  private Path directory = Path.of("");

  @Option(
      names = "--http-listen",
      required = true,
      paramLabel = "HOST:PORT",
      description = "Address of the control API, which takes the operator's token.")
  private String apiAddress = "";

  @Option(
      names = "--shard-count",
      paramLabel = "N",
      description = "Number of fleet processes that share --plans (default: ${DEFAULT-VALUE}).")
  private int shardCount = 1;

  @Option(
      names = "--shard-index",
      paramLabel = "N",
      description = "Index of this process among them, from 0.")
  private int shardIndex;

  @Option(
      names = "--declared-energy",
      paramLabel = "FILE",
      description = "A JSON object of daily watt-hours by agent id (default: those of the plans).")
  private @Nullable Path energyFile;

  /** Returns how many homes fit the file descriptor limit of one process. */
  static int computeMaxHomeCount() {
    long descriptorLimit =
        ((UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean())
            .getMaxFileDescriptorCount();
    return (int)
        Math.min(
            Integer.MAX_VALUE,
            (descriptorLimit - RESERVED_DESCRIPTOR_COUNT) / DESCRIPTORS_PER_HOME);
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    List<String> allIds = List.copyOf(PlanFiles.listFiles(planFiles.getDirectory()).keySet());
    Arguments.requireRange(
        "--shard-count",
        shardCount,
        1 + (allIds.size() - 1) / computeMaxHomeCount(),
        allIds.size());
    Arguments.requireRange("--shard-index", shardIndex, 0, shardCount - 1);
    HostShare share = HostShare.of(allIds.size(), shardCount, shardIndex);
    List<String> agentIds = allIds.subList(share.start(), share.end());
    new FleetEnrollment(
            operator.createClient(),
            planFiles,
            directory,
            energyFile == null
                ? Json.MAPPER.createObjectNode()
                : Json.MAPPER.readTree(energyFile.toFile()))
        .enrollHomes(agentIds);
    System.out.println(Instant.now() + " Enrolled " + agentIds.size() + " homes");

    Fleet fleet =
        new Fleet(
            directory,
            agentIds,
            new PlanFileImporter(planFiles, dates),
            Runtime.getRuntime().availableProcessors());
    fleet.setStoppedHomes(Set.of());
    // Clients trust only the cluster's CA, so the control API presents the certificate of a home.
    HttpServer.start(
        Endpoint.parse(apiAddress).toSocketAddress(),
        Tls.createContext(fleet.listRunningHomes().get(0).getCredentials(), Certificates.ANY_PEER),
        new FleetApi(fleet, ClientConfig.read(operator.getDirectory()).token()));
    System.out.println(Instant.now() + " Started " + agentIds.size() + " homes");
    Thread.currentThread().join();
    return 0;
  }
}
