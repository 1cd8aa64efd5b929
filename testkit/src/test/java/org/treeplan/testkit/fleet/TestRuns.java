package org.treeplan.testkit.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.treeplan.cli.local.ClusterClient;
import org.treeplan.cli.local.ClusterSpec;
import org.treeplan.cli.local.LocalRun;
import org.treeplan.cli.local.PlanDirectory;
import org.treeplan.node.hostapi.HostSelections.AgentEntry;
import org.treeplan.node.ledgerapi.OpenRunBody;
import org.treeplan.node.ledgerapi.RoundView;
import org.treeplan.node.ledgerapi.RunView;
import org.treeplan.testkit.benchmark.Workload;

/** Runs that start when all homes have joined and end when they converge. */
final class TestRuns {
  private TestRuns() {}

  static LocalRun openRun(ClusterClient cluster, ClusterSpec spec)
      throws IOException, InterruptedException {
    OpenRunBody body = new OpenRunBody();
    body.date = spec.day().date();
    body.slotCount = spec.plans().slotCount();
    body.finalize = OpenRunBody.Finalization.CONVERGED;
    return new LocalRun(cluster, body, Duration.ofMinutes(2), Duration.ofMinutes(4));
  }

  /**
   * Waits for the final round, in which each home must have a plan of its file and the total must
   * be exact.
   */
  static void assertAllHomesCounted(LocalRun run, PlanDirectory plans)
      throws IOException, InterruptedException {
    for (RunView status = run.fetchStatus(); !status.isFinal(); status = run.fetchStatus()) {
      assertThat(status.isAbandoned()).isFalse();
      Thread.sleep(200);
    }
    List<RoundView> rounds = run.fetchRounds();
    RoundView finalRound = rounds.get(rounds.size() - 1);
    List<AgentEntry> selections = run.fetchVerifiedSelections(finalRound);
    assertThat(selections)
        .hasSize(plans.agents().size())
        .allMatch(home -> home.planIndex() != null);
    Workload.readFiles(plans).verifySelections(selections);
    assertThat(finalRound.peakWatts()).isLessThan(rounds.get(0).peakWatts());
  }
}
