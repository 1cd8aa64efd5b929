package org.treeplan.node.plans;

import java.nio.file.Path;
import java.time.InstantSource;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.treeplan.protocol.runtime.RefusedException;
import org.treeplan.protocol.schema.Codec;

/**
 * The time of a host. Until the ledger has answered, the local clock may be wrong, so the ledger's
 * time that the previous process stored is a lower bound. Thread-safe.
 */
public final class HostClock {
  private static final Logger LOG = LoggerFactory.getLogger(HostClock.class);
  private static final Codec<StoredTime> CODEC = Codec.of(StoredTime.class);

  private final Path file;
  private final InstantSource localClock;
  private final Executor writer;
  private final long startNanos = System.nanoTime();
  private final Optional<StoredTime> timeAtStart;

  HostClock(Path file, InstantSource localClock, Executor writer) {
    this.file = file;
    this.localClock = localClock;
    this.writer = writer;
    timeAtStart = readFile(file);
  }

  public long getMillis(OptionalLong ledgerMillis) {
    return ledgerMillis.orElseGet(
        () -> Math.max(localClock.millis(), findLowerBoundMillis().orElse(Long.MIN_VALUE)));
  }

  /**
   * Stores the lower bound for the next process in the background, if there is one. It is a time
   * that both clocks have reached, so one fast clock does not raise it.
   */
  public void storeTime(OptionalLong ledgerMillis) {
    (ledgerMillis.isPresent()
            ? OptionalLong.of(Math.min(ledgerMillis.getAsLong(), getMillis(OptionalLong.empty())))
            : findLowerBoundMillis())
        .ifPresent(
            millis ->
                writer.execute(
                    () ->
                        MessageFile.FORMAT_1.writeMessage(
                            file, CODEC.encode(new StoredTime(millis)))));
  }

  /** Returns the last time that the previous process stored, at most a slot before its end. */
  public Optional<Long> findPreviousProcessMillis() {
    return timeAtStart.map(StoredTime::ledgerMillis);
  }

  private OptionalLong findLowerBoundMillis() {
    long uptimeMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
    return timeAtStart.stream().mapToLong(time -> time.ledgerMillis() + uptimeMillis).findAny();
  }

  private static Optional<StoredTime> readFile(Path file) {
    try {
      return MessageFile.FORMAT_1.readMessage(file, CODEC);
    } catch (RefusedException e) {
      LOG.error("Only the local clock is known until the ledger answers: {}", e.getMessage());
      return Optional.empty();
    }
  }
}
