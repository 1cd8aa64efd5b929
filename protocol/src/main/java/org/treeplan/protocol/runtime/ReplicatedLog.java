package org.treeplan.protocol.runtime;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The consensus log under the ledger, as one replica sees it. Thread-safe. */
public interface ReplicatedLog {
  /** A past state. It holds resources until it is written, exactly once and on any thread. */
  interface Snapshot {
    void writeTo(OutputStream output) throws IOException;
  }

  /** The deterministic state that every replica builds from the log. Calls are serial. */
  interface StateMachine {
    /** Applies a committed command, which the leader stamped with its wall clock. */
    byte[] apply(byte[] command, long leaderTimeMillis);

    /** Returns the current state without copying its bulk data. */
    Snapshot captureSnapshot();

    /**
     * Returns the size of the data that a snapshot would copy unchanged from the log. Thread-safe.
     */
    default long getBulkBytes() {
      return 0;
    }

    /** Replaces the whole state. */
    void readSnapshot(InputStream input) throws IOException;
  }

  /**
   * Appends {@code command} through the current leader, and completes with the state machine's
   * result once a quorum has synced it. Fails within a few seconds otherwise; the outcome is then
   * unknown. A command may be applied more than once, so commands are idempotent.
   */
  CompletableFuture<byte[]> append(byte[] command);

  /**
   * Completes once this replica has applied every command that was committed before this call,
   * which makes a following local read linearizable. Fails within a few seconds without a quorum.
   */
  CompletableFuture<@Nullable Void> awaitReadBarrier();

  /** Like {@link #awaitReadBarrier}, but also fails if a quorum cannot write to its disks. */
  default CompletableFuture<@Nullable Void> awaitWriteBarrier() {
    return awaitReadBarrier();
  }

  /**
   * Returns whether this replica believes that it leads, and has applied every command that earlier
   * leaders committed. A hint, never a basis for safety.
   */
  boolean isLeader();
}
