package org.treeplan.testkit.benchmark;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.treeplan.cli.client.ApiClient;
import org.treeplan.cli.local.ClusterClient;
import org.treeplan.cli.local.ClusterManifest;
import org.treeplan.cli.local.ClusterManifest.ProcessEntry;
import org.treeplan.cli.local.ConcurrentCalls;
import org.treeplan.cli.local.LocalRun;
import org.treeplan.cli.solve.SolveResult;
import org.treeplan.node.fault.LinkFaultInjector;
import org.treeplan.node.hostapi.HostSelections;
import org.treeplan.node.hostapi.HostSelections.AgentEntry;
import org.treeplan.node.ledgerapi.OpenRunBody;
import org.treeplan.node.ledgerapi.RoundView;
import org.treeplan.node.ledgerapi.RunView;
import org.treeplan.testkit.fleet.FleetCluster;
import org.treeplan.testkit.fleet.Retries;

/** One run under a fault schedule, with its answers checked against the workload. */
final class RunMeasurement {
  static final String GAP_FIGURE = "gap_percent";
  private static final long POLL_INTERVAL_MILLIS = 100;
  private static final int MAX_FETCHED_AGENT_COUNT = 128_000;
  private static final int INSTRUCTION_THREAD_COUNT = 32;
  private static final double TARGET_GAP = 0.01;

  private final Workload workload;
  private final Instant openTime;
  private final SolveResult result;
  private final Duration cpuTime;
  private final long instructedPeakWatts;

  /** The connected homes that the final round does not count at one of their plans. */
  private final List<AgentEntry> inexactHomes;

  /** Computed in the background, so that a deployment need not idle between runs. */
  private final CompletableFuture<Double> boundWatts;

  private final double hostFetchMillis;

  /** Executes the run. It must be the first for {@code date}: a repeat run starts differently. */
  RunMeasurement(
      ClusterClient cluster,
      Workload workload,
      LocalDate date,
      FaultSchedule faults,
      BenchmarkOptions options)
      throws IOException, InterruptedException {
    this.workload = workload;
    if (options.roundTripMillis > 0) {
      cluster.callHosts(
          cluster.getManifest().processes(),
          (process, client) ->
              client.sendRequest(
                  "PUT",
                  "/v1/faults/links",
                  new LinkFaultInjector.Request(
                      null, options.computeDelayMillis(process.role()), null, 0)));
    }
    faults.injectInitialFaults();
    OpenRunBody settings = options.createRunSettings();
    settings.date = date;
    settings.slotCount = workload.getSlotCount();
    settings.finalize =
        Objects.requireNonNullElse(settings.finalize, OpenRunBody.Finalization.CONVERGED);
    Duration timeout = Duration.ofSeconds(options.cutoffSeconds);
    Duration joinTimeout =
        faults.getOfflineAgentIds().isEmpty() ? timeout : Duration.ofSeconds(options.joinSeconds);
    LocalRun run;
    RunView status;
    // A fleet cluster has a sampler of its own.
    CpuSampler cpu =
        new CpuSampler(
            cluster instanceof FleetCluster
                ? List.of()
                : ProcessHandle.current().children().toList());
    try (cpu) {
      openTime = Instant.now();
      run = new LocalRun(cluster, settings, joinTimeout, joinTimeout.plus(timeout));
      for (status = fetchStatus(cluster, run);
          !status.isFinal();
          status = fetchStatus(cluster, run)) {
        cluster.requireAllAlive();
        if (status.startedAt() != null) {
          faults.injectDueFaults(status);
        } else {
          faults.injectJoiningFaults(status);
        }
        Thread.sleep(POLL_INTERVAL_MILLIS);
      }
    }
    faults.clearFaults();
    Set<String> offlineIds = faults.getOfflineAgentIds();
    List<RoundView> rounds = run.fetchRounds();
    long fetchStartNanos = System.nanoTime();
    List<AgentEntry> selections = fetchSelections(cluster, rounds.get(rounds.size() - 1));
    hostFetchMillis = (System.nanoTime() - fetchStartNanos) / 1e6;
    result = new SolveResult(run, status, rounds, selections);
    inexactHomes =
        selections.stream()
            .filter(home -> home.planIndex() == null && !offlineIds.contains(home.agentId()))
            .toList();
    instructedPeakWatts = fetchInstructedPeakWatts(cluster, date);
    cpuTime =
        cpu.getCpuTime(
            getStartTime(), getStartTime().plusMillis(result.getFinalRound().elapsedMs()));
    List<AgentEntry> offline =
        selections.stream().filter(selection -> offlineIds.contains(selection.agentId())).toList();
    boundWatts =
        CompletableFuture.supplyAsync(
            () -> {
              double bound = workload.computeBound(offline);
              findTargetRound(bound)
                  .filter(round -> round.round() < result.getFinalRound().round())
                  .ifPresent(round -> fetchSelections(cluster, round));
              return bound;
            });
  }

  /** Waits until the first round within the target gap is verified, and throws if it is wrong. */
  RunMeasurement awaitVerification() {
    boundWatts.join();
    return this;
  }

  SolveResult getResult() {
    return result;
  }

  /** Returns the figures that apply with and without faults. */
  Map<String, Double> computeConvergenceFigures() {
    Optional<RoundView> target = findTargetRound();
    Map<String, Double> figures = new LinkedHashMap<>();
    figures.put("join_ms", (double) Duration.between(openTime, getStartTime()).toMillis());
    figures.put(
        "iterations_to_1_percent",
        target.map(round -> (double) round.iteration()).orElse(Double.POSITIVE_INFINITY));
    figures.put(
        "ms_to_1_percent",
        target.map(round -> (double) round.elapsedMs()).orElse(Double.POSITIVE_INFINITY));
    figures.put(GAP_FIGURE, computeGapPercent());
    figures.put("committed_gap_percent", computeCommittedGapPercent());
    return figures;
  }

  Map<String, Double> computeFaultFreeFigures() {
    RoundView round = result.getFinalRound();
    Map<String, Double> figures = computeConvergenceFigures();
    figures.put("excess_percent", 100 * (round.peakWatts() / boundWatts.join() - 1));
    Long certifiedWatts = round.lowerBoundWatts();
    figures.put(
        "certificate_slack_percent",
        certifiedWatts == null
            ? Double.POSITIVE_INFINITY
            : 100 * (1 - certifiedWatts / boundWatts.join()));
    figures.put("iterations", (double) round.iteration());
    figures.put("fetch_by_host_ms", hostFetchMillis);
    // Only child processes are sampled, and a remote deployment has none.
    if (!cpuTime.isZero()) {
      figures.put(
          "cpu_us_per_agent_iteration",
          cpuTime.toNanos() / 1e3 / round.agentCount() / round.iteration());
    }
    return figures;
  }

  Instant getOpenTime() {
    return openTime;
  }

  /** Returns the first round within a gap of 1%. */
  Optional<RoundView> findTargetRound() {
    return findTargetRound(boundWatts.join());
  }

  double computeCommittedGapPercent() {
    return 100 * workload.computeGap(result.getFinalRound().peakWatts(), boundWatts.join());
  }

  int countInexactHomes() {
    return inexactHomes.size();
  }

  double computeGapPercent() {
    return 100 * workload.computeGap(instructedPeakWatts, boundWatts.join());
  }

  /** Returns the peak of the final round, with {@link #inexactHomes} at their instructions. */
  private long fetchInstructedPeakWatts(ClusterClient cluster, LocalDate date) {
    long[] total = result.getFinalRound().totalWatts().clone();
    List<JsonNode> instructions =
        ConcurrentCalls.mapItems(
            inexactHomes,
            INSTRUCTION_THREAD_COUNT,
            home ->
                (cluster instanceof FleetCluster fleets
                        ? fleets.getHomeClient(home.agentId())
                        : cluster.getClient(cluster.getManifest().findHost(home.agentId())))
                    .getJson(
                        "/v1/agents/"
                            + ApiClient.encodeSegment(home.agentId())
                            + "/instruction/"
                            + date));
    for (int index = 0; index < inexactHomes.size(); index++) {
      int[] counted = inexactHomes.get(index).watts();
      JsonNode values = instructions.get(index).get("values");
      Arrays.setAll(total, slot -> total[slot] - counted[slot] + values.get(slot).asLong());
    }
    return Arrays.stream(total).max().orElseThrow();
  }

  /** Empty unless the instructions also end within the target. */
  private Optional<RoundView> findTargetRound(double bound) {
    return result.rounds().stream()
        .filter(round -> workload.computeGap(round.peakWatts(), bound) <= TARGET_GAP)
        .findFirst()
        .filter(round -> workload.computeGap(instructedPeakWatts, bound) <= TARGET_GAP);
  }

  /**
   * Returns the agents' own answers for {@code round}, after checking them against the workload and
   * the round's total.
   */
  private List<AgentEntry> fetchSelections(ClusterClient cluster, RoundView round) {
    String path = "/v1/runs/" + round.run() + "/selections?round=" + round.round();
    List<ProcessEntry> hosts = cluster.getManifest().listProcesses(ClusterManifest.Role.HOST);
    long concurrency = 1 + (long) MAX_FETCHED_AGENT_COUNT * hosts.size() / round.agentCount();
    List<AgentEntry> selections =
        ConcurrentCalls.mapItems(
                hosts,
                (int) Math.min(ClusterClient.MAX_CONCURRENT_HOSTS, concurrency),
                host ->
                    Retries.repeatRequest(
                        cluster.getClient(host),
                        client -> client.sendJson("GET", path, null, HostSelections.class)))
            .stream()
            .flatMap(answer -> answer.selections().stream())
            .toList();
    workload.verifyTotal(selections, round.round(), round.totalWatts());
    return selections;
  }

  private static RunView fetchStatus(ClusterClient cluster, LocalRun run)
      throws IOException, InterruptedException {
    // The run outlasts an outage of all replicas.
    RunView status = Retries.repeatRequest(cluster.getLedgerClient(), unused -> run.fetchStatus());
    if (status.isAbandoned()) {
      throw new IllegalStateException("run " + status.id() + " was abandoned");
    }
    return status;
  }

  private Instant getStartTime() {
    return Objects.requireNonNull(result.run().startedAt()).toInstant();
  }
}
