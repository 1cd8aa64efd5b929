package org.treeplan.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.treeplan.protocol.message.Call;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.message.RoleResult;
import org.treeplan.protocol.runtime.Peers;
import org.treeplan.testkit.privacy.PrivacyAudit;

class LostPadTest {
  @Test
  void aHolderThatEmptiesItsPadIsNamedAndItsMasksAreNotUsed() {
    SimulatedDate date = SimulatedDate.createEnrolled(WorkloadRun.generateHomes(80));
    PrivacyAudit audit = PrivacyAudit.observeCluster(date.cluster);
    List<Integer> holders = new ArrayList<>();
    SimulatedNetwork network = date.simulation.getNetwork();
    network.addFilter(
        (from, to, message) -> {
          if (holders.isEmpty()
              && Peers.isHost(from)
              && message instanceof Message.Forwarded forwarded
              && forwarded.call() instanceof Call.RoleResponse response
              && response.result() instanceof RoleResult.SealedOutput output
              && output.padCiphertext().length > 0) {
            holders.add(response.sender().agent());
            date.simulation.getDeviceFaults().markFaulty(holders.get(0));
            var damaged =
                new RoleResult.SealedOutput(
                    output.ciphertext(),
                    new byte[0],
                    false,
                    0,
                    output.remainder(),
                    output.hasPad(),
                    0);
            network.injectMessage(
                from,
                to,
                new Message.Forwarded(
                    forwarded.peer(),
                    new Call.RoleResponse(
                        response.run(),
                        response.id(),
                        response.sender(),
                        damaged,
                        response.faultyAgents())));
            return true;
          }
          return false;
        },
        300 * EventQueue.SECOND);

    date.executeRun(SimulatedDate.PEAK);

    assertThat(date.getStatus().health().faultyAgents()).containsExactly(holders.get(0));
    assertThat(audit.verifyOpenableSums()).isNotEmpty();
  }
}
