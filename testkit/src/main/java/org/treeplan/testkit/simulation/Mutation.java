package org.treeplan.testkit.simulation;

import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.runtime.ReplicatedLog;

/** A defect that a test injects around the product's code, to show that a check detects it. */
public interface Mutation {
  default Message rewriteMessage(Message message) {
    return message;
  }

  default ReplicatedLog wrapLog(ReplicatedLog log) {
    return log;
  }
}
