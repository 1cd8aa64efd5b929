package org.treeplan.node.plans;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.LocalDate;
import java.util.HashMap;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.treeplan.node.storage.DurableFiles;
import org.treeplan.protocol.host.KnownRounds;
import org.treeplan.protocol.schema.Codec;

/**
 * A preallocated file for the rounds whose own files cannot be written. It is overwritten in place,
 * which needs no free space unless the file system copies on write. Its two halves alternate, so a
 * torn write leaves the previous content. Thread-safe.
 *
 * <pre>
 * half:  | length (4) | CRC-32C (4) | sequence number (8) | entries | unused |
 * entry: | epoch day (8) | length (4) | KnownRounds |
 * </pre>
 *
 * A half's length and checksum cover its sequence number and entries.
 */
final class RoundReserve {
  private static final Logger LOG = LoggerFactory.getLogger(RoundReserve.class);
  private static final Codec<KnownRounds> CODEC = Codec.of(KnownRounds.class);
  private static final int HEADER_BYTES = 8;

  /** The size of a half is this, plus {@link #BYTES_PER_AGENT} for each agent. */
  private static final int BASE_BYTES = 128 << 10;

  private static final int BYTES_PER_AGENT = 1 << 10;

  private final Path file;
  private long sequenceNumber;
  private Map<String, KnownRounds> roundsByDate = Map.of();

  RoundReserve(Path file) {
    this.file = file;
    try {
      if (Files.exists(file)) {
        byte[] content = Files.readAllBytes(file);
        int halfBytes = content.length / 2;
        readHalf(ByteBuffer.wrap(content, 0, halfBytes));
        readHalf(ByteBuffer.wrap(content, halfBytes, halfBytes));
      }
    } catch (IOException e) {
      LOG.error("The rounds in {} are unknown until the ledger answers: {}", file, e.toString());
      discardFile();
    }
  }

  /** Content that cannot be updated would hide newer files at a later start. */
  private void discardFile() {
    try {
      DurableFiles.deleteRecursively(file);
      roundsByDate = Map.of();
    } catch (IOException e) {
      LOG.error("Cannot delete {}: {}", file, e.toString());
    }
  }

  private void readHalf(ByteBuffer half) {
    int length = half.remaining() < HEADER_BYTES ? 0 : half.getInt();
    if (length < Long.BYTES || length > half.remaining() - Integer.BYTES) {
      return;
    }
    int checksum = half.getInt();
    half.limit(half.position() + length);
    if (checksum != SegmentFile.computeChecksum(half.duplicate())
        || half.getLong(half.position()) <= sequenceNumber) {
      return;
    }
    sequenceNumber = half.getLong();
    var entries = new HashMap<String, KnownRounds>();
    while (half.hasRemaining()) {
      String date = LocalDate.ofEpochDay(half.getLong()).toString();
      byte[] message = new byte[half.getInt()];
      half.get(message);
      entries.put(date, CODEC.decode(message));
    }
    roundsByDate = entries;
  }

  /** Returns the stored rounds by ISO date. */
  synchronized Map<String, KnownRounds> getRounds() {
    return roundsByDate;
  }

  /** Creates or enlarges the file, unless it is in use. */
  synchronized void allocateSpace(int agentCount) throws IOException {
    int byteCount = 2 * (BASE_BYTES + BYTES_PER_AGENT * agentCount);
    if (roundsByDate.isEmpty() && (Files.notExists(file) || Files.size(file) < byteCount)) {
      DurableFiles.writeAtomically(file, new byte[byteCount]);
    }
  }

  /**
   * Replaces the stored rounds, and logs a failure. Rounds that do not fit empty the file, because
   * its older content would hide their own files later.
   */
  synchronized void storeRounds(Map<String, KnownRounds> rounds) {
    if (rounds.equals(roundsByDate)) {
      return;
    }
    try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
      long halfBytes = channel.size() / 2;
      ByteBuffer half = encodeHalf(rounds);
      boolean isTooLarge = half.remaining() > halfBytes;
      if (isTooLarge) {
        LOG.error("{} bytes of rounds exceed the {} of {}", half.remaining(), halfBytes, file);
        half = encodeHalf(Map.of());
      }
      while (half.hasRemaining()) {
        channel.write(half, (sequenceNumber + 1) % 2 * halfBytes + half.position());
      }
      channel.force(false);
      sequenceNumber++;
      roundsByDate = isTooLarge ? Map.of() : rounds;
    } catch (IOException e) {
      LOG.error("Cannot write {}; check the data directory's disk: {}", file, e.toString());
      discardFile();
    }
  }

  private ByteBuffer encodeHalf(Map<String, KnownRounds> rounds) {
    var messages = new HashMap<String, byte[]>();
    rounds.forEach((date, known) -> messages.put(date, CODEC.encode(known)));
    int length =
        Long.BYTES
            + messages.values().stream()
                .mapToInt(message -> Long.BYTES + Integer.BYTES + message.length)
                .sum();
    ByteBuffer half = ByteBuffer.allocate(HEADER_BYTES + length);
    half.putInt(length).putInt(0).putLong(sequenceNumber + 1);
    messages.forEach(
        (date, message) ->
            half.putLong(LocalDate.parse(date).toEpochDay()).putInt(message.length).put(message));
    half.putInt(Integer.BYTES, SegmentFile.computeChecksum(half.slice(HEADER_BYTES, length)));
    return half.flip();
  }
}
