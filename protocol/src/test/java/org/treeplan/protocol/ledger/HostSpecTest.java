package org.treeplan.protocol.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.treeplan.protocol.message.Query;
import org.treeplan.protocol.message.Reply;
import org.treeplan.protocol.privacy.RosterPolicy;
import org.treeplan.protocol.run.RunSpec;
import org.treeplan.protocol.run.TreeSettings;
import org.treeplan.protocol.topology.Role;
import org.treeplan.protocol.topology.RosterIndex;
import org.treeplan.protocol.topology.Topology;

class HostSpecTest {
  private static final int STAND_IN_COUNT = 3;

  private final TestLedger ledger = new TestLedger(STAND_IN_COUNT);
  private final TestQueries queries = new TestQueries(ledger);

  @Test
  void aHostGetsItsOwnPlacementWithoutThatOfTheOthers() {
    IntStream.of(1, 3, 6, 9, 10).forEach(ledger::removeAgent);
    ledger.setFeeders(0, 1);
    RunSpec spec = ledger.openRun(ledger.createRequest(TestLedger.DATE)).getSpec();
    ledger.enrollHome("late", 5000);
    assertThat(spec.getGrid().getZoneCount()).isEqualTo(2);
    RosterIndex expected = ledger.state.createRosterIndex(spec.roster());
    Topology expectedTopology = createTopology(spec);

    for (int agent = 0; agent <= TestLedger.HOME_COUNT; agent++) {
      var reply = (Reply.Spec) queries.serveRequest(agent, new Query.GetSpec(spec.key()));
      assertThat(reply.spec().roster().ranges()).hasSize(3);
      assertThat(reply.spec().runGrid().zoneBits().isEmpty()).isTrue();

      RunSpec own = reply.createHostSpec(agent, agent);
      RosterIndex roster = ledger.state.createRosterIndex(own.roster());
      Topology topology = createTopology(own);
      int index = roster.findIndex(agent);
      assertThat(index).isEqualTo(expected.findIndex(agent));
      assertThat(roster.getEnrolledCount()).isEqualTo(expected.getEnrolledCount());
      assertThat(topology.streamCandidates(Role.HOLDER, 1).toArray())
          .isEqualTo(expectedTopology.streamCandidates(Role.HOLDER, 1).toArray());
      if (index >= 0) {
        assertThat(roster.getAgentNumber(index)).isEqualTo(agent);
        assertThat(topology.getCohort(index)).isEqualTo(expectedTopology.getCohort(index));
        assertThat(topology.getMemberIndex(index))
            .isEqualTo(expectedTopology.getMemberIndex(index));
      }
    }
  }

  private Topology createTopology(RunSpec spec) {
    TreeSettings tree = spec.request().tree();
    return new Topology(
        new RosterPolicy(ledger.state.createRosterIndex(spec.roster()), tree).createRoleDraw(7),
        spec.createZoneIndex(),
        tree,
        0);
  }
}
