package org.treeplan.testkit.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.testkit.simulation.EventQueue.SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.optimize.SearchSettings;
import org.treeplan.protocol.message.IterationKind;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.run.TreeSettings;
import org.treeplan.testkit.simulation.AgentFaultTable;
import org.treeplan.testkit.simulation.ClusterShape;
import org.treeplan.testkit.simulation.LinkModel;
import org.treeplan.testkit.simulation.Observer;
import org.treeplan.testkit.simulation.Simulation;
import org.treeplan.testkit.simulation.check.CheckedCluster;

/** Runs 13 cohorts at fanout 3, so cohort 1 is the parent of cohorts 2 to 4. */
class TreeTrafficTest {
  private static final int AGENT_COUNT = 13 * 32;

  private final CheckedCluster cluster =
      new CheckedCluster(
          1,
          new ClusterShape(
              AGENT_COUNT, AGENT_COUNT, 0, 3, 96, new LinkModel(SECOND / 100, 1_000_000_000, 0)));
  private final Simulation simulation = cluster.getSimulation();
  private final List<Message.Envelope> envelopes = new ArrayList<>();

  @Test
  void silentSiblingsDoNotDelayACohort() {
    silenceCohorts(Set.of(3, 4));
    executeRun();

    Message.Envelope first =
        envelopes.stream()
            .filter(
                envelope ->
                    envelope.scope().kind() == IterationKind.MOVE
                        && envelope.body() instanceof AgentMessage.Report report
                        && report.cohort() == 1)
            .findFirst()
            .orElseThrow();
    AgentMessage.Report report = (AgentMessage.Report) first.body();
    assertThat(report.isLast()).isFalse();
    assertThat(report.batches())
        .extracting(AgentMessage.Batch::cohort)
        .containsExactlyInAnyOrder(1, 2);
    assertThat(countTokenChecksums(2)).isGreaterThan(1);
    assertThat(countTokenChecksums(3)).isEqualTo(1);
  }

  @Test
  void reportsAFailedMajorityOfASubtree() {
    silenceCohorts(Set.of(2, 3, 4));
    executeRun();

    assertThat(envelopes)
        .filteredOn(envelope -> envelope.scope().kind() == IterationKind.MOVE)
        .anyMatch(
            envelope ->
                envelope.body() instanceof AgentMessage.Report report
                    && !report.isLast()
                    && report.failedCohorts().cardinality() == 3);
  }

  @Test
  void onlyTheNewRootFetchesTokensAfterJoinsAndATakeover() {
    simulation.addObserver(
        new MessageTrigger(
            1,
            envelope ->
                envelope.scope().kind() == IterationKind.MOVE
                    && cluster.getLatestRun().getRounds().size() >= 3,
            envelope ->
                simulation.getAgentFaults().pauseAgent(envelope.scope().root(), SECOND / 2)));
    executeRun();

    assertThat(
            simulation.getLog().getCommittedState().getRun(cluster.getLatestRun().getId()).epoch())
        .isEqualTo(2);
    assertThat(envelopes)
        .filteredOn(envelope -> envelope.body() instanceof AgentMessage.CohortTokens)
        .extracting(envelope -> envelope.scope().cohort())
        .containsExactly(0);
  }

  private void silenceCohorts(Set<Integer> cohorts) {
    simulation
        .getNetwork()
        .addFilter(
            (from, to, message) ->
                message instanceof Message.Envelope envelope
                    && envelope.scope().kind() == IterationKind.MOVE
                    && cohorts.contains(envelope.scope().cohort()),
            AgentFaultTable.PERMANENT_NANOS);
  }

  /** The checksum of a cohort changes when the root accepts its batch. */
  private long countTokenChecksums(int cohort) {
    return envelopes.stream()
        .filter(
            envelope ->
                envelope.scope().kind() == IterationKind.MOVE
                    && envelope.scope().cohort() == cohort
                    && envelope.body() instanceof AgentMessage.Down)
        .map(envelope -> ((AgentMessage.Down) envelope.body()).orders().get(0).tokenChecksum())
        .distinct()
        .count();
  }

  private void executeRun() {
    RunRequest request =
        cluster.createRequest(
            TreeSettings.create(3, 32, 2, 1),
            new SearchSettings(Objective.of("peak"), 8, false),
            20 * SECOND,
            60 * SECOND,
            true);
    cluster.openRunWithPlans(request);
    simulation.addObserver(
        new Observer() {
          @Override
          public void onSend(int from, int to, Message message, byte[] bytes) {
            // A later layout has other cohorts, whose collectors all start without tokens.
            if (message instanceof Message.Envelope envelope && envelope.scope().layout() == 0) {
              envelopes.add(envelope);
            }
          }
        });
    new Scenario(cluster, 0).execute();
  }
}
