package org.treeplan.node.plans;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.node.storage.DurableFiles;

/**
 * The plan set versions of one date: a directory of numbered {@link SegmentFile}s, loaded on
 * demand. Thread-safe if writes for the same agent are serialized; readers never wait for a write's
 * fsync.
 *
 * <p>A version is <em>pinned</em> once its agent has offered it to a run. Versions of an earlier
 * process are pinned too, because their history is unknown. A new version replaces only unpinned
 * versions and versions with the same plans, and none that an earlier run must use in its stead.
 *
 * <p>A segment is named {@code SEQUENCE-AGENT.segment}, or {@code SEQUENCE.segment} if agents share
 * it, so the name of a damaged file tells whose latest submission may be lost. An empty file {@code
 * AGENT.opt-out-1}, where 1 is its format version, is an opt-out that awaits a submission.
 */
final class DateStore {
  /**
   * Bounds an agent's pinned versions per date, at thousands of typical size. A later version is
   * stored and followed, but no run counts it. Opt-outs and unpinned versions each have the same
   * budget again.
   */
  static final long BUDGET_BYTES = 16 << 20;

  private static final Logger LOG = LoggerFactory.getLogger(DateStore.class);
  private static final Pattern SEGMENT_NAME =
      Pattern.compile("(\\d{12})(?:-(\\d{1,9}))?\\.segment");

  /** {@code agent} is empty for a shared segment. */
  private record SegmentName(long sequence, Optional<Integer> agent) {}

  private static final class Entry {
    final PlanVersion version;
    final SegmentName segment;
    boolean isPinned;

    Entry(PlanVersion version, SegmentName segment, boolean isPinned) {
      this.version = version;
      this.segment = segment;
      this.isPinned = isPinned;
    }

    boolean isRetainedBeside(PlanVersion newer) {
      return version.getReservedAfterMillis() < newer.getReservedAfterMillis()
          || (isPinned && !version.hasPlans(newer.getPlans()));
    }
  }

  private final Path directory;

  /** Outlives the versions when they are unloaded. */
  private final Set<SegmentName> unpinnedSegments = new HashSet<>();

  private final Set<Path> damagedFiles = ConcurrentHashMap.newKeySet();
  private final List<SegmentName> damagedSegments = new ArrayList<>();
  private volatile @Nullable Map<Integer, List<Entry>> entriesByAgent;
  private long lastSequence;
  private volatile boolean isRecentlyUsed;

  DateStore(Path directory) {
    this.directory = directory;
  }

  /** Counts as a use, and returns whether the date is in memory. Never waits for a load. */
  boolean retainIfLoaded() {
    isRecentlyUsed = true;
    return entriesByAgent != null;
  }

  synchronized void preloadVersions() {
    loadVersions();
  }

  /** Pins the agent's versions that have {@code plans}, unless {@link #canPin} is false. */
  synchronized boolean pinVersion(int agent, PlanSet plans) {
    List<Entry> matches = findPinnable(agent, plans);
    matches.forEach(entry -> entry.isPinned = true);
    return !matches.isEmpty();
  }

  /** Returns whether the agent has a version with {@code plans} that its budget admits. */
  synchronized boolean canPin(int agent, PlanSet plans) {
    return !findPinnable(agent, plans).isEmpty();
  }

  private List<Entry> findPinnable(int agent, PlanSet plans) {
    return getEntries(agent).stream()
        .filter(entry -> entry.version.hasPlans(plans))
        .filter(
            entry ->
                entry.isPinned
                    || countPinnedBytes(agent, entry.version.isOptedOut()) < BUDGET_BYTES)
        .toList();
  }

  private long countPinnedBytes(int agent, boolean isOptedOut) {
    return countBytes(
        getEntries(agent), entry -> entry.isPinned && entry.version.isOptedOut() == isOptedOut);
  }

  private static long countBytes(List<Entry> entries, Predicate<Entry> isCounted) {
    return entries.stream()
        .filter(isCounted)
        .mapToLong(entry -> entry.version.getSubmitted().countBytes())
        .sum();
  }

  /**
   * Returns the agent's newest version for a run that opened at {@code openedAtMillis}, unless a
   * damaged segment may hold a newer one.
   */
  synchronized Optional<PlanVersion> findLatestVersion(int agent, long openedAtMillis) {
    return getEntries(agent).stream()
        .filter(entry -> entry.version.getReservedAfterMillis() < openedAtMillis)
        .findFirst()
        .filter(
            newest ->
                damagedSegments.stream()
                    .noneMatch(
                        damaged ->
                            damaged.agent().orElse(agent) == agent
                                && damaged.sequence() > newest.segment.sequence()))
        .map(newest -> newest.version);
  }

  /** Returns the agent's versions, newest first. */
  synchronized List<PlanVersion> getVersions(int agent) {
    return getEntries(agent).stream().map(entry -> entry.version).toList();
  }

  /** Syncs one segment to disk, then makes its versions the newest. */
  void writeSegment(Map<Integer, PlanVersion> versions, boolean isPinned) throws IOException {
    SegmentName segment;
    synchronized (this) {
      loadVersions();
      if (entriesByAgent == null) {
        throw new IOException(directory + " cannot be read, so the next segment number is unknown");
      }
      segment =
          new SegmentName(
              ++lastSequence,
              versions.size() == 1 ? versions.keySet().stream().findAny() : Optional.empty());
    }
    SegmentFile.writeEntries(getFile(segment), versions);
    List<Path> obsoleteFiles;
    synchronized (this) {
      obsoleteFiles = addSegment(loadVersions(), segment, versions, isPinned);
    }
    for (Path file : obsoleteFiles) {
      Files.deleteIfExists(file);
    }
  }

  boolean hasPendingOptOut(int agent) {
    return Files.exists(getOptOutFile(agent));
  }

  void writePendingOptOut(int agent) throws IOException {
    DurableFiles.writeAtomically(getOptOutFile(agent), new byte[0]);
  }

  void deletePendingOptOut(int agent) throws IOException {
    DurableFiles.deleteRecursively(getOptOutFile(agent));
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
      unpinnedSegments.clear();
      entriesByAgent.values().stream()
          .flatMap(List::stream)
          .filter(entry -> !entry.isPinned)
          .forEach(entry -> unpinnedSegments.add(entry.segment));
    }
    entriesByAgent = null;
  }

  /** Omits a file once its only agent has submitted again. */
  Set<Path> getDamagedFiles() {
    return damagedFiles;
  }

  private List<Entry> getEntries(int agent) {
    return loadVersions().getOrDefault(agent, List.of());
  }

  /** Adds a segment's versions to {@code index} and returns the files that they make obsolete. */
  private List<Path> addSegment(
      Map<Integer, List<Entry>> index,
      SegmentName segment,
      Map<Integer, PlanVersion> versions,
      boolean isPinned) {
    damagedSegments.stream()
        .filter(damaged -> damaged.agent().filter(versions::containsKey).isPresent())
        .forEach(damaged -> damagedFiles.remove(getFile(damaged)));
    var obsoleteFiles = new ArrayList<Path>();
    versions.forEach(
        (agent, version) -> {
          var added = new Entry(version, segment, isPinned);
          var retained = new ArrayList<>(List.of(added));
          List<Entry> earlier = index.getOrDefault(agent, List.of());
          // Without the ledger, each submission for the next run has another reservation.
          boolean isFull = countBytes(earlier, entry -> !entry.isPinned) >= BUDGET_BYTES;
          for (Entry entry : earlier) {
            boolean isEvicted = isFull && !entry.isPinned && entry.equals(earlier.get(0));
            if (entry.isRetainedBeside(version) && !isEvicted) {
              retained.add(entry);
              continue;
            }
            added.isPinned |= entry.isPinned;
            // A reload during the write has already indexed the new segment itself.
            if (entry.segment.agent().isPresent() && !entry.segment.equals(segment)) {
              obsoleteFiles.add(getFile(entry.segment));
            }
          }
          index.put(agent, List.copyOf(retained));
        });
    return obsoleteFiles;
  }

  private Map<Integer, List<Entry>> loadVersions() {
    isRecentlyUsed = true;
    if (entriesByAgent == null) {
      try {
        entriesByAgent = Files.isDirectory(directory) ? readSegments() : new HashMap<>();
      } catch (IOException e) {
        reportDamage(directory, e.toString());
        return new HashMap<>();
      }
    }
    return entriesByAgent;
  }

  private Map<Integer, List<Entry>> readSegments() throws IOException {
    List<SegmentName> segments;
    try (Stream<Path> files = Files.list(directory)) {
      segments =
          files
              .map(file -> SEGMENT_NAME.matcher(file.getFileName().toString()))
              .filter(Matcher::matches)
              .map(
                  name ->
                      new SegmentName(
                          Long.parseLong(name.group(1)),
                          Optional.ofNullable(name.group(2)).map(Integer::valueOf)))
              .sorted(Comparator.comparingLong(SegmentName::sequence))
              .toList();
    }
    // A writer may have been killed between its rename and its directory sync.
    DurableFiles.syncDirectory(directory);
    damagedFiles.clear();
    damagedSegments.clear();
    var index = new HashMap<Integer, List<Entry>>();
    for (SegmentName segment : segments) {
      lastSequence = Math.max(lastSequence, segment.sequence());
      addSegment(index, segment, readSegment(segment), !unpinnedSegments.contains(segment));
    }
    return index;
  }

  private Map<Integer, PlanVersion> readSegment(SegmentName segment) {
    Path file = getFile(segment);
    var versions = new HashMap<Integer, PlanVersion>();
    try {
      if (SegmentFile.readEntries(file, versions::put)) {
        return versions;
      }
      reportDamage(file, "truncated, checksum mismatch or unknown format version");
    } catch (IOException e) {
      reportDamage(file, e.toString());
    }
    damagedSegments.add(segment);
    return versions;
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
    return directory.resolve(
        String.format(
            Locale.ROOT,
            "%012d%s.segment",
            segment.sequence(),
            segment.agent().map(agent -> "-" + agent).orElse("")));
  }
}
