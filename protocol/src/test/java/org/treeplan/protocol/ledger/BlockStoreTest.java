package org.treeplan.protocol.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.treeplan.protocol.runtime.ReplicatedLog;

class BlockStoreTest {
  private final List<HeapBuffer> buffers = new ArrayList<>();
  private final BlockStore store = new BlockStore(this::createBuffer);
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void aDifferenceOutlastsItsBaseACompactionAndASnapshot() throws IOException {
    byte[] base = drawBytes(100_000);
    byte[] revised = Arrays.copyOf(base, base.length + 10);
    revised[7]++;
    long baseId = store.writeBlock(base, BlockStore.NO_BLOCK);
    long revisedId = store.writeBlock(revised, baseId);
    store.writeBlock(drawBytes(2 << 20), revisedId);

    store.retainBlocks(Set.of(revisedId));

    assertThat(buffers).hasSize(2);
    assertThat(buffers.get(1).size()).isLessThan(101_000);
    var snapshot = new ByteArrayOutputStream();
    store.captureBlocks().writeTo(snapshot);
    var restored = new BlockStore(HeapBuffer::new);
    restored.readBlocks(new DataInputStream(new ByteArrayInputStream(snapshot.toByteArray())));
    assertThat(restored.readBlock(revisedId)).isEqualTo(revised);
    assertThat(restored.writeBlock(base, BlockStore.NO_BLOCK))
        .isEqualTo(store.writeBlock(base, BlockStore.NO_BLOCK));
  }

  @Test
  void aDamagedFileFailsTheSnapshot() {
    store.writeBlock(drawBytes(100), BlockStore.NO_BLOCK);
    ReplicatedLog.Snapshot capture = store.captureBlocks();

    buffers.get(0).reset();
    buffers.get(0).append(new byte[200]);

    assertThatIOException().isThrownBy(() -> capture.writeTo(new ByteArrayOutputStream()));
  }

  private HeapBuffer createBuffer() {
    buffers.add(new HeapBuffer());
    return buffers.get(buffers.size() - 1);
  }

  private byte[] drawBytes(int length) {
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    return bytes;
  }
}
