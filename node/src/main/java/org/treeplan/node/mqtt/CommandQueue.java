package org.treeplan.node.mqtt;

import java.io.IOException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.treeplan.node.config.AgentConfig;
import org.treeplan.node.config.MqttConfig;
import org.treeplan.node.devices.DeviceEvent;
import org.treeplan.node.devices.DeviceState.SessionState;
import org.treeplan.node.hostapi.DeviceControl;
import org.treeplan.node.http.Json;
import org.treeplan.node.mqtt.BrokerConnection.Message;
import org.treeplan.protocol.runtime.RefusedException;
import org.treeplan.protocol.runtime.RefusedException.Reason;

/**
 * Turns the messages on one agent's command topics into device events. A command is applied only
 * when it is published: the broker keeps no session for the host, and a retained copy is refused.
 * One that restates the device's stored event changes nothing, so that rule outlasts a restart. See
 * journal/1650-mqtt-commands.md.
 */
final class CommandQueue {
  /** Per call of {@link #applyCommands}. Bounds the disk writes of an automation that loops. */
  static final int MAX_COMMAND_COUNT = 8;

  private static final int MAX_COMMAND_BYTES = 1024;
  private static final double ENERGY_RESOLUTION_KWH = 0.001;
  private static final Logger LOG = LoggerFactory.getLogger(CommandQueue.class);

  /** {@code status} is accepted, repeated or refused. */
  record Result(String status, String device, Instant time, @Nullable String error) {}

  private final AgentConfig agent;
  private final DeviceControl devices;
  private final boolean acceptsCommands;
  private final BlockingQueue<Message> commands = new ArrayBlockingQueue<>(MAX_COMMAND_COUNT);
  private final AtomicReference<@Nullable String> overflowTopic = new AtomicReference<>();
  private volatile @Nullable Result lastResult;

  CommandQueue(AgentConfig agent, DeviceControl devices, boolean acceptsCommands) {
    this.agent = agent;
    this.devices = devices;
    this.acceptsCommands = acceptsCommands;
  }

  /** Thread-safe, and does not block. An empty message only deletes a retained one. */
  void receiveCommand(Message command) {
    if (command.payload().length > 0 && !commands.offer(command)) {
      overflowTopic.set(command.topic());
    }
  }

  /** Applies the received commands in order, and returns the topics of the retained ones. */
  List<String> applyCommands(Instant now) {
    var batch = new ArrayList<Message>();
    commands.drainTo(batch, MAX_COMMAND_COUNT);
    var results = new ArrayList<Result>();
    for (Message command : batch) {
      String name = Topics.parseDeviceName(command.topic());
      try {
        results.add(new Result(applyCommand(name, command), name, now, null));
      } catch (RefusedException e) {
        results.add(refuseCommand(name, now, String.valueOf(e.getMessage())));
      } catch (IOException e) {
        results.add(refuseCommand(name, now, "the event could not be synced to disk: " + e));
      }
    }
    String droppedTopic = overflowTopic.getAndSet(null);
    if (droppedTopic != null) {
      results.add(
          refuseCommand(
              Topics.parseDeviceName(droppedTopic),
              now,
              "more than " + MAX_COMMAND_COUNT + " commands were waiting; the rest were dropped"));
    }
    // Only one result is published per call, and a later success must not hide a refusal.
    results.stream()
        .reduce(
            (earlier, later) -> later.error() == null && earlier.error() != null ? earlier : later)
        .ifPresent(result -> lastResult = result);
    return batch.stream().filter(Message::isRetained).map(Message::topic).toList();
  }

  /** Empty until the first command since the host started. Thread-safe. */
  Optional<Result> findLastResult() {
    return Optional.ofNullable(lastResult);
  }

  private String applyCommand(String name, Message command) throws IOException {
    Reason.INVALID.require(
        acceptsCommands, "commands need \"accepts_commands\": true in %s", MqttConfig.FILE_NAME);
    Reason.INVALID.require(
        !command.isRetained(),
        "the command is a retained message of unknown age; publish commands without retain");
    Reason.INVALID.require(
        command.payload().length <= MAX_COMMAND_BYTES,
        "the command has %s bytes, expected at most %s",
        command.payload().length,
        MAX_COMMAND_BYTES);
    DeviceEvent event = Json.parse(command.payload(), DeviceEvent.class);
    SessionState session = devices.getDevice(agent, name).session();
    boolean isChargeNow = event.type() == DeviceEvent.Type.CHARGE_NOW;
    if (session != null
        && isRepetition(event, session)
        && !isArrival(name, event)
        && !(isChargeNow && devices.getChargers().isStoppedLocally(agent, name))
        && ((event.energyKwh() == null && !isChargeNow)
            || devices.isLatestEvent(agent, name, event))) {
      return "repeated";
    }
    devices.applyEvent(agent, name, event);
    return "accepted";
  }

  /** A {@code charge_now} gives a session the state {@code plugged_in} also without the car. */
  private boolean isArrival(String name, DeviceEvent event) {
    return event.type() == DeviceEvent.Type.PLUGGED_IN
        && devices.findDevice(agent, name).filter(each -> each.progress().isPlugged()).isEmpty();
  }

  /** A bare {@code charge_now} after its charge has ended asks for another. */
  private static boolean isRepetition(DeviceEvent event, SessionState session) {
    return event.type() == session.event()
        && (event.energyKwh() == null
            ? event.type() != DeviceEvent.Type.CHARGE_NOW || session.remainingKwh() > 0
            : Math.abs(event.energyKwh() - session.energyKwh()) < ENERGY_RESOLUTION_KWH)
        && (event.departure() == null
            || event.departure().toInstant().truncatedTo(ChronoUnit.MINUTES).equals(session.end()));
  }

  private Result refuseCommand(String name, Instant now, String error) {
    // Both texts can quote the sender, who must not be able to forge a line of the log.
    LOG.warn(
        "Refused an MQTT command for the device {} of agent {}: {}",
        Json.format(name),
        agent.id(),
        Json.format(error));
    return new Result("refused", name, now, error);
  }
}
