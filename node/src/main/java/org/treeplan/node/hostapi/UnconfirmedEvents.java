package org.treeplan.node.hostapi;

import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import org.treeplan.node.config.AgentConfig;
import org.treeplan.node.devices.Device;

/**
 * The events that this process has applied before it knew the ledger's time. The monotonic clock
 * tells when they really happened, also if the local clock has been set since. An agent's calls
 * must hold its lock.
 */
final class UnconfirmedEvents {
  /** Covers the rounding of an event to a whole minute, and the delay of the ledger's messages. */
  private static final Duration MAX_CLOCK_ERROR = Duration.ofMinutes(2);

  /** Bounds the heap of a host that never connects. The oldest events then keep their times. */
  private static final int MAX_EVENT_COUNT = 256;

  /**
   * One event.
   *
   * @param before its device before it
   * @param appliedAt the whole minute from which it has applied, by the local clock
   * @param applyAt returns a device after the event at another minute
   */
  record Event(
      Device before,
      Instant appliedAt,
      long nanoTime,
      BiFunction<Device, Instant, Device> applyAt) {
    /** {@code now} is the whole minute from which an event would apply now. */
    Instant computeTrueTime(Instant now) {
      return now.minus(
          Duration.ofNanos(System.nanoTime() - nanoTime).truncatedTo(ChronoUnit.MINUTES));
    }
  }

  private final Map<AgentConfig, List<Event>> eventsByAgent = new ConcurrentHashMap<>();

  void addEvent(AgentConfig agent, Event event) {
    List<Event> events = eventsByAgent.computeIfAbsent(agent, unused -> new ArrayList<>());
    events.add(event);
    events.subList(0, Math.max(0, events.size() - MAX_EVENT_COUNT)).clear();
  }

  /** Needs no lock. */
  Set<AgentConfig> listAgents() {
    return Set.copyOf(eventsByAgent.keySet());
  }

  /** Returns all of the agent's events in their order, or none if the local clock was right. */
  List<Event> listMistimedEvents(AgentConfig agent, Instant now) {
    List<Event> events = eventsByAgent.getOrDefault(agent, List.of());
    boolean hasWrongTime =
        events.stream()
            .map(event -> Duration.between(event.appliedAt(), event.computeTrueTime(now)).abs())
            .anyMatch(error -> error.compareTo(MAX_CLOCK_ERROR) > 0);
    return hasWrongTime ? List.copyOf(events) : List.of();
  }

  void removeEvents(AgentConfig agent) {
    eventsByAgent.remove(agent);
  }
}
