package org.treeplan.protocol.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.optimize.SearchSettings;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.protocol.run.TreeSettings;

/** {@code -Dtreeplan.homeCount} and {@code -Dtreeplan.seed} select other homes. */
@Execution(ExecutionMode.CONCURRENT)
class GeneratedPeakTest {
  @ParameterizedTest
  @EnumSource
  void theSearchReachesNearlyTheSavingOfACentralSchedule(DescribedHome.Mix mix) {
    var random = new SplittableRandom(Long.getLong("treeplan.seed", 1));
    List<DescribedHome> homes =
        Stream.generate(() -> DescribedHome.drawHome(mix, random))
            .limit(Integer.getInteger("treeplan.homeCount", 3000))
            .toList();
    long startNanos = System.nanoTime();
    List<PlanSet> plans = homes.stream().map(DescribedHome::generatePlans).toList();
    double millisPerHome = (System.nanoTime() - startNanos) / 1e6 / homes.size();
    var model =
        new SearchModel(
            plans,
            plans.size(),
            SearchSettings.create(Objective.of("peak")),
            TreeSettings.create(12, 512, 32, 7));
    double defaultPeak = findPeak(model);
    model.runUntilConverged();

    double bound = CentralSchedule.computePeakBound(homes);
    double lostShare = (findPeak(model) - bound) / (defaultPeak - bound);
    System.out.printf(
        "%s: default %.0f W, searched %.0f W, central bound %.0f W, lost %.2f%%, %.2f ms per home%n",
        mix, defaultPeak, findPeak(model), bound, 100 * lostShare, millisPerHome);
    assertThat(lostShare).isBetween(-0.001, 0.03);
  }

  private static double findPeak(SearchModel model) {
    return (double)
        Arrays.stream(Aggregate.getWatts(model.getCommittedTotal())).max().orElseThrow();
  }
}
