package org.treeplan.node.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.Channel;
import io.netty.channel.DefaultChannelId;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.util.concurrent.ImmediateEventExecutor;
import io.netty.util.concurrent.Promise;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.ArrayList;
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
          /* threadCount= */ 1,
          channel ->
              handshakes.computeIfAbsent(
                  channel, unused -> ImmediateEventExecutor.INSTANCE.newPromise()));

  @Test
  void startsTheNewestWaitingHandshakeAndRefusesTheOldest() {
    List<Channel> running = addChannels(HandshakeQueue.MAX_HANDSHAKES_PER_THREAD);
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

  @Test
  void evictsARunningHandshakeOnlyFromAnAddressWithFarMore() {
    List<Channel> running = new ArrayList<>(addChannels(150, "10.0.0.1"));
    running.addAll(addChannels(HandshakeQueue.MAX_HANDSHAKES_PER_THREAD - 150, "10.0.0.2"));
    addChannels(1, "10.0.0.2");
    assertThat(running).allMatch(Channel::isOpen);

    assertThat(handshakes).containsKey(addChannels(1, "10.0.0.3").get(0));
    assertThat(running).filteredOn(channel -> !channel.isOpen()).containsExactly(running.get(0));
  }

  private List<Channel> addChannels(int count) {
    return addChannels(count, "127.0.0.1");
  }

  private List<Channel> addChannels(int count, String address) {
    List<Channel> channels = Stream.generate(() -> createChannel(address)).limit(count).toList();
    channels.forEach(queue::addChannel);
    return channels;
  }

  private static Channel createChannel(String address) {
    return new EmbeddedChannel(DefaultChannelId.newInstance()) {
      @Override
      protected SocketAddress remoteAddress0() {
        return new InetSocketAddress(address, 1);
      }
    };
  }
}
