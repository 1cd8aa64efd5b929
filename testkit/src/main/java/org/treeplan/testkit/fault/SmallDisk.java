package org.treeplan.testkit.fault;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.treeplan.node.storage.DurableFiles;

/** A tmpfs that replaces a data directory. Its process must be down to mount or close it. */
final class SmallDisk implements Closeable {
  private static final long FREE_KIBIBYTES = 128 << 10;

  private final Path directory;
  private final Path copy;
  private final Path fillerFile;

  SmallDisk(Path directory) throws IOException {
    this.directory = directory;
    copy = Path.of(directory + ".copy");
    fillerFile = directory.resolve("filler");
    long usedKibibytes =
        Long.parseLong(
            SystemCommand.runCommand("du", "-sk", directory.toString()).split("\\s", 2)[0]);
    DiskDamage.copyDirectory(directory, copy);
    try {
      SystemCommand.runCommand(
          "mount",
          "-t",
          "tmpfs",
          "-o",
          "size=" + (usedKibibytes + FREE_KIBIBYTES) + "k",
          "tmpfs",
          directory.toString());
      DiskDamage.copyDirectory(copy, directory);
    } finally {
      DurableFiles.deleteRecursively(copy);
    }
  }

  void fillDisk() throws IOException {
    SystemCommand.runCommand(
        "fallocate",
        "-l",
        Long.toString(Files.getFileStore(directory).getUsableSpace()),
        fillerFile.toString());
  }

  /** Unmounts the tmpfs, and keeps its files in the data directory. */
  @Override
  public void close() throws IOException {
    Files.deleteIfExists(fillerFile);
    DiskDamage.copyDirectory(directory, copy);
    SystemCommand.runCommand("umount", "--lazy", directory.toString());
    DurableFiles.deleteRecursively(directory);
    Files.move(copy, directory);
  }
}
