package org.treeplan.testkit.simulation.command;

import java.util.Locale;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.message.Reply;
import org.treeplan.testkit.simulation.EventQueue;
import org.treeplan.testkit.simulation.Observer;

/** Prints one line per fault, log entry and message, except for heartbeats. */
record TracePrinter(EventQueue events) implements Observer {
  @Override
  public void onSend(int from, int to, Message message, byte[] bytes) {
    if (!(message instanceof Message.Heartbeat
        || message instanceof Message.Presence
        || message instanceof Message.RunList)) {
      printLine("send " + from + " -> " + to + " " + message);
    }
  }

  @Override
  public void onCommit(Command command, Reply reply, byte[] entry) {
    printLine("commit " + reply + " " + command);
  }

  @Override
  public void onFault(String description) {
    printLine("fault " + description);
  }

  private void printLine(String text) {
    System.out.printf(
        Locale.ROOT, "%.4f %.600s%n", (double) events.getNanos() / EventQueue.SECOND, text);
  }
}
