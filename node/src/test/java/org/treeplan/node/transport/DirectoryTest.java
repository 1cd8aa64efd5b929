package org.treeplan.node.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.treeplan.node.config.ClusterConfig;
import org.treeplan.node.config.Endpoint;
import org.treeplan.node.config.ReplicaStore;
import org.treeplan.protocol.message.Reply;
import org.treeplan.protocol.registry.GatewayRecord;
import org.treeplan.protocol.registry.HostRecord;
import org.treeplan.protocol.registry.ReplicaRecord;
import org.treeplan.protocol.runtime.RefusedException;

class DirectoryTest {
  private static final Endpoint ADDRESS = Endpoint.createLoopback(7400);
  private static final ClusterConfig CLUSTER =
      new ClusterConfig(
          List.of(new ClusterConfig.Replica(ADDRESS, ADDRESS, ADDRESS)), ZoneOffset.UTC, 900);

  private final List<CompletableFuture<Reply.Hosts>> queries = new ArrayList<>();
  private final GatewayDirectory gateway =
      new GatewayDirectory(
          new ReplicaStore(CLUSTER, Path.of("absent"), Path.of("absent")),
          Runnable::run,
          hosts -> {
            queries.add(new CompletableFuture<>());
            return queries.get(queries.size() - 1);
          });

  @Test
  void aGatewayAnswersALookupOnlyFromALaterQuery() {
    var beforeRotation = gateway.authorizePeer(5, "old");
    var afterRotation = gateway.authorizePeer(5, "old");
    var newKey = gateway.authorizePeer(5, "new");

    queries.get(0).complete(createReply("old"));
    queries.get(1).complete(createReply("new"));

    assertThat(queries).hasSize(2);
    assertThat(beforeRotation).isCompletedWithValue(Authorization.of(PeerKind.HOME));
    assertThat(afterRotation).isCompletedWithValue(Authorization.REVOKED);
    assertThat(newKey).isCompletedWithValue(Authorization.of(PeerKind.HOME));
  }

  @Test
  void aGatewayDoesNotReportAnUnknownHostAsRevoked() {
    var lookup = gateway.authorizePeer(6, "key");
    queries.get(0).complete(createReply("key"));
    assertThat(lookup).isCompletedWithValue(Authorization.UNKNOWN);
  }

  @Test
  void aGatewayAuthorizesNoHostWithoutTheLedger() {
    var lookups = List.of(gateway.authorizePeer(5, "key"), gateway.authorizePeer(6, "key"));
    queries
        .get(0)
        .completeExceptionally(
            new RefusedException(RefusedException.Reason.UNAVAILABLE, "no quorum"));
    assertThat(lookups).allMatch(CompletableFuture::isCompletedExceptionally);
  }

  @Test
  void aHostReplacesADamagedGatewayListAndChecksItsKeys(@TempDir Path directory)
      throws IOException {
    Files.writeString(directory.resolve("gateways.json"), "{\"version\": 1, \"gatew");
    HostDirectory host = new HostDirectory(new ReplicaStore(CLUSTER, directory, directory));
    assertThat(host.getGateways()).containsExactly(-1);
    host.replaceGateways(
        new Reply.Gateways(
            List.of(new GatewayRecord(1, "north", ADDRESS.toString(), "key")), List.of()));

    HostDirectory restarted = new HostDirectory(new ReplicaStore(CLUSTER, directory, directory));
    assertThat(restarted.getGateways()).containsExactly(-1, -1002);
    assertThat(restarted.authorizePeer(-1002, "key").join().kind()).isPresent();
    assertThat(restarted.authorizePeer(-1002, "other").join().kind()).isEmpty();
    assertThat(restarted.authorizePeer(-1001, "key").join().kind()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"config", "data"})
  void aHostFindsAMovedReplicaWithEitherCopyOfTheList(String lostName, @TempDir Path directory)
      throws IOException {
    ReplicaStore store = storeMovedReplica(directory);
    Files.writeString(
        directory.resolve(lostName).resolve("replicas.json"), "{\"version\": 1, \"cu");

    HostDirectory restarted = new HostDirectory(store);
    assertThat(restarted.getGateways()).containsExactly(-5);
    assertThat(restarted.findAddress(-5)).hasValue(Endpoint.createLoopback(2));
    assertThat(restarted.authorizePeer(-1, "key").join().kind()).isEmpty();
  }

  @Test
  void anEditedConfigurationReplacesTheStoredReplicas(@TempDir Path directory) throws IOException {
    ReplicaStore store = storeMovedReplica(directory);
    ClusterConfig edited = CLUSTER.withReplicas(List.of(createReplica(2, 3)));
    var restarted =
        new HostDirectory(new ReplicaStore(edited, store.configDirectory(), store.dataDirectory()));
    assertThat(restarted.getGateways()).containsExactly(-3);
  }

  private static ReplicaStore storeMovedReplica(Path directory) throws IOException {
    var store =
        new ReplicaStore(
            CLUSTER, Files.createDirectory(directory.resolve("config")), directory.resolve("data"));
    new HostDirectory(store)
        .replaceGateways(new Reply.Gateways(List.of(), List.of(createReplica(4, 2))));
    return store;
  }

  private static ReplicaRecord createReplica(int number, int port) {
    String address = Endpoint.createLoopback(port).toString();
    return new ReplicaRecord(number, address, address, address);
  }

  private static Reply.Hosts createReply(String keyFingerprint) {
    return new Reply.Hosts(
        List.of(new HostRecord(5, "home", Optional.empty(), Optional.of(keyFingerprint))), 0);
  }
}
