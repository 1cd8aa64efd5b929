package org.treeplan.protocol.run;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.treeplan.core.search.StopReason;
import org.treeplan.core.search.StopReport;

class RunStatusTest {
  @ParameterizedTest
  @CsvSource({"false,DEADLINE", "true,"})
  void reportsTheDeadlineWithoutAStopReportUnlessTheRunIsConverted(
      boolean isConverted, StopReason expected) {
    var round =
        new Round(
            "run",
            1,
            5,
            true,
            0,
            new long[0],
            Optional.empty(),
            8,
            0,
            ZoneTotals.NONE,
            Optional.empty());
    var run =
        new RunStatus(
            1,
            "run",
            TestSpecs.createSpec(true).request(),
            RunPhase.FINAL,
            8,
            8,
            0,
            1,
            TreeHealth.UNKNOWN,
            Optional.of(round.total()),
            0,
            1,
            2,
            () -> new RunStatus.Details(Optional.of(round), RunGrid.NONE),
            isConverted);

    assertThat(run.findStopReport().map(StopReport::reason))
        .isEqualTo(Optional.ofNullable(expected));
  }
}
