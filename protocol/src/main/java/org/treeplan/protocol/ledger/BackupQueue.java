package org.treeplan.protocol.ledger;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.treeplan.protocol.message.Reply;
import org.treeplan.protocol.runtime.RefusedException;

/**
 * Passes backup commands to the log one at a time, so that rounds, read barriers and Raft
 * heartbeats never wait behind a backlog of them (journal/0066-backup-load.md). Not thread-safe.
 */
final class BackupQueue {
  /** Few enough to commit before their hosts resend them. */
  private static final int CAPACITY = 32;

  private final Executor executor;
  private CompletableFuture<?> tail = CompletableFuture.completedFuture(null);
  private int pendingCount;

  /** {@code executor} runs on the thread that calls this queue. */
  BackupQueue(Executor executor) {
    this.executor = executor;
  }

  /**
   * Starts {@code command} after the earlier ones have ended, or refuses it if the queue is full.
   */
  CompletableFuture<Reply> submitCommand(Supplier<CompletableFuture<Reply>> command) {
    if (pendingCount >= CAPACITY) {
      return CompletableFuture.completedFuture(
          new Reply.Refused(
              RefusedException.Reason.UNAVAILABLE,
              CAPACITY + " backup commands are pending at this replica"));
    }
    pendingCount++;
    CompletableFuture<Reply> reply = tail.thenCompose(unused -> command.get());
    tail = reply.handleAsync((result, failure) -> pendingCount--, executor);
    return reply;
  }
}
