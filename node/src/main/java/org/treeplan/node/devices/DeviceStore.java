package org.treeplan.node.devices;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneId;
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
  private final Map<Integer, StoredDevices> entries = new ConcurrentHashMap<>();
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
    return Optional.ofNullable(entries.get(agent)).map(StoredDevices::home);
  }

  /** Returns the numbers of the agents that have a file. */
  public Set<Integer> listAgents() {
    return Set.copyOf(entries.keySet());
  }

  /** Returns whether a file could not be parsed, and has not been replaced. */
  public boolean hasDamagedFiles() {
    return !damagedAgents.isEmpty();
  }

  /** Returns once {@code devices} are on disk. */
  public void storeDevices(int agent, HomeDevices devices, long nowMillis) throws IOException {
    StoredDevices stored = entries.getOrDefault(agent, StoredDevices.EMPTY);
    if (!stored.home().equals(devices)) {
      writeEntry(agent, stored.withHome(devices, nowMillis));
    }
  }

  /**
   * Stores a change that the host has made by itself. It keeps the time of the member's last
   * change, so an old disk still takes a newer backup.
   */
  public void storeDerivedChange(int agent, HomeDevices devices) throws IOException {
    writeEntry(
        agent,
        new StoredDevices(
            devices, entries.getOrDefault(agent, StoredDevices.EMPTY).changedMillisByPart()));
  }

  /** Returns the content of the agent's file for its backup, or nothing. */
  public byte[] exportDevices(int agent) {
    return Optional.ofNullable(entries.get(agent))
        .map(DeviceStore::encodeEntry)
        .orElse(new byte[0]);
  }

  /** Merges a result of {@link #exportDevices} into the agent's file. */
  public void restoreDevices(int agent, byte[] json, Instant now, ZoneId zone) throws IOException {
    if (json.length > 0) {
      StoredDevices stored = entries.getOrDefault(agent, StoredDevices.EMPTY);
      StoredDevices merged = stored.mergeWith(Json.parse(json, StoredDevices.class), now, zone);
      if (!merged.equals(stored)) {
        writeEntry(agent, merged);
      }
    }
  }

  private void writeEntry(int agent, StoredDevices entry) throws IOException {
    DurableFiles.writeAtomically(directory.resolve(agent + ".json"), encodeEntry(entry));
    entries.put(agent, entry);
    damagedAgents.remove(agent);
  }

  private static byte[] encodeEntry(StoredDevices entry) {
    return Json.format(entry).getBytes(StandardCharsets.UTF_8);
  }

  private void readFile(Path file) throws IOException {
    String name = String.valueOf(file.getFileName());
    if (name.matches("[0-9]{1,9}\\.json")) {
      int agent = Integer.parseInt(name.substring(0, name.indexOf('.')));
      try {
        entries.put(agent, Json.parse(Files.readAllBytes(file), StoredDevices.class));
      } catch (RefusedException e) {
        LOG.error("Ignoring {}; describe the devices again: {}", file, e.getMessage());
        damagedAgents.add(agent);
      }
    }
  }
}
