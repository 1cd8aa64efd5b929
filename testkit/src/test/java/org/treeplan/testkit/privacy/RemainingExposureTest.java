package org.treeplan.testkit.privacy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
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

  /** One seed says little about so rare an event. The limit is the rate of commit d1a85489. */
  @Test
  void stepMatchingRecoversAtMostOneIn2000HomesFromTheRounds() {
    int recoveredCount =
        LongStream.range(300, 332).parallel().mapToInt(this::countHomesRecoveredFromRounds).sum();

    assertThat(recoveredCount).isLessThanOrEqualTo(32 * plans.size() / 2000);
  }

  private int countHomesRecoveredFromRounds(long seed) {
    SimulatedField field = new SimulatedField(seed, plans);
    field.execute();
    return TranscriptAnalysis.decodeRounds(field.getCluster().getLatestRun())
        .getRecoveredAgents()
        .cardinality();
  }
}
