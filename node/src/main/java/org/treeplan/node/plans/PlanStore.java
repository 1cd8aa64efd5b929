package org.treeplan.node.plans;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.format.DateTimeParseException;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.node.storage.DurableFiles;
import org.treeplan.protocol.member.PlanSource;
import org.treeplan.protocol.runtime.RefusedException;

/**
 * The durable plan sets of a host's agents, in one subdirectory per date. A version is synced to
 * disk before it is visible. Thread-safe.
 */
public final class PlanStore implements PlanSource {
  static final int MAX_VERSION_COUNT = 16;
  static final int MAX_DATE_COUNT = 128;
  static final Duration RETENTION = Duration.ofDays(35);

  private static final Logger LOG = LoggerFactory.getLogger(PlanStore.class);

  /** One thread, which ends when it is idle. */
  private final Executor loader =
      new ThreadPoolExecutor(
          0,
          1,
          1,
          TimeUnit.SECONDS,
          new LinkedBlockingQueue<>(),
          task -> new Thread(task, "plan-loader"));

  private final Path directory;
  private final Map<String, DateStore> dates = new ConcurrentHashMap<>();
  private final Object[] agentLocks = Stream.generate(Object::new).limit(64).toArray();
  private volatile String latestJoinDate = "";

  public PlanStore(Path directory) throws IOException {
    this.directory = directory;
    DurableFiles.createDirectories(directory);
    try (var entries = Files.newDirectoryStream(directory)) {
      for (Path entry : entries) {
        try {
          dates.put(
              LocalDate.parse(entry.getFileName().toString()).toString(), new DateStore(entry));
        } catch (DateTimeParseException e) {
          LOG.warn("Ignoring {}: its name is not a date", entry);
        }
      }
    }
  }

  @Override
  public CompletableFuture<?> loadDate(String date, Executor scheduler) {
    DateStore store = dates.get(date);
    if (store == null || store.retainIfLoaded()) {
      return CompletableFuture.completedFuture(date);
    }
    return runOnLoader(store::preloadVersions, scheduler);
  }

  @Override
  public CompletableFuture<?> scanDateAsync(String date, Runnable reader, Executor scheduler) {
    return runOnLoader(
        () ->
            scanDate(
                date,
                () -> {
                  reader.run();
                  return date;
                }),
        scheduler);
  }

  private CompletableFuture<?> runOnLoader(Runnable task, Executor scheduler) {
    var loaded = new CompletableFuture<Boolean>();
    loader.execute(
        () -> {
          try {
            task.run();
          } finally {
            scheduler.execute(() -> loaded.complete(true));
          }
        });
    return loaded;
  }

  @Override
  public List<PlanSet> getVersions(int agent, String date) {
    DateStore store = dates.get(date);
    return store == null
        ? List.of()
        : store.getSubmissions(agent).stream().map(Submission::plans).toList();
  }

  @Override
  public Optional<PlanSet> findLatestVersion(int agent, String date, long openedAtMillis) {

    return findLatestSubmission(agent, date, openedAtMillis).map(Submission::plans);
  }

  @Override
  public boolean pinVersion(int agent, String date, PlanSet plans) {
    if (date.compareTo(latestJoinDate) > 0) {
      latestJoinDate = date;
      unloadDatesBefore(LocalDate.parse(date).minusDays(1));
    }
    DateStore store = dates.get(date);
    return store != null && store.pinVersion(agent, plans);
  }

  @Override
  public void storeAlignedVersion(int agent, String date, PlanSet submitted, PlanSet aligned) {
    if (findSubmission(agent, date, aligned).isEmpty()) {
      loader.execute(() -> writeAlignedVersion(agent, date, submitted, aligned));
    }
  }

  private void writeAlignedVersion(int agent, String date, PlanSet submitted, PlanSet aligned) {
    synchronized (getLock(agent)) {
      Optional<Submission> original = findSubmission(agent, date, submitted);
      if (original.isPresent() && findSubmission(agent, date, aligned).isEmpty()) {
        try {
          openDate(date)
              .writeSegment(
                  Map.of(
                      agent, new Submission(aligned, original.get().annotations(), Long.MAX_VALUE)),
                  false);
        } catch (IOException e) {
          LOG.error(
              "Cannot store the plans for an amendment of {}; check the data directory's disk: {}",
              date,
              e.toString());
        }
      }
    }
  }

  /** Returns the ISO dates that have plans or an opt-out of any agent, newest first. */
  public List<String> listDates() {
    return dates.keySet().stream().sorted(Comparator.reverseOrder()).toList();
  }

  /** Runs {@code reader}, and frees the memory of {@code date} if the reader had to load it. */
  public <T> T scanDate(String date, Supplier<T> reader) {
    Optional<DateStore> unloaded =
        Optional.ofNullable(dates.get(date)).filter(store -> !store.retainIfLoaded());
    try {
      return reader.get();
    } finally {
      unloaded.ifPresent(DateStore::unloadVersions);
    }
  }

  /** Returns the submission of {@link #findLatestVersion}. */
  public Optional<Submission> findLatestSubmission(int agent, String date, long openedAtMillis) {
    return Optional.ofNullable(dates.get(date))
        .flatMap(store -> store.findLatestSubmission(agent, openedAtMillis));
  }

  /** Returns the agent's last submission, unless it is lost. */
  public Optional<Submission> findLatestSubmission(int agent, String date) {
    return findLatestSubmission(agent, date, Long.MAX_VALUE);
  }

  /** Returns whether the agent's last submission has other plans than {@code plans}. */
  public boolean hasNewerPlans(int agent, String date, PlanSet plans) {
    // An aligned version is newer than the submission that it stands for.
    return findLatestSubmission(agent, date).filter(latest -> !latest.hasPlans(plans)).isPresent()
        && !getVersions(agent, date).get(0).hasSameContent(plans);
  }

  /** Returns the stored submission that has {@code plans}, for its annotations. */
  public Optional<Submission> findSubmission(int agent, String date, PlanSet plans) {
    return Stream.ofNullable(dates.get(date))
        .flatMap(store -> store.getSubmissions(agent).stream())
        .filter(submission -> submission.hasPlans(plans))
        .findFirst();
  }

  /**
   * Durably makes {@code received} the agent's newest version. Repeating the newest version writes
   * nothing, and a failure leaves the earlier versions in place. A first submission is not
   * reserved, since the agent would have no plans for the current run. Returns it with any
   * persistent opt-out applied.
   */
  public Submission submitPlans(int agent, String date, Submission received) throws IOException {
    synchronized (getLock(agent)) {
      Optional<Submission> latest = findLatestSubmission(agent, date);
      Submission stored =
          addVersion(
              agent,
              date,
              (hasPersistentOptOut(agent, date) ? received.withOptOut(true) : received)
                  .withReservation(latest.isEmpty() ? 0 : received.reservedAfterMillis()));
      openDate(date).deletePendingOptOut(agent);
      return stored;
    }
  }

  /**
   * Returns whether the agent's next submission for {@code date} is reduced to its default plan.
   */
  public boolean hasPersistentOptOut(int agent, String date) {
    DateStore store = dates.get(date);
    return findLatestSubmission(agent, date)
        .map(latest -> latest.optOut().filter(Submission.OptOut::isPersistent).isPresent())
        .orElseGet(() -> store != null && store.hasPendingOptOut(agent));
  }

  /**
   * Durably starts a persistent opt-out, or ends any opt-out. Returns the {@code restriction} of
   * the last submission with that change, or empty if the change awaits the first submission.
   */
  public Optional<Submission> setOptOut(
      int agent, String date, boolean isOptedOut, UnaryOperator<Submission> restriction)
      throws IOException {
    synchronized (getLock(agent)) {
      Optional<Submission> latest = findLatestSubmission(agent, date).map(restriction);
      if (latest.isPresent()) {
        return Optional.of(
            addVersion(
                agent,
                date,
                isOptedOut ? latest.get().withOptOut(true) : latest.get().withoutOptOut()));
      }
      if (isOptedOut) {
        openDate(date).writePendingOptOut(agent);
      } else if (hasPersistentOptOut(agent, date)) {
        openDate(date).deletePendingOptOut(agent);
      }
      return Optional.empty();
    }
  }

  /**
   * Like {@link #submitPlans}, for the {@code revision} of the last submission. Empty without one.
   */
  public Optional<Submission> revisePlans(
      int agent, String date, UnaryOperator<Submission> revision) throws IOException {
    synchronized (getLock(agent)) {
      Optional<Submission> revised = findLatestSubmission(agent, date).map(revision);
      return revised.isEmpty() ? revised : Optional.of(addVersion(agent, date, revised.get()));
    }
  }

  private Object getLock(int agent) {
    return agentLocks[Math.floorMod(agent, agentLocks.length)];
  }

  private Submission addVersion(int agent, String date, Submission submission) throws IOException {
    DateStore store = openDate(date);
    if (findLatestSubmission(agent, date)
        .filter(
            newest ->
                newest.hasContentOf(submission)
                    && newest.reservedAfterMillis() <= submission.reservedAfterMillis())
        .isPresent()) {
      return submission;
    }
    if (store.countRetainedVersions(agent, submission) >= MAX_VERSION_COUNT) {
      throw new RefusedException(
          RefusedException.Reason.CONFLICT,
          "The agent has reached the limit of "
              + MAX_VERSION_COUNT
              + " plan sets that runs for "
              + date
              + " may count; only one of those can be submitted again");
    }
    store.writeSegment(Map.of(agent, submission), false);
    return submission;
  }

  /**
   * Stores the plan sets of many agents in one synced file, before the host accepts submissions.
   * Plan sets that are already stored are skipped, so a repeated import never supersedes a later
   * submission.
   */
  public void importPlans(String date, Map<Integer, PlanSet> plansByAgent) throws IOException {
    var missing = new TreeMap<Integer, Submission>();
    plansByAgent.forEach(
        (agent, plans) -> {
          if (findSubmission(agent, date, plans).isEmpty()) {
            missing.put(agent, new Submission(plans, List.of()));
          }
        });
    if (!missing.isEmpty()) {
      openDate(date).writeSegment(missing, true);
    }
  }

  /** Returns the files in which damage was found while loading. */
  public List<Path> getDamagedFiles() {
    return dates.values().stream()
        .flatMap(store -> store.getDamagedFiles().stream())
        .sorted()
        .toList();
  }

  /** Frees the memory of the dates that were not used since the previous call. */
  public void unloadIdleDates() {
    dates.values().forEach(DateStore::unloadIfIdle);
  }

  /** Deletes each date whose delivery day and last write both precede the retention period. */
  public synchronized void pruneDates(Instant now) throws IOException {

    for (String date : List.copyOf(dates.keySet())) {
      Path path = directory.resolve(date);
      if (isExpired(path, now)) {
        dates.remove(date);
        DurableFiles.deleteRecursively(path);
      }
    }
  }

  /** Returns whether {@code path}, whose name is a date, is past the retention period. */
  static boolean isExpired(Path path, Instant now) throws IOException {
    Instant threshold = now.minus(RETENTION);
    return LocalDate.parse(path.getFileName().toString())
            .isBefore(LocalDate.ofInstant(threshold, ZoneOffset.UTC))
        && (!Files.exists(path) || Files.getLastModifiedTime(path).toInstant().isBefore(threshold));
  }

  /** Bounds the heap when runs follow each other faster than {@link #unloadIdleDates} is called. */
  private void unloadDatesBefore(LocalDate firstRetained) {
    dates.forEach(
        (date, store) -> {
          if (LocalDate.parse(date).isBefore(firstRetained)) {
            store.unloadVersions();
          }
        });
  }

  private synchronized DateStore openDate(String date) {
    if (!dates.containsKey(date) && dates.size() >= MAX_DATE_COUNT) {
      throw new RefusedException(
          RefusedException.Reason.CONFLICT,
          "The host has reached the limit of " + MAX_DATE_COUNT + " dates with stored plans");
    }
    return dates.computeIfAbsent(
        date, key -> new DateStore(directory.resolve(LocalDate.parse(key).toString())));
  }
}
