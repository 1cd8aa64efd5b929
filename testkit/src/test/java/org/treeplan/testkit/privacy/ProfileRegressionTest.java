package org.treeplan.testkit.privacy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.treeplan.testkit.privacy.ProfileRegression.DailySum;

/** Compares the estimator with closed forms, for profiles and noise of equal variance. */
class ProfileRegressionTest {
  private final Random random = new Random(1);

  @Test
  void exactSumsExplainTheirShareOfTheUnknowns() {
    List<DailySum> sums = List.of(new DailySum(IntStream.range(0, 20).toArray(), List.of()));

    assertThat(ProfileRegression.computeRSquared(drawVectors(400), sums, 100, random))
        .isCloseTo(0.25, within(0.03));
  }

  @Test
  void noiseOfOneTermPerDayHidesHalfOfTheVariance() {
    List<DailySum> sums =
        IntStream.range(0, 50)
            .mapToObj(home -> new DailySum(new int[] {home}, List.of(drawVectors(40))))
            .toList();

    assertThat(ProfileRegression.computeRSquared(drawVectors(50), sums, 40, random))
        .isCloseTo(0.5, within(0.06));
  }

  private List<long[]> drawVectors(int count) {
    return Stream.generate(() -> random.longs(24, -1_000, 1_000).toArray()).limit(count).toList();
  }
}
