package org.treeplan.protocol.run;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.treeplan.core.search.StopReason;
import org.treeplan.core.search.StopReport;

class RunStatusTest {
  @ParameterizedTest
  @CsvSource({"true,5,DEADLINE", "false,0,DEADLINE", "false,5,"})
  void reportsNoDeadlineForASearchOfLedgerFormat4(
      boolean countsOffsets, int iteration, StopReason expected) {
    var health =
        new TreeHealth(
            0, new int[0], 2, 0, 0, 0, 0, iteration, false, new int[0], countsOffsets, false);
    var round =
        new Round(
            "run",
            1,
            iteration,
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
            null,
            RunPhase.FINAL,
            8,
            8,
            0,
            1,
            health,
            Optional.of(round),
            1,
            2,
            RunGrid.NONE);

    assertThat(run.findStopReport().map(StopReport::reason))
        .isEqualTo(Optional.ofNullable(expected));
  }
}
