package org.treeplan.testkit.simulation.scenario;

import java.util.function.Consumer;
import java.util.function.Predicate;
import org.treeplan.protocol.message.Message;
import org.treeplan.testkit.simulation.Observer;

/** Runs an action once, in the middle of the task that sends a chosen message between agents. */
final class MessageTrigger implements Observer {
  private final Predicate<Message.Envelope> filter;
  private final Consumer<Message.Envelope> action;
  private long remainingCount;

  /** Creates a trigger for match number {@code ordinal} of {@code filter}, counted from 1. */
  MessageTrigger(
      long ordinal, Predicate<Message.Envelope> filter, Consumer<Message.Envelope> action) {
    this.remainingCount = ordinal;
    this.filter = filter;
    this.action = action;
  }

  @Override
  public void onSend(int from, int to, Message message, byte[] bytes) {
    if (remainingCount > 0
        && message instanceof Message.Envelope envelope
        && filter.test(envelope)
        && --remainingCount == 0) {
      action.accept(envelope);
    }
  }
}
