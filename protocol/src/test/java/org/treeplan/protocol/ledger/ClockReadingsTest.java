package org.treeplan.protocol.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.registry.ReplicaRecord;

class ClockReadingsTest {
  @Test
  void onlyTheCurrentReplicasClocksCount() {
    List<ReplicaRecord> replicas =
        IntStream.of(3, 4, 5).mapToObj(number -> new ReplicaRecord(number, "", "", "")).toList();
    ClockReadings clocks = ClockReadings.NONE;
    for (int number = 0; number < 4; number++) {
      clocks = clocks.addReport(new Command.ReportClock(number, 3, 900));
    }
    assertThat(clocks.computeConfirmedMillis(1000, replicas)).isZero();
    clocks = clocks.addReport(new Command.ReportClock(5, 3, 100));
    assertThat(clocks.computeConfirmedMillis(1000, replicas)).isEqualTo(100);
  }
}
