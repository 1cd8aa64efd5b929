package org.treeplan.node.storage;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Exclusive use of a data directory. The operating system releases it when the process ends. */
public final class DirectoryLock implements Closeable {
  public static final String FILE_NAME = ".lock";

  // Closing any descriptor of a file drops the process's POSIX lock, so a second one is never
  // opened.
  private static final Set<Path> LOCKED_FILES = ConcurrentHashMap.newKeySet();

  private final Path file;
  private final FileChannel channel;

  private DirectoryLock(Path file, FileChannel channel) {
    this.file = file;
    this.channel = channel;
  }

  /** Creates {@code directory} if needed and locks it, or throws if it is in use. */
  public static DirectoryLock acquire(Path directory) throws IOException {
    DurableFiles.createDirectories(directory);
    Path file = directory.toRealPath().resolve(FILE_NAME);
    synchronized (LOCKED_FILES) {
      if (!LOCKED_FILES.contains(file)) {
        var channel = FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        if (channel.tryLock() != null) {
          LOCKED_FILES.add(file);
          return new DirectoryLock(file, channel);
        }
        channel.close();
      }
    }
    throw new IOException("Data directory " + directory + " is in use by another Treeplan process");
  }

  @Override
  public void close() throws IOException {
    if (channel.isOpen()) {
      channel.close();
      LOCKED_FILES.remove(file);
    }
  }
}
