package org.treeplan.testkit.fault;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutionException;
import java.util.stream.Collectors;
import org.treeplan.cli.local.ClusterManifest;
import org.treeplan.cli.local.ClusterSpec;
import org.treeplan.cli.local.ExitCleanup;
import org.treeplan.node.ledgerapi.RunView;
import org.treeplan.testkit.benchmark.Workload;
import org.treeplan.testkit.history.Deployment;
import org.treeplan.testkit.history.Exemptions;
import org.treeplan.testkit.history.HistoryChecker;
import org.treeplan.testkit.history.Recorder;
import org.treeplan.testkit.history.Verdict;

/**
 * Runs scenarios in sequence on one cluster while a recorder queries it, and checks the history.
 */
record FaultDriver(Workload workload, ClusterSpec spec, long seed) {
  private static final int LEDGER_QUERIES_PER_SECOND = 60;
  private static final int HOST_QUERIES_PER_SECOND = 15;
  private static final Duration SWEEP_RETRY_TIMEOUT = Duration.ofSeconds(60);

  /** Stops at the first scenario that fails. {@code directory} must be new. */
  Verdict runScenarios(List<Scenario> scenarios, Path directory)
      throws IOException, InterruptedException, ExecutionException {
    Path historyFile = directory.resolve("history.jsonl");
    String failure = null;
    List<FaultRun> runs = new ArrayList<>();
    try (ExitCleanup cleanup = new ExitCleanup()) {
      FaultCluster cluster =
          FaultCluster.start(directory, spec.withDayCount(scenarios.size()), cleanup);
      Deployment deployment =
          Deployment.read(directory.resolve(ClusterManifest.FILE_NAME))
              .withAgentTokens(cluster.readAgentTokens());
      Recorder recorder =
          cleanup.addResource(new Recorder(deployment, spec.plans().path(), historyFile));
      recorder.startClients(LEDGER_QUERIES_PER_SECOND, HOST_QUERIES_PER_SECOND);
      for (int index = 0; index < scenarios.size() && failure == null; index++) {
        try {
          Scenario scenario = scenarios.get(index);
          Random random =
              new Random(new SplittableRandom(seed ^ scenario.name().hashCode()).nextLong());
          runs.add(new FaultRun(cluster, recorder, spec.day().date().plusDays(index), random));
          runScenario(scenario, cluster, runs.get(index), random);
        } catch (IOException | RuntimeException error) {
          System.out.println("FAIL: " + error);
          failure = scenarios.get(index) + ": " + error;
        }
      }
      recorder.finishRecording(Integer.MAX_VALUE, SWEEP_RETRY_TIMEOUT);
    }
    Verdict verdict =
        HistoryChecker.checkFile(
            historyFile,
            new Exemptions(
                Set.of(),
                (id, host) -> runs.stream().mapToInt(run -> run.countAbsentAgents(id, host)).sum(),
                runs.stream()
                    .flatMap(run -> run.getOfflineAgentIdsByRun().entrySet().stream())
                    .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue))));
    if (failure != null) {
      verdict.addViolation(Verdict.Property.LIVENESS, failure);
    }
    return verdict;
  }

  private void runScenario(Scenario scenario, FaultCluster cluster, FaultRun run, Random random)
      throws IOException, InterruptedException {
    System.out.printf("%-24s", scenario);
    long startNanos = System.nanoTime();
    scenario.injectFaults(cluster, run, random);
    cluster.processes().waitUntilHealthy(cluster.listProcesses());
    cluster.network().resetLinks(0);
    run.waitForStatus("is final", RunView::isFinal);
    run.waitForInstructions();
    RunView status = run.fetchStatus();
    System.out.printf(
        "run %s: round %d, epoch %d, %d joined, %s, %.0f s%n",
        status.id(),
        status.latestRound(),
        status.tree().epoch(),
        status.joinedCount(),
        Scenario.DATED.contains(scenario)
            ? "peak " + status.peakWatts() + " W"
            : "gap %.2f%%"
                .formatted(
                    100
                        * workload.computeGap(
                            Objects.requireNonNull(status.peakWatts()),
                            workload.computeBound(List.of()))),
        (System.nanoTime() - startNanos) / 1e9);
  }
}
