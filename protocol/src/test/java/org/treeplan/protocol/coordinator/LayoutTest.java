package org.treeplan.protocol.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.treeplan.protocol.authority.Grant;
import org.treeplan.protocol.message.MemberStatus;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.message.Party;

class LayoutTest {
  private final TestCoordinator coordinator = new TestCoordinator();
  private final CoordinatedRun run = coordinator.run;
  private final Layout layout =
      new Layout(
          run,
          new Grant(run.spec.key(), 1, 0, new byte[32], 0, false).createPlacement(run.rosterPolicy),
          new Message.LayoutState(0, 0, new int[0]));

  @Test
  void aHolderThatWasChosenWithoutAPromptAnswerYieldsToAPromptCandidate() {
    int holderCount = run.rosterPolicy.getHolderCount();
    IntStream.range(0, holderCount).forEach(agent -> coordinator.deliverAnnouncement(agent, 1, 0));
    assertThat(prepareHolders()).hasSize(holderCount);

    coordinator.deliverAnnouncement(holderCount, 1, 0);
    coordinator.deliverReport(holderCount, MemberStatus.ACTIVE, false, coordinator.committed);

    assertThat(prepareHolders()).contains(holderCount);
  }

  private List<Integer> prepareHolders() {
    return layout.prepareHolders(0, true).stream().map(Party::agent).toList();
  }
}
