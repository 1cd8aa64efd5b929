package org.treeplan.node.raft;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Optional;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;

/**
 * Precedes the state in a snapshot with the last configuration entry that the snapshot replaces.
 * Ratis's own copy of that entry has no checksum, and may be ahead of the log. A snapshot has no
 * header if it is from a release with fixed voters.
 *
 * <pre>
 * | "\0voters\n" | varint length | LogEntryProto | state |
 * </pre>
 */
final class SnapshotHeader {
  private static final byte[] MAGIC = "\0voters\n".getBytes(StandardCharsets.US_ASCII);

  private SnapshotHeader() {}

  static void writeHeader(OutputStream output, LogEntryProto configurationEntry)
      throws IOException {
    output.write(MAGIC);
    configurationEntry.writeDelimitedTo(output);
  }

  /** Leaves {@code input} at the first byte of the state. */
  static Optional<LogEntryProto> readHeader(BufferedInputStream input) throws IOException {
    input.mark(MAGIC.length);
    if (Arrays.equals(input.readNBytes(MAGIC.length), MAGIC)) {
      return Optional.of(LogEntryProto.parseDelimitedFrom(input));
    }
    input.reset();
    return Optional.empty();
  }
}
