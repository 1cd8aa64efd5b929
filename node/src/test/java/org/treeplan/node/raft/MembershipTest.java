package org.treeplan.node.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.treeplan.node.raft.TestCluster.waitUntil;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.treeplan.protocol.registry.ReplicaRecord;

@Timeout(120)
class MembershipTest {
  @TempDir Path directory;
  private TestCluster cluster;

  @AfterEach
  void stopCluster() throws IOException {
    cluster.close();
  }

  @ClusterTest
  void newReplicaVotesOnlyOnceItRunsAndTheOnlyReplicaCanMove() throws Exception {
    startSingleReplica();
    cluster.addReplica();
    cluster.commitCommands(0);
    cluster.awaitVoters(0);
    cluster.startReplica(1);
    cluster.awaitVoters(0, 1);
    cluster.removeReplica(0);
    cluster.awaitVoters(1);
    waitUntil(() -> !cluster.getLog(0).getHealth().isServing());
    assertThat(cluster.getLog(0).getHealth().detail()).contains("no voter");
    cluster.stopReplicas();
    cluster.startReplica(1);
    cluster.assertConfirmedCommands();
  }

  /** The offer of a snapshot would write that file while the replay of the log does. */
  @ClusterTest
  void newVoterStoresNoConfigurationAheadOfItsAppliedLog() throws Exception {
    startSingleReplica();
    startReplicas(cluster.addReplica());
    cluster.awaitVoters(0, 1);
    cluster.startReplica(cluster.addReplica());
    var applyGate = new CompletableFuture<Boolean>();
    cluster.getState(2).applyGate = applyGate;
    try {
      cluster.awaitVoters(0, 1, 2);
      Path file = cluster.listFiles(2, "log_").get(0).resolveSibling("raft-meta.conf");
      assertThat(LogEntryProto.parseFrom(Files.readAllBytes(file)).getIndex())
          .isLessThanOrEqualTo(cluster.getLog(2).getHealth().appliedIndex());
    } finally {
      applyGate.complete(true);
    }
    cluster.assertConfirmedCommands();
  }

  /** No configuration file names all three replicas, and the snapshot has replaced the changes. */
  @ClusterTest
  void movedReplicasFindEachOtherWithAnEmptyDiskAfterASnapshot() throws Exception {
    cluster = TestCluster.startWithCommands(directory);
    moveEveryReplica();
    cluster.commitCommands(3, 300, 60_000);
    cluster.createSnapshot(4);
    cluster.stopReplicas();
    cluster.deleteDisk(3);
    startReplicas(3, 4, 5);
    cluster.assertConfirmedCommands();
    cluster.awaitVoters(3, 4, 5);
  }

  @ClusterTest
  void diskFromBeforeAChangeLeadsToTheNewVoters() throws Exception {
    cluster = TestCluster.startWithCommands(directory);
    cluster.stopReplica(0);
    cluster.copyDisk(0);
    cluster.startReplica(0);
    startReplicas(cluster.addReplica(), cluster.addReplica());
    cluster.awaitVoters(0, 1, 2, 3, 4);
    cluster.stopReplica(1);
    cluster.stopReplica(2);
    cluster.commitCommands(0);
    cluster.stopReplicas();
    cluster.rollBackDisk(0);
    startReplicas(0, 1, 2);
    cluster.assertRecoveryBlocks(0, "replica 3 at");
    startReplicas(3, 4);
    cluster.assertConfirmedCommands();
  }

  @ClusterTest
  void diskOfTheFormerOnlyReplicaYieldsToRunningVoters() throws Exception {
    startSingleReplica();
    cluster.stopReplica(0);
    cluster.copyDisk(0);
    cluster.startReplica(0);
    startReplicas(cluster.addReplica(), cluster.addReplica());
    cluster.awaitVoters(0, 1, 2);
    cluster.commitCommands(0);
    cluster.stopReplica(0);
    cluster.rollBackDisk(0);
    cluster.resetConfiguration(0);
    cluster.startReplica(0);
    cluster.assertConfirmedCommands();
  }

  /** The copy's term passes that of the ledger, and a snapshot replaces its first entries. */
  @ClusterTest
  void formerOnlyReplicaYieldsAfterItHasServedItsOldDisk() throws Exception {
    growAndRollBackFirstDisk();
    cluster.resetConfiguration(0);
    for (int boot = 0; boot < 3; boot++) {
      cluster.stopReplicas();
      cluster.startReplica(0);
      cluster.awaitVoters(0);
    }
    cluster.createSnapshot(0);

    assertFirstReplicaYields();
  }

  @ClusterTest
  void formerOnlyReplicaDoesNotServeItsOldDiskAlone() throws Exception {
    growAndRollBackFirstDisk();
    cluster.startReplica(0);

    cluster.assertRecoveryBlocks(0, "start or reconnect replica");
    assertFirstReplicaYields();
  }

  @ClusterTest
  @ExpectedToFail(
      value = "nothing tells a copy of both directories that the ledger has grown",
      withExceptions = AssertionError.class)
  void formerOnlyReplicaDoesNotServeACopyOfBothDirectoriesAlone() throws Exception {
    growAndRollBackFirstDisk();
    cluster.resetConfiguration(0);
    cluster.startReplica(0);
    Thread.sleep(4000);

    assertThat(cluster.getLog(0).getHealth().role()).isEqualTo(ReplicaHealth.Role.RECOVERING);
  }

  @ClusterTest
  void formerOnlyReplicaYieldsAfterItHasFormattedAnotherLedger() throws Exception {
    startSingleReplica();
    growAndStop();
    cluster.deleteDisk(0);
    BootstrapMarker.create(cluster.getConfig(0).credentialsDirectory());
    cluster.startReplica(0);
    cluster.awaitVoters(0);

    assertFirstReplicaYields();
  }

  @ClusterTest
  void backupOfTheFormerOnlyReplicaYieldsToRunningVoters() throws Exception {
    startSingleReplica();
    Path archive = directory.resolve("backup.zip");
    cluster.createBackup(archive, false);
    growAndStop();
    startReplicas(0, 1, 2);
    cluster.assertConfirmedCommands();
    cluster.stopReplica(0);
    restoreBackup(archive, 0, Set.of());
    cluster.startReplica(0);

    cluster.assertConfirmedCommands();
  }

  @ClusterTest
  void startedBackupOfTheFormerOnlyReplicaYieldsAfterARestoreOfAnEarlierRelease() throws Exception {
    startSingleReplica();
    cluster.stopReplicas();
    new HistoryFile(cluster.listFiles(0, "history").get(0))
        .writeHistory(new ReplicaProtocol.History(7, List.of(10L)));
    cluster.startReplica(0);
    cluster.assertConfirmedCommands();
    Path archive = directory.resolve("backup.zip");
    cluster.createBackup(archive, false);
    growAndStop();
    restoreBackup(archive, 0, Set.of());
    cluster.startReplica(0);
    cluster.awaitVoters(0);

    assertFirstReplicaYields();
  }

  @ClusterTest
  void removedReplicaDoesNotSupersedeTheLastVoter() throws Exception {
    startSingleReplica();
    startReplicas(cluster.addReplica());
    cluster.awaitVoters(0, 1);
    cluster.stopReplica(1);
    cluster.copyDisk(1);
    cluster.startReplica(1);
    cluster.removeReplica(1);
    cluster.awaitVoters(0);
    cluster.createSnapshot(0);
    cluster.stopReplicas();
    cluster.rollBackDisk(1);
    startReplicas(1, 0);
    cluster.commitCommands(0);

    cluster.assertRecoveryBlocks(1, "no voter");
    cluster.assertConfirmedCommands(0);
  }

  /** The earlier voters keep sending entries of a higher term to replica 0. */
  @ClusterTest
  void restoreWithOtherReplicasRunsBesideTheEarlierVoters() throws Exception {
    cluster = TestCluster.startWithCommands(directory);
    Path archive = directory.resolve("backup.zip");
    cluster.createBackup(archive, false);
    cluster.stopReplica(0);
    byte[] lostCommand = CommandSet.createCommand(1000, 10);
    waitUntil(() -> TestCluster.awaitSuccess(cluster.getLog(1).append(lostCommand)));
    restoreBackup(archive, 0, Set.of(0));
    cluster.startReplica(0);
    cluster.commitCommands(0);
    cluster.stopReplica(1);
    cluster.startReplica(1);
    cluster.assertRecoveryBlocks(1, "replica 0 runs on the log of another restore");

    cluster.assertConfirmedCommands(0);
  }

  /** Two of the three disks are rolled back, which loses the last commands. */
  @ClusterTest
  void logIsArchivedIfTheMajorityLacksItsCommits() throws Exception {
    cluster = TestCluster.startWithCommands(directory);
    cluster.stopReplicas();
    cluster.copyDisk(0);
    cluster.copyDisk(1);
    cluster.copyDisk(2);
    cluster.startReplicas();
    cluster.commitCommands(2);
    cluster.assertConfirmedCommands();
    cluster.stopReplicas();
    Path data = cluster.getConfig(2).dataDirectory();
    Path current = Files.move(data, directory.resolve("current"));
    for (int index = 0; index < 3; index++) {
      cluster.rollBackDisk(index);
    }
    // The majority's log is then the higher one, whichever replica leads.
    new LogDirectory(cluster.listFiles(0, "log_").get(0).getParent().getParent())
        .writeTerm(100, LocalReplica.getPeerId(0));
    cluster.forgetCommands(5);
    cluster.startReplicas();
    cluster.assertConfirmedCommands();
    cluster.stopReplica(2);
    cluster.deleteDisk(2);
    Files.move(current, data);
    cluster.commitCommands(0, 1, 10);
    cluster.startReplica(2);

    cluster.assertConfirmedCommands();
    assertThat(data.resolve("superseded")).isNotEmptyDirectory();
  }

  /** The removed replica's vote is needed to finish the change. */
  @ClusterTest
  void restartDuringAChangeFromTwoVotersToOneElectsALeader() throws Exception {
    cluster = new TestCluster(directory, 2);
    cluster.startReplicas();
    cluster.commitCommands(0);
    cluster.stopReplicas();
    List<Voters.Peer> peers =
        List.of(cluster.getConfig(0).getLocalPeer(), cluster.getConfig(1).getLocalPeer());
    for (int index = 0; index < 2; index++) {
      var log = new LogDirectory(cluster.listFiles(index, "log_").get(0).getParent().getParent());
      log.appendVoters(log.verifyAndTrim(), new Voters(0, peers.subList(0, 1), peers));
    }
    cluster.startReplicas();
    cluster.assertConfirmedCommands();
  }

  @ClusterTest
  void restoreContinuesWithFewerReplicasAndGrowsAgain() throws Exception {
    cluster = TestCluster.startWithCommands(directory);
    Path archive = createBackupAndStop();
    assertThatThrownBy(() -> restoreBackup(archive, 0, Set.of(1)))
        .hasMessageContaining("include this replica's 0");
    restoreBackup(archive, 1, Set.of(1));
    cluster.startReplica(1);
    cluster.assertConfirmedCommands();
    assertThat(cluster.getState(1).listReplicas())
        .extracting(ReplicaRecord::number)
        .containsExactly(1);
    startReplicas(cluster.addReplica());
    cluster.awaitVoters(1, 3);
    cluster.assertConfirmedCommands();
  }

  @ClusterTest
  void backupOfOneReplicaIsRestoredAtThree() throws Exception {
    startSingleReplica();
    Path archive = directory.resolve("backup.zip");
    cluster.createBackup(archive, false);
    int[] added = {cluster.addReplica(), cluster.addReplica(), cluster.addReplica()};
    cluster.stopReplicas();
    for (int number : added) {
      restoreBackup(archive, number, Set.of(1, 2, 3));
    }
    startReplicas(added);
    cluster.awaitVoters(1, 2, 3);
    cluster.assertConfirmedCommands();
    assertThat(cluster.getState(2).isRestored).isTrue();
  }

  private void startSingleReplica() throws Exception {
    cluster = new TestCluster(directory, 1);
    cluster.startReplicas();
    cluster.commitCommands(0);
  }

  private void growAndRollBackFirstDisk() throws Exception {
    startSingleReplica();
    cluster.stopReplica(0);
    cluster.copyDisk(0);
    cluster.startReplica(0);
    growAndStop();
    cluster.rollBackDisk(0);
  }

  private void growAndStop() throws Exception {
    startReplicas(cluster.addReplica(), cluster.addReplica());
    cluster.awaitVoters(0, 1, 2);
    cluster.commitCommands(0);
    Path file = cluster.getConfig(0).credentialsDirectory().resolve(VotersFile.FILE_NAME);
    String address = cluster.getConfig(2).getLocalPeer().address();
    String otherAddress = cluster.getConfig(1).getLocalPeer().address();
    waitUntil(
        () -> {
          String content =
              Files.exists(file) ? Files.readString(file, StandardCharsets.ISO_8859_1) : "";
          return content.contains(address) && content.contains(otherAddress);
        });
    cluster.stopReplicas();
  }

  private void assertFirstReplicaYields() throws Exception {
    startReplicas(1, 2);
    cluster.assertConfirmedCommands(1);
    cluster.assertConfirmedCommands();
    cluster.awaitVoters(0, 1, 2);
    assertThat(cluster.getConfig(0).dataDirectory().resolve("superseded")).isNotEmptyDirectory();
  }

  private void moveEveryReplica() throws Exception {
    for (int number = 0; number < 3; number++) {
      startReplicas(cluster.addReplica());
      cluster.awaitVoters(number, number + 1, number + 2, number + 3);
      cluster.removeReplica(number);
      cluster.awaitVoters(number + 1, number + 2, number + 3);
      cluster.stopReplica(number);
    }
  }

  private void startReplicas(int... numbers) throws IOException {
    for (int number : numbers) {
      cluster.startReplica(number);
    }
  }

  private Path createBackupAndStop() throws IOException {
    Path archive = directory.resolve("backup.zip");
    cluster.createBackup(archive, false);
    cluster.stopReplicas();
    return archive;
  }

  private void restoreBackup(Path archive, int number, Set<Integer> replicas) throws IOException {
    cluster.deleteDisk(number);
    LogBackup.restoreBackup(cluster.getConfig(number), archive, replicas);
  }
}
