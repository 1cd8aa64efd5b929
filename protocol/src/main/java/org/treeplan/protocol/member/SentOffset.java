package org.treeplan.protocol.member;

/**
 * An offset that a member has sent, which a batch may have opened. It stays on the member's host.
 *
 * @param run the key of the run
 * @param agent the agent's number
 * @param anchorDigest of the token to which the offset applied
 * @param energyHash {@link HorizonPlans#hashDefaultEnergy} of the new plans
 */
public record SentOffset(long run, int agent, long anchorDigest, int energyHash) {
  public SentOffset withRun(long otherRun) {
    return new SentOffset(otherRun, agent, anchorDigest, energyHash);
  }
}
