package org.treeplan.migration.frozen.host;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.protocol.runtime.LruCache;

/** Reads the directory {@code plans} of plan store formats 2 to 5. Not thread-safe. */
public final class PlanStore {
  private static final Logger LOG = LoggerFactory.getLogger(PlanStore.class);

  private record Entry(PlanVersion version, long sequence) {}

  /** Each agent's entries are newest first. */
  private record DateIndex(
      Map<Integer, List<Entry>> entriesByAgent, List<SegmentName> damagedSegments) {}

  private final Path directory;

  /** An instruction depends on its own date and on the previous one. */
  private final LruCache<String, DateIndex> indexes = new LruCache<>(2);

  public PlanStore(Path directory) {
    this.directory = directory;
  }

  /** Returns every plan set of {@code agent} for the ISO {@code date}, newest first. */
  public List<PlanSet> getVersions(int agent, String date) {
    return getEntries(agent, date).stream().map(entry -> entry.version().getPlans()).toList();
  }

  /** Returns the plan set for the run that opened at {@code openedAtMillis}, unless it is lost. */
  public Optional<PlanSet> findLatestVersion(int agent, String date, long openedAtMillis) {
    return findLatest(agent, date, openedAtMillis).map(PlanVersion::getPlans);
  }

  public long getReservedAfterMillis(int agent, String date, long openedAtMillis) {
    return findLatest(agent, date, openedAtMillis)
        .map(PlanVersion::getReservedAfterMillis)
        .orElse(0L);
  }

  public PlanSetpoints getSetpoints(
      int agent, String date, PlanSet plans, long openedAtMillis, int daySlotCount) {
    return findVersion(agent, date, plans, openedAtMillis)
        .filter(version -> !version.getSubmitted().annotations().isEmpty())
        .<PlanSetpoints>map(version -> new VersionSetpoints(version, daySlotCount))
        .orElse(PlanSetpoints.NONE);
  }

  /** Returns when the home requested {@link #findLatestVersion}, or 0 if that is unknown. */
  public long getRequestMillis(int agent, String date, long openedAtMillis) {
    return findLatest(agent, date, openedAtMillis)
        .map(version -> version.getAdjustments().requestMillis())
        .orElse(0L);
  }

  /** Returns the load that could no longer change when {@code plans} became the latest version. */
  public FixedLoad getFixedLoad(int agent, String date, PlanSet plans) {
    return findVersion(agent, date, plans, Long.MAX_VALUE)
        .map(PlanVersion::getFixedLoad)
        .orElse(FixedLoad.NONE);
  }

  /**
   * Returns {@code plans} as plan store format 4 held them, if they were submitted in that format.
   */
  public Optional<PlanSet> findFormat4Plans(int agent, String date, PlanSet plans) {
    return findVersion(agent, date, plans, Long.MAX_VALUE)
        .filter(version -> version.getAdjustments().isFromFormat4())
        .map(version -> version.getSubmitted().plans());
  }

  public boolean isOptedOut(int agent, String date) {
    return findLatest(agent, date)
        .map(PlanVersion::isOptedOut)
        .orElseGet(() -> hasOptOutFile(agent, date));
  }

  boolean hasOptOutFile(int agent, String date) {
    return Files.exists(directory.resolve(date).resolve(agent + ".opt-out-1"));
  }

  /** Returns the agent's versions, oldest first. */
  List<PlanVersion> listVersions(int agent, String date) {
    List<PlanVersion> versions = new ArrayList<>();
    getEntries(agent, date).forEach(entry -> versions.add(0, entry.version()));
    return versions;
  }

  /** Prefers the versions that the run which opened at {@code openedAtMillis} may use. */
  public Optional<PlanVersion> findVersion(
      int agent, String date, PlanSet plans, long openedAtMillis) {
    return getEntries(agent, date).stream()
        .map(Entry::version)
        .sorted(Comparator.comparing(version -> version.getReservedAfterMillis() >= openedAtMillis))
        .filter(version -> version.hasPlans(plans))
        .findFirst();
  }

  public Optional<PlanVersion> findLatest(int agent, String date) {
    return findLatest(agent, date, Long.MAX_VALUE);
  }

  /**
   * Returns the newest version for a run that opened at {@code openedAtMillis}, unless a damaged
   * segment may hold a newer one.
   */
  public Optional<PlanVersion> findLatest(int agent, String date, long openedAtMillis) {
    List<SegmentName> damagedSegments = getIndex(date).damagedSegments();
    return getEntries(agent, date).stream()
        .filter(
            entry ->
                damagedSegments.stream()
                    .noneMatch(
                        damaged ->
                            damaged.mayHoldAgent(agent) && damaged.sequence() > entry.sequence()))
        .map(Entry::version)
        .filter(version -> version.getReservedAfterMillis() < openedAtMillis)
        .findFirst();
  }

  private List<Entry> getEntries(int agent, String date) {
    return getIndex(date).entriesByAgent().getOrDefault(agent, List.of());
  }

  private DateIndex getIndex(String date) {
    return indexes.computeIfAbsent(date, unused -> readDate(directory.resolve(date)));
  }

  private static DateIndex readDate(Path dateDirectory) {
    var index = new DateIndex(new HashMap<>(), new ArrayList<>());
    try (Stream<Path> files = Files.list(dateDirectory)) {
      for (SegmentName segment :
          files
              .map(SegmentName::parseName)
              .flatMap(Optional::stream)
              .sorted(Comparator.comparingLong(SegmentName::sequence))
              .toList()) {
        Path file = dateDirectory.resolve(segment.formatName());
        if (!SegmentFile.readEntries(
            file,
            (agent, version) -> addEntry(index, agent, new Entry(version, segment.sequence())))) {
          LOG.error("Stored plans in {} are damaged. Submit them again.", file);
          index.damagedSegments().add(segment);
        }
      }
    } catch (NoSuchFileException e) {
      LOG.debug("{} has no plans", dateDirectory, e);
    } catch (IOException e) {
      throw DiskErrors.createRefusal(dateDirectory, e);
    }
    return index;
  }

  private static void addEntry(DateIndex index, int agent, Entry added) {
    List<Entry> entries =
        index.entriesByAgent().computeIfAbsent(agent, unused -> new ArrayList<>(1));
    entries.removeIf(
        entry ->
            entry.version().getReservedAfterMillis() >= added.version().getReservedAfterMillis()
                && entry.version().hasPlans(added.version().getPlans()));
    entries.add(0, added);
  }
}
