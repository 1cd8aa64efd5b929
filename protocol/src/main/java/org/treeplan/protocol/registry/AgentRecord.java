package org.treeplan.protocol.registry;

/**
 * What the ledger knows of an agent. Every component is immutable for the life of the number.
 *
 * @param dailyWattHours scales the agent's standard profile
 * @param fallbackWatts the {@link FallbackCurve} that replaces that profile
 */
public record AgentRecord(
    int number, String id, int host, byte[] publicKey, long dailyWattHours, int[] fallbackWatts) {}
