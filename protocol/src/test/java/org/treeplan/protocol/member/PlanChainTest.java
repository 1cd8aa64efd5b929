package org.treeplan.protocol.member;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.treeplan.core.plan.PlanSet;

class PlanChainTest {
  @Test
  void includesAShiftOnlyIfTheReferenceGetsTheNewEnergy() {
    PlanChain chain = PlanChain.of(createPlans(0, 0));
    for (int step = 1; step <= 2; step++) {
      chain = chain.includeShift(createPlans(step, step % 2), 1).orElseThrow();
      assertThat(chain.computeReferenceWatts()).containsExactly(100 + step, step);
    }

    assertThat(chain.includeShift(createPlans(3, 1), 1)).isEmpty();
  }

  private static PlanSet createPlans(int baseWatts, int defaultSlot) {
    int[][] watts = {{baseWatts, baseWatts}, {baseWatts, baseWatts}};
    watts[0][defaultSlot] += 100;
    watts[1][1 - defaultSlot] += 100;
    return new PlanSet(watts, new long[2], 0);
  }
}
