package org.treeplan.node.raft;

import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLogFormat;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;
import org.treeplan.node.raft.ReplicaProtocol.LogPosition;

/**
 * A Ratis log segment: a header, entries of the form {@code varint length | protobuf | CRC-32C},
 * and zero padding. Ratis's own reader rejects a torn write, which any power loss can cause.
 *
 * @param endIndex the last index according to the file name; empty for the open segment
 */
record SegmentFile(Path path, long startIndex, OptionalLong endIndex) {
  static final Pattern NAME = Pattern.compile("log_(?:inprogress_)?(\\d+)(?:-(\\d+))?");

  /** The protobuf tag of the term, which is the first byte of every entry. */
  private static final byte TERM_TAG = 8;

  /** The valid entries at the start of a segment, and the number of bytes up to their end. */
  record Prefix(List<LogEntryProto> entries, int byteCount) {
    List<LogPosition> listPositions() {
      return entries.stream()
          .map(entry -> new LogPosition(entry.getTerm(), entry.getIndex()))
          .toList();
    }
  }

  static Optional<SegmentFile> parseName(Path path) {
    Matcher matcher = NAME.matcher(String.valueOf(path.getFileName()));
    if (!matcher.matches()) {
      return Optional.empty();
    }
    String end = matcher.group(2);
    return Optional.of(
        new SegmentFile(
            path,
            Long.parseLong(matcher.group(1)),
            end == null ? OptionalLong.empty() : OptionalLong.of(Long.parseLong(end))));
  }

  /** Appends an entry to this open segment, which is absent or has no padding. Does not sync. */
  void appendEntry(LogEntryProto entry) throws IOException {
    var frame = new ByteArrayOutputStream();
    var checked = new CheckedOutputStream(frame, new CRC32C());
    entry.writeDelimitedTo(checked);
    new DataOutputStream(frame).writeInt((int) checked.getChecksum().getValue());
    if (!Files.exists(path)) {
      Files.write(
          path, ByteString.copyFrom(SegmentedRaftLogFormat.getHeaderBytebuffer()).toByteArray());
    }
    Files.write(path, frame.toByteArray(), StandardOpenOption.APPEND);
  }

  /** Reads the valid entries, and throws if what follows them cannot be an unfinished write. */
  Prefix readPrefix() throws IOException {
    ByteBuffer buffer = ByteBuffer.wrap(Files.readAllBytes(path));
    Prefix prefix = parsePrefix(buffer);
    long nextIndex = startIndex + prefix.entries().size();
    if (endIndex.isPresent()
        ? endIndex.getAsLong() != nextIndex - 1
        : provesCommit(buffer.position(prefix.byteCount()), nextIndex)) {
      throw new CorruptLogException(path + " is corrupt at entry " + nextIndex);
    }
    return prefix;
  }

  /** Returns the valid entries at the start of {@code buffer}, which has this segment's content. */
  Prefix parsePrefix(ByteBuffer buffer) {
    ByteBuffer header = SegmentedRaftLogFormat.getHeaderBytebuffer();
    List<LogEntryProto> entries = new ArrayList<>();
    int byteCount = 0;
    if (buffer.remaining() >= header.remaining()
        && buffer.slice(0, header.remaining()).equals(header)) {
      buffer.position(header.remaining());
      LogEntryProto entry;
      while ((entry = readEntry(buffer)) != null
          && entry.getIndex() == startIndex + entries.size()) {
        entries.add(entry);
        byteCount = buffer.position();
      }
    }
    return new Prefix(entries, byteCount);
  }

  /** Returns whether any entry in {@code buffer} was created after {@code index} was committed. */
  private static boolean provesCommit(ByteBuffer buffer, long index) {
    while (buffer.hasRemaining()) {
      LogEntryProto entry = readEntry(buffer);
      if (entry == null) {
        buffer.get();
      } else if (entry.hasStateMachineLogEntry()
          && Envelope.decode(entry).committedIndex() >= index) {
        return true;
      }
    }
    return false;
  }

  /** Consumes one valid entry, or returns null and leaves the position unchanged. */
  private static @Nullable LogEntryProto readEntry(ByteBuffer buffer) {
    int start = buffer.position();
    int body = start;
    int length = 0;
    byte digit = -1;
    for (int shift = 0; digit < 0 && shift < 28 && body < buffer.limit(); shift += 7) {
      digit = buffer.get(body++);
      length |= (digit & 0x7f) << shift;
    }
    if (digit < 0
        || length == 0
        || length > buffer.limit() - body - Integer.BYTES
        || buffer.get(body) != TERM_TAG) {
      return null;
    }
    var checksum = new CRC32C();
    checksum.update(buffer.slice(start, body + length - start));
    if ((int) checksum.getValue() != buffer.getInt(body + length)) {
      return null;
    }
    try {
      LogEntryProto entry = LogEntryProto.parseFrom(buffer.slice(body, length));
      buffer.position(body + length + Integer.BYTES);
      return entry;
    } catch (IOException e) {
      return null;
    }
  }
}
