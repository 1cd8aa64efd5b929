package org.treeplan.testkit.privacy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TrimmedFitTest {
  private final Random random = new Random(1);
  private final double[] total = drawVector();
  private final double[] previous = drawVector();

  @Test
  void invertsAnUpdateThatIsClippedInSomeSlots() {
    double[] updated =
        IntStream.range(0, total.length)
            .mapToDouble(slot -> slot < 24 ? 0 : 0.85 * previous[slot] + 0.15 * total[slot] + 7)
            .toArray();

    assertThat(TrimmedFit.computeError(total, List.of(updated, previous))).isLessThan(1e-6);
  }

  @Test
  void findsNoRelationToIndependentVectors() {
    assertThat(TrimmedFit.computeError(total, List.of(previous, drawVector()))).isGreaterThan(100);
  }

  private double[] drawVector() {
    return random.doubles(96, -1_000, 1_000).toArray();
  }
}
