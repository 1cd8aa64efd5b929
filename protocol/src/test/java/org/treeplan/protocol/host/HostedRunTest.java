package org.treeplan.protocol.host;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.treeplan.core.calendar.StandardProfile;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.optimize.SearchSettings;
import org.treeplan.protocol.agent.FakeNode;
import org.treeplan.protocol.crypto.Keys;
import org.treeplan.protocol.member.AgentIdentity;
import org.treeplan.protocol.message.IterationKind;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.message.Reply;
import org.treeplan.protocol.message.Scope;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.run.RunSpec;
import org.treeplan.protocol.run.TreeSettings;
import org.treeplan.protocol.runtime.AgentFaults;
import org.treeplan.protocol.token.TokenTable;
import org.treeplan.protocol.topology.Roster;
import org.treeplan.protocol.topology.Topology;

class HostedRunTest {
  private static final long RUN = 1;
  private static final int AGENTS_PER_HOST = 30;

  private final FakeNode node = new FakeNode();
  private final List<Integer> recipients = new ArrayList<>();

  @Test
  void deliversAnEnvelopeOnlyFromTheHostOfItsSender() {
    HostNode host =
        createHost(
            agent -> {
              recipients.add(agent);
              return AgentFaults.OFFLINE;
            });
    host.receive(2, createEnvelope(AGENTS_PER_HOST));
    host.receive(-1, createEnvelope(AGENTS_PER_HOST));
    host.receive(1, createEnvelope(0));
    assertThat(recipients).isEmpty();
    host.receive(1, createEnvelope(AGENTS_PER_HOST));
    assertThat(recipients).containsExactly(0);
  }

  @Test
  void messageOfAnEvictedLayoutRepeatsNoIteration() {
    HostNode host = createHost(AgentFaults.NONE);
    for (int copy = 0; copy < 2; copy++) {
      for (int layout = 0; layout < 3; layout++) {
        sendRelayPoll(host, layout, layout + 1);
      }
    }
    // A new root may resume from the checkpoint of an earlier layout.
    sendRelayPoll(host, 0, 4);

    assertThat(node.getEnvelopes())
        .extracting(envelope -> envelope.scope().iteration())
        .containsExactly(1L, 2L, 3L, 4L);
  }

  /**
   * Returns host 0 with agent 0, after an envelope from the wrong host has made it load the run.
   */
  private HostNode createHost(AgentFaults faults) {
    HostNode host =
        new HostNode(
            new HostEnvironment(
                node,
                node,
                new SplittableRandom(1),
                (agent, date) -> List.of(),
                faults,
                TopologyCache::new),
            0,
            List.of(
                new AgentIdentity(0, new byte[AgentIdentity.SECRET_BYTES], 1, Keys::agreeSecret)));
    host.receive(2, createEnvelope(AGENTS_PER_HOST));
    host.receive(
        -1, new Message.LedgerResponse(node.getLastRequest().id(), new Reply.Spec(createSpec())));
    return host;
  }

  /** Asks agent 0 to poll one member on another host. */
  private static void sendRelayPoll(HostNode host, int layout, long iteration) {
    Topology topology = new TopologyCache().getTopology(createSpec(), layout);
    int root = AGENTS_PER_HOST;
    int member = 2 * AGENTS_PER_HOST;
    BitSet polled = new BitSet();
    polled.set(topology.getOffset(member));
    host.receive(
        1,
        new Message.Envelope(
            RUN,
            new Scope(iteration, IterationKind.MOVE, layout, root, 0, 0),
            root,
            0,
            new AgentMessage.RelayPoll(
                topology.getGroup(member),
                new Timing(1, 1, 1),
                Optional.empty(),
                polled,
                TokenTable.create(1))));
  }

  private static Message createEnvelope(int sender) {
    return new Message.Envelope(
        RUN,
        new Scope(1, IterationKind.MOVE, 0, 0, 0, 0),
        sender,
        0,
        new AgentMessage.Abstention(false));
  }

  private static RunSpec createSpec() {
    RunRequest request =
        new RunRequest(
            1,
            "2027-01-12",
            "UTC",
            0,
            900,
            StandardProfile.createShape(2),
            1,
            2,
            true,
            TreeSettings.create(4, 512, 32, 1),
            SearchSettings.create(Objective.of("peak")));
    Roster roster =
        new Roster(
            List.of(new Roster.Range(0, 3 * AGENTS_PER_HOST, 0, AGENTS_PER_HOST)), new BitSet());
    return new RunSpec(RUN, 1, "2027-01-12-1", false, 0, request, roster);
  }
}
