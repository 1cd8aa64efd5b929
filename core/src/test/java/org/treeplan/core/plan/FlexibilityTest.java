package org.treeplan.core.plan;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FlexibilityTest {
  @ParameterizedTest
  @CsvSource({
    "10, 8, 7, -2, 0",
    "10, 8, 8, -2, 0",
    "10, 8, 9, -1, 1",
    "10, 8, 11, 0, 3",
    "-5, 1, 4, 6, 0",
    "-5, 1, -1, 4, 2",
    "-5, 1, -6, 0, 7",
    "10, 10, 13, 0, 0"
  })
  void capsTheDeliveryAtTheOrder(
      long baseline, long planned, long actual, long expectedDelivered, long expectedDeficiency) {
    var flexibility = new Flexibility(baseline, planned, actual);

    assertThat(flexibility.getDeliveredWatts()).isEqualTo(expectedDelivered);
    assertThat(flexibility.getDeficiencyWatts()).isEqualTo(expectedDeficiency);
  }
}
