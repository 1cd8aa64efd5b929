package org.treeplan.testkit.fault;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import java.util.stream.LongStream;
import org.treeplan.cli.client.RunClient;
import org.treeplan.cli.grid.GridFiles;
import org.treeplan.cli.grid.GridText;
import org.treeplan.node.ledgerapi.RoundView;
import org.treeplan.node.ledgerapi.RunView;
import org.treeplan.testkit.benchmark.StandardFaults;

/** A run with feeder limits and its amendment for a lower one, both under the standard faults. */
record GridScenario(FaultCluster cluster, FaultRun run, Random random) {
  private static final long LIMIT_WATTS_PER_HOME = 1300;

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
    cluster
        .local()
        .getLedgerClient()
        .sendRequest("PUT", "/v1/grid", GridFiles.readGrid(directory, null));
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
    if (status.nodes().size() != grid.countFeeders() + 1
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
