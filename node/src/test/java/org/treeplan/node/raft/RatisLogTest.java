package org.treeplan.node.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.treeplan.node.raft.TestCluster.waitUntil;

import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.apache.ratis.grpc.GrpcTlsConfig;
import org.apache.ratis.grpc.GrpcUtil;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.grpc.RaftServerProtocolServiceGrpc;
import org.apache.ratis.thirdparty.io.grpc.ManagedChannel;
import org.apache.ratis.thirdparty.io.grpc.netty.NettyChannelBuilder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.treeplan.node.tls.CertificateAuthority;
import org.treeplan.node.tls.Credentials;
import org.treeplan.protocol.runtime.RefusedException;

@Timeout(120)
class RatisLogTest {
  @TempDir Path directory;

  @ClusterTest
  void servesWhileASnapshotIsWritten() throws Exception {
    try (var cluster = new TestCluster(directory, 1)) {
      cluster.startReplicas();
      cluster.commitCommands(0);
      var gate = new CompletableFuture<Boolean>();
      cluster.getState(0).snapshotGate = gate;
      try {
        cluster.getLog(0).requestSnapshot().get();
        TestCluster.waitUntil(() -> gate.getNumberOfDependents() > 0);
        cluster.commitCommands(0);
        cluster.assertConfirmedCommands();
      } finally {
        gate.complete(true);
      }
      TestCluster.waitUntil(() -> cluster.listFiles(0, "snapshot").size() == 2);
      cluster.stopReplicas();
      cluster.startReplicas();
      cluster.assertConfirmedCommands();
    }
  }

  @ClusterTest
  void electedReplicaDoesNotLeadUntilItHasReplayedTheLog() throws Exception {
    try (var cluster = new TestCluster(directory, 1)) {
      cluster.startReplicas();
      cluster.commitCommands(0);
      cluster.stopReplicas();
      var state = new CommandSet();
      state.applyGate = new CompletableFuture<>();
      try (RatisLog log = RatisLog.start(cluster.getConfig(0), state, List::of)) {
        try {
          waitUntil(() -> log.getHealth().role() == ReplicaHealth.Role.LEADER);
          assertThat(log.isLeader()).isFalse();
        } finally {
          state.applyGate.complete(true);
        }
        waitUntil(log::isLeader);
        assertThat(state.getIds()).hasSize(5);
      }
    }
  }

  @ClusterTest
  void everyReplicaAppendsAndReads() throws Exception {
    try (var cluster = new TestCluster(directory, 3)) {
      cluster.startReplicas();
      for (int index = 0; index < 3; index++) {
        long beforeMillis = System.currentTimeMillis();
        cluster.commitCommands(index);
        cluster.assertConfirmedCommands();
        assertThat(cluster.getState(index).getLeaderTimeMillis())
            .isBetween(beforeMillis, System.currentTimeMillis())
            .isEqualTo(cluster.getState(0).getLeaderTimeMillis());
      }
      int leader = cluster.awaitLeader();
      int follower = (leader + 1) % 3;
      byte[] forwarded = CommandSet.createCommand(0, (32 << 20) + 1);
      byte[] concurrent = CommandSet.createCommand(1, 3 << 20);
      var forwardedResult = cluster.getLog(follower).append(forwarded);
      assertThat(cluster.getLog(leader).append(concurrent).get())
          .isEqualTo(CommandSet.computeChecksum(concurrent));
      assertThat(forwardedResult.get()).isEqualTo(CommandSet.computeChecksum(forwarded));
      assertThatThrownBy(cluster.getLog(leader).append(new byte[(64 << 20) + 1])::get)
          .hasMessageContaining("the limit is 67108864");

      cluster.stopReplica(follower);
      assertThat(cluster.getLog(leader).pollHealth().get())
          .filteredOn(health -> health.role() == ReplicaHealth.Role.UNREACHABLE)
          .extracting(ReplicaHealth::index)
          .containsExactly(follower);
    }
  }

  @ClusterTest
  void silentlyPartitionedLeaderRefusesReadsWhileTheMajorityCommits() throws Exception {
    try (var cluster = new TestCluster(directory, 5)) {
      cluster.startReplicas();
      cluster.assertConfirmedCommands();
      int leader = cluster.awaitLeader();
      cluster.isolateReplicas(leader, (leader + 1) % 5);
      var read = cluster.getLog(leader).awaitReadBarrier();
      cluster.commitCommands((leader + 2) % 5);
      assertThatThrownBy(read::get).hasCauseInstanceOf(RefusedException.class);
      cluster.isolateReplicas();
      cluster.assertConfirmedCommands();
    }
  }

  @ClusterTest
  void laggingFollowerInstallsASnapshotAfterThePurge() throws Exception {
    try (var cluster = new TestCluster(directory, 3)) {
      cluster.startReplicas();
      cluster.assertConfirmedCommands();
      int leader = cluster.awaitLeader();
      int follower = (leader + 1) % 3;
      cluster.isolateReplicas(follower);
      cluster.commitCommands(leader, 20, 1 << 20);
      cluster.commitCommands(leader, 300, 10);
      cluster.createSnapshot(leader);
      waitUntil(() -> cluster.listFiles(leader, "log_").size() == 1);
      cluster.isolateReplicas();
      cluster.assertConfirmedCommands();
      assertThat(cluster.listFiles(follower, "snapshot")).isNotEmpty();
      cluster.commitCommands(follower);
      cluster.assertConfirmedCommands();
      cluster.stopReplicas();
      cluster.startReplicas();
      cluster.assertConfirmedCommands();
    }
  }

  @ClusterTest
  void followerBehindASlowLinkCatchesUpWhileTheQuorumNeedsIt() throws Exception {
    try (var cluster = TestCluster.startWithCommands(directory)) {
      int leader = cluster.awaitLeader();
      int follower = (leader + 1) % 3;
      cluster.throttleLinks(follower);
      cluster.isolateReplicas(follower);
      cluster.commitCommands(leader, 90, 100_000);
      cluster.stopReplica((leader + 2) % 3);
      cluster.isolateReplicas();
      cluster.assertConfirmedCommands();
    }
  }

  @ClusterTest
  void onlyReplicaCertificatesReachRaft() throws Exception {
    try (var cluster = new TestCluster(directory, 1)) {
      cluster.startReplicas();
      cluster.commitCommands(0);
      Credentials foreign = CertificateAuthority.create().issueCredentials(-1, List.of());
      assertThat(countReports(cluster, cluster.authority.issueCredentials(-1, List.of()))).isOne();
      assertThat(countReports(cluster, cluster.authority.issueCredentials(0, List.of()))).isZero();
      assertThat(
              countReports(
                  cluster,
                  new Credentials(
                      cluster.authority.getCertificate(),
                      foreign.certificate(),
                      foreign.privateKey())))
          .isZero();
    }
  }

  @ClusterTest
  void stateMachineFailureStopsTheReplica() throws Exception {
    try (var cluster = new TestCluster(directory, 1)) {
      cluster.startReplicas();
      cluster.commitCommands(0);
      RatisLog log = cluster.getLog(0);
      assertThatThrownBy(log.append(CommandSet.createCommand(CommandSet.FAILING_ID, 10))::get)
          .hasCauseInstanceOf(RefusedException.class);
      assertThat(log.awaitFailure().get()).hasMessageContaining("IndexOutOfBoundsException");
      assertThatThrownBy(log.awaitReadBarrier()::get).hasMessageContaining("restart the replica");
    }
  }

  @ClusterTest
  void startRefusesALockedDirectoryAnOccupiedPortAndAnotherLedgersData() throws Exception {
    try (var cluster = new TestCluster(directory, 1)) {
      try (var socket =
          new ServerSocket(cluster.getConfig(0).getPort(), 0, InetAddress.getLoopbackAddress())) {
        assertThatThrownBy(cluster::startReplicas)
            .hasMessageContaining(socket.getLocalPort() + "; check that the port is free");
      }
      cluster.startReplicas();
      cluster.commitCommands(0);
      assertThatThrownBy(() -> cluster.startReplica(0)).hasMessageContaining("is in use");
    }
    try (var other = new TestCluster(directory, 1)) {
      assertThatThrownBy(other::startReplicas).hasMessageContaining("another cluster CA");
    }
  }

  @ClusterTest
  void segmentAndItsDirectoryAreSyncedBeforeACommandIsConfirmed() throws Exception {
    try (var cluster = new TestCluster(directory, 1);
        var recording = new Recording()) {
      cluster.startReplicas();
      cluster.commitCommands(0, 7, 1 << 20);
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      cluster.commitCommands(0, 1, 1 << 20);
      recording.stop();
      Path events = directory.resolve("events.jfr");
      recording.dump(events);
      assertThat(cluster.listFiles(0, "log_")).hasSize(2);
      Path segment = cluster.listFiles(0, "inprogress").get(0);
      assertThat(RecordingFile.readAllEvents(events))
          .extracting(event -> event.getString("path"))
          .contains(segment.toString(), segment.getParent().toString());
    }
  }

  @ClusterTest
  void recoveringReplicaRefusesRaftCalls() throws Exception {
    try (var cluster = new TestCluster(directory, 3)) {
      cluster.startReplica(0);
      GrpcTlsConfig tls =
          ReplicaClient.createTlsConfig(
              Credentials.read(cluster.getConfig(1).credentialsDirectory()));
      ManagedChannel channel =
          NettyChannelBuilder.forTarget(cluster.getConfig(1).addresses().get(0))
              .proxyDetector(target -> null)
              .sslContext(GrpcUtil.buildSslContextForClient(tls))
              .build();
      try {
        assertThatThrownBy(
                () ->
                    RaftServerProtocolServiceGrpc.newBlockingStub(channel)
                        .requestVote(RequestVoteRequestProto.getDefaultInstance()))
            .hasMessageContaining("the replica is recovering");
      } finally {
        channel.shutdownNow();
      }
    }
  }

  private static int countReports(TestCluster cluster, Credentials credentials) {
    try (var client =
        new ReplicaClient(cluster.getConfig(0).replicas(), Optional.empty(), credentials)) {
      return client.discoverReports(ReplicaClient.REPORT_TIMEOUT).size();
    }
  }
}
