package org.treeplan.testkit.fleet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.ConnectException;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.treeplan.cli.Main;
import org.treeplan.cli.local.ClusterManifest;
import org.treeplan.cli.local.ClusterManifest.ProcessEntry;
import org.treeplan.cli.local.ClusterSpec;
import org.treeplan.cli.local.PlanDirectory;
import org.treeplan.cli.local.PortBlock;
import org.treeplan.testkit.local.TestClusters;
import picocli.CommandLine;

/** Each machine is a loopback address. */
@EnabledOnOs(OS.LINUX)
@Timeout(600)
class FleetMachinesIT {
  private static final int HOME_COUNT = 120;
  private static final int MACHINE_COUNT = 7;
  private static final int DRIVER_INDEX = 4;
  private static final String PREFIX = "127.0.0.1";

  @TempDir Path directory;

  @Test
  void countsEveryHomeAfterAGatewayOnAnotherMachineCrashes() throws Exception {
    PlanDirectory plans = TestClusters.writeHomes(directory, HOME_COUNT);
    ClusterSpec spec = TestClusters.createSpec(plans, 0, false, List.of());
    ExecutorService machines = Executors.newCachedThreadPool();
    try (PortBlock ports = PortBlock.reserveAnyBlock()) {
      int port = ports.allocateAddress().port();
      String replicas =
          IntStream.range(0, 3)
              .mapToObj(index -> PREFIX + index + ":" + port)
              .collect(Collectors.joining(","));
      assertThat(
              Main.createCommandLine()
                  .execute(
                      "init",
                      "--output=" + directory.resolve("cluster"),
                      "--time-zone=UTC",
                      "--replicas=" + replicas))
          .isZero();
      List<Future<?>> exits =
          IntStream.range(0, MACHINE_COUNT)
              .filter(index -> index != DRIVER_INDEX)
              .<Future<?>>mapToObj(
                  index ->
                      machines.submit(
                          () -> {
                            parseOptions(index)
                                .runProcesses(
                                    Files.createDirectory(directory.resolve("machine-" + index)),
                                    1,
                                    List.of("-Xmx256m", "-XX:TieredStopAtLevel=1"),
                                    new FleetOptions());
                            return index;
                          }))
              .toList();
      MachineOptions driver = parseOptions(DRIVER_INDEX);
      assertThat(driver.isDriver(1)).isTrue();
      FleetCluster cluster = driver.connectCluster(spec, 1);

      ProcessEntry gateway =
          cluster.getManifest().listProcesses(ClusterManifest.Role.GATEWAY).get(0);
      cluster.killProcess(gateway);

      assertThatThrownBy(() -> new Socket(PREFIX + 3, URI.create(gateway.url()).getPort()).close())
          .isInstanceOf(ConnectException.class);
      TestRuns.assertAllHomesCounted(TestRuns.openRun(cluster, spec), plans);
      cluster.restartProcess(gateway);
      try (var history = new FleetHistory(cluster, plans.origin(), directory)) {
        assertThat(history.checkHistory(1).getViolatedProperties()).isEmpty();
      }
      assertThat(exits).noneMatch(Future::isDone);
      assertThat(cluster.fetchUsage(Instant.EPOCH, Instant.now()))
          .hasSameSizeAs(cluster.getManifest().processes())
          .allMatch(usage -> usage.userSeconds() > 0 && usage.residentBytes() > 0);
    } finally {
      machines.shutdownNow();
      assertThat(machines.awaitTermination(1, TimeUnit.MINUTES)).isTrue();
    }
  }

  private MachineOptions parseOptions(int machineIndex) {
    return CommandLine.populateCommand(
        new MachineOptions(),
        "--deployment=" + directory.resolve("cluster"),
        "--machine-prefix=" + PREFIX,
        "--machine-count=" + MACHINE_COUNT,
        "--machine-index=" + machineIndex);
  }
}
