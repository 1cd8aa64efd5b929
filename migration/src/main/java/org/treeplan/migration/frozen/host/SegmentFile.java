package org.treeplan.migration.frozen.host;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.zip.CRC32C;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.migration.frozen.host.PlanVersion.OptOut;
import org.treeplan.migration.frozen.run.StoredSchema;
import org.treeplan.protocol.schema.Codec;

/**
 * The immutable file that holds the plan versions of one write, as a sequence of frames. A reader
 * skips a damaged frame by scanning for the next magic number, so other agents keep their plans.
 * One agent's entries are in the order of their age, oldest first.
 *
 * <pre>
 * frame: | "TPS" (3) | format version (1) | entry length (4) | CRC-32C of entry (4) | entry |
 * entry: | entries in file (4) | agent (4) | plan count (4) | slot count (4) | default index (4) |
 *        | beta (8; NaN if absent) | reserved after (8; not in version 2) |
 *        | opt-out (1; from version 4; 0: none, 1: until the next submission, 2: persistent) |
 *        | per plan: local cost (8), watts (4 each) |
 *        | length (4) and message of the {@link Adjustments} (from version 5) | annotations, if any |
 * annotation: | id length (4; -1 if absent) | UTF-8 id | payload length (4) | UTF-8 payload |
 * </pre>
 */
final class SegmentFile {
  private static final int MAGIC = 0x545053;
  private static final int OLDEST_VERSION = 2;
  private static final int VERSION = 5;
  private static final Codec<Adjustments> ADJUSTMENTS = StoredSchema.createCodec(Adjustments.class);
  private static final int HEADER_BYTES = 12;
  private static final List<OptOut> OPT_OUTS =
      List.of(OptOut.NONE, OptOut.UNTIL_NEXT_SUBMISSION, OptOut.PERSISTENT);

  private SegmentFile() {}

  /** Passes each intact entry to {@code consumer}, and returns whether the file is undamaged. */
  static boolean readEntries(Path file, BiConsumer<Integer, PlanVersion> consumer)
      throws IOException {
    int readCount = 0;
    int expectedCount = -1;
    try (var input = new BufferedInputStream(Files.newInputStream(file))) {
      for (ByteBuffer content = readFrames(input);
          content.hasRemaining();
          content = readFrames(input)) {
        int offset = 0;
        while (offset + HEADER_BYTES < content.limit()) {
          if (!isIntactFrame(content, offset)) {
            offset++;
            continue;
          }
          int version = content.get(offset + 3);
          int start = offset + HEADER_BYTES;
          offset = start + content.getInt(offset + 4);
          ByteBuffer entry = content.slice(start, offset - start);
          expectedCount = entry.getInt();
          consumer.accept(entry.getInt(), decodeVersion(entry, version));
          readCount++;
        }
      }
    }
    return readCount == expectedCount;
  }

  /** Returns the next frame if it is intact, and otherwise the rest of {@code input}. */
  private static ByteBuffer readFrames(InputStream input) throws IOException {
    byte[] header = input.readNBytes(HEADER_BYTES);
    if (header.length < HEADER_BYTES) {
      return ByteBuffer.wrap(header);
    }
    ByteBuffer frame =
        joinBytes(header, input.readNBytes(Math.max(0, ByteBuffer.wrap(header).getInt(4))));
    return isIntactFrame(frame, 0) ? frame : joinBytes(frame.array(), input.readAllBytes());
  }

  private static ByteBuffer joinBytes(byte[] first, byte[] second) {
    return ByteBuffer.allocate(first.length + second.length).put(first).put(second).flip();
  }

  private static PlanVersion decodeVersion(ByteBuffer entry, int version) {
    int[][] watts = new int[entry.getInt()][entry.getInt()];
    int defaultIndex = entry.getInt();
    Optional<Double> beta = Optional.of(entry.getDouble()).filter(value -> !value.isNaN());
    long reservedAfterMillis = version >= 3 ? entry.getLong() : 0;
    int optOut = version >= 4 ? entry.get() : 0;
    long[] localCosts = new long[watts.length];
    for (int plan = 0; plan < watts.length; plan++) {
      localCosts[plan] = entry.getLong();
      entry.asIntBuffer().get(watts[plan]);
      entry.position(entry.position() + Integer.BYTES * watts[plan].length);
    }
    var plans = new PlanSet(watts, localCosts, defaultIndex, beta);
    Adjustments adjustments =
        version >= 5
            ? ADJUSTMENTS.decode(readBytes(entry, entry.getInt()))
            : Adjustments.createNeutral(plans, version == 4);
    var annotations = new ArrayList<Submission.Annotation>();
    while (entry.hasRemaining()) {
      annotations.add(new Submission.Annotation(readText(entry), readText(entry)));
    }
    return new PlanVersion(
        new Submission(plans, List.copyOf(annotations)),
        reservedAfterMillis,
        OPT_OUTS.get(optOut),
        adjustments);
  }

  private static Optional<String> readText(ByteBuffer entry) {
    int length = entry.getInt();
    return length < 0
        ? Optional.empty()
        : Optional.of(new String(readBytes(entry, length), StandardCharsets.UTF_8));
  }

  private static byte[] readBytes(ByteBuffer entry, int length) {
    byte[] bytes = new byte[length];
    entry.get(bytes);
    return bytes;
  }

  private static boolean isIntactFrame(ByteBuffer content, int offset) {
    int length = content.getInt(offset + 4);
    int version = content.get(offset + 3);
    return content.getInt(offset) >>> Byte.SIZE == MAGIC
        && version >= OLDEST_VERSION
        && version <= VERSION
        && length > 0
        && length <= content.limit() - offset - HEADER_BYTES
        && content.getInt(offset + 8)
            == computeChecksum(content.slice(offset + HEADER_BYTES, length));
  }

  static int computeChecksum(ByteBuffer bytes) {
    var checksum = new CRC32C();
    checksum.update(bytes);
    return (int) checksum.getValue();
  }
}
