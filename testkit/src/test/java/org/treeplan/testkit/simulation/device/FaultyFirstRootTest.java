package org.treeplan.testkit.simulation.device;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.testkit.simulation.EventQueue.SECOND;

import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.optimize.SearchSettings;
import org.treeplan.protocol.message.Call;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.message.RoleResult;
import org.treeplan.protocol.message.RoleTask;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.run.RunStatus;
import org.treeplan.protocol.run.TreeSettings;
import org.treeplan.protocol.runtime.Peers;
import org.treeplan.testkit.simulation.ClusterShape;
import org.treeplan.testkit.simulation.LinkModel;
import org.treeplan.testkit.simulation.Observer;
import org.treeplan.testkit.simulation.Simulation;
import org.treeplan.testkit.simulation.check.CheckedCluster;
import org.treeplan.testkit.simulation.device.DeviceFault.Defect;
import org.treeplan.testkit.simulation.device.DeviceFault.Output;
import org.treeplan.testkit.simulation.scenario.Scenario;

/**
 * The root damages the total of round 0, which the operator has then seen. The default plans are no
 * longer novel, so only its deposit can count every home.
 */
class FaultyFirstRootTest {
  private static final int MIN_MOVERS = 8;

  @ParameterizedTest
  @CsvSource({"16, 1", "16, 2", "48, 1"})
  void keepsNoHealthyHomeOut(int homeCount, int faultCount) {
    RunStatus run = executeRun(homeCount, faultCount);

    assertThat(run.joinedCount()).isEqualTo(homeCount - 1);
    assertThat(run.health().faultyAgents()).hasSize(faultCount);
  }

  /** The last home has no plans. */
  private static RunStatus executeRun(int homeCount, int faultCount) {
    var cluster =
        new CheckedCluster(
            1, new ClusterShape(homeCount, homeCount, homeCount, 3, 24, LinkModel.DATA_CENTER));
    var injector = DeviceFaultInjector.attachTo(cluster, new SplittableRandom(1), true);
    injector.addFault(new DeviceFault(Defect.FLIPPED_BIT, Output.ROOT_JOINS), 1);
    if (faultCount > 1) {
      damageFirstDeputy(cluster.getSimulation());
    }
    RunRequest request =
        cluster.createRequest(
            TreeSettings.create(2, 8, MIN_MOVERS, 1),
            SearchSettings.create(Objective.of("peak")),
            3 * SECOND,
            30 * SECOND,
            false);
    cluster.submitPlans(request, IntStream.range(0, homeCount - 1), 0);
    cluster.openRun(request, 0);
    new Scenario(cluster, 0).execute();
    return cluster
        .getSimulation()
        .getLog()
        .getCommittedState()
        .getRun(cluster.getLatestRun().getId());
  }

  /** The first deputy that is asked for its mask flips a bit of it. */
  private static void damageFirstDeputy(Simulation simulation) {
    simulation.addObserver(
        new Observer() {
          private boolean hasFailed;

          @Override
          public void onDeliver(int from, int to, Message message) {
            if (!hasFailed
                && Peers.isHost(to)
                && message instanceof Message.Forwarded forwarded
                && forwarded.call() instanceof Call.RoleRequest request
                && request.task() instanceof RoleTask.RevealDeposit) {
              hasFailed = true;
              simulation
                  .getDeviceFaults()
                  .damageOutput(request.agent(), FaultyFirstRootTest::damageMask);
            }
          }
        });
  }

  private static Message damageMask(Message message) {
    return DeviceOutputs.findResult(message, RoleResult.RevealedMask.class)
        .map(
            revealed -> {
              byte[] seed = revealed.mask().seed().clone();
              seed[0] ^= 1;
              return (Message) RecordField.replaceField(message, ".call.result.mask.seed", seed);
            })
        .orElse(message);
  }
}
