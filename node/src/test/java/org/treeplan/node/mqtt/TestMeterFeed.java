package org.treeplan.node.mqtt;

import java.nio.charset.StandardCharsets;
import org.treeplan.node.config.AgentConfig;
import org.treeplan.node.hostapi.HomeMeters;

/** Lets the tests of other packages send MQTT readings without a broker. */
public final class TestMeterFeed {
  private final MeterFeed feed;

  public TestMeterFeed(AgentConfig agent, HomeMeters meters, boolean acceptsReadings) {
    feed = new MeterFeed(agent, meters, acceptsReadings);
  }

  /** Single quotes in {@code payload} stand for double quotes. */
  public void publishMessage(String topic, boolean isRetained, String payload) {
    receiveMessage(topic, isRetained, payload);
    feed.storeReadings();
  }

  /** Like {@link #publishMessage}, but the host stores it only with the next one. */
  public void receiveMessage(String topic, boolean isRetained, String payload) {
    byte[] bytes = payload.replace('\'', '"').getBytes(StandardCharsets.UTF_8);
    feed.receiveMessage(
        new BrokerConnection.Message("treeplan/agent-0/" + topic, bytes, isRetained));
  }
}
