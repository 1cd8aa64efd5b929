package org.treeplan.protocol.member;

/**
 * An offset that a member has sent, which a batch may have opened. It stays on the member's host.
 *
 * @param run the key of the run
 * @param agent the agent's number
 * @param energyHash {@link HorizonPlans#hashDefaultEnergy} of the new default plan
 * @param lookaheadHash {@link HorizonPlans#hashDefaultLookahead} of that plan
 * @param loadHash {@link HorizonPlans#hashDefaultLoad} of that plan
 */
public record SentOffset(long run, int agent, int energyHash, int lookaheadHash, int loadHash) {
  public SentOffset withRun(long otherRun) {
    return new SentOffset(otherRun, agent, energyHash, lookaheadHash, loadHash);
  }
}
