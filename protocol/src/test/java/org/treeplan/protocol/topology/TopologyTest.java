package org.treeplan.protocol.topology;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;
import org.treeplan.protocol.run.TreeSettings;

class TopologyTest {
  private static RosterIndex createRoster(
      int hostCount, int agentsPerHost, IntPredicate reachable) {
    return new RosterIndex(
        new Roster(
            List.of(new Roster.Range(0, hostCount * agentsPerHost, 0, agentsPerHost)),
            IntStream.range(0, hostCount)
                .filter(reachable.negate())
                .collect(BitSet::new, BitSet::set, BitSet::or)));
  }

  @Property(seed = "1", tries = 100)
  void assignsEveryAgentToOneCohortAndGroup(
      @ForAll @IntRange(min = 10, max = 300) int agentsPerHost,
      @ForAll @IntRange(min = 1, max = 600) int cohortSize,
      @ForAll long seed) {
    RosterIndex roster = createRoster(3, agentsPerHost, host -> true);
    Topology topology = new Topology(roster, TreeSettings.create(4, cohortSize, 1, seed), 0);
    assertThat(
            IntStream.range(0, topology.getTree().getCohortCount())
                .flatMap(cohort -> Arrays.stream(topology.getMembers(cohort)))
                .sorted()
                .toArray())
        .isEqualTo(IntStream.range(0, roster.getSize()).toArray());
    for (int agent = 0; agent < roster.getSize(); agent++) {
      int cohort = topology.getCohort(agent);
      int group = topology.getGroup(agent);
      assertThat(topology.getMember(cohort, topology.getOffset(agent))).isEqualTo(agent);
      assertThat(topology.getOffset(agent))
          .isBetween(
              topology.getGroupStart(cohort, group), topology.getGroupStart(cohort, group + 1) - 1);
    }
  }

  @Property(seed = "2", tries = 50)
  void separatesTheRolesThatCouldUnmaskAReply(
      @ForAll @IntRange(min = 5, max = 40) int hostCount, @ForAll long seed) {
    RosterIndex roster = createRoster(hostCount, 50, host -> host % 2 == 0);
    Topology topology = new Topology(roster, TreeSettings.create(4, 64, 32, seed), 0);
    Set<Integer> firstHosts = new HashSet<>();
    Set<Integer> secondHosts = new HashSet<>();
    for (int cohort = 0; cohort < topology.getTree().getCohortCount(); cohort++) {
      for (int index = 0; index < Topology.TEAM_COUNT; index++) {
        Team team = topology.getTeam(cohort, index, topology.getRootCandidate(index / 2));
        List<Integer> roles = List.of(team.collector(), team.firstHolder(), team.secondHolder());
        assertThat(roles).allMatch(roster::isReachable);
        assertThat(roles.stream().map(roster::getHost)).doesNotHaveDuplicates();
        assertThat(roles.stream().map(topology::getCohort)).doesNotContain(cohort);
        firstHosts.add(roster.getHost(team.firstHolder()));
        secondHosts.add(roster.getHost(team.secondHolder()));
      }
    }
    assertThat(firstHosts).doesNotContainAnyElementsOf(secondHosts);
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
    TreeSettings settings = TreeSettings.create(4, 512, 32, 1);
    assertThatThrownBy(() -> new Topology(createRoster(3, 21, host -> true), settings, 0))
        .hasMessageContaining("min_movers is 32");
    assertThatThrownBy(() -> new Topology(createRoster(4, 100, host -> host < 2), settings, 0))
        .hasMessageContaining("hosts is 2");
  }
}
