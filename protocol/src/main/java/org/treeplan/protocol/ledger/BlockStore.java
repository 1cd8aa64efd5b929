package org.treeplan.protocol.ledger;

import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.zip.CRC32C;
import java.util.zip.DataFormatException;
import java.util.zip.Deflater;
import java.util.zip.Inflater;
import org.treeplan.protocol.runtime.RefusedException;
import org.treeplan.protocol.runtime.ReplicatedLog;

/**
 * Immutable byte arrays outside the heap, by id. Each is deflated, either whole or as its XOR with
 * a similar <em>base</em> that is stored whole. They fill segments of {@link AppendBuffer}s, and a
 * snapshot does not depend on when a replica has compacted those. Thread-safe.
 *
 * <pre>
 * snapshot: | last id (8 bytes) | block count (4) | block | ...
 * block:    | id (8) | base id (8) | length (4) | deflated length (4) | deflated bytes |
 * </pre>
 */
final class BlockStore {
  static final long NO_BLOCK = 0;

  /** Bounds the time for which the compaction of one segment blocks the readers. */
  private static final long SEGMENT_BYTES = 128 << 20;

  /** Deleted blocks may take this much of a segment, plus as much as the other ones. */
  private static final long MIN_GARBAGE_BYTES = 1 << 20;

  private static final class Segment {
    final AppendBuffer buffer;
    long byteCount;
    long liveByteCount;

    Segment(AppendBuffer buffer) {
      this.buffer = buffer;
    }
  }

  private record Block(
      long id,
      long baseId,
      int length,
      Segment segment,
      long offset,
      int deflatedLength,
      long checksum) {
    byte[] readDeflated() {
      byte[] bytes = segment.buffer.read(offset, deflatedLength);
      if (computeChecksum(bytes) != checksum) {
        throw new UncheckedIOException(
            new IOException("checksum mismatch in the temporary file of earlier runs"));
      }
      return bytes;
    }
  }

  private final Supplier<AppendBuffer> bufferFactory;
  private final NavigableMap<Long, Block> blocksById = new TreeMap<>();

  /** Only the last one grows. */
  private final List<Segment> segments = new ArrayList<>();

  private long lastId;
  private volatile long liveByteCount;

  BlockStore(Supplier<AppendBuffer> bufferFactory) {
    this.bufferFactory = bufferFactory;
  }

  /** Returns the id of a new block. {@code similarId} is an existing one, or {@link #NO_BLOCK}. */
  synchronized long writeBlock(byte[] bytes, long similarId) {
    if (similarId != NO_BLOCK) {
      Block similar = getBlock(similarId);
      Block base = similar.baseId == NO_BLOCK ? similar : getBlock(similar.baseId);
      byte[] difference = deflate(applyXor(bytes.clone(), readBlock(base.id)));
      if (difference.length < base.deflatedLength / 2) {
        appendBlock(++lastId, base.id, bytes.length, difference);
        return lastId;
      }
    }
    appendBlock(++lastId, NO_BLOCK, bytes.length, deflate(bytes));
    return lastId;
  }

  synchronized byte[] readBlock(long id) {
    Block block = getBlock(id);
    byte[] bytes = inflate(block.readDeflated(), block.length);
    return block.baseId == NO_BLOCK ? bytes : applyXor(bytes, readBlock(block.baseId));
  }

  /** Deletes all blocks except {@code ids} and their bases. */
  synchronized void retainBlocks(Set<Long> ids) {
    Set<Long> liveIds = new HashSet<>(ids);
    ids.forEach(id -> liveIds.add(getBlock(id).baseId));
    blocksById.values().stream()
        .filter(block -> !liveIds.contains(block.id))
        .forEach(block -> block.segment.liveByteCount -= block.deflatedLength);
    blocksById.keySet().retainAll(liveIds);
    for (Segment segment : List.copyOf(segments)) {
      if (segment.byteCount > 2 * segment.liveByteCount + MIN_GARBAGE_BYTES) {
        segments.remove(segment);
        for (Block block : List.copyOf(blocksById.values())) {
          if (block.segment.equals(segment)) {
            appendBlock(block.id, block.baseId, block.length, block.readDeflated());
          }
        }
        segment.buffer.close();
      }
    }
    updateLiveByteCount();
  }

  synchronized long getLastId() {
    return lastId;
  }

  /** Does not wait for a write. */
  long getLiveByteCount() {
    return liveByteCount;
  }

  private void updateLiveByteCount() {
    liveByteCount = segments.stream().mapToLong(segment -> segment.liveByteCount).sum();
  }

  /** Writing the result throws if a block is corrupt, so damage replaces no intact snapshot. */
  synchronized ReplicatedLog.Snapshot captureBlocks() {
    long capturedId = lastId;
    List<Block> blocks = List.copyOf(blocksById.values());
    List<AppendBuffer> buffers = segments.stream().map(segment -> segment.buffer).toList();
    buffers.forEach(AppendBuffer::retain);
    return stream -> {
      var output = new DataOutputStream(stream);
      try {
        output.writeLong(capturedId);
        output.writeInt(blocks.size());
        for (Block block : blocks) {
          output.writeLong(block.id);
          output.writeLong(block.baseId);
          output.writeInt(block.length);
          output.writeInt(block.deflatedLength);
          output.write(block.readDeflated());
        }
      } catch (UncheckedIOException e) {
        throw new IOException(e.getMessage(), e);
      } finally {
        buffers.forEach(AppendBuffer::close);
      }
    };
  }

  synchronized void readBlocks(DataInputStream input) throws IOException {
    lastId = input.readLong();
    for (int remaining = input.readInt(); remaining > 0; remaining--) {
      long id = input.readLong();
      long baseId = input.readLong();
      int length = input.readInt();
      byte[] deflated = new byte[input.readInt()];
      input.readFully(deflated);
      appendBlock(id, baseId, length, deflated);
    }
  }

  synchronized void clear() {
    segments.forEach(segment -> segment.buffer.close());
    segments.clear();
    blocksById.clear();
    updateLiveByteCount();
  }

  /** A reader outside the ledger's lock can hold the id of a block that retention has replaced. */
  private Block getBlock(long id) {
    RefusedException.Reason.UNAVAILABLE.require(
        blocksById.containsKey(id), "retention has changed the run during this query; retry");
    return Objects.requireNonNull(blocksById.get(id));
  }

  private void appendBlock(long id, long baseId, int length, byte[] deflated) {
    if (segments.isEmpty() || segments.get(segments.size() - 1).byteCount >= SEGMENT_BYTES) {
      segments.add(new Segment(bufferFactory.get()));
    }
    Segment segment = segments.get(segments.size() - 1);
    segment.buffer.append(deflated);
    blocksById.put(
        id,
        new Block(
            id,
            baseId,
            length,
            segment,
            segment.byteCount,
            deflated.length,
            computeChecksum(deflated)));
    segment.byteCount += deflated.length;
    segment.liveByteCount += deflated.length;
    updateLiveByteCount();
  }

  private static long computeChecksum(byte[] bytes) {
    var checksum = new CRC32C();
    checksum.update(bytes);
    return checksum.getValue();
  }

  private static byte[] applyXor(byte[] target, byte[] base) {
    for (int index = 0; index < Math.min(target.length, base.length); index++) {
      target[index] ^= base[index];
    }
    return target;
  }

  private static byte[] deflate(byte[] bytes) {
    var deflater = new Deflater(Deflater.BEST_SPEED, /* nowrap= */ true);
    deflater.setInput(bytes);
    deflater.finish();
    var output = new ByteArrayOutputStream();
    byte[] chunk = new byte[Math.min(bytes.length + 16, 64 << 10)];
    while (!deflater.finished()) {
      output.write(chunk, 0, deflater.deflate(chunk));
    }
    deflater.end();
    return output.toByteArray();
  }

  private static byte[] inflate(byte[] deflated, int length) {
    var inflater = new Inflater(/* nowrap= */ true);
    inflater.setInput(deflated);
    byte[] bytes = new byte[length];
    try {
      if (inflater.inflate(bytes) != length) {
        throw new DataFormatException("the block is shorter than " + length + " bytes");
      }
      return bytes;
    } catch (DataFormatException e) {
      throw new UncheckedIOException(new IOException(e));
    } finally {
      inflater.end();
    }
  }
}
