package org.treeplan.node.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;

/**
 * Stops a server channel from accepting while too many of its connections are open, in any state.
 * Further ones stay in the kernel's backlog, so they cannot use up the file descriptors.
 */
final class AcceptLimiter extends ChannelInboundHandlerAdapter {
  private final long maxOpenCount;
  private long openCount;

  AcceptLimiter(long maxOpenCount) {
    this.maxOpenCount = maxOpenCount;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object accepted) {
    Channel server = context.channel();
    changeOpenCount(server, 1);
    ((Channel) accepted).closeFuture().addListener(closed -> changeOpenCount(server, -1));
    context.fireChannelRead(accepted);
  }

  private synchronized void changeOpenCount(Channel server, int change) {
    openCount += change;
    if (server.isOpen()) {
      server.config().setAutoRead(openCount < maxOpenCount);
    }
  }
}
