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
import org.treeplan.node.config.ClusterConfig;
import org.treeplan.node.config.ConfigFiles;
import org.treeplan.node.config.Endpoint;
import org.treeplan.node.http.Json;
import org.treeplan.protocol.registry.GatewayRecord;
import org.treeplan.protocol.runtime.Peers;

/**
 * The directory of a host, whose only peers are gateways. It stores the list of standalone
 * gateways, so that restarting hosts do not all depend on the replicas' capacity.
 */
public final class HostDirectory extends ClusterDirectory {
  private static final Logger LOG = LoggerFactory.getLogger(HostDirectory.class);

  record GatewayFile(int version, List<GatewayRecord> gateways) {}

  private final Path file;
  private List<GatewayRecord> standaloneGateways = List.of();
  private Map<Integer, Endpoint> addressesByPeer = Map.of();
  private List<Integer> gatewayPeers = getReplicas();
  private long keyVersion;

  public HostDirectory(ClusterConfig cluster, Path dataDirectory) {
    super(cluster);
    file = dataDirectory.resolve("gateways.json");
    try {
      if (Files.exists(file)) {
        setGateways(ConfigFiles.readFile(file, GatewayFile.class).gateways());
      }
    } catch (IOException | RuntimeException e) {
      LOG.warn("Ignoring {}, which the ledger will replace: {}", file, e.toString());
    }
  }

  public List<GatewayRecord> getStandaloneGateways() {
    return standaloneGateways;
  }

  /** Uses {@code gateways} from now on, and after a restart. */
  public void replaceGateways(List<GatewayRecord> gateways) {
    setGateways(gateways);
    try {
      // No fsync blocks the event loop, because a damaged file is ignored.
      Files.writeString(file, Json.format(new GatewayFile(ConfigFiles.VERSION, gateways)));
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
        authorizeGateway(standaloneGateways, peer, keyFingerprint));
  }

  private void setGateways(List<GatewayRecord> gateways) {
    Map<Integer, Endpoint> addresses = new LinkedHashMap<>();
    gateways.forEach(
        gateway ->
            addresses.put(
                Peers.getGatewayPeer(gateway.number()), Endpoint.parse(gateway.address())));
    keyVersion = GatewayRecord.computeListHash(gateways);
    standaloneGateways = gateways;
    addressesByPeer = addresses;
    gatewayPeers = Stream.concat(getReplicas().stream(), addresses.keySet().stream()).toList();
  }
}
