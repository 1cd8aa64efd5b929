package org.treeplan.testkit.field;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.treeplan.cli.local.LocalRun;
import org.treeplan.node.fault.LinkFaultInjector;
import org.treeplan.node.hostapi.HostSelections;
import org.treeplan.node.ledgerapi.OpenRunBody;
import org.treeplan.node.ledgerapi.RoundView;
import org.treeplan.node.ledgerapi.RunView;
import org.treeplan.protocol.grid.GridDefinition;
import org.treeplan.testkit.benchmark.StandardFaults;
import org.treeplan.testkit.fleet.FleetCluster;
import org.treeplan.testkit.fleet.FleetHistory;
import org.treeplan.testkit.simulation.device.DeviceFault;
import org.treeplan.testkit.simulation.device.DeviceFault.Defect;
import org.treeplan.testkit.simulation.device.DeviceFault.Output;

/** One run of real processes under {@link FieldConditions}. */
final class FleetField {
  private static final long POLL_INTERVAL_MILLIS = 250;
  private static final int MAX_FAILED_QUERY_COUNT = 5;

  private final FleetCluster cluster;
  private final PlanSubmitter submitter;
  private final List<String> agentIds;
  private final FieldConditions conditions;
  private final StandardFaults faults;
  private final Random random;
  private final double leadSeconds;
  private final Instant start;
  private final Map<String, DeviceFault> deviceFaults = new HashMap<>();
  private final List<DeviceFault> pendingDeviceFaults;
  private Set<String> stoppedIds = Set.of();
  private String runId = "";
  private boolean isGatewayKilled;
  private int failedQueryCount;

  /** The run starts in {@code leadSeconds}, over which the earlier submissions are spread. */
  FleetField(PlanSubmitter submitter, FieldConditions conditions, long seed, int leadSeconds) {
    this.submitter = submitter;
    this.conditions = conditions;
    this.leadSeconds = leadSeconds;
    cluster = submitter.cluster();
    agentIds = submitter.agentIds();
    faults = new StandardFaults(cluster, agentIds, seed);
    random = new Random(new SplittableRandom(seed).nextLong());
    start = Instant.now().plusSeconds(leadSeconds);
    pendingDeviceFaults = new ArrayList<>(conditions.deviceFaults());
  }

  /**
   * Returns the score and the conditions. Throws if a scored round is not the exact sum of the
   * homes' answers.
   */
  Map<String, Number> execute(GridDefinition grid) throws IOException, InterruptedException {
    LocalRun run = openRun();
    runId = run.fetchStatus().id();
    cluster.callHosts(
        (fleet, client) ->
            client.sendRequest(
                "PUT",
                "/v1/faults/links",
                new LinkFaultInjector.Request(
                    null, FieldConditions.ROUND_TRIP_MILLIS, null, FieldConditions.JITTER_MILLIS)));
    faults.setDelays(
        IntStream.range(0, agentIds.size())
            .filter(agent -> conditions.homes().get(agent).delaySeconds() > 0)
            .boxed()
            .collect(
                Collectors.toMap(
                    agentIds::get,
                    agent -> (int) (1000 * conditions.homes().get(agent).delaySeconds()))));
    injectDeviceFaults(run.fetchStatus());
    CompletableFuture<Instant> lastSubmission =
        CompletableFuture.supplyAsync(() -> submitter.submitAll(conditions, this::toInstant));
    RunView status;
    for (status = run.fetchStatus(); !status.isFinal(); status = run.fetchStatus()) {
      cluster.requireAllAlive();
      if (lastSubmission.isCompletedExceptionally()) {
        lastSubmission.join();
      }
      injectDueFaults(status);
      Thread.sleep(POLL_INTERVAL_MILLIS);
    }
    if (!stoppedIds.isEmpty()) {
      cluster.setStoppedHomes(Set.of());
    }
    double lastSubmissionSeconds = toSeconds(lastSubmission.join());
    TimeUnit.MILLISECONDS.sleep(Duration.between(Instant.now(), status.cutoff()).toMillis());
    Map<String, int[]> instructions = cluster.fetchInstructions(submitter.date());
    faults.clearFaults();

    Map<String, Number> figures =
        computeFigures(
            run,
            status,
            conditions.findLastArrivalSeconds(FieldConditions.GATE_SECONDS).stream()
                .map(seconds -> Math.max(seconds, lastSubmissionSeconds))
                .findAny(),
            instructions,
            grid);
    figures.put("failed_queries", failedQueryCount);
    figures.put(
        "scoring_s", Duration.between(status.cutoff().toInstant(), Instant.now()).toSeconds());
    return figures;
  }

  /** Exempts the offline and faulty homes from the history checker's rule on participation. */
  void storeAbsentHomes(Path outputDirectory) throws IOException {
    FleetHistory.storeOfflineHomes(outputDirectory, runId, listFixedIds());
  }

  private Set<String> listFixedIds() {
    Set<String> fixedIds = new HashSet<>(faults.getOfflineAgentIds());
    fixedIds.addAll(deviceFaults.keySet());
    return fixedIds;
  }

  int getFailedQueryCount() {
    return failedQueryCount;
  }

  private LocalRun openRun() throws IOException, InterruptedException {
    OpenRunBody settings = new OpenRunBody();
    settings.date = submitter.date();
    settings.finalize = OpenRunBody.Finalization.CUTOFF;
    Duration untilStart = Duration.between(Instant.now(), start);
    return new LocalRun(
        cluster,
        settings,
        untilStart,
        Duration.ofSeconds(FieldConditions.computeCutoffSeconds(leadSeconds)));
  }

  private void injectDueFaults(RunView status) throws IOException, InterruptedException {
    double seconds = toSeconds(Instant.now());
    if (status.startedAt() != null) {
      faults.injectDueFaults(status);
    }
    faults.setOutage(
        conditions.outage().filter(outage -> outage.contains(seconds)).isEmpty()
            ? Set.of()
            : IntStream.range(0, agentIds.size())
                .filter(agent -> conditions.homes().get(agent).isInOutage())
                .mapToObj(agentIds::get)
                .collect(Collectors.toSet()));
    stopFailingHomes(seconds);
    injectDeviceFaults(status);
    if (!isGatewayKilled && seconds >= conditions.gatewayKillSeconds()) {
      isGatewayKilled = true;
      cluster.killProcess(
          cluster.listGateways().get(random.nextInt(cluster.listGateways().size())));
    }
  }

  private void stopFailingHomes(double seconds) {
    Set<String> failingIds =
        IntStream.range(0, agentIds.size())
            .filter(
                agent ->
                    conditions.homes().get(agent).failures().stream()
                        .anyMatch(failure -> failure.contains(seconds)))
            .mapToObj(agentIds::get)
            .collect(Collectors.toSet());
    if (!failingIds.equals(stoppedIds) && !cluster.hasPendingRequests()) {
      stoppedIds = failingIds;
      cluster.requestStoppedHomes(failingIds);
    }
  }

  private void injectDeviceFaults(RunView status) throws IOException, InterruptedException {
    for (DeviceFault fault : List.copyOf(pendingDeviceFaults)) {
      Optional<String> target =
          findTarget(fault, status)
              .filter(id -> !deviceFaults.containsKey(id) && !faults.affectsAgent(id))
              // A restart would end the fault.
              .filter(id -> conditions.homes().get(agentIds.indexOf(id)).failures().isEmpty());
      if (target.isPresent()) {
        pendingDeviceFaults.remove(fault);
        deviceFaults.put(target.get(), fault);
        // Only the simulator can alter a report before it is sealed, or a run key in memory.
        cluster.damageDevice(
            target.get(),
            new DeviceFault(
                fault.defect() == Defect.WRONG_RUN_KEY ? Defect.WRONG_SECRET : fault.defect(),
                fault.output() == Output.COLLECTOR_REPORT
                    ? Output.COLLECTOR_CIPHERTEXT
                    : fault.output()));
      }
    }
  }

  private Optional<String> findTarget(DeviceFault fault, RunView status) {
    return switch (fault.output()) {
      case ROOT_ROUND ->
          Optional.ofNullable(status.tree().rootAgentId()).filter(id -> status.startedAt() != null);
      case COLLECTOR_REPORT ->
          status.tree().rootChildAgentIds().stream()
              .findFirst()
              .filter(id -> status.startedAt() != null);
      default -> Optional.of(agentIds.get(random.nextInt(agentIds.size())));
    };
  }

  private Map<String, Number> computeFigures(
      LocalRun run,
      RunView status,
      OptionalDouble lastArrivalSeconds,
      Map<String, int[]> instructions,
      GridDefinition grid)
      throws IOException, InterruptedException {
    List<RoundView> rounds = run.fetchRounds();
    double firstSeconds = toSeconds(Objects.requireNonNull(status.startedAt()).toInstant());
    Set<String> fixedIds = listFixedIds();
    FieldScore score =
        new FieldScore(submitter.plans(), agent -> fixedIds.contains(agentIds.get(agent)), grid);
    Map<String, Number> figures =
        score.computeFigures(
            new FieldScore.Result(
                rounds.stream()
                    .mapToDouble(round -> firstSeconds + round.elapsedMs() / 1e3)
                    .toArray(),
                number ->
                    fetchSelections(run, rounds.get(number)).stream()
                        .map(HostSelections.AgentEntry::watts)
                        .toArray(int[][]::new),
                IntStream.range(0, agentIds.size())
                    .mapToObj(
                        agent ->
                            instructions.getOrDefault(
                                agentIds.get(agent),
                                FieldConditions.getDefaultWatts(submitter.plans().get(agent))))
                    .map(watts -> Arrays.copyOf(watts, submitter.plans().get(0).getSlotCount()))
                    .toArray(int[][]::new)),
            lastArrivalSeconds);
    figures.putAll(score.summarizePolls(cluster.fetchPollCounts()));
    RoundView last = rounds.get(rounds.size() - 1);
    Optional.ofNullable(last.lowerBoundWatts())
        .ifPresent(watts -> figures.put("published_bound_watts", watts));
    figures.put("iterations", last.iteration());
    figures.putAll(conditions.summarize());
    lastArrivalSeconds.ifPresent(seconds -> figures.put("last_arrival_s", Math.round(seconds)));
    return figures;
  }

  /** A failed query fails the command, but is repeated so that the run still gets its score. */
  private List<HostSelections.AgentEntry> fetchSelections(LocalRun run, RoundView round) {
    while (true) {
      try {
        return run.fetchVerifiedSelections(round);
      } catch (CompletionException e) {
        if (!(e.getCause() instanceof IOException) || ++failedQueryCount > MAX_FAILED_QUERY_COUNT) {
          throw e;
        }
        System.err.println("treeplan: " + e.getMessage());
      }
    }
  }

  private Instant toInstant(double seconds) {
    return start.plusMillis(
        (long) (1000 * seconds * (seconds < 0 ? leadSeconds / FieldConditions.LEAD_SECONDS : 1)));
  }

  private double toSeconds(Instant time) {
    return Duration.between(start, time).toMillis() / 1e3;
  }
}
