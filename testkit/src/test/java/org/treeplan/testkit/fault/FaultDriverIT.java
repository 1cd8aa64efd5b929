package org.treeplan.testkit.fault;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.treeplan.cli.generate.PlanFileWriter;
import org.treeplan.cli.local.ClusterSpec;
import org.treeplan.cli.local.PlanDirectory;
import org.treeplan.protocol.run.TreeSettings;
import org.treeplan.testkit.benchmark.Workload;
import org.treeplan.testkit.history.Verdict;

@Timeout(900)
class FaultDriverIT {
  @Test
  void historySatisfiesTheGuaranteesUnderFaults(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws Exception {
    PlanFileWriter.writeHomes(directory.resolve("plans"), 1, IntStream.range(0, 1000));
    PlanDirectory plans =
        PlanDirectory.validateFiles(directory.resolve("plans"), PlanFileWriter.WATTS_PER_UNIT);
    Workload workload = Workload.readFiles(plans);
    var spec =
        new ClusterSpec(
            plans,
            ClusterSpec.createNominalDay(),
            1,
            4,
            3,
            TreeSettings.DEFAULT_MIN_MOVERS,
            true,
            List.of("-XX:TieredStopAtLevel=1"));

    Verdict verdict =
        new FaultDriver(workload, spec, 1)
            .runScenarios(
                List.of(Scenario.ISOLATE_ROOT_INBOUND, Scenario.PAUSE_LEADER, Scenario.KILL_ALL),
                directory.resolve("cluster"));

    assertThat(verdict.getViolatedProperties()).as("%s", verdict).isEmpty();
  }
}
