package org.treeplan.protocol.gateway;

import java.util.concurrent.Executor;
import org.treeplan.protocol.message.Message;

/** The input of a {@link GatewayNode}, which may run on another thread than its caller. */
public interface Gateway {
  /** Starts reporting to the replicas. Thread-safe. */
  void start();

  /** Handles a message from {@code peer}, which is a host or a replica. */
  void receive(int peer, Message message);

  /** Must be called when the last connection to {@code peer} has closed. */
  void onDisconnected(int peer);

  /** Returns a gateway that calls {@code target} on {@code executor}. */
  static Gateway createProxy(Gateway target, Executor executor) {
    return new Gateway() {
      @Override
      public void start() {
        target.start();
      }

      @Override
      public void receive(int peer, Message message) {
        executor.execute(() -> target.receive(peer, message));
      }

      @Override
      public void onDisconnected(int peer) {
        executor.execute(() -> target.onDisconnected(peer));
      }
    };
  }
}
