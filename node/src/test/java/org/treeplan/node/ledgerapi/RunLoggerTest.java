package org.treeplan.node.ledgerapi;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.node.http.TestServer.readSuccess;

import java.time.Instant;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.treeplan.protocol.run.RunStatus;

class RunLoggerTest {
  @AutoClose private final TestReplica replica = new TestReplica();

  @Test
  void aRunAtRoundZeroStallsOnlyAfterItsGateClosure() {
    readSuccess(
        replica.sendRequest(
            "POST",
            "/v1/runs",
            "{'date': '2027-01-12', 'start_at': '2027-01-11T14:30Z', 'gate_closure': '2027-01-11T14:45Z', 'cutoff': '2027-01-11T15:00Z', 'finalize': 'cutoff'}"));
    replica.advanceClock("2027-01-11T14:30:00Z");
    replica.joinFirstAgent();
    RunStatus run = replica.getRun("2027-01-12-1");

    assertThat(RunLogger.isStalled(run, Instant.parse("2027-01-11T14:45:30Z"))).isFalse();
    assertThat(RunLogger.isStalled(run, Instant.parse("2027-01-11T14:46:30Z"))).isTrue();
  }
}
