package org.treeplan.protocol.ledger;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;
import org.jspecify.annotations.Nullable;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.message.Reply;
import org.treeplan.protocol.runtime.ReplicatedLog;
import org.treeplan.protocol.schema.Codec;

/**
 * The encrypted backups of one run, about 400 bytes per agent. They are kept in an {@link
 * AppendBuffer} as the blocks of {@link LedgerFormat}, and the heap has one offset and one length
 * per agent. A later block overrides an earlier one, and an empty ciphertext deletes a backup. See
 * journal/0066-backup-load.md. Not thread-safe.
 */
final class BackupTable {
  private static final Codec<Reply.Backups> BLOCK = Codec.of(Reply.Backups.class);
  private static final int COPY_BYTES = 256 << 10;
  private static final int BACKUPS_PER_BLOCK = 256;

  /** Replaced backups may take this much, plus as much as the current ones. */
  private static final int MIN_GARBAGE_BYTES = 1 << 20;

  /** An upper bound on what a block adds to the ciphertext of one backup. */
  private static final int FRAMING_BYTES = 20;

  private final Supplier<AppendBuffer> bufferFactory;
  private CRC32C checksum = new CRC32C();
  private @Nullable AppendBuffer buffer;

  /** By agent number: the offset after the length field of its block, or 0 without a backup. */
  private long[] offsets = {};

  private int[] lengths = {};

  /** The sum of {@link #lengths}, which include {@link #FRAMING_BYTES}. */
  private long liveByteCount;

  private long byteCount;
  private int blockCount;

  BackupTable(Supplier<AppendBuffer> bufferFactory) {
    this.bufferFactory = bufferFactory;
  }

  /** Stores {@code backups}, each of which replaces its agent's earlier one. */
  void addBackups(List<Command.Backup> backups) {
    appendBlock(backups);
    if (byteCount > 2 * liveByteCount + MIN_GARBAGE_BYTES) {
      BackupTable compacted = new BackupTable(bufferFactory);
      copyBackups(compacted::appendBlock);
      takeContent(compacted);
    }
  }

  /**
   * Moves the backups of {@code base} here, except those of the agents that have one here or whose
   * number {@code isOutdated}. The work is in proportion to these exceptions.
   */
  void inheritBackups(BackupTable base, IntPredicate isOutdated) {
    base.appendBlock(
        IntStream.range(0, base.offsets.length)
            .filter(agent -> base.hasBackup(agent) && !hasBackup(agent) && isOutdated.test(agent))
            .mapToObj(agent -> new Command.Backup(agent, new byte[0]))
            .toList());
    if (IntStream.range(0, base.offsets.length)
        .anyMatch(agent -> base.hasBackup(agent) && !hasBackup(agent))) {
      copyBackups(base::addBackups);
      takeContent(base);
    }
    base.clear();
  }

  /** Passes the current backups to {@code target}, in the order in which they were stored. */
  private void copyBackups(Consumer<List<Command.Backup>> target) {
    List<Command.Backup> pending = new ArrayList<>();
    long[] blockOffsets =
        Arrays.stream(offsets).filter(offset -> offset > 0).sorted().distinct().toArray();
    for (long offset : blockOffsets) {
      pending.addAll(readBlock(offset));
      if (pending.size() >= BACKUPS_PER_BLOCK) {
        target.accept(pending);
        pending.clear();
      }
    }
    target.accept(pending);
  }

  /** Replaces the content by that of {@code source}, which is left empty. */
  private void takeContent(BackupTable source) {
    clear();
    buffer = source.buffer;
    checksum = source.checksum;
    offsets = source.offsets;
    lengths = source.lengths;
    liveByteCount = source.liveByteCount;
    byteCount = source.byteCount;
    blockCount = source.blockCount;
    source.buffer = null;
    source.clear();
  }

  private void appendBlock(List<Command.Backup> backups) {
    if (backups.isEmpty()) {
      return;
    }
    Map<Integer, Command.Backup> latestByAgent = new LinkedHashMap<>();
    for (Command.Backup backup : backups) {
      int agent = backup.agent();
      if (agent >= offsets.length) {
        offsets = Arrays.copyOf(offsets, agent + agent / 8 + 1);
        lengths = Arrays.copyOf(lengths, offsets.length);
      }
      int length = backup.ciphertext().length == 0 ? 0 : backup.ciphertext().length + FRAMING_BYTES;
      offsets[agent] = length == 0 ? 0 : byteCount + Integer.BYTES;
      liveByteCount += length - lengths[agent];
      lengths[agent] = length;
      latestByAgent.put(agent, backup);
    }
    byte[] body = BLOCK.encode(new Reply.Backups(List.copyOf(latestByAgent.values())));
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
    AppendBuffer source = buffer == null ? new HeapBuffer() : buffer;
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

  void readBlocks(DataInputStream input) throws IOException {
    for (int remaining = input.readInt(); remaining > 0; remaining--) {
      appendBlock(LedgerFormat.readBlock(input, BLOCK).backups());
    }
  }

  void clear() {
    if (buffer != null) {
      buffer.close();
    }
    buffer = null;
    offsets = new long[0];
    lengths = new int[0];
    liveByteCount = 0;
    checksum = new CRC32C();
    byteCount = 0;
    blockCount = 0;
  }

  /** Returns those backups of a block that no later one overrides. */
  private List<Command.Backup> readBlock(long offset) {
    int length = ByteBuffer.wrap(readBytes(offset - Integer.BYTES, Integer.BYTES)).getInt();
    return BLOCK.decode(readBytes(offset, length)).backups().stream()
        .filter(backup -> offsets[backup.agent()] == offset)
        .toList();
  }

  private byte[] readBytes(long offset, int length) {
    return Objects.requireNonNull(buffer).read(offset, length);
  }
}
