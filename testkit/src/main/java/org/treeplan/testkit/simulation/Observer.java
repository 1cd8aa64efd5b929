package org.treeplan.testkit.simulation;

import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.message.Reply;

/**
 * Sees all that leaves a process. It must not modify its arguments; an exception fails the
 * simulation.
 */
public interface Observer {
  /**
   * A peer sends {@code message} in the encoding {@code bytes}, possibly to itself. It may never
   * arrive.
   */
  default void onSend(int from, int to, Message message, byte[] bytes) {}

  /** A peer is about to handle {@code message}. */
  default void onDeliver(int from, int to, Message message) {}

  /**
   * The log commits {@code command} in the encoding {@code entry}, possibly not for the first time.
   */
  default void onCommit(Command command, Reply reply, byte[] entry) {}

  /** The log tells a replica that {@code command} is committed. */
  default void onAcknowledge(Command command, Reply reply) {}

  /** A replica writes {@code snapshot} to its disk. */
  default void onSnapshot(byte[] snapshot) {}

  /** The ledger has returned to a backup, and its next entry abandons the active runs. */
  default void onRestore() {}

  /** A scenario injects a fault. */
  default void onFault(String description) {}
}
