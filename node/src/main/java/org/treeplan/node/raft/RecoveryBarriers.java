package org.treeplan.node.raft;

import java.io.IOException;
import java.nio.ByteBuffer;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.raftlog.RaftLog;
import org.treeplan.node.raft.ReplicaProtocol.EntryKind;
import org.treeplan.node.raft.ReplicaProtocol.Submission;

/** The barrier of a warm recovery has its boot's nonce as the payload. A backup's has 0. */
final class RecoveryBarriers {
  private RecoveryBarriers() {}

  static Submission createBarrier(long bootNonce) {
    return new Submission(
        EntryKind.BARRIER, ByteBuffer.allocate(Long.BYTES).putLong(bootNonce).array());
  }

  /** See {@link ShutdownWitness.BarrierFinder}. An entry that cannot be read may be a barrier. */
  static boolean mayHaveBarrier(RaftLog log, long afterIndex, long ignoredBootNonce) {
    try {
      for (long index = afterIndex + 1; index < log.getNextIndex(); index++) {
        LogEntryProto entry = log.get(index);
        if (entry == null) {
          return true;
        }
        long bootNonce = readBootNonce(entry);
        if (bootNonce != 0 && bootNonce != ignoredBootNonce) {
          return true;
        }
      }
      return false;
    } catch (IOException e) {
      return true;
    }
  }

  private static long readBootNonce(LogEntryProto entry) {
    if (!entry.hasStateMachineLogEntry()) {
      return 0;
    }
    Envelope envelope = Envelope.decode(entry);
    return envelope.kind() == EntryKind.BARRIER && envelope.chunk().length == Long.BYTES
        ? ByteBuffer.wrap(envelope.chunk()).getLong()
        : 0;
  }
}
