package org.treeplan.testkit.privacy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;

class OpenableSumsTest {
  private static final List<IntUnaryOperator> FIRST_MASK =
      List.of(reply -> Terms.getMaskTerm(reply, 0));
  private static final List<IntUnaryOperator> SECOND_MASK =
      List.of(reply -> Terms.getMaskTerm(reply, 1));
  private static final List<IntUnaryOperator> DELTA = List.of(Terms::getDeltaTerm);
  private static final List<IntUnaryOperator> MASKED_DELTA =
      List.of(FIRST_MASK.get(0), SECOND_MASK.get(0), DELTA.get(0));

  private final List<int[]> readings = new ArrayList<>();

  @Test
  void combinesTheReadingsOfSeveralRoles() {
    addReading(MASKED_DELTA, 0);
    addReading(MASKED_DELTA, 0, 1, 2);
    assertThat(addReading(FIRST_MASK, 0, 1, 2)).isEmpty();
    assertThat(addReading(SECOND_MASK, 0, 1, 2)).containsExactly("[0, 1, 2]");
    assertThat(addReading(FIRST_MASK, 0)).containsExactly("[0, 1, 2]");
    assertThat(addReading(SECOND_MASK, 1, 2)).containsExactlyInAnyOrder("[0]", "[1, 2]");
  }

  @Test
  void subtractsNestedSums() {
    addReading(DELTA, 0, 1, 2);
    assertThat(addReading(DELTA, 0, 2)).containsExactlyInAnyOrder("[1]", "[0, 2]");
  }

  /** Returns the sums that are openable with the new reading. */
  private List<String> addReading(List<IntUnaryOperator> content, int... replies) {
    readings.add(
        content.stream().flatMapToInt(term -> Arrays.stream(replies).map(term)).sorted().toArray());
    return OpenableSums.computeBasis(readings).stream().map(Arrays::toString).toList();
  }
}
