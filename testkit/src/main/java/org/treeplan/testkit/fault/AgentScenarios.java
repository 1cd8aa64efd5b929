package org.treeplan.testkit.fault;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.treeplan.cli.local.LocalRun;
import org.treeplan.node.ledgerapi.OpenRunBody;
import org.treeplan.node.ledgerapi.RoundView;
import org.treeplan.node.ledgerapi.RunView;
import org.treeplan.testkit.benchmark.StandardFaults;

/** Faults of single agents on running hosts. */
record AgentScenarios(FaultCluster cluster, FaultRun run, Random random) {
  private static final int JOIN_SECONDS = 20;

  void injectStandardFaults() throws IOException, InterruptedException {
    StandardFaults faults =
        new StandardFaults(cluster.local(), cluster.listAgentIds(), random.nextLong());
    faults.injectInitialFaults();
    run.allowAbsence(faults.getOfflineAgentIds());
    run.openRun(OpenRunBody.Finalization.CONVERGED, JOIN_SECONDS, 120);
    run.finishRun(faults);
  }

  /** Takes 10 to 35% of the agents offline, half of them before they join. All return in time. */
  void injectOutage() throws IOException, InterruptedException {
    List<String> ids = new ArrayList<>(cluster.listAgentIds());
    Collections.shuffle(ids, random);
    int offlineCount = ids.size() * random.nextInt(10, 36) / 100;
    Set<String> lateIds = Set.copyOf(ids.subList(0, offlineCount / 2));
    cluster.setOfflineAgents(lateIds);
    LocalRun opened = run.openRun(OpenRunBody.Finalization.CUTOFF, JOIN_SECONDS, 60);
    run.waitForSearch();
    cluster.setOfflineAgents(Set.copyOf(ids.subList(0, offlineCount)));
    Thread.sleep(random.nextInt(1000, 10_000));
    cluster.setOfflineAgents(Set.of());
    run.waitForStatus("is final", RunView::isFinal);

    List<RoundView> rounds = opened.fetchRounds();
    RoundView finalRound = rounds.get(rounds.size() - 1);
    long movedCount =
        opened.fetchVerifiedSelections(finalRound).stream()
            .filter(
                entry ->
                    lateIds.contains(entry.agentId())
                        && entry.planIndex() != null
                        && entry.planIndex() > 0)
            .count();
    if (finalRound.standardProfileCount() > 0 || movedCount == 0) {
      throw new IllegalStateException(
          "of %s late agents, %s were not admitted and %s moved"
              .formatted(lateIds.size(), finalRound.standardProfileCount(), movedCount));
    }
  }
}
