package org.treeplan.node.raft;

import java.time.Duration;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.treeplan.node.raft.ReplicaProtocol.Receipt;
import org.treeplan.node.raft.ReplicaProtocol.Submission;

/**
 * Delivers submissions to the current leader. It resends one after a failure, and as soon as the
 * leader changes, because a paused or partitioned leader never answers. Thread-safe.
 */
final class LeaderRouter {
  private static final long RETRY_INTERVAL_MILLIS = 25;

  private final int localIndex;
  private final LocalReplica replica;
  private final ReplicaClient client;
  private final ScheduledExecutorService executor;

  /** {@code executor} must have one thread. */
  LeaderRouter(
      int localIndex,
      LocalReplica replica,
      ReplicaClient client,
      ScheduledExecutorService executor) {
    this.localIndex = localIndex;
    this.replica = replica;
    this.client = client;
    this.executor = executor;
  }

  /** The future fails with a {@link TimeoutException} unless a commit is confirmed in time. */
  CompletableFuture<Receipt> submit(Submission submission, Duration timeout) {
    var delivery = new Delivery(submission, timeout);
    Future<?> timer =
        executor.scheduleWithFixedDelay(
            delivery::sendIfNeeded, 0, RETRY_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    return delivery
        .receipt
        .orTimeout(timeout.toMillis(), TimeUnit.MILLISECONDS)
        .whenComplete((receipt, failure) -> timer.cancel(false));
  }

  private final class Delivery {
    final CompletableFuture<Receipt> receipt = new CompletableFuture<>();
    private final Submission submission;
    private final Duration timeout;
    private OptionalInt destination = OptionalInt.empty();
    private CompletableFuture<?> attempt = receipt;

    Delivery(Submission submission, Duration timeout) {
      this.submission = submission;
      this.timeout = timeout;
    }

    void sendIfNeeded() {
      OptionalInt leader = replica.findLeader();
      if (leader.isPresent()
          && !receipt.isDone()
          && (!leader.equals(destination) || attempt.isCompletedExceptionally())) {
        destination = leader;
        int index = leader.getAsInt();
        attempt =
            (index == localIndex
                    ? replica.submit(submission)
                    : client.submit(index, submission, timeout))
                .thenAccept(receipt::complete);
      }
    }
  }
}
