package org.treeplan.migration.frozen.host;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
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
  private static final int MAGIC_AND_VERSION = 0x54505201;
  private static final int HEADER_BYTES = 8;

  private MessageFile() {}

  /**
   * Empty if {@code file} is missing or damaged. Throws a {@link RefusedException} if it cannot be
   * read.
   */
  static <T> Optional<T> readMessage(Path file, Codec<T> codec) {
    try {
      if (!DiskErrors.isFile(file)) {
        return Optional.empty();
      }
      byte[] content = Files.readAllBytes(file);
      byte[] message =
          Arrays.copyOfRange(content, Math.min(HEADER_BYTES, content.length), content.length);
      if (!Arrays.equals(content, addHeader(message))) {
        LOG.error("Ignoring {}: truncated, checksum mismatch or unknown format version", file);
        return Optional.empty();
      }
      return Optional.of(codec.decode(message));
    } catch (IOException e) {
      throw DiskErrors.createRefusal(file, e);
    }
  }

  private static byte[] addHeader(byte[] message) {
    return ByteBuffer.allocate(HEADER_BYTES + message.length)
        .putInt(MAGIC_AND_VERSION)
        .putInt(SegmentFile.computeChecksum(ByteBuffer.wrap(message)))
        .put(message)
        .array();
  }
}
