package org.treeplan.node.devices;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.treeplan.node.http.Json;
import org.treeplan.node.storage.DurableFiles;
import org.treeplan.protocol.runtime.RefusedException;

/**
 * Keeps each agent's {@link HomeDevices} in the file {@code <agent number>.json}, which only its
 * owner can read. A host without descriptions has no directory. Callers order an agent's writes.
 */
public final class DeviceStore {
  private static final Logger LOG = LoggerFactory.getLogger(DeviceStore.class);

  private final Path directory;
  private final Map<Integer, HomeDevices> homes = new ConcurrentHashMap<>();
  private final Set<Integer> damagedAgents = ConcurrentHashMap.newKeySet();

  public DeviceStore(Path directory) throws IOException {
    this.directory = directory;
    if (Files.isDirectory(directory)) {
      try (DirectoryStream<Path> files = Files.newDirectoryStream(directory, "[0-9]*.json")) {
        for (Path file : files) {
          readFile(file);
        }
      }
    }
  }

  /** Empty if the agent has never described a device, or its file is lost. */
  public Optional<HomeDevices> findDevices(int agent) {
    return Optional.ofNullable(homes.get(agent));
  }

  /** Returns the numbers of the agents that have a file. */
  public Set<Integer> listAgents() {
    return Set.copyOf(homes.keySet());
  }

  /** Returns whether a file could not be parsed, and has not been replaced. */
  public boolean hasDamagedFiles() {
    return !damagedAgents.isEmpty();
  }

  /** Returns once {@code devices} are on disk. */
  public void storeDevices(int agent, HomeDevices devices) throws IOException {
    if (!devices.equals(homes.get(agent))) {
      DurableFiles.writeAtomically(
          directory.resolve(agent + ".json"),
          Json.format(devices).getBytes(StandardCharsets.UTF_8));
      homes.put(agent, devices);
      damagedAgents.remove(agent);
    }
  }

  private void readFile(Path file) throws IOException {
    String name = String.valueOf(file.getFileName());
    if (name.matches("[0-9]{1,9}\\.json")) {
      int agent = Integer.parseInt(name.substring(0, name.indexOf('.')));
      try {
        homes.put(agent, Json.parse(Files.readAllBytes(file), HomeDevices.class));
      } catch (RefusedException e) {
        LOG.error("Ignoring {}; describe the devices again: {}", file, e.getMessage());
        damagedAgents.add(agent);
      }
    }
  }
}
