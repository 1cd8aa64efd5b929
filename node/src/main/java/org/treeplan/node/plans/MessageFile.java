package org.treeplan.node.plans;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.treeplan.node.storage.DurableFiles;
import org.treeplan.protocol.runtime.RefusedException;
import org.treeplan.protocol.schema.Codec;

/**
 * A file that holds one message.
 *
 * <pre>
 * | "TPR" (3) | format version (1) | CRC-32C of the message (4) | message |
 * </pre>
 */
final class MessageFile {
  private static final Logger LOG = LoggerFactory.getLogger(MessageFile.class);
  private static final int MAGIC = 0x545052;
  private static final int HEADER_BYTES = 8;

  /** The files whose message has not changed since plan store format 1. */
  static final MessageFile FORMAT_1 = new MessageFile(1);

  static final MessageFile FORMAT_6 = new MessageFile(6);

  private final int version;

  private MessageFile(int version) {
    this.version = version;
  }

  /**
   * Empty if {@code file} is missing or damaged. Throws a {@link RefusedException} if it cannot be
   * read.
   */
  <T> Optional<T> readMessage(Path file, Codec<T> codec) {
    return readMessage(file, codec, new DamagedFiles());
  }

  /** Like {@link #readMessage(Path, Codec)}, and adds a damaged file to {@code damaged}. */
  <T> Optional<T> readMessage(Path file, Codec<T> codec, DamagedFiles damaged) {
    try {
      if (!DiskErrors.isFile(file)) {
        return Optional.empty();
      }
      byte[] content = Files.readAllBytes(file);
      byte[] message =
          Arrays.copyOfRange(content, Math.min(HEADER_BYTES, content.length), content.length);
      if (!Arrays.equals(content, addHeader(message))) {
        LOG.error("Ignoring {}: truncated, checksum mismatch or unknown format version", file);
        damaged.addFile(file);
        return Optional.empty();
      }
      return Optional.of(codec.decode(message));
    } catch (IOException e) {
      throw DiskErrors.createRefusal(file, e);
    }
  }

  void writeMessage(Path file, byte[] message) {
    try {
      DurableFiles.writeAtomically(file, addHeader(message));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns the names in {@code directory} that are ISO dates. Fails like {@link #readMessage}. */
  static List<String> listDates(Path directory) {
    var dates = new ArrayList<String>();
    try (var files =
        Files.newDirectoryStream(directory, "[0-9][0-9][0-9][0-9]-[01][0-9]-[0-3][0-9]")) {
      files.forEach(file -> dates.add(String.valueOf(file.getFileName())));
    } catch (NoSuchFileException e) {
      return List.of();
    } catch (IOException | DirectoryIteratorException e) {
      throw DiskErrors.createRefusal(directory, new IOException(e.getMessage(), e));
    }
    return dates;
  }

  private byte[] addHeader(byte[] message) {
    return ByteBuffer.allocate(HEADER_BYTES + message.length)
        .putInt(MAGIC << Byte.SIZE | version)
        .putInt(SegmentFile.computeChecksum(ByteBuffer.wrap(message)))
        .put(message)
        .array();
  }
}
