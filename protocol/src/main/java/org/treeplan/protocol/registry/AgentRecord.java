package org.treeplan.protocol.registry;

/**
 * What the ledger knows of an agent. No component changes while the agent is enrolled.
 *
 * @param dailyWattHours scales the agent's standard profile; see {@link Reenrollments}
 * @param fallbackWatts the {@link FallbackCurve} that replaces that profile
 */
public record AgentRecord(
    int number, String id, int host, byte[] publicKey, long dailyWattHours, int[] fallbackWatts) {
  /** Replaces an erased id. It is not a valid id, because of its slash. */
  public static final String ERASED_ID = "n/a";
}
