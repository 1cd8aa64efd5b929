package org.treeplan.protocol.privacy;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.treeplan.core.optimize.ZoneSignal;
import org.treeplan.protocol.run.TreeSettings;
import org.treeplan.protocol.topology.ZoneIndex;

class SmallPoolGateTest {
  @Test
  void withholdsSmallPoolsUntilZoneProvesToHaveNoMoreMovers() {
    SmallPoolGate gate = createGate(2);

    for (int iteration = 0; iteration < 8; iteration++) {
      assertThat(gate.admitPool(0, ZoneSignal.NONE, 95)).isFalse();
      assertThat(gate.admitPool(1, ZoneSignal.NONE, 96)).isTrue();
    }

    assertThat(gate.admitPool(0, ZoneSignal.NONE, 40)).isTrue();
    assertThat(gate.admitPool(0, ZoneSignal.NONE, 96)).isTrue();
    assertThat(gate.admitPool(0, ZoneSignal.NONE, 40)).isFalse();
  }

  @Test
  void withholdsNothingInSingleOrPricedZone() {
    assertThat(createGate(2).admitPool(0, new ZoneSignal(new float[] {1}, new int[0], 1, 0), 32))
        .isTrue();
    assertThat(createGate(1).admitPool(0, ZoneSignal.NONE, 32)).isTrue();
  }

  private static SmallPoolGate createGate(int zoneCount) {
    return new SmallPoolGate(
        TreeSettings.create(12, 512, 32, 1),
        new ZoneIndex(4000, zoneCount, agent -> agent % zoneCount));
  }
}
