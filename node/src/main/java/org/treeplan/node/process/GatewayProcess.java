package org.treeplan.node.process;

import io.javalin.config.RoutesConfig;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.treeplan.node.config.GatewayConfig;
import org.treeplan.node.config.ReplicaStore;
import org.treeplan.node.fault.FaultRoutes;
import org.treeplan.node.fault.LinkFaultInjector;
import org.treeplan.node.http.HttpApi;
import org.treeplan.node.tls.Credentials;
import org.treeplan.node.transport.EventLoopScheduler;
import org.treeplan.node.transport.GatewayDirectory;
import org.treeplan.node.transport.ShardedTransport;
import org.treeplan.node.transport.Transport;
import org.treeplan.node.transport.TransportSettings;
import org.treeplan.protocol.authority.DropCounter;
import org.treeplan.protocol.gateway.StandaloneGateway;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.message.Reply;
import org.treeplan.protocol.runtime.Peers;
import org.treeplan.protocol.runtime.RefusedException;

/**
 * Wires a standalone gateway: transport, relay and the HTTP routes for monitoring. It stores only
 * the list of replicas.
 */
public final class GatewayProcess implements HttpApi {
  private static final Logger LOG = LoggerFactory.getLogger(GatewayProcess.class);

  /** Only monitoring uses them. As many descriptors again are left to the JVM. */
  private static final int MAX_HTTP_CONNECTIONS = 256;

  private static final long SUPERVISION_INTERVAL_NANOS = 100_000_000;

  private static final long LEADER_SEARCH_INTERVAL_NANOS = 2_000_000_000;

  private final EventLoopScheduler scheduler = new EventLoopScheduler();
  private final LinkFaultInjector linkFaults = new LinkFaultInjector();
  private final DropCounter drops = new DropCounter();
  private final GatewayConfig config;
  private final Credentials credentials;
  private final Transport<Message> transport;
  private final ShardedTransport<Message> hostTransport;
  private final StandaloneGateway node;

  private GatewayProcess(NodeProcess process, ProcessSettings settings) throws IOException {
    Path configDirectory = settings.configDirectory();
    process.addService(scheduler);
    config = GatewayConfig.read(configDirectory);
    credentials = Credentials.readForPeer(configDirectory, Peers.getGatewayPeer(config.number()));
    GatewayDirectory directory =
        new GatewayDirectory(
            new ReplicaStore(config.cluster(), configDirectory, settings.dataDirectory()),
            scheduler,
            this::fetchHosts);
    transport =
        process.addTransport(
            credentials,
            scheduler,
            directory,
            TransportSettings.createForGateway(2 * MAX_HTTP_CONNECTIONS),
            linkFaults);
    hostTransport =
        process.addService(new ShardedTransport<>(transport, scheduler, Shardings.HOSTS));
    node =
        new StandaloneGateway(
            credentials.getPeer(),
            hostTransport,
            hostTransport,
            drops,
            new SecureRandom(),
            () -> {
              directory.invalidateKeys();
              transport.reauthorizePeers();
              hostTransport.reauthorizePeers();
            },
            hostTransport::reauthorizeKeys);
    node.watchGateways(
        new Reply.Gateways(List.of(), directory.getReplicaRecords()),
        list -> {
          directory.replaceReplicas(list);
          if (!node.hasLeader()) {
            directory.alternateAddresses(list);
          }
        });
  }

  /** Returns once the HTTP routes are served. Health is 503 until the ledger's leader answers. */
  public static NodeProcess start(ProcessSettings settings) throws IOException {
    return NodeProcess.start(
        process -> new GatewayProcess(process, settings).startServices(process, settings));
  }

  @Override
  public void registerRoutes(RoutesConfig routes) {}

  @Override
  public int getMaxConnections() {
    return MAX_HTTP_CONNECTIONS;
  }

  @Override
  public String getOpenApiResource() {
    return "/org/treeplan/node/process/gateway-openapi.yaml";
  }

  @Override
  public CompletableFuture<?> checkHealth() {
    return CompletableFuture.supplyAsync(
        () -> {
          if (!node.hasLeader()) {
            throw new RefusedException(
                RefusedException.Reason.UNAVAILABLE,
                "the ledger's leader is unreachable, or this gateway has been removed");
          }
          return Map.of("status", "ok");
        },
        scheduler);
  }

  @Override
  public void registerMetrics(MeterRegistry registry) {}

  private void startServices(NodeProcess process, ProcessSettings settings) throws IOException {
    transport.setDisconnectListener(node::onDisconnected);
    transport.start(node::receive);
    hostTransport.start(node::receive, node::onDisconnected);
    transport.listen(
        settings.getTransportBindAddress(config.transportAddress()),
        Shardings.HANDSHAKE_THREAD_COUNT);
    node.start();
    scheduler.execute(this::superviseHandshakes);
    scheduler.execute(this::searchLeader);
    process.startHttpServer(
        settings.getApiBindAddress(config.apiAddress()),
        credentials,
        this,
        transport,
        drops,
        routes -> {
          if (settings.enablesFaultInjection()) {
            new FaultRoutes(routes, config.apiToken()).registerOperatorRoutes(linkFaults);
          }
        });
    LOG.info("Gateway {} accepts hosts at {}", config.name(), config.transportAddress());
  }

  private void searchLeader() {
    scheduler.schedule(LEADER_SEARCH_INTERVAL_NANOS, this::searchLeader);
    node.fetchListIfLeaderless();
  }

  /** Without the ledger no key can be checked, while all homes look for another gateway. */
  private void superviseHandshakes() {
    scheduler.schedule(SUPERVISION_INTERVAL_NANOS, this::superviseHandshakes);
    transport.pauseHandshakes(!node.hasLeader());
  }

  private CompletableFuture<Reply.Hosts> fetchHosts(int[] hosts) {
    return node.fetchHosts(hosts);
  }
}
