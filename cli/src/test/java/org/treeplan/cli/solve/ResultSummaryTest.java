package org.treeplan.cli.solve;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ResultSummaryTest {
  @Test
  void roundsTheProvenExcessUp() {
    assertThat(ResultSummary.describePeak(34_081_220, 34_001_000L, null))
        .isEqualTo("peak 34.08 MW, proven within 0.24% of the best possible");
  }

  @Test
  void statesAnAbsoluteExcessForANegativeBound() {
    assertThat(ResultSummary.describePeak(-5000, -5200L, null))
        .isEqualTo("peak -5.00 kW, proven within 200 W of the best possible");
  }

  @Test
  void claimsNoProofWithoutABound() {
    assertThat(ResultSummary.describePeak(900, null, null)).isEqualTo("peak 900 W");
  }
}
