package org.treeplan.protocol.ledger;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.treeplan.protocol.attendance.SoftwareInventory;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.message.Reply;
import org.treeplan.protocol.runtime.RefusedException;
import org.treeplan.protocol.runtime.ReplicatedLog;

/**
 * Commands and linearizable reads at one replica. Thread-safe. Its futures fail with {@link
 * RefusedException}.
 */
public final class Ledger {
  private static final Logger LOG = LoggerFactory.getLogger(Ledger.class);

  private final ReplicatedLog log;
  private final LedgerState state;
  private final SoftwareInventory software = new SoftwareInventory();
  private volatile boolean hasCaughtUp;

  public Ledger(ReplicatedLog log, LedgerState state) {
    this.log = log;
    this.state = state;
  }

  public CompletableFuture<Reply> execute(Command command) {
    return log.append(LedgerFormat.encodeCommand(command))
        .handle(
            (result, failure) -> {
              requireQuorum(failure);
              Reply reply = LedgerFormat.REPLY.decode(result);
              if (reply instanceof Reply.Refused refused) {
                throw refused.toException();
              }
              return reply;
            });
  }

  /**
   * Applies {@code reader} atomically to a state that includes all that was committed before this
   * call.
   */
  public <T> CompletableFuture<T> read(Function<LedgerState, T> reader) {
    return log.awaitReadBarrier()
        .handle(
            (unused, failure) -> {
              requireQuorum(failure);
              hasCaughtUp = true;
              synchronized (state) {
                return reader.apply(state);
              }
            });
  }

  /** Sends {@link Command.ConfirmFinal} if the local state has a run that awaits it. */
  public CompletableFuture<?> confirmFinalRun() {
    return state
        .findUnconfirmedRun()
        .<CompletableFuture<?>>map(run -> execute(new Command.ConfirmFinal(run)))
        .orElseGet(CompletableFuture::allOf);
  }

  /** Completes once a quorum has synced an empty entry, and this replica has applied it. */
  public CompletableFuture<?> checkWritable() {
    return log.awaitWriteBarrier()
        .handle(
            (unused, failure) -> {
              requireQuorum(failure);
              hasCaughtUp = true;
              return true;
            });
  }

  /** Returns this replica's state, which may be behind the log. */
  public LedgerState getLocalState() {
    return state;
  }

  /**
   * Returns whether a {@link #read} has succeeded. Until then, the local state may be older than
   * one that this replica served before it restarted.
   */
  public boolean hasCaughtUp() {
    return hasCaughtUp;
  }

  public SoftwareInventory getSoftware() {
    return software;
  }

  public boolean isLeader() {
    return log.isLeader();
  }

  private static void requireQuorum(@Nullable Throwable failure) {
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
    if (cause instanceof RefusedException refusal) {
      throw refusal;
    }
    if (failure != null) {
      LOG.debug("The replicated log is unavailable", failure);
      throw new RefusedException(
          RefusedException.Reason.UNAVAILABLE,
          "no ledger quorum confirmed the request; retry when a majority of the replicas is up");
    }
  }
}
