package org.treeplan.protocol.ledger;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.message.Reply;
import org.treeplan.protocol.registry.RegistryCommand;

/**
 * Merges concurrent enrollments into one log entry, and keeps one such entry in the log at a time.
 * The HTTP server's connection limit bounds the queue. Thread-safe.
 */
public final class RedemptionQueue {
  private record Pending(
      RegistryCommand.Redeem redemption, CompletableFuture<Reply.Outcome> outcome) {}

  private final Function<Command, CompletableFuture<Reply>> execute;
  private List<Pending> queued = new ArrayList<>();
  private boolean isInFlight;

  public RedemptionQueue(Function<Command, CompletableFuture<Reply>> execute) {
    this.execute = execute;
  }

  /** Completes once {@code redemption} is committed, or fails with its {@code RefusedException}. */
  public CompletableFuture<Void> submitRedemption(RegistryCommand.Redeem redemption) {
    var outcome = new CompletableFuture<Reply.Outcome>();
    boolean wasIdle;
    synchronized (this) {
      queued.add(new Pending(redemption, outcome));
      wasIdle = !isInFlight;
      isInFlight = true;
    }
    if (wasIdle) {
      sendNextBatch();
    }
    return outcome.thenAccept(
        result -> {
          if (result.refusal().isPresent()) {
            throw result.refusal().get().toException();
          }
        });
  }

  private synchronized List<Pending> takeBatch() {
    List<Pending> batch = queued;
    queued = new ArrayList<>();
    isInFlight = !batch.isEmpty();
    return batch;
  }

  private void sendNextBatch() {
    List<Pending> batch = takeBatch();
    if (batch.isEmpty()) {
      return;
    }
    var unused =
        execute
            .apply(new Command.RedeemInvitations(batch.stream().map(Pending::redemption).toList()))
            .whenComplete(
                (reply, failure) -> {
                  sendNextBatch();
                  for (int index = 0; index < batch.size(); index++) {
                    if (failure == null) {
                      batch
                          .get(index)
                          .outcome()
                          .complete(((Reply.Outcomes) reply).outcomes().get(index));
                    } else {
                      batch.get(index).outcome().completeExceptionally(failure);
                    }
                  }
                });
  }
}
