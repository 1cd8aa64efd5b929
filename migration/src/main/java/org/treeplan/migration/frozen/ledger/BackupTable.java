package org.treeplan.migration.frozen.ledger;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;
import org.jspecify.annotations.Nullable;
import org.treeplan.migration.frozen.run.StoredSchema;
import org.treeplan.protocol.ledger.AppendBuffer;
import org.treeplan.protocol.runtime.ReplicatedLog;
import org.treeplan.protocol.schema.Codec;

/**
 * The encrypted backups of one run, about 400 bytes per agent. They are kept in an {@link
 * AppendBuffer} as the blocks of {@link LedgerFormat}, and the heap has one offset per agent. See
 * journal/0066-backup-load.md. Not thread-safe.
 */
final class BackupTable {
  private static final Codec<Command.Backups> BLOCK =
      StoredSchema.createCodec(Command.Backups.class);
  private static final int COPY_BYTES = 256 << 10;

  private final Supplier<AppendBuffer> bufferFactory;
  private final CRC32C checksum = new CRC32C();
  private @Nullable AppendBuffer buffer;

  /** By agent number: the offset after the length field of its block, or 0 without a backup. */
  private long[] offsets = {};

  private long byteCount;
  private int blockCount;

  BackupTable(Supplier<AppendBuffer> bufferFactory) {
    this.bufferFactory = bufferFactory;
  }

  /**
   * Keeps only the first backup of each agent, which bounds the buffer. Encryption is
   * deterministic, so a later one is a repetition.
   */
  void addBackups(List<Command.Backup> backups) {
    List<Command.Backup> added = new ArrayList<>();
    for (Command.Backup backup : backups) {
      int agent = backup.agent();
      if (agent >= offsets.length) {
        offsets = Arrays.copyOf(offsets, agent + agent / 8 + 1);
      }
      if (offsets[agent] == 0) {
        offsets[agent] = byteCount + Integer.BYTES;
        added.add(backup);
      }
    }
    if (added.isEmpty()) {
      return;
    }
    byte[] body = BLOCK.encode(new Command.Backups(added));
    byte[] block =
        ByteBuffer.allocate(Integer.BYTES + body.length).putInt(body.length).put(body).array();
    if (buffer == null) {
      buffer = bufferFactory.get();
    }
    buffer.append(block);
    checksum.update(block);
    byteCount += block.length;
    blockCount++;
  }

  boolean hasBackup(int agent) {
    return agent < offsets.length && offsets[agent] > 0;
  }

  /** Returns the stored backups of the ascending {@code agents}, in any order. */
  List<Command.Backup> getBackups(int[] agents) {
    return Arrays.stream(agents)
        .filter(this::hasBackup)
        .mapToLong(agent -> offsets[agent])
        .distinct()
        .mapToObj(this::readBlock)
        .flatMap(List::stream)
        .filter(backup -> Arrays.binarySearch(agents, backup.agent()) >= 0)
        .toList();
  }

  /** Writing the result throws if the buffer is corrupt, so damage replaces no intact snapshot. */
  ReplicatedLog.Snapshot captureBlocks() {
    if (buffer == null) {
      return output -> new DataOutputStream(output).writeInt(0);
    }
    AppendBuffer source = buffer;
    source.retain();
    int capturedBlockCount = blockCount;
    long endOffset = byteCount;
    long expectedChecksum = checksum.getValue();
    return output -> {
      new DataOutputStream(output).writeInt(capturedBlockCount);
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

  void readBlocks(DataInputStream input, byte version) throws IOException {
    for (int remaining = input.readInt(); remaining > 0; remaining--) {
      addBackups(LedgerFormat.readBlock(input, version, BLOCK, "ReplyBackups").backups());
    }
  }

  void clear() {
    if (buffer != null) {
      buffer.close();
    }
    buffer = null;
    offsets = new long[0];
    checksum.reset();
    byteCount = 0;
    blockCount = 0;
  }

  private List<Command.Backup> readBlock(long offset) {
    int length = ByteBuffer.wrap(readBytes(offset - Integer.BYTES, Integer.BYTES)).getInt();
    return BLOCK.decode(readBytes(offset, length)).backups();
  }

  private byte[] readBytes(long offset, int length) {
    return Objects.requireNonNull(buffer).read(offset, length);
  }
}
