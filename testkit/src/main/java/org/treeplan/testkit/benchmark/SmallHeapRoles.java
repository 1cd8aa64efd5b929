package org.treeplan.testkit.benchmark;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.treeplan.cli.client.RunClient;
import org.treeplan.cli.local.ClusterManifest.ProcessEntry;
import org.treeplan.node.ledgerapi.RunView;
import org.treeplan.testkit.fleet.LocalFleetCluster;

/**
 * Runs the root and the collectors below it as separate {@code treeplan host} processes with the
 * launcher's options. The root gets its role as the only connected home. One home stays stopped
 * until the collectors have moved, so that the run waits.
 */
final class SmallHeapRoles implements FaultSchedule {
  private static final List<String> JVM_OPTIONS = List.of("-XX:+ExitOnOutOfMemoryError");
  private static final int START_STEP_COUNT = 20;
  private static final long ROLL_CALL_MILLIS = 10_000;

  private final LocalFleetCluster cluster;
  private final List<String> agentIds;
  private final String rootId;
  private final Map<String, ProcessEntry> processesById = new HashMap<>();
  private final IntSummaryStatistics collectorCounts = new IntSummaryStatistics();
  private final Map<String, Double> figures = new TreeMap<>();

  SmallHeapRoles(LocalFleetCluster cluster, List<String> agentIds) {
    this.cluster = cluster;
    this.agentIds = agentIds;
    rootId = agentIds.get(0);
  }

  @Override
  public void injectInitialFaults() throws IOException, InterruptedException {
    cluster.setStoppedHomes(Set.copyOf(agentIds));
    processesById.put(rootId, cluster.startHomeProcess(rootId, JVM_OPTIONS));
  }

  @Override
  public void injectJoiningFaults(RunView status) throws IOException, InterruptedException {
    if (status.tree().rootAgentId() == null || processesById.size() > 1) {
      return;
    }
    // On a saturated machine, a restart of all homes at once can cost the root its role.
    for (int step = 1; step < START_STEP_COUNT; step++) {
      int firstStoppedResidue = step;
      cluster.setStoppedHomes(
          IntStream.range(0, agentIds.size())
              .filter(index -> index < 2 || index % START_STEP_COUNT >= firstStoppedResidue)
              .mapToObj(agentIds::get)
              .collect(Collectors.toSet()));
    }
    Set<String> stoppedIds = new HashSet<>(agentIds.subList(0, 2));
    cluster.setStoppedHomes(stoppedIds);
    Thread.sleep(ROLL_CALL_MILLIS);
    List<String> collectorIds =
        new RunClient(cluster.getLedgerClient())
            .getRun(status.id()).tree().rootChildAgentIds().stream()
                .filter(stoppedIds::add)
                .toList();
    cluster.setStoppedHomes(stoppedIds);
    for (String id : collectorIds) {
      processesById.put(id, cluster.startHomeProcess(id, JVM_OPTIONS));
    }
    cluster.setStoppedHomes(processesById.keySet());
  }

  @Override
  public void injectDueFaults(RunView status) {
    if (!rootId.equals(status.tree().rootAgentId())) {
      throw new IllegalStateException(
          "the root is agent " + status.tree().rootAgentId() + ", expected " + rootId);
    }
    collectorCounts.accept(
        (int)
            status.tree().rootChildAgentIds().stream().filter(processesById::containsKey).count());
  }

  @Override
  public void clearFaults() throws IOException, InterruptedException {
    cluster.requireAllAlive();
    figures.put("mean_separate_collectors", collectorCounts.getAverage());
    for (var entry : processesById.entrySet()) {
      figures.merge(
          entry.getKey().equals(rootId) ? "root_resident_mb" : "collector_resident_mb",
          readPeakResidentMegabytes(entry.getValue().pid()),
          Math::max);
      cluster.killProcess(entry.getValue());
    }
    cluster.setStoppedHomes(Set.of());
  }

  Map<String, Double> getFigures() {
    return figures;
  }

  private static double readPeakResidentMegabytes(long pid) throws IOException {
    return Files.readAllLines(Path.of("/proc/" + pid + "/status")).stream()
        .filter(line -> line.startsWith("VmHWM:"))
        .mapToDouble(line -> Long.parseLong(line.replaceAll("\\D", "")) * 1024 / 1e6)
        .sum();
  }
}
