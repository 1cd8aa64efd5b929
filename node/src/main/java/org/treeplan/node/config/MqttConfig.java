package org.treeplan.node.config;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.treeplan.core.validation.Arguments;

/**
 * The optional file {@code mqtt.json} in a host's configuration directory.
 *
 * @param url {@code mqtt://HOST[:PORT]}, or {@code mqtts://} for TLS
 * @param caFile PEM certificates that replace the JVM's trusted ones, relative to the configuration
 *     directory
 * @param acceptsCommands lets every client that may publish at the broker send device events. Off
 *     by default, because many home brokers have no access control; see
 *     journal/1650-mqtt-commands.md
 * @param acceptsReadings likewise for meter readings, which enter the cooperative's settlement
 */
public record MqttConfig(
    int version,
    URI url,
    @Nullable String username,
    @Nullable String password,
    @Nullable String caFile,
    String discoveryPrefix,
    boolean acceptsCommands,
    boolean acceptsReadings) {
  public static final String FILE_NAME = "mqtt.json";
  private static final int PLAIN_PORT = 1883;
  private static final int TLS_PORT = 8883;

  public MqttConfig {
    Arguments.requirePresent("url", url);
    // The message omits the value, which may hold a password.
    if (!url.toString().matches("mqtts?://([\\w.-]+|\\[[^@/?#]+])(:\\d{1,5})?/?")) {
      throw new IllegalArgumentException(
          "url is invalid, expected mqtt://HOST[:PORT] or mqtts://HOST[:PORT]");
    }
    var unused = parseAddress(url);
    if (password != null && username == null) {
      throw new IllegalArgumentException("password requires a username");
    }
    if (caFile != null && url.getScheme().equals("mqtt")) {
      throw new IllegalArgumentException("ca_file requires a url that starts with mqtts://");
    }
    discoveryPrefix = Objects.requireNonNullElse(discoveryPrefix, "homeassistant");
    if (!discoveryPrefix.matches("[^#+\\x00]+")) {
      throw new IllegalArgumentException(
          "discovery_prefix is '" + discoveryPrefix + "', expected a topic without wildcards");
    }
  }

  public static Optional<MqttConfig> readIfPresent(Path configDirectory) throws IOException {
    return ConfigFiles.readFileIfPresent(configDirectory.resolve(FILE_NAME), MqttConfig.class);
  }

  public boolean usesTls() {
    return url.getScheme().equals("mqtts");
  }

  public Endpoint getAddress() {
    return parseAddress(url);
  }

  /** {@link URI#getHost} is null for a name with an underscore, which containers often have. */
  private static Endpoint parseAddress(URI url) {
    String authority = url.getAuthority();
    int defaultPort = url.getScheme().equals("mqtts") ? TLS_PORT : PLAIN_PORT;
    return Endpoint.parse(authority.matches(".*:\\d+") ? authority : authority + ":" + defaultPort);
  }

  /** Omits the password. */
  @Override
  public String toString() {
    return "MqttConfig[" + url + "]";
  }
}
