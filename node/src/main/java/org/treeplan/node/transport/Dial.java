package org.treeplan.node.transport;

import io.netty.channel.Channel;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One attempt to connect to a peer. Used only on the event loop. */
@SuppressWarnings("FutureReturnValueIgnored") // Closing a channel cannot be retried.
final class Dial {
  enum Failure {
    /** No TCP connection was established. */
    UNREACHABLE,
    /** The connection closed before the HELLO exchange. */
    REJECTED
  }

  private final int peer;
  private final Consumer<Failure> onFailure;
  private @Nullable Channel channel;
  private boolean isCancelled;

  Dial(int peer, Consumer<Failure> onFailure) {
    this.peer = peer;
    this.onFailure = onFailure;
  }

  int getPeer() {
    return peer;
  }

  void setChannel(Channel channel) {
    this.channel = channel;
    if (isCancelled) {
      channel.close();
    }
  }

  /** Closes the channel without reporting a failure. */
  void cancel() {
    isCancelled = true;
    if (channel != null) {
      channel.close();
    }
  }

  void reportFailure(Failure failure) {
    if (!isCancelled) {
      onFailure.accept(failure);
    }
  }
}
