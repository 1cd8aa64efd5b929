package org.treeplan.node.raft;

import java.time.Duration;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import org.treeplan.node.raft.ReplicaProtocol.ReadIndex;
import org.treeplan.node.raft.ReplicaProtocol.Receipt;
import org.treeplan.node.raft.ReplicaProtocol.Submission;

/**
 * Delivers requests to the current leader. It resends one after a failure, and as soon as the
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

  /** The future fails with a timeout unless a commit is confirmed in time. */
  CompletableFuture<Receipt> submit(Submission submission, Duration timeout) {
    return callLeader(
        leader ->
            leader == localIndex
                ? replica.submit(submission)
                : client.submit(leader, submission, timeout),
        timeout);
  }

  /** The future fails with a timeout unless a quorum confirms a leader in time. */
  CompletableFuture<ReadIndex> getReadIndex(Duration timeout) {
    return callLeader(
        leader ->
            leader == localIndex
                ? new ReadIndexServer(replica, client).confirmReadIndex(replica.getTermReport())
                : client.getReadIndex(leader, replica.getTermReport()),
        timeout);
  }

  private <T> CompletableFuture<T> callLeader(
      IntFunction<CompletableFuture<T>> call, Duration timeout) {
    var delivery = new Delivery<>(call);
    Future<?> timer =
        executor.scheduleWithFixedDelay(
            delivery::sendIfNeeded, 0, RETRY_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    return delivery
        .response
        .orTimeout(timeout.toMillis(), TimeUnit.MILLISECONDS)
        .whenComplete((response, failure) -> timer.cancel(false));
  }

  private final class Delivery<T> {
    final CompletableFuture<T> response = new CompletableFuture<>();
    private final IntFunction<CompletableFuture<T>> call;
    private OptionalInt destination = OptionalInt.empty();
    private CompletableFuture<?> attempt = response;

    Delivery(IntFunction<CompletableFuture<T>> call) {
      this.call = call;
    }

    void sendIfNeeded() {
      OptionalInt leader = replica.findLeader();
      if (leader.isPresent()
          && !response.isDone()
          && (!leader.equals(destination) || attempt.isCompletedExceptionally())) {
        destination = leader;
        attempt = call.apply(leader.getAsInt()).thenAccept(response::complete);
      }
    }
  }
}
