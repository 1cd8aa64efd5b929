package org.treeplan.protocol.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.message.MemberStatus;
import org.treeplan.protocol.run.TreeHealth;

class AttendanceRecorderTest {
  @Test
  void recordsNothingForARunThatWasReopenedBeforeItsCoordinatorStopped() {
    var coordinator = new TestCoordinator();
    coordinator.deliverReport(0, MemberStatus.ACTIVE, false, coordinator.committed);
    var recorder = new AttendanceRecorder(coordinator.run, () -> TreeHealth.UNKNOWN);

    coordinator.ledger.execute(
        new Command.Reconfigure(
            0, List.of(), List.of(coordinator.spec.request()), Optional.empty()));

    assertThat(recorder.createCommand()).isEmpty();
  }
}
