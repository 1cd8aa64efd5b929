package org.treeplan.testkit.fleet;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.stream.IntStream;
import org.treeplan.cli.local.ClusterManifest;
import org.treeplan.cli.local.PlanOrigin;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.node.http.Json;
import org.treeplan.testkit.history.Deployment;
import org.treeplan.testkit.history.Exemptions;
import org.treeplan.testkit.history.HistoryChecker;
import org.treeplan.testkit.history.PlanCatalog;
import org.treeplan.testkit.history.Recorder;
import org.treeplan.testkit.history.Verdict;

/** Records what clients get from a {@link FleetCluster}, for the history checker. */
public final class FleetHistory implements Closeable {
  private static final int LEDGER_QUERIES_PER_SECOND = 60;

  /** A query of a fleet makes each of its homes query the ledger. */
  private static final double FLEET_QUERIES_PER_SECOND = 0.2;

  private static final Duration SWEEP_RETRY_TIMEOUT = Duration.ofSeconds(60);

  private final ClusterManifest manifest;
  private final Path historyFile;
  private final Recorder recorder;
  private final Map<String, Set<String>> offlineIdsByRun = new HashMap<>();

  /** Starts the clients. Their record goes to a new file in {@code outputDirectory}. */
  public FleetHistory(FleetCluster cluster, PlanOrigin origin, Path outputDirectory)
      throws IOException {
    manifest = cluster.getManifest();
    historyFile = outputDirectory.resolve("history.jsonl");
    Deployment deployment =
        Deployment.read(
            Files.writeString(outputDirectory.resolve("fleet.json"), Json.format(manifest)));
    String directory = origin.directory();
    recorder =
        new Recorder(
            deployment,
            directory == null
                ? new PlanCatalog(outputDirectory, deployment, id -> toPlans(origin.loadPlans(id)))
                : new PlanCatalog(Path.of(directory), deployment),
            historyFile);
    recorder.startClients(LEDGER_QUERIES_PER_SECOND, FLEET_QUERIES_PER_SECOND);
  }

  /** Exempts the homes that a fault schedule has kept offline from being counted at a plan. */
  public void addOfflineHomes(String runId, Set<String> agentIds) {
    offlineIdsByRun.put(runId, agentIds);
  }

  /** Stops the clients, fetches all selections of {@code roundCount} rounds per run, and checks. */
  public Verdict checkHistory(int roundCount)
      throws IOException, InterruptedException, ExecutionException {
    recorder.finishRecording(roundCount, SWEEP_RETRY_TIMEOUT);
    close();
    return HistoryChecker.checkFile(historyFile, new Exemptions(Set.of(), this::countOfflineHomes));
  }

  @Override
  public void close() throws IOException {
    recorder.close();
  }

  private int countOfflineHomes(String runId, String fleetName) {
    return (int)
        manifest.listProcesses(ClusterManifest.Role.HOST).stream()
            .filter(fleet -> fleet.name().equals(fleetName))
            .flatMap(fleet -> Objects.requireNonNull(fleet.agentIds()).stream())
            .filter(offlineIdsByRun.getOrDefault(runId, Set.of())::contains)
            .count();
  }

  private static List<PlanCatalog.Plan> toPlans(PlanSet plans) {
    return IntStream.range(0, plans.getPlanCount())
        .mapToObj(index -> new PlanCatalog.Plan(plans.getWatts(index), plans.getLocalCost(index)))
        .toList();
  }
}
