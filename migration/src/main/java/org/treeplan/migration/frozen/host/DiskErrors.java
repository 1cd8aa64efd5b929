package org.treeplan.migration.frozen.host;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import org.treeplan.protocol.runtime.RefusedException;

/** Keeps a failed read from being taken for a missing file. */
final class DiskErrors {
  private DiskErrors() {}

  /** Unlike {@link Files#isRegularFile}, throws if the answer is unknown. */
  static boolean isFile(Path path) throws IOException {
    try {
      return Files.readAttributes(path, BasicFileAttributes.class).isRegularFile();
    } catch (NoSuchFileException e) {
      return false;
    }
  }

  static RefusedException createRefusal(Path path, IOException cause) {
    var refusal =
        new RefusedException(
            RefusedException.Reason.UNAVAILABLE,
            "cannot read "
                + path
                + " ("
                + cause.getMessage()
                + "); retry, and remove it if the disk cannot be repaired");
    refusal.initCause(cause);
    return refusal;
  }
}
