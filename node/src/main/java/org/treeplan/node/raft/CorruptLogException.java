package org.treeplan.node.raft;

import java.io.IOException;

/** A log directory has lost data that was synced. */
final class CorruptLogException extends IOException {
  private static final long serialVersionUID = 1;

  CorruptLogException(String message) {
    super(message);
  }
}
