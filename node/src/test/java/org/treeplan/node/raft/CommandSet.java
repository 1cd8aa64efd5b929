package org.treeplan.node.raft;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.treeplan.protocol.ledger.LedgerFormat;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.runtime.ReplicatedLog;

/** A state machine that stores the set of applied command ids. Applying returns a checksum. */
final class CommandSet implements ReplicatedLog.StateMachine {
  static final int FAILING_ID = -1;

  /** The first byte of the entry that a restore appends; no command id starts with it. */
  private static final byte LEDGER_FORMAT_VERSION =
      LedgerFormat.encodeCommand(new Command.MarkRestored())[0];

  volatile boolean isRestored;
  volatile long restoreId;

  /** Writing a snapshot blocks until this completes. */
  volatile CompletableFuture<Boolean> snapshotGate = CompletableFuture.completedFuture(true);

  /** Applying a command blocks until this completes. */
  volatile CompletableFuture<Boolean> applyGate = CompletableFuture.completedFuture(true);

  private BitSet ids = new BitSet();
  private long leaderTimeMillis;

  static byte[] createCommand(int id, int byteCount) {
    byte[] command = new byte[byteCount];
    new SplittableRandom(id).nextBytes(command);
    return ByteBuffer.wrap(command).putInt(id).array();
  }

  static byte[] computeChecksum(byte[] command) {
    return ByteBuffer.allocate(Integer.BYTES).putInt(Arrays.hashCode(command)).array();
  }

  synchronized List<Integer> getIds() {
    return ids.stream().boxed().toList();
  }

  synchronized long getLeaderTimeMillis() {
    return leaderTimeMillis;
  }

  @Override
  public synchronized byte[] apply(byte[] command, long leaderTimeMillis) {
    applyGate.join();
    if (command[0] == LEDGER_FORMAT_VERSION) {
      restoreId = ((Command.MarkRestored) LedgerFormat.decodeCommand(command)).restoreId();
      isRestored = true;
    } else {
      ids.set(ByteBuffer.wrap(command).getInt());
    }
    this.leaderTimeMillis = leaderTimeMillis;
    return computeChecksum(command);
  }

  @Override
  public synchronized ReplicatedLog.Snapshot captureSnapshot() {
    byte[] bytes = ids.toByteArray();
    return output -> {
      snapshotGate.join();
      output.write(bytes);
    };
  }

  @Override
  public synchronized void readSnapshot(InputStream input) throws IOException {
    ids = BitSet.valueOf(input.readAllBytes());
  }
}
