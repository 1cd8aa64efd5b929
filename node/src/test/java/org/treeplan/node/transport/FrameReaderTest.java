package org.treeplan.node.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class FrameReaderTest {
  private static final int BUDGET_BYTES = 30_000;

  @Property(tries = 200, seed = "1")
  void readsTheSameFramesForEverySegmentation(@ForAll long seed) {
    Random random = new Random(seed);
    ByteBuf stream = Unpooled.buffer();
    List<Object> expected = new ArrayList<>();
    for (int i = 0; i < 20; i++) {
      byte[] body = new byte[random.nextInt(1 << random.nextInt(17))];
      random.nextBytes(body);
      stream.writeInt(body.length).writeBytes(body);
      expected.add(
          body.length == 0 || body.length > BUDGET_BYTES ? body.length : ByteBuffer.wrap(body));
    }

    List<Object> actual = new ArrayList<>();
    InputBudget budget = new InputBudget(BUDGET_BYTES);
    FrameReader reader = createReader(budget, actual);
    while (stream.isReadable()) {
      int length = 1 + random.nextInt(1 << random.nextInt(12));
      reader.readFrames(stream.readSlice(Math.min(length, stream.readableBytes())));
    }
    // A leaked reservation would be evicted here.
    assertThat(budget.reserveFrame(createReader(budget, actual), BUDGET_BYTES)).isTrue();
    assertThat(actual).isEqualTo(expected);
  }

  @Example
  void evictsOnlyTheOldestIncompleteFrame() {
    int length = BUDGET_BYTES / 2;
    InputBudget budget = new InputBudget(BUDGET_BYTES);
    List<Object> actual = new ArrayList<>();
    List<FrameReader> readers =
        Stream.generate(() -> createReader(budget, actual)).limit(3).toList();

    readers.forEach(reader -> reader.readFrames(Unpooled.copyInt(length)));
    readers.forEach(reader -> reader.readFrames(Unpooled.buffer().writeZero(length).writeInt(-1)));

    ByteBuffer body = ByteBuffer.allocate(length);
    assertThat(actual).containsExactly(length, -1, body, -1, body, -1);
  }

  private static FrameReader createReader(InputBudget budget, List<Object> frames) {
    return new FrameReader(
        () -> budget,
        new FrameReader.Listener() {
          @Override
          public void onControlFrame(int header) {
            frames.add(header);
          }

          @Override
          public void onMessageHeader(int length) {}

          @Override
          public void onMessage(ByteBuffer body) {
            frames.add(ByteBuffer.allocate(body.remaining()).put(body).flip());
          }

          @Override
          public void onMessageSkipped(int length) {
            frames.add(length);
          }
        });
  }
}
