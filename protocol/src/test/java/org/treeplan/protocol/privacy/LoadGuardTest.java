package org.treeplan.protocol.privacy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.protocol.crypto.SplitMix;

class LoadGuardTest {
  private static final OpeningPolicy POLICY = new OpeningPolicy(32);

  @ParameterizedTest
  @CsvSource({
    "32, 0, true",
    "60, 59, false",
    "60, 60, true",
    "200, 100, true",
    "200000, 199969, false"
  })
  void permitsOnlyTotalsInWhichNoneOrEnoughOffsetsRemain(
      int batchSize, int undoneCount, boolean isPermitted) {
    ZoneLoads total =
        ZoneLoads.ROUND_ZERO.updateZone(
            0,
            zone ->
                zone.addMoves(sumDeltas(undoneCount, -2000))
                    .addOffsets(sumDeltas(batchSize, 2000)));

    assertThat(LoadGuard.EMPTY.permitsTotal(POLICY, total)).isEqualTo(isPermitted);
  }

  @Test
  void aFreshRunWithMergedZonesKeepsAStoredBatch() {
    LoadGuard guard =
        LoadGuard.EMPTY.addBatch(1, sumDeltas(60, 2000)).dropShifts().mapZones(Map.of(0, 0, 1, 0));

    assertThat(
            guard.permitsTotal(
                POLICY,
                guard.committed().updateZone(0, zone -> zone.addMoves(sumDeltas(59, -2000)))))
        .isFalse();
  }

  private static long[] sumDeltas(int homeCount, long watts) {
    long[] sum = new long[LoadSketch.WIDTH];
    for (int home = 0; home < homeCount; home++) {
      Aggregate.add(
          sum, LoadSketch.encodeDelta(new long[] {watts, -watts}, 2, SplitMix.mix(1, home)));
    }
    return sum;
  }
}
