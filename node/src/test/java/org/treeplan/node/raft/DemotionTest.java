package org.treeplan.node.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.node.raft.TestCluster.waitUntil;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.treeplan.node.tls.Credentials;

/** Restarts replicas beside silent ones. */
@Timeout(120)
class DemotionTest {
  private static final Duration SHORT_SILENCE_TIMEOUT = Duration.ofSeconds(2);

  /** Longer than a recovery's first polls, so that a wrong decision would show. */
  private static final long OBSERVATION_MILLIS = 4000;

  @TempDir Path directory;
  private TestCluster cluster;

  @AfterEach
  void stopCluster() throws IOException {
    cluster.close();
  }

  @ClusterTest
  void remainingReplicasRestartInTurnBeforeTheTimeout() throws Exception {
    startCluster(3, VoterManager.SILENCE_TIMEOUT);
    restartInTurnBesideAStoppedReplica();
  }

  @ClusterTest
  void remainingReplicasWithoutProxiesRestartInTurnBeforeTheTimeout() throws Exception {
    cluster = new TestCluster(directory, 3, /* usesProxies= */ false);
    cluster.startReplicas();
    cluster.commitCommands(0);
    cluster.assertConfirmedCommands();
    restartInTurnBesideAStoppedReplica();
  }

  private void restartInTurnBesideAStoppedReplica() throws Exception {
    cluster.stopReplica(2);
    for (int index : new int[] {1, 0, 1}) {
      cluster.terminateReplica(index);
      restartAndCommit(index);
    }
    restartAndCommit(2);
    cluster.awaitVoters(0, 1, 2);
  }

  @ClusterTest
  void stoppingReplicaLeavesAPartitionedOneItsVote() throws Exception {
    startCluster(3, VoterManager.SILENCE_TIMEOUT);
    cluster.isolateReplicas(2);
    cluster.commitCommands(0);
    cluster.terminateReplica(1);
    cluster.isolateReplicas();

    assertThat(cluster.getLog(0).getVoters().listNumbers()).containsExactly(0, 1, 2);
    cluster.commitCommands(2);
    cluster.assertConfirmedCommands();
  }

  @ClusterTest
  void refusalFromBeforeARestartIsNotReportedAgain() throws Exception {
    cluster = new TestCluster(directory, 3, /* usesProxies= */ false);
    cluster.startReplicas();
    cluster.commitCommands(0);
    cluster.stopReplica(2);
    try (ReplicaClient prober = createClient();
        ReplicaClient poller = createClient()) {
      waitUntil(() -> prober.isConnectionRefused(2) && poller.isConnectionRefused(2));
      cluster.startReplica(2);

      assertThat(prober.isConnectionRefused(2)).isFalse();
      assertThat(poller.pollMembers(List.of(), Voters.createInitial(3)).join()).containsKey(2);
    }
  }

  @ClusterTest
  void leaderRefusesToDemoteARunningVoter() throws Exception {
    startCluster(3, VoterManager.SILENCE_TIMEOUT);
    int leader = cluster.awaitLeader();
    try (ReplicaClient client = createClient()) {
      assertThat(client.requestDemotion(leader, (leader + 1) % 3)).isFalse();
    }
    assertThat(cluster.getLog(leader).getVoters().listNumbers()).containsExactly(0, 1, 2);
  }

  private ReplicaClient createClient() throws IOException {
    RaftConfig config = cluster.getConfig(0);
    return new ReplicaClient(
        config.replicas(), Optional.empty(), Credentials.read(config.credentialsDirectory()));
  }

  @ClusterTest
  void crashedReplicaRecoversBesideADeadOne() throws Exception {
    startCluster(3, SHORT_SILENCE_TIMEOUT);
    cluster.stopReplica(2);
    cluster.awaitVoters(0, 1);
    cluster.stopReplica(1);
    try (var process = new ReplicaProcess(cluster.getConfig(1), "unlimited")) {
      process.retryRequest("read");
    }
    restartAndCommit(1);
  }

  /** The other voter is the only replica with the last commands. */
  @ClusterTest
  void diskFromBeforeTheDemotionLosesNothing() throws Exception {
    startCluster(3, SHORT_SILENCE_TIMEOUT);
    copyDiskAndRestart(1);
    cluster.stopReplica(2);
    cluster.awaitVoters(0, 1);
    cluster.commitCommands(0);
    cluster.stopReplicas();
    cluster.rollBackDisk(1);
    cluster.startReplica(1);
    cluster.startReplica(2);
    assertStillRecovering(1, "start or reconnect replica 0");
    cluster.stopReplica(2);
    restartAndCommit(0);
  }

  @ClusterTest
  void oneOfTwoVotersThatIsRestoredAloneReturnsOnceTheThirdReplicaStarts() throws Exception {
    startCluster(3, SHORT_SILENCE_TIMEOUT);
    cluster.stopReplica(2);
    cluster.awaitVoters(0, 1);
    Path archive = directory.resolve("backup.zip");
    cluster.createBackup(archive, false);
    cluster.commitCommands(0);
    cluster.stopReplicas();
    cluster.deleteDisk(0);
    LogBackup.restoreBackup(cluster.getConfig(0), archive, Set.of());
    cluster.startReplicas();

    cluster.assertConfirmedCommands();
    cluster.awaitVoters(0, 1, 2);
  }

  @ClusterTest
  void backupOfTwoVotersIsRestoredAtThreeReplicas() throws Exception {
    startCluster(3, SHORT_SILENCE_TIMEOUT);
    cluster.stopReplica(2);
    cluster.awaitVoters(0, 1);
    Path archive = directory.resolve("backup.zip");
    cluster.createBackup(archive, false);
    cluster.stopReplicas();
    for (int index = 0; index < 3; index++) {
      cluster.deleteDisk(index);
      LogBackup.restoreBackup(cluster.getConfig(index), archive, Set.of());
    }
    cluster.startReplicas();

    cluster.assertConfirmedCommands();
    cluster.awaitVoters(0, 1, 2);
  }

  @ClusterTest
  void crashBeforeTheDemotionWaitsForEveryVoter() throws Exception {
    startCluster(3, VoterManager.SILENCE_TIMEOUT);
    copyDiskAndRestart(1);
    cluster.isolateReplicas(0);
    cluster.commitCommands(1);
    cluster.stopReplica(1);
    cluster.stopReplica(2);
    cluster.isolateReplicas();
    cluster.rollBackDisk(1);
    cluster.startReplica(1);
    assertStillRecovering(1, "replica 2 at");
    restartAndCommit(2);
  }

  @ClusterTest
  void fiveVotersShrinkOnlyToFourAndSurviveOldAndEmptyDisks() throws Exception {
    startCluster(5, SHORT_SILENCE_TIMEOUT);
    copyDiskAndRestart(1);
    cluster.stopReplica(4);
    cluster.awaitVoters(0, 1, 2, 3);
    cluster.stopReplica(3);
    Thread.sleep(OBSERVATION_MILLIS);
    cluster.awaitVoters(0, 1, 2, 3);
    cluster.commitCommands(0);
    cluster.stopReplica(1);
    cluster.rollBackDisk(1);
    restartAndCommit(1);
    int leader = cluster.awaitLeader();
    cluster.stopReplica(leader);
    cluster.deleteDisk(leader);
    restartAndCommit(leader);
  }

  /** Ratis checks a leader's quorum only while no follower acknowledges entries. */
  @ClusterTest
  void twoOfFourVotersRecoverAThirdWhileTheirLeaderGetsWrites() throws Exception {
    startCluster(4, VoterManager.SILENCE_TIMEOUT);
    int leader = cluster.awaitLeader();
    int restarted = (leader + 1) % 4;
    cluster.stopReplica((leader + 2) % 4);
    RatisLog leaderLog = cluster.getLog(leader);
    ScheduledExecutorService writer = Executors.newSingleThreadScheduledExecutor();
    try {
      var unused =
          writer.scheduleWithFixedDelay(
              () -> {
                var unusedResult = leaderLog.append(CommandSet.createCommand(0, 1000));
              },
              0,
              100,
              TimeUnit.MILLISECONDS);
      cluster.stopReplica(restarted);
      restartAndCommit(restarted);
    } finally {
      writer.shutdownNow();
    }
  }

  @ClusterTest
  void oneRunningVoterOfFourIsNotEnough() throws Exception {
    startCluster(4, VoterManager.SILENCE_TIMEOUT);
    cluster.isolateReplicas(0);
    cluster.commitCommands(1);
    for (int index : new int[] {1, 2, 3}) {
      cluster.stopReplica(index);
    }
    cluster.isolateReplicas();
    cluster.deleteDisk(1);
    cluster.startReplica(1);
    assertStillRecovering(1, "replica 2 at");
    cluster.startReplicas();
    cluster.assertConfirmedCommands();
  }

  @ClusterTest
  void partitionedReplicaIsPromotedWithoutARestartAfterASnapshot() throws Exception {
    startCluster(3, SHORT_SILENCE_TIMEOUT);
    cluster.isolateReplicas(2);
    waitUntil(() -> !cluster.getLog(2).isLeader());
    cluster.awaitVoters(0, 1);
    cluster.commitCommands(0, 300, 60_000);
    cluster.createSnapshot(0);
    cluster.isolateReplicas();
    cluster.awaitVoters(0, 1, 2);
    cluster.stopReplica(0);
    cluster.commitCommands(2);
    cluster.assertConfirmedCommands();
  }

  /** The leader has purged only entries that the replica has, so that it needs no snapshot. */
  @ClusterTest
  void partitionedReplicaIsPromotedAfterAPurgeOfItsEarlierEntries() throws Exception {
    startCluster(3, SHORT_SILENCE_TIMEOUT);
    cluster.commitCommands(0, 10, 1_000_000);
    cluster.commitCommands(0, 300, 10);
    cluster.assertConfirmedCommands();
    cluster.isolateReplicas(2);
    waitUntil(() -> !cluster.getLog(2).isLeader());
    cluster.awaitVoters(0, 1);
    cluster.createSnapshot(0);
    int leader = cluster.awaitLeader();
    waitUntil(() -> cluster.listFiles(leader, "log_0-").isEmpty());
    cluster.isolateReplicas();

    cluster.awaitVoters(0, 1, 2);
    cluster.assertConfirmedCommands();
  }

  /** The next term starts a segment, so the leader's log starts right after the replica's. */
  @ClusterTest
  void formerLeaderIsPromotedAfterAPurgeOfExactlyItsEntries() throws Exception {
    startCluster(3, SHORT_SILENCE_TIMEOUT);
    int former = cluster.awaitLeader();
    int other = (former + 1) % 3;
    Thread.sleep(500); // Commits Ratis's own last entry.
    cluster.isolateReplicas(former);
    waitUntil(() -> !cluster.getLog(former).isLeader());
    cluster.awaitVoters(other, (former + 2) % 3);
    cluster.commitCommands(other, 300, 10);
    cluster.createSnapshot(other);
    int leader = cluster.awaitLeader();
    waitUntil(() -> cluster.listFiles(leader, "log_0-").isEmpty());
    cluster.isolateReplicas();

    cluster.awaitVoters(0, 1, 2);
    cluster.assertConfirmedCommands();
  }

  /** Ratis waits for a replica that lacks 1,000 entries for as long as it answers heartbeats. */
  @ClusterTest
  @Tag("slow")
  void replicaThatCannotCatchUpDoesNotBlockARemoval() throws Exception {
    startStalledPromotion();
    Thread.sleep(2 * OBSERVATION_MILLIS);
    cluster.removeReplica(1);
    cluster.awaitVoters(0);
  }

  @ClusterTest
  @Tag("slow")
  void stalledPromotionStartsAgainInALaterTerm() throws Exception {
    startStalledPromotion();
    waitUntil(() -> cluster.getLog(2).getHealth().role() == ReplicaHealth.Role.FOLLOWER);
    long term = cluster.getLog(2).getHealth().term();

    // Only a leader that promotes the replica tells it the term.
    waitUntil(() -> cluster.getLog(2).getHealth().term() > term);

    cluster.awaitVoters(0, 1);
    cluster.commitCommands(0);
    cluster.stallDisks();
    cluster.awaitVoters(0, 1, 2);
    cluster.assertConfirmedCommands();
  }

  private void startStalledPromotion() throws Exception {
    startCluster(3, SHORT_SILENCE_TIMEOUT);
    cluster.isolateReplicas(2);
    waitUntil(() -> !cluster.getLog(2).isLeader());
    cluster.awaitVoters(0, 1);
    cluster.commitCommands(0, 1100, 10);
    cluster.stallDisks(2);
    cluster.isolateReplicas();
  }

  /** The recovering replica sees two of four voters, and their barrier times out. */
  @ClusterTest
  @Tag("slow")
  void recoveryDoesNotDeposeALeaderWithAQuorumThatItCannotReach() throws Exception {
    startCluster(4, VoterManager.SILENCE_TIMEOUT);
    int leader = cluster.awaitLeader();
    int restarted = (leader + 1) % 4;
    int unreachable = (leader + 2) % 4;
    cluster.stopReplica(restarted);
    cluster.cutLink(restarted, unreachable);
    cluster.stallDisks(0, 1, 2, 3);
    long term = cluster.getLog(leader).getHealth().term();
    cluster.startReplica(restarted);
    Thread.sleep(2 * OBSERVATION_MILLIS);

    assertThat(cluster.getLog(leader).getHealth().term()).isEqualTo(term);
    cluster.stallDisks();
    cluster.assertConfirmedCommands();
  }

  private void startCluster(int replicaCount, Duration silenceTimeout) throws Exception {
    cluster = new TestCluster(directory, replicaCount);
    cluster.setSilenceTimeout(silenceTimeout);
    cluster.startReplicas();
    cluster.commitCommands(0);
    cluster.assertConfirmedCommands();
  }

  private void copyDiskAndRestart(int index) throws Exception {
    cluster.stopReplica(index);
    cluster.copyDisk(index);
    restartAndCommit(index);
  }

  private void restartAndCommit(int index) throws Exception {
    cluster.startReplica(index);
    cluster.assertConfirmedCommands();
    cluster.commitCommands(index);
  }

  private void assertStillRecovering(int index, String expectedDetail) throws Exception {
    Thread.sleep(OBSERVATION_MILLIS);
    assertThat(cluster.getLog(index).getHealth().role()).isEqualTo(ReplicaHealth.Role.RECOVERING);
    cluster.assertRecoveryBlocks(index, expectedDetail);
  }
}
