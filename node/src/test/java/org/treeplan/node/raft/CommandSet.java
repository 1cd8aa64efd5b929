package org.treeplan.node.raft;

import java.io.DataInputStream;
import java.io.DataOutputStream;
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
import org.treeplan.protocol.registry.RegistryCommand;
import org.treeplan.protocol.registry.ReplicaRecord;
import org.treeplan.protocol.registry.ReplicaSet;
import org.treeplan.protocol.runtime.ReplicatedLog;
import org.treeplan.protocol.schema.Codec;

/** A state machine that stores the set of applied command ids. Applying returns a checksum. */
final class CommandSet implements ReplicatedLog.StateMachine {
  static final int FAILING_ID = -1;

  /**
   * The first byte of an entry of a restore or a membership change; no command id starts with it.
   */
  private static final byte LEDGER_FORMAT_VERSION =
      LedgerFormat.encodeCommand(new Command.MarkRestored(0))[0];

  private static final Codec<ReplicaSet> REPLICAS_CODEC = Codec.of(ReplicaSet.class);

  volatile boolean isRestored;
  volatile long restoreId;
  volatile long restoredAtMillis;

  /** Writing a snapshot blocks until this completes. */
  volatile CompletableFuture<Boolean> snapshotGate = CompletableFuture.completedFuture(true);

  /** Applying a command blocks until this completes. */
  volatile CompletableFuture<Boolean> applyGate = CompletableFuture.completedFuture(true);

  private volatile List<ReplicaRecord> replicas = List.of();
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
      applyLedgerCommand(LedgerFormat.decodeCommand(command), leaderTimeMillis);
    } else {
      ids.set(ByteBuffer.wrap(command).getInt());
    }
    this.leaderTimeMillis = leaderTimeMillis;
    return computeChecksum(command);
  }

  private void applyLedgerCommand(Command command, long nowMillis) {
    if (command instanceof Command.Administer administer) {
      replicas = ((RegistryCommand.ChangeReplicas) administer.command()).next();
    } else {
      restoreId = ((Command.MarkRestored) command).restoreId();
      isRestored = true;
      restoredAtMillis = nowMillis;
    }
  }

  List<ReplicaRecord> listReplicas() {
    return replicas;
  }

  @Override
  public synchronized ReplicatedLog.Snapshot captureSnapshot() {
    byte[] listed = REPLICAS_CODEC.encode(new ReplicaSet(replicas, 0));
    byte[] bytes = ids.toByteArray();
    return output -> {
      snapshotGate.join();
      new DataOutputStream(output).writeInt(listed.length);
      output.write(listed);
      output.write(bytes);
    };
  }

  @Override
  public synchronized void readSnapshot(InputStream input) throws IOException {
    replicas =
        REPLICAS_CODEC.decode(input.readNBytes(new DataInputStream(input).readInt())).replicas();
    ids = BitSet.valueOf(input.readAllBytes());
  }
}
