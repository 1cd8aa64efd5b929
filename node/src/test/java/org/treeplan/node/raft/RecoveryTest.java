package org.treeplan.node.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.treeplan.node.raft.TestCluster.waitUntil;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.treeplan.migration.MigratingStateMachine;
import org.treeplan.node.storage.DurableFiles;
import org.treeplan.node.storage.FileBuffer;
import org.treeplan.node.upgrade.LedgerUpgrade;
import org.treeplan.protocol.ledger.Ledger;
import org.treeplan.protocol.ledger.LedgerState;
import org.treeplan.protocol.registry.Registry;

@Timeout(120)
class RecoveryTest {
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
  void replicaThatIsBehindKeepsItsIdenticalFilesInsteadOfCopyingThem() throws Exception {
    int leader = cluster.awaitLeader();
    int follower = (leader + 1) % 3;
    Path snapshot = cluster.createSnapshot(follower);
    cluster.commitCommands(leader, 40, 900_000);
    cluster.assertConfirmedCommands();
    cluster.stopReplica(follower);
    Object inode = Files.getAttribute(snapshot, "unix:ino");
    cluster.commitCommands(leader);
    cluster.stopReplicas();
    cluster.startReplicas();
    cluster.assertConfirmedCommands();
    assertThat(Files.getAttribute(snapshot, "unix:ino")).isEqualTo(inode);
  }

  /** Plain Ratis loses the write: 0 and 1 commit, 0 stops, and the old 1 and 2 elect a leader. */
  @ClusterTest
  void rolledBackReplicaCannotEraseAConfirmedWrite() throws Exception {
    Path backup = directory.resolve("old.zip");
    cluster.createBackup(backup, false);
    cluster.stopReplica(2);
    cluster.commitCommands(0);
    cluster.stopReplicas();
    deleteData(1);
    LogBackup.restoreBackup(cluster.getConfig(1), backup, Set.of());
    cluster.startReplica(1);
    cluster.startReplica(2);
    cluster.assertRecoveryBlocks(1, "start or reconnect replica 0");
    cluster.startReplica(0);
    cluster.assertConfirmedCommands();
    assertThat(cluster.getState(1).isRestored).isFalse();
  }

  @ClusterTest
  void emptyReplicaCatchesUpBeforeItVotesEvenWithABootstrapMarker() throws Exception {
    cluster.createSnapshot(0);
    cluster.isolateReplicas(2);
    cluster.commitCommands(0);
    cluster.stopReplica(1);
    deleteData(1);
    BootstrapMarker.create(cluster.getConfig(1).credentialsDirectory());
    cluster.startReplica(1);
    cluster.assertRecoveryBlocks(1, "start or reconnect replica 2");
    cluster.isolateReplicas();
    waitUntil(() -> cluster.getLog(1).getHealth().role() != ReplicaHealth.Role.RECOVERING);
    cluster.stopReplica(0);
    cluster.assertConfirmedCommands();
  }

  @ClusterTest
  void tornTailsAtEveryReplicaAreRemoved() throws Exception {
    cluster.stopReplicas();
    for (int index = 0; index < 3; index++) {
      byte[] tail = Arrays.copyOf(new byte[] {100, 8, 1, 16, 42}, 5 + 1000 * index);
      Files.write(cluster.listFiles(index, "inprogress").get(0), tail, StandardOpenOption.APPEND);
    }
    cluster.startReplicas();
    cluster.commitCommands(1);
    cluster.assertConfirmedCommands();
  }

  @ClusterTest
  void corruptFilesAreReplaced() throws Exception {
    Path snapshot = cluster.createSnapshot(1);
    for (Callable<Path> file :
        List.<Callable<Path>>of(
            () -> snapshot,
            () -> cluster.listFiles(1, "inprogress").get(0),
            () -> cluster.listFiles(1, "log_").get(0).resolveSibling("raft-meta"))) {
      cluster.commitCommands(0);
      cluster.assertConfirmedCommands();
      cluster.stopReplica(1);
      corruptFile(file.call());
      cluster.startReplica(1);
      cluster.assertConfirmedCommands();
    }
  }

  @ClusterTest
  void backupWaitsForASlowHandshake() throws Exception {
    int follower = (cluster.awaitLeader() + 1) % 3;
    cluster.stopReplica(follower);
    // The backup uses the stopped follower's links, which forward nothing for 3 s.
    cluster.isolateReplicas(follower);
    CompletableFuture.delayedExecutor(3, TimeUnit.SECONDS).execute(cluster::isolateReplicas);
    RaftConfig config = cluster.getConfig(follower);
    LogBackup.Summary summary =
        LogBackup.createBackup(config, directory.resolve("slow.zip"), false);
    assertThat(summary.isCurrent()).isTrue();
  }

  @ClusterTest
  void ledgerRefusalsGiveTheReasonWithoutTheDataDirectory() throws Exception {
    cluster.stopReplicas();
    deleteData(0);
    deleteData(1);
    cluster.startReplicas();
    cluster.assertRecoveryBlocks(2, "no usable log");
    var state = new LedgerState(new Registry(), 0);
    var machine = new MigratingStateMachine(state, () -> new FileBuffer(directory));
    var ledger = new Ledger(new LedgerUpgrade(cluster.getLog(2), machine, directory), state);

    for (CompletableFuture<?> request : List.of(ledger.checkWritable(), ledger.read(any -> 0))) {
      assertThatThrownBy(request::get)
          .hasMessageContaining("no usable log")
          .hasMessageNotContaining(directory.toString());
    }
  }

  @ClusterTest
  void lostMajorityBlocksUntilEveryReplicaIsRestored() throws Exception {
    cluster.stopReplicas();
    deleteData(0);
    corruptFile(cluster.listFiles(1, "inprogress").get(0));
    cluster.startReplicas();
    cluster.assertRecoveryBlocks(2, "no usable log {0=MISSING, 1=CORRUPT}");

    Path backup = directory.resolve("survivor.zip");
    assertThatThrownBy(() -> cluster.createBackup(backup, false))
        .hasMessageContaining("--allow-stale");
    assertThat(cluster.createBackup(backup, true).isCurrent()).isFalse();
    cluster.stopReplicas();
    assertThatThrownBy(() -> LogBackup.restoreBackup(cluster.getConfig(2), backup, Set.of()))
        .hasMessageContaining("contains a log");
    Path corrupt = Files.copy(backup, directory.resolve("corrupt.zip"));
    corruptFile(corrupt);
    assertThatThrownBy(() -> LogBackup.restoreBackup(cluster.getConfig(0), corrupt, Set.of()))
        .hasMessageContaining("not an intact Treeplan backup");
    for (int index = 0; index < 3; index++) {
      deleteData(index);
      LogBackup.restoreBackup(cluster.getConfig(index), backup, Set.of());
    }
    cluster.startReplicas();
    cluster.commitCommands(0);
    cluster.assertConfirmedCommands();
    for (int index = 0; index < 3; index++) {
      assertThat(cluster.getState(index).isRestored).isTrue();
    }
  }

  @ClusterTest
  void aReplicaThatIsRestoredAloneAdoptsTheLiveLog() throws Exception {
    cluster.createSnapshot(0);
    Path backup = directory.resolve("backup.zip");
    cluster.createBackup(backup, false);
    cluster.stopReplicas();
    deleteData(1);
    LogBackup.restoreBackup(cluster.getConfig(1), backup, Set.of());
    cluster.startReplicas();
    cluster.assertConfirmedCommands();
    assertThat(cluster.getState(1).isRestored).isFalse();
  }

  @ClusterTest
  void ledgerIsFormattedOnlyOnce() throws Exception {
    cluster.stopReplicas();
    for (int index = 0; index < 3; index++) {
      deleteData(index);
    }
    cluster.startReplicas();
    cluster.assertRecoveryBlocks(0, "treeplan restore");
  }

  @ClusterTest
  void replicaIsReplacedAtANewAddressByARollingRestart() throws Exception {
    cluster.stopReplica(2);
    deleteData(2);
    cluster.assignNewAddress(2);
    cluster.startReplica(2);
    waitUntil(() -> cluster.getLog(2).getHealth().role() != ReplicaHealth.Role.RECOVERING);
    for (int index = 0; index < 2; index++) {
      cluster.stopReplica(index);
      cluster.startReplica(index);
      cluster.commitCommands(index);
    }
    cluster.stopReplica(0);
    cluster.commitCommands(2);
    cluster.assertConfirmedCommands();
  }

  private void deleteData(int index) throws IOException {
    DurableFiles.deleteRecursively(cluster.getConfig(index).dataDirectory());
  }

  /** Inverts up to 200 bytes in the first half of a large file, and most of a small one. */
  private static void corruptFile(Path file) throws IOException {
    byte[] content = Files.readAllBytes(file);
    int start = content.length / 4;
    for (int offset = start; offset < Math.min(content.length, start + 200); offset++) {
      content[offset] = (byte) ~content[offset];
    }
    Files.write(file, content);
  }
}
