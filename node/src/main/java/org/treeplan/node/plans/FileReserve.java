package org.treeplan.node.plans;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiPredicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.treeplan.node.storage.DurableFiles;
import org.treeplan.protocol.schema.Codec;

/**
 * A preallocated file for the messages whose own files cannot be written. It is overwritten in
 * place, which needs no free space unless the file system copies on write. Its two halves
 * alternate, so a torn write leaves the previous content. Thread-safe.
 *
 * <pre>
 * half:  | length (4) | CRC-32C (4) | sequence number (8) | entries | unused |
 * entry: | length (4) | key in UTF-8 | length (4) | message |
 * </pre>
 *
 * A half's length and checksum cover its sequence number and entries.
 */
final class FileReserve<T> {
  private static final Logger LOG = LoggerFactory.getLogger(FileReserve.class);
  private static final int HEADER_BYTES = 8;

  /** The size of a half is this, plus {@link #BYTES_PER_AGENT} for each agent. */
  private static final int BASE_BYTES = 128 << 10;

  private static final int BYTES_PER_AGENT = 1 << 10;

  private final Path file;
  private final Codec<T> codec;
  private long sequenceNumber;
  private Map<String, T> messagesByKey = Map.of();

  FileReserve(Path file, Codec<T> codec) {
    this.codec = codec;
    this.file = file;
    try {
      if (Files.exists(file)) {
        byte[] content = Files.readAllBytes(file);
        int halfBytes = content.length / 2;
        readHalf(ByteBuffer.wrap(content, 0, halfBytes));
        readHalf(ByteBuffer.wrap(content, halfBytes, halfBytes));
      }
    } catch (IOException e) {
      LOG.error(
          "Cannot read {}; its content is unknown until the ledger answers: {}",
          file,
          e.toString());
      discardFile();
    }
  }

  /** Content that cannot be updated would hide newer files at a later start. */
  private void discardFile() {
    try {
      DurableFiles.deleteRecursively(file);
      messagesByKey = Map.of();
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
    var entries = new HashMap<String, T>();
    while (half.hasRemaining()) {
      String key = new String(readField(half), StandardCharsets.UTF_8);
      entries.put(key, codec.decode(readField(half)));
    }
    messagesByKey = entries;
  }

  private static byte[] readField(ByteBuffer half) {
    byte[] field = new byte[half.getInt()];
    half.get(field);
    return field;
  }

  /** Returns the stored messages by key. They take precedence over their own files. */
  synchronized Map<String, T> getMessages() {
    return messagesByKey;
  }

  /** Creates or enlarges the file, and erases its obsolete content, unless it is in use. */
  synchronized void allocateSpace(int agentCount) throws IOException {
    int byteCount = 2 * (BASE_BYTES + BYTES_PER_AGENT * agentCount);
    if (messagesByKey.isEmpty()
        && (sequenceNumber > 0 || Files.notExists(file) || Files.size(file) < byteCount)) {
      DurableFiles.writeAtomically(file, new byte[byteCount]);
      sequenceNumber = 0;
    }
  }

  /**
   * Passes each of {@code changes} to {@code fileWriter}, and stores those for which it returns
   * false. {@code changes} must have every stored key. Call it on one thread at a time.
   *
   * @return whether all changes are in their own files
   */
  boolean writeChanges(Map<String, T> changes, BiPredicate<String, T> fileWriter) {
    // No file may be newer than its entry here.
    if (!getMessages().isEmpty()) {
      storeMessages(changes);
    }
    var failedChanges = new HashMap<>(changes);
    failedChanges.entrySet().removeIf(entry -> fileWriter.test(entry.getKey(), entry.getValue()));
    storeMessages(failedChanges);
    return failedChanges.isEmpty();
  }

  /**
   * Replaces the stored messages, and logs a failure. Messages that do not fit empty the file,
   * because its older content would hide their own files later.
   */
  private synchronized void storeMessages(Map<String, T> messages) {
    if (messages.equals(messagesByKey)) {
      return;
    }
    try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
      long halfBytes = channel.size() / 2;
      ByteBuffer half = encodeHalf(messages);
      boolean isTooLarge = half.remaining() > halfBytes;
      if (isTooLarge) {
        LOG.error("{} bytes exceed the {} of {}", half.remaining(), halfBytes, file);
        half = encodeHalf(Map.of());
      }
      while (half.hasRemaining()) {
        channel.write(half, (sequenceNumber + 1) % 2 * halfBytes + half.position());
      }
      channel.force(false);
      sequenceNumber++;
      messagesByKey = isTooLarge ? Map.of() : messages;
    } catch (IOException e) {
      LOG.error("Cannot write {}; check the data directory's disk: {}", file, e.toString());
      discardFile();
    }
  }

  private ByteBuffer encodeHalf(Map<String, T> messages) {
    var fields = new ArrayList<byte[]>();
    messages.forEach(
        (key, message) -> {
          fields.add(key.getBytes(StandardCharsets.UTF_8));
          fields.add(codec.encode(message));
        });
    int length = Long.BYTES + fields.stream().mapToInt(field -> Integer.BYTES + field.length).sum();
    ByteBuffer half = ByteBuffer.allocate(HEADER_BYTES + length);
    half.putInt(length).putInt(0).putLong(sequenceNumber + 1);
    fields.forEach(field -> half.putInt(field.length).put(field));
    half.putInt(Integer.BYTES, SegmentFile.computeChecksum(half.slice(HEADER_BYTES, length)));
    return half.flip();
  }
}
