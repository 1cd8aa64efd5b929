package org.treeplan.migration.frozen.format7;

/**
 * A proven lower bound on the peak, from one poll.
 *
 * @param coveredAgentCount the agents that the bound lets choose any plan; all others are fixed
 * @param waitingCount the fixed agents that were connected, but did not follow their counted plans
 */
public record Certificate(long lowerBoundWatts, int coveredAgentCount, int waitingCount) {}
