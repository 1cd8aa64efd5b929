package org.treeplan.testkit.benchmark;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToIntFunction;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.treeplan.cli.local.ClusterManifest.ProcessEntry;
import org.treeplan.node.ledgerapi.RoundView;
import org.treeplan.node.ledgerapi.RunView;
import org.treeplan.testkit.fleet.FleetCluster;
import org.treeplan.testkit.fleet.HomeActivity;
import org.treeplan.testkit.fleet.UsageSampler.Usage;

/**
 * One measured run of a {@link FleetCluster}. It is the first of the run's fault schedules, so that
 * it reads the counters after the final entry and before the checks add their load.
 */
final class FleetRun implements FaultSchedule {
  private static final Pattern BYTE_COUNTER =
      Pattern.compile("(?m)^treeplan_transport_(?:sent|received)_bytes_total (\\S+)$");

  private final FleetCluster cluster;
  private final LocalDate date;
  private final Instant origin = Instant.now();
  private final Map<String, Double> byteCountsBefore;
  private final QueryProbe probe;
  private final Optional<ProcessKill> kill;

  private List<List<HomeActivity>> activities = List.of();
  private double[] queryMillis = {};
  private double operatorByteCount;
  private String leaderName = "";

  /** Starts the measurement. {@code kill} must be among the faults that follow this schedule. */
  FleetRun(FleetCluster cluster, LocalDate date, Optional<ProcessKill> kill) {
    this.cluster = cluster;
    this.date = date;
    this.kill = kill;
    byteCountsBefore = fetchByteCounts();
    cluster.startMeasurement(origin);
    probe = new QueryProbe(cluster.getLedgerClient());
  }

  @Override
  public void clearFaults() throws IOException, InterruptedException {
    queryMillis = probe.finishMeasurement();
    leaderName = cluster.findLeader().name();
    activities = cluster.awaitActivities(date);
    fetchByteCounts()
        .forEach(
            (name, count) -> operatorByteCount += count - byteCountsBefore.getOrDefault(name, 0.0));
  }

  /** Prints the phases of {@code run}, and returns its figures. */
  Map<String, Double> reportRun(RunMeasurement run) {
    RunView status = run.getResult().run();
    RoundView lastRound = run.getResult().getFinalRound();
    List<HomeActivity> homes = activities.stream().flatMap(List::stream).toList();
    int openMillis = toMillis(run.getOpenTime());
    int firstRoundMillis = toMillis(Objects.requireNonNull(status.startedAt()).toInstant());
    Optional<Integer> targetMillis =
        run.findTargetRound().map(round -> firstRoundMillis + (int) round.elapsedMs());
    int lastRoundMillis = firstRoundMillis + (int) lastRound.elapsedMs();
    int finalMillis = toMillis(Objects.requireNonNull(status.finalizedAt()).toInstant());
    int storedMillis = homes.stream().mapToInt(HomeActivity::storedMillis).max().orElseThrow();

    var table = new PhaseTable(cluster, leaderName, origin, openMillis, activities);
    ToIntFunction<HomeActivity> getFirstAnswer =
        home ->
            Arrays.stream(home.answerMillis())
                .filter(at -> at <= firstRoundMillis)
                .min()
                .orElse(-1);
    table.addPhase(
        "first answer", homes.stream().mapToInt(getFirstAnswer).max().orElse(0), getFirstAnswer);
    table.addPollingPhase("round 0", firstRoundMillis);
    targetMillis.ifPresent(millis -> table.addPollingPhase("search to 1%", millis));
    table.addPollingPhase("search to the last round", lastRoundMillis);
    table.addPhase("backups and final entry", finalMillis, HomeActivity::backupMillis);
    table.addPhase("final round on disk", storedMillis, HomeActivity::storedMillis);
    System.out.print(table);

    // With offline homes, the run waits for its start time.
    int startMillis = toMillis(status.startAt().toInstant());
    int clockMillis = startMillis < firstRoundMillis ? startMillis : openMillis;
    Map<String, Double> figures = new LinkedHashMap<>();
    figures.put("round_0_s", (firstRoundMillis - clockMillis) / 1e3);
    figures.put(
        "to_1_percent_s",
        targetMillis.map(millis -> (millis - clockMillis) / 1e3).orElse(Double.POSITIVE_INFINITY));
    figures.put("to_last_round_s", (lastRoundMillis - clockMillis) / 1e3);
    figures.put("to_final_s", (finalMillis - clockMillis) / 1e3);
    figures.put("final_to_disk_s", (storedMillis - finalMillis) / 1e3);
    figures.put(RunMeasurement.GAP_FIGURE, run.computeGapPercent());
    figures.put("committed_gap_percent", run.computeCommittedGapPercent());
    Optional.ofNullable(status.certifiedGap())
        .ifPresent(gap -> figures.put("certified_gap_percent", 100 * gap));
    figures.put("uncounted_homes", (double) run.countInexactHomes());
    figures.put("iterations", (double) lastRound.iteration());
    figures.put(
        "polls_per_home",
        homes.stream().mapToInt(home -> home.answerMillis().length).average().orElseThrow());
    figures.put(
        "messages_per_home",
        homes.stream().mapToLong(HomeActivity::messageCount).average().orElseThrow());
    figures.putAll(fetchUsageFigures(cluster, run.getOpenTime(), origin.plusMillis(storedMillis)));
    double[] homeBytes = homes.stream().mapToDouble(HomeActivity::byteCount).sorted().toArray();
    figures.put("operator_traffic_mb", operatorByteCount / 1e6);
    figures.put("median_home_kb", getPercentile(homeBytes, 50) / 1e3);
    figures.put("max_home_kb", getPercentile(homeBytes, 100) / 1e3);
    figures.put("query_p50_ms", getPercentile(queryMillis, 50));
    figures.put("query_p99_ms", getPercentile(queryMillis, 99));
    kill.ifPresent(
        fault -> {
          figures.put("pause_s", fault.computeResumptionMillis(run.getResult()) / 1e3);
          figures.put("reconnect_s", fault.getReconnectionMillis() / 1e3);
        });
    return figures;
  }

  /** Returns the CPU time of the operator and of the homes, and their memory at {@code end}. */
  static Map<String, Double> fetchUsageFigures(FleetCluster cluster, Instant start, Instant end) {
    Set<String> operatorNames =
        cluster.listGateways().stream().map(ProcessEntry::name).collect(Collectors.toSet());
    Map<String, Double> figures = new TreeMap<>();
    for (Usage usage : cluster.fetchUsage(start, end)) {
      String owner = operatorNames.contains(usage.name()) ? "operator" : "homes";
      figures.merge(owner + "_cpu_s", usage.getCpuSeconds(), Double::sum);
      figures.merge(owner + "_resident_mb", usage.residentBytes() / 1e6, Double::sum);
    }
    return figures;
  }

  /** Returns the bytes that each of the operator's running processes has sent and received. */
  private Map<String, Double> fetchByteCounts() {
    List<ProcessEntry> running = new ArrayList<>(cluster.listGateways());
    kill.flatMap(ProcessKill::findVictim).ifPresent(running::remove);
    return cluster
        .callHosts(
            running,
            (process, client) ->
                Map.entry(
                    process.name(),
                    BYTE_COUNTER
                        .matcher(
                            new String(
                                client.sendRequest("GET", "/metrics", null),
                                StandardCharsets.UTF_8))
                        .results()
                        .mapToDouble(counter -> Double.parseDouble(counter.group(1)))
                        .sum()))
        .stream()
        .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
  }

  private int toMillis(Instant time) {
    return (int) Duration.between(origin, time).toMillis();
  }

  private static double getPercentile(double[] sortedValues, int percent) {
    return sortedValues[(int) (((long) sortedValues.length * percent - 1) / 100)];
  }
}
