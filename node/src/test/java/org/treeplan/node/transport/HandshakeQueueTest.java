package org.treeplan.node.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.Channel;
import io.netty.channel.DefaultChannelId;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.util.concurrent.ImmediateEventExecutor;
import io.netty.util.concurrent.Promise;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class HandshakeQueueTest {
  private static final int MAX_HOST_COUNT = 3;

  private final Map<Channel, Promise<Boolean>> handshakes = new LinkedHashMap<>();
  private final HandshakeQueue queue =
      new HandshakeQueue(
          new TransportMetrics(),
          MAX_HOST_COUNT,
          channel ->
              handshakes.computeIfAbsent(
                  channel, unused -> ImmediateEventExecutor.INSTANCE.newPromise()));

  @Test
  void startsTheNewestWaitingHandshakeAndRefusesTheOldest() {
    List<Channel> running = addChannels(HandshakeQueue.MAX_HANDSHAKE_COUNT);
    List<Channel> waiting = addChannels(MAX_HOST_COUNT + 1);
    assertThat(waiting).map(Channel::isOpen).containsExactly(false, true, true, true);

    var unused = waiting.get(3).close();
    running.stream().limit(3).forEach(channel -> handshakes.get(channel).setSuccess(true));
    assertThat(handshakes.keySet().stream().skip(running.size()))
        .containsExactly(waiting.get(2), waiting.get(1));
  }

  @Test
  void startsNoHandshakeWhilePaused() {
    queue.setPaused(true);
    List<Channel> waiting = addChannels(MAX_HOST_COUNT);
    assertThat(handshakes).isEmpty();

    queue.setPaused(false);
    assertThat(handshakes).containsOnlyKeys(waiting);
  }

  private List<Channel> addChannels(int count) {
    List<Channel> channels =
        Stream.generate(HandshakeQueueTest::createChannel).limit(count).toList();
    channels.forEach(queue::addChannel);
    return channels;
  }

  private static Channel createChannel() {
    return new EmbeddedChannel(DefaultChannelId.newInstance()) {
      @Override
      protected SocketAddress remoteAddress0() {
        return new InetSocketAddress(InetAddress.getLoopbackAddress(), 1);
      }
    };
  }
}
