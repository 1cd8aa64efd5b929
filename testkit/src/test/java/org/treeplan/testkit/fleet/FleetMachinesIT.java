package org.treeplan.testkit.fleet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.ConnectException;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Set;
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
import org.treeplan.cli.local.LocalRun;
import org.treeplan.cli.local.PlanDirectory;
import org.treeplan.cli.local.PortBlock;
import org.treeplan.node.hostapi.HostSelections.AgentEntry;
import org.treeplan.node.ledgerapi.OpenRunBody;
import org.treeplan.node.ledgerapi.RoundView;
import org.treeplan.testkit.history.Verdict.Property;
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
      assertLaterDriverKnowsOfflineHomes(cluster, spec);
      assertThat(exits).noneMatch(Future::isDone);
      assertThat(cluster.fetchUsage(Instant.EPOCH, Instant.now()))
          .hasSameSizeAs(cluster.getManifest().processes())
          .allMatch(usage -> usage.userSeconds() > 0 && usage.residentBytes() > 0);
    } finally {
      machines.shutdownNow();
      assertThat(machines.awaitTermination(1, TimeUnit.MINUTES)).isTrue();
    }
  }

  /** The second {@link FleetHistory} of a directory stands for a restarted driver. */
  private void assertLaterDriverKnowsOfflineHomes(FleetCluster cluster, ClusterSpec spec)
      throws Exception {
    OpenRunBody body = new OpenRunBody();
    body.date = spec.day().date().plusDays(1);
    body.slotCount = spec.plans().slotCount();
    body.finalize = OpenRunBody.Finalization.CONVERGED;
    body.maxIterations = 1;
    cluster.importPlans(spec.plans().origin(), List.of(body.date));
    String offlineId = spec.plans().agents().get(0).id();
    cluster.setStoppedHomes(Set.of(offlineId));
    LocalRun run = new LocalRun(cluster, body, Duration.ofSeconds(1), Duration.ofMinutes(4));
    while (!run.fetchStatus().isFinal()) {
      Thread.sleep(200);
    }
    cluster.setStoppedHomes(Set.of());
    List<RoundView> rounds = run.fetchRounds();
    // On a busy machine, other homes may have missed the start too.
    Set<String> absentIds =
        run.fetchVerifiedSelections(rounds.get(rounds.size() - 1)).stream()
            .filter(home -> home.planIndex() == null)
            .map(AgentEntry::agentId)
            .collect(Collectors.toSet());
    assertThat(absentIds).contains(offlineId);

    try (var history = new FleetHistory(cluster, spec.plans().origin(), directory)) {
      assertThat(history.checkHistory(2).getViolatedProperties())
          .containsExactly(Property.PARTICIPATION);
    }
    FleetHistory.storeOfflineHomes(directory, run.fetchStatus().id(), absentIds);
    try (var history = new FleetHistory(cluster, spec.plans().origin(), directory)) {
      assertThat(history.checkHistory(2).getViolatedProperties()).isEmpty();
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
