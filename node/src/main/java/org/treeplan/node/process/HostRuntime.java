package org.treeplan.node.process;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.treeplan.node.config.AgentConfig;
import org.treeplan.node.config.HostConfig;
import org.treeplan.node.config.ReplicaStore;
import org.treeplan.node.crypto.NativeCryptography;
import org.treeplan.node.devices.DeviceStore;
import org.treeplan.node.fault.AgentFaultInjector;
import org.treeplan.node.fault.AgentTrafficMeter;
import org.treeplan.node.fault.LinkFaultInjector;
import org.treeplan.node.hostapi.HomePlans;
import org.treeplan.node.hostapi.HostApi;
import org.treeplan.node.hostapi.PrivacyFloors;
import org.treeplan.node.hostapi.SignInRoute;
import org.treeplan.node.plans.MeterStore;
import org.treeplan.node.plans.PlanStore;
import org.treeplan.node.plans.RoundFiles;
import org.treeplan.node.storage.DirectoryLock;
import org.treeplan.node.tls.Credentials;
import org.treeplan.node.transport.EventLoopScheduler;
import org.treeplan.node.transport.HostDirectory;
import org.treeplan.node.transport.Transport;
import org.treeplan.node.transport.TransportSettings;
import org.treeplan.node.upgrade.HostUpgrade;
import org.treeplan.protocol.authority.DropCounter;
import org.treeplan.protocol.host.HostEnvironment;
import org.treeplan.protocol.host.HostNode;
import org.treeplan.protocol.host.HostQueries;
import org.treeplan.protocol.message.Message;

/** A running host without its HTTP server: data directory, plan store, transport and agents. */
public final class HostRuntime {
  /** Adds plans to the store before any agent can join a run. */
  @FunctionalInterface
  public interface PlanImporter {
    void importPlans(List<AgentConfig> agents, PlanStore store) throws IOException;
  }

  private final LinkFaultInjector linkFaults = new LinkFaultInjector();
  private final AgentTrafficMeter trafficMeter = new AgentTrafficMeter();
  private final DropCounter drops = new DropCounter();
  private final NodeProcess process;
  private final HostConfig config;
  private final Credentials credentials;
  private final AgentFaultInjector agentFaults;
  private final Transport<Message> transport;
  private final HostNode node;
  private final HostApi api;
  private final RoundFiles rounds;

  HostRuntime(
      NodeProcess process,
      Path configDirectory,
      Path dataDirectory,
      EventLoopScheduler scheduler,
      PlanImporter importer,
      boolean locksDirectory)
      throws IOException {
    this.process = process;
    process.addService(scheduler);
    config = HostConfig.read(configDirectory);
    credentials = Credentials.readForPeer(configDirectory, config.number());
    agentFaults =
        new AgentFaultInjector(
            config.agents().stream()
                .collect(Collectors.toMap(AgentConfig::id, AgentConfig::number)),
            System::nanoTime);
    if (locksDirectory) {
      process.addService(DirectoryLock.acquire(dataDirectory));
    }
    HostUpgrade.convertIfNeeded(config, dataDirectory, Instant.now());
    PlanStore store = new PlanStore(dataDirectory.resolve("plans"));
    importer.importPlans(config.agents(), store);
    HostDirectory directory =
        new HostDirectory(new ReplicaStore(config.cluster(), configDirectory, dataDirectory));
    rounds =
        process.addService(
            new RoundFiles(
                dataDirectory.resolve("rounds"),
                InstantSource.system(),
                credentials.certificate().getPublicKey().getEncoded()));
    transport =
        process.addTransport(
            credentials, scheduler, directory, TransportSettings.createDefault(), linkFaults);
    var meters = new MeterStore(dataDirectory.resolve("meter"), store);
    var homePlans =
        new HomePlans(
            config,
            store,
            rounds,
            new DeviceStore(dataDirectory.resolve("devices"), config.cluster().timeZone()),
            meters);
    HostEnvironment environment =
        new HostEnvironment(
            scheduler,
            transport,
            new KeystreamRandom(),
            NativeCryptography.create(credentials.authority().getPublicKey()),
            homePlans,
            meters,
            rounds,
            agentFaults,
            drops);
    node =
        new HostNode(
            environment,
            config.number(),
            config.agents().stream().map(AgentConfig::toIdentity).toList());
    api =
        new HostApi(
            config,
            node,
            homePlans,
            new SignInRoute(config.choosePageToken(), dataDirectory),
            new PrivacyFloors(configDirectory, node::setMinMoversFloor));
    node.watchGateways(directory.getKnownGateways(), directory::replaceGateways);
    meters.setListener((date, agent) -> node.notifyReadings(agent, date));
    transport.setSendObserver(trafficMeter::recordMessage);
    transport.setDisconnectListener(node::onDisconnected);
    transport.start(node::receive);
    node.start();
    process.<AutoCloseable>addService(
        () ->
            CompletableFuture.runAsync(node::storePolledTokens, scheduler)
                .get(1, TimeUnit.SECONDS));
  }

  /**
   * Starts a host inside this process, on {@code scheduler}, which {@link #stop} closes. The caller
   * keeps other processes out of {@code dataDirectory}, which saves a file descriptor per host.
   */
  public static HostRuntime start(
      Path configDirectory, Path dataDirectory, EventLoopScheduler scheduler, PlanImporter importer)
      throws IOException {
    return NodeProcess.create(
        process ->
            new HostRuntime(
                process,
                configDirectory,
                dataDirectory,
                scheduler,
                importer,
                /* locksDirectory= */ false));
  }

  /** Closes the connection and finishes the writes. Must not be called on the scheduler. */
  public void stop() {
    process.close();
  }

  public HostConfig getConfig() {
    return config;
  }

  public Credentials getCredentials() {
    return credentials;
  }

  public HostQueries getQueries() {
    return node;
  }

  public RoundFiles getRounds() {
    return rounds;
  }

  public HostApi getApi() {
    return api;
  }

  public AgentFaultInjector getAgentFaults() {
    return agentFaults;
  }

  public LinkFaultInjector getLinkFaults() {
    return linkFaults;
  }

  public AgentTrafficMeter getTrafficMeter() {
    return trafficMeter;
  }

  public Transport<Message> getTransport() {
    return transport;
  }

  public DropCounter getDrops() {
    return drops;
  }
}
