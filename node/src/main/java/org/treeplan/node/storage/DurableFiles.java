package org.treeplan.node.storage;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileAttribute;
import java.util.Comparator;
import java.util.Objects;
import java.util.stream.Stream;

/** File operations whose effect survives a power loss once they return. */
public final class DurableFiles {
  private static final int BUFFER_BYTES = 1 << 16;

  /** Produces the content of a file. It does not close {@code output}. */
  public interface ContentWriter {
    void writeTo(OutputStream output) throws IOException;
  }

  private DurableFiles() {}

  /** Replaces {@code file} with {@code content}, as the streaming overload does. */
  public static void writeAtomically(Path file, byte[] content, FileAttribute<?>... attributes)
      throws IOException {
    replaceFile(file, output -> output.write(content), /* keepsOwnership= */ false, attributes);
  }

  /**
   * Replaces {@code file}, creating its parent directories. A crash leaves the old or the new
   * content, and possibly a {@code .tmp} file beside it. Only the owner can read the file, unless
   * {@code attributes} set other permissions.
   */
  public static void writeAtomically(
      Path file, ContentWriter writer, FileAttribute<?>... attributes) throws IOException {
    replaceFile(
        file,
        output -> {
          var buffered = new BufferedOutputStream(output, BUFFER_BYTES);
          writer.writeTo(buffered);
          buffered.flush();
        },
        /* keepsOwnership= */ false,
        attributes);
  }

  /** Like {@link #writeAtomically}, but an existing file keeps its owner, group and permissions. */
  public static void writeKeepingOwnership(Path file, byte[] content) throws IOException {
    replaceFile(file, output -> output.write(content), /* keepsOwnership= */ true);
  }

  private static void replaceFile(
      Path file, ContentWriter writer, boolean keepsOwnership, FileAttribute<?>... attributes)
      throws IOException {
    Path directory = getParent(file);
    createDirectories(directory);
    Path temporaryFile = Files.createTempFile(directory, ".", ".tmp", attributes);
    try {
      try (FileChannel channel = FileChannel.open(temporaryFile, StandardOpenOption.WRITE)) {
        writer.writeTo(Channels.newOutputStream(channel));
        if (keepsOwnership) {
          FileOwners.copyOwnership(file, temporaryFile);
        }
        channel.force(true);
      }
      moveAtomically(temporaryFile, file);
    } finally {
      Files.deleteIfExists(temporaryFile);
    }
  }

  /** Renames a file or directory and syncs the parent of {@code target}. */
  public static void moveAtomically(Path source, Path target) throws IOException {
    Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
    syncDirectory(getParent(target));
  }

  /** Creates {@code directory} and its missing ancestors, syncing each new entry. */
  public static void createDirectories(Path directory) throws IOException {
    if (!Files.isDirectory(directory)) {
      createDirectories(getParent(directory));
      Files.createDirectories(directory);
      syncDirectory(getParent(directory));
    }
  }

  /**
   * Deletes a file or a directory tree if it exists. Not atomic; symbolic links are not followed.
   */
  public static void deleteRecursively(Path path) throws IOException {
    if (!Files.exists(path)) {
      return;
    }
    try (Stream<Path> entries = Files.walk(path)) {
      for (Path entry : entries.sorted(Comparator.reverseOrder()).toList()) {
        Files.delete(entry);
      }
    }
    syncDirectory(getParent(path));
  }

  /**
   * Makes the creations, renames and deletions in {@code directory} durable. Only POSIX file
   * systems can open a directory; on others, such as those of Windows, a power loss can undo the
   * latest changes.
   */
  public static void syncDirectory(Path directory) throws IOException {
    if (directory.getFileSystem().supportedFileAttributeViews().contains("posix")) {
      syncFile(directory);
    }
  }

  /** Makes the content of {@code file} durable, but not its directory entry. */
  public static void syncFile(Path file) throws IOException {
    try (FileChannel channel = FileChannel.open(file, StandardOpenOption.READ)) {
      channel.force(true);
    }
  }

  private static Path getParent(Path path) {
    return Objects.requireNonNull(path.toAbsolutePath().getParent());
  }

  /** Creates {@code target} atomically, as a copy of the directory {@code source}. */
  public static void copyRecursively(Path source, Path target) throws IOException {
    Path staging = target.resolveSibling(target.getFileName() + ".tmp");
    deleteRecursively(staging);
    try (var paths = Files.walk(source)) {
      for (Path path : paths.toList()) {
        Path copy = Files.copy(path, staging.resolve(source.relativize(path)));
        if (Files.isRegularFile(copy)) {
          syncFile(copy);
        }
        syncDirectory(copy.resolveSibling(""));
      }
    }
    moveAtomically(staging, target);
  }
}
