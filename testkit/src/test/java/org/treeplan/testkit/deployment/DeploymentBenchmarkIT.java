package org.treeplan.testkit.deployment;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.LocalDate;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.treeplan.cli.client.RunClient;
import org.treeplan.cli.generate.PlanFileWriter;
import org.treeplan.cli.local.ClusterManifest;
import org.treeplan.cli.local.ClusterSpec;
import org.treeplan.cli.local.ExitCleanup;
import org.treeplan.cli.local.LocalCluster;
import org.treeplan.cli.local.PlanDirectory;
import org.treeplan.node.ledgerapi.RunView;
import org.treeplan.protocol.run.TreeSettings;
import org.treeplan.testkit.benchmark.BenchmarkCommand;
import picocli.CommandLine;

@Timeout(600)
class DeploymentBenchmarkIT {
  @Test
  void takesTheNextUnusedDateAndRejectsAnswersOfAnotherWorkload(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws Exception {
    PlanFileWriter.writeHomes(directory.resolve("plans"), 1, IntStream.range(0, 400));
    PlanDirectory plans =
        PlanDirectory.validateFiles(directory.resolve("plans"), PlanFileWriter.WATTS_PER_UNIT);
    var spec =
        new ClusterSpec(
            plans,
            ClusterSpec.createNominalDay(),
            2,
            4,
            3,
            TreeSettings.DEFAULT_MIN_MOVERS,
            true,
            List.of());
    try (ExitCleanup cleanup = new ExitCleanup()) {
      LocalCluster cluster = LocalCluster.start(directory.resolve("cluster"), spec, cleanup);
      Path deployment = directory.resolve("cluster/deployment");
      assertThat(new CommandLine(new ManifestCommand()).execute(deployment.toString())).isZero();

      assertThat(runBenchmark(deployment, spec.day().date(), 1)).isZero();
      assertThat(runBenchmark(deployment, spec.day().date(), 2)).isOne();

      for (LocalDate date : spec.listDates()) {
        assertThat(new RunClient(cluster.getLedgerClient()).listRuns(date))
            .singleElement()
            .matches(RunView::isFinal);
      }
    }
  }

  private static int runBenchmark(Path deployment, LocalDate firstDate, int seed) {
    return new CommandLine(new BenchmarkCommand())
        .execute(
            "--manifest=" + deployment.resolve(ClusterManifest.FILE_NAME),
            "--first-date=" + firstDate,
            "--seed=" + seed,
            "--agents=400",
            "--scenarios=RUNS",
            "--runs=1",
            "--run-options={\"max_iterations\": 5}");
  }
}
