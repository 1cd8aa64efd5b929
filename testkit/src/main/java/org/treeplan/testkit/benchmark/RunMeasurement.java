package org.treeplan.testkit.benchmark;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.treeplan.cli.client.ApiClient;
import org.treeplan.cli.local.ClusterClient;
import org.treeplan.cli.local.ClusterManifest.ProcessEntry;
import org.treeplan.cli.local.ConcurrentCalls;
import org.treeplan.cli.local.LocalRun;
import org.treeplan.cli.solve.SolveResult;
import org.treeplan.node.fault.LinkFaultInjector;
import org.treeplan.node.hostapi.HostSelections.AgentEntry;
import org.treeplan.node.ledgerapi.OpenRunBody;
import org.treeplan.node.ledgerapi.RoundView;
import org.treeplan.node.ledgerapi.RunView;
import org.treeplan.testkit.fleet.FleetCluster;

/** One run under a fault schedule, with its answers checked against the workload. */
final class RunMeasurement {
  static final String GAP_FIGURE = "gap_percent";
  private static final long POLL_INTERVAL_MILLIS = 50;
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
      for (ProcessEntry process : cluster.getManifest().processes()) {
        cluster
            .getClient(process)
            .sendRequest(
                "PUT",
                "/v1/faults/links",
                new LinkFaultInjector.Request(null, options.roundTripMillis / 2, null, 0));
      }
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
    CpuSampler cpu = new CpuSampler();
    try (cpu) {
      openTime = Instant.now();
      run = new LocalRun(cluster, settings, joinTimeout, joinTimeout.plus(timeout));
      for (status = run.fetchStatus(); !status.isFinal(); status = run.fetchStatus()) {
        cluster.requireAllAlive();
        if (status.startedAt() != null) {
          faults.injectDueFaults(status);
        } else {
          faults.injectJoiningFaults(status);
        }
        Thread.sleep(computePollIntervalMillis(status, faults));
      }
    }
    faults.clearFaults();
    List<RoundView> rounds = run.fetchRounds();
    long fetchStartNanos = System.nanoTime();
    List<AgentEntry> selections = run.fetchVerifiedSelections(rounds.get(rounds.size() - 1));
    hostFetchMillis = (System.nanoTime() - fetchStartNanos) / 1e6;
    workload.verifySelections(selections);
    result = new SolveResult(run, status, rounds, selections);
    inexactHomes =
        selections.stream()
            .filter(
                home ->
                    home.planIndex() == null
                        && !faults.getOfflineAgentIds().contains(home.agentId()))
            .toList();
    instructedPeakWatts = fetchInstructedPeakWatts(cluster, date);
    cpuTime =
        cpu.getCpuTime(
            getStartTime(), getStartTime().plusMillis(result.getFinalRound().elapsedMs()));
    List<AgentEntry> offline =
        selections.stream()
            .filter(selection -> faults.getOfflineAgentIds().contains(selection.agentId()))
            .toList();
    boundWatts =
        CompletableFuture.supplyAsync(
            () -> {
              double bound = workload.computeBound(offline);
              findTargetRound(bound)
                  .map(run::fetchVerifiedSelections)
                  .ifPresent(workload::verifySelections);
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
    Optional<RoundView> target = findTargetRound(boundWatts.join());
    Map<String, Double> figures = new LinkedHashMap<>();
    figures.put("join_ms", (double) Duration.between(openTime, getStartTime()).toMillis());
    figures.put(
        "iterations_to_1_percent",
        target.map(round -> (double) round.iteration()).orElse(Double.POSITIVE_INFINITY));
    figures.put(
        "ms_to_1_percent",
        target.map(round -> (double) round.elapsedMs()).orElse(Double.POSITIVE_INFINITY));
    figures.put(GAP_FIGURE, computeGapPercent());
    figures.put(
        "committed_gap_percent",
        100 * workload.computeGap(result.getFinalRound().peakWatts(), boundWatts.join()));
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

  /** Each poll is a Raft entry, so polls are frequent only around round 0, when faults are due. */
  private static long computePollIntervalMillis(RunView status, FaultSchedule faults) {
    OffsetDateTime start = Objects.requireNonNullElse(status.startedAt(), status.startAt());
    boolean startsEarly = status.startedAt() == null && faults.getOfflineAgentIds().isEmpty();
    return startsEarly || Duration.between(start.toInstant(), Instant.now()).abs().toMillis() < 1000
        ? POLL_INTERVAL_MILLIS
        : 10 * POLL_INTERVAL_MILLIS;
  }

  private Instant getStartTime() {
    return Objects.requireNonNull(result.run().startedAt()).toInstant();
  }
}
