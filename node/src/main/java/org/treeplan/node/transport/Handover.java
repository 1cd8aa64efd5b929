package org.treeplan.node.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.DefaultChannelPromise;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.io.IOException;
import java.security.cert.CertificateException;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.IntFunction;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.treeplan.node.runtime.FatalErrors;

/**
 * Moves an inbound channel to the loop that serves its peer, once the handshake has named that
 * peer. It holds the input that arrives until then.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Every failure closes the channel.
final class Handover extends ChannelInboundHandlerAdapter {
  private final TransportContext context;
  private final IntFunction<Connector> connectorsByPeer;
  private final Queue<ByteBuf> heldInput = new ArrayDeque<>(2);

  Handover(TransportContext context, IntFunction<Connector> connectorsByPeer) {
    this.context = context;
    this.connectorsByPeer = connectorsByPeer;
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext handlerContext, Object event)
      throws SSLPeerUnverifiedException, CertificateException {
    if (event instanceof SslHandshakeCompletionEvent handshake && handshake.isSuccess()) {
      Channel channel = handlerContext.channel();
      PeerIdentity identity = PeerIdentity.read(channel.pipeline().get(SslHandler.class));
      channel.config().setAutoRead(false);
      channel.deregister().addListener(done -> registerChannel(channel, identity));
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext handlerContext, Object input) {
    heldInput.add((ByteBuf) input);
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext handlerContext) {
    while (!heldInput.isEmpty()) {
      if (handlerContext.channel().isOpen()) {
        handlerContext.fireChannelRead(heldInput.remove());
      } else {
        heldInput.remove().release();
      }
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext handlerContext, Throwable cause) {
    FatalErrors.haltIfFatal(cause);
    if (!(cause instanceof IOException)) {
      context.recordRefusal(handlerContext.channel(), cause.toString());
    }
    handlerContext.close();
  }

  private void registerChannel(Channel channel, PeerIdentity identity) {
    if (!channel.isOpen()) {
      return;
    }
    Connector connector = connectorsByPeer.apply(identity.peer());
    // A listener that is added after the registration could run after the channel has closed.
    ChannelPromise registration = new DefaultChannelPromise(channel, connector.getEventLoop());
    registration.addListener(
        result -> {
          if (result.isSuccess()) {
            connector.adoptChannel(channel, identity);
            channel.pipeline().remove(this);
            channel.config().setAutoRead(true);
          } else {
            channel.unsafe().closeForcibly();
          }
        });
    connector.getEventLoop().register(registration);
  }
}
