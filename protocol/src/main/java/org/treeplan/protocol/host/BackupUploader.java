package org.treeplan.protocol.host;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.runtime.LruCache;
import org.treeplan.protocol.runtime.RefusedException;
import org.treeplan.protocol.runtime.Scheduler;

/** Uploads the backups of a host's final runs, one run at a time and the newest first. */
final class BackupUploader {
  private static final Logger LOG = LoggerFactory.getLogger(BackupUploader.class);
  private static final long MIN_DELAY_NANOS = 1_000_000_000;

  /** Spreads the backups of all hosts over 4 s per 40,000 agents. */
  private static final long SPREAD_NANOS_PER_AGENT = 100_000;

  private static final int REMEMBERED_RUN_COUNT = 64;

  private final Scheduler scheduler;
  private final RandomGenerator random;
  private final Function<String, CompletableFuture<?>> upload;
  private final LruCache<Long, Boolean> knownRuns = new LruCache<>(REMEMBERED_RUN_COUNT);
  private final Deque<Message.RunSummary> pendingRuns = new ArrayDeque<>();

  /** {@code upload} stores the backups of the run with the given id. */
  BackupUploader(
      Scheduler scheduler, RandomGenerator random, Function<String, CompletableFuture<?>> upload) {
    this.scheduler = scheduler;
    this.random = random;
    this.upload = upload;
  }

  /** Queues {@code run}, unless it has been added before. */
  void addRun(Message.RunSummary run) {
    if (!knownRuns.containsKey(run.run()) && !pendingRuns.contains(run)) {
      knownRuns.computeIfAbsent(run.run(), unused -> true);
      pendingRuns.addFirst(run);
      if (pendingRuns.size() == 1) {
        scheduleUpload();
      }
    }
  }

  private void scheduleUpload() {
    long spreadNanos = SPREAD_NANOS_PER_AGENT * pendingRuns.getFirst().agentCount();
    scheduler.schedule(MIN_DELAY_NANOS + random.nextLong(spreadNanos), this::uploadNewestRun);
  }

  private void uploadNewestRun() {
    Message.RunSummary run = pendingRuns.getFirst();
    var unused =
        upload
            .apply(run.id())
            .whenComplete(
                (result, failure) -> {
                  if (failure == null) {
                    LOG.info("Backed up the selections of run {}", run.id());
                  }
                  boolean isRetryable =
                      failure != null
                          && failure.getCause() instanceof RefusedException refused
                          && refused.getReason() == RefusedException.Reason.UNAVAILABLE;
                  if (!isRetryable) {
                    pendingRuns.remove(run);
                  }
                  if (!pendingRuns.isEmpty()) {
                    scheduleUpload();
                  }
                });
  }
}
