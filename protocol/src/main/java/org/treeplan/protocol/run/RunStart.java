package org.treeplan.protocol.run;

import java.util.List;

/**
 * What a baseline needs of a run, besides its rounds.
 *
 * @param zoneTotals those from which its moves began. Round 0 of an amendment has moves if its
 *     update has raised the cost
 * @param revisedNightCount the agents that had revised the previous date's night by round 0
 * @param limitWatts the sum of the joined agents' power limits
 */
public record RunStart(List<long[]> zoneTotals, int revisedNightCount, long limitWatts) {}
