package org.treeplan.testkit.privacy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

class ExposureTest {
  @Test
  void recoversOverlappingShiftsUnlessTheirStepsCoincide() {
    Exposure exposure = new Exposure();
    exposure.decodeSum(Map.of(0, createShift(700, 10, 30), 1, createShift(1_100, 10, 50)));
    assertThat(exposure.getRecoveredAgents().stream()).isEmpty();

    exposure.decodeSum(
        Map.of(0, createShift(700, 10, 30), 1, createShift(1_100, 12, 93), 2, new long[96]));
    assertThat(exposure.getRecoveredAgents().stream()).containsExactly(0, 1);
    assertThat(exposure.getMinAddendCount()).isEqualTo(2);
  }

  private static long[] createShift(int watts, int fromSlot, int toSlot) {
    long[] delta = new long[96];
    for (int offset = 0; offset < 6; offset++) {
      delta[(fromSlot + offset) % delta.length] -= watts;
      delta[(toSlot + offset) % delta.length] += watts;
    }
    return delta;
  }
}
