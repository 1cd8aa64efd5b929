package org.treeplan.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.testkit.simulation.EventQueue.SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.optimize.SearchSettings;
import org.treeplan.protocol.ledger.LedgerFormat;
import org.treeplan.protocol.message.Call;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.message.Reply;
import org.treeplan.protocol.message.RoleResult;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.run.TreeSettings;
import org.treeplan.protocol.schema.Codec;
import org.treeplan.testkit.privacy.PrivacyAudit;
import org.treeplan.testkit.simulation.check.CheckedCluster;

class RevealedRoundTest {
  @Test
  void aRunWithoutTheEnrolledHomesCannotReplaceTheirResult() {
    CheckedCluster cluster =
        new CheckedCluster(1, new ClusterShape(60, 43, 40, 40, 3, 8, LinkModel.HOME));
    IntFunction<RunRequest> createRequest =
        minMovers ->
            cluster.createRequest(
                TreeSettings.create(4, 16, minMovers, 1),
                new SearchSettings(Objective.of("peak"), 5, false),
                5 * SECOND,
                60 * SECOND,
                true);
    cluster.openRunWithPlans(createRequest.apply(4));
    cluster.getSimulation().startMachines();
    cluster.awaitFinalRuns();

    byte[] reply =
        cluster
            .getSimulation()
            .getLog()
            .getCommittedState()
            .apply(
                LedgerFormat.encodeCommand(new Command.OpenRun(createRequest.apply(1))),
                cluster.getSimulation().getWallClockMillis());

    assertThat(Codec.of(Reply.class).decode(reply).toString())
        .contains("leaves out the enrolled homes");
  }

  /**
   * Under prices every home moves at once, so a repeated first move gives the same total except for
   * a home that has left. The audit fails if the operator sees both.
   */
  @Test
  void aRoundAfterALostOneIsolatesNoHome() {
    TestRun run = TestRun.createForHomes(1);
    long[] prices = LongStream.range(0, run.request.getSlotCount()).toArray();
    RunRequest request =
        run.cluster.createRequest(
            TreeSettings.create(4, 128, 8, 1),
            SearchSettings.create(Objective.of("price", prices)),
            20 * SECOND,
            120 * SECOND,
            false);
    List<long[]> revealedTotals = new ArrayList<>();
    run.simulation
        .getNetwork()
        .addFilter(
            (from, to, message) -> {
              if (message instanceof Message.Forwarded forwarded
                  && forwarded.call() instanceof Call.RoleResponse response
                  && response.result() instanceof RoleResult.RevealedRound revealed
                  && !run.getTruth().getRounds().isEmpty()
                  && revealedTotals.isEmpty()) {
                revealedTotals.add(revealed.round().total());
                IntStream.of(response.sender().agent(), 0, 1, 2, 3, 4)
                    .forEach(
                        agent ->
                            run.simulation
                                .getEvents()
                                .schedule(0, () -> run.getHost(agent).crashFor(200 * SECOND)));
                return true;
              }
              return false;
            },
            200 * SECOND);
    PrivacyAudit audit = PrivacyAudit.observeCluster(run.cluster);
    run.cluster.openRunWithPlans(request);
    run.simulation.startMachines();
    run.runForSeconds(121);

    assertThat(revealedTotals).hasSize(1);
    assertThat(audit.verifyOpenableSums()).isNotEmpty();
    assertThat(run.getTruth().isFinal()).isTrue();
    assertThat(run.getTruth().getLatestRound().total())
        .isNotEqualTo(run.getTruth().getRounds().get(0).round().total());
  }
}
