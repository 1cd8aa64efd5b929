package org.treeplan.node.transport;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.treeplan.node.config.ConfigFiles;
import org.treeplan.node.config.Endpoint;
import org.treeplan.node.config.ReplicaStore;
import org.treeplan.node.http.Json;
import org.treeplan.protocol.message.Reply;
import org.treeplan.protocol.registry.GatewayRecord;
import org.treeplan.protocol.registry.ReplicaRecord;
import org.treeplan.protocol.runtime.Peers;

/**
 * The directory of a host, whose only peers are gateways. It stores the lists of replicas and of
 * standalone gateways, so that restarting hosts do not all depend on the replicas' capacity.
 */
public final class HostDirectory extends ClusterDirectory {
  public static final String FILE_NAME = "gateways.json";

  private static final Logger LOG = LoggerFactory.getLogger(HostDirectory.class);

  record GatewayFile(int version, List<GatewayRecord> gateways) {}

  private final Path file;
  private final ReplicaStore store;
  private Reply.Gateways known;
  private Map<Integer, Endpoint> addressesByPeer = Map.of();
  private List<Integer> gatewayPeers = List.of();
  private long keyVersion;

  public HostDirectory(ReplicaStore store) {
    super(store.cluster());
    this.store = store;
    file = store.dataDirectory().resolve(FILE_NAME);
    known = new Reply.Gateways(List.of(), store.readReplicas());
    setGateways(known);
    try {
      if (Files.exists(file)) {
        setGateways(
            new Reply.Gateways(
                ConfigFiles.readFile(file, GatewayFile.class).gateways(), known.replicas()));
      }
    } catch (IOException | RuntimeException e) {
      LOG.warn("Ignoring {}, which the ledger will replace: {}", file, e.toString());
    }
  }

  public Reply.Gateways getKnownGateways() {
    return known;
  }

  /** Uses {@code list} from now on, and after a restart. */
  public void replaceGateways(Reply.Gateways list) {
    if (!list.replicas().equals(known.replicas())) {
      store.writeReplicas(list.replicas());
    }
    setGateways(list);
    try {
      // No fsync blocks the event loop, because a damaged file is ignored.
      Files.writeString(file, Json.format(new GatewayFile(ConfigFiles.VERSION, list.gateways())));
    } catch (IOException e) {
      LOG.warn("Cannot store the list of gateways in {}: {}", file, e.toString());
    }
  }

  @Override
  public List<Integer> getGateways() {
    return gatewayPeers;
  }

  @Override
  public Optional<Endpoint> findAddress(int peer) {
    return super.findAddress(peer).or(() -> Optional.ofNullable(addressesByPeer.get(peer)));
  }

  @Override
  public long getKeyVersion() {
    return keyVersion;
  }

  @Override
  CompletableFuture<Authorization> authorizeOtherPeer(int peer, String keyFingerprint) {
    return CompletableFuture.completedFuture(
        authorizeGateway(known.gateways(), peer, keyFingerprint));
  }

  @Override
  List<ReplicaRecord> getReplicaRecords() {
    return known.replicas();
  }

  private void setGateways(Reply.Gateways list) {
    Map<Integer, Endpoint> addresses = new LinkedHashMap<>();
    list.gateways()
        .forEach(
            gateway ->
                addresses.put(
                    Peers.getGatewayPeer(gateway.number()), Endpoint.parse(gateway.address())));
    keyVersion = list.computeHash();
    known = list;
    addressesByPeer = addresses;
    gatewayPeers = Stream.concat(getReplicas().stream(), addresses.keySet().stream()).toList();
  }
}
