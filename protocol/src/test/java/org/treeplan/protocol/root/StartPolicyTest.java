package org.treeplan.protocol.root;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.treeplan.protocol.message.MemberCounts;
import org.treeplan.protocol.message.RoleTask;
import org.treeplan.protocol.run.RunGrid;
import org.treeplan.protocol.run.RunSpec;
import org.treeplan.protocol.run.TestSpecs;
import org.treeplan.protocol.timing.Timeouts;
import org.treeplan.protocol.topology.Roster;

class StartPolicyTest {
  @ParameterizedTest
  @CsvSource({"1000000, 1000, WAITING", "1000000, 20000, WARMING_UP", "1000, 1000, WARMING_UP"})
  void theFirstDryRunBeginsOnlyIfItCanEndBeforeTheStart(
      int agentCount, long millisUntilStart, Root.State expected) {
    RunSpec spec =
        TestSpecs.createSpec(false)
            .withAgents(new Roster(List.of(new Roster.Range(0, agentCount, 0, 1))), RunGrid.NONE);

    assertThat(new StartPolicy(spec).selectState(createTask(agentCount - 1, millisUntilStart)))
        .isEqualTo(expected);
  }

  @Test
  void theThirdDryRunIsExpectedToTakeAsLongAsTheSecond() {
    var policy = new StartPolicy(TestSpecs.createSpec(false));
    int presentCount = TestSpecs.AGENT_COUNT - 1;

    assertThat(policy.selectState(createTask(presentCount, 28_000)))
        .isEqualTo(Root.State.WARMING_UP);
    assertThat(policy.selectState(createTask(presentCount, 17_000)))
        .isEqualTo(Root.State.WARMING_UP);
    assertThat(policy.selectState(createTask(presentCount, 8_000))).isEqualTo(Root.State.WAITING);
  }

  @Test
  void anOverdueRoundZeroAwaitsSlowHomesIfAnotherAttemptWouldTakeLonger() {
    assertThat(StartPolicy.getJoinWaitNanos(createTask(1_000_000, -20_000)))
        .isGreaterThanOrEqualTo(Timeouts.MAX_LATENCY_NANOS);
    assertThat(StartPolicy.getJoinWaitNanos(createTask(1_000, -20_000)))
        .isLessThan(Timeouts.MAX_LATENCY_NANOS / 2);
  }

  private static RoleTask.Decide createTask(int presentCount, long millisUntilStart) {
    var counts = new MemberCounts(presentCount, 0, 0, 0, presentCount, 0, 0, 0, 0, 0, false);
    return new RoleTask.Decide(
        Optional.empty(), counts, Optional.empty(), millisUntilStart, millisUntilStart, 300_000);
  }
}
