package org.treeplan.node.hostapi;

import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.treeplan.node.config.AgentConfig;
import org.treeplan.node.devices.DeviceLog;
import org.treeplan.node.devices.DeviceLog.Entry;
import org.treeplan.node.devices.TimeRange;

/**
 * Dates the log entries that were written before the ledger's time was known. For those of this
 * process, the monotonic clock tells when they really happened, also if the local clock has been
 * set since. Any other cannot be later than now. An agent's calls must hold its lock.
 */
final class UnconfirmedEvents {
  /** Covers the rounding of an event to a whole minute, and the delay of the ledger's messages. */
  private static final Duration MAX_CLOCK_ERROR = Duration.ofMinutes(2);

  /** Bounds the heap of a host that never connects. */
  private static final int MAX_ENTRY_COUNT = 512;

  private final Map<AgentConfig, NavigableMap<Long, Long>> nanoTimesByAgent =
      new ConcurrentHashMap<>();

  void addEntry(AgentConfig agent, Entry entry) {
    NavigableMap<Long, Long> nanoTimes =
        nanoTimesByAgent.computeIfAbsent(agent, unused -> new TreeMap<>());
    nanoTimes.put(entry.id(), System.nanoTime());
    if (nanoTimes.size() > MAX_ENTRY_COUNT) {
      nanoTimes.pollFirstEntry();
    }
  }

  /** {@code now} is the whole minute from which an entry would apply, by the ledger's time. */
  DeviceLog confirmTimes(AgentConfig agent, DeviceLog log, Instant now) {
    Map<Long, Long> nanoTimes = nanoTimesByAgent.getOrDefault(agent, new TreeMap<>());
    return log.mapEntries(
        entry -> {
          if (!entry.isTimeUnconfirmed()) {
            return entry;
          }
          Instant time = TimeRange.findEarlier(entry.time(), now);
          Long nanoTime = nanoTimes.get(entry.id());
          if (nanoTime != null) {
            Duration age = Duration.ofNanos(System.nanoTime() - nanoTime);
            Instant measured = now.minus(age.truncatedTo(ChronoUnit.MINUTES));
            boolean isWrong =
                Duration.between(entry.time(), measured).abs().compareTo(MAX_CLOCK_ERROR) > 0;
            time = isWrong ? measured : time;
          }
          return entry.withConfirmedTime(time);
        });
  }
}
