package org.treeplan.node.process;

import java.io.IOException;
import java.nio.file.Path;
import java.time.InstantSource;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.treeplan.migration.MigratingStateMachine;
import org.treeplan.node.config.ClusterConfig;
import org.treeplan.node.config.InitialRegistry;
import org.treeplan.node.config.LedgerConfig;
import org.treeplan.node.fault.FaultRoutes;
import org.treeplan.node.fault.LinkFaultInjector;
import org.treeplan.node.ledgerapi.LedgerAccess;
import org.treeplan.node.ledgerapi.LedgerApi;
import org.treeplan.node.raft.RaftConfig;
import org.treeplan.node.raft.RatisLog;
import org.treeplan.node.storage.FileBuffer;
import org.treeplan.node.tls.CertificateAuthority;
import org.treeplan.node.tls.Certificates;
import org.treeplan.node.tls.Credentials;
import org.treeplan.node.transport.EventLoopScheduler;
import org.treeplan.node.transport.PeerDirectory;
import org.treeplan.node.transport.RegistryDirectory;
import org.treeplan.node.transport.ShardedTransport;
import org.treeplan.node.transport.Transport;
import org.treeplan.node.transport.TransportSettings;
import org.treeplan.node.upgrade.LedgerUpgrade;
import org.treeplan.protocol.authority.DropCounter;
import org.treeplan.protocol.coordinator.ReplicaNode;
import org.treeplan.protocol.gateway.Gateway;
import org.treeplan.protocol.gateway.GatewayNode;
import org.treeplan.protocol.ledger.Ledger;
import org.treeplan.protocol.ledger.LedgerState;
import org.treeplan.protocol.ledger.ReplicaEnvironment;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.registry.Registry;

/** Wires a ledger replica: replicated log, state machine, transport and HTTP API. */
public final class LedgerProcess {
  private static final Logger LOG = LoggerFactory.getLogger(LedgerProcess.class);

  private final InstantSource clock = InstantSource.system();
  private final LinkFaultInjector linkFaults = new LinkFaultInjector();
  private final DropCounter drops = new DropCounter();
  private final ProcessSettings settings;
  private final LedgerConfig config;
  private final Credentials credentials;
  private final CertificateAuthority authority;
  private final LedgerState state;

  private LedgerProcess(ProcessSettings settings) throws IOException {
    this.settings = settings;
    Path directory = settings.configDirectory();
    config = LedgerConfig.read(directory);
    credentials =
        Credentials.readForPeer(directory, Certificates.getReplicaPeer(config.replicaIndex()));
    authority = CertificateAuthority.read(directory);
    Registry registry = InitialRegistry.read(directory).createRegistry();
    state =
        new LedgerState(registry, registry.getHostCount(), this::createBuffer, FileBuffer.EXECUTOR);
  }

  private FileBuffer createBuffer() {
    return new FileBuffer(settings.dataDirectory());
  }

  /** Returns once the HTTP API is served. It responds 503 until the log has recovered. */
  public static NodeProcess start(ProcessSettings settings) throws IOException {
    return NodeProcess.start(new LedgerProcess(settings)::startServices);
  }

  private void startServices(NodeProcess process) throws IOException {
    LedgerUpgrade.copyEarlierLog(settings.dataDirectory());
    var migrating = new MigratingStateMachine(state, this::createBuffer);
    RatisLog log =
        process.addService(
            RatisLog.start(
                RaftConfig.read(settings.configDirectory(), settings.dataDirectory()),
                migrating,
                () -> state.readRegistry(Registry::getReplicaSet).replicas()));
    var unused = log.awaitFailure().thenAccept(process::reportFailure);
    Ledger ledger = new Ledger(new LedgerUpgrade(log, migrating, settings.dataDirectory()), state);

    EventLoopScheduler scheduler = new EventLoopScheduler();
    PeerDirectory directory = new RegistryDirectory(config.cluster(), ledger);
    Transport<Message> transport =
        process.addTransport(
            credentials, scheduler, directory, TransportSettings.createForReplica(), linkFaults);
    ShardedTransport<Message> hostTransport =
        process.addService(
            new ShardedTransport<>(
                transport, new EventLoopScheduler("treeplan-relay"), Shardings.HOSTS));
    var gateway = new GatewayNode(hostTransport, hostTransport, drops);
    ShardedTransport<Message> gatewayTransport =
        process.addService(new ShardedTransport<>(transport, scheduler, Shardings.GATEWAYS));
    ReplicaNode node =
        new ReplicaNode(
            new ReplicaEnvironment(
                ledger,
                authority.toLedgerKey(),
                gatewayTransport,
                gatewayTransport,
                clock::millis,
                drops,
                config.cluster().listReplicaRecords()),
            Gateway.createProxy(gateway, hostTransport));
    ClusterConfig.Replica replica = config.getReplica();
    transport.setDisconnectListener(node::onDisconnected);
    transport.start(node::receive);
    gatewayTransport.start(node::receive, node::onDisconnected);
    hostTransport.start(gateway::receive, gateway::onDisconnected);
    transport.listen(
        settings.getTransportBindAddress(replica.transportAddress()),
        Shardings.HANDSHAKE_THREAD_COUNT);
    node.start();

    LedgerApi api =
        process.addService(
            new LedgerApi(
                ledger,
                config.cluster(),
                config.replicaIndex(),
                authority,
                log::pollHealth,
                clock));
    process.startHttpServer(
        settings.getApiBindAddress(replica.apiAddress()),
        credentials,
        api,
        transport,
        drops,
        routes -> {
          if (settings.enablesFaultInjection()) {
            new FaultRoutes(routes, new LedgerAccess(ledger)::isOperatorLocally)
                .registerOperatorRoutes(linkFaults);
          }
        });
    api.startTimer();
    LOG.info(
        "Ledger replica {} serves at {}",
        config.replicaIndex(),
        settings.apiAddress().orElse(replica.apiAddress()).toHttpsUrl());
  }
}
