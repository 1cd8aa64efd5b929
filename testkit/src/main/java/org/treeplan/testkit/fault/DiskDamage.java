package org.treeplan.testkit.fault;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import java.util.stream.Stream;
import org.treeplan.node.storage.DurableFiles;

/** What happens to a data directory while its process is down. */
enum DiskDamage {
  /** It reverts to an earlier copy. */
  OLD,
  EMPTY,
  /** Each data file is truncated at a random offset. */
  TORN,
  /** One random byte of each data file is inverted. */
  CORRUPT;

  private static final int MIN_DATA_FILE_BYTES = 1024;

  static void copyDirectory(Path source, Path target) throws IOException {
    SystemCommand.runCommand("cp", "-a", source + "/.", target.toString());
  }

  /** Damages {@code directory} and deletes {@code oldCopy}. */
  void damageDirectory(Path directory, Path oldCopy, Random random) throws IOException {
    if (this == OLD || this == EMPTY) {
      DurableFiles.deleteRecursively(directory);
    } else {
      try (Stream<Path> paths = Files.walk(directory)) {
        for (Path file : paths.filter(Files::isRegularFile).sorted().toList()) {
          damageFile(file, random);
        }
      }
    }
    if (this == OLD) {
      copyDirectory(oldCopy, directory);
    }
    DurableFiles.deleteRecursively(oldCopy);
  }

  private void damageFile(Path file, Random random) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    // Raft segments end with preallocated zeros.
    int length = bytes.length;
    while (length > 0 && bytes[length - 1] == 0) {
      length--;
    }
    if (length >= MIN_DATA_FILE_BYTES) {
      int offset = random.nextInt(length);
      bytes[offset] = (byte) ~bytes[offset];
      Files.write(file, this == TORN ? Arrays.copyOf(bytes, offset) : bytes);
    }
  }
}
