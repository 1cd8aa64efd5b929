package org.treeplan.node.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import org.junit.jupiter.api.Test;

class AcceptLimiterTest {
  @Test
  void acceptsAgainOnceAConnectionHasClosed() {
    var server = new EmbeddedChannel(new AcceptLimiter(2));
    var first = new EmbeddedChannel();
    server.writeInbound(first);
    assertThat(server.config().isAutoRead()).isTrue();

    server.writeInbound(new EmbeddedChannel());
    assertThat(server.config().isAutoRead()).isFalse();

    var unused = first.close();
    assertThat(server.config().isAutoRead()).isTrue();
  }
}
