package org.treeplan.testkit.fault;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.treeplan.cli.local.PlanDirectory;
import org.treeplan.testkit.benchmark.Workload;
import org.treeplan.testkit.history.Verdict;
import org.treeplan.testkit.local.TestClusters;

@Timeout(900)
class FaultDriverIT {
  @Test
  void historySatisfiesTheGuaranteesUnderFaults(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws Exception {
    PlanDirectory plans = TestClusters.writeHomes(directory, 1000);
    Workload workload = Workload.readFiles(plans);
    var spec = TestClusters.createSpec(plans, 4, true, List.of("-XX:TieredStopAtLevel=1"));

    Verdict verdict =
        new FaultDriver(workload, spec, 1)
            .runScenarios(
                List.of(Scenario.ISOLATE_ROOT_INBOUND, Scenario.PAUSE_LEADER, Scenario.KILL_ALL),
                directory.resolve("cluster"));

    assertThat(verdict.getViolatedProperties()).as("%s", verdict).isEmpty();
  }
}
