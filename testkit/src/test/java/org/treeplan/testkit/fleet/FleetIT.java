package org.treeplan.testkit.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.treeplan.cli.local.ClusterSpec;
import org.treeplan.cli.local.ExitCleanup;
import org.treeplan.cli.local.LocalRun;
import org.treeplan.cli.local.PlanDirectory;
import org.treeplan.node.enrollment.HostSpec;
import org.treeplan.testkit.local.TestClusters;

class FleetIT {
  private static final int HOME_COUNT = 120;

  @TempDir Path directory;

  @Test
  void countsEveryHomeAfterHalfOfThemRestart() throws Exception {
    PlanDirectory plans = TestClusters.writeHomes(directory, HOME_COUNT);
    ClusterSpec spec = TestClusters.createSpec(plans, 0, false, List.of());
    try (ExitCleanup cleanup = new ExitCleanup()) {
      LocalFleetCluster cluster =
          LocalFleetCluster.start(directory.resolve("cluster"), spec, 0, cleanup);
      cluster.setStoppedHomes(
          plans.agents().stream()
              .map(HostSpec.Agent::id)
              .limit(HOME_COUNT / 2)
              .collect(Collectors.toSet()));
      assertThat(cluster.fetchTransferredBytes()).hasSize(HOME_COUNT / 2);
      cluster.setStoppedHomes(Set.of());

      LocalRun run = TestRuns.openRun(cluster, spec);
      TestRuns.assertAllHomesCounted(run, plans);
    }
  }
}
