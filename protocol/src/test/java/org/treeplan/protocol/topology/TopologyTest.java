package org.treeplan.protocol.topology;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;
import org.treeplan.protocol.privacy.RosterPolicy;
import org.treeplan.protocol.run.TreeSettings;

class TopologyTest {
  private static final TreeSettings SETTINGS = TreeSettings.create(4, 64, 32, 1);

  private static RosterIndex createRoster(int hostCount, int agentsPerHost, int enrolledCount) {
    List<Roster.Range> ranges = new ArrayList<>();
    for (int host = 0, agent = 0; host < hostCount + enrolledCount; host++) {
      int agentCount = host < hostCount ? agentsPerHost : 1;
      Roster.appendAgents(ranges, agent, agentCount, host);
      agent += agentCount;
    }
    return new RosterIndex(new Roster(ranges), hostCount);
  }

  @Property(seed = "1", tries = 100)
  void assignsEveryAgentToOneCohortOfItsZone(
      @ForAll @IntRange(min = 1, max = 300) int agentsPerHost,
      @ForAll @IntRange(min = 1, max = 3) int maxZoneCount,
      @ForAll @IntRange(min = 1, max = 600) int cohortSize,
      @ForAll long seed) {
    // A zone requires at least 2 agents.
    int zoneCount = Math.min(maxZoneCount, agentsPerHost);
    RosterIndex roster = createRoster(3, agentsPerHost, 0);
    Topology topology =
        new Topology(
            new RoleDraw(roster, 0, roster.getHostCount(), seed),
            new ZoneIndex(roster.getSize(), zoneCount, agent -> agent % zoneCount),
            TreeSettings.create(4, cohortSize, 1, 0),
            0);

    assertThat(
            IntStream.range(0, topology.getTree().getCohortCount())
                .flatMap(cohort -> Arrays.stream(topology.getMembers(cohort)))
                .sorted()
                .toArray())
        .isEqualTo(IntStream.range(0, roster.getSize()).toArray());
    for (int agent = 0; agent < roster.getSize(); agent++) {
      assertThat(topology.getMember(topology.getCohort(agent), topology.getMemberIndex(agent)))
          .isEqualTo(agent);
      assertThat(topology.getZoneCohorts().getZone(topology.getCohort(agent)))
          .isEqualTo(agent % zoneCount);
    }
  }

  @Test
  void theCohortsOfALargePrivateRunGrow() {
    TreeSettings settings = TreeSettings.create(12, 512, 32, 1);

    assertThat(Topology.computeCohortCount(40_000, settings)).isEqualTo(78);
    assertThat(Topology.computeCohortCount(1_000_000, settings)).isEqualTo(512);
    assertThat(Topology.computeCohortCount(2_000, TreeSettings.createClassic(4, 1)))
        .isEqualTo(2_000);
  }

  @Property(seed = "3", tries = 100)
  void poolsAreSpreadEvenlyOverTheHighestLevelThatCanOpenThem(
      @ForAll @IntRange(min = 1, max = 512) int poolCount) {
    CohortTree tree = new CohortTree(512, 12);

    int[] nodes = tree.assignPools(poolCount);

    int expectedDepth = poolCount <= 12 ? 0 : poolCount <= 144 ? 1 : 2;
    assertThat(Arrays.stream(nodes).map(tree::getDepth))
        .hasSize(poolCount)
        .containsOnly(expectedDepth);
    assertThat(Arrays.stream(nodes))
        .allMatch(node -> Arrays.stream(nodes).filter(node::equals).count() <= 12);
  }

  @Test
  void theRootOpensASampleAndOneLevelOpensAMillionHomes() {
    RosterPolicy policy =
        new RosterPolicy(createRoster(0, 1, 1_000_000), TreeSettings.create(12, 512, 32, 1));
    var zones = new ZoneIndex(1_000_000, 1, new int[] {32}, agent -> 0);

    CohortTree tree = new Topology(policy.createRoleDraw(1), zones, policy.settings(), 0).getTree();

    assertThat(tree.assignPools(51)).containsOnly(0);
    assertThat(Arrays.stream(tree.assignPools(52)).map(tree::getDepth)).containsOnly(1);
    assertThat(Arrays.stream(tree.assignPools(512)).map(tree::getDepth)).containsOnly(1);
  }

  @Test
  void smallZonesHaveOneCohortEachAndOneLevelOfCollectors() {
    RosterPolicy policy =
        new RosterPolicy(createRoster(0, 1, 40_000), TreeSettings.create(12, 512, 32, 1));
    int[] minMovers = IntStream.generate(() -> 5).limit(400).toArray();
    var zones = new ZoneIndex(40_000, minMovers.length, minMovers, agent -> agent / 100);

    Topology topology = new Topology(policy.createRoleDraw(1), zones, policy.settings(), 0);

    CohortTree tree = topology.getTree();
    assertThat(tree.getCohortCount()).isEqualTo(400);
    assertThat(Arrays.stream(tree.assignPools(400)).map(tree::getDepth)).containsOnly(1);
    assertThat(topology.streamCandidates(Role.HOLDER, 0).map(zones::getZone).distinct().count())
        .isGreaterThan(20);
  }

  @Property(seed = "2", tries = 50)
  void drawsDistinctEnrolledHomesForEveryRole(
      @ForAll @IntRange(min = 64, max = 300) int enrolledCount, @ForAll long seed) {
    RosterPolicy policy = new RosterPolicy(createRoster(3, 50, enrolledCount), SETTINGS);
    Topology topology =
        new Topology(
            policy.createRoleDraw(seed),
            new ZoneIndex(policy.roster().getSize(), 1, agent -> 0),
            SETTINGS,
            0);

    assertThat(policy.getHolderCount()).isEqualTo(3);
    for (Role role : Role.values()) {
      assertThat(topology.streamCandidates(role, 1))
          .doesNotHaveDuplicates()
          .allMatch(agent -> agent >= 150);
    }
  }

  @Test
  void drawsEveryHostOnceEvenIfRemovalsHaveSplitIt() {
    List<Roster.Range> ranges = new ArrayList<>();
    for (int[] segment :
        new int[][] {{0, 5, 0}, {5, 5, 1}, {11, 2, 1}, {14, 3, 1}, {17, 3, 2}, {25, 1, 4}}) {
      Roster.appendAgents(ranges, segment[0], segment[1], segment[2]);
    }
    RosterIndex roster = new RosterIndex(new Roster(ranges), 5);
    RoleDraw draw = new RoleDraw(roster, 0, roster.getHostCount(), 1);

    assertThat(
            IntStream.range(0, 4)
                .map(rank -> roster.getHost(draw.getCandidate(Role.HOLDER, 0, rank))))
        .containsExactlyInAnyOrder(0, 1, 2, 4);
    assertThat(IntStream.of(9, 10, 11, 25, 26).map(roster::findIndex))
        .containsExactly(9, -1, 10, 18, -1);
  }

  @Test
  void balancesSubtrees() {
    CohortTree tree = new CohortTree(78, 4);

    assertThat(tree.getChildren(0).stream().map(tree::getSubtreeSize))
        .containsExactly(19, 19, 19, 20);
    assertThat(tree.getHeight(0)).isEqualTo(3);
    assertThat(new CohortTree(40_000, 4).getHeight(0)).isEqualTo(8);
  }

  @Test
  void refusesRosterThatCannotBePrivate() {
    assertThatThrownBy(new RosterPolicy(createRoster(3, 21, 0), SETTINGS)::validate)
        .hasMessageContaining("min_movers is 32");
    assertThatThrownBy(new RosterPolicy(createRoster(2, 100, 63), SETTINGS)::validate)
        .hasMessageContaining("63 enrolled homes and 2 stand-in hosts");
  }

  @Test
  void protectsNoEnrolledHomeAmongStandInsAlone() {
    assertThat(new RosterPolicy(createRoster(3, 50, 63), SETTINGS).protectsAgent(150)).isFalse();
    assertThat(new RosterPolicy(createRoster(3, 50, 64), SETTINGS).protectsAgent(150)).isTrue();
  }
}
