package org.treeplan.protocol.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatNoException;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.optimize.SearchSettings;
import org.treeplan.protocol.privacy.OpeningPolicy;
import org.treeplan.protocol.privacy.SumSize;

class TreeSettingsTest {
  private static final SearchSettings CLASSIC_SEARCH =
      new SearchSettings(Objective.of("peak"), 8, false, SearchSettings.Method.CLASSIC);

  @ParameterizedTest
  @CsvSource({
    "0, 512, 32, 0, 0.75, fanout",
    "12, 0, 32, 0, 0.75, cohort_size",
    "12, 512, 0, 0, 0.75, min_movers",
    "12, 512, 32, 1, 0.75, holder_count",
    "12, 512, 32, 9, 0.75, holder_count",
    "12, 512, 32, 2, 0, close_fraction",
    "12, 512, 32, 8, 1.01, close_fraction",
    "12, 512, 32, 0, NaN, close_fraction"
  })
  void namesTheOptionThatIsOutOfRange(
      int fanout,
      int cohortSize,
      int minMovers,
      int holderCount,
      double closeFraction,
      String option) {
    assertThatIllegalArgumentException()
        .isThrownBy(
            () ->
                new TreeSettings(
                    fanout, cohortSize, minMovers, 1, false, holderCount, closeFraction))
        .withMessageContaining(option);
  }

  @ParameterizedTest
  @CsvSource({"2, 1, true", "1, 2, true", "1, 1, false"})
  void refusesAClassicSearchOnAnotherTree(int cohortSize, int minMovers, boolean subtreeFeedback) {
    TreeSettings settings = new TreeSettings(4, cohortSize, minMovers, 1, subtreeFeedback, 0, 1);

    assertThatIllegalArgumentException()
        .isThrownBy(() -> settings.requireSupport(CLASSIC_SEARCH))
        .withMessageContaining("classic requires");
  }

  @Test
  void classicTreeSupportsAClassicSearchAndPoolsNoCohorts() {
    TreeSettings settings = TreeSettings.createClassic(4, 1);

    assertThatNoException().isThrownBy(() -> settings.requireSupport(CLASSIC_SEARCH));
    assertThat(
            settings
                .toOpeningPolicy()
                .formPools(List.of(1, 1), count -> new SumSize(count, 0, count, count, count), 128))
        .containsExactly(List.of(1), List.of(1));
  }

  @Test
  void openingPolicyRequiresMinMovers() {
    OpeningPolicy policy = TreeSettings.create(12, 512, 20, 1).toOpeningPolicy();

    assertThat(policy.canOpenDelta(new SumSize(512, 0, 512, 20, 20))).isTrue();
    assertThat(policy.canOpenDelta(new SumSize(512, 0, 512, 19, 19))).isFalse();
  }
}
