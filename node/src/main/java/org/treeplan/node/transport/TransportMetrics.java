package org.treeplan.node.transport;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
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
          .description("Messages dropped because this version does not know their content")
          .tag("reason", reason.name().toLowerCase(Locale.ROOT))
          .register(registry);
    }
    Gauge.builder(PREFIX + "hosts", this, metrics -> metrics.connectedHosts)
        .description("Connected hosts")
        .register(registry);
    addCounter(
        registry, "sent.bytes", "Bytes sent, without TLS overhead", metrics -> metrics.sentBytes);
    addCounter(
        registry,
        "received.bytes",
        "Bytes received, without TLS overhead",
        metrics -> metrics.receivedBytes);
    addCounter(registry, "sent.messages", "Messages sent", metrics -> metrics.sentMessages);
    addCounter(
        registry, "received.messages", "Messages received", metrics -> metrics.receivedMessages);
    addCounter(
        registry,
        "dropped.messages",
        "Messages dropped instead of delivered",
        metrics -> metrics.droppedMessages);
    addCounter(
        registry, "opened.connections", "Connections opened", metrics -> metrics.openedConnections);
    addCounter(
        registry,
        "refused.connections",
        "Connections refused",
        metrics -> metrics.refusedConnections);
    addCounter(
        registry,
        "silent.connections",
        "Connections closed after a read timeout",
        metrics -> metrics.silentConnections);
    addCounter(
        registry, "read.pauses", "Reads paused by the rate limit", metrics -> metrics.readPauses);
  }

  private void addCounter(
      MeterRegistry registry,
      String name,
      String description,
      ToDoubleFunction<TransportMetrics> getValue) {
    FunctionCounter.builder(PREFIX + name, this, getValue)
        .description(description)
        .register(registry);
  }
}
