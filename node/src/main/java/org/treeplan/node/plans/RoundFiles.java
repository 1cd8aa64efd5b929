package org.treeplan.node.plans;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.InstantSource;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.treeplan.node.storage.DurableFiles;
import org.treeplan.node.storage.SerialExecutor;
import org.treeplan.protocol.host.EnrolledKeys;
import org.treeplan.protocol.host.KnownRound;
import org.treeplan.protocol.host.KnownRounds;
import org.treeplan.protocol.host.RoundStore;
import org.treeplan.protocol.runtime.RefusedException;
import org.treeplan.protocol.schema.Codec;

/**
 * A host's {@link KnownRounds}, in one {@link MessageFile} per date, its {@link EnrolledKeys} and
 * its {@link ServedFiles}. An update is synced to disk before it is visible, and waits while its
 * date cannot be read. Thread-safe.
 */
public final class RoundFiles implements RoundStore, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(RoundFiles.class);
  private static final Codec<KnownRounds> CODEC = Codec.of(KnownRounds.class);
  private static final Codec<EnrolledKeys> KEY_CODEC = Codec.of(EnrolledKeys.class);
  private static final String KEY_FILE_NAME = "enrolled-keys";

  private static final String REVOCATION_FILE_NAME = "revoked";
  private static final String TIME_FILE_NAME = "ledger-time";

  /** Beyond this count, a missing file is not cached, so arbitrary dates take no memory. */
  static final int MAX_CACHED_DATE_COUNT = 1024;

  /** Shared by the hosts of one process. Each host uses one thread at a time. */
  private static final Executor WRITERS = SerialExecutor.createPool("round-writer");

  private final Path directory;
  private final byte[] publicKey;
  private final Map<String, KnownRounds> cachedDates = new ConcurrentHashMap<>();
  private final Map<String, KnownRounds> unwrittenDates = new ConcurrentHashMap<>();
  private final BoundedSync sync = new BoundedSync(this::writeChanges);
  private CompletableFuture<?> lastWrite = CompletableFuture.completedFuture(null);

  private final FileReserve<KnownRounds> reserve;
  private final ServedFiles served;
  private final HostClock clock;
  private final Map<String, List<UnaryOperator<KnownRounds>>> pendingUpdates =
      new ConcurrentHashMap<>();
  private final DamagedFiles damagedFiles = new DamagedFiles();
  private volatile Optional<HomeStates> homes = Optional.empty();

  public RoundFiles(Path directory) throws IOException {
    this(directory, InstantSource.system());
  }

  public RoundFiles(Path directory, InstantSource localClock) throws IOException {
    this(directory, localClock, new byte[0]);
  }

  /** A stored revocation applies only to the encoded {@code publicKey} that was refused. */
  public RoundFiles(Path directory, InstantSource localClock, byte[] publicKey) throws IOException {
    this.publicKey = publicKey;
    this.directory = directory;
    served =
        new ServedFiles(directory.resolve("served"), getSibling("-served.reserve"), damagedFiles);
    DurableFiles.createDirectories(directory);
    Path timeFile = directory.resolve(TIME_FILE_NAME);
    clock = new HostClock(timeFile, localClock, write -> enqueueWrite(timeFile, write));
    reserve = new FileReserve<>(getSibling(".reserve"), CODEC);
    unwrittenDates.putAll(reserve.getMessages());
    cachedDates.putAll(unwrittenDates);
  }

  private Path getSibling(String suffix) {
    return directory.resolveSibling(directory.getFileName() + suffix);
  }

  /** Reserves space for the rounds and served instructions of {@code agentCount} agents. */
  public void reserveSpace(int agentCount) throws IOException {
    reserve.allocateSpace(agentCount);
    served.reserveSpace(agentCount);
  }

  /**
   * Returns the rounds of the ISO {@code date}. A damaged file counts as absent until the ledger is
   * asked again.
   */
  @Override
  public KnownRounds getRounds(String date) {
    KnownRounds rounds = readRounds(date);
    if (pendingUpdates.containsKey(date)) {
      enqueueWrite(getFile(date), () -> applyUpdates(date, List.of()));
    }
    return rounds;
  }

  private KnownRounds readRounds(String date) {
    return Objects.requireNonNullElse(
        cachedDates.computeIfAbsent(date, this::readFile), KnownRounds.NONE);
  }

  private @Nullable KnownRounds readFile(String date) {
    return MessageFile.FORMAT_6
        .readMessage(getFile(date), CODEC, damagedFiles)
        .orElse(cachedDates.size() < MAX_CACHED_DATE_COUNT ? KnownRounds.NONE : null);
  }

  @Override
  public List<String> listDates() {
    return Stream.concat(MessageFile.listDates(directory).stream(), cachedDates.keySet().stream())
        .distinct()
        .toList();
  }

  public HostClock getClock() {
    return clock;
  }

  public ServedFiles getServed() {
    return served;
  }

  @Override
  public void updateRounds(String date, UnaryOperator<KnownRounds> update) {
    enqueueWrite(getFile(date), () -> applyUpdates(date, List.of(update)));
  }

  @Override
  public synchronized CompletableFuture<?> runAfterUpdates(Runnable reader) {
    return lastWrite.thenRunAsync(reader, WRITERS);
  }

  @Override
  public CompletableFuture<?> syncRounds(String date) {
    if (pendingUpdates.containsKey(date) || sync.isBehind()) {
      updateRounds(date, UnaryOperator.identity());
    }
    return runAfterUpdates(
        () -> {
          if (isUnwritten(date)) {
            throw new RefusedException(
                RefusedException.Reason.UNAVAILABLE, "cannot write " + getFile(date));
          }
        });
  }

  private boolean isUnwritten(String date) {
    return unwrittenDates.containsKey(date) || pendingUpdates.containsKey(date);
  }

  public void setHomeStates(HomeStates states) {
    homes = Optional.of(states);
  }

  @Override
  public boolean hasHomeState(int agent, String date) {
    return homes.filter(states -> states.hasHomeState(agent, date)).isPresent();
  }

  @Override
  public List<String> listHomeStateDates() {
    return homes.map(HomeStates::listHomeStateDates).orElse(List.of());
  }

  @Override
  public byte[] exportHomeState(int agent, String date, Optional<KnownRound> result) {
    return homes.map(states -> states.exportHomeState(agent, date, result)).orElse(new byte[0]);
  }

  @Override
  public CompletableFuture<Set<String>> restoreHomeStates(int agent, List<HomeState> states) {
    return homes.orElseThrow().restoreHomeStates(agent, states);
  }

  private void applyUpdates(String date, List<UnaryOperator<KnownRounds>> added) {
    var updates =
        new ArrayList<>(Objects.requireNonNullElse(pendingUpdates.remove(date), List.of()));
    updates.addAll(added);
    KnownRounds rounds;
    try {
      rounds = readRounds(date);
    } catch (RefusedException unreadable) {
      pendingUpdates.put(date, updates);
      throw unreadable;
    }
    for (UnaryOperator<KnownRounds> update : updates) {
      KnownRounds updated = update.apply(rounds);
      if (homes.isPresent() && !updated.rounds().equals(rounds.rounds())) {
        homes.get().applyRounds(date, () -> writeRounds(date, updated));
      } else {
        writeRounds(date, updated);
      }
      rounds = updated;
    }
  }

  @Override
  public void storeEnrolledKeys(EnrolledKeys keys) {
    Path file = directory.resolve(KEY_FILE_NAME);
    enqueueWrite(file, () -> MessageFile.FORMAT_1.writeMessage(file, KEY_CODEC.encode(keys)));
  }

  @Override
  public EnrolledKeys readEnrolledKeys() {
    try {
      return MessageFile.FORMAT_1
          .readMessage(directory.resolve(KEY_FILE_NAME), KEY_CODEC)
          .orElse(EnrolledKeys.NONE);
    } catch (RefusedException e) {
      LOG.error("The enrolled keys are unknown until the ledger answers: {}", e.getMessage());
      return EnrolledKeys.NONE;
    }
  }

  @Override
  public void storeRevocation(boolean isRevoked) {
    Path file = directory.resolve(REVOCATION_FILE_NAME);
    enqueueWrite(
        file,
        () -> {
          try {
            if (isRevoked) {
              DurableFiles.writeAtomically(file, publicKey);
            } else {
              DurableFiles.deleteRecursively(file);
            }
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        });
  }

  @Override
  public boolean readRevocation() {
    try {
      return Arrays.equals(Files.readAllBytes(directory.resolve(REVOCATION_FILE_NAME)), publicKey);
    } catch (NoSuchFileException absent) {
      return false;
    } catch (IOException e) {
      LOG.error("This host counts as revoked until a gateway accepts it: {}", e.toString());
      return true;
    }
  }

  /** Returns whether a failed or stalled write has left an update only in memory. */
  public boolean hasUnwrittenDates() {
    return sync.isBehind() || !pendingUpdates.isEmpty() || served.hasFailedWrite();
  }

  /** Counts the files of rounds and served instructions until they are written again. */
  public int countDamagedFiles() {
    return damagedFiles.countFiles();
  }

  public void retryWrites() {
    Stream.concat(unwrittenDates.keySet().stream(), pendingUpdates.keySet().stream())
        .toList()
        .forEach(date -> updateRounds(date, UnaryOperator.identity()));
    served.syncChanges();
  }

  /** Deletes the dates that have expired, by the rule for plans. */
  public void pruneDates(Instant now) throws IOException {
    for (String date : MessageFile.listDates(directory)) {
      if (PlanStore.isExpired(getFile(date), now)) {
        Files.delete(getFile(date));
        cachedDates.remove(date);
      }
    }
    served.pruneDates(now);
  }

  /** Waits for the pending writes. */
  @Override
  public synchronized void close() {
    lastWrite.join();
  }

  private synchronized void enqueueWrite(Path file, Runnable write) {
    lastWrite =
        lastWrite
            .thenRunAsync(write, WRITERS)
            .exceptionally(
                failure -> {
                  logFailure(file, failure);
                  return null;
                });
  }

  /** After a failure the rounds are still served, because they are newer than those on disk. */
  private void writeRounds(String date, KnownRounds rounds) {
    unwrittenDates.put(date, rounds);
    sync.syncChanges();
    cachedDates.put(date, rounds);
  }

  private boolean writeChanges() {
    return reserve.writeChanges(Map.copyOf(unwrittenDates), this::writeFile);
  }

  private boolean writeFile(String date, KnownRounds rounds) {
    try {
      MessageFile.FORMAT_6.writeMessage(getFile(date), CODEC.encode(rounds));
    } catch (UncheckedIOException e) {
      logFailure(getFile(date), e);
      return false;
    }
    damagedFiles.removeFile(getFile(date));
    unwrittenDates.remove(date, rounds);
    return true;
  }

  private static void logFailure(Path file, Throwable failure) {
    LOG.error("Cannot write {}; check the data directory's disk: {}", file, failure.getMessage());
  }

  public Path getFile(String date) {
    return directory.resolve(LocalDate.parse(date).toString());
  }
}
