package org.treeplan.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.testkit.simulation.EventQueue.SECOND;

import java.time.Duration;
import java.util.List;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.optimize.SearchSettings;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.protocol.member.Selection;
import org.treeplan.protocol.message.Call;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.message.Reply;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.run.TreeSettings;
import org.treeplan.testkit.simulation.check.CheckedCluster;
import org.treeplan.testkit.simulation.check.RunTruth;

class RetentionTest {
  private static final int AGENT_COUNT = 48;
  private static final int SLOT_COUNT = 8;

  private final CheckedCluster cluster =
      new CheckedCluster(
          1, new ClusterShape(AGENT_COUNT, 8, 0, 3, SLOT_COUNT, LinkModel.DATA_CENTER));
  private final Simulation simulation = cluster.getSimulation();

  @Test
  void keepsEveryFinalRoundOfAYearAndNoOldPerAgentData() {
    simulation.startMachines();
    runDays(65);
    int earlierBytes = getSnapshotBytes();
    runDays(300);

    cluster.checkFinalState();
    assertThat(cluster.getRounds().getRuns()).hasSize(365);
    // An old run keeps its request and three totals; its tokens alone would add 768 bytes.
    assertThat((getSnapshotBytes() - earlierBytes) / 300)
        .isLessThan(3 * Long.BYTES * Aggregate.getWidth(SLOT_COUNT) + 300);
  }

  @Test
  void hostWithEmptyDiskRestoresItsFinalPlansFromTheLedger() {
    SimulatedHost host = eraseHostAfterARun();

    assertThat(fetchFinalSelections(host))
        .extracting(Selection::kind)
        .containsOnly(Selection.Kind.PLAN);
  }

  @Test
  void hostFetchesTheBackupsOfTheFinalRoundOnce() {
    SimulatedHost host = eraseHostAfterARun();
    fetchFinalSelections(host);
    simulation
        .getNetwork()
        .addFilter(
            (from, to, message) ->
                message instanceof Message.Forwarded forwarded
                    && forwarded.call() instanceof Call.LedgerResponse response
                    && response.reply() instanceof Reply.Backups,
            AgentFaultTable.PERMANENT_NANOS);

    assertThat(fetchFinalSelections(host))
        .extracting(Selection::kind)
        .containsOnly(Selection.Kind.PLAN);
  }

  @Test
  void aBackupResolvesOnlyThoseTokensOfAnEarlierRoundThatNameItsPlan() {
    SimulatedHost host = eraseHostAfterARun();
    RunTruth run = cluster.getLatestRun();

    var firstRound = host.getNode().getSelections(run.getId(), OptionalInt.of(0));
    simulation.getEvents().runFor(2 * SECOND);

    assertThat(firstRound).isCompleted();
    assertThat(firstRound.join().selections())
        .anyMatch(selection -> selection.kind() == Selection.Kind.UNRESOLVED)
        .filteredOn(selection -> selection.kind() != Selection.Kind.UNRESOLVED)
        .allSatisfy(
            selection ->
                assertThat(selection.countedWatts()).isEqualTo(run.getWatts(0, selection.agent())));
  }

  private SimulatedHost eraseHostAfterARun() {
    simulation.startMachines();
    runDays(1);
    simulation.getEvents().runFor(10 * SECOND);
    SimulatedHost host = simulation.getHosts().get(0);
    host.crashFor(SECOND);
    host.getDisk().dropVersions(Integer.MAX_VALUE);
    simulation.getEvents().runFor(2 * SECOND);
    return host;
  }

  private List<Selection> fetchFinalSelections(SimulatedHost host) {
    return cluster
        .getQueries()
        .fetchSelections(cluster.getLatestRun(), List.of(host))
        .get(0)
        .selections();
  }

  private void runDays(int dayCount) {
    for (int day = 0; day < dayCount; day++) {
      simulation.advanceWallClock(Duration.ofDays(1));
      RunRequest request =
          cluster.createRequest(
              TreeSettings.create(4, 16, 2, day),
              new SearchSettings(Objective.of("peak"), 4, false),
              5 * SECOND,
              60 * SECOND,
              true);
      cluster.submitPlans(request, IntStream.range(0, AGENT_COUNT), day);
      cluster.openRun(request, 0);
      cluster.awaitFinalRuns();
      assertThat(cluster.getLatestRun().getLatestRound().standardProfileCount()).isZero();
      SimulatedReplica replica = simulation.getReplicas().get(day % 3);
      replica.takeSnapshot();
      replica.crashFor(SECOND);
      simulation.getEvents().runFor(3 * SECOND);
    }
  }

  private int getSnapshotBytes() {
    return SimulatedLog.encodeSnapshot(simulation.getLog().getCommittedState()).length;
  }
}
