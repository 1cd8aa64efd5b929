package org.treeplan.testkit.simulation.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.testkit.simulation.EventQueue.SECOND;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.optimize.SearchSettings;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.run.TreeSettings;
import org.treeplan.testkit.simulation.ClusterShape;
import org.treeplan.testkit.simulation.LinkModel;

class ReferenceCheckerTest {
  @Test
  void acceptsOnlyTheDefaultPlanMinusAnotherVersionsShift() {
    Objective peak = Objective.of("peak");
    RunRequest request =
        new CheckedCluster(1, new ClusterShape(8, 4, 0, 3, 2, LinkModel.DATA_CENTER))
            .createRequest(
                1,
                TreeSettings.create(4, 4, 1, 1),
                SearchSettings.create(peak),
                SECOND,
                60 * SECOND,
                true)
            .withLookahead(1, peak)
            .withLookaheadIncluded(true);
    PlanSet first = new PlanSet(new int[][] {{5, 0, 0}, {0, 0, 5}}, new long[2], 0);
    PlanSet revised = new PlanSet(new int[][] {{1, 1, 6}, {1, 6, 1}}, new long[2], 0);
    var checker = new ReferenceChecker(request, List.of(revised, first));

    assertThat(List.of(revised.getWatts(0), new int[] {6, 1, 1}))
        .allMatch(watts -> checker.isReference(watts, revised));
    assertThat(List.of(first.getWatts(0), revised.getWatts(1), new int[] {6, 1, 2}))
        .noneMatch(watts -> checker.isReference(watts, revised));

    PlanSet keeping = new PlanSet(new int[][] {{0, 7, 0}, {0, 0, 5}}, new long[2], 0);
    assertThat(
            new ReferenceChecker(request, List.of(keeping, first))
                .isReference(first.getWatts(0), keeping))
        .isTrue();
  }
}
