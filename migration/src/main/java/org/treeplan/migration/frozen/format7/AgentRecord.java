package org.treeplan.migration.frozen.format7;

/**
 * What the ledger knows of an agent. No component changes until the agent is removed and erased.
 *
 * @param dailyWattHours scales the agent's standard profile
 * @param fallbackWatts the {@link FallbackCurve} that replaces that profile
 */
public record AgentRecord(
    int number, String id, int host, byte[] publicKey, long dailyWattHours, int[] fallbackWatts) {
  /** Replaces an erased id. It is not a valid id, because of its slash. */
  public static final String ERASED_ID = "n/a";
}
