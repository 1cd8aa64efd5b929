package org.treeplan.cli.solve;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.treeplan.cli.local.LocalCluster;
import org.treeplan.cli.local.LocalRun;
import org.treeplan.node.ledgerapi.OpenRunBody;
import org.treeplan.node.ledgerapi.RoundView;
import org.treeplan.node.ledgerapi.RunView;

/** Runs a local cluster's plans to convergence and prints the progress. */
public final class Solver {
  private static final long POLL_INTERVAL_MILLIS = 100;
  private static final int POLLS_PER_PROGRESS_LINE = 5;

  private Solver() {}

  /** Returns the verified result. The cutoff of the run is {@code timeout} from now. */
  public static SolveResult solvePlans(
      LocalCluster cluster, OpenRunBody settings, Duration timeout, @Nullable Double unitlessScale)
      throws IOException, InterruptedException {
    settings.finalize = OpenRunBody.Finalization.CONVERGED;
    LocalRun run = LocalRun.open(cluster, settings, timeout.dividedBy(2), timeout);
    RunView status = run.fetchStatus();
    String lastProgress = "";
    for (int pollCount = 0; !status.isFinal(); pollCount++) {
      cluster.requireAllAlive();
      String progress = describeProgress(status, unitlessScale);
      if (pollCount % POLLS_PER_PROGRESS_LINE == 0 && !progress.equals(lastProgress)) {
        ProgressLog.printStep(progress);
        lastProgress = progress;
      }
      Thread.sleep(POLL_INTERVAL_MILLIS);
      status = run.fetchStatus();
    }
    List<RoundView> rounds = run.fetchRounds();
    RoundView finalRound = rounds.get(rounds.size() - 1);
    if (finalRound.standardProfileCount() > 0) {
      throw new IOException(
          "%s of %s agents had not joined when the run became final; raise --timeout or lower --min-movers"
              .formatted(finalRound.standardProfileCount(), finalRound.agentCount()));
    }
    ProgressLog.printStep(
        "Round " + finalRound.round() + " is final; summing the agents' selections");
    return new SolveResult(run, status, rounds, run.fetchVerifiedSelections(finalRound));
  }

  private static String describeProgress(RunView status, @Nullable Double unitlessScale) {
    Long peakWatts = status.peakWatts();
    return peakWatts == null
        ? "Joining: " + status.joinedCount() + " of " + status.agentCount() + " agents"
        : "Round "
            + status.latestRound()
            + ": "
            + ResultSummary.describePeak(peakWatts, status.lowerBoundWatts(), unitlessScale);
  }
}
