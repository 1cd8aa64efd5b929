package org.treeplan.protocol.run;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RunStateTest {
  @ParameterizedTest
  @CsvSource({
    "JOINING, JOINING, OPTIMIZING ABANDONED",
    "INHERITING, JOINING, OPTIMIZING ABANDONED",
    "OPTIMIZING, OPTIMIZING, OPTIMIZING CLOSED ABANDONED",
    "CLOSED, OPTIMIZING, CLOSED FINAL ABANDONED",
    "FINAL, FINAL, ''",
    "ABANDONED, ABANDONED, ''"
  })
  void hasOnePhaseAndOnlyTheListedSuccessors(RunState state, RunPhase phase, String successors) {
    assertThat(state.getPhase()).isEqualTo(phase);
    assertThat(
            Stream.of(RunState.values())
                .filter(state::canTransitionTo)
                .map(RunState::name)
                .collect(Collectors.joining(" ")))
        .isEqualTo(successors);
  }
}
