package org.treeplan.node.fault;

import io.netty.util.collection.IntObjectHashMap;
import io.netty.util.collection.IntObjectMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.treeplan.protocol.runtime.AgentFaults;
import org.treeplan.protocol.runtime.RefusedException;

/** Agent faults that any thread can replace. */
public final class AgentFaultInjector implements AgentFaults {
  /**
   * The faults of this host's agents, by agent id.
   *
   * @param pausedMs events are held until this long after the request
   * @param delayedMs each event is held for this long
   * @param randomDelay applies to the agents that the other fields do not name
   */
  public record Request(
      @Nullable List<String> offline,
      @Nullable Map<String, Integer> pausedMs,
      @Nullable Map<String, Integer> delayedMs,
      @Nullable RandomDelay randomDelay) {}

  private final Map<String, Integer> agentNumbers;
  private final LongSupplier nanoClock;
  private final long originNanos;
  private volatile AgentFaults current = NONE;

  public AgentFaultInjector(Map<String, Integer> agentNumbers, LongSupplier nanoClock) {
    this.agentNumbers = agentNumbers;
    this.nanoClock = nanoClock;
    originNanos = nanoClock.getAsLong();
  }

  public void replaceFaults(Request request) {
    IntObjectMap<LongSupplier> delays = new IntObjectHashMap<>();
    if (request.delayedMs() != null) {
      request
          .delayedMs()
          .forEach(
              (id, millis) -> {
                long delayNanos = FaultDurations.convertToNanos("delayed_ms", millis);
                delays.put(getAgentNumber(id), () -> delayNanos);
              });
    }
    if (request.pausedMs() != null) {
      request
          .pausedMs()
          .forEach(
              (id, millis) -> {
                long endNanos =
                    nanoClock.getAsLong() + FaultDurations.convertToNanos("paused_ms", millis);
                delays.put(getAgentNumber(id), () -> Math.max(0, endNanos - nanoClock.getAsLong()));
              });
    }
    if (request.offline() != null) {
      request.offline().forEach(id -> delays.put(getAgentNumber(id), () -> OFFLINE));
    }
    RandomDelay randomDelay = request.randomDelay();
    AgentFaults background =
        randomDelay == null
            ? NONE
            : agent -> randomDelay.getDelayNanos(agent, nanoClock.getAsLong() - originNanos);
    current =
        agent -> {
          LongSupplier delay = delays.get(agent);
          return delay == null ? background.getDelayNanos(agent) : delay.getAsLong();
        };
  }

  @Override
  public long getDelayNanos(int agent) {
    return current.getDelayNanos(agent);
  }

  private int getAgentNumber(String id) {
    Integer number = agentNumbers.get(id);
    if (number == null) {
      throw new RefusedException(
          RefusedException.Reason.INVALID, "agent '" + id + "' is not on this host");
    }
    return number;
  }
}
