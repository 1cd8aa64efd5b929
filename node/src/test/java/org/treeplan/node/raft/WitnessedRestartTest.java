package org.treeplan.node.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.node.raft.TestCluster.waitUntil;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.treeplan.node.storage.DurableFiles;
import org.treeplan.node.tls.Credentials;

/** Restarts replica 1 while replica 0 runs and replica 2 is absent. */
@Timeout(120)
class WitnessedRestartTest {
  /** Longer than a recovery's first poll, so that a wrong decision to start would show. */
  private static final long OBSERVATION_MILLIS = 3000;

  @TempDir Path directory;
  private TestCluster cluster;

  @BeforeEach
  void startClusterWithoutOneReplica() throws Exception {
    cluster = TestCluster.startWithCommands(directory);
    cluster.stopReplica(2);
    cluster.commitCommands(0);
  }

  @AfterEach
  void stopCluster() throws IOException {
    cluster.close();
  }

  @ClusterTest
  void remainingReplicasRestartInTurn() throws Exception {
    for (int index : new int[] {1, 0, 1}) {
      cluster.stopReplica(index);
      cluster.startReplica(index);
      cluster.commitCommands(index);
      cluster.assertConfirmedCommands();
    }
  }

  @ClusterTest
  void diskFromAnEarlierShutdownWaitsForAllReplicas() throws Exception {
    stopAndCopyDisk();
    cluster.startReplica(1);
    cluster.commitCommands(1);
    cluster.stopReplica(1);
    assertCopiedDiskBlocks();
  }

  /** The witness misses the second shutdown, and has answered the boot before it. */
  @ClusterTest
  void shutdownIsVoidAfterAWitnessedRecovery() throws Exception {
    stopAndCopyDisk();
    cluster.startReplica(1);
    cluster.commitCommands(1);
    cluster.isolateReplicas(0);
    cluster.stopReplica(1);
    cluster.isolateReplicas();
    assertCopiedDiskBlocks();
  }

  /** The witness learns of the boot only through the barrier in its log. */
  @ClusterTest
  void shutdownIsVoidAfterTheBarrierOfAWarmRecovery() throws Exception {
    cluster.startReplica(2);
    cluster.assertConfirmedCommands();
    cluster.isolateReplicas(2);
    cluster.commitCommands(1);
    stopAndCopyDisk();
    cluster.isolateReplicas();
    RaftConfig config = cluster.getConfig(1);
    try (var client =
        new ReplicaClient(config.addresses(), Credentials.read(config.credentialsDirectory()))) {
      waitUntil(() -> client.commitBarrier(client.pollReports().join().values(), 1).isPresent());
    }
    cluster.stopReplica(2);
    assertCopiedDiskBlocks();
  }

  @ClusterTest
  @ExpectedToFail(
      value = "a replica that crashes while another is down waits for that one",
      withExceptions = AssertionError.class)
  void crashedReplicaRecoversBesideADeadOne() throws Exception {
    cluster.stopReplica(1);
    try (var process = new ReplicaProcess(cluster.getConfig(1), "unlimited")) {
      process.retryRequest("read");
    }
    startAndObserveRecovery();
    assertThat(cluster.getLog(1).getHealth().role()).isNotEqualTo(ReplicaHealth.Role.RECOVERING);
  }

  private void stopAndCopyDisk() throws IOException {
    cluster.stopReplica(1);
    Path data = cluster.getConfig(1).dataDirectory();
    try (Stream<Path> files = Files.walk(data)) {
      for (Path file : files.toList()) {
        Files.copy(file, directory.resolve("copy").resolve(data.relativize(file)));
      }
    }
  }

  private void assertCopiedDiskBlocks() throws Exception {
    DurableFiles.deleteRecursively(cluster.getConfig(1).dataDirectory());
    Files.move(directory.resolve("copy"), cluster.getConfig(1).dataDirectory());
    startAndObserveRecovery();
    cluster.assertRecoveryBlocks(1, "replica 2 at");
    cluster.startReplica(2);
    cluster.assertConfirmedCommands();
  }

  private void startAndObserveRecovery() throws Exception {
    cluster.startReplica(1);
    waitUntil(() -> !cluster.getLog(1).getHealth().detail().equals("starting"));
    Thread.sleep(OBSERVATION_MILLIS);
  }
}
