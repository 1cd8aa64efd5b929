package org.treeplan.node.plans;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.Stream;

/** Rewrites {@link SegmentFile}s as an earlier release wrote them. */
public final class TestSegments {
  private static final int HEADER_BYTES = 12;
  private static final int ENTRY_FIELD_BYTES = 37;

  private TestSegments() {}

  /** Each file in {@code directory} must have one entry without annotations. */
  public static void convertToFormat4(Path directory) throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      for (Path file : files.toList()) {
        ByteBuffer frame = ByteBuffer.wrap(Files.readAllBytes(file));
        int planCount = frame.getInt(HEADER_BYTES + 8);
        int slotCount = frame.getInt(HEADER_BYTES + 12);
        int length = ENTRY_FIELD_BYTES + planCount * (Long.BYTES + Integer.BYTES * slotCount);
        frame
            .put(3, (byte) 4)
            .putInt(4, length)
            .putInt(8, SegmentFile.computeChecksum(frame.slice(HEADER_BYTES, length)));
        Files.write(file, Arrays.copyOf(frame.array(), HEADER_BYTES + length));
      }
    }
  }
}
