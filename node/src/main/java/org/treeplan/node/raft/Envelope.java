package org.treeplan.node.raft;

import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;
import org.treeplan.migration.frozen.run.PositionalTranscoder;
import org.treeplan.node.raft.ReplicaProtocol.EntryKind;
import org.treeplan.protocol.schema.Codec;

/**
 * The content of one Raft log entry, stored after a version byte. A payload above {@link
 * #MAX_CHUNK_BYTES} spans consecutive entries with the same {@code submissionId}.
 *
 * @param committedIndex an index that was committed before this entry was created, by which {@link
 *     SegmentFile} distinguishes corruption from a torn write
 */
public record Envelope(
    EntryKind kind,
    long leaderTimeMillis,
    long committedIndex,
    long submissionId,
    int offset,
    int payloadLength,
    byte[] chunk) {
  static final int MAX_CHUNK_BYTES = 1 << 20;

  private static final ByteString VERSION = ByteString.copyFrom(new byte[] {2});

  /** That of release 0.1.0. */
  private static final byte POSITIONAL_VERSION = 1;

  private static final Codec<Envelope> CODEC = Codec.of(Envelope.class);

  static Envelope decode(LogEntryProto entry) {
    ByteString data = entry.getStateMachineLogEntry().getLogData();
    if (data.byteAt(0) == POSITIONAL_VERSION) {
      return CODEC.decode(
          PositionalTranscoder.transcodeMessage("Envelope", data.toByteArray(), VERSION.size()));
    }
    if (!data.startsWith(VERSION)) {
      throw new IllegalStateException(
          "log entry " + entry.getIndex() + " has unsupported format version " + data.byteAt(0));
    }
    return CODEC.decode(data.substring(VERSION.size()).toByteArray());
  }

  ByteString encode() {
    return VERSION.concat(UnsafeByteOperations.unsafeWrap(CODEC.encode(this)));
  }
}
