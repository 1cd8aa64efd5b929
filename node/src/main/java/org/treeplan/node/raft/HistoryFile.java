package org.treeplan.node.raft;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.treeplan.node.raft.ReplicaProtocol.History;
import org.treeplan.node.storage.DurableFiles;
import org.treeplan.protocol.schema.Codec;

/** Stores a log's {@link History}, followed by its CRC-32C. The original history has no file. */
record HistoryFile(Path path) {
  private static final Codec<History> CODEC = Codec.of(History.class);

  History readHistory() throws IOException {
    byte[] content;
    try {
      content = Files.readAllBytes(path);
    } catch (NoSuchFileException e) {
      return History.ORIGINAL;
    }
    byte[] body = Arrays.copyOf(content, Math.max(0, content.length - Integer.BYTES));
    if (body.length == 0 || !Arrays.equals(content, appendChecksum(body))) {
      throw new CorruptLogException(path + " has a wrong checksum");
    }
    return CODEC.decode(body);
  }

  void writeHistory(History history) throws IOException {
    if (history.equals(History.ORIGINAL)) {
      DurableFiles.deleteRecursively(path);
    } else {
      DurableFiles.writeAtomically(path, appendChecksum(CODEC.encode(history)));
    }
  }

  private static byte[] appendChecksum(byte[] body) {
    var checksum = new CRC32C();
    checksum.update(body);
    return ByteBuffer.allocate(body.length + Integer.BYTES)
        .put(body)
        .putInt((int) checksum.getValue())
        .array();
  }
}
