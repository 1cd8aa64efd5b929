package org.treeplan.migration.frozen.format7;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;
import org.jspecify.annotations.Nullable;
import org.treeplan.protocol.ledger.AppendBuffer;
import org.treeplan.protocol.runtime.ReplicatedLog;

/**
 * The encrypted backups of {@link #AGENT_COUNT} consecutive agent numbers. They are records in an
 * {@link AppendBuffer}, and the heap has one offset and one length per agent. A later record
 * overrides an earlier one, and an empty ciphertext deletes a backup. Not thread-safe.
 *
 * <pre>
 * record:   | agent number (4 bytes) | length (4 bytes) | ciphertext |
 * snapshot: | byte count (8 bytes) | record | record | ...
 * </pre>
 */
final class BackupShard {
  /** Bounds the time for which a compaction blocks the ledger. */
  static final int AGENT_COUNT = 1 << 15;

  private static final int HEADER_BYTES = 2 * Integer.BYTES;
  private static final int COPY_BYTES = 256 << 10;

  /** Replaced backups may take this much, plus as much as the current ones. */
  private static final int MIN_GARBAGE_BYTES = 1 << 20;

  private final Supplier<AppendBuffer> bufferFactory;
  private final CRC32C checksum = new CRC32C();
  private final List<Command.Backup> unwritten = new ArrayList<>();
  private int unwrittenByteCount;
  private @Nullable AppendBuffer buffer;

  /** By row: the offset of the ciphertext. */
  private long[] offsets = {};

  /** By row: the length of the ciphertext, or 0 without a backup. */
  private int[] lengths = {};

  private long liveByteCount;
  private long byteCount;

  BackupShard(Supplier<AppendBuffer> bufferFactory) {
    this.bufferFactory = bufferFactory;
  }

  static BackupShard read(DataInputStream input, Supplier<AppendBuffer> bufferFactory)
      throws IOException {
    var shard = new BackupShard(bufferFactory);
    long endOffset = input.readLong();
    while (shard.byteCount < endOffset) {
      int agent = input.readInt();
      byte[] ciphertext = new byte[input.readInt()];
      input.readFully(ciphertext);
      shard.appendRecord(new Command.Backup(agent, ciphertext));
    }
    shard.flushRecords();
    return shard;
  }

  /** Stores {@code backups}, and returns this shard or a compacted one that replaces it. */
  BackupShard addBackups(List<Command.Backup> backups) {
    backups.forEach(this::appendRecord);
    flushRecords();
    if (byteCount <= 2 * liveByteCount + MIN_GARBAGE_BYTES) {
      return this;
    }
    var compacted = new BackupShard(bufferFactory);
    int firstAgent = backups.get(0).agent() / AGENT_COUNT * AGENT_COUNT;
    IntStream.range(firstAgent, firstAgent + lengths.length)
        .filter(this::hasBackup)
        .mapToObj(this::getBackup)
        .forEach(compacted::appendRecord);
    compacted.flushRecords();
    close();
    return compacted;
  }

  long getLiveByteCount() {
    return liveByteCount;
  }

  boolean hasBackup(int agent) {
    int row = agent % AGENT_COUNT;
    return row < lengths.length && lengths[row] > 0;
  }

  /** Requires {@link #hasBackup}. */
  Command.Backup getBackup(int agent) {
    int row = agent % AGENT_COUNT;
    return new Command.Backup(
        agent, Objects.requireNonNull(buffer).read(offsets[row], lengths[row]));
  }

  /** Writing the result throws if the buffer is corrupt, so damage replaces no intact snapshot. */
  ReplicatedLog.Snapshot captureRecords() {
    AppendBuffer source = buffer;
    if (source == null) {
      return output -> new DataOutputStream(output).writeLong(0);
    }
    source.retain();
    long endOffset = byteCount;
    long expectedChecksum = checksum.getValue();
    return output -> {
      new DataOutputStream(output).writeLong(endOffset);
      var checked = new CheckedOutputStream(output, new CRC32C());
      try (source) {
        for (long offset = 0; offset < endOffset; offset += COPY_BYTES) {
          checked.write(source.read(offset, (int) Math.min(COPY_BYTES, endOffset - offset)));
        }
      }
      if (checked.getChecksum().getValue() != expectedChecksum) {
        throw new IOException("checksum mismatch in the temporary file of encrypted backups");
      }
    };
  }

  void close() {
    if (buffer != null) {
      buffer.close();
    }
  }

  private void appendRecord(Command.Backup backup) {
    int row = backup.agent() % AGENT_COUNT;
    int length = backup.ciphertext().length;
    if (row >= lengths.length) {
      lengths = Arrays.copyOf(lengths, Math.min(AGENT_COUNT, 2 * row + 1));
      offsets = Arrays.copyOf(offsets, lengths.length);
    }
    liveByteCount += getLiveBytes(length) - getLiveBytes(lengths[row]);
    lengths[row] = length;
    offsets[row] = byteCount + HEADER_BYTES;
    byteCount += HEADER_BYTES + length;
    unwritten.add(backup);
    unwrittenByteCount += HEADER_BYTES + length;
    if (unwrittenByteCount >= COPY_BYTES) {
      flushRecords();
    }
  }

  private static int getLiveBytes(int length) {
    return length == 0 ? 0 : HEADER_BYTES + length;
  }

  private void flushRecords() {
    if (unwritten.isEmpty()) {
      return;
    }
    ByteBuffer records = ByteBuffer.allocate(unwrittenByteCount);
    unwritten.forEach(
        backup ->
            records
                .putInt(backup.agent())
                .putInt(backup.ciphertext().length)
                .put(backup.ciphertext()));
    unwritten.clear();
    unwrittenByteCount = 0;
    if (buffer == null) {
      buffer = bufferFactory.get();
    }
    buffer.append(records.array());
    checksum.update(records.array());
  }
}
