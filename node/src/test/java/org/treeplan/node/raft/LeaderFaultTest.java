package org.treeplan.node.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.treeplan.node.raft.TestCluster.waitUntil;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.treeplan.migration.MigratingStateMachine;
import org.treeplan.node.storage.FileBuffer;
import org.treeplan.node.upgrade.LedgerUpgrade;
import org.treeplan.protocol.ledger.LedgerState;
import org.treeplan.protocol.registry.Registry;

/** Faults of a leader that keeps running, and backups during a fault or a write. */
@Timeout(120)
class LeaderFaultTest {
  @TempDir Path directory;
  private TestCluster cluster;

  @BeforeEach
  void startCluster() throws Exception {
    cluster = TestCluster.startWithCommands(directory);
  }

  @AfterEach
  void stopCluster() throws IOException {
    cluster.close();
  }

  @ClusterTest
  void majorityCommitsWhileTheLeadersDiskIsStalled() throws Exception {
    int leader = cluster.awaitLeader();
    cluster.stallDisks(leader);
    cluster.commitCommands((leader + 1) % 3);
    assertThat(cluster.getLog(leader).isLeader()).isFalse();

    cluster.stallDisks();
    cluster.assertConfirmedCommands();
    // Only the former leader has the complete log afterwards, so it must be a candidate again.
    cluster.isolateReplicas((leader + 1) % 3);
    cluster.commitCommands(leader);
    cluster.stopReplica((leader + 2) % 3);
    cluster.isolateReplicas();
    cluster.assertConfirmedCommands();
  }

  @ClusterTest
  void followerReportsItsStalledDisk() throws Exception {
    int leader = cluster.awaitLeader();
    int follower = (leader + 1) % 3;
    cluster.stallDisks(follower);
    cluster.commitCommands(leader);

    waitUntil(
        () -> cluster.getLog(leader).pollHealth().join().get(follower).detail().contains("disk"));

    cluster.stallDisks();
    waitUntil(() -> cluster.getLog(follower).getHealth().detail().isEmpty());
  }

  @ClusterTest
  void leaderWithASlowDiskHandsOverWhileReadsSucceed() throws Exception {
    int leader = cluster.awaitLeader();
    int follower = (leader + 1) % 3;
    cluster.slowDownDisk(leader);
    for (int commandCount = 0; commandCount < 6; commandCount++) {
      cluster.commitCommands(follower, 1, 100);
      cluster.getLog(follower).awaitReadBarrier().get();
    }
    assertThat(cluster.getLog(leader).isLeader()).isFalse();
    cluster.assertConfirmedCommands();
  }

  @ClusterTest
  void readsNeedNoDiskButTheWriteBarrierDoes() throws Exception {
    cluster.stallDisks(0, 1, 2);
    for (int index = 0; index < 3; index++) {
      cluster.getLog(index).awaitReadBarrier().get();
    }
    // The replica's process uses the log through this wrapper.
    var state =
        new MigratingStateMachine(
            new LedgerState(new Registry(), 0), () -> new FileBuffer(directory));
    var upgraded = new LedgerUpgrade(cluster.getLog(0), state, directory);
    assertThat(TestCluster.awaitSuccess(upgraded.awaitWriteBarrier())).isFalse();
  }

  @ClusterTest
  void bothFollowersRecoverBesideALeaderWithADamagedSegment() throws Exception {
    int leader = cluster.awaitLeader();
    flipBit(cluster.listFiles(leader, "inprogress").get(0), 100);
    cluster.stopReplica((leader + 1) % 3);
    cluster.commitCommands(leader);
    cluster.stopReplica((leader + 2) % 3);
    assertThat(TestCluster.awaitSuccess(cluster.getLog(leader).awaitReadBarrier())).isFalse();
    cluster.startReplicas();
    cluster.assertConfirmedCommands();
  }

  @ClusterTest
  void backupUsesAFollowerAndTheLeaderRepairsItsSnapshotAndSegment() throws Exception {
    int leader = cluster.awaitLeader();
    Path snapshot = cluster.createSnapshot(leader);
    flipBit(snapshot, 0);
    flipBit(cluster.listFiles(leader, "inprogress").get(0), 100);
    assertThat(cluster.createBackup(directory.resolve("backup.zip"), false).isCurrent()).isTrue();

    waitUntil(() -> !Files.exists(snapshot));
    cluster.assertConfirmedCommands();
    long appliedIndex = cluster.getLog(leader).getHealth().appliedIndex();
    cluster.stopReplicas();
    assertThat(new LogDirectory(snapshot.getParent().getParent()).verifyAndTrim().index())
        .isGreaterThanOrEqualTo(appliedIndex);
  }

  @ClusterTest
  void backupWaitsForAnElection() throws Exception {
    cluster.stopReplica(cluster.awaitLeader());
    assertThat(cluster.createBackup(directory.resolve("backup.zip"), false).isCurrent()).isTrue();
  }

  @ClusterTest
  void copyIsIntactIfCommandsAreCommittedBetweenItsChunks() throws Exception {
    int leader = cluster.awaitLeader();
    cluster.commitCommands(leader, 1, 300_000);
    long appliedIndex = cluster.getLog(leader).getHealth().appliedIndex();
    var copy = new LogDirectory(directory.resolve("copy"));
    copy.createEmpty();
    var chunkCount = new AtomicInteger();
    LogTransfer.sendFiles(
        new LogDirectory(cluster.listFiles(leader, "log_").get(0).getParent().getParent()),
        new ReplicaProtocol.DownloadRequest("", List.of()),
        chunk ->
            assertThatNoException()
                .isThrownBy(
                    () -> {
                      Files.write(
                          copy.resolveDataFile(chunk.name()),
                          chunk.data().orElseThrow(),
                          StandardOpenOption.CREATE,
                          StandardOpenOption.APPEND);
                      if (chunk.name().contains("inprogress")
                          && chunkCount.incrementAndGet() == 2) {
                        cluster.commitCommands(leader, 3, 300_000);
                      }
                    }));
    assertThat(copy.verifyAndTrim().index()).isGreaterThanOrEqualTo(appliedIndex);
  }

  private static void flipBit(Path path, long offset) throws IOException {
    try (var file = new RandomAccessFile(path.toFile(), "rw")) {
      file.seek(offset);
      int value = file.read();
      file.seek(offset);
      file.write(value ^ 1);
    }
  }
}
