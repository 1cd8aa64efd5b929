package org.treeplan.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.treeplan.protocol.message.IterationKind;
import org.treeplan.protocol.message.Message;

class WarmUpTest {
  @Test
  void onlyTheFirstDryRunPollsEveryHome() {
    TestRun run = TestRun.createForHomes(1);
    Map<Long, Integer> pollCounts = new TreeMap<>();
    run.simulation
        .getNetwork()
        .addFilter(
            (from, to, message) -> {
              if (message instanceof Message.HostPoll poll
                  && poll.poll().kind() == IterationKind.DRY_RUN) {
                pollCounts.merge(poll.poll().iteration(), 1, Integer::sum);
              }
              return false;
            },
            Duration.ofMinutes(1).toNanos());
    run.openRun().runForSeconds(20);

    List<Integer> counts = List.copyOf(pollCounts.values());
    assertThat(counts).hasSize(3);
    assertThat(counts.get(0)).isGreaterThan(TestRun.AGENT_COUNT * 9 / 10);
    assertThat(counts.get(2)).isLessThan(TestRun.AGENT_COUNT * 2 / 3);
  }
}
