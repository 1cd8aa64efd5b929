package org.treeplan.node.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.ratis.thirdparty.io.grpc.Server;
import org.apache.ratis.thirdparty.io.grpc.ServerServiceDefinition;
import org.apache.ratis.thirdparty.io.grpc.netty.GrpcSslContexts;
import org.apache.ratis.thirdparty.io.grpc.netty.NettyServerBuilder;
import org.apache.ratis.thirdparty.io.grpc.stub.ServerCalls;
import org.apache.ratis.thirdparty.io.netty.handler.ssl.SslContextBuilder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.treeplan.node.tls.Credentials;
import org.treeplan.node.tls.Tls;

/** Runs one replica of this release beside two that serve the replica protocol of format 7. */
@Timeout(120)
class MixedReleaseTest {
  private static final String FORMAT_7_SERVICE = "treeplan.replica.v2";

  @TempDir Path directory;
  private final AtomicInteger callCount = new AtomicInteger();

  @ClusterTest
  void replicaThatIsUpgradedAloneWaitsForTheOthers() throws Exception {
    List<Server> servers = new ArrayList<>();
    try (var cluster = TestCluster.startWithCommands(directory)) {
      cluster.stopReplicas();
      servers.add(startFormat7Server(cluster.getConfig(1)));
      servers.add(startFormat7Server(cluster.getConfig(2)));

      cluster.startReplica(0);

      String reason = "the replicas [1, 2] run a release with another ledger format";
      cluster.assertRecoveryBlocks(0, reason);
      assertThatThrownBy(() -> cluster.createBackup(directory.resolve("backup.zip"), false))
          .hasMessageContaining(reason);
      assertThat(callCount).hasValue(0);
      for (Server server : servers) {
        server.shutdownNow().awaitTermination();
      }
      cluster.startReplicas();
      cluster.assertConfirmedCommands();
    } finally {
      servers.forEach(Server::shutdownNow);
    }
  }

  private Server startFormat7Server(RaftConfig config) throws IOException {
    Credentials credentials = Credentials.read(config.credentialsDirectory());
    return NettyServerBuilder.forAddress(new InetSocketAddress(config.bindHost(), config.getPort()))
        .sslContext(
            GrpcSslContexts.configure(
                    SslContextBuilder.forServer(Tls.createKeyManager(credentials)))
                .build())
        .addService(
            ServerServiceDefinition.builder(FORMAT_7_SERVICE)
                .addMethod(
                    ReplicaProtocol.GET_REPORT.toBuilder()
                        .setFullMethodName(FORMAT_7_SERVICE + "/GetReport")
                        .build(),
                    ServerCalls.asyncUnaryCall((request, observer) -> callCount.incrementAndGet()))
                .build())
        .build()
        .start();
  }
}
