package org.treeplan.node.transport;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.Map;
import java.util.function.ToDoubleFunction;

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

  void registerCounters(MeterRegistry registry) {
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
