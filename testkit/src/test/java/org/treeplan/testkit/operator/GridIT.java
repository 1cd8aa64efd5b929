package org.treeplan.testkit.operator;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.treeplan.cli.Main;
import org.treeplan.cli.client.RunClient;
import org.treeplan.cli.local.ClusterManifest;
import org.treeplan.cli.local.ExitCleanup;
import org.treeplan.testkit.fault.FeederGrid;

/** A run that meets its limits, and an amendment for a limit of feeder_0 that cannot be met. */
@Timeout(600)
@Execution(ExecutionMode.SAME_THREAD)
class GridIT {
  private static final FeederGrid GRID = new FeederGrid(2000, 1500);
  private static final String RUN_COMMAND =
      "run --cutoff PT8M --start-at PT4M --finalize converged --max-iterations 40 --wait --date "
          + OperatorCluster.DATE;
  private static final String EXPORT_COMMAND = "export --date " + OperatorCluster.DATE;
  private static final String AMENDMENT = OperatorCluster.DATE + "-2";
  private static final String WARNING = "Node feeder_0 exceeds its import limit of 600,000 W";
  private static final ExitCleanup CLEANUP = new ExitCleanup();

  @TempDir static Path directory;
  private static OperatorCluster cluster;
  private static RunClient runs;

  @BeforeAll
  @Timeout(1200)
  static void completeRuns() throws Exception {
    cluster = new OperatorCluster(directory, GRID.agentCount(), 1, CLEANUP);
    runs = new RunClient(cluster.ledger);
    setGrid(GRID.computeFeederLimitWatts());
    assertThat(cluster.readOutput(RUN_COMMAND)).contains("met at 3 of 3 enforced nodes");
    setGrid(600_000);
    var amendment = cluster.runCommand(RUN_COMMAND);
    assertThat(amendment.exitStatus()).isEqualTo(3);
    assertThat(amendment.output()).contains("Amends", "NOT MET at 1 of 3", WARNING);
  }

  @AfterAll
  static void stopCluster() throws Exception {
    CLEANUP.close();
  }

  @Test
  void amendmentInheritsTheNodeTotals() throws Exception {
    assertThat(runs.getRound(AMENDMENT, 0).nodes())
        .hasSize(3)
        .usingRecursiveComparison()
        .isEqualTo(runs.getLatestRound(OperatorCluster.DATE + "-1").nodes());
  }

  @Test
  void exportsOneNodeAndOnePrognosisPerNode() throws Exception {
    long[] expected = runs.getLatestRound(AMENDMENT).nodes().get(2).totalWatts();
    for (String command :
        List.of(EXPORT_COMMAND, "export --from %1$s --to %1$s".formatted(OperatorCluster.DATE))) {
      assertThat(
              cluster
                  .readOutput(command + " --node feeder_1")
                  .lines()
                  .skip(1)
                  .mapToLong(line -> Long.parseLong(line.replaceAll(".*,", "")))
                  .toArray())
          .isEqualTo(expected);
    }
    assertThat(cluster.runCommand(EXPORT_COMMAND + " --node other").errorOutput())
        .contains("no total for node 'other'");

    Path outputDirectory = directory.resolve("prognoses");
    String uftp =
        EXPORT_COMMAND
            + " --format uftp --sender-domain a.example --recipient-domain b.example --output "
            + outputDirectory;
    assertThat(cluster.runCommand(uftp).errorOutput()).contains("'substation'", "entity address");
    cluster.readOutput(uftp + " --congestion-point ea1.2027-01.example.b:{node}");
    assertThat(outputDirectory.toFile().list()).hasSize(3);
    assertThat(outputDirectory.resolve(AMENDMENT + "_feeder_1.xml"))
        .content()
        .contains(
            "CongestionPoint=\"ea1.2027-01.example.b:feeder_1\"",
            "Revision=\"" + OperatorCluster.DATE.replace("-", "") + "0020003\"",
            "Start=\"96\" Power=\"" + expected[95] + "\"");
  }

  @Test
  void drawsTheNodesAndTheirLimits() throws Exception {
    try (TestBrowser browser = new TestBrowser()) {
      browser.page.navigate(getReplica().url());
      browser.signIn(cluster.manifest.operatorToken());
      browser.assertText("#run-warnings", WARNING);
      browser.assertText("#node-title", "feeder_0");
      browser.saveScreenshot("grid");

      browser.page.click("#nodes button[value=feeder_1]");
      browser.assertText("#node-title", "feeder_1");
      long[] expected = runs.getLatestRound(AMENDMENT).nodes().get(2).totalWatts();
      assertThat(browser.page.evaluate("charts.get('node-chart').plot.data[2].slice(0, 96)"))
          .hasToString(Arrays.toString(expected));
      assertThat(browser.page.evaluate("charts.get('node-chart').plot.data[3][0]"))
          .isEqualTo(1_500_000);
      browser.usePhoneViewport();
      browser.saveScreenshot("grid-phone");
      assertThat(browser.scriptErrors).isEmpty();
    }
  }

  @Test
  void restoresTheGridAndTheNodeTotals() throws Exception {
    String grid = cluster.readOutput("grid show");
    var round = cluster.ledger.getJson("/v1/runs/" + AMENDMENT + "/rounds/latest");

    runAtReplica("backup", "--output");
    cluster.faults.killProcesses(List.of(getReplica()));
    Files.move(Path.of(getReplica().dataDirectory()), directory.resolve("lost-data"));
    runAtReplica("restore", "--input");
    cluster.faults.recoverProcesses(List.of(getReplica()));

    assertThat(cluster.readOutput("grid show"))
        .isEqualTo(grid)
        .contains("feeder_0,substation,600,600,1000,enforced");
    assertThat(cluster.ledger.getJson("/v1/runs/" + AMENDMENT + "/rounds/latest")).isEqualTo(round);
  }

  private static void runAtReplica(String command, String archiveOption) {
    List<String> arguments = getReplica().command();
    String configDirectory = arguments.get(arguments.indexOf("--config") + 1);
    assertThat(
            Main.createCommandLine()
                .execute(
                    command,
                    "--config",
                    configDirectory,
                    archiveOption,
                    directory.resolve("backup.zip").toString()))
        .isZero();
  }

  private static ClusterManifest.ProcessEntry getReplica() {
    return cluster.manifest.listProcesses(ClusterManifest.Role.LEDGER).get(0);
  }

  private static void setGrid(long firstLimitWatts) throws Exception {
    GRID.writeFiles(directory.resolve("grid"), firstLimitWatts);
    assertThat(cluster.readOutput("grid set " + directory.resolve("grid")))
        .contains("3 of 3 nodes are enforced");
  }
}
