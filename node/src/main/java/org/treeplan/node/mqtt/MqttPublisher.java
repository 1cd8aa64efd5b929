package org.treeplan.node.mqtt;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeSet;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.treeplan.node.config.AgentConfig;
import org.treeplan.node.config.HostConfig;
import org.treeplan.node.config.MqttConfig;
import org.treeplan.node.devices.DeviceState;
import org.treeplan.node.hostapi.ChangeStamp;
import org.treeplan.node.hostapi.DeviceControl;
import org.treeplan.node.hostapi.HomeMeters;
import org.treeplan.node.hostapi.InstructionReader;
import org.treeplan.protocol.host.HostQueries;
import org.treeplan.protocol.runtime.RefusedException;

/**
 * Publishes a host's instructions for Home Assistant, and applies its commands. States are not
 * retained, so a subscriber never receives an old one. Without {@code mqtt.json}, no class of this
 * package or of the MQTT client is loaded.
 */
public final class MqttPublisher implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(MqttPublisher.class);
  private static final int POLL_SECONDS = 2;
  private static final int POLLS_PER_REPEAT = Entity.EXPIRY_SECONDS / 3 / POLL_SECONDS;

  /** What one poll publishes for an agent. {@code devices} is empty if they cannot be read. */
  private record AgentStates(
      AgentConfig agent,
      Map<String, String> payloadsByTopic,
      Optional<List<DeviceState>> devices) {}

  private final List<AgentConfig> agents;
  private final InstructionReader instructions;
  private final HostQueries host;
  private final DeviceControl devices;
  private final boolean acceptsCommands;
  private final String availabilityTopic;
  private final BrokerConnection broker;
  private final Discovery discovery;
  private final Map<Integer, CommandQueue> commandsByAgent = new HashMap<>();
  private final Map<Integer, List<DeviceState>> devicesByAgent = new HashMap<>();
  private final Map<Integer, ChangeStamp> stampsByAgent = new HashMap<>();
  private final List<MeterFeed> meterFeeds = new ArrayList<>();
  private final AtomicBoolean needsDiscovery = new AtomicBoolean();
  private final Map<String, String> publishedPayloads = new HashMap<>();
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(task -> new Thread(task, "mqtt-publisher"));

  /** Makes the disk writes, so that a stalled disk delays at most one poll. */
  private final ScheduledExecutorService writer =
      Executors.newSingleThreadScheduledExecutor(task -> new Thread(task, "mqtt-writer"));

  private final MissedRuns missedRuns;
  private boolean hasStorageFailed;
  private int pollsUntilRepeat;
  private boolean hasRetainedDocuments;
  private boolean wasConnected;

  private MqttPublisher(
      MqttConfig config,
      Path configDirectory,
      Path dataDirectory,
      HostConfig hostConfig,
      HostQueries host,
      InstructionReader instructions,
      DeviceControl devices,
      HomeMeters meters)
      throws IOException {
    this.host = host;
    this.instructions = instructions;
    agents = hostConfig.agents();
    this.devices = devices;
    acceptsCommands = config.acceptsCommands();
    availabilityTopic = "treeplan/host-" + hostConfig.number() + "/" + Entity.AVAILABILITY;
    missedRuns = new MissedRuns(devices, dataDirectory);
    broker =
        new BrokerConnection(
            config,
            configDirectory,
            "treeplan-" + hostConfig.number(),
            availabilityTopic,
            () -> needsDiscovery.set(true));
    discovery = new Discovery(broker, config, availabilityTopic, dataDirectory);
    for (AgentConfig agent : agents) {
      var commands = new CommandQueue(agent, devices, acceptsCommands);
      commandsByAgent.put(agent.number(), commands);
      var unused =
          broker.subscribeTopic(
              Topics.getCommandTopic(Topics.getDeviceTopic(agent, "+")), commands::receiveCommand);
      var feed = new MeterFeed(agent, meters, config.acceptsReadings());
      meterFeeds.add(feed);
      var unusedSubscription = broker.subscribeTopic(feed.getTopicFilter(), feed::receiveMessage);
    }
  }

  /** Returns at once, whether or not the broker is reachable. */
  public static AutoCloseable start(
      MqttConfig config,
      Path configDirectory,
      Path dataDirectory,
      HostConfig hostConfig,
      HostQueries host,
      InstructionReader instructions,
      DeviceControl devices,
      HomeMeters meters)
      throws IOException {
    var publisher =
        new MqttPublisher(
            config,
            configDirectory,
            dataDirectory,
            hostConfig,
            host,
            instructions,
            devices,
            meters);
    // Home Assistant announces each of its restarts there, by default whatever its prefix is.
    for (String prefix : new TreeSet<>(List.of("homeassistant", config.discoveryPrefix()))) {
      var unusedSubscription =
          publisher.broker.subscribeTopic(
              prefix + "/status", message -> publisher.needsDiscovery.set(true));
    }
    publisher.updateConnection();
    var unused =
        publisher.timer.scheduleWithFixedDelay(
            publisher::pollInstructions, POLL_SECONDS, POLL_SECONDS, TimeUnit.SECONDS);
    var unusedWrites =
        publisher.writer.scheduleWithFixedDelay(
            publisher::storeInputs, POLL_SECONDS / 2, POLL_SECONDS, TimeUnit.SECONDS);
    return publisher;
  }

  @Override
  public synchronized void close() {
    timer.shutdown();
    writer.shutdown();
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
    try {
      updateConnection();
      if (broker.isConnected()) {
        publishEntities();
      }
    } catch (RuntimeException e) {
      LOG.error("Cannot serve the MQTT broker; report this stack trace as a bug", e);
    }
  }

  private void storeInputs() {
    try {
      listEnrolledAgents().forEach(this::applyCommands);
      meterFeeds.forEach(MeterFeed::storeReadings);
      missedRuns.storeProgress(listEnrolledAgents());
      hasStorageFailed = false;
    } catch (IOException e) {
      if (!hasStorageFailed) {
        LOG.warn("Cannot store which runs MQTT has published; retrying: {}", e.toString());
      }
      hasStorageFailed = true;
    } catch (RuntimeException e) {
      LOG.error("Cannot store MQTT messages; report this stack trace as a bug", e);
    }
  }

  private void publishEntities() {
    if (!hasRetainedDocuments) {
      // MQTT does not mark the last retained message, so they get one poll interval to arrive.
      hasRetainedDocuments = discovery.isSubscribed();
    } else if (needsDiscovery.getAndSet(false)) {
      discovery.publishAgents(listEnrolledAgents());
      publishStates(true);
      broker.publishMessage(availabilityTopic, Entity.ONLINE, true);
      repeatStatesNext();
    } else {
      publishStates(--pollsUntilRepeat <= 0);
    }
  }

  private void applyCommands(AgentConfig agent) {
    getCommands(agent)
        .applyCommands(instructions.getCurrentTime().toInstant())
        .forEach(broker::deleteRetainedMessage);
  }

  private CommandQueue getCommands(AgentConfig agent) {
    return Objects.requireNonNull(commandsByAgent.get(agent.number()));
  }

  private void publishStates(boolean includesUnchanged) {
    if (includesUnchanged) {
      publishedPayloads.clear();
      pollsUntilRepeat = POLLS_PER_REPEAT;
    }
    boolean isConnected = host.isConnected();
    List<AgentConfig> enrolled = listEnrolledAgents();
    var changes = new ArrayList<AgentStates>();
    for (AgentConfig agent : enrolled) {
      if (updateStamp(agent) || includesUnchanged || isConnected != wasConnected) {
        changes.add(
            new AgentStates(
                agent,
                EntityStates.readPayloads(agent, instructions, isConnected),
                findDevices(agent)));
      }
    }
    boolean hasSwitched = changes.stream().anyMatch(this::hasSwitchedDevice);
    Runnable rollback = missedRuns.createRollback();
    // The time follows the reads, so it is not before the start of a run that they have found.
    missedRuns.recordPublication(instructions.getCurrentTime().toInstant(), hasSwitched);
    for (AgentStates states : changes) {
      publishChanges(states.payloadsByTopic());
      publishDevices(states.agent(), states.devices());
    }
    for (AgentConfig agent : enrolled) {
      getCommands(agent)
          .findLastResult()
          .ifPresent(result -> publishChanges(EntityStates.formatCommand(agent, result)));
    }
    if (hasSwitched) {
      broker.confirmDelivery(rollback);
    }
    wasConnected = isConnected;
  }

  private Optional<List<DeviceState>> findDevices(AgentConfig agent) {
    try {
      return Optional.of(devices.listDevices(agent));
    } catch (RefusedException unreadable) {
      return Optional.empty();
    }
  }

  private boolean hasSwitchedDevice(AgentStates states) {
    List<DeviceState> previous = devicesByAgent.get(states.agent().number());
    return states
        .devices()
        .filter(current -> previous == null || !listWatts(previous).equals(listWatts(current)))
        .isPresent();
  }

  /** Returns whether the agent's states may have changed since the previous call. */
  private boolean updateStamp(AgentConfig agent) {
    try {
      ChangeStamp stamp = devices.createChangeStamp(agent);
      return !stamp.equals(stampsByAgent.put(agent.number(), stamp));
    } catch (RefusedException unreadable) {
      stampsByAgent.remove(agent.number());
      return true;
    }
  }

  /** While the instruction cannot be read, the entities stay and are unavailable. */
  private void publishDevices(AgentConfig agent, Optional<List<DeviceState>> found) {
    if (found.isPresent()) {
      List<DeviceState> current = found.get();
      // A subscriber that ignores discovery must not keep a removed device's last setpoint.
      for (DeviceState earlier : devicesByAgent.getOrDefault(agent.number(), List.of())) {
        if (current.stream().noneMatch(device -> device.name().equals(earlier.name()))) {
          var off =
              new DeviceState(
                  earlier.name(), earlier.description(), null, 0, List.of(), null, List.of());
          publishChanges(EntityStates.formatDevice(agent, off, acceptsCommands, true));
          publishChanges(EntityStates.formatDevice(agent, off, acceptsCommands, false));
        }
      }
      devicesByAgent.put(agent.number(), current);
      if (discovery.updateDevices(agent, current)) {
        repeatStatesNext();
      }
    }
    for (DeviceState device : devicesByAgent.getOrDefault(agent.number(), List.of())) {
      publishChanges(EntityStates.formatDevice(agent, device, acceptsCommands, found.isPresent()));
    }
  }

  private static List<Integer> listWatts(List<DeviceState> states) {
    return states.stream().map(state -> Objects.requireNonNullElse(state.powerWatts(), 0)).toList();
  }

  /** Home Assistant subscribes to an entity's topics only after it has discovered the entity. */
  private void repeatStatesNext() {
    pollsUntilRepeat = 1;
  }

  private void publishChanges(Map<String, String> payloadsByTopic) {
    payloadsByTopic.forEach(
        (topic, payload) -> {
          if (!payload.equals(publishedPayloads.put(topic, payload))) {
            broker.publishMessage(topic, payload, false);
          }
        });
  }
}
