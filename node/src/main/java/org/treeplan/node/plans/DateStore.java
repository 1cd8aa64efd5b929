package org.treeplan.node.plans;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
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
 * <p>An agent joins a run with its newest version, so a version is <em>pinned</em> once the
 * protocol has seen it as the newest. Versions read from disk are pinned too, because their history
 * is unknown. A new version replaces only unpinned versions and versions with the same plans.
 */
final class DateStore {
  private static final Logger LOG = LoggerFactory.getLogger(DateStore.class);
  private static final int SEQUENCE_DIGITS = 12;
  private static final Pattern SEGMENT_NAME = Pattern.compile("\\d{12}\\.segment");

  private static final class Version {
    final Submission submission;
    final long sequence;
    final boolean isSegmentShared;
    boolean isPinned;

    Version(Submission submission, long sequence, boolean isSegmentShared, boolean isPinned) {
      this.submission = submission;
      this.sequence = sequence;
      this.isSegmentShared = isSegmentShared;
      this.isPinned = isPinned;
    }
  }

  private final Path directory;
  private final Set<Path> damagedFiles = ConcurrentHashMap.newKeySet();
  private @Nullable Map<Integer, List<Version>> versionsByAgent;
  private long lastSequence;
  private boolean isRecentlyUsed;

  DateStore(Path directory) {
    this.directory = directory;
  }

  /** Returns the agent's plan sets, newest first, and pins the newest. */
  synchronized List<PlanSet> pinVersions(int agent) {
    List<Version> versions = getVersions(agent);
    if (!versions.isEmpty()) {
      versions.get(0).isPinned = true;
    }
    return versions.stream().map(version -> version.submission.plans()).toList();
  }

  /** Returns the agent's submissions, newest first. */
  synchronized List<Submission> getSubmissions(int agent) {
    return getVersions(agent).stream().map(version -> version.submission).toList();
  }

  /** Returns how many of the agent's versions would remain beside a new one with {@code plans}. */
  synchronized long countRetainedVersions(int agent, PlanSet plans) {
    return getVersions(agent).stream()
        .filter(version -> version.isPinned && !version.submission.hasPlans(plans))
        .count();
  }

  /** Syncs one segment to disk, then makes its submissions the newest versions. */
  void writeSegment(Map<Integer, Submission> submissions, boolean isPinned) throws IOException {
    long sequence;
    synchronized (this) {
      loadVersions();
      if (versionsByAgent == null) {
        throw new IOException(directory + " cannot be read, so the next segment number is unknown");
      }
      sequence = ++lastSequence;
    }
    SegmentFile.writeEntries(getFile(sequence), submissions);
    List<Path> obsoleteFiles;
    synchronized (this) {
      obsoleteFiles = addSegment(loadVersions(), sequence, submissions, isPinned);
    }
    for (Path file : obsoleteFiles) {
      Files.deleteIfExists(file);
    }
  }

  /** Frees the memory of this date unless it was used since the previous call. */
  synchronized void unloadIfIdle() {
    if (!isRecentlyUsed) {
      versionsByAgent = null;
    }
    isRecentlyUsed = false;
  }

  Set<Path> getDamagedFiles() {
    return damagedFiles;
  }

  private List<Version> getVersions(int agent) {
    return loadVersions().getOrDefault(agent, List.of());
  }

  /** Adds a segment's versions to {@code index} and returns the files that they make obsolete. */
  private List<Path> addSegment(
      Map<Integer, List<Version>> index,
      long sequence,
      Map<Integer, Submission> submissions,
      boolean isPinned) {
    var obsoleteFiles = new ArrayList<Path>();
    submissions.forEach(
        (agent, submission) -> {
          var added = new Version(submission, sequence, submissions.size() > 1, isPinned);
          var retained = new ArrayList<>(List.of(added));
          for (Version version : index.getOrDefault(agent, List.of())) {
            if (version.isPinned && !version.submission.hasPlans(submission.plans())) {
              retained.add(version);
              continue;
            }
            added.isPinned |= version.isPinned;
            // A reload during the write has already indexed the new segment itself.
            if (!version.isSegmentShared && version.sequence != sequence) {
              obsoleteFiles.add(getFile(version.sequence));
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
    long[] sequences;
    try (Stream<Path> files = Files.list(directory)) {
      sequences =
          files
              .map(file -> file.getFileName().toString())
              .filter(SEGMENT_NAME.asMatchPredicate())
              .mapToLong(name -> Long.parseLong(name.substring(0, SEQUENCE_DIGITS)))
              .sorted()
              .toArray();
    }
    // A writer may have been killed between its rename and its directory sync.
    DurableFiles.syncDirectory(directory);
    damagedFiles.clear();
    var index = new HashMap<Integer, List<Version>>();
    for (long sequence : sequences) {
      lastSequence = Math.max(lastSequence, sequence);
      addSegment(index, sequence, readSegment(getFile(sequence)), true);
    }
    return index;
  }

  private Map<Integer, Submission> readSegment(Path file) {
    var submissions = new HashMap<Integer, Submission>();
    try {
      if (!SegmentFile.readEntries(file, submissions::put)) {
        reportDamage(file, "truncated, checksum mismatch or unknown format version");
      }
    } catch (IOException e) {
      reportDamage(file, e.toString());
    }
    return submissions;
  }

  private void reportDamage(Path path, String cause) {
    if (damagedFiles.add(path)) {
      LOG.error("Stored plans in {} are damaged ({}). Submit the same plans again.", path, cause);
    }
  }

  private Path getFile(long sequence) {
    return directory.resolve(String.format(Locale.ROOT, "%012d.segment", sequence));
  }
}
