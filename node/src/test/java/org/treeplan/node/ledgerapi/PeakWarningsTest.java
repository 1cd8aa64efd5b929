package org.treeplan.node.ledgerapi;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.treeplan.core.cost.Limits;
import org.treeplan.core.cost.Objective;

class PeakWarningsTest {
  private static final long[] BEFORE_WATTS = {8900, 8000, -2000};
  private static final long[] NO_LIMIT = {};

  @Test
  void namesARaisedImportPeakAndARaisedExportPeak() {
    assertThat(listMessages(NO_LIMIT, 0, 38_500, -20_000))
        .containsExactly(
            "The run raises the import peak from 8,900 W to 38,500 W.",
            "The run raises the export peak from 2,000 W to 20,000 W.");
  }

  @Test
  void toleratesASmallRiseAndAnExportBelowTheImportPeak() {
    assertThat(listMessages(NO_LIMIT, 9000, 8000, -8000)).isEmpty();
  }

  @Test
  void exemptsOnlyTheSlotsWithALimit() {
    long[] upperWatts = {40_000, Objective.MAX_CURVE_VALUE, Objective.MAX_CURVE_VALUE};
    assertThat(listMessages(upperWatts, 38_500, 0, 0)).isEmpty();
    assertThat(listMessages(upperWatts, 0, 38_500, 0)).hasSize(1);
  }

  private static List<String> listMessages(long[] upperWatts, long... afterWatts) {
    return PeakWarnings.listWarnings(BEFORE_WATTS, afterWatts, new Limits(NO_LIMIT, upperWatts))
        .stream()
        .map(Warning::message)
        .toList();
  }
}
