package org.treeplan.protocol.attendance;

import java.util.BitSet;

/**
 * What an amendment of a result could count.
 *
 * @param agentCounts by zone, the agents with {@link Deviation#COUNTABLE} that can take part
 * @param changedZones those in which such an agent has revised or reconnected since the result
 * @param hasChangedAgents whether any agent has revised or reconnected since the result, even if it
 *     still follows its counted plan
 */
public record UpdateDemand(int[] agentCounts, BitSet changedZones, boolean hasChangedAgents) {}
