package org.treeplan.protocol.attendance;

import java.util.BitSet;

/**
 * What an amendment of a result could count.
 *
 * @param agentCounts by zone, the agents with {@link Deviation#COUNTABLE} that can take part
 * @param changedZones those in which such an agent has revised or reconnected since the result
 * @param hasReturnedAgents whether an agent that the result could not reach has reconnected
 */
public record UpdateDemand(int[] agentCounts, BitSet changedZones, boolean hasReturnedAgents) {}
