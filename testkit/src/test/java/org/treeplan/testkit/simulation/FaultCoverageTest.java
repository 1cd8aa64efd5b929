package org.treeplan.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.treeplan.protocol.message.IterationKind;
import org.treeplan.protocol.message.Message;
import org.treeplan.testkit.simulation.check.CheckedCluster;
import org.treeplan.testkit.simulation.scenario.NamedScenarios;

/** A change of the product's timing must not move its search out of the simulator's faults. */
class FaultCoverageTest {
  private static final class SearchFaultCounter implements Observer {
    private boolean hasMoved;
    private int faultCount;

    @Override
    public void onSend(int from, int to, Message message, byte[] bytes) {
      hasMoved |=
          message instanceof Message.RelayPoll relay && relay.poll().kind() == IterationKind.MOVE;
    }

    @Override
    public void onFault(String description) {
      faultCount += hasMoved ? 1 : 0;
    }
  }

  @Test
  void randomSeedsInjectTwoFaultsPerSearchOnAverage() {
    assertThat(
            ScenarioTest.streamSeeds()
                .map(FaultCoverageTest::countSearchFaults)
                .average()
                .orElseThrow())
        .isGreaterThanOrEqualTo(2);
  }

  private static long countSearchFaults(long seed) {
    CheckedCluster cluster =
        NamedScenarios.createScenario(NamedScenarios.Name.RANDOM, seed, 0).cluster();
    SearchFaultCounter counter = new SearchFaultCounter();
    cluster.getSimulation().addObserver(counter);
    cluster.getSimulation().startMachines();
    cluster.awaitFinalRuns();
    return counter.faultCount;
  }
}
