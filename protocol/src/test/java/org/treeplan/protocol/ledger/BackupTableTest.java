package org.treeplan.protocol.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.treeplan.protocol.message.Command;

class BackupTableTest {
  private final BackupTable table = new BackupTable(FakeBuffer::new);
  private int referenceCount;
  private boolean isCorrupt;

  /** Of the newest buffer. */
  private int appendedByteCount;

  @Test
  void returnsOnlyTheRequestedBackupsAfterASnapshot() throws IOException {
    table.addBackups(0, createBackups(7, 8, 9));
    table.addBackups(0, createBackups(0, 1));
    BackupTable loaded = new BackupTable(HeapBuffer::new);
    loaded.readBlocks(new DataInputStream(new ByteArrayInputStream(writeBlocks())));
    assertThat(loaded.getBackups(new int[] {0, 2, 7, 9, 1000}))
        .usingRecursiveFieldByFieldElementComparator()
        .containsExactlyInAnyOrderElementsOf(createBackups(0, 7, 9));
  }

  @Test
  void keepsTheNewestBackupOfEachAgentInABoundedBuffer() {
    table.addBackups(0, createBackups(1, 2));
    for (int repetition = 0; repetition < 100; repetition++) {
      table.addBackups(0, createBackups(2, 3, 3));
      assertThat(appendedByteCount).isLessThan(1_600_000);
    }
    var newest = new Command.Backup(3, 1, new byte[] {9});
    table.addBackups(0, List.of(newest));

    assertThat(table.getBackups(new int[] {1, 2, 3}))
        .usingRecursiveFieldByFieldElementComparator()
        .containsExactlyInAnyOrder(createBackups(1).get(0), createBackups(2).get(0), newest);
    assertThat(referenceCount).isOne();
  }

  @Test
  void aSnapshotHasNoReplacedBackupAndDoesNotDependOnCompactions() throws IOException {
    int far = 3 * BackupShard.AGENT_COUNT + 1;
    var random = new SplittableRandom(1);
    BackupTable reloaded = new BackupTable(HeapBuffer::new);
    table.addBackups(1, createBackups(0, 1, 2, 3, 4, 5, far));
    for (int step = 0; step < 60; step++) {
      if (step % 7 == 0) {
        reloaded = new BackupTable(HeapBuffer::new);
        reloaded.readBlocks(new DataInputStream(new ByteArrayInputStream(writeBlocks())));
      }
      List<Command.Backup> added = createBackups(random.nextInt(6));
      table.addBackups(step, added);
      reloaded.addBackups(step, added);

      var output = new ByteArrayOutputStream();
      reloaded.captureBlocks().writeTo(output);
      assertThat(output.toByteArray()).isEqualTo(writeBlocks()).hasSizeBetween(420_000, 421_000);
    }
    assertThat(reloaded.getBackups(IntStream.range(0, far + 9).toArray()))
        .usingRecursiveFieldByFieldElementComparator()
        .containsExactlyElementsOf(createBackups(0, 1, 2, 3, 4, 5, far));
    assertThat(reloaded.getRun(far)).isOne();
  }

  @Test
  void holdsABufferOnlyWhileItHasBackups() throws IOException {
    byte[] expected = writeBlocks();
    assertThat(referenceCount).isZero();
    table.addBackups(0, createBackups(1));
    table.clear();
    assertThat(referenceCount).isZero();
    assertThat(table.getBackups(new int[] {1})).isEmpty();
    assertThat(writeBlocks()).isEqualTo(expected);
  }

  @Test
  void aCaptureIsUnaffectedByLaterChanges() throws IOException {
    table.addBackups(0, createBackups(1));
    byte[] expected = writeBlocks();
    var capture = table.captureBlocks();
    table.addBackups(0, createBackups(2));
    table.clear();
    assertThat(referenceCount).isOne();
    var output = new ByteArrayOutputStream();
    capture.writeTo(output);
    assertThat(output.toByteArray()).isEqualTo(expected);
    assertThat(referenceCount).isZero();
  }

  @Test
  void refusesToSnapshotACorruptBuffer() {
    table.addBackups(0, createBackups(1));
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
              return new Command.Backup(agent, 100 + agent, ciphertext);
            })
        .toList();
  }

  private final class FakeBuffer implements AppendBuffer {
    private final HeapBuffer delegate = new HeapBuffer();

    FakeBuffer() {
      appendedByteCount = 0;
      referenceCount++;
    }

    @Override
    public void append(byte[] bytes) {
      appendedByteCount += bytes.length;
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
