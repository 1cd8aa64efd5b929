package org.treeplan.testkit.simulation;

import org.treeplan.protocol.runtime.AgentFaults;

/** The current faults of single agents, whose hosts keep running. */
public final class AgentFaultTable implements AgentFaults {
  /** A duration that outlasts every simulation. */
  public static final long PERMANENT_NANOS = Long.MAX_VALUE / 2;

  private final EventQueue events;
  private final long[] offlineUntilNanos;
  private final long[] pausedUntilNanos;
  private final long[] slowUntilNanos;
  private final long[] slowDelayNanos;
  private final long[] permanentDelayNanos;

  AgentFaultTable(EventQueue events, int agentCount) {
    this.events = events;
    offlineUntilNanos = new long[agentCount];
    pausedUntilNanos = new long[agentCount];
    slowUntilNanos = new long[agentCount];
    slowDelayNanos = new long[agentCount];
    permanentDelayNanos = new long[agentCount];
  }

  public void crashAgent(int agent, long durationNanos) {
    extendFault(offlineUntilNanos, agent, durationNanos);
  }

  public void pauseAgent(int agent, long durationNanos) {
    extendFault(pausedUntilNanos, agent, durationNanos);
  }

  /**
   * Delays each event of {@code agent} by {@code delayNanos}, for the next {@code durationNanos}.
   */
  public void delayAgent(int agent, long delayNanos, long durationNanos) {
    slowDelayNanos[agent] = delayNanos;
    extendFault(slowUntilNanos, agent, durationNanos);
  }

  /** Adds {@code delayNanos} to each event of {@code agent}, on top of any temporary fault. */
  public void setPermanentDelay(int agent, long delayNanos) {
    permanentDelayNanos[agent] = delayNanos;
  }

  @Override
  public long getDelayNanos(int agent) {
    long nowNanos = events.getNanos();
    if (nowNanos < offlineUntilNanos[agent]) {
      return OFFLINE;
    }
    return permanentDelayNanos[agent]
        + Math.max(
            pausedUntilNanos[agent] - nowNanos,
            nowNanos < slowUntilNanos[agent] ? slowDelayNanos[agent] : 0);
  }

  private void extendFault(long[] untilNanos, int agent, long durationNanos) {
    untilNanos[agent] = Math.max(untilNanos[agent], events.getNanos() + durationNanos);
  }
}
