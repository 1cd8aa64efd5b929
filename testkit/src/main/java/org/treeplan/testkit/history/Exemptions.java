package org.treeplan.testkit.history;

import java.util.Map;
import java.util.Set;
import java.util.function.ToIntBiFunction;

/**
 * The faults that suspend a guarantee, and that a history does not show.
 *
 * @param lateRunIds had no ledger quorum at their cutoff, so they may become final after it
 * @param absentCounts by run id and host name, how many agents had no connection or no plans
 * @param offlineAgentIds by run id, the agents that were offline during the whole run
 */
public record Exemptions(
    Set<String> lateRunIds,
    ToIntBiFunction<String, String> absentCounts,
    Map<String, Set<String>> offlineAgentIds) {
  public Exemptions(Set<String> lateRunIds, ToIntBiFunction<String, String> absentCounts) {
    this(lateRunIds, absentCounts, Map.of());
  }
}
