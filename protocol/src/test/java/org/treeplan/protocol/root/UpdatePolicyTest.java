package org.treeplan.protocol.root;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.treeplan.protocol.message.MemberCounts;
import org.treeplan.protocol.message.RoleTask;
import org.treeplan.protocol.run.TestSpecs;

class UpdatePolicyTest {
  private final UpdatePolicy policy = new UpdatePolicy(TestSpecs.createSpec(false));

  @Test
  void spacesTheUpdatesOfAFewHomesAndOpensALastOne() {
    assertThat(listUpdateSeconds(policy, 1, true))
        .containsExactly(400, 399, 398, 199, 99, 49, 24, 23, 11, 5, 2, 1);
  }

  @Test
  void interruptsASearchForAFewHomesOnlyWithTheLastUpdate() {
    assertThat(listUpdateSeconds(policy, 1, false)).containsExactly(23);
  }

  @Test
  void manyHomesInterruptASearchAfterTwentyIterations() {
    assertThat(listUpdateSeconds(policy, 50, false)).startsWith(380, 360, 340);
  }

  @Test
  void aStreamOfRevisionsLetsARunEndAtConvergence() {
    assertThat(listUpdateSeconds(new UpdatePolicy(TestSpecs.createSpec(true)), 50, true))
        .hasSize(6);
  }

  @Test
  void theGateAwaitsAnotherUpdateOnlyForTheHomesThatOneHasOmitted() {
    policy.recordAttempt(createTask(90, 400), 50, 0, false);
    assertThat(policy.isRequiredAtGate(createTask(40, 399))).isTrue();

    policy.recordAttempt(createTask(40, 398), 40, 1, false);
    assertThat(policy.isRequiredAtGate(createTask(40, 397))).isFalse();
  }

  @Test
  void onlyThreeTimesAsManyHomesOutweighAnUpdate() {
    policy.recordAttempt(createTask(5, 400), 5, 0, false);

    assertThat(policy.outweighsLastUpdate(createTask(14, 399))).isFalse();
    assertThat(policy.outweighsLastUpdate(createTask(15, 399))).isTrue();
  }

  @Test
  void slowAttemptsLeaveMostOfTheTimeToTheSearch() {
    for (int seconds : new int[] {180, 164}) {
      assertThat(policy.isRequiredAtGate(createTask(50, seconds))).isTrue();
      policy.recordStart(createTask(50, seconds));
      policy.recordAttempt(createTask(50, seconds - 16), 40, 0, false);
    }

    assertThat(policy.isRequiredAtGate(createTask(50, 148))).isFalse();
    assertThat(policy.isRequired(createTask(50, 117), 100, false, false)).isFalse();
    assertThat(policy.isRequired(createTask(50, 116), 100, false, false)).isTrue();
  }

  @Test
  void theGateAwaitsEightFailedAttempts() {
    RoleTask.Decide task = createTask(50, 400);
    for (int attempt = 0; attempt < 8; attempt++) {
      assertThat(policy.isRequiredAtGate(task)).isTrue();
      policy.recordAttempt(task, 0, 0, false);
      assertThat(policy.isBackingOff(task)).isTrue();
    }

    assertThat(policy.isRequiredAtGate(task)).isFalse();
    assertThat(policy.isBackingOff(createTask(50, 392))).isFalse();
  }

  /** Returns the seconds until the close at which updates open, with one iteration per second. */
  private static List<Integer> listUpdateSeconds(
      UpdatePolicy policy, int updateCount, boolean isStopped) {
    List<Integer> times = new ArrayList<>();
    for (int seconds = 400; seconds > 0; seconds--) {
      RoleTask.Decide task = createTask(updateCount, seconds);
      if (policy.isRequired(task, 400 - seconds, isStopped, false)) {
        policy.recordAttempt(task, updateCount, 400 - seconds, false);
        times.add(seconds);
      }
    }
    return times;
  }

  private static RoleTask.Decide createTask(int updateCount, int secondsUntilClose) {
    var counts =
        new MemberCounts(
            100, 100, 100 - updateCount, 0, updateCount, updateCount, 0, 0, 0, 0, false);
    return new RoleTask.Decide(
        Optional.empty(), counts, Optional.empty(), 0, 0, 1000L * secondsUntilClose);
  }
}
