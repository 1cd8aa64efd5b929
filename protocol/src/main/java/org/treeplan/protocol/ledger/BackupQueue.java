package org.treeplan.protocol.ledger;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.message.Reply;
import org.treeplan.protocol.runtime.RefusedException;

/**
 * Merges the hosts' backups into batches, and passes these to the log one at a time. Rounds, read
 * barriers and Raft heartbeats thus never wait behind a backlog (journal/0066-backup-load.md). Not
 * thread-safe.
 */
final class BackupQueue {
  /** A batch takes further backups until it has this size. */
  static final int BATCH_BYTES = 384 << 10;

  /** Few enough to commit before their hosts resend them. */
  static final int MAX_BATCH_COUNT = 32;

  private static final class Batch {
    final Command.StoreBackups command;
    final CompletableFuture<Reply> reply = new CompletableFuture<>();
    int byteCount;

    Batch(String date, long run) {
      command = new Command.StoreBackups(date, run, new ArrayList<>());
    }
  }

  private final Executor executor;
  private final Function<Command, CompletableFuture<Reply>> execute;
  private final Deque<Batch> batches = new ArrayDeque<>();
  private boolean isInFlight;

  /** {@code executor} runs on the thread that calls this queue. */
  BackupQueue(Executor executor, Function<Command, CompletableFuture<Reply>> execute) {
    this.executor = executor;
    this.execute = execute;
  }

  /**
   * Returns the outcome of the batch that takes {@code command}, or a refusal if the queue is full.
   */
  CompletableFuture<Reply> submitCommand(Command.StoreBackups command) {
    Optional<Batch> open =
        batches.stream()
            .filter(
                queued ->
                    queued.command.date().equals(command.date())
                        && queued.command.run() == command.run()
                        && queued.byteCount < BATCH_BYTES)
            .findFirst();
    if (open.isEmpty() && batches.size() >= MAX_BATCH_COUNT) {
      return CompletableFuture.completedFuture(
          new Reply.Refused(
              RefusedException.Reason.UNAVAILABLE,
              MAX_BATCH_COUNT + " batches of backups are pending at this replica"));
    }
    if (open.isEmpty()) {
      batches.add(new Batch(command.date(), command.run()));
    }
    Batch batch = open.orElse(batches.getLast());
    batch.command.backups().addAll(command.backups());
    batch.byteCount +=
        command.backups().stream()
            .mapToInt(backup -> Long.BYTES + backup.ciphertext().length)
            .sum();
    sendNextBatch();
    return batch.reply;
  }

  private void sendNextBatch() {
    if (isInFlight || batches.isEmpty()) {
      return;
    }
    isInFlight = true;
    Batch batch = batches.remove();
    var unused =
        execute
            .apply(batch.command)
            .whenCompleteAsync(
                (reply, failure) -> {
                  isInFlight = false;
                  sendNextBatch();
                  if (failure == null) {
                    batch.reply.complete(reply);
                  } else {
                    batch.reply.completeExceptionally(failure);
                  }
                },
                executor);
  }
}
