package org.treeplan.node.transport;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.ToDoubleFunction;
import org.treeplan.protocol.schema.UnknownValueException;

/**
 * The transport's counters, written only by the event loop. Byte counts include framing, and
 * exclude TLS overhead and messages to self.
 */
final class TransportMetrics {
  static final String PREFIX = "treeplan.transport.";

  long sentBytes;
  long receivedBytes;
  long sentMessages;
  long receivedMessages;
  long droppedMessages;
  long openedConnections;
  long refusedConnections;
  long silentConnections;
  long readPauses;
  int connectedHosts;

  private final Map<UnknownValueException.Kind, Long> unknownMessages = new ConcurrentHashMap<>();

  void countUnknownMessage(UnknownValueException.Kind reason) {
    unknownMessages.merge(reason, 1L, Long::sum);
  }

  void registerCounters(MeterRegistry registry) {
    for (UnknownValueException.Kind reason : UnknownValueException.Kind.values()) {
      FunctionCounter.builder(
              PREFIX + "unknown.messages",
              unknownMessages,
              counts -> counts.getOrDefault(reason, 0L).doubleValue())
          .tag("reason", reason.name().toLowerCase(Locale.ROOT))
          .register(registry);
    }
    Map<String, ToDoubleFunction<TransportMetrics>> counters =
        Map.of(
            "sent.bytes", metrics -> metrics.sentBytes,
            "received.bytes", metrics -> metrics.receivedBytes,
            "sent.messages", metrics -> metrics.sentMessages,
            "received.messages", metrics -> metrics.receivedMessages,
            "dropped.messages", metrics -> metrics.droppedMessages,
            "opened.connections", metrics -> metrics.openedConnections,
            "refused.connections", metrics -> metrics.refusedConnections,
            "silent.connections", metrics -> metrics.silentConnections,
            "read.pauses", metrics -> metrics.readPauses);
    registry.gauge(PREFIX + "hosts", this, metrics -> metrics.connectedHosts);
    counters.forEach(
        (name, value) -> FunctionCounter.builder(PREFIX + name, this, value).register(registry));
  }
}
