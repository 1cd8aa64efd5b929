package org.treeplan.testkit.benchmark;

import java.time.Instant;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.treeplan.cli.local.ClusterManifest;
import org.treeplan.cli.local.ClusterManifest.ProcessEntry;
import org.treeplan.testkit.fleet.FleetCluster;
import org.treeplan.testkit.fleet.HomeActivity;
import org.treeplan.testkit.fleet.UsageSampler.Usage;

/**
 * Shows where the time of a run went. Each phase says when the homes had finished their part of it,
 * and what the processes did until 90% of them had, and after that.
 */
final class PhaseTable {
  private static final String FORMAT = "%-22s %-14s %-14s %-16s %-12s %-12s %s%n";
  private static final int MIN_INTERVAL_MILLIS = 200;

  private record Finish(int millis, String fleet) {}

  private final FleetCluster cluster;
  private final Instant origin;
  private final List<List<HomeActivity>> activities;
  private final Map<String, String> groupsByProcess = new HashMap<>();
  private final StringBuilder text = new StringBuilder();
  private int phaseStartMillis;

  /** The first phase starts at {@code openMillis}. All times are relative to {@code origin}. */
  private final int openMillis;

  PhaseTable(
      FleetCluster cluster,
      String leaderName,
      Instant origin,
      int openMillis,
      List<List<HomeActivity>> activities) {
    this.cluster = cluster;
    this.origin = origin;
    this.openMillis = openMillis;
    this.activities = activities;
    phaseStartMillis = openMillis;
    for (ProcessEntry process : cluster.getManifest().processes()) {
      groupsByProcess.put(
          process.name(), process.name().equals(leaderName) ? "LEADER" : process.role().name());
    }
    text.append(
            "Seconds from the opening. Processes: cores in user+kernel mode, and the busiest thread. Machines: % idle/waiting for a core/waiting for a disk.\n")
        .append(
            FORMAT.formatted(
                "", "leader", "followers", "gateways", "homes", "op.machines", "home machines"));
  }

  /** Adds a phase in which each home's part is its last answer. */
  void addPollingPhase(String name, int endMillis) {
    addPhase(
        name,
        endMillis,
        home -> Arrays.stream(home.answerMillis()).filter(at -> at <= endMillis).max().orElse(-1));
  }

  /** Adds the next phase. A home has no part in it if {@code getFinishMillis} lies outside it. */
  void addPhase(String name, int endMillis, ToIntFunction<HomeActivity> getFinishMillis) {
    int startMillis = phaseStartMillis;
    if (endMillis <= startMillis) {
      return;
    }
    phaseStartMillis = endMillis;
    List<ProcessEntry> fleets = cluster.getManifest().listProcesses(ClusterManifest.Role.HOST);
    List<Finish> finishes =
        IntStream.range(0, fleets.size())
            .boxed()
            .flatMap(
                fleet ->
                    activities.get(fleet).stream()
                        .map(
                            home ->
                                new Finish(
                                    getFinishMillis.applyAsInt(home), fleets.get(fleet).name())))
            .filter(finish -> finish.millis() >= startMillis && finish.millis() <= endMillis)
            .sorted(Comparator.comparingInt(Finish::millis))
            .toList();
    text.append(name).append(" ends at ").append(formatTime(endMillis));
    if (finishes.isEmpty()) {
      text.append('\n');
      appendUsage("all", startMillis, endMillis);
      return;
    }
    int tailStartMillis = finishes.get(finishes.size() * 9 / 10).millis();
    Finish last = finishes.get(finishes.size() - 1);
    text.append(
        "; of %d homes 50%% had finished at %s, 90%% at %s, all at %s (last in %s)%n"
            .formatted(
                finishes.size(),
                formatTime(finishes.get(finishes.size() / 2).millis()),
                formatTime(tailStartMillis),
                formatTime(last.millis()),
                last.fleet()));
    appendUsage("to 90%", startMillis, tailStartMillis);
    appendUsage("tail", tailStartMillis, endMillis);
  }

  @Override
  public String toString() {
    return text.toString();
  }

  private void appendUsage(String label, int startMillis, int endMillis) {
    if (endMillis - startMillis < MIN_INTERVAL_MILLIS) {
      return;
    }
    double seconds = (endMillis - startMillis) / 1e3;
    List<Usage> usages =
        cluster.fetchUsage(origin.plusMillis(startMillis), origin.plusMillis(endMillis));
    Function<Set<String>, List<Usage>> selectGroups =
        groups ->
            usages.stream()
                .filter(usage -> groups.contains(groupsByProcess.getOrDefault(usage.name(), "")))
                .toList();
    text.append(
        FORMAT.formatted(
            String.format(Locale.ROOT, "  %s, %.1f s", label, seconds),
            formatProcesses(selectGroups.apply(Set.of("LEADER")), seconds),
            formatProcesses(selectGroups.apply(Set.of("LEDGER")), seconds),
            formatProcesses(selectGroups.apply(Set.of("GATEWAY")), seconds),
            formatProcesses(selectGroups.apply(Set.of("HOST")), seconds),
            formatMachines(selectGroups.apply(Set.of("LEADER", "LEDGER", "GATEWAY")), seconds),
            formatMachines(selectGroups.apply(Set.of("HOST")), seconds)));
  }

  private static String formatProcesses(List<Usage> usages, double seconds) {
    double threadSeconds = usages.stream().mapToDouble(Usage::busiestThreadSeconds).max().orElse(0);
    return String.format(
            Locale.ROOT,
            "%.1f+%.1f",
            usages.stream().mapToDouble(Usage::userSeconds).sum() / seconds,
            usages.stream().mapToDouble(Usage::kernelSeconds).sum() / seconds)
        + (threadSeconds > 0 ? " " + Math.round(100 * threadSeconds / seconds) + "%" : "");
  }

  private static String formatMachines(List<Usage> usages, double seconds) {
    return Stream.<ToDoubleFunction<Usage>>of(
            Usage::idleSeconds, Usage::cpuStallSeconds, Usage::diskStallSeconds)
        .map(counter -> usages.stream().mapToDouble(counter).average().orElse(0))
        .map(mean -> Long.toString(Math.round(100 * mean / seconds)))
        .collect(Collectors.joining("/"));
  }

  private String formatTime(int millis) {
    return String.format(Locale.ROOT, "%.2f", (millis - openMillis) / 1e3);
  }
}
