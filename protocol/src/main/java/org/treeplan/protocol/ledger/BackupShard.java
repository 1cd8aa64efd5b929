package org.treeplan.protocol.ledger;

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
import org.jspecify.annotations.Nullable;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.runtime.ReplicatedLog;

/**
 * The encrypted backups of {@link #AGENT_COUNT} consecutive agent numbers. They are records in an
 * {@link AppendBuffer}, and the heap has each agent's offset and header. A later record overrides
 * an earlier one, and an empty ciphertext deletes a backup. A snapshot has only the current
 * records, in the order of their writes, so it does not depend on when a replica has compacted. Not
 * thread-safe.
 *
 * <pre>
 * record:   | agent number (4 bytes) | length (4 bytes) | number (8 bytes) | run (8 bytes) | ciphertext |
 * snapshot: | byte count (8 bytes) | record | record | ...
 * </pre>
 */
final class BackupShard {
  /** Bounds the time for which a compaction blocks the ledger. */
  static final int AGENT_COUNT = 1 << 15;

  private static final int HEADER_BYTES = 2 * Integer.BYTES + 2 * Long.BYTES;
  private static final int COPY_BYTES = 256 << 10;

  /** Replaced backups may take this much, plus as much as the current ones. */
  private static final int MIN_GARBAGE_BYTES = 1 << 20;

  private final Supplier<AppendBuffer> bufferFactory;
  private final CRC32C checksum = new CRC32C();
  private final List<byte[]> unwritten = new ArrayList<>();
  private int unwrittenByteCount;
  private @Nullable AppendBuffer buffer;

  /** By row: the offset of the ciphertext. */
  private long[] offsets = {};

  /** By row: the length of the ciphertext, or 0 without a backup. */
  private int[] lengths = {};

  private long[] numbers = {};
  private long[] runs = {};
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
      long number = input.readLong();
      long run = input.readLong();
      input.readFully(ciphertext);
      shard.appendRecord(run, new Command.Backup(agent, number, ciphertext));
    }
    shard.flushRecords();
    return shard;
  }

  /** Stores {@code backups}, and returns this shard or a compacted one that replaces it. */
  BackupShard addBackups(long run, List<Command.Backup> backups) {
    backups.forEach(backup -> appendRecord(run, backup));
    flushRecords();
    if (byteCount <= 2 * liveByteCount + MIN_GARBAGE_BYTES) {
      return this;
    }
    var compacted = new BackupShard(bufferFactory);
    int firstAgent = backups.get(0).agent() / AGENT_COUNT * AGENT_COUNT;
    for (int row : sortLiveRows(offsets, lengths)) {
      compacted.appendRecord(runs[row], getBackup(firstAgent + row));
    }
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
  long getNumber(int agent) {
    return numbers[agent % AGENT_COUNT];
  }

  /** Requires {@link #hasBackup}. */
  long getRun(int agent) {
    return runs[agent % AGENT_COUNT];
  }

  /** Requires {@link #hasBackup}. */
  Command.Backup getBackup(int agent) {
    int row = agent % AGENT_COUNT;
    return new Command.Backup(
        agent, numbers[row], Objects.requireNonNull(buffer).read(offsets[row], lengths[row]));
  }

  /** Writing the result throws if the buffer is corrupt, so damage replaces no intact snapshot. */
  ReplicatedLog.Snapshot captureRecords() {
    AppendBuffer source = buffer == null ? new HeapBuffer() : buffer;
    source.retain();
    long endOffset = byteCount;
    long expectedChecksum = checksum.getValue();
    long capturedByteCount = liveByteCount;
    long[] capturedOffsets = offsets.clone();
    int[] capturedLengths = lengths.clone();
    return output -> {
      new DataOutputStream(output).writeLong(capturedByteCount);
      int[] rows = sortLiveRows(capturedOffsets, capturedLengths);
      var actualChecksum = new CRC32C();
      int index = 0;
      try (source) {
        for (long offset = 0; offset < endOffset; offset += COPY_BYTES) {
          byte[] block = source.read(offset, (int) Math.min(COPY_BYTES, endOffset - offset));
          actualChecksum.update(block);
          for (; index < rows.length; index++) {
            long start = Math.max(0, capturedOffsets[rows[index]] - HEADER_BYTES - offset);
            long end = capturedOffsets[rows[index]] + capturedLengths[rows[index]] - offset;
            if (start < block.length) {
              output.write(block, (int) start, (int) (Math.min(end, block.length) - start));
            }
            if (end > block.length) {
              break;
            }
          }
        }
      }
      if (actualChecksum.getValue() != expectedChecksum) {
        throw new IOException("checksum mismatch in the temporary file of encrypted backups");
      }
    };
  }

  private static int[] sortLiveRows(long[] offsets, int[] lengths) {
    return IntStream.range(0, lengths.length)
        .filter(row -> lengths[row] > 0)
        .mapToLong(row -> offsets[row] * AGENT_COUNT + row)
        .sorted()
        .mapToInt(key -> (int) (key % AGENT_COUNT))
        .toArray();
  }

  void close() {
    if (buffer != null) {
      buffer.close();
    }
  }

  private void appendRecord(long run, Command.Backup backup) {
    int row = backup.agent() % AGENT_COUNT;
    int length = backup.ciphertext().length;
    if (row >= lengths.length) {
      lengths = Arrays.copyOf(lengths, Math.min(AGENT_COUNT, 2 * row + 1));
      offsets = Arrays.copyOf(offsets, lengths.length);
      numbers = Arrays.copyOf(numbers, lengths.length);
      runs = Arrays.copyOf(runs, lengths.length);
    }
    numbers[row] = backup.number();
    runs[row] = run;
    liveByteCount += getLiveBytes(length) - getLiveBytes(lengths[row]);
    lengths[row] = length;
    offsets[row] = byteCount + HEADER_BYTES;
    byteCount += HEADER_BYTES + length;
    unwritten.add(
        ByteBuffer.allocate(HEADER_BYTES + length)
            .putInt(backup.agent())
            .putInt(length)
            .putLong(backup.number())
            .putLong(run)
            .put(backup.ciphertext())
            .array());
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
    unwritten.forEach(records::put);
    unwritten.clear();
    unwrittenByteCount = 0;
    if (buffer == null) {
      buffer = bufferFactory.get();
    }
    buffer.append(records.array());
    checksum.update(records.array());
  }
}
