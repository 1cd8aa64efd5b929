package org.treeplan.testkit.household;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.treeplan.cli.local.PortBlock;
import org.treeplan.node.config.ConfigFiles;
import org.treeplan.node.config.MqttConfig;
import org.treeplan.node.http.Json;
import org.treeplan.node.tls.CertificateAuthority;
import org.treeplan.node.tls.Credentials;
import org.treeplan.testkit.fault.Polling;

/** The system's Mosquitto on loopback, with a password and TLS. Skips the test if there is none. */
public final class Mosquitto implements Closeable {
  static final String USERNAME = "home";
  static final String PASSWORD = "test password";
  static final String UNAVAILABLE = "unavailable";
  private static final String BROKER = "/usr/sbin/mosquitto";

  final Path caFile;
  final int plainPort;
  final int tlsPort;
  private final Path directory;
  private final PortBlock ports;
  private final List<Process> processes = new ArrayList<>();

  public Mosquitto(Path directory) throws IOException {
    assumeTrue(Files.isExecutable(Path.of(BROKER)), "MQTT test skipped: " + BROKER + " is missing");
    this.directory = Files.createDirectories(directory);
    ports = PortBlock.reserveAnyBlock();
    plainPort = ports.allocateAddress().port();
    tlsPort = ports.allocateAddress().port();
    CertificateAuthority.create().issueCredentials(0, List.of()).write(directory);
    caFile = directory.resolve(Credentials.AUTHORITY_FILE);
    Files.write(
        directory.resolve("mosquitto.conf"),
        List.of(
            "user " + System.getProperty("user.name"),
            "password_file passwords",
            "listener " + plainPort + " 127.0.0.1",
            "listener " + tlsPort + " 127.0.0.1",
            "certfile " + Credentials.CERTIFICATE_FILE,
            "keyfile " + Credentials.KEY_FILE));
    startProcess(
            "passwd.log", List.of("mosquitto_passwd", "-b", "-c", "passwords", USERNAME, PASSWORD))
        .onExit()
        .join();
  }

  /** Writes an {@code mqtt.json} for the TLS listener, and its CA as {@code caFileName}. */
  public void writeConfig(Path configDirectory, String caFileName) throws IOException {
    Files.copy(caFile, configDirectory.resolve(caFileName));
    ConfigFiles.writeFile(
        configDirectory.resolve(MqttConfig.FILE_NAME),
        formatConfig("mqtts://localhost:" + tlsPort, PASSWORD, caFileName));
  }

  /** Writes an {@code mqtt.json} for the plain listener, which accepts commands. */
  public void writeCommandConfig(Path configDirectory) throws IOException {
    ConfigFiles.writeFile(
        configDirectory.resolve(MqttConfig.FILE_NAME),
        formatConfig("mqtt://127.0.0.1:" + plainPort, PASSWORD, null)
            .put("accepts_commands", true));
  }

  static ObjectNode formatConfig(String url, String password, @Nullable String caFile) {
    return Json.MAPPER
        .createObjectNode()
        .put("version", 1)
        .put("url", url)
        .put("username", USERNAME)
        .put("password", password)
        .put("ca_file", caFile);
  }

  /** Starts the broker without any retained message, and a subscriber. */
  public void restartBroker() throws Exception {
    stopProcesses();
    startProcess("broker.log", List.of(BROKER, "-c", "mosquitto.conf"));
    Polling.waitUntil("the broker accepts connections", () -> publishMessage("probe", "broker"));
    replaceSubscriber();
  }

  /** Discards the messages received so far, and subscribes to all topics again. */
  public void replaceSubscriber() throws Exception {
    Files.deleteIfExists(directory.resolve("messages"));
    startProcess("messages", createClientCommand("mosquitto_sub", "-v", "-t", "#"));
    Polling.waitUntil(
        "the subscription is active",
        () -> publishMessage("probe", "subscriber") && readPayloads().containsKey("probe"));
  }

  /** Returns whether the broker has accepted the message. */
  public boolean publishMessage(String topic, String payload, String... options)
      throws IOException, InterruptedException {
    var command = new ArrayList<>(createClientCommand("mosquitto_pub", "-t", topic, "-m", payload));
    command.addAll(List.of(options));
    return startProcess("publisher.log", command).waitFor() == 0;
  }

  /** Returns the subscriber's last payload of each topic. */
  public Map<String, String> readPayloads() throws IOException {
    String text = Files.readString(directory.resolve("messages"));
    return text.substring(0, text.lastIndexOf('\n') + 1)
        .lines()
        .map(line -> line.split(" ", 2))
        .collect(
            Collectors.toMap(fields -> fields[0], fields -> fields[1], (older, newer) -> newer));
  }

  /**
   * Returns the payload of the topic in the field {@code topicField} of a discovery document, or
   * {@link #UNAVAILABLE} if the entity is not available.
   */
  String readEntity(String discoveryTopic, String topicField) throws IOException {
    Map<String, String> payloads = readPayloads();
    JsonNode discovery = Json.MAPPER.readTree(payloads.getOrDefault(discoveryTopic, "{}"));
    boolean isAvailable =
        discovery.path("availability").findValuesAsText("topic").stream()
            .allMatch(topic -> "online".equals(payloads.get(topic)));
    return isAvailable
        ? payloads.getOrDefault(discovery.path(topicField).asText(), UNAVAILABLE)
        : UNAVAILABLE;
  }

  @Override
  public void close() throws IOException {
    stopProcesses();
    ports.close();
  }

  private void stopProcesses() {
    processes.forEach(process -> process.destroyForcibly().onExit().join());
  }

  private List<String> createClientCommand(String... arguments) {
    return Stream.concat(
            Stream.of(arguments),
            Stream.of(
                "-h",
                "127.0.0.1",
                "-p",
                Integer.toString(plainPort),
                "-u",
                USERNAME,
                "-P",
                PASSWORD))
        .toList();
  }

  private Process startProcess(String outputFileName, List<String> command) throws IOException {
    Process process =
        new ProcessBuilder(command)
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve(outputFileName).toFile())
            .start();
    processes.add(process);
    return process;
  }
}
