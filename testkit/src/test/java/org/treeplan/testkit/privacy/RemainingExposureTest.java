package org.treeplan.testkit.privacy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.treeplan.cli.generate.HomeGenerator;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.protocol.run.TreeSettings;
import org.treeplan.testkit.field.SimulatedField;

/** What exact sums of {@code min_movers} homes still reveal under field conditions. */
class RemainingExposureTest {
  private static final long SEED = 304;

  private final List<PlanSet> plans =
      IntStream.range(0, 500).mapToObj(agent -> HomeGenerator.generateHome(1, agent)).toList();

  @Test
  @ExpectedToFail(
      value = "each day's update is one more equation",
      withExceptions = AssertionError.class)
  void aYearOfUpdatesHidesAHabitualLatecomer() {
    var figures =
        new YearlyExposure(SEED, plans, TreeSettings.create(12, 128, 8, SEED)).computeFigures();

    assertThat(figures.get("constant_latecomer_r_squared").doubleValue()).isLessThan(0.5);
  }

  @Test
  @ExpectedToFail(
      value = "a shifted appliance leaves four steps of equal height",
      withExceptions = AssertionError.class)
  void stepMatchingRecoversNoChange() {
    SimulatedField field = new SimulatedField(SEED, plans);
    RunExposure exposure = new RunExposure(field.getCluster());

    field.execute();

    assertThat(exposure.computeFigures().get("recovered_percent").doubleValue()).isZero();
  }
}
