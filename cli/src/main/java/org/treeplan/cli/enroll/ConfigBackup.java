package org.treeplan.cli.enroll;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import org.treeplan.node.config.AgentConfig;
import org.treeplan.node.config.HostConfig;
import org.treeplan.node.config.MqttConfig;
import org.treeplan.node.config.OcppConfig;
import org.treeplan.node.storage.DurableFiles;
import org.treeplan.node.tls.Credentials;

/**
 * The configuration directory of a home's earlier device.
 *
 * @param integrationFiles the content of {@code mqtt.json}, its {@code ca_file} and {@code
 *     ocpp.json}, by relative path
 * @param fallback empty if the curve is unknown
 */
record ConfigBackup(
    HostConfig host, Map<Path, byte[]> integrationFiles, Optional<FallbackConfig> fallback) {
  /** Reads every file, so that a damaged backup is refused before the token is redeemed. */
  static ConfigBackup read(Path directory) throws IOException {
    HostConfig host = HostConfig.read(directory);
    if (host.agents().size() != 1) {
      throw new IllegalArgumentException(
          directory + " has " + host.agents().size() + " agents, expected 1");
    }
    var files = new LinkedHashMap<Path, byte[]>();
    Optional<MqttConfig> mqtt = MqttConfig.readIfPresent(directory);
    if (mqtt.isPresent()) {
      files.put(
          Path.of(MqttConfig.FILE_NAME),
          Files.readAllBytes(directory.resolve(MqttConfig.FILE_NAME)));
    }
    Optional<Path> caFile =
        mqtt.map(MqttConfig::caFile)
            .map(name -> Path.of(name).normalize())
            .filter(path -> !path.isAbsolute() && !path.startsWith(".."))
            .filter(path -> !path.equals(Path.of(Credentials.AUTHORITY_FILE)));
    if (caFile.isPresent()) {
      Path source = directory.resolve(caFile.get());
      if (!Files.isRegularFile(source)) {
        throw new IllegalArgumentException(
            source + " does not exist, but is the ca_file of the backup's " + MqttConfig.FILE_NAME);
      }
      files.put(caFile.get(), Files.readAllBytes(source));
    }
    if (OcppConfig.readIfPresent(directory).isPresent()) {
      files.put(
          Path.of(OcppConfig.FILE_NAME),
          Files.readAllBytes(directory.resolve(OcppConfig.FILE_NAME)));
    }
    return new ConfigBackup(host, files, FallbackConfig.readIfPresent(directory));
  }

  AgentConfig getAgent() {
    return host.agents().get(0);
  }

  void restoreIntegrationFiles(Path configDirectory) throws IOException {
    for (Map.Entry<Path, byte[]> file : integrationFiles.entrySet()) {
      DurableFiles.writeAtomically(configDirectory.resolve(file.getKey()), file.getValue());
    }
  }
}
