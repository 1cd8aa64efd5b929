package org.treeplan.testkit.fault;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.treeplan.cli.client.ApiClient;
import org.treeplan.cli.client.RunClient;
import org.treeplan.cli.grid.GridFiles;
import org.treeplan.cli.grid.GridText;
import org.treeplan.node.ledgerapi.GridBody;
import org.treeplan.node.ledgerapi.NodeInputsBody;
import org.treeplan.node.ledgerapi.RoundView;
import org.treeplan.node.ledgerapi.RunView;
import org.treeplan.protocol.run.TreeSettings;
import org.treeplan.testkit.benchmark.StandardFaults;

/**
 * A run with feeder limits, a small zone and other load, and its amendment for a lower limit, both
 * under the standard faults.
 */
record GridScenario(FaultCluster cluster, FaultRun run, Random random) {
  private static final long LIMIT_WATTS_PER_HOME = 1300;
  private static final int TRANSFORMER_HOME_COUNT = 100;
  private static final long OTHER_LOAD_KILOWATTS = 5;

  void injectFaults() throws IOException, InterruptedException {
    DayScenarios day = new DayScenarios(cluster, run, random);
    FeederGrid grid = new FeederGrid(cluster.listAgentIds().size(), LIMIT_WATTS_PER_HOME);
    day.submitPlans();
    setGrid(1, grid, grid.computeFeederLimitWatts());
    run.finishRun(day.openRunByCli());
    requireMetLimits(grid);

    setGrid(2, grid, fetchFirstFeederPeakWatts() * 97 / 100);
    StandardFaults faults = day.openRunByCli();
    day.restartProcesses(run.orderReplicas().subList(0, 1), () -> run.finishRun(faults));
    requireMetLimits(grid);
    cluster.local().getLedgerClient().sendRequest("DELETE", "/v1/grid", null);
  }

  private void setGrid(int runNumber, FeederGrid grid, long firstLimitWatts)
      throws IOException, InterruptedException {
    Path directory =
        cluster.local().getSpec().plans().path().resolve("grid-" + run.getDate() + "-" + runNumber);
    grid.writeFiles(directory, firstLimitWatts);
    addTransformer(directory);
    ApiClient ledger = cluster.local().getLedgerClient();
    ledger.sendRequest(
        "PUT",
        "/v1/grid",
        new GridBody(GridFiles.readGrid(directory, null).nodes(), TreeSettings.DEFAULT_MIN_MOVERS));
    long[] otherWatts = new long[cluster.local().getSpec().day().getSlotCount()];
    Arrays.fill(otherWatts, 1000 * OTHER_LOAD_KILOWATTS);
    ledger.sendRequest(
        "PATCH",
        "/v1/inputs/" + run.getDate() + "/nodes",
        new NodeInputsBody(List.of(new NodeInputsBody.Node("feeder_1", null, null, otherWatts))));
  }

  /** Also writes the history checker's ground truth for the options and the other load. */
  private static void addTransformer(Path directory) throws IOException {
    Files.write(
        directory.resolve("grid.csv"),
        List.of("transformer,feeder_1,400,400"),
        StandardOpenOption.APPEND);
    List<String> homes = new ArrayList<>(Files.readAllLines(directory.resolve("homes.csv")));
    IntStream.range(0, homes.size())
        .filter(row -> homes.get(row).endsWith(",feeder_1"))
        .limit(TRANSFORMER_HOME_COUNT)
        .forEach(row -> homes.set(row, homes.get(row).replace("feeder_1", "transformer")));
    Files.write(directory.resolve("homes.csv"), homes);
    Files.write(
        directory.resolve("options.csv"),
        List.of("min_node_movers", String.valueOf(TreeSettings.DEFAULT_MIN_MOVERS)));
    Files.write(
        directory.resolve("other-load.csv"),
        List.of("node_id,kw", "feeder_1," + OTHER_LOAD_KILOWATTS));
  }

  private long fetchFirstFeederPeakWatts() throws IOException, InterruptedException {
    RoundView.NodeTotal feeder =
        new RunClient(cluster.local().getLedgerClient())
            .getLatestRound(run.fetchStatus().id())
            .nodes()
            .get(1);
    return LongStream.concat(
            Arrays.stream(feeder.totalWatts()), Arrays.stream(feeder.lookaheadWatts()))
        .max()
        .orElseThrow();
  }

  private void requireMetLimits(FeederGrid grid) throws IOException, InterruptedException {
    RunView status = run.fetchStatus();
    if (status.nodes().size() != grid.countFeeders() + 2
        || status.nodes().stream().anyMatch(node -> !node.violations().isEmpty())) {
      throw new IllegalStateException(
          "run "
              + status.id()
              + " enforces "
              + status.nodes().size()
              + " nodes. "
              + GridText.describeLimits(status));
    }
  }
}
