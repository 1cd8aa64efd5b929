package org.treeplan.protocol.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.treeplan.protocol.message.Command;

class BackupTableTest {
  private final BackupTable table = new BackupTable(FakeBuffer::new);
  private int referenceCount;
  private boolean isCorrupt;

  @Test
  void returnsOnlyTheRequestedBackupsAfterASnapshot() throws IOException {
    table.addBackups(createBackups(7, 8, 9));
    table.addBackups(createBackups(0, 1));
    BackupTable loaded = new BackupTable(HeapBuffer::new);
    loaded.readBlocks(new DataInputStream(new ByteArrayInputStream(writeBlocks())));
    assertThat(loaded.getBackups(new int[] {0, 2, 7, 9, 1000}))
        .usingRecursiveFieldByFieldElementComparator()
        .containsExactlyInAnyOrderElementsOf(createBackups(0, 7, 9));
  }

  @Test
  void keepsTheNewestBackupOfEachAgentInABoundedBuffer() throws IOException {
    table.addBackups(createBackups(1, 2));
    for (int repetition = 0; repetition < 100; repetition++) {
      table.addBackups(createBackups(2, 3, 3));
      assertThat(writeBlocks().length).isLessThan(1_600_000);
    }
    var newest = new Command.Backup(3, new byte[] {9});
    table.addBackups(List.of(newest));

    assertThat(table.getBackups(new int[] {1, 2, 3}))
        .usingRecursiveFieldByFieldElementComparator()
        .containsExactlyInAnyOrder(createBackups(1).get(0), createBackups(2).get(0), newest);
    assertThat(referenceCount).isOne();
  }

  @Test
  void inheritsOnlyCurrentBackupsThatItLacks() throws IOException {
    BackupTable base = new BackupTable(FakeBuffer::new);
    base.addBackups(createBackups(1, 2, 3));
    var own = new Command.Backup(3, new byte[] {9});
    table.addBackups(List.of(own));

    table.inheritBackups(base, agent -> agent > 1);

    BackupTable loaded = new BackupTable(HeapBuffer::new);
    loaded.readBlocks(new DataInputStream(new ByteArrayInputStream(writeBlocks())));
    assertThat(loaded.getBackups(new int[] {1, 2, 3}))
        .usingRecursiveFieldByFieldElementComparator()
        .containsExactlyInAnyOrder(createBackups(1).get(0), own);
    assertThat(base.hasBackup(1)).isFalse();
    assertThat(referenceCount).isOne();
  }

  @Test
  void inheritsInEitherDirectionAcrossShards() throws IOException {
    int far = 3 * BackupShard.AGENT_COUNT + 1;
    for (int[] own : new int[][] {{1}, {1, 4, 5, far + 4}}) {
      BackupTable base = new BackupTable(FakeBuffer::new);
      base.addBackups(createBackups(1, 2, 3, far, far + 1));
      table.clear();
      table.addBackups(createBackups(own));
      table.inheritBackups(base, agent -> agent == 3);
      BackupTable loaded = new BackupTable(HeapBuffer::new);
      loaded.readBlocks(new DataInputStream(new ByteArrayInputStream(writeBlocks())));

      assertThat(loaded.getBackups(IntStream.range(0, far + 9).toArray()))
          .usingRecursiveFieldByFieldElementComparator()
          .containsExactlyInAnyOrderElementsOf(
              createBackups(
                  IntStream.concat(IntStream.of(own), IntStream.of(2, far, far + 1)).toArray()));
      assertThat(referenceCount).isEqualTo(2);
    }
  }

  @Test
  void holdsABufferOnlyWhileItHasBackups() throws IOException {
    byte[] expected = writeBlocks();
    assertThat(referenceCount).isZero();
    table.addBackups(createBackups(1));
    table.clear();
    assertThat(referenceCount).isZero();
    assertThat(table.getBackups(new int[] {1})).isEmpty();
    assertThat(writeBlocks()).isEqualTo(expected);
  }

  @Test
  void aCaptureIsUnaffectedByLaterChanges() throws IOException {
    table.addBackups(createBackups(1));
    byte[] expected = writeBlocks();
    var capture = table.captureBlocks();
    table.addBackups(createBackups(2));
    table.clear();
    assertThat(referenceCount).isOne();
    var output = new ByteArrayOutputStream();
    capture.writeTo(output);
    assertThat(output.toByteArray()).isEqualTo(expected);
    assertThat(referenceCount).isZero();
  }

  @Test
  void refusesToSnapshotACorruptBuffer() {
    table.addBackups(createBackups(1));
    isCorrupt = true;
    assertThatThrownBy(this::writeBlocks).hasMessageContaining("checksum mismatch");
  }

  private byte[] writeBlocks() throws IOException {
    var output = new ByteArrayOutputStream();
    table.captureBlocks().writeTo(output);
    return output.toByteArray();
  }

  /** Five of these backups exceed one copy buffer. */
  private static List<Command.Backup> createBackups(int... agents) {
    return Arrays.stream(agents)
        .mapToObj(
            agent -> {
              byte[] ciphertext = new byte[60_000];
              Arrays.fill(ciphertext, (byte) agent);
              return new Command.Backup(agent, ciphertext);
            })
        .toList();
  }

  private final class FakeBuffer implements AppendBuffer {
    private final HeapBuffer delegate = new HeapBuffer();

    FakeBuffer() {
      referenceCount++;
    }

    @Override
    public void append(byte[] bytes) {
      delegate.append(bytes);
    }

    @Override
    public byte[] read(long offset, int length) {
      return isCorrupt ? new byte[length] : delegate.read(offset, length);
    }

    @Override
    public void retain() {
      referenceCount++;
    }

    @Override
    public void close() {
      referenceCount--;
    }
  }
}
