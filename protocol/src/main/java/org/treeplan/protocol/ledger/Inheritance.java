package org.treeplan.protocol.ledger;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.treeplan.core.grid.Grid;
import org.treeplan.core.optimize.SearchSettings;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.protocol.run.Amendment;
import org.treeplan.protocol.run.RunGrid;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.token.TokenTable;
import org.treeplan.protocol.topology.Roster;
import org.treeplan.protocol.topology.RosterIndex;

/** Maps the result of the final run {@code base} to the roster and the zones of its amendment. */
record Inheritance(RunRecord base, Roster roster, RunGrid grid, int[] baseIndexes) {
  static Inheritance create(RunRecord base, Roster roster, RunGrid grid) {
    return new Inheritance(base, roster, grid, findBaseIndexes(base, roster));
  }

  /** Returns, for each agent of {@code roster}, its roster index in {@code base} or -1. */
  private static int[] findBaseIndexes(RunRecord base, Roster roster) {
    return roster.streamAgents().map(base.getSpec().createRosterIndex()::findIndex).toArray();
  }

  /** Returns {@code request} with the horizon and the standard profiles of {@code base}. */
  static RunRequest createRequest(RunRecord base, RunRequest request) {
    RunRequest baseRequest = base.getRequest();
    long baseKey = base.getSpec().key();
    SearchSettings search = request.search();
    // The comfort phase would move homes that the amendment does not need.
    return request
        .withSearch(
            new SearchSettings(
                search.objective(),
                search.maxIterations(),
                false,
                search.method(),
                search.burdenWeight()),
            request.startAtMillis())
        .withAmendment(new Amendment(baseKey, baseRequest.getFirstRun(baseKey)))
        .withLookaheadIncluded(baseRequest.includesLookahead())
        .withProfileShape(baseRequest.profileShape());
  }

  /** Returns the base's own table if the roster is unchanged. */
  TokenTable mapTokens() {
    TokenTable baseTokens = base.getTokens();
    if (baseIndexes.length == baseTokens.getSize()
        && Arrays.stream(baseIndexes).allMatch(index -> index >= 0)) {
      return baseTokens;
    }
    TokenTable tokens = TokenTable.create(baseIndexes.length);
    streamKeptIndexes().forEach(index -> tokens.set(index, baseTokens.get(baseIndexes[index])));
    return tokens.withoutTags();
  }

  /** A zone counts the lookahead if any zone that it merges did. */
  BitSet mapLookaheadZones() {
    BitSet zones = new BitSet();
    mapZones()
        .forEach(
            (baseZone, zone) ->
                zones.set(zone, zones.get(zone) || base.getSpec().lookaheadZones().get(baseZone)));
    return zones;
  }

  List<StandardProfiles.AddedAgents> listAddedAgents(int frozenSlotCount) {
    RosterIndex index = new RosterIndex(roster, Integer.MAX_VALUE);
    BitSet numbers =
        IntStream.range(0, baseIndexes.length)
            .filter(agent -> baseIndexes[agent] < 0)
            .map(index::getAgentNumber)
            .collect(BitSet::new, BitSet::set, BitSet::or);
    List<StandardProfiles.AddedAgents> added = new ArrayList<>(base.getProfiles().getAddedAgents());
    if (frozenSlotCount > 0 && !numbers.isEmpty()) {
      added.add(new StandardProfiles.AddedAgents(frozenSlotCount, numbers));
    }
    return List.copyOf(added);
  }

  /** Adds the base's sums of plans to {@code profileTotals}, which has one total per zone. */
  List<long[]> addPlanTotals(List<long[]> profileTotals) {
    List<long[]> plans =
        base.getProfiles()
            .subtractProfiles(base.getSpec(), base.getTokens(), base.getLatestTotals());
    mapZones()
        .forEach((baseZone, zone) -> Aggregate.add(profileTotals.get(zone), plans.get(baseZone)));
    return profileTotals;
  }

  /** Returns the base's totals by the zones of the amendment, without the agents that it adds. */
  List<long[]> mapTotals() {
    List<long[]> baseTotals = base.getLatestTotals();
    List<long[]> totals =
        Stream.generate(() -> new long[baseTotals.get(0).length])
            .limit(grid.grid().getZoneCount())
            .toList();
    mapZones()
        .forEach((baseZone, zone) -> Aggregate.add(totals.get(zone), baseTotals.get(baseZone)));
    return totals;
  }

  /** Returns the ids of the base's enforced nodes that some of its zones have left or joined. */
  Set<String> findRegroupedNodeIds() {
    Grid baseGrid = base.getSpec().getGrid();
    Set<String> ids = new HashSet<>();
    mapZones()
        .forEach(
            (baseZone, zone) -> {
              List<String> before = listPathIds(baseGrid, baseZone);
              List<String> after = listPathIds(grid.grid(), zone);
              Stream.concat(before.stream(), after.stream())
                  .filter(id -> before.contains(id) != after.contains(id))
                  .forEach(ids::add);
            });
    ids.retainAll(baseGrid.nodes().stream().map(Grid.Node::id).collect(Collectors.toSet()));
    return ids;
  }

  private static List<String> listPathIds(Grid tree, int zone) {
    return Arrays.stream(tree.findPath(zone))
        .mapToObj(node -> tree.nodes().get(node).id())
        .toList();
  }

  /** Returns the zone of each zone of the base that has agents in the roster. */
  private Map<Integer, Integer> mapZones() {
    int[] zones = new int[base.getSpec().getGrid().getZoneCount()];
    Arrays.fill(zones, -1);
    streamKeptIndexes()
        .forEach(index -> zones[base.getSpec().getZone(baseIndexes[index])] = grid.getZone(index));
    return IntStream.range(0, zones.length)
        .filter(baseZone -> zones[baseZone] >= 0)
        .boxed()
        .collect(Collectors.toMap(baseZone -> baseZone, baseZone -> zones[baseZone]));
  }

  private IntStream streamKeptIndexes() {
    return IntStream.range(0, baseIndexes.length).filter(index -> baseIndexes[index] >= 0);
  }
}
