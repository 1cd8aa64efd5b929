package org.treeplan.node.raft;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.treeplan.node.raft.ReplicaProtocol.EntryKind;
import org.treeplan.node.raft.ReplicaProtocol.History;
import org.treeplan.node.raft.ReplicaProtocol.Submission;

/**
 * Verifies the files of a running replica, and supersedes damaged ones by a snapshot of the state
 * in memory. A restart would also replace them, but would cost the quorum while another replica
 * recovers.
 */
final class LogRepair {
  private static final Logger LOG = LoggerFactory.getLogger(LogRepair.class);
  private static final Duration RETRY_INTERVAL = Duration.ofMinutes(1);

  private final ReplicaStorage storage;
  private final LongSupplier syncedIndex;
  private final Supplier<History> history;
  private final AtomicBoolean isVerificationDue = new AtomicBoolean();
  private volatile boolean isDamaged;
  private List<String> verifiedFiles = List.of();
  private long nextRepairNanos;

  LogRepair(ReplicaStorage storage, LongSupplier syncedIndex, Supplier<History> history) {
    this.history = history;
    this.storage = storage;
    this.syncedIndex = syncedIndex;
  }

  /** Makes the next {@link #repairIfDamaged} verify the files. Thread-safe. */
  void requestVerification() {
    isVerificationDue.set(true);
  }

  /** Thread-safe. */
  boolean isDamaged() {
    return isDamaged;
  }

  /** Must be called regularly by one thread. {@code submitter} delivers to the leader. */
  void repairIfDamaged(Consumer<Submission> submitter) {
    if (isVerificationDue.getAndSet(false)
        || (isDamaged && !storage.getLog().listDataFiles().equals(verifiedFiles))) {
      verifyFiles();
    }
    if (isDamaged && System.nanoTime() - nextRepairNanos >= 0) {
      nextRepairNanos = System.nanoTime() + RETRY_INTERVAL.toNanos();
      // A snapshot supersedes only closed segments, and Ratis closes a segment when it is full.
      submitter.accept(new Submission(EntryKind.SNAPSHOT, new byte[RatisSettings.SEGMENT_BYTES]));
    }
  }

  private void verifyFiles() {
    verifiedFiles = storage.getLog().listDataFiles();
    Optional<String> damage = findDamage();
    // A concurrent write, truncation or purge can fail a verification, but not twice at one entry.
    if (damage.isPresent() && !damage.equals(findDamage())) {
      requestVerification();
      return;
    }
    if (damage.isPresent() && !isDamaged) {
      LOG.warn("{}. A new snapshot will replace the damaged file. Check this disk.", damage.get());
      nextRepairNanos = System.nanoTime();
    } else if (damage.isEmpty() && isDamaged) {
      LOG.info("The log in {} is intact again", storage.getLog().root());
    }
    isDamaged = damage.isPresent();
  }

  /** No snapshot supersedes the history file, so it is written again from memory. */
  private void repairHistory() throws IOException {
    HistoryFile file = storage.getLog().getHistoryFile();
    try {
      if (file.readHistory().equals(history.get())) {
        return;
      }
    } catch (CorruptLogException e) {
      // It is replaced like a file that is missing.
    }
    LOG.warn("{} is damaged or missing, and is written again. Check this disk.", file.path());
    file.writeHistory(history.get());
  }

  private Optional<String> findDamage() {
    long expectedIndex = syncedIndex.getAsLong();
    try {
      repairHistory();
      long lastIndex = storage.getLog().verifyChecksums().index();
      return lastIndex >= expectedIndex
          ? Optional.empty()
          : Optional.of(
              storage.getLog().root() + " has lost the synced entries after index " + lastIndex);
    } catch (CorruptLogException e) {
      return Optional.ofNullable(e.getMessage());
    } catch (IOException e) {
      return Optional.of("Cannot read " + storage.getLog().root() + ": " + e);
    }
  }
}
