package org.treeplan.testkit.benchmark;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.treeplan.node.hostapi.HostSelections.AgentEntry;

class WorkloadTest {
  private final Workload workload = Workload.generateHomes(2, 1);

  @Test
  void acceptsOnlyOneSelectionPerAgentWithTheExactTotal() {
    AgentEntry first = new AgentEntry("0", "plan", 1, workload.getWatts("0")[1]);
    AgentEntry second = new AgentEntry("1", "plan", 1, workload.getWatts("1")[1]);
    long[] total = workload.sumPlans(id -> 1);

    workload.verifyTotal(List.of(first, second), 3, total);

    assertThatThrownBy(() -> workload.verifyTotal(List.of(first, first), 3, total))
        .hasMessageContaining("do not match the 2 agents");
    AgentEntry foreign = new AgentEntry("1", "plan", 1, first.watts());
    assertThatThrownBy(() -> workload.verifyTotal(List.of(first, foreign), 3, total))
        .hasMessageContaining("differs from plan 1");
    total[7]++;
    assertThatThrownBy(() -> workload.verifyTotal(List.of(first, second), 3, total))
        .hasMessageContaining("round 3, slot 7");
  }
}
