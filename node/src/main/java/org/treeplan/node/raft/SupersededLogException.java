package org.treeplan.node.raft;

import java.io.IOException;

/** The replica has archived a log that it was serving, and must start again with a new state. */
public final class SupersededLogException extends IOException {
  private static final long serialVersionUID = 1;

  SupersededLogException(String message) {
    super(message);
  }
}
