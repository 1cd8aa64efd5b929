package org.treeplan.testkit.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.testkit.operator.OperatorCluster.DATE;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.treeplan.cli.client.RunClient;
import org.treeplan.cli.local.ExitCleanup;

class PeriodExportIT {
  private static final int AGENT_COUNT = 70;

  @Test
  @Timeout(600)
  void exportsANodeThatAnAmendmentAdded(@TempDir Path directory, @TempDir Path grid)
      throws Exception {
    try (var cleanup = new ExitCleanup()) {
      var cluster = new OperatorCluster(directory, AGENT_COUNT, 1, cleanup);
      String runCommand =
          "run --cutoff PT4M --finalize converged --max-iterations 2 --wait --date " + DATE;
      cluster.readOutput(runCommand);
      Files.writeString(
          grid.resolve("grid.csv"),
          "node_id,parent_id,import_limit_kw,export_limit_kw\nnorth,,1000,1000\n");
      Files.writeString(
          grid.resolve("homes.csv"),
          IntStream.range(0, AGENT_COUNT)
              .mapToObj(agent -> agent + ",north\n")
              .collect(Collectors.joining("", "agent_id,node_id\n", "")));
      cluster.readOutput("grid set " + grid);
      cluster.readOutput(runCommand);

      String csv = cluster.readOutput("export --from %1$s --to %1$s --node north".formatted(DATE));

      // Two commas enclose the blank before_watts.
      assertThat(
              csv.lines()
                  .skip(1)
                  .mapToLong(line -> Long.parseLong(line.replaceAll(".*,,", "")))
                  .toArray())
          .isEqualTo(new RunClient(cluster.ledger).getLatestRound(DATE + "-2").totalWatts());
    }
  }
}
