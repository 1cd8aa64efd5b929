package org.treeplan.protocol.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.treeplan.protocol.authority.Grant;
import org.treeplan.protocol.message.IterationKind;
import org.treeplan.protocol.message.MemberStatus;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.message.Party;

class LayoutTest {
  private final TestCoordinator coordinator = new TestCoordinator();
  private final CoordinatedRun run = coordinator.run;
  private Layout layout = createLayout();

  @Test
  void aHolderThatWasChosenWithoutAPromptAnswerYieldsToAPromptCandidate() {
    int holderCount = run.rosterPolicy.getHolderCount();
    IntStream.range(0, holderCount).forEach(agent -> coordinator.deliverAnnouncement(agent, 1, 0));
    assertThat(prepareHolders()).hasSize(holderCount);

    coordinator.deliverAnnouncement(holderCount, 1, 0);
    coordinator.deliverReport(holderCount, MemberStatus.ACTIVE, false, coordinator.committed);

    assertThat(prepareHolders()).contains(holderCount);
  }

  @Test
  void aHolderThatHasMissedALongPollAndItsCheckIsReplacedBeforeTheNextPoll() {
    IntStream.rangeClosed(0, run.rosterPolicy.getHolderCount()).forEach(this::answerPoll);
    int holder = prepareHolders().get(0);

    missPollAndCheck(holder, Duration.ofSeconds(2));

    assertThat(prepareHolders()).isNotEmpty().doesNotContain(holder);
  }

  @Test
  void aHolderThatHasStalledBrieflyKeepsItsSeat() {
    IntStream.rangeClosed(0, run.rosterPolicy.getHolderCount()).forEach(this::answerPoll);
    int holder = prepareHolders().get(0);

    missPollAndCheck(holder, Duration.ofSeconds(1));

    assertThat(prepareHolders()).contains(holder);
  }

  @Test
  void anInheritedHolderThatHasNeverAnsweredIsReplacedBeforeItsFirstPoll() {
    layout = createLayout(0);
    IntStream.rangeClosed(1, run.rosterPolicy.getHolderCount()).forEach(this::answerPoll);

    coordinator.scheduler.runFor(Duration.ofSeconds(2));

    assertThat(prepareHolders()).isNotEmpty().doesNotContain(0);
  }

  private void answerPoll(int agent) {
    coordinator.deliverAnnouncement(agent, 1, 0);
    coordinator.deliverReport(agent, MemberStatus.ACTIVE, false, coordinator.committed);
  }

  private void missPollAndCheck(int agent, Duration pollDuration) {
    run.attendance.beginPoll(
        agent, run.getGateway(agent), IterationKind.MOVE, run.scheduler.getNanoTime());
    coordinator.scheduler.runFor(pollDuration);
    run.getDetector(CoordinatedRun.Step.CHECK).recordMiss(agent, run.scheduler.getNanoTime());
  }

  private Layout createLayout(int... inheritedHolders) {
    return new Layout(
        run,
        new Grant(run.spec.key(), 1, 0, new byte[32], 0, false).createPlacement(run.rosterPolicy),
        new Message.LayoutState(0, 0, inheritedHolders));
  }

  private List<Integer> prepareHolders() {
    return layout.prepareHolders(0, true).stream().map(Party::agent).toList();
  }
}
