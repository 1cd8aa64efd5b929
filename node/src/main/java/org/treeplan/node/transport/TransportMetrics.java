package org.treeplan.node.transport;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import org.treeplan.protocol.schema.UnknownValueException;

/**
 * The transport's counters, which all its loops share. Byte counts include framing, and exclude TLS
 * overhead and messages to self.
 */
final class TransportMetrics {
  static final String PREFIX = "treeplan.transport.";

  final LongAdder sentBytes = new LongAdder();
  final LongAdder receivedBytes = new LongAdder();
  final LongAdder sentMessages = new LongAdder();
  final LongAdder receivedMessages = new LongAdder();
  final LongAdder droppedMessages = new LongAdder();
  final LongAdder openedConnections = new LongAdder();
  final LongAdder refusedConnections = new LongAdder();
  final LongAdder silentConnections = new LongAdder();
  final LongAdder readPauses = new LongAdder();
  final AtomicInteger connectedHosts = new AtomicInteger();
  volatile double congestionWindowSize;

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
    Gauge.builder(PREFIX + "congestion.window", this, metrics -> metrics.congestionWindowSize)
        .description(
            "The limit on polls and announcements in flight; 0 before the first measurement")
        .register(registry);
    Gauge.builder(PREFIX + "hosts", this, metrics -> metrics.connectedHosts.get())
        .description("Connected hosts")
        .register(registry);
    addCounter(registry, "sent.bytes", "Bytes sent, without TLS overhead", sentBytes);
    addCounter(registry, "received.bytes", "Bytes received, without TLS overhead", receivedBytes);
    addCounter(registry, "sent.messages", "Messages sent", sentMessages);
    addCounter(registry, "received.messages", "Messages received", receivedMessages);
    addCounter(
        registry, "dropped.messages", "Messages dropped instead of delivered", droppedMessages);
    addCounter(registry, "opened.connections", "Connections opened", openedConnections);
    addCounter(registry, "refused.connections", "Connections refused", refusedConnections);
    addCounter(
        registry,
        "silent.connections",
        "Connections closed after a read timeout",
        silentConnections);
    addCounter(registry, "read.pauses", "Reads paused by the rate limit", readPauses);
  }

  private static void addCounter(
      MeterRegistry registry, String name, String description, LongAdder counter) {
    FunctionCounter.builder(PREFIX + name, counter, LongAdder::doubleValue)
        .description(description)
        .register(registry);
  }
}
