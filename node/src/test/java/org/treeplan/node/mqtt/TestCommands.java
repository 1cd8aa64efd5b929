package org.treeplan.node.mqtt;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Instant;
import org.treeplan.node.config.AgentConfig;
import org.treeplan.node.hostapi.DeviceControl;

/** Lets the tests of other packages send MQTT commands without a broker. */
public final class TestCommands {
  private final AgentConfig agent;
  private final CommandQueue queue;

  public TestCommands(AgentConfig agent, DeviceControl devices, boolean acceptsCommands) {
    this.agent = agent;
    queue = new CommandQueue(agent, devices, acceptsCommands);
  }

  /** Delivers {@code payloads} within one poll, and returns the published status and error. */
  public String sendCommands(String deviceName, boolean isRetained, String... payloads) {
    String topic = Topics.getCommandTopic(Topics.getDeviceTopic(agent, deviceName));
    for (String payload : payloads) {
      queue.receiveCommand(
          new BrokerConnection.Message(
              topic, payload.replace('\'', '"').getBytes(UTF_8), isRetained));
    }
    var unused = queue.applyCommands(Instant.EPOCH);
    return queue
        .findLastResult()
        .map(result -> result.status() + (result.error() == null ? "" : ": " + result.error()))
        .orElse("none");
  }
}
