package org.treeplan.node.transport;

/** Per-peer fault injection, consulted before each write to a connection. */
@FunctionalInterface
public interface LinkFaults {
  /** The bytes are discarded, keepalives included, and the connection stays open. */
  long DROP = -1;

  LinkFaults NONE = peer -> 0;

  /** Returns 0 to write now, {@link #DROP}, or the duration to hold the bytes for. */
  long getDelayNanos(int peer);
}
