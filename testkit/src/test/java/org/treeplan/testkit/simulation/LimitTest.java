package org.treeplan.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.treeplan.cli.generate.HomeGenerator;
import org.treeplan.testkit.simulation.scenario.LimitScenario;
import org.treeplan.testkit.simulation.scenario.LimitScenario.Outcome;

/** Three dates of the {@code limits} command. The last has a grid. */
@Execution(ExecutionMode.CONCURRENT)
class LimitTest {
  @ParameterizedTest
  @CsvSource({"3, 1200, true", "4, 2002, false", "6, 3289, false"})
  void meetsFeasibleLimitsAndProvesTheOthersInfeasible(
      long seed, int agentCount, boolean hasEveningLoads) {
    List<Outcome> outcomes =
        new LimitScenario(
                seed,
                hasEveningLoads
                    ? LimitScenario.generateEveningLoads(seed, agentCount)
                    : IntStream.range(0, agentCount)
                        .mapToObj(agent -> HomeGenerator.generateHome(seed, agent))
                        .toList())
            .execute();

    assertThat(outcomes)
        .hasSizeGreaterThan(2)
        .anyMatch(outcome -> !outcome.isFeasible())
        .allMatch(Outcome::isCorrect);
  }
}
