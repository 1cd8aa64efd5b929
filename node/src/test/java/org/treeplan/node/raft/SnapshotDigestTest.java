package org.treeplan.node.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SnapshotDigestTest {
  @Test
  void digestsAFileOfOverTwoGibibytes(@TempDir Path directory) throws IOException {
    Path file = directory.resolve("snapshot");
    try (var sparse = new RandomAccessFile(file.toFile(), "rw")) {
      sparse.setLength((1L << 31) + 1);
    }

    // From: head -c 2147483649 /dev/zero | md5sum
    assertThat(SnapshotDigest.computeDigest(file)).hasToString("97cdd4bb45c3d5d652c0079901fb4eec");
  }
}
