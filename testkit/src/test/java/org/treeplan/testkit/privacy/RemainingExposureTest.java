package org.treeplan.testkit.privacy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.treeplan.cli.generate.HomeGenerator;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.protocol.run.TreeSettings;
import org.treeplan.testkit.field.SimulatedField;

/**
 * What exact sums of {@code min_movers} homes still reveal under field conditions. These are limits
 * of exact totals (journal/1903-inherent-limits.md), and the tests keep them within what
 * docs/privacy.md states.
 */
class RemainingExposureTest {
  private static final long SEED = 304;

  /** Shared by two tests, since it takes minutes of CPU time. */
  private static int recoveredCount = -1;

  private final List<PlanSet> plans =
      IntStream.range(0, 500).mapToObj(agent -> HomeGenerator.generateHome(1, agent)).toList();

  @Test
  void aYearExposesNoReplyAndNoVaryingLoadInFull() {
    var figures =
        new YearlyExposure(SEED, plans, TreeSettings.create(12, 128, 8, SEED)).computeFigures();

    assertThat(figures.get("exposed_percent_with_0_percent").doubleValue()).isZero();
    assertThat(figures.get("varying_latecomer_r_squared").doubleValue()).isLessThan(0.95);
    // Each date is one equation.
    assertThat(figures.get("punctual_r_squared").doubleValue())
        .isLessThan(1.1 * 365 / plans.size());
  }

  @Test
  void stepMatchingRecoversFewChanges() {
    SimulatedField field = new SimulatedField(SEED, plans);
    RunExposure exposure = new RunExposure(field.getCluster());

    field.execute();

    assertThat(exposure.computeFigures().get("recovered_percent").doubleValue()).isLessThan(5);
  }

  /** One seed says little about so rare an event. */
  @Test
  @ExpectedToFail(value = "about 3 are recovered", withExceptions = AssertionError.class)
  void stepMatchingRecoversNoneOf8000HomesFromTheRounds() {
    assertThat(getRecoveredCount()).isZero();
  }

  /** At the rate of d1a85489, 25 of 64,000 on other seeds, 1 of 2,500 samples exceeds the limit. */
  @Test
  void stepMatchingRecoversNoMoreFromTheRoundsThanChanceExplains() {
    assertThat(getRecoveredCount()).isLessThanOrEqualTo(10);
  }

  private int getRecoveredCount() {
    synchronized (RemainingExposureTest.class) {
      if (recoveredCount < 0) {
        recoveredCount =
            LongStream.range(300, 316)
                .parallel()
                .mapToInt(this::countHomesRecoveredFromRounds)
                .sum();
      }
      return recoveredCount;
    }
  }

  private int countHomesRecoveredFromRounds(long seed) {
    SimulatedField field = new SimulatedField(seed, plans);
    field.execute();
    return TranscriptAnalysis.decodeRounds(field.getCluster().getLatestRun())
        .getRecoveredAgents()
        .cardinality();
  }
}
