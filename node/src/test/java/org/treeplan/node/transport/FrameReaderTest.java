package org.treeplan.node.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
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
    ByteBudget budget = new ByteBudget(BUDGET_BYTES);
    FrameReader reader =
        new FrameReader(
            () -> budget,
            new FrameReader.Listener() {
              @Override
              public void onControlFrame(int header) {
                actual.add(header);
              }

              @Override
              public void onMessageHeader(int length) {}

              @Override
              public void onMessage(ByteBuffer body) {
                actual.add(ByteBuffer.allocate(body.remaining()).put(body).flip());
              }

              @Override
              public void onMessageSkipped(int length) {
                actual.add(length);
              }
            });
    while (stream.isReadable()) {
      int length = 1 + random.nextInt(1 << random.nextInt(12));
      reader.readFrames(stream.readSlice(Math.min(length, stream.readableBytes())));
      assertThat(budget.getFreeBytes()).isNotNegative();
    }
    assertThat(actual).isEqualTo(expected);
    assertThat(budget.getUsedBytes()).isZero();
  }
}
