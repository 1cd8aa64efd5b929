package org.treeplan.testkit.operator;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.treeplan.cli.client.RunClient;
import org.treeplan.cli.local.ClusterManifest;
import org.treeplan.cli.local.ExitCleanup;
import org.treeplan.node.config.ClientConfig;
import org.treeplan.node.ledgerapi.RoundView;
import org.treeplan.node.ledgerapi.RunView;

/** One run of 1,200 homes on 12 transformers, in which the first host's 300 refuse small zones. */
@Timeout(600)
@Execution(ExecutionMode.SAME_THREAD)
class SmallZonesIT {
  private static final int AGENT_COUNT = 1200;
  private static final int TRANSFORMER_COUNT = 12;
  private static final String RUN_ID = OperatorCluster.DATE + "-1";
  private static final String EXPORT_COMMAND = "export --date " + OperatorCluster.DATE + " --node ";
  private static final ExitCleanup CLEANUP = new ExitCleanup();

  @TempDir static Path directory;
  private static OperatorCluster cluster;
  private static RunClient runs;

  @BeforeAll
  @Timeout(600)
  static void completeRun() throws Exception {
    cluster = new OperatorCluster(directory, AGENT_COUNT, 1, CLEANUP);
    runs = new RunClient(cluster.ledger);
    writeRows(
        "grid.csv",
        "node_id,parent_id,import_limit_kw,export_limit_kw\nfeeder,,9000,9000",
        TRANSFORMER_COUNT,
        node -> "t" + node + ",feeder,900,900");
    writeRows(
        "homes.csv",
        "agent_id,node_id",
        AGENT_COUNT,
        agent -> agent + ",t" + agent % TRANSFORMER_COUNT);
    writeRows(
        "load.csv",
        "time,t1 (kW),t10 (kW)",
        24,
        hour -> "%02d:00,%d,7".formatted(hour, hour == 18 ? 900 : 0));
    assertThat(cluster.readOutput("grid set " + directory + " --min-node-movers 5"))
        .contains("13 of 13 nodes are enforced");
    cluster.readOutput(
        "inputs set --date %s --node t1 --node t10 --other-load %s --other-load-column {node}"
            .formatted(OperatorCluster.DATE, directory.resolve("load.csv")));

    cluster.firstHost.sendRequest("PUT", "/v1/agents/0/privacy", Map.of("min_movers", 32));
    while (cluster.ledger.getJson("/v1/grid").get("estimated_count").asInt() == 0) {
      Thread.sleep(50);
    }
    var result =
        cluster.runCommand(
            "run --cutoff PT8M --start-at PT4M --finalize converged --max-iterations 4 --wait --date "
                + OperatorCluster.DATE);
    assertThat(result.exitStatus()).as(result.errorOutput()).isEqualTo(3);
    assertThat(result.output())
        .contains("NOT MET at 1 of 13", "Node t1 exceeds", "(18:00-19:00)", "larger zone: 300.");
    cluster.readOutput(
        "enroll credential create dso --node feeder --output " + directory.resolve("dso"));
  }

  @AfterAll
  static void stopCluster() throws Exception {
    CLEANUP.close();
  }

  @Test
  void countsHomesWithAHigherFloorInTheFeeder() throws Exception {
    RunView run = runs.getRun(RUN_ID);
    RoundView round = runs.getLatestRound(RUN_ID);

    assertThat(run.joinedCount()).isEqualTo(AGENT_COUNT);
    assertThat(run.nodes().subList(1, 13))
        .allMatch(
            node -> node.homeCount() == 75 && node.estimatedCount() == 25 && node.restricted());
    assertThat(round.nodes().get(0).totalWatts()).isEqualTo(round.totalWatts());
    assertThat(round.nodes().get(1).otherLoadWatts()[0]).isPositive();
  }

  @Test
  void exportsASmallNodeOnlyForTheOperator() throws Exception {
    Path credentials = directory.resolve("dso");

    RoundView.NodeTotal node = runs.getLatestRound(RUN_ID).nodes().get(2);
    var export = cluster.runCommand(EXPORT_COMMAND + "t1");
    assertThat(export.output().lines().skip(1).findFirst().orElseThrow())
        .endsWith("," + (node.totalWatts()[0] + node.estimatedWatts()[0]));
    assertThat(export.errorOutput()).contains("25 of its homes at their standard profiles");
    assertThat(OperatorCluster.runCommandAs(credentials, EXPORT_COMMAND + "t1").errorOutput())
        .contains("only an operator credential");
    assertThat(OperatorCluster.runCommandAs(credentials, EXPORT_COMMAND + "feeder").output())
        .isEqualTo(cluster.readOutput(EXPORT_COMMAND + "feeder"));
    assertThat(OperatorCluster.runCommandAs(credentials, "status").output())
        .contains("NOT MET at 1 of 13");
    assertThat(OperatorCluster.runCommandAs(credentials, "enroll list").exitStatus()).isNotZero();
  }

  @Test
  void showsAndClearsTheInputsOfNodes() throws IOException {
    String options = " --date " + OperatorCluster.DATE;
    writeRows("solar.csv", "time,generation (kW)", 24, hour -> "%02d:00,50".formatted(hour));
    assertThat(
            cluster
                .runCommand(
                    "inputs set --node t1 --other-load " + directory.resolve("solar.csv") + options)
                .errorOutput())
        .contains("may hold production");

    assertThat(cluster.readOutput("inputs show" + options))
        .contains("\"t1\"", "900000", "\"t10\"", "7000");
    cluster.readOutput("inputs clear --node t1" + options);
    assertThat(cluster.readOutput("inputs show" + options))
        .contains("\"t10\"")
        .doesNotContain("\"t1\"");
  }

  @Test
  void drawsNoSmallNodeForAGridOperator() throws Exception {
    try (TestBrowser browser = new TestBrowser()) {
      browser.page.navigate(
          cluster.manifest.listProcesses(ClusterManifest.Role.LEDGER).get(0).url());
      browser.signIn(ClientConfig.read(directory.resolve("dso")).token());

      browser.assertText("#node-title", "feeder");
      browser.assertText("#nodes", "Over a limit");
      browser.assertText("#nodes", "25 estimated");
      assertThat(browser.page.isDisabled("#nodes button[value=t1]")).isTrue();
      browser.saveScreenshot("small-zones");

      cluster.readOutput(
          "enroll credential create street --node t1 --output " + directory.resolve("street"));
      browser.page.click("#sign-out");
      browser.signIn(ClientConfig.read(directory.resolve("street")).token());
      browser.assertText("#nodes", "Over a limit");
      assertThat(browser.page.locator("#nodes tr").count()).isOne();
      assertThat(browser.page.isHidden("#node-chart")).isTrue();
      assertThat(browser.scriptErrors).isEmpty();
    }
  }

  private static void writeRows(
      String name, String header, int rowCount, IntFunction<String> formatRow) throws IOException {
    Files.write(
        directory.resolve(name),
        Stream.concat(Stream.of(header), IntStream.range(0, rowCount).mapToObj(formatRow))
            .toList());
  }
}
