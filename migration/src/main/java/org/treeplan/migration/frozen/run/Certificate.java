package org.treeplan.migration.frozen.run;

/**
 * A proven lower bound on the peak.
 *
 * @param coveredAgentCount the agents that the bound lets choose any plan; all others are fixed
 */
public record Certificate(long lowerBoundWatts, int coveredAgentCount) {}
