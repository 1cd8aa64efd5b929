package org.treeplan.node.plans;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.migration.ArchivedTokenReader;
import org.treeplan.node.plans.VersionTerms.OptOut;
import org.treeplan.node.storage.DurableFiles;
import org.treeplan.node.storage.SerialExecutor;
import org.treeplan.protocol.member.ArchivedToken;
import org.treeplan.protocol.member.PlanSource;
import org.treeplan.protocol.member.Selection;
import org.treeplan.protocol.runtime.RefusedException;

/**
 * The durable plan sets of a host's agents, in one subdirectory per date. A version is synced to
 * disk before it is visible. Thread-safe.
 */
public final class PlanStore implements PlanSource {

  static final int MAX_DATE_COUNT = 128;
  private static final int UNLIMITED_DAYS_AHEAD = 7;
  private static final int MAX_WRITE_ATTEMPTS = 3;
  static final Duration RETENTION = Duration.ofDays(35);

  private static final Logger LOG = LoggerFactory.getLogger(PlanStore.class);

  private static final Executor LOADERS = SerialExecutor.createPool("plan-loader");

  private final Executor loader = new SerialExecutor(LOADERS);
  private final Path directory;
  private final Map<String, DateStore> dates = new ConcurrentHashMap<>();
  private final Object[] agentLocks = Stream.generate(Object::new).limit(64).toArray();
  private final Map<Map.Entry<Integer, String>, Long> firstRequests = new ConcurrentHashMap<>();
  private final Set<Map.Entry<Integer, String>> optOutRequests = ConcurrentHashMap.newKeySet();
  private volatile String latestJoinDate = "";
  private volatile ToIntFunction<String> countElapsedSlots = date -> 0;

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

  /**
   * Makes each write for an ISO date start again if {@code counter} changes before it is synced.
   */
  public void setElapsedSlotCounter(ToIntFunction<String> counter) {
    countElapsedSlots = counter;
  }

  @Override
  public CompletableFuture<?> loadDate(String date, Executor scheduler) {
    DateStore store = dates.get(date);
    if (store == null || store.retainIfPreloaded()) {
      return CompletableFuture.completedFuture(date);
    }
    return runOnLoader(store::preloadVersions, scheduler);
  }

  @Override
  public CompletableFuture<?> scanDateAsync(String date, Runnable reader, Executor scheduler) {
    return runOnLoader(
        () ->
            scanDates(
                List.of(date),
                () -> {
                  reader.run();
                  return date;
                }),
        scheduler);
  }

  /** Runs {@code task} after all earlier loads. The result completes on {@code scheduler}. */
  public CompletableFuture<?> runOnLoader(Runnable task, Executor scheduler) {
    var loaded = new CompletableFuture<Boolean>();
    loader.execute(
        () -> {
          try {
            task.run();
            scheduler.execute(() -> loaded.complete(true));
          } catch (RuntimeException e) {
            LOG.error("Cannot load stored plans: {}", e.toString());
            scheduler.execute(() -> loaded.completeExceptionally(e));
          }
        });
    return loaded;
  }

  @Override
  public List<PlanSet> getVersions(int agent, String date) {
    DateStore store = dates.get(date);
    return store == null ? List.of() : store.listPlans(agent);
  }

  @Override
  public Selection resolveArchivedToken(ArchivedToken token, String date) {
    return ArchivedTokenReader.resolveToken(token, getVersions(token.getAgent(), date));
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

  /** Returns the ISO dates that have plans or an opt-out of any agent, newest first. */
  public List<String> listDates() {
    return dates.keySet().stream().sorted(Comparator.reverseOrder()).toList();
  }

  /** Runs {@code reader}, and frees the memory of those of {@code scanned} that it had to load. */
  public <T> T scanDates(List<String> scanned, Supplier<T> reader) {
    List<DateStore> unloaded =
        scanned.stream()
            .map(dates::get)
            .filter(store -> store != null && !store.retainIfLoaded())
            .toList();
    try {
      return reader.get();
    } finally {
      unloaded.forEach(DateStore::unloadVersions);
    }
  }

  /** Returns the version of the agent's last submission, unless it is lost. It may be reserved. */
  public Optional<PlanVersion> findLatest(int agent, String date) {
    return listLatest(agent, date).stream().findFirst();
  }

  /** Returns the version that the agent follows, unless it is lost. */
  public Optional<PlanVersion> findCurrent(int agent, String date) {
    return listLatest(agent, date).stream().filter(version -> !version.isReserved()).findFirst();
  }

  /** Returns the agent's reserved version, if it has one, and its current version. */
  public List<PlanVersion> listLatest(int agent, String date) {
    DateStore store = dates.get(date);
    return store == null ? List.of() : store.listLatest(agent);
  }

  /** Returns whether the current plans are not generated ones, or are damaged and may not be. */
  public boolean hasSubmittedPlans(int agent, String date) {
    DateStore store = dates.get(date);
    return findCurrent(agent, date)
        .map(version -> !version.isGenerated())
        .orElseGet(() -> store != null && store.hasDamagedRequest(agent));
  }

  /** Returns whether the agent's last submission has other plans than {@code plans}. */
  public boolean hasNewerPlans(int agent, String date, PlanSet plans) {
    return findLatest(agent, date)
        .filter(latest -> !latest.isRestored() && !latest.hasPlans(plans))
        .isPresent();
  }

  /** Returns the newest version that has {@code plans}. */
  public Optional<PlanVersion> findVersion(int agent, String date, PlanSet plans) {
    return Optional.ofNullable(dates.get(date)).flatMap(store -> store.findVersion(agent, plans));
  }

  /** Returns whether {@link #pinVersion} would succeed. */
  public boolean canPinVersion(int agent, String date, PlanSet plans) {
    DateStore store = dates.get(date);
    return store != null && store.canPin(agent, plans);
  }

  /** Stores {@code received} as it is, and applies a persistent opt-out to it. */
  public PlanVersion submitPlans(int agent, String date, Submission received) throws IOException {
    OptOut optOut = hasPersistentOptOut(agent, date) ? OptOut.PERSISTENT : OptOut.NONE;
    var version = new PlanVersion(received, VersionTerms.NONE.withRequest(0, optOut));
    return updateVersions(agent, date, latest -> List.of(version)).get(0);
  }

  /**
   * Returns whether the agent's next submission for {@code date} is reduced to its default plan.
   */
  public boolean hasPersistentOptOut(int agent, String date) {
    DateStore store = dates.get(date);
    return findLatest(agent, date)
        .map(latest -> latest.getTerms().optOut() == OptOut.PERSISTENT)
        .orElseGet(() -> store != null && store.hasOptOutFile(agent));
  }

  /**
   * Durably records a persistent opt-out, or its end, for the time in which the agent has no
   * readable version.
   */
  public void storeOptOut(int agent, String date, boolean isOptedOut) throws IOException {
    if (isOptedOut || dates.containsKey(date)) {
      openDate(date).setOptOutFile(agent, isOptedOut);
    }
  }

  /**
   * Returns the number of the latest request that has started or ended a persistent opt-out, or 0.
   * It orders the opt-outs of two disks, whichever has the later plans.
   */
  public long getOptOutMillis(int agent, String date) {
    DateStore store = dates.get(date);
    return store == null ? 0 : store.readOptOutMillis(agent);
  }

  /** {@code isRequest} is false for the number of a backup. */
  public void storeOptOutMillis(int agent, String date, long millis, boolean isRequest)
      throws IOException {
    if (isRequest) {
      optOutRequests.add(Map.entry(agent, date));
    }
    openDate(date).writeOptOutMillis(agent, millis);
  }

  /** Returns whether this process has had a request that starts or ends the opt-out. */
  public boolean hasOptOutRequest(int agent, String date) {
    return optOutRequests.contains(Map.entry(agent, date));
  }

  /** Serializes the writes of an agent, for all dates. Readers do not need it. */
  public Object getLock(int agent) {
    return agentLocks[Math.floorMod(agent, agentLocks.length)];
  }

  /**
   * Durably and atomically replaces {@link #listLatest} by the result of {@code update}, which has
   * the same form, and returns that. A failure leaves the earlier versions in place. Those are
   * served until the sync ends, so the update is repeated if a slot has ended by then.
   */
  public List<PlanVersion> updateVersions(
      int agent, String date, UnaryOperator<List<PlanVersion>> update) throws IOException {
    synchronized (getLock(agent)) {
      List<PlanVersion> latest = listLatest(agent, date);
      for (int attempt = 0; attempt < MAX_WRITE_ATTEMPTS; attempt++) {
        int elapsedCount = countElapsedSlots.applyAsInt(date);
        List<PlanVersion> added = update.apply(latest);
        if (isRepetition(agent, date, latest, added)) {
          return latest;
        }
        var entries = new ArrayList<Map.Entry<Integer, PlanVersion>>();
        added.forEach(version -> entries.add(0, Map.entry(agent, version)));
        if (openDate(date)
            .writeSegment(
                entries, false, () -> countElapsedSlots.applyAsInt(date) == elapsedCount)) {
          if (getRequestMillis(added) != getRequestMillis(latest)) {
            firstRequests.putIfAbsent(Map.entry(agent, date), getRequestMillis(added));
          }
          return added;
        }
      }
    }
    throw new IOException("a slot ended during each of " + MAX_WRITE_ATTEMPTS + " syncs");
  }

  /** Returns the first request number that this process has stored for the agent and date. */
  public Optional<Long> findFirstRequestMillis(int agent, String date) {
    return Optional.ofNullable(firstRequests.get(Map.entry(agent, date)));
  }

  /**
   * A request that repeats one to an earlier process is stored again, because this disk may be old.
   */
  private boolean isRepetition(
      int agent, String date, List<PlanVersion> latest, List<PlanVersion> added) {
    return latest.size() == added.size()
        && IntStream.range(0, added.size())
            .allMatch(index -> latest.get(index).isEquivalentTo(added.get(index)))
        && (added.isEmpty() || !openDate(date).hasFailedWrite(agent))
        && (getRequestMillis(latest) == getRequestMillis(added)
            || findFirstRequestMillis(agent, date).isPresent());
  }

  /** Returns the number of the latest request among {@code versions}, or 0. */
  public static long getRequestMillis(List<PlanVersion> versions) {
    return versions.stream().mapToLong(each -> each.getTerms().requestMillis()).max().orElse(0);
  }

  /**
   * Stores versions of an earlier format in one synced file, and pins them.
   *
   * @param versions by agent; each agent's oldest first
   */
  public void importVersions(String date, List<Map.Entry<Integer, PlanVersion>> versions)
      throws IOException {
    if (!versions.isEmpty()) {
      openDate(date).writeSegment(versions, true, () -> true);
    }
  }

  /**
   * Stores the plan sets of many agents in one synced file, before the host accepts submissions.
   * Plan sets that are already stored are skipped, so a repeated import never supersedes a later
   * submission.
   */
  public void importPlans(String date, Map<Integer, PlanSet> plansByAgent) throws IOException {
    var missing = new TreeMap<Integer, PlanVersion>();
    plansByAgent.forEach(
        (agent, plans) -> {
          if (findVersion(agent, date, plans).isEmpty()) {
            missing.put(agent, PlanVersion.of(new Submission(plans, List.of())));
          }
        });
    importVersions(date, List.copyOf(missing.entrySet()));
  }

  /**
   * Reads the dates from {@code firstDate} on in the background, so that damage is reported before
   * they are needed.
   */
  public void verifyDates(LocalDate firstDate) {
    dates.forEach(
        (date, store) -> {
          if (!LocalDate.parse(date).isBefore(firstDate)) {
            var unused = loadDate(date, Runnable::run);
          }
        });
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
        firstRequests.keySet().removeIf(request -> request.getValue().equals(date));
        optOutRequests.removeIf(request -> request.getValue().equals(date));
        DurableFiles.deleteRecursively(path);
      }
    }
  }

  /** Returns whether {@code path}, whose name is a date, is past the retention period. */
  static boolean isExpired(Path path, Instant now) throws IOException {
    Instant threshold = now.minus(RETENTION);
    return LocalDate.parse(path.getFileName().toString())
            .isBefore(LocalDate.ofInstant(threshold, ZoneOffset.UTC))
        && (Files.notExists(path)
            || Files.getLastModifiedTime(path).toInstant().isBefore(threshold));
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
    // One agent's distant dates must not keep the others of a shared host out of the coming runs.
    long daysAhead =
        LocalDate.parse(date).toEpochDay() - LocalDate.now(ZoneOffset.UTC).toEpochDay();
    if (!dates.containsKey(date)
        && dates.size() >= MAX_DATE_COUNT
        && (daysAhead < -1 || daysAhead > UNLIMITED_DAYS_AHEAD)) {
      throw new RefusedException(
          RefusedException.Reason.CONFLICT,
          "The host has reached the limit of " + MAX_DATE_COUNT + " dates with stored plans");
    }
    return dates.computeIfAbsent(
        date, key -> new DateStore(directory.resolve(LocalDate.parse(key).toString())));
  }
}
