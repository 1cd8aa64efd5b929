package org.treeplan.node.mqtt;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.treeplan.node.config.AgentConfig;
import org.treeplan.node.config.HostConfig;
import org.treeplan.node.config.MqttConfig;
import org.treeplan.node.hostapi.InstructionReader;
import org.treeplan.protocol.host.HostQueries;

/**
 * Publishes a host's instructions for Home Assistant. States are not retained, so a subscriber
 * never receives an old one. Without {@code mqtt.json}, no class of this package or of the MQTT
 * client is loaded.
 */
public final class MqttPublisher implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(MqttPublisher.class);
  private static final int POLL_SECONDS = 2;
  private static final int POLLS_PER_REPEAT = Entity.EXPIRY_SECONDS / 3 / POLL_SECONDS;

  private final List<AgentConfig> agents;
  private final InstructionReader instructions;
  private final HostQueries host;
  private final String discoveryPrefix;
  private final String availabilityTopic;
  private final BrokerConnection broker;
  private final DeviceIds deviceIds;
  private final CompletableFuture<?> discoverySubscription;
  private final AtomicBoolean needsDiscovery = new AtomicBoolean();
  private final Map<String, String> publishedPayloads = new HashMap<>();
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(task -> new Thread(task, "mqtt-publisher"));
  private int pollsUntilRepeat;
  private boolean hasRetainedDocuments;

  private MqttPublisher(
      MqttConfig config,
      Path configDirectory,
      Path dataDirectory,
      HostConfig hostConfig,
      HostQueries host,
      InstructionReader instructions)
      throws IOException {
    this.host = host;
    this.instructions = instructions;
    agents = hostConfig.agents();
    discoveryPrefix = config.discoveryPrefix();
    availabilityTopic = "treeplan/host-" + hostConfig.number() + "/" + Entity.AVAILABILITY;
    broker =
        new BrokerConnection(
            config,
            configDirectory,
            "treeplan-" + hostConfig.number(),
            availabilityTopic,
            () -> needsDiscovery.set(true));
    deviceIds = new DeviceIds(dataDirectory);
    discoverySubscription =
        broker.subscribeTopic(
            Entity.PLANNED_POWER.getDiscoveryTopic("+", discoveryPrefix),
            deviceIds::recordDiscovery);
  }

  /** Returns at once, whether or not the broker is reachable. */
  public static AutoCloseable start(
      MqttConfig config,
      Path configDirectory,
      Path dataDirectory,
      HostConfig hostConfig,
      HostQueries host,
      InstructionReader instructions)
      throws IOException {
    var publisher =
        new MqttPublisher(config, configDirectory, dataDirectory, hostConfig, host, instructions);
    // Home Assistant announces each of its restarts there, by default whatever its prefix is.
    for (String prefix : new TreeSet<>(List.of("homeassistant", config.discoveryPrefix()))) {
      var unusedSubscription =
          publisher.broker.subscribeTopic(
              prefix + "/status", payload -> publisher.needsDiscovery.set(true));
    }
    publisher.updateConnection();
    var unused =
        publisher.timer.scheduleWithFixedDelay(
            publisher::pollInstructions, POLL_SECONDS, POLL_SECONDS, TimeUnit.SECONDS);
    return publisher;
  }

  @Override
  public synchronized void close() {
    timer.shutdown();
    broker.close();
  }

  /** A revoked device leaves the broker, where it shares topics with its replacement. */
  private synchronized void updateConnection() {
    if (host.isRevoked() || timer.isShutdown()) {
      broker.close();
    } else {
      broker.connect();
    }
  }

  private List<AgentConfig> listEnrolledAgents() {
    return agents.stream()
        .filter(agent -> !host.isRevoked() && !host.isRemoved(agent.number()))
        .toList();
  }

  private synchronized void pollInstructions() {
    updateConnection();
    if (!broker.isConnected()) {
      return;
    }
    if (!hasRetainedDocuments) {
      // MQTT does not mark the last retained message, so they get one poll interval to arrive.
      hasRetainedDocuments = discoverySubscription.isDone();
      return;
    }
    try {
      if (needsDiscovery.getAndSet(false)) {
        publishDiscovery();
        publishStates(true);
        broker.publishMessage(availabilityTopic, Entity.ONLINE, true);
        // Home Assistant subscribes to an entity's topics only after it has discovered the entity.
        pollsUntilRepeat = 1;
      } else {
        publishStates(--pollsUntilRepeat <= 0);
      }
    } catch (RuntimeException e) {
      LOG.error("Cannot publish to the MQTT broker; report this stack trace as a bug", e);
    }
  }

  private void publishDiscovery() {
    for (AgentConfig agent : listEnrolledAgents()) {
      List<String> discoveredIds = deviceIds.takeDiscoveredIds(agent);
      String deviceId = deviceIds.chooseId(agent, discoveredIds);
      for (Entity entity : Entity.values()) {
        broker.publishMessage(
            entity.getDiscoveryTopic(deviceId, discoveryPrefix),
            entity.formatDiscovery(agent, deviceId, availabilityTopic),
            true);
        // An empty retained message deletes the entity of an earlier enrollment.
        discoveredIds.stream()
            .filter(id -> !id.equals(deviceId))
            .forEach(
                id ->
                    broker.publishMessage(entity.getDiscoveryTopic(id, discoveryPrefix), "", true));
      }
    }
  }

  private void publishStates(boolean includesUnchanged) {
    if (includesUnchanged) {
      publishedPayloads.clear();
      pollsUntilRepeat = POLLS_PER_REPEAT;
    }
    for (AgentConfig agent : listEnrolledAgents()) {
      EntityStates.readPayloads(agent, instructions, host.isConnected())
          .forEach(
              (topic, payload) -> {
                if (!payload.equals(publishedPayloads.put(topic, payload))) {
                  broker.publishMessage(topic, payload, false);
                }
              });
    }
  }
}
