package org.treeplan.node.process;

import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.treeplan.node.config.Endpoint;
import org.treeplan.node.config.HostConfig;
import org.treeplan.node.config.MqttConfig;
import org.treeplan.node.config.OcppConfig;
import org.treeplan.node.fault.FaultRoutes;
import org.treeplan.node.hostapi.HostApi;
import org.treeplan.node.mqtt.MqttPublisher;
import org.treeplan.node.ocpp.CentralSystem;
import org.treeplan.node.runtime.HeapBudget;
import org.treeplan.node.transport.EventLoopScheduler;

/**
 * Wires a host process: a {@link HostRuntime}, its HTTP server, its maintenance timer and its
 * integrations.
 */
public final class HostProcess {
  private static final Logger LOG = LoggerFactory.getLogger(HostProcess.class);
  private static final long MAINTENANCE_INTERVAL_MINUTES = 10;

  /** A disk whose syncs stall must still serve the stored instructions. */
  private static final Duration FIRST_PLANNING_TIMEOUT = Duration.ofSeconds(10);

  private final ProcessSettings settings;
  private final HostRuntime host;
  private final HostConfig config;

  private HostProcess(ProcessSettings settings, HostRuntime host) {
    this.settings = settings;
    this.host = host;
    config = host.getConfig();
  }

  /** Returns once the HTTP API is served, whether or not the ledger is reachable. */
  public static NodeProcess start(ProcessSettings settings, HostRuntime.PlanImporter importer)
      throws IOException {
    return NodeProcess.start(
        process -> {
          HostRuntime host =
              new HostRuntime(
                  process,
                  settings.configDirectory(),
                  settings.dataDirectory(),
                  new EventLoopScheduler(),
                  importer,
                  /* locksDirectory= */ true);
          var hostProcess = new HostProcess(settings, host);
          hostProcess.startMaintenance(process, host.getApi());
          Optional<OcppConfig> ocpp = OcppConfig.readIfPresent(settings.configDirectory());
          if (ocpp.isPresent()) {
            process.addService(
                CentralSystem.start(
                    ocpp.get(),
                    host.getConfig().agents(),
                    host.getApi().getDeviceControl(),
                    () -> host.getApi().getInstructions().getCurrentTime().toInstant(),
                    settings.dataDirectory()));
          }
          // After the chargers are registered, because MQTT accounts only for the other devices.
          Optional<MqttConfig> mqtt = MqttConfig.readIfPresent(settings.configDirectory());
          if (mqtt.isPresent()) {
            process.addService(
                MqttPublisher.start(
                    mqtt.get(),
                    settings.configDirectory(),
                    settings.dataDirectory(),
                    host.getConfig(),
                    host.getQueries(),
                    host.getApi().getInstructions(),
                    host.getApi().getDeviceControl(),
                    host.getApi().getMeters()));
          }
          hostProcess.startApi(process, host.getApi());
        });
  }

  private void runMaintenance(HostApi api) {
    api.runMaintenance();
    api.reserveSpace();
    if (config.agents().size() == 1) {
      // Only a full collection returns a home's unused heap to the operating system.
      System.gc();
    }
  }

  /** Returns after the first planning pass, so that no answer precedes the plans of the start. */
  private void startMaintenance(NodeProcess process, HostApi api) {
    var timer = process.addService(new MaintenanceTimer());
    timer.runOnce(
        () -> {
          api.checkTime();
          api.reserveSpace();
        },
        FIRST_PLANNING_TIMEOUT);
    timer.scheduleTask(() -> runMaintenance(api), Duration.ofMinutes(MAINTENANCE_INTERVAL_MINUTES));
    timer.scheduleTask(api::checkTime, Duration.ofSeconds(1));
    timer.scheduleTask(HeapBudget.createEnforcer(), Duration.ofSeconds(1));
  }

  private void startApi(NodeProcess process, HostApi api) {
    Endpoint address = settings.apiAddress().orElse(config.apiAddress());
    process.startHttpServer(
        address.toSocketAddress(),
        host.getCredentials(),
        api,
        host.getTransport(),
        host.getDrops(),
        routes -> {
          if (settings.enablesFaultInjection()) {
            FaultRoutes faultRoutes = new FaultRoutes(routes, config.apiToken());
            faultRoutes.registerAgentRoute(host.getAgentFaults());
            faultRoutes.registerLinkRoute(host.getLinkFaults());
            faultRoutes.registerTrafficRoutes(host.getTrafficMeter());
          }
        });
    LOG.info(
        "Host {} serves {} agents at {}",
        config.name(),
        config.agents().size(),
        address.toHttpsUrl());
  }
}
