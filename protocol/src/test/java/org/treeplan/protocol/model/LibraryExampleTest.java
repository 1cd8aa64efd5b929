package org.treeplan.protocol.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.optimize.SearchSettings;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.protocol.run.TreeSettings;

/** The example of docs/costs.md. */
class LibraryExampleTest {
  @Test
  void minimizesAProvidedCost() {
    PlanSet home = new PlanSet(new int[][] {{2000, -1000}, {-1000, 2000}}, new long[2], 0);
    List<PlanSet> homes = Collections.nCopies(40, home);
    SearchSettings search = SearchSettings.create(Objective.of("import"));
    var model = new SearchModel(homes, homes.size(), search, TreeSettings.create(4, 4, 1, 7));
    model.runUntilConverged();

    assertThat(Aggregate.getWatts(model.getCommittedTotal())).containsExactly(20_000, 20_000);
    assertThat(Arrays.stream(model.getCommittedSelections()).sum()).isEqualTo(20);
  }
}
