package org.treeplan.node.plans;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.node.storage.DurableFiles;
import org.treeplan.protocol.runtime.RefusedException;
import org.treeplan.protocol.schema.Codec;

/**
 * The plan set versions of one date: a directory of numbered {@link SegmentFile}s, loaded on
 * demand. Thread-safe if writes for the same agent are serialized; readers never wait for a write's
 * fsync. A method that cannot read what it needs throws a {@link RefusedException}, and the next
 * call reads again.
 *
 * <p>A version is <em>pinned</em> once its agent has offered it to a run. Versions of an earlier
 * process are pinned too, because their history is unknown. A new version replaces only unpinned
 * versions and versions with the same plans, and a reserved version replaces only a reserved one.
 *
 * <p>An empty file {@code AGENT.opt-out-1}, where 1 is its format version, is a persistent opt-out.
 * It applies while the agent's latest version is missing or damaged. {@code AGENT.opt-out-time} has
 * the number of the latest request that has started or ended it.
 */
final class DateStore {
  /**
   * Bounds an agent's pinned versions per date, at thousands of typical size. A later version is
   * stored and followed, but no run counts it.
   */
  static final long BUDGET_BYTES = 16 << 20;

  private static final Logger LOG = LoggerFactory.getLogger(DateStore.class);

  private static final Codec<StoredTime> TIME_CODEC = Codec.of(StoredTime.class);

  private final Path directory;

  /** Outlives the versions when they are unloaded. */
  private final Set<SegmentName> unpinnedSegments = new HashSet<>();

  /** Those whose write is in progress or has failed. Their files may exist, but are never read. */
  private final Set<SegmentName> unconfirmedSegments = new HashSet<>();

  private final Set<Path> damagedFiles = ConcurrentHashMap.newKeySet();
  private final List<SegmentName> damagedSegments = new ArrayList<>();
  private final List<SegmentName> unreadSegments = new ArrayList<>();
  private volatile @Nullable Map<Integer, List<VersionEntry>> entriesByAgent;
  private long lastSequence;
  private volatile boolean isRecentlyUsed;
  private volatile boolean isDirectorySynced;

  DateStore(Path directory) {
    this.directory = directory;
  }

  /** Counts as a use, and returns whether the date is in memory. Never waits for a load. */
  boolean retainIfLoaded() {
    isRecentlyUsed = true;
    return entriesByAgent != null;
  }

  /** Like {@link #retainIfLoaded}, and also requires the sync of {@link #preloadVersions}. */
  boolean retainIfPreloaded() {
    return retainIfLoaded() && isDirectorySynced;
  }

  /** Loads the versions for a run, which may count only durable ones. */
  void preloadVersions() {
    try {
      syncDirectoryOnce();
    } catch (IOException e) {
      reportDamage(directory, e.toString());
      throw DiskErrors.createRefusal(directory, e);
    }
    damagedFiles.remove(directory);
    synchronized (this) {
      loadVersions();
    }
  }

  /**
   * An earlier process may have been killed between a rename and its directory sync. Readers skip
   * this, so that a disk whose syncs fail or stall still serves the instruction.
   */
  private void syncDirectoryOnce() throws IOException {
    if (!isDirectorySynced) {
      try {
        DurableFiles.syncDirectory(directory);
      } catch (NoSuchFileException e) {
        LOG.debug("{} has no files yet", directory, e);
      }
      isDirectorySynced = true;
    }
  }

  /** Pins the agent's versions that have {@code plans}, unless {@link #canPin} is false. */
  synchronized boolean pinVersion(int agent, PlanSet plans) {
    List<VersionEntry> matches = findPinnable(agent, plans);
    matches.forEach(entry -> entry.isPinned = true);
    return !matches.isEmpty();
  }

  /** Returns whether the agent has a version with {@code plans} that its budget admits. */
  synchronized boolean canPin(int agent, PlanSet plans) {
    return !findPinnable(agent, plans).isEmpty();
  }

  private List<VersionEntry> findPinnable(int agent, PlanSet plans) {
    List<VersionEntry> entries = getEntries(agent);
    long pinnedBytes =
        entries.stream().filter(entry -> entry.isPinned).mapToLong(entry -> entry.byteCount).sum();
    return entries.stream()
        .filter(entry -> !entry.isReserved && (entry.isPinned || pinnedBytes < BUDGET_BYTES))
        .filter(entry -> entry.hasPlans(plans))
        .toList();
  }

  /**
   * Returns the agent's reserved version, if it has one, and its current version. Omits those that
   * a damaged segment may have replaced.
   */
  synchronized List<PlanVersion> listLatest(int agent) {
    var latest = new ArrayList<PlanVersion>(1);
    for (VersionEntry entry : getEntries(agent)) {
      if (damagedSegments.stream()
          .anyMatch(
              damaged ->
                  damaged.mayHoldAgent(agent) && damaged.sequence() > entry.segment.sequence())) {
        break;
      }
      latest.add(entry.getVersion());
      if (!entry.isReserved) {
        break;
      }
    }
    return latest;
  }

  /** Returns whether the agent's latest version is damaged, and may have held a request. */
  synchronized boolean hasDamagedRequest(int agent) {
    return listLatest(agent).isEmpty()
        && damagedSegments.stream()
            .filter(damaged -> damaged.mayHoldAgent(agent))
            .reduce((older, newer) -> newer)
            .filter(damaged -> !damaged.isDerived())
            .isPresent();
  }

  /** Returns the plans of the agent's versions, newest first. */
  synchronized List<PlanSet> listPlans(int agent) {
    return createView(getEntries(agent));
  }

  /** Returns the newest version with {@code plans}, preferably one that is not reserved. */
  synchronized Optional<PlanVersion> findVersion(int agent, PlanSet plans) {
    return getEntries(agent).stream()
        .sorted(Comparator.comparing(entry -> entry.isReserved))
        .filter(entry -> entry.hasPlans(plans))
        .findFirst()
        .map(VersionEntry::getVersion);
  }

  /** The view reads an evicted version only when its element is accessed. */
  private List<PlanSet> createView(List<VersionEntry> entries) {
    return new AbstractList<>() {
      @Override
      public PlanSet get(int index) {
        synchronized (DateStore.this) {
          return entries.get(index).getVersion().getPlans();
        }
      }

      @Override
      public int size() {
        return entries.size();
      }
    };
  }

  /**
   * Syncs one segment to disk, then makes its {@code versions}, by agent, the newest. Deletes it
   * instead, and returns false, unless {@code isCurrent} holds after the sync.
   */
  boolean writeSegment(
      List<Map.Entry<Integer, PlanVersion>> versions, boolean isPinned, BooleanSupplier isCurrent)
      throws IOException {
    int firstAgent = versions.get(0).getKey();
    SegmentName segment;
    synchronized (this) {
      loadVersions();
      segment =
          new SegmentName(
              ++lastSequence,
              Optional.of(firstAgent)
                  .filter(
                      agent -> versions.stream().map(Map.Entry::getKey).allMatch(agent::equals)),
              versions.stream()
                  .map(Map.Entry::getValue)
                  .allMatch(version -> version.isGenerated() && !version.isOptedOut()));
      unconfirmedSegments.add(segment);
    }
    Path file = getFile(segment);
    try {
      SegmentFile.writeEntries(file, versions);
    } catch (IOException e) {
      // The file exists if only the sync of its directory has failed.
      deleteQuietly(file);
      throw e;
    }
    isDirectorySynced = true;
    if (!isCurrent.getAsBoolean()) {
      Files.delete(file);
      DurableFiles.syncDirectory(directory);
      return false;
    }
    confirmSegment(segment, versions, isPinned)
        .forEach(obsolete -> deleteQuietly(getFile(obsolete)));
    return true;
  }

  /** Adds a written segment to the index, and returns the segments that it makes obsolete. */
  private synchronized Set<SegmentName> confirmSegment(
      SegmentName segment, List<Map.Entry<Integer, PlanVersion>> versions, boolean isPinned) {
    Set<SegmentName> obsolete = new HashSet<>();
    Path file = getFile(segment);
    try {
      Map<Integer, List<VersionEntry>> index = loadVersions();
      for (var version : versions) {
        List<VersionEntry> earlier = index.getOrDefault(version.getKey(), List.of());
        earlier.forEach(entry -> obsolete.add(entry.segment));
        addEntry(
            index, version.getKey(), new VersionEntry(version.getValue(), segment, file, isPinned));
      }
      versions.forEach(
          version ->
              index
                  .getOrDefault(version.getKey(), List.of())
                  .forEach(entry -> obsolete.remove(entry.segment)));
    } catch (RefusedException unreadable) {
      // The segment is durable, so the next load indexes it.
      unloadVersions();
      obsolete.clear();
    }
    unconfirmedSegments.remove(segment);
    obsolete.removeIf(name -> name.agent().isEmpty());
    return obsolete;
  }

  /** Returns whether a refused segment of {@code agent} could be its newest after a restart. */
  synchronized boolean hasFailedWrite(int agent) {
    long sequence =
        getEntries(agent).stream()
            .mapToLong(entry -> entry.segment.sequence())
            .findFirst()
            .orElse(0);
    return unconfirmedSegments.stream()
        .anyMatch(segment -> segment.mayHoldAgent(agent) && segment.sequence() > sequence);
  }

  private static void deleteQuietly(Path file) {
    try {
      Files.deleteIfExists(file);
    } catch (IOException e) {
      LOG.warn("Cannot delete the unused file {}: {}", file, e.toString());
    }
  }

  boolean hasOptOutFile(int agent) {
    try {
      return DiskErrors.isFile(getOptOutFile(agent));
    } catch (IOException e) {
      throw DiskErrors.createRefusal(getOptOutFile(agent), e);
    }
  }

  /** Durably creates or deletes the agent's opt-out file. A failure restores the earlier state. */
  void setOptOutFile(int agent, boolean isOptedOut) throws IOException {
    Path file = getOptOutFile(agent);
    if (DiskErrors.isFile(file) == isOptedOut) {
      syncDirectoryOnce();
      return;
    }
    try {
      if (isOptedOut) {
        DurableFiles.writeAtomically(file, new byte[0]);
      } else {
        Files.delete(file);
        DurableFiles.syncDirectory(directory);
      }
    } catch (IOException e) {
      if (isOptedOut) {
        deleteQuietly(file);
      } else {
        Files.write(file, new byte[0]);
      }
      throw e;
    }
  }

  long readOptOutMillis(int agent) {
    return MessageFile.FORMAT_6
        .readMessage(directory.resolve(agent + ".opt-out-time"), TIME_CODEC)
        .map(StoredTime::ledgerMillis)
        .orElse(0L);
  }

  void writeOptOutMillis(int agent, long millis) throws IOException {
    try {
      MessageFile.FORMAT_6.writeMessage(
          directory.resolve(agent + ".opt-out-time"), TIME_CODEC.encode(new StoredTime(millis)));
    } catch (UncheckedIOException e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  private Path getOptOutFile(int agent) {
    return directory.resolve(agent + ".opt-out-1");
  }

  /** Frees the memory of this date unless it was used since the previous call. */
  synchronized void unloadIfIdle() {
    if (!isRecentlyUsed) {
      unloadVersions();
    }
    isRecentlyUsed = false;
  }

  synchronized void unloadVersions() {
    if (entriesByAgent != null) {
      List<VersionEntry> entries = entriesByAgent.values().stream().flatMap(List::stream).toList();
      unpinnedSegments.clear();
      entries.forEach(entry -> unpinnedSegments.add(entry.segment));
      entries.stream()
          .filter(entry -> entry.isPinned)
          .forEach(entry -> unpinnedSegments.remove(entry.segment));
    }
    entriesByAgent = null;
  }

  /** Omits a file once its only agent has submitted again. */
  Set<Path> getDamagedFiles() {
    return damagedFiles;
  }

  private List<VersionEntry> getEntries(int agent) {
    loadVersions();
    for (SegmentName segment : List.copyOf(unreadSegments)) {
      if (segment.mayHoldAgent(agent)) {
        reloadSegment(segment);
      }
    }
    return loadVersions().getOrDefault(agent, List.of());
  }

  private void reloadSegment(SegmentName segment) {
    try {
      if (DiskErrors.isFile(getFile(segment))) {
        SegmentFile.readEntries(getFile(segment), (agent, version) -> {});
      }
      unloadVersions();
      loadVersions();
      if (unreadSegments.contains(segment)) {
        throw new IOException("reads fail intermittently");
      }
    } catch (IOException e) {
      throw DiskErrors.createRefusal(getFile(segment), e);
    }
  }

  private void addEntry(Map<Integer, List<VersionEntry>> index, int agent, VersionEntry added) {
    PlanVersion version = added.getVersion();
    // A backup has only one of the submitted candidates.
    damagedSegments.stream()
        .filter(damaged -> damaged.agent().equals(Optional.of(agent)))
        .filter(damaged -> version.isGenerated() || !version.isRestored())
        .forEach(damaged -> damagedFiles.remove(getFile(damaged)));
    var retained = new ArrayList<>(List.of(added));
    List<VersionEntry> earlier = index.getOrDefault(agent, List.of());
    for (VersionEntry entry : earlier) {
      if (entry.isRetainedBeside(version)) {
        retained.add(entry);
      } else {
        added.isPinned |= entry.isPinned && !entry.isReserved;
      }
    }
    retained.stream().skip(1).forEach(VersionEntry::permitEviction);
    index.put(agent, List.copyOf(retained));
  }

  private Map<Integer, List<VersionEntry>> loadVersions() {
    isRecentlyUsed = true;
    if (entriesByAgent == null) {
      try {
        entriesByAgent = readSegments();
      } catch (IOException e) {
        reportDamage(directory, e.toString());
        throw DiskErrors.createRefusal(directory, e);
      }
    }
    return entriesByAgent;
  }

  private List<SegmentName> listSegments() throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files
          .map(SegmentName::parseName)
          .flatMap(Optional::stream)
          .filter(segment -> !unconfirmedSegments.contains(segment))
          .sorted(Comparator.comparingLong(SegmentName::sequence))
          .toList();
    } catch (NoSuchFileException e) {
      return List.of();
    } catch (UncheckedIOException e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  private Map<Integer, List<VersionEntry>> readSegments() throws IOException {
    List<SegmentName> segments = listSegments();
    damagedFiles.clear();
    damagedSegments.clear();
    unreadSegments.clear();
    var index = new HashMap<Integer, List<VersionEntry>>();
    for (SegmentName segment : segments) {
      lastSequence = Math.max(lastSequence, segment.sequence());
      readSegment(index, segment);
    }
    return index;
  }

  private void readSegment(Map<Integer, List<VersionEntry>> index, SegmentName segment) {
    Path file = getFile(segment);
    boolean isPinned = !unpinnedSegments.contains(segment);
    try {
      if (!SegmentFile.readEntries(
          file,
          (agent, version) ->
              addEntry(index, agent, new VersionEntry(version, segment, file, isPinned)))) {
        reportDamage(file, "truncated, checksum mismatch or unknown format version");
        damagedSegments.add(segment);
      }
    } catch (NoSuchFileException e) {
      LOG.debug("A concurrent write has made {} obsolete", file, e);
    } catch (IOException e) {
      reportDamage(file, e.toString());
      unreadSegments.add(segment);
    }
  }

  private void reportDamage(Path path, String cause) {
    if (damagedFiles.add(path)) {
      LOG.error(
          "Stored plans in {} are damaged ({}). Submit them again, unless you already have.",
          path,
          cause);
    }
  }

  private Path getFile(SegmentName segment) {
    return directory.resolve(segment.formatName());
  }
}
