package org.treeplan.testkit.fleet;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDate;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.treeplan.cli.local.ClusterManifest;
import org.treeplan.cli.local.PlanOrigin;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.node.http.Json;
import org.treeplan.node.storage.DurableFiles;
import org.treeplan.testkit.history.Deployment;
import org.treeplan.testkit.history.Exemptions;
import org.treeplan.testkit.history.HistoryChecker;
import org.treeplan.testkit.history.PlanCatalog;
import org.treeplan.testkit.history.Recorder;
import org.treeplan.testkit.history.Verdict;

/** Records what clients get from a {@link FleetCluster}, for the history checker. */
public final class FleetHistory implements Closeable {
  private static final int LEDGER_QUERIES_PER_SECOND = 60;

  /** The record has every node's total of each answer, so larger grids get fewer queries. */
  private static final double NODES_PER_QUERY = 25;

  /** A query of a fleet makes each of its homes query the ledger. */
  private static final double FLEET_QUERIES_PER_SECOND = 0.2;

  private static final Duration SWEEP_RETRY_TIMEOUT = Duration.ofSeconds(60);

  private final ClusterManifest manifest;
  private final Path historyFile;
  private final Recorder recorder;
  private final Path outputDirectory;

  /** Starts the clients. Their record goes to a new file in {@code outputDirectory}. */
  public FleetHistory(FleetCluster cluster, PlanOrigin origin, Path outputDirectory)
      throws IOException {
    this(cluster, origin, date -> origin, outputDirectory);
  }

  /** Starts the clients for homes whose generated plans depend on the date. */
  public FleetHistory(
      FleetCluster cluster,
      PlanOrigin origin,
      Function<LocalDate, PlanOrigin> getDatedOrigin,
      Path outputDirectory)
      throws IOException {
    this(
        cluster,
        deployment -> createCatalog(deployment, origin, getDatedOrigin, outputDirectory),
        0,
        outputDirectory);
  }

  /** Starts the clients for homes with any plans, on a grid of {@code nodeCount} nodes. */
  public FleetHistory(
      FleetCluster cluster,
      Function<Deployment, PlanCatalog> createCatalog,
      int nodeCount,
      Path outputDirectory)
      throws IOException {
    this.outputDirectory = outputDirectory;
    manifest = cluster.getManifest();
    historyFile =
        IntStream.iterate(1, number -> number + 1)
            .mapToObj(
                number ->
                    outputDirectory.resolve(
                        number == 1 ? "history.jsonl" : "history-" + number + ".jsonl"))
            .filter(Files::notExists)
            .findFirst()
            .orElseThrow();
    Deployment deployment =
        Deployment.read(
            Files.writeString(outputDirectory.resolve("fleet.json"), Json.format(manifest)));
    recorder = new Recorder(deployment, createCatalog.apply(deployment), historyFile);
    recorder.startClients(
        LEDGER_QUERIES_PER_SECOND / (1 + nodeCount / NODES_PER_QUERY), FLEET_QUERIES_PER_SECOND);
  }

  /**
   * Exempts the homes that a fault schedule keeps offline from being counted at a plan. The list is
   * a file in {@code outputDirectory}, because a later driver checks this run too.
   */
  public static void storeOfflineHomes(Path outputDirectory, String runId, Set<String> agentIds)
      throws IOException {
    DurableFiles.writeAtomically(
        getOfflineFile(outputDirectory, runId),
        String.join("\n", agentIds).getBytes(StandardCharsets.UTF_8));
  }

  /** Stops the clients, fetches all selections of {@code roundCount} rounds per run, and checks. */
  public Verdict checkHistory(int roundCount)
      throws IOException, InterruptedException, ExecutionException {
    recorder.finishRecording(roundCount, SWEEP_RETRY_TIMEOUT);
    close();
    Map<String, Set<String>> offlineIdsByRun = new HashMap<>();
    return HistoryChecker.checkFile(
        historyFile,
        new Exemptions(
            Set.of(),
            (runId, fleetName) ->
                countHomes(
                    fleetName, offlineIdsByRun.computeIfAbsent(runId, this::readOfflineHomes))));
  }

  @Override
  public void close() throws IOException {
    recorder.close();
  }

  private static PlanCatalog createCatalog(
      Deployment deployment,
      PlanOrigin origin,
      Function<LocalDate, PlanOrigin> getDatedOrigin,
      Path outputDirectory) {
    String directory = origin.directory();
    return directory == null
        ? new PlanCatalog(
            outputDirectory,
            deployment,
            id -> PlanCatalog.computeDeclaredWattHours(toPlans(origin.loadPlans(id))),
            (date, id) ->
                List.of(toPlans(getDatedOrigin.apply(LocalDate.parse(date)).loadPlans(id))))
        : new PlanCatalog(Path.of(directory), deployment);
  }

  private static Path getOfflineFile(Path outputDirectory, String runId) {
    return outputDirectory.resolve("offline-" + runId + ".txt");
  }

  private Set<String> readOfflineHomes(String runId) {
    Path file = getOfflineFile(outputDirectory, runId);
    try {
      return Files.exists(file) ? Set.copyOf(Files.readAllLines(file)) : Set.of();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private int countHomes(String fleetName, Set<String> agentIds) {
    return (int)
        manifest.listProcesses(ClusterManifest.Role.HOST).stream()
            .filter(fleet -> fleet.name().equals(fleetName))
            .flatMap(fleet -> Objects.requireNonNull(fleet.agentIds()).stream())
            .filter(agentIds::contains)
            .count();
  }

  public static List<PlanCatalog.Plan> toPlans(PlanSet plans) {
    return IntStream.range(0, plans.getPlanCount())
        .mapToObj(index -> new PlanCatalog.Plan(plans.getWatts(index), plans.getLocalCost(index)))
        .toList();
  }
}
