package org.treeplan.testkit.fault;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import org.treeplan.cli.local.ClusterManifest.ProcessEntry;
import org.treeplan.cli.local.ClusterManifest.Role;
import org.treeplan.node.ledgerapi.OpenRunBody;
import org.treeplan.node.ledgerapi.RunView;
import org.treeplan.node.storage.DurableFiles;

/** Faults while homes that have missed round 0 wait for an update. */
record UpdateScenarios(FaultCluster cluster, FaultRun run, Random random) {
  private static final int JOIN_SECONDS = 15;
  private static final int CUTOFF_SECONDS = 120;
  private static final int MAX_KILL_COUNT = 4;
  private static final int MAX_KILL_DELAY_MILLIS = 8_000;

  /** Too few for an update. */
  private static final int UNOPENED_COUNT = 20;

  /**
   * Kills {@code target} at random times until a round counts the update of a tenth of the homes.
   */
  void killAroundUpdate(ProcessScenarios.Target target) throws IOException, InterruptedException {
    List<String> ids = new ArrayList<>(cluster.listAgentIds());
    Collections.shuffle(ids, random);
    startWithLateAgents(ids.subList(0, ids.size() / 10));
    for (int count = 0; count < MAX_KILL_COUNT && run.fetchStatus().offsetCount() > 0; count++) {
      List<ProcessEntry> targets =
          List.of(new ProcessScenarios(cluster, run, random).findProcess(target));
      Thread.sleep(random.nextInt(MAX_KILL_DELAY_MILLIS));
      cluster.processes().killProcesses(targets);
      cluster.processes().recoverProcesses(targets);
    }
    requireFinalWaitingCount(0);
  }

  /**
   * A host loses its disk while its late agents wait, and again after the final entry. It must then
   * give the same selections from the ledger's backups.
   */
  void emptyDiskWhileWaiting() throws IOException, InterruptedException {
    ProcessEntry host = run.chooseElement(cluster.listProcesses(Role.HOST));
    List<String> lateIds = Objects.requireNonNull(host.agentIds()).subList(0, UNOPENED_COUNT);
    // They stay at their standard profiles.
    run.allowAbsence(lateIds);
    startWithLateAgents(lateIds);

    restartOnEmptyDisk(host);
    run.waitForStatus("has no offline agent", status -> status.tree().offlineCount() == 0);
    cluster.processes().restartProcess(host, host.command());
    requireFinalWaitingCount(UNOPENED_COUNT);

    JsonNode expected = fetchSelections(host);
    restartOnEmptyDisk(host);
    Polling.waitUntil(
        host.name() + " restores its selections", () -> fetchSelections(host).equals(expected));
    cluster.processes().restartProcess(host, host.command());
  }

  private void startWithLateAgents(List<String> lateIds) throws IOException, InterruptedException {
    cluster.network().resetLinks(FaultRun.LINK_DELAY_MILLIS);
    cluster.setOfflineAgents(Set.copyOf(lateIds));
    run.openRun(OpenRunBody.Finalization.CUTOFF, JOIN_SECONDS, CUTOFF_SECONDS);
    run.waitForRound(0);
    // An update can be counted before offset_count shows it, so too few agents for one return
    // first.
    cluster.setOfflineAgents(lateIds.stream().skip(UNOPENED_COUNT).collect(Collectors.toSet()));
    run.waitForStatus("has waiting agents", status -> status.offsetCount() > 0);
    cluster.setOfflineAgents(Set.of());
  }

  private void restartOnEmptyDisk(ProcessEntry host) throws IOException, InterruptedException {
    cluster.processes().killProcesses(List.of(host));
    DurableFiles.deleteRecursively(Path.of(host.dataDirectory()));
    cluster.processes().restartWithoutPlans(host);
  }

  private JsonNode fetchSelections(ProcessEntry host) throws IOException, InterruptedException {
    return cluster
        .local()
        .getClient(host)
        .getJson("/v1/runs/" + run.fetchStatus().id() + "/selections");
  }

  private void requireFinalWaitingCount(int expectedCount)
      throws IOException, InterruptedException {
    run.waitForStatus("is final", RunView::isFinal);
    RunView status = run.fetchStatus();
    if (status.offsetCount() != expectedCount) {
      throw new IllegalStateException(
          "run %s has offset_count %s, expected %s"
              .formatted(status.id(), status.offsetCount(), expectedCount));
    }
  }
}
