package org.treeplan.testkit.local;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.treeplan.cli.local.ClusterManifest.ProcessEntry;
import org.treeplan.cli.local.ExitCleanup;
import org.treeplan.cli.local.LocalCluster;
import org.treeplan.cli.local.LocalRun;
import org.treeplan.cli.local.PlanDirectory;
import org.treeplan.core.cost.Cost;
import org.treeplan.node.fault.LinkFaultInjector;
import org.treeplan.node.ledgerapi.OpenRunBody;
import org.treeplan.node.ledgerapi.RoundView;
import org.treeplan.node.ledgerapi.RunView;
import org.treeplan.testkit.benchmark.Workload;

@Timeout(600)
class HostKillIT {
  @Test
  void everyRoundIsTheSumOfTheAgentsAnswersWhenAHostIsKilledMidRun(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws Exception {
    PlanDirectory plans = TestClusters.writeHomes(directory, 3000);
    Workload workload = Workload.readFiles(plans);
    var spec = TestClusters.createSpec(plans, 5, true, List.of());
    try (ExitCleanup cleanup = new ExitCleanup()) {
      LocalCluster cluster = LocalCluster.start(directory.resolve("cluster"), spec, cleanup);
      // With a link delay, an iteration outlasts a status poll, so the kill precedes convergence.
      cluster.callHosts(
          (host, client) ->
              client.sendRequest(
                  "PUT", "/v1/faults/links", new LinkFaultInjector.Request(null, 10, null, 0)));
      OpenRunBody settings = new OpenRunBody();
      // A new root may need only one round, which must not also end the run.
      settings.finalize = OpenRunBody.Finalization.CUTOFF;
      settings.maxIterations = 40;
      settings.seed = 1L;
      LocalRun run =
          LocalRun.open(cluster, settings, Duration.ofSeconds(40), Duration.ofSeconds(90));

      RunView beforeKill =
          waitUntil(
              run, status -> getRoundNumber(status) >= 1 && status.tree().rootAgentId() != null);
      ProcessEntry target = cluster.getManifest().findHost(beforeKill.tree().rootAgentId());
      cluster.killProcess(target);
      // The ledger refuses the killed root's rounds from the next epoch on.
      int roundAtKill =
          getRoundNumber(
              waitUntil(run, status -> status.tree().epoch() > beforeKill.tree().epoch()));
      RunView duringOutage = waitUntil(run, status -> getRoundNumber(status) > roundAtKill);
      cluster.restartProcess(target);
      waitUntil(run, RunView::isFinal);

      assertThat(duringOutage.state()).isEqualTo("optimizing");
      assertThat(duringOutage.tree().epoch()).isGreaterThan(beforeKill.tree().epoch());
      List<RoundView> rounds = run.fetchRounds();
      assertThat(rounds)
          .extracting(RoundView::round)
          .isEqualTo(IntStream.range(0, rounds.size()).boxed().toList());
      assertThat(rounds)
          .extracting(round -> new Cost(round.cost().stream().map(BigInteger::new).toList()))
          .isSortedAccordingTo(Comparator.reverseOrder());
      assertThat(rounds.get(rounds.size() - 1).peakWatts())
          .isLessThan(rounds.get(roundAtKill).peakWatts());
      for (RoundView round : rounds) {
        var selections = run.fetchVerifiedSelections(round);
        assertThat(selections).hasSize(3000).allMatch(selection -> selection.planIndex() != null);
        workload.verifySelections(selections);
      }
    }
  }

  private static int getRoundNumber(RunView status) {
    return Objects.requireNonNullElse(status.latestRound(), -1);
  }

  private static RunView waitUntil(LocalRun run, Predicate<RunView> condition) throws Exception {
    while (true) {
      RunView status = run.fetchStatus();
      if (condition.test(status)) {
        return status;
      }
      assertThat(status.isFinal()).as("final too early: %s", status).isFalse();
      Thread.sleep(20);
    }
  }
}
