package org.treeplan.node.ledgerapi;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.node.http.TestServer.readSuccess;

import java.time.Instant;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class LedgerMetricsTest {
  private static final String CUTOFF = "2027-01-11T15:00:00+01:00";

  @AutoClose private final TestReplica replica = new TestReplica();

  @Test
  void countsAScheduledAmendmentAsTheDayAheadRun() {
    readSuccess(
        replica.sendRequest(
            "POST", "/v1/runs", "{'date': '2027-01-12', 'cutoff': '2027-01-11T10:00:00+01:00'}"));
    replica.includeLookahead();
    replica.advanceClock("2027-01-11T10:00:00+01:00");
    readSuccess(
        replica.sendRequest(
            "PUT", "/v1/schedule", "{'open_at': '12:00', 'start_at': '14:30', 'cutoff': '15:00'}"));
    replica.advanceClock("2027-01-11T12:00:00+01:00");
    replica.advanceClock(CUTOFF);

    assertThat(replica.getRequest("2027-01-12-2").findBase()).isPresent();
    assertThat(replica.sendRequest("GET", "/metrics", "").body())
        .contains(
            "treeplan_day_ahead_cutoff_timestamp_seconds "
                + (double) Instant.parse(CUTOFF).getEpochSecond());
  }
}
