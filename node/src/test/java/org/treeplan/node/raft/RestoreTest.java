package org.treeplan.node.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.treeplan.node.raft.TestCluster.waitUntil;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.treeplan.node.storage.DurableFiles;

/** Disks from before a restore, whose logs have higher terms than the restored one. */
@Timeout(120)
class RestoreTest {
  @TempDir Path directory;
  private TestCluster cluster;

  @BeforeEach
  void startCluster() throws Exception {
    cluster = TestCluster.startWithCommands(directory);
    cluster.createBackup(getArchive(), false);
  }

  @AfterEach
  void stopCluster() throws IOException {
    cluster.close();
  }

  /** The ledger protects the dates on which a run may have been lost by that time. */
  @ClusterTest
  void restoreEntryHasTheCurrentTime() throws Exception {
    long startMillis = System.currentTimeMillis();
    loseHistoryAndRestore();
    assertThat(cluster.getState(1).restoredAtMillis)
        .isBetween(startMillis, System.currentTimeMillis());
  }

  @ClusterTest
  void oldDiskIsReplacedInColdRecovery() throws Exception {
    loseHistoryAndRestore();
    cluster.stopReplicas();
    mountOldDisk(2);
    cluster.startReplicas();
    cluster.assertConfirmedCommands();
    assertThat(cluster.getConfig(2).dataDirectory().resolve("superseded")).isNotEmptyDirectory();
  }

  @ClusterTest
  void oldDiskIsReplacedInWarmRecoveryAfterASnapshot() throws Exception {
    loseHistoryAndRestore();
    cluster.createSnapshot(0);
    cluster.stopReplica(2);
    mountOldDisk(2);
    cluster.startReplica(2);
    cluster.assertConfirmedCommands();
    cluster.stopReplicas();
    mountOldDisk(0);
    cluster.startReplicas();
    cluster.assertConfirmedCommands();
  }

  @ClusterTest
  void secondRestoreOfTheSameBackupHasItsOwnId() throws Exception {
    loseHistoryAndRestore();
    long firstId = cluster.getState(0).restoreId;
    cluster.forgetCommands(5);
    loseHistoryAndRestore();
    cluster.stopReplicas();
    mountOldDisk(0);
    cluster.startReplicas();
    cluster.assertConfirmedCommands();
    assertThat(cluster.getState(0).restoreId)
        .isNotIn(0L, firstId)
        .isEqualTo(cluster.getState(1).restoreId)
        .isEqualTo(cluster.getState(2).restoreId);
  }

  @ClusterTest
  void oldDiskBesideAnEmptyDiskBlocksRecoveryAndStaleBackups() throws Exception {
    loseHistoryAndRestore();
    cluster.stopReplicas();
    mountOldDisk(0);
    DurableFiles.deleteRecursively(cluster.getConfig(1).dataDirectory());
    cluster.startReplicas();
    cluster.assertRecoveryBlocks(2, "different restores {0=format ");
    String origins = ".*different restores \\{0=format \\p{XDigit}+, 2=restore \\p{XDigit}+};.*";
    assertThat(cluster.getLog(2).getHealth().detail()).matches(origins);
    assertThatThrownBy(() -> cluster.createBackup(directory.resolve("stale.zip"), true))
        .hasMessageMatching(origins);
  }

  @ClusterTest
  void runningReplicasRewriteDamagedAndMissingHistoryFiles() throws Exception {
    loseHistoryAndRestore();
    Files.write(cluster.listFiles(0, "history").get(0), new byte[9]);
    Files.write(cluster.listFiles(1, "history").get(0), new byte[0]);
    Files.delete(cluster.listFiles(2, "history").get(0));
    assertThat(cluster.createBackup(directory.resolve("next.zip"), false).isCurrent()).isTrue();
  }

  /** Commits a command in a later term, restores the backup, and commits other commands. */
  private void loseHistoryAndRestore() throws Exception {
    cluster.stopReplicas();
    new LogDirectory(cluster.listFiles(0, "log_").get(0).getParent().getParent())
        .writeTerm(100, LocalReplica.getPeerId(0));
    cluster.startReplicas();
    byte[] lostCommand = CommandSet.createCommand(1000, 10);
    waitUntil(() -> TestCluster.awaitSuccess(cluster.getLog(0).append(lostCommand)));
    waitUntil(() -> TestCluster.awaitSuccess(cluster.getLog(0).awaitReadBarrier()));
    waitUntil(() -> TestCluster.awaitSuccess(cluster.getLog(2).awaitReadBarrier()));
    cluster.stopReplicas();
    for (int index = 0; index < 3; index++) {
      DurableFiles.deleteRecursively(getOldDisk(index));
      Files.move(cluster.getConfig(index).dataDirectory(), getOldDisk(index));
      LogBackup.restoreBackup(cluster.getConfig(index), getArchive(), Set.of());
    }
    cluster.startReplicas();
    cluster.commitCommands(0);
    cluster.assertConfirmedCommands();
  }

  private void mountOldDisk(int index) throws IOException {
    DurableFiles.deleteRecursively(cluster.getConfig(index).dataDirectory());
    Files.move(getOldDisk(index), cluster.getConfig(index).dataDirectory());
  }

  private Path getOldDisk(int index) {
    return directory.resolve("old-" + index);
  }

  private Path getArchive() {
    return directory.resolve("backup.zip");
  }
}
