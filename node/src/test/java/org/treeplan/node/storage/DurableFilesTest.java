package org.treeplan.node.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DurableFilesTest {
  @TempDir Path directory;

  @Test
  void failedWriteLeavesOnlyThePreviousContent() throws IOException {
    Path file = directory.resolve("parent/file");
    DurableFiles.writeAtomically(file, new byte[] {1});
    DurableFiles.writeAtomically(file, new byte[] {2});
    assertThatThrownBy(
            () ->
                DurableFiles.writeAtomically(
                    file,
                    output -> {
                      output.write(new byte[100_000]);
                      throw new IOException("No space left on device");
                    }))
        .hasMessage("No space left on device");
    assertThat(file).hasBinaryContent(new byte[] {2});
    assertThat(file.getParent().toFile().list()).containsExactly("file");
  }

  @Test
  void recursiveDeletionDoesNotFollowSymbolicLinks() throws IOException {
    Path file = directory.resolve("target/file");
    DurableFiles.writeAtomically(file, new byte[] {1});
    Path tree = Files.createDirectory(directory.resolve("tree"));
    Files.createSymbolicLink(tree.resolve("link"), file.getParent());
    DurableFiles.deleteRecursively(tree);
    assertThat(tree).doesNotExist();
    assertThat(file).exists();
  }

  /** Like Windows, the ZIP file system refuses to open a directory. */
  @Test
  void worksWhereDirectoriesCannotBeOpened(@TempDir Path archiveDirectory) throws Exception {
    try (var fileSystem =
        FileSystems.newFileSystem(
            archiveDirectory.resolve("files.zip"), Map.of("create", "true"))) {
      Path file = fileSystem.getPath("/config/host.json");
      DurableFiles.writeAtomically(file, new byte[] {1, 2});
      assertThat(Files.readAllBytes(file)).containsExactly(1, 2);
      DurableFiles.deleteRecursively(fileSystem.getPath("/config"));
      assertThat(Files.exists(file)).isFalse();
    }
  }
}
