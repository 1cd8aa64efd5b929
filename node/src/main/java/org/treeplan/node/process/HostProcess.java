package org.treeplan.node.process;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.treeplan.node.config.AgentConfig;
import org.treeplan.node.config.Endpoint;
import org.treeplan.node.config.HostConfig;
import org.treeplan.node.fault.AgentFaultInjector;
import org.treeplan.node.fault.AgentTrafficMeter;
import org.treeplan.node.fault.FaultRoutes;
import org.treeplan.node.fault.LinkFaultInjector;
import org.treeplan.node.hostapi.HostApi;
import org.treeplan.node.plans.PlanStore;
import org.treeplan.node.storage.DirectoryLock;
import org.treeplan.node.tls.Credentials;
import org.treeplan.node.transport.CachingDirectory;
import org.treeplan.node.transport.EventLoopScheduler;
import org.treeplan.node.transport.PeerDirectory;
import org.treeplan.node.transport.Transport;
import org.treeplan.node.transport.TransportSettings;
import org.treeplan.protocol.host.HostEnvironment;
import org.treeplan.protocol.host.HostNode;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.registry.Fingerprints;
import org.treeplan.protocol.run.TopologyCache;
import org.treeplan.protocol.schema.Codec;

/** Wires a host: plan store, transport, agents and HTTP API. */
public final class HostProcess {
  private static final Logger LOG = LoggerFactory.getLogger(HostProcess.class);
  private static final long MAINTENANCE_INTERVAL_MINUTES = 10;

  /** Adds plans to the store before any agent can join a run. */
  @FunctionalInterface
  public interface PlanImporter {
    void importPlans(List<AgentConfig> agents, PlanStore store) throws IOException;
  }

  private final ProcessSettings settings;
  private final HostConfig config;
  private final Credentials credentials;
  private final LinkFaultInjector linkFaults = new LinkFaultInjector();
  private final AgentFaultInjector agentFaults;
  private final AgentTrafficMeter trafficMeter = new AgentTrafficMeter();

  private HostProcess(ProcessSettings settings) throws IOException {
    this.settings = settings;
    config = HostConfig.read(settings.configDirectory());
    credentials = Credentials.readForPeer(settings.configDirectory(), config.number());
    agentFaults =
        new AgentFaultInjector(
            config.agents().stream()
                .collect(Collectors.toMap(AgentConfig::id, AgentConfig::number)),
            System::nanoTime);
  }

  /** Returns once the HTTP API is served, whether or not the ledger is reachable. */
  public static NodeProcess start(ProcessSettings settings, PlanImporter importer)
      throws IOException {
    return NodeProcess.start(process -> new HostProcess(settings).startServices(process, importer));
  }

  private void startServices(NodeProcess process, PlanImporter importer) throws IOException {
    process.addService(DirectoryLock.acquire(settings.dataDirectory()));
    PlanStore store = new PlanStore(settings.dataDirectory().resolve("plans"));
    importer.importPlans(config.agents(), store);

    // The transport finds hosts through the node, which in turn sends through the transport.
    CompletableFuture<HostNode> createdNode = new CompletableFuture<>();
    EventLoopScheduler scheduler = new EventLoopScheduler();
    PeerDirectory directory =
        new CachingDirectory(
            config.cluster(),
            scheduler,
            hosts -> createdNode.thenCompose(created -> created.findHosts(hosts)));
    Transport<Message> transport =
        process.addService(
            new Transport<>(
                Codec.of(Message.class),
                credentials,
                scheduler,
                directory,
                TransportSettings.createForHost(),
                linkFaults));
    HostEnvironment environment =
        new HostEnvironment(
            scheduler, transport, new KeystreamRandom(), store, agentFaults, TopologyCache::new);
    BinaryOperator<byte[]> keyAgreement = NativeKeyAgreement.createFunction();
    HostNode node =
        new HostNode(
            environment,
            config.number(),
            config.agents().stream().map(agent -> agent.toIdentity(keyAgreement)).toList());
    createdNode.complete(node);

    transport.setSendObserver(trafficMeter::recordMessage);
    transport.start(node::receive);
    Optional<InetSocketAddress> listenAddress =
        settings
            .transportAddress()
            .map(Endpoint::toSocketAddress)
            .or(() -> Optional.ofNullable(config.transportAddress()).map(Endpoint::toBindAddress));
    if (listenAddress.isPresent()) {
      transport.listen(listenAddress.get());
    }
    node.start();
    startApi(process, new HostApi(config, node, store), transport);
  }

  private void startApi(NodeProcess process, HostApi api, Transport<Message> transport) {
    ScheduledExecutorService maintenance =
        Executors.newSingleThreadScheduledExecutor(task -> new Thread(task, "maintenance"));
    process.<AutoCloseable>addService(maintenance::shutdown);
    var unused =
        maintenance.scheduleWithFixedDelay(
            api::runMaintenance,
            MAINTENANCE_INTERVAL_MINUTES,
            MAINTENANCE_INTERVAL_MINUTES,
            TimeUnit.MINUTES);

    Endpoint address = settings.apiAddress().orElse(config.apiAddress());
    process.startHttpServer(
        address.toSocketAddress(),
        credentials,
        api,
        transport,
        routes -> {
          if (settings.enablesFaultInjection()) {
            FaultRoutes faultRoutes = new FaultRoutes(routes, this::isHostToken);
            faultRoutes.registerAgentRoute(agentFaults);
            faultRoutes.registerLinkRoute(linkFaults);
            faultRoutes.registerTrafficRoutes(trafficMeter);
          }
        });
    LOG.info(
        "Host {} serves {} agents at {}",
        config.name(),
        config.agents().size(),
        address.toHttpsUrl());
  }

  private boolean isHostToken(String token) {
    return Fingerprints.hashToken(token).equals(Fingerprints.hashToken(config.apiToken()));
  }
}
