package org.treeplan.protocol.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

class AccusationsTest {
  private static final int ACCUSER = 9;

  static Stream<Arguments> streamAccusations() {
    return Stream.of(
        Arguments.of(Set.of(1), true, true),
        Arguments.of(Set.of(1, 2), true, true),
        Arguments.of(Set.of(1), false, false),
        Arguments.of(Set.of(1, 4), true, false),
        Arguments.of(Set.of(1, 2, 3), true, false));
  }

  @ParameterizedTest
  @MethodSource("streamAccusations")
  void anImplausibleAccusationCountsOnlyAgainstTheAccuser(
      Set<Integer> accused, boolean hasDeclined, boolean isEvidence) {
    Accusations accusations = new Accusations();

    assertThat(accusations.checkEvidence(ACCUSER, Set.of(1, 2, 3), accused, hasDeclined))
        .isEqualTo(isEvidence);
    assertThat(accusations.isAccuser(ACCUSER)).isEqualTo(!isEvidence);
  }
}
