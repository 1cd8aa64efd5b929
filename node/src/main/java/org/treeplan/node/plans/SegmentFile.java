package org.treeplan.node.plans;

import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.zip.CRC32C;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.node.storage.DurableFiles;
import org.treeplan.protocol.schema.Codec;

/**
 * The immutable file that holds the plan versions of one write, as a sequence of frames. A reader
 * skips a damaged frame by scanning for the next magic number, so other agents keep their plans.
 * One agent's entries are in the order of their age, oldest first.
 *
 * <pre>
 * frame: | "TPS" (3) | format version (1) | entry length (4) | CRC-32C of entry (4) | entry |
 * entry: | entries in file (4) | agent (4) | plan count (4) | slot count (4) | default index (4) |
 *        | beta (8; NaN if absent) | per plan: local cost (8), watts (4 each) |
 *        | message of the {@link VersionDetails}; absent for imported plans without an opt-out |
 * </pre>
 */
final class SegmentFile {
  private static final int MAGIC = 0x545053;
  private static final int VERSION = 6;
  private static final Codec<VersionDetails> DETAILS = Codec.of(VersionDetails.class);
  private static final int HEADER_BYTES = 12;

  private SegmentFile() {}

  static void writeEntries(Path file, List<Map.Entry<Integer, PlanVersion>> versions)
      throws IOException {
    DurableFiles.writeAtomically(
        file,
        stream -> {
          var output = new DataOutputStream(stream);
          for (var version : versions) {
            byte[] entry = encodeEntry(versions.size(), version.getKey(), version.getValue());
            output.writeInt(MAGIC << Byte.SIZE | VERSION);
            output.writeInt(entry.length);
            output.writeInt(computeChecksum(ByteBuffer.wrap(entry)));
            output.write(entry);
          }
        });
  }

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
          int start = offset + HEADER_BYTES;
          offset = start + content.getInt(offset + 4);
          ByteBuffer entry = content.slice(start, offset - start);
          expectedCount = entry.getInt();
          consumer.accept(entry.getInt(), decodeVersion(entry));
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

  private static byte[] encodeEntry(int entryCount, int agent, PlanVersion version)
      throws IOException {
    PlanSet plans = version.getSubmitted().plans();
    var bytes = new ByteArrayOutputStream();
    var output = new DataOutputStream(bytes);
    for (int field :
        new int[] {
          entryCount, agent, plans.getPlanCount(), plans.getSlotCount(), plans.getDefaultIndex()
        }) {
      output.writeInt(field);
    }
    output.writeDouble(plans.getBeta().orElse(Double.NaN));
    byte[] row = new byte[Long.BYTES + Integer.BYTES * plans.getSlotCount()];
    for (int plan = 0; plan < plans.getPlanCount(); plan++) {
      ByteBuffer.wrap(row)
          .putLong(plans.getLocalCost(plan))
          .asIntBuffer()
          .put(plans.getWatts(plan));
      output.write(row);
    }
    var details = new VersionDetails(version.getSubmitted().annotations(), version.getTerms());
    if (!details.annotations().isEmpty() || !details.terms().equals(VersionTerms.NONE)) {
      output.write(DETAILS.encode(details));
    }
    return bytes.toByteArray();
  }

  private static PlanVersion decodeVersion(ByteBuffer entry) {
    int[][] watts = new int[entry.getInt()][entry.getInt()];
    int defaultIndex = entry.getInt();
    Optional<Double> beta = Optional.of(entry.getDouble()).filter(value -> !value.isNaN());
    long[] localCosts = new long[watts.length];
    for (int plan = 0; plan < watts.length; plan++) {
      localCosts[plan] = entry.getLong();
      entry.asIntBuffer().get(watts[plan]);
      entry.position(entry.position() + Integer.BYTES * watts[plan].length);
    }
    var plans = new PlanSet(watts, localCosts, defaultIndex, beta);
    if (!entry.hasRemaining()) {
      return PlanVersion.of(new Submission(plans, List.of()));
    }
    byte[] message = new byte[entry.remaining()];
    entry.get(message);
    VersionDetails details = DETAILS.decode(message);
    return new PlanVersion(new Submission(plans, details.annotations()), details.terms());
  }

  private static boolean isIntactFrame(ByteBuffer content, int offset) {
    int length = content.getInt(offset + 4);
    return content.getInt(offset) == (MAGIC << Byte.SIZE | VERSION)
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
