package org.treeplan.node.hostapi;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.hivemq.client.mqtt.MqttGlobalPublishFilter;
import com.hivemq.client.mqtt.mqtt3.Mqtt3BlockingClient;
import com.hivemq.client.mqtt.mqtt3.Mqtt3Client;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.treeplan.node.config.Endpoint;
import org.treeplan.node.config.HostConfig;
import org.treeplan.node.config.MqttConfig;
import org.treeplan.node.mqtt.MqttPublisher;

/** A write on a stalled disk keeps its agent's lock, as this test does. */
@Timeout(180)
class MqttStallTest extends HomeRoutesFixture {
  private static final Path BROKER = Path.of("/usr/sbin/mosquitto");
  private static final String BOILER_TOPIC = "treeplan/agent-0/devices/boiler/";

  @Test
  void statesArePublishedWhileACommandWaitsForTheDisk() throws Exception {
    assumeTrue(Files.isExecutable(BROKER), "MQTT test skipped: " + BROKER + " is missing");
    setHour(9);
    sendRequest(
        "PUT",
        "devices/boiler",
        """
        {"type": "shiftable", "power_watts": 2000, "duration": "PT2H", "from": "10:00", "until": "22:00"}\
        """);
    setHour(9.5);
    int port;
    try (var probe = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      port = probe.getLocalPort();
    }
    Process broker =
        new ProcessBuilder(BROKER.toString(), "-p", Integer.toString(port))
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .start();
    Mqtt3BlockingClient client =
        Mqtt3Client.builder()
            .serverHost("127.0.0.1")
            .serverPort(port)
            .automaticReconnectWithDefaultConfig()
            .buildBlocking();
    try (AutoCloseable unused = startPublisher(port);
        var states = client.publishes(MqttGlobalPublishFilter.ALL)) {
      client.connect();
      client.subscribeWith().topicFilter(BOILER_TOPIC + "power/state").send();
      assertThat(states.receive().getPayloadAsBytes()).asString(UTF_8).isEqualTo("0");

      synchronized (store.getLock(AGENT.number())) {
        client
            .publishWith()
            .topic(BOILER_TOPIC + "command")
            .payload("{\"type\": \"skip\"}".getBytes(UTF_8))
            .send();
        while (Thread.getAllStackTraces().keySet().stream().noneMatch(MqttStallTest::isStalled)) {
          Thread.sleep(50);
        }
        setHour(10);
        String watts = "0";
        while (watts.equals("0")) {
          var state = states.receive(60, TimeUnit.SECONDS).orElseThrow();
          watts = new String(state.getPayloadAsBytes(), UTF_8);
        }
        assertThat(watts).isEqualTo("2000");
      }
      while (!sendRequest("GET", "devices/boiler", "").at("/session/event").isTextual()) {
        Thread.sleep(50);
      }
      client.disconnect();
    } finally {
      broker.destroyForcibly();
    }
  }

  private AutoCloseable startPublisher(int port) throws IOException {
    var mqtt =
        new MqttConfig(
            1,
            URI.create("mqtt://127.0.0.1:" + port),
            null,
            null,
            null,
            "homeassistant",
            true,
            false);
    var config =
        new HostConfig(
            1,
            0,
            "home",
            homePlans.getDevicePlanner().schedule().cluster(),
            null,
            Endpoint.createLoopback(1),
            "host-token",
            List.of(AGENT));
    return MqttPublisher.start(
        mqtt,
        directory,
        directory,
        config,
        host,
        api.getInstructions(),
        api.getDeviceControl(),
        api.getMeters());
  }

  private static boolean isStalled(Thread thread) {
    return thread.getName().startsWith("mqtt-") && thread.getState() == Thread.State.BLOCKED;
  }
}
