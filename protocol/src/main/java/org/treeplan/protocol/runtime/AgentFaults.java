package org.treeplan.protocol.runtime;

/** Per-agent fault injection, consulted before each message or timer of an agent. */
@FunctionalInterface
public interface AgentFaults {
  /** The agent is down: the event is dropped and the state of its tree roles is discarded. */
  long OFFLINE = -1;

  AgentFaults NONE = agent -> 0;

  /** Returns 0 to handle the event now, {@link #OFFLINE}, or the duration to hold the event for. */
  long getDelayNanos(int agent);
}
