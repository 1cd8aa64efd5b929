package org.treeplan.migration.frozen.format7;

import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Selects the agents of a run that continues a result: at most one for each household. */
final class ContinuedRoster {
  private ContinuedRoster() {}

  static Roster create(RunRecord base, RunRequest request, Registry registry) {
    RosterIndex baseRoster = base.getSpec().createRosterIndex();
    BitSet numbers = new BitSet();
    for (int index = 0; index < baseRoster.getSize(); index++) {
      int number = baseRoster.getAgentNumber(index);
      // A total without a removed agent would reveal its plan or curve, or change frozen slots.
      numbers.set(
          number,
          !registry.isRemoved(number)
              || base.getTokens().isJoined(index)
              || hasFallback(registry.getAgent(number))
              || request.getFrozenSlotCount() > 0
              || shrinksZone(base, registry.getAgent(number), registry));
    }
    Set<String> countedIds =
        numbers.stream()
            .filter(registry::isRemoved)
            .mapToObj(number -> registry.getAgent(number).id())
            .collect(Collectors.toSet());
    List<AgentRecord> added =
        registry
            .createRoster()
            .streamAgents()
            .filter(number -> !numbers.get(number))
            .mapToObj(registry::getAgent)
            .filter(agent -> !countedIds.contains(agent.id()))
            .toList();
    boolean hidesFallbacks =
        base.getSpec().getGrid().getZoneCount() == 1
            && added.stream().filter(ContinuedRoster::hasFallback).count()
                >= request.tree().minMovers();
    added.stream()
        .filter(agent -> hidesFallbacks || !hasFallback(agent))
        .forEach(agent -> numbers.set(agent.number()));
    return registry.selectRoster(numbers::get);
  }

  /** A zone that falls below the minimum size would end the enforcement of its node's limits. */
  private static boolean shrinksZone(RunRecord base, AgentRecord removed, Registry registry) {
    return base.getSpec().getGrid().getZoneCount() > 1
        && registry.findAgent(removed.id()).filter(successor -> !hasFallback(successor)).isEmpty();
  }

  private static boolean hasFallback(AgentRecord agent) {
    return agent.fallbackWatts().length > 0;
  }
}
