package org.treeplan.node.devices;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.ZoneId;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.treeplan.node.http.Json;
import org.treeplan.node.storage.DurableFiles;

/**
 * Keeps each agent's {@link HomeDevices} in the file {@code <agent number>.json}, which only its
 * owner can read. A host without descriptions has no directory. Callers order an agent's writes.
 */
public final class DeviceStore {
  private static final Logger LOG = LoggerFactory.getLogger(DeviceStore.class);

  /**
   * An agent's file, and its devices.
   *
   * @param isFormat6 whether nothing has changed since an earlier release wrote it
   */
  private record Entry(StoredDevices stored, HomeDevices home, boolean isFormat6) {}

  private final Path directory;
  private final ZoneId zone;
  private final Entry emptyEntry;
  private final Map<Integer, Entry> entries = new ConcurrentHashMap<>();
  private final Set<Integer> damagedAgents = ConcurrentHashMap.newKeySet();

  public DeviceStore(Path directory, ZoneId zone) throws IOException {
    this.directory = directory;
    this.zone = zone;
    emptyEntry = new Entry(StoredDevices.EMPTY, StoredDevices.EMPTY.toHome(zone), false);
    if (Files.isDirectory(directory)) {
      try (DirectoryStream<Path> files = Files.newDirectoryStream(directory, "[0-9]*.json")) {
        for (Path file : files) {
          readFile(file);
        }
      }
    }
  }

  /** Empty if the agent has never described a device or a forecast, or its file is lost. */
  public Optional<HomeDevices> findDevices(int agent) {
    return Optional.ofNullable(entries.get(agent))
        .filter(entry -> entry.stored.hasRequests())
        .map(Entry::home);
  }

  /** Like {@link #findDevices}, but also with the reports for devices that are not known. */
  public HomeDevices getDevices(int agent) {
    return getEntry(agent).home;
  }

  /** Returns whether the devices are as a release of plan store format 6 has left them. */
  public boolean isFormat6(int agent) {
    return getEntry(agent).isFormat6;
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
    writeEntry(agent, getEntry(agent).stored.withRequest(devices, nowMillis), devices);
  }

  /**
   * Stores a forecast that the host has made by itself. It keeps the time of the member's last
   * change, so an old disk still takes a newer backup.
   */
  public void storeDerivedChange(int agent, HomeDevices devices) throws IOException {
    writeEntry(agent, getEntry(agent).stored.withHome(devices), devices);
  }

  /** Returns the dispatches that a backup had and this disk lacked. */
  public List<BackedUpDispatches> listRestoredDispatches(int agent) {
    return getEntry(agent).stored.dispatches();
  }

  /** Returns the content of the agent's file with {@code dispatches} for its backup, or nothing. */
  public byte[] exportDevices(int agent, List<BackedUpDispatches> dispatches) {
    return Optional.ofNullable(entries.get(agent))
        .map(entry -> encodeDevices(entry.stored.withDispatches(dispatches)))
        .orElse(new byte[0]);
  }

  /**
   * Merges a result of {@link #exportDevices}, of any release, into the agent's file. If this disk
   * lacks any of its dispatches according to {@code isMissing}, those replace the ones of an
   * earlier restore.
   */
  public void restoreDevices(int agent, byte[] json, Predicate<BackedUpDispatches> isMissing)
      throws IOException {
    if (json.length > 0) {
      StoredDevices backup = StoredDevices.parse(json, zone);
      StoredDevices merged = getEntry(agent).stored.mergeWith(backup, zone);
      List<BackedUpDispatches> missing = backup.dispatches().stream().filter(isMissing).toList();
      merged = missing.isEmpty() ? merged : merged.withDispatches(missing);
      writeEntry(agent, merged, merged.toHome(zone));
    }
  }

  private Entry getEntry(int agent) {
    return entries.getOrDefault(agent, emptyEntry);
  }

  private void writeEntry(int agent, StoredDevices stored, HomeDevices home) throws IOException {
    if (!stored.equals(getEntry(agent).stored)) {
      DurableFiles.writeAtomically(directory.resolve(agent + ".json"), encodeDevices(stored));
      entries.put(agent, new Entry(stored, home, false));
      if (stored.hasRequests()) {
        damagedAgents.remove(agent);
      }
    }
  }

  private static byte[] encodeDevices(StoredDevices stored) {
    return Json.format(stored).getBytes(StandardCharsets.UTF_8);
  }

  private void readFile(Path file) throws IOException {
    String name = String.valueOf(file.getFileName());
    if (name.matches("[0-9]{1,9}\\.json")) {
      int agent = Integer.parseInt(name.substring(0, name.indexOf('.')));
      try {
        byte[] json = Files.readAllBytes(file);
        StoredDevices stored = StoredDevices.parse(json, zone);
        entries.put(agent, new Entry(stored, stored.toHome(zone), StoredDevices.isFormat6(json)));
      } catch (RuntimeException e) {
        LOG.error("Ignoring {}; describe the devices again: {}", file, e.getMessage());
        damagedAgents.add(agent);
      }
    }
  }
}
