package org.treeplan.node.hostapi;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.hivemq.client.mqtt.MqttGlobalPublishFilter;
import com.hivemq.client.mqtt.mqtt3.Mqtt3BlockingClient;
import com.hivemq.client.mqtt.mqtt3.Mqtt3BlockingClient.Mqtt3Publishes;
import com.hivemq.client.mqtt.mqtt3.Mqtt3Client;
import com.hivemq.client.mqtt.mqtt3.message.publish.Mqtt3Publish;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.treeplan.node.config.Endpoint;
import org.treeplan.node.config.HostConfig;
import org.treeplan.node.config.MqttConfig;
import org.treeplan.node.mqtt.MqttPublisher;

/** The broker or the host's disk stalls before a boiler's run at 10:00. */
@Timeout(180)
class MqttStallTest extends HomeRoutesFixture {
  private static final Path BROKER = Path.of("/usr/sbin/mosquitto");
  private static final String BOILER_TOPIC = "treeplan/agent-0/devices/boiler/";

  /** The host notices a closed connection within this time. */
  private static final long DISCONNECTION_MILLIS = 2000;

  private int port;
  private Process broker;
  private Mqtt3BlockingClient client;

  @BeforeEach
  void describeBoiler() throws Exception {
    assumeTrue(Files.isExecutable(BROKER), "MQTT test skipped: " + BROKER + " is missing");
    setHour(9);
    sendRequest(
        "PUT",
        "devices/boiler",
        """
        {"type": "shiftable", "power_watts": 2000, "duration": "PT2H", "from": "10:00", "until": "22:00"}\
        """);
    setHour(9.5);
    try (var probe = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      port = probe.getLocalPort();
    }
    startBroker();
    client = Mqtt3Client.builder().serverHost("127.0.0.1").serverPort(port).buildBlocking();
  }

  @AfterEach
  void killBroker() {
    if (broker != null) {
      broker.destroyForcibly().onExit().join();
    }
  }

  /** A stopped broker keeps its connections open, as one does whose machine has lost power. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRunIsMadeUpUnlessTheBrokerHasReceivedItsStart(boolean stopsBeforeStart) throws Exception {
    try (AutoCloseable unused = startPublisher(port);
        var messages = client.publishes(MqttGlobalPublishFilter.ALL)) {
      client.connect();
      client.subscribeWith().topicFilter("treeplan/#").send();
      waitForMessage(messages, "/availability", "online");
      if (stopsBeforeStart) {
        new ProcessBuilder("sh", "-c", "kill -STOP " + broker.pid()).start().waitFor();
        setTime(TODAY.getStart().plus(Duration.ofHours(10)));
        waitForStoredPublication();
      } else {
        setTime(TODAY.getStart().plus(Duration.ofHours(10)));
        waitForMessage(messages, "boiler/power/state", "2000");
        // The broker's acknowledgments reach the host before this command does.
        client.publishWith().topic(BOILER_TOPIC + "command").payload(new byte[] {'?'}).send();
        waitForMessage(messages, "last_command/state", "refused");
      }
      killBroker();
      Thread.sleep(DISCONNECTION_MILLIS);
      setHour(13);
      startBroker();
      waitForStoredPublication();

      assertThat(api.getDeviceControl().getDevice(AGENT, "boiler").plannedDispatches())
          .filteredOn(run -> run.end().isAfter(now) && run.start().isBefore(TOMORROW.getStart()))
          .hasSize(stopsBeforeStart ? 1 : 0);
    }
  }

  /** A write on a stalled disk keeps its agent's lock, as this test does. */
  @Test
  void statesArePublishedWhileACommandWaitsForTheDisk() throws Exception {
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
    }
  }

  private void startBroker() throws IOException, InterruptedException {
    broker =
        new ProcessBuilder(BROKER.toString(), "-p", Integer.toString(port))
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .start();
    while (!isListening()) {
      Thread.sleep(50);
    }
  }

  private boolean isListening() {
    try (var unused = new Socket(InetAddress.getLoopbackAddress(), port)) {
      return true;
    } catch (IOException refused) {
      return false;
    }
  }

  private static void waitForMessage(Mqtt3Publishes messages, String topicSuffix, String payload)
      throws InterruptedException {
    Mqtt3Publish message;
    do {
      message = messages.receive();
    } while (!message.getTopic().toString().endsWith(topicSuffix)
        || !new String(message.getPayloadAsBytes(), UTF_8).equals(payload));
  }

  /** Waits until the host has published the current time's states, and has reported all gaps. */
  private void waitForStoredPublication() throws IOException, InterruptedException {
    String times;
    do {
      Thread.sleep(50);
      times = Files.readString(directory.resolve("mqtt-published-until")).strip();
    } while (times.contains(" ") || Instant.parse(times).isBefore(now));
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
