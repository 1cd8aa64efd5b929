package org.treeplan.node.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.treeplan.node.fault.LinkFaultInjector;
import org.treeplan.protocol.schema.Codec;

/** Connects transports whose schemas differ as those of consecutive releases do. */
class MixedVersionTest {
  sealed interface Older {
    enum Kind {
      MOVE
    }

    record Poll(int sequence, Older.Kind kind) implements Older {}
  }

  sealed interface Newer {
    enum Kind {
      AMEND,
      MOVE
    }

    record Poll(long[] checksums, int sequence, Newer.Kind kind) implements Newer {}

    record Revision() implements Newer {}
  }

  private final TestNetwork network = new TestNetwork();

  private final class Host<M> implements AutoCloseable {
    final EventLoopScheduler scheduler = new EventLoopScheduler();
    final BlockingQueue<M> messages = new LinkedBlockingQueue<>();
    final MeterRegistry metrics = new SimpleMeterRegistry();
    final Transport<M> transport;

    Host(int number, Class<M> type) throws IOException {
      transport =
          new Transport<>(
              Codec.of(type, TestNetwork.SCHEMA),
              network.issueCredentials(number),
              scheduler,
              network,
              network.settings,
              new LinkFaultInjector());
      transport.registerMetrics(metrics);
      transport.start((sender, message) -> messages.add(message));
      network.addresses.put(
          number, transport.listen(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0)));
    }

    void sendMessage(int peer, M message) {
      scheduler.execute(() -> transport.send(peer, message));
    }

    M takeMessage() throws InterruptedException {
      return messages.poll(TestNetwork.TIMEOUT_SECONDS, TimeUnit.SECONDS);
    }

    double getCount(String name, String... tags) {
      return metrics.get(TransportMetrics.PREFIX + name).tags(tags).functionCounter().count();
    }

    @Override
    public void close() {
      transport.close();
    }
  }

  @Test
  void exchangesMessagesWithAndWithoutAnAddedField() throws Exception {
    try (var older = new Host<>(0, Older.class);
        var newer = new Host<>(1, Newer.class)) {
      newer.sendMessage(0, new Newer.Poll(new long[] {5, 6}, 7, Newer.Kind.MOVE));
      assertThat(older.takeMessage()).isEqualTo(new Older.Poll(7, Older.Kind.MOVE));

      older.sendMessage(1, new Older.Poll(8, Older.Kind.MOVE));
      assertThat(newer.takeMessage())
          .usingRecursiveComparison()
          .isEqualTo(new Newer.Poll(new long[0], 8, Newer.Kind.MOVE));
    }
  }

  @Test
  void dropsUnknownTypesAndEnumValuesWithoutDisconnecting() throws Exception {
    try (var older = new Host<>(0, Older.class);
        var newer = new Host<>(1, Newer.class)) {
      newer.sendMessage(0, new Newer.Revision());
      newer.sendMessage(0, new Newer.Revision());
      newer.sendMessage(0, new Newer.Poll(new long[0], 1, Newer.Kind.AMEND));
      newer.sendMessage(0, new Newer.Poll(new long[0], 2, Newer.Kind.MOVE));

      assertThat(older.takeMessage()).isEqualTo(new Older.Poll(2, Older.Kind.MOVE));
      assertThat(older.getCount("unknown.messages", "reason", "message_type")).isEqualTo(2);
      assertThat(older.getCount("unknown.messages", "reason", "enum_value")).isEqualTo(1);
      assertThat(older.getCount("opened.connections")).isEqualTo(1);
      assertThat(older.getCount("refused.connections")).isZero();
      assertThat(older.transport.findPeerVersion(1)).contains(PeerInfo.LOCAL.softwareVersion());
    }
  }

  @Test
  void exposesTheVersionOfAPeerWhileItIsConnected() throws Exception {
    try (var host = new Host<>(0, Older.class)) {
      try (Socket socket = network.connectSocket(1, 0)) {
        socket
            .getOutputStream()
            .write(ByteBufUtil.getBytes(new PeerInfo("7.1.0-rc1").writeHello(Unpooled.buffer())));
        TestNetwork.waitUntil(() -> host.transport.findPeerVersion(1).isPresent());
        assertThat(host.transport.findPeerVersion(1)).contains("7.1.0-rc1");
      }
      TestNetwork.waitUntil(() -> host.transport.findPeerVersion(1).isEmpty());
    }
  }
}
