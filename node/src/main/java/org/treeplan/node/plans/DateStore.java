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
  private static final Logger LOG = LoggerFactory.getLogger(DateStore.class);
  private static final Pattern SEGMENT_NAME =
      Pattern.compile("(\\d{12})(?:-(\\d{1,9}))?\\.segment");

  /** {@code agent} is empty for a shared segment. */
  private record SegmentName(long sequence, Optional<Integer> agent) {}

  private static final class Version {
    final Submission submission;
    final SegmentName segment;
    boolean isPinned;

    Version(Submission submission, SegmentName segment, boolean isPinned) {
      this.submission = submission;
      this.segment = segment;
      this.isPinned = isPinned;
    }

    boolean isRetainedBeside(Submission newer) {
      return submission.reservedAfterMillis() < newer.reservedAfterMillis()
          || (isPinned && !submission.hasPlans(newer.plans()));
    }
  }

  private final Path directory;

  /** Outlives the versions when they are unloaded. */
  private final Set<SegmentName> unpinnedSegments = new HashSet<>();

  private final Set<Path> damagedFiles = ConcurrentHashMap.newKeySet();
  private final List<SegmentName> damagedSegments = new ArrayList<>();
  private volatile @Nullable Map<Integer, List<Version>> versionsByAgent;
  private long lastSequence;
  private volatile boolean isRecentlyUsed;

  DateStore(Path directory) {
    this.directory = directory;
  }

  /** Counts as a use, and returns whether the date is in memory. Never waits for a load. */
  boolean retainIfLoaded() {
    isRecentlyUsed = true;
    return versionsByAgent != null;
  }

  synchronized void preloadVersions() {
    loadVersions();
  }

  /** Pins the agent's versions that have {@code plans}, and returns whether there is one. */
  synchronized boolean pinVersion(int agent, PlanSet plans) {
    List<Version> matches =
        getVersions(agent).stream().filter(version -> version.submission.hasPlans(plans)).toList();
    matches.forEach(version -> version.isPinned = true);
    return !matches.isEmpty();
  }

  /**
   * Returns the agent's newest submission for a run that opened at {@code openedAtMillis}, unless a
   * damaged segment may hold a newer one.
   */
  synchronized Optional<Submission> findLatestSubmission(int agent, long openedAtMillis) {
    return getVersions(agent).stream()
        .filter(version -> version.submission.reservedAfterMillis() < openedAtMillis)
        .findFirst()
        .filter(
            newest ->
                damagedSegments.stream()
                    .noneMatch(
                        damaged ->
                            damaged.agent().orElse(agent) == agent
                                && damaged.sequence() > newest.segment.sequence()))
        .map(newest -> newest.submission);
  }

  /** Returns the agent's submissions, newest first. */
  synchronized List<Submission> getSubmissions(int agent) {
    return getVersions(agent).stream().map(version -> version.submission).toList();
  }

  /** Returns how many of the agent's versions would remain beside {@code newer}. */
  synchronized long countRetainedVersions(int agent, Submission newer) {
    return getVersions(agent).stream().filter(version -> version.isRetainedBeside(newer)).count();
  }

  /** Syncs one segment to disk, then makes its submissions the newest versions. */
  void writeSegment(Map<Integer, Submission> submissions, boolean isPinned) throws IOException {
    SegmentName segment;
    synchronized (this) {
      loadVersions();
      if (versionsByAgent == null) {
        throw new IOException(directory + " cannot be read, so the next segment number is unknown");
      }
      segment =
          new SegmentName(
              ++lastSequence,
              submissions.size() == 1 ? submissions.keySet().stream().findAny() : Optional.empty());
    }
    SegmentFile.writeEntries(getFile(segment), submissions);
    List<Path> obsoleteFiles;
    synchronized (this) {
      obsoleteFiles = addSegment(loadVersions(), segment, submissions, isPinned);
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
    if (versionsByAgent != null) {
      unpinnedSegments.clear();
      versionsByAgent.values().stream()
          .flatMap(List::stream)
          .filter(version -> !version.isPinned)
          .forEach(version -> unpinnedSegments.add(version.segment));
    }
    versionsByAgent = null;
  }

  /** Omits a file once its only agent has submitted again. */
  Set<Path> getDamagedFiles() {
    return damagedFiles;
  }

  private List<Version> getVersions(int agent) {
    return loadVersions().getOrDefault(agent, List.of());
  }

  /** Adds a segment's versions to {@code index} and returns the files that they make obsolete. */
  private List<Path> addSegment(
      Map<Integer, List<Version>> index,
      SegmentName segment,
      Map<Integer, Submission> submissions,
      boolean isPinned) {
    damagedSegments.stream()
        .filter(damaged -> damaged.agent().filter(submissions::containsKey).isPresent())
        .forEach(damaged -> damagedFiles.remove(getFile(damaged)));
    var obsoleteFiles = new ArrayList<Path>();
    submissions.forEach(
        (agent, submission) -> {
          var added = new Version(submission, segment, isPinned);
          var retained = new ArrayList<>(List.of(added));
          for (Version version : index.getOrDefault(agent, List.of())) {
            if (version.isRetainedBeside(submission)) {
              retained.add(version);
              continue;
            }
            added.isPinned |= version.isPinned;
            // A reload during the write has already indexed the new segment itself.
            if (version.segment.agent().isPresent() && !version.segment.equals(segment)) {
              obsoleteFiles.add(getFile(version.segment));
            }
          }
          index.put(agent, List.copyOf(retained));
        });
    return obsoleteFiles;
  }

  private Map<Integer, List<Version>> loadVersions() {
    isRecentlyUsed = true;
    if (versionsByAgent == null) {
      try {
        versionsByAgent = Files.isDirectory(directory) ? readSegments() : new HashMap<>();
      } catch (IOException e) {
        reportDamage(directory, e.toString());
        return new HashMap<>();
      }
    }
    return versionsByAgent;
  }

  private Map<Integer, List<Version>> readSegments() throws IOException {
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
    var index = new HashMap<Integer, List<Version>>();
    for (SegmentName segment : segments) {
      lastSequence = Math.max(lastSequence, segment.sequence());
      addSegment(index, segment, readSegment(segment), !unpinnedSegments.contains(segment));
    }
    return index;
  }

  private Map<Integer, Submission> readSegment(SegmentName segment) {
    Path file = getFile(segment);
    var submissions = new HashMap<Integer, Submission>();
    try {
      if (SegmentFile.readEntries(file, submissions::put)) {
        return submissions;
      }
      reportDamage(file, "truncated, checksum mismatch or unknown format version");
    } catch (IOException e) {
      reportDamage(file, e.toString());
    }
    damagedSegments.add(segment);
    return submissions;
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
