package org.treeplan.protocol.grid;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.core.grid.Grid.NO_NODE;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.treeplan.core.grid.Grid;
import org.treeplan.protocol.privacy.RosterPolicy;
import org.treeplan.protocol.run.RunGrid;
import org.treeplan.protocol.run.TreeSettings;
import org.treeplan.protocol.schema.Codec;
import org.treeplan.protocol.topology.Roster;
import org.treeplan.protocol.topology.RosterIndex;

class GridPlannerTest {
  private static final long PROFILE_WATTS = 400;

  private final List<GridDefinition.Entry> entries = new ArrayList<>();
  private final BitSet strictAgents = new BitSet();
  private final BitSet fallbackAgents = new BitSet();
  private int agentCount;

  @Test
  void enforcesNodesFromOneThousandHomes() {
    int substation = addNode("substation", NO_NODE, 0, 0);
    int feeder = addNode("feeder", substation, 0, 0);
    addNode("transformer_a", feeder, 600, 0);
    addNode("transformer_b", feeder, 400, 0);
    addNode("small_a", substation, 999, 0);
    addNode("small_b", substation, 1, 0);

    RunGrid grid = planRun(0);

    assertThat(grid.grid().nodes())
        .extracting(Grid.Node::id)
        .containsExactly("substation", "feeder");
    assertThat(grid.countNodeAgents()).containsExactly(2000, 1000);
    assertThat(grid.omittedNodeIds()).isEmpty();
    assertThat(grid.smallNodeIds())
        .containsExactly("transformer_a", "transformer_b", "small_a", "small_b");
  }

  @Test
  void enforcesASmallNodeThatHoldsEveryHome() {
    int feeder = addNode("feeder", NO_NODE, 0, 0);
    int transformer = addNode("transformer", feeder, 60, 0);
    addNode("street", transformer, 60, 0);
    addNode("empty", feeder, 0, 0);

    RunGrid grid = planRun(0);

    assertThat(grid.grid().nodes())
        .extracting(Grid.Node::id)
        .containsExactly("feeder", "transformer");
    assertThat(grid.zoneSizes()).containsExactly(120);
    assertThat(grid.listUncheckedNodeIds()).containsExactly("street", "empty");
  }

  @Test
  void omitsTheLeastCongestedSiblingOfASmallNode() {
    int substation = addNode("substation", NO_NODE, 0, 0);
    addNode("congested", substation, 1000, 1_000_000);
    addNode("uncongested", substation, 1000, 3_000_000);
    addNode("small", substation, 5, 0);

    RunGrid grid = planRun(0);

    assertThat(grid.omittedNodeIds()).containsExactly("uncongested");
    assertThat(grid.zoneSizes()).containsExactly(1005, 1000);
  }

  @Test
  void doesNotCountStandInsBesideEnrolledHomes() {
    addNode("mixed", NO_NODE, 1500, 0);
    addNode("enrolled_a", NO_NODE, 1000, 1);
    addNode("enrolled_b", NO_NODE, 1000, 2);

    assertThat(planRun(1490).grid().nodes())
        .extracting(Grid.Node::id)
        .containsExactly("enrolled_a");
  }

  @Test
  void encodesTwentyZonesInFiveBitsPerAgent() {
    IntStream.range(0, 20).forEach(feeder -> addNode("feeder_" + feeder, NO_NODE, 2000, 0));

    assertThat(Codec.of(RunGrid.class).encode(planRun(0)).length).isBetween(25_000, 26_000);
  }

  @Test
  void keepsZonesLargeAndMembershipExactInRandomGrids() {
    Random random = new Random(1);
    int enforcedCount = 0;
    for (int trial = 0; trial < 100; trial++) {
      entries.clear();
      int unlistedCount = random.nextInt(3) * (random.nextBoolean() ? 1 : 64);
      agentCount = unlistedCount;
      for (int node = 0; node < 15; node++) {
        int homeCount = random.nextBoolean() ? 0 : random.nextInt(1, 1800);
        addNode("" + node, random.nextInt(NO_NODE, node), homeCount, random.nextInt(1000));
      }

      RunGrid grid = planRun(0);

      assertThat(Arrays.stream(grid.zoneSizes())).allMatch(size -> size >= 1000);
      BitSet displaced = grid.coverage().displacedAgents();
      assertThat(displaced.cardinality())
          .isLessThan(64)
          .isEqualTo(grid.coverage().foreignHomeCount());
      assertThat(IntStream.range(0, unlistedCount))
          .allMatch(
              agent ->
                  displaced.get(agent) == grid.grid().findPath(grid.getZone(agent)).length > 0);
      List<String> enforced = grid.grid().nodes().stream().map(Grid.Node::id).toList();
      enforcedCount += enforced.size();
      assertThat(enforced.size() + grid.listUncheckedNodeIds().size()).isEqualTo(entries.size());
      for (int node = 0; node < entries.size(); node++) {
        List<String> expected = listAncestors(node).stream().filter(enforced::contains).toList();
        assertThat(
                entries.get(node).agentIds().stream()
                    .map(Integer::valueOf)
                    .filter(agent -> !(displaced.get(agent) && expected.isEmpty()))
                    .map(grid::getZone)
                    .distinct())
            .allMatch(
                zone ->
                    Arrays.stream(grid.grid().findPath(zone))
                        .mapToObj(enforced::get)
                        .toList()
                        .equals(expected));
      }
    }
    assertThat(enforcedCount).isGreaterThan(200);
  }

  @Test
  void keepsASubstationWhenTheGridLacksOneHome() {
    agentCount = 1;
    int substation = addNode("substation", NO_NODE, 0, 5_000_000);
    addNode("congested", substation, 1000, 1_000_000);
    addNode("uncongested", substation, 1000, 3_000_000);

    RunGrid grid = planRun(0);

    assertThat(grid.listUncheckedNodeIds()).isEmpty();
    assertThat(grid.zoneSizes()).containsExactly(1000, 1001);
    assertThat(grid.coverage().foreignCounts()).containsExactly(1, 0, 1);
  }

  @Test
  void givesSmallZonesTheirOwnMinMovers() {
    int substation = addNode("substation", NO_NODE, 0, 0);
    addNode("feeder", substation, 1000, 0);
    addNode("transformer", substation, 10, 0);
    addNode("tiny_a", substation, 9, 0);
    addNode("tiny_b", substation, 1, 0);

    RunGrid grid = planSmallZones();

    assertThat(grid.zoneSizes()).containsExactly(10, 1000, 10);
    assertThat(grid.zoneMinMovers()).containsExactly(5, 32, 5);
    assertThat(grid.smallNodeIds()).containsExactly("tiny_a", "tiny_b");
    // The substation less the feeder would be 20 homes.
    assertThat(grid.coverage().restrictedNodes().stream()).containsExactly(1, 2);
  }

  @Test
  void countsHomesWithAHigherFloorInTheNearestLargeAncestor() {
    int feeder = addNode("feeder", NO_NODE, 0, 0);
    addNode("a", feeder, 500, 300_000);
    addNode("b", feeder, 500, 300_000);
    strictAgents.set(0, 100);

    RunGrid grid = planSmallZones();

    assertThat(grid.zoneSizes()).containsExactly(100, 400, 500);
    assertThat(grid.zoneMinMovers()).containsExactly(32, 5, 5);
    assertThat(grid.coverage().estimatedCounts()).containsExactly(0, 100, 0);
    assertThat(grid.grid().nodes().get(1).getUpperWatts(0))
        .isEqualTo(300_000 - 100 * PROFILE_WATTS);
  }

  @Test
  void meetsEveryFloorAndPublishesOnlyLargeGroupsInRandomGrids() {
    Random random = new Random(2);
    for (int trial = 0; trial < 300; trial++) {
      entries.clear();
      strictAgents.clear();
      agentCount = random.nextInt(3);
      addNode("0", NO_NODE, 64, 0);
      for (int node = 1; node < 25; node++) {
        int homeCount = random.nextInt(1 + random.nextInt(trial % 2 == 0 ? 30 : 1200));
        addNode("" + node, random.nextInt(NO_NODE, node), homeCount, random.nextInt(1000));
      }
      double strictShare = Math.pow(random.nextDouble(), 6);
      IntStream.range(0, agentCount)
          .forEach(agent -> strictAgents.set(agent, random.nextDouble() < strictShare));

      RunGrid grid = planSmallZones();

      int[] minMovers = grid.grid().isEmpty() ? new int[] {32} : grid.zoneMinMovers();
      int[] sizes = grid.grid().isEmpty() ? new int[] {agentCount} : grid.zoneSizes();
      assertThat(strictAgents.stream()).allMatch(agent -> minMovers[grid.getZone(agent)] == 32);
      assertThat(minMovers).hasSize(grid.grid().getZoneCount());
      Map<Integer, Integer> publishedSizes = new HashMap<>();
      for (int zone = 0; zone < minMovers.length; zone++) {
        assertThat(sizes[zone]).isGreaterThanOrEqualTo(2 * minMovers[zone]);
        int publishedNode =
            Arrays.stream(grid.grid().findPath(zone))
                .filter(node -> !grid.coverage().restrictedNodes().get(node))
                .findFirst()
                .orElse(NO_NODE);
        publishedSizes.merge(publishedNode, sizes[zone], Integer::sum);
      }
      assertThat(publishedSizes.values()).allMatch(size -> size >= Math.min(1000, agentCount));
      int[] counts = grid.countNodeAgents();
      for (int node = 0; node < counts.length; node++) {
        assertThat(
                counts[node]
                    + grid.coverage().getEstimatedCount(node)
                    - grid.coverage().getForeignCount(node))
            .isEqualTo(countConnectedHomes(grid.grid().nodes().get(node).id()));
      }
    }
  }

  @Test
  void keepsAFewHomesWithAHigherFloorInTheirFeeder() {
    int first = addNode("first", NO_NODE, 0, 0);
    addNode("a", first, 100, 100_000);
    addNode("b", first, 100, 200_000);
    addNode("c", addNode("second", NO_NODE, 0, 0), 100, 900_000);
    strictAgents.set(0, 20);
    strictAgents.set(100, 115);

    RunGrid grid = planSmallZones();

    assertThat(grid.countNodeAgents()).containsExactly(200, 115, 85, 100, 100);
    assertThat(grid.grid().nodes())
        .extracting(node -> node.getEstimatedWatts(0) / PROFILE_WATTS)
        .containsExactly(0L, -15L, 15L, 0L, 0L);
  }

  @Test
  void restrictsTheNodesWhoseEstimateHasAFallbackCurve() {
    addNode("north", NO_NODE, 1000, 5_000_000);
    int south = addNode("south", NO_NODE, 0, 5_000_000);
    addNode("t1", south, 501, 2_000_000);
    addNode("t2", south, 500, 2_000_000);
    strictAgents.set(1000);
    RunGrid withoutCurve = planSmallZones();
    fallbackAgents.set(1000);

    RunGrid grid = planSmallZones();

    assertThat(withoutCurve.coverage().restrictedNodes().get(0)).isFalse();
    assertThat(grid.grid().nodes().get(0).getEstimatedWatts(0)).isEqualTo(-PROFILE_WATTS);
    assertThat(grid.coverage().restrictedNodes().get(0, 2).cardinality()).isEqualTo(2);
  }

  private int countConnectedHomes(String nodeId) {
    return IntStream.range(0, entries.size())
        .filter(node -> listAncestors(node).contains(nodeId))
        .map(node -> entries.get(node).agentIds().size())
        .sum();
  }

  private RunGrid planSmallZones() {
    return planRun(0, new GridDefinition(entries, GridDefinition.MIN_HOME_COUNT, 5));
  }

  private List<String> listAncestors(int node) {
    return IntStream.iterate(
            node, index -> index != NO_NODE, index -> entries.get(index).node().parentIndex())
        .mapToObj(String::valueOf)
        .toList();
  }

  private int addNode(String id, int parent, int homeCount, long importLimitWatts) {
    entries.add(
        new GridDefinition.Entry(
            new Grid.Node(id, parent, importLimitWatts, 0),
            IntStream.range(agentCount, agentCount + homeCount)
                .mapToObj(String::valueOf)
                .toList()));
    agentCount += homeCount;
    return entries.size() - 1;
  }

  private RunGrid planRun(int standInCount) {
    return planRun(standInCount, new GridDefinition(entries, GridDefinition.MIN_HOME_COUNT));
  }

  private RunGrid planRun(int standInCount, GridDefinition definition) {
    Roster roster = new Roster(List.of(new Roster.Range(0, agentCount, 0, 1)));
    return new GridPlanner(
            definition,
            new RosterPolicy(
                new RosterIndex(roster, standInCount), TreeSettings.create(4, 512, 32, 1)),
            new GridPlanner.Homes() {
              @Override
              public String getId(int number) {
                return String.valueOf(number);
              }

              @Override
              public int getFloor(int number) {
                return strictAgents.get(number) ? 32 : 5;
              }

              @Override
              public boolean hasFallback(int number) {
                return fallbackAgents.get(number);
              }

              @Override
              public long[] sumProfiles(IntStream numbers) {
                return new long[] {PROFILE_WATTS * numbers.count()};
              }
            })
        .planRun();
  }
}
