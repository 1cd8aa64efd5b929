package org.treeplan.testkit.simulation.command;

import java.lang.reflect.Array;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.message.Reply;
import org.treeplan.testkit.simulation.EventQueue;
import org.treeplan.testkit.simulation.Observer;
import org.treeplan.testkit.simulation.device.RecordField;

/** Prints one line per fault, log entry and message, except for heartbeats. */
record TracePrinter(EventQueue events) implements Observer {
  @Override
  public void onSend(int from, int to, Message message, byte[] bytes) {
    if (!(message instanceof Message.Heartbeat
        || message instanceof Message.Presence
        || message instanceof Message.RunList)) {
      printLine("send " + from + " -> " + to + " " + formatValue(message));
    }
  }

  @Override
  public void onCommit(Command command, Reply reply, byte[] entry) {
    printLine("commit " + formatValue(reply) + " " + formatValue(command));
  }

  @Override
  public void onFault(String description) {
    printLine("fault " + description);
  }

  /** Shows agent lists in full. Keys, ciphertexts and masked words appear only as their length. */
  private static String formatValue(Object value) {
    if (value instanceof int[] numbers) {
      return Arrays.toString(numbers);
    } else if (value.getClass().isArray()) {
      return "<" + Array.getLength(value) + ">";
    } else if (value instanceof Optional<?> optional) {
      return optional.map(TracePrinter::formatValue).orElse("none");
    } else if (value instanceof List<?> list) {
      return list.stream().map(TracePrinter::formatValue).toList().toString();
    } else if (value instanceof Record) {
      return value.getClass().getSimpleName()
          + Arrays.stream(value.getClass().getRecordComponents())
              .map(
                  field ->
                      field.getName() + "=" + formatValue(RecordField.readComponent(value, field)))
              .toList();
    }
    return value.toString();
  }

  private void printLine(String text) {
    System.out.printf(
        Locale.ROOT, "%.4f %.2000s%n", (double) events.getNanos() / EventQueue.SECOND, text);
  }
}
