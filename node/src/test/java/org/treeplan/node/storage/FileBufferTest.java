package org.treeplan.node.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.UncheckedIOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileBufferTest {
  @Test
  void storesBytesInAnUnlinkedFileUntilTheLastClose(@TempDir Path directory) {
    var buffer = new FileBuffer(directory);
    buffer.append(new byte[] {1, 2, 3});
    assertThat(buffer.read(0, 1)).containsExactly(1);
    buffer.retain();
    buffer.close();
    buffer.append(new byte[] {4, 5});
    assertThat(buffer.read(1, 4)).containsExactly(2, 3, 4, 5);
    assertThat(directory).isEmptyDirectory();
    buffer.close();
    assertThatThrownBy(() -> buffer.read(0, 1)).isInstanceOf(UncheckedIOException.class);
  }
}
