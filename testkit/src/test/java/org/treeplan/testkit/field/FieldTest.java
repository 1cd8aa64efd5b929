package org.treeplan.testkit.field;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.treeplan.cli.generate.HomeGenerator;
import org.treeplan.core.plan.PlanSet;

class FieldTest {
  @Test
  void joinsSlowAndLateHomesAndNamesFaultyDevices() {
    List<PlanSet> plans =
        IntStream.range(0, 600).mapToObj(agent -> HomeGenerator.generateHome(1, agent)).toList();
    Map<String, Number> figures = new SimulatedField(3, plans).execute();
    assertThat(figures.get("slow").intValue()).isGreaterThan(100);
    assertThat(figures).containsEntry("unjoined", 0L).containsEntry("unrevised", 0L);
    assertThat(figures.get("named_faulty").intValue()).isPositive();
    assertThat(figures.get("gap_percent").doubleValue()).isLessThan(2);
  }

  @Test
  void scoresAHomeThatIsLeftOutAtItsDefaultPlan() {
    PlanSet home = new PlanSet(new int[][] {{1000, 0}, {0, 1000}}, new long[2], 0);
    FieldScore score = new FieldScore(List.of(home, home), agent -> false);
    List<FieldScore.Assignment> rounds =
        List.of(
            new FieldScore.Assignment(agent -> -agent, new int[][] {{1000, 0}, {0, 0}}),
            new FieldScore.Assignment(agent -> agent, new int[][] {{1000, 0}, {0, 1000}}));
    assertThat(score.computeFigures(new double[] {5}, 0, rounds::get))
        .containsEntry("gap_percent", 100f)
        .containsEntry("unjoined", 1L)
        .doesNotContainKey("time_to_1_percent_s");
    assertThat(score.computeFigures(new double[] {5, 30}, 20, rounds::get))
        .containsEntry("time_to_1_percent_s", 10f);
  }
}
