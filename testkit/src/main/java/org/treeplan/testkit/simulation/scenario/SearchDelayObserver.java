package org.treeplan.testkit.simulation.scenario;

import org.treeplan.protocol.message.IterationKind;
import org.treeplan.protocol.message.Message;
import org.treeplan.testkit.simulation.EventQueue;
import org.treeplan.testkit.simulation.Observer;

/** Measures how long the first search waits between round 0 and its first move. */
final class SearchDelayObserver implements Observer {
  private final EventQueue events;
  private long firstRoundNanos = Long.MAX_VALUE;
  private long firstMoveNanos = Long.MAX_VALUE;

  SearchDelayObserver(EventQueue events) {
    this.events = events;
  }

  @Override
  public void onSend(int from, int to, Message message, byte[] bytes) {
    if (message instanceof Message.RelayPoll relay && relay.poll().hasRounds()) {
      firstRoundNanos = Math.min(firstRoundNanos, events.getNanos());
      if (relay.poll().kind() == IterationKind.MOVE) {
        firstMoveNanos = Math.min(firstMoveNanos, events.getNanos());
      }
    }
  }

  boolean isWaiting() {
    return firstRoundNanos < Long.MAX_VALUE && firstMoveNanos == Long.MAX_VALUE;
  }

  /** Returns the delay so far, which is 0 before round 0. */
  long getDelayNanos() {
    return Math.max(0, Math.min(firstMoveNanos, events.getNanos()) - firstRoundNanos);
  }
}
