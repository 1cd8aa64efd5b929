package org.treeplan.node.plans;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.treeplan.node.storage.DurableFiles;
import org.treeplan.protocol.host.EnrolledKeys;
import org.treeplan.protocol.host.KnownRounds;
import org.treeplan.protocol.host.RoundStore;
import org.treeplan.protocol.schema.Codec;

/**
 * A host's {@link KnownRounds}, in one file per date, and its {@link EnrolledKeys}. An update is
 * synced to disk before it is visible. Thread-safe.
 *
 * <pre>
 * | "TPR" (3) | format version (1) | CRC-32C of the message (4) | message |
 * </pre>
 */
public final class RoundFiles implements RoundStore, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(RoundFiles.class);
  private static final Codec<KnownRounds> CODEC = Codec.of(KnownRounds.class);
  private static final Codec<EnrolledKeys> KEY_CODEC = Codec.of(EnrolledKeys.class);
  private static final String KEY_FILE_NAME = "enrolled-keys";
  private static final int MAGIC_AND_VERSION = 0x54505201;
  private static final int HEADER_BYTES = 8;
  private static final int WRITER_COUNT = 64;

  /** Shared by the hosts of one process. Each host uses one thread at a time. */
  private static final ThreadPoolExecutor WRITERS =
      new ThreadPoolExecutor(
          WRITER_COUNT,
          WRITER_COUNT,
          1,
          TimeUnit.SECONDS,
          new LinkedBlockingQueue<>(),
          task -> new Thread(task, "round-writer"));

  static {
    WRITERS.allowCoreThreadTimeOut(true);
  }

  private final Path directory;
  private final Map<String, KnownRounds> cachedDates = new ConcurrentHashMap<>();
  private final Set<String> unwrittenDates = ConcurrentHashMap.newKeySet();
  private CompletableFuture<?> lastWrite = CompletableFuture.completedFuture(null);

  private volatile Consumer<String> listener = date -> {};

  public RoundFiles(Path directory) throws IOException {
    this.directory = directory;
    DurableFiles.createDirectories(directory);
  }

  /**
   * Returns the rounds of the ISO {@code date}. A damaged file counts as absent until the ledger is
   * asked again.
   */
  @Override
  public KnownRounds getRounds(String date) {
    return cachedDates.containsKey(date) || Files.exists(getFile(date))
        ? cachedDates.computeIfAbsent(
            date, unused -> readMessage(getFile(date), CODEC).orElse(KnownRounds.NONE))
        : KnownRounds.NONE;
  }

  @Override
  public void updateRounds(String date, UnaryOperator<KnownRounds> update) {
    enqueueWrite(getFile(date), () -> writeRounds(date, update.apply(getRounds(date))));
    enqueueWrite(getFile(date), () -> listener.accept(date));
  }

  /** Calls {@code onUpdated} with the ISO date after each update, and before the next one. */
  public void setListener(Consumer<String> onUpdated) {
    listener = onUpdated;
  }

  @Override
  public void storeEnrolledKeys(EnrolledKeys keys) {
    Path file = directory.resolve(KEY_FILE_NAME);
    enqueueWrite(file, () -> writeMessage(file, KEY_CODEC.encode(keys)));
  }

  @Override
  public EnrolledKeys readEnrolledKeys() {
    return readMessage(directory.resolve(KEY_FILE_NAME), KEY_CODEC).orElse(EnrolledKeys.NONE);
  }

  /** Returns whether a failed write has left an update only in memory. */
  public boolean hasUnwrittenDates() {
    return !unwrittenDates.isEmpty();
  }

  public void retryWrites() {
    unwrittenDates.forEach(date -> updateRounds(date, UnaryOperator.identity()));
  }

  /** Deletes the dates that have expired, by the rule for plans. */
  public void pruneDates(Instant now) throws IOException {
    try (var files =
        Files.newDirectoryStream(directory, "[0-9][0-9][0-9][0-9]-[01][0-9]-[0-3][0-9]")) {
      for (Path file : files) {
        if (PlanStore.isExpired(file, now)) {
          Files.delete(file);
          cachedDates.remove(file.getFileName().toString());
        }
      }
    }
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
                  LOG.error(
                      "Cannot write {}; check the data directory's disk: {}",
                      file,
                      failure.getMessage());
                  return null;
                });
  }

  private static <T> Optional<T> readMessage(Path file, Codec<T> codec) {
    try {
      byte[] content = Files.readAllBytes(file);
      byte[] message =
          Arrays.copyOfRange(content, Math.min(HEADER_BYTES, content.length), content.length);
      if (!Arrays.equals(content, addHeader(message))) {
        throw new IOException("truncated, checksum mismatch or unknown format version");
      }
      return Optional.of(codec.decode(message));
    } catch (NoSuchFileException e) {
      return Optional.empty();
    } catch (IOException e) {
      LOG.error("Ignoring {}: {}", file, e.toString());
      return Optional.empty();
    }
  }

  /** After a failure the rounds are still served, because they are newer than those on disk. */
  private void writeRounds(String date, KnownRounds rounds) {
    try {
      writeMessage(getFile(date), CODEC.encode(rounds));
      unwrittenDates.remove(date);
    } catch (UncheckedIOException e) {
      unwrittenDates.add(date);
      throw e;
    } finally {
      cachedDates.put(date, rounds);
    }
  }

  private static void writeMessage(Path file, byte[] message) {
    try {
      DurableFiles.writeAtomically(file, addHeader(message));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static byte[] addHeader(byte[] message) {
    return ByteBuffer.allocate(HEADER_BYTES + message.length)
        .putInt(MAGIC_AND_VERSION)
        .putInt(SegmentFile.computeChecksum(ByteBuffer.wrap(message)))
        .put(message)
        .array();
  }

  public Path getFile(String date) {
    return directory.resolve(LocalDate.parse(date).toString());
  }
}
