package org.treeplan.node.transport;

import java.util.function.Consumer;

/** One attempt to connect to a peer. Used only on the event loop. */
final class Dial {
  enum Failure {
    /** No TCP connection was established. */
    UNREACHABLE,
    /** The connection closed before the HELLO exchange. */
    REJECTED
  }

  private final int peer;
  private final Consumer<Failure> onFailure;
  private Runnable closer = () -> {};
  private boolean isCancelled;

  Dial(int peer, Consumer<Failure> onFailure) {
    this.peer = peer;
    this.onFailure = onFailure;
  }

  int getPeer() {
    return peer;
  }

  /** Sets how to close what this attempt has opened so far. */
  void setCloser(Runnable closer) {
    this.closer = closer;
    if (isCancelled) {
      closer.run();
    }
  }

  /** Closes the channel without reporting a failure. */
  void cancel() {
    isCancelled = true;
    closer.run();
  }

  void reportFailure(Failure failure) {
    if (!isCancelled) {
      onFailure.accept(failure);
    }
  }
}
