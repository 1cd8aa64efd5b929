package org.treeplan.testkit.local;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.treeplan.cli.local.ClusterManifest;
import org.treeplan.cli.local.ExitCleanup;
import org.treeplan.cli.local.LocalCluster;
import org.treeplan.cli.local.ProcessLayout;
import org.treeplan.cli.solve.Solver;
import org.treeplan.node.ledgerapi.OpenRunBody;

@Timeout(300)
class SharedProcessIT {
  @Test
  void solvesWithOneProcessEachForHostsGatewaysAndReplicas(@TempDir Path directory)
      throws Exception {
    var spec =
        TestClusters.createSpec(TestClusters.writeHomes(directory, 200), 5, false, List.of())
            .withLayout(new ProcessLayout(1, 2, 1, 1));
    try (ExitCleanup cleanup = new ExitCleanup()) {
      LocalCluster cluster = LocalCluster.start(directory.resolve("cluster"), spec, cleanup);
      OpenRunBody settings = new OpenRunBody();
      settings.maxIterations = 5;

      var result = Solver.solvePlans(cluster, settings, Duration.ofMinutes(4), null);

      assertThat(result.selections()).hasSize(200);
      assertThat(cluster.getManifest().processes()).hasSize(3 + 2 + 5);
      assertThat(
              cluster.getManifest().processes().stream()
                  .map(ClusterManifest.ProcessEntry::pid)
                  .distinct())
          .hasSize(3);
    }
  }
}
