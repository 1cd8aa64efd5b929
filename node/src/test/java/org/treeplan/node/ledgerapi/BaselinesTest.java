package org.treeplan.node.ledgerapi;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.node.http.TestServer.readSuccess;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.treeplan.protocol.attendance.Deviation;
import org.treeplan.protocol.attendance.Statement;

/** An amendment's round 0 has an update that raises the cost, and moves 300 W past midnight. */
class BaselinesTest {
  private static final String AMENDMENT = "2027-01-12-2";
  private static final String NEXT_RUN = "2027-01-13-1";
  private static final int NIGHT_SLOT = 4;

  @AutoClose private final TestReplica replica = new TestReplica();

  @BeforeEach
  void moveLoadPastMidnight() {
    openRun("2027-01-12", "10:00", "");
    replica.includeLookahead();
    replica.joinFirstAgent();
    setClock("10:00");
    openRun("2027-01-12", "11:00", "");
    replica.commitUpdate(Map.of(72, -300L, 96 + NIGHT_SLOT, 300L));
    setClock("11:00");
  }

  @Test
  void subtractsWhatTheFirstRoundOfAnAmendmentHasMoved() throws IOException {
    replica.restartFromSnapshot();
    replica.reportStatements(AMENDMENT, 1, new Statement(Deviation.COUNTABLE, false));

    assertNextBaseline(0, 300);
  }

  @Test
  void subtractsNoLoadThatHomesHaveCancelledEvenIfARollingAmendmentFollows() {
    replica.reportStatements(AMENDMENT, 1, new Statement(Deviation.COUNTABLE, true));
    openRun("2027-01-12", "11:30", ", 'rolling': true");
    replica.commitUpdate(Map.of(96 + NIGHT_SLOT, -300L));
    setClock("11:30");

    assertNextBaseline(1, 0);
  }

  @Test
  void aRollingAmendmentKeepsTheWarningOfARaisedPeakAfterMidnight() {
    openRun("2027-01-12", "11:15", "");
    replica.commitUpdate(Map.of(96 + NIGHT_SLOT, 50_000L));
    setClock("11:15");
    openRun("2027-01-12", "11:30", ", 'rolling': true");
    setClock("11:30");

    assertThat(replica.getJson("/v1/runs/2027-01-12-4").findValuesAsText("code"))
        .contains(PeakWarnings.RAISED);
  }

  private void assertNextBaseline(int expectedRevisedCount, long expectedSubtractedWatts) {
    openRun("2027-01-13", "12:00", "");
    replica.joinFirstAgent();
    setClock("12:00");

    JsonNode baseline = replica.getJson("/v1/runs/" + NEXT_RUN + "/baseline");
    JsonNode roundZero = replica.getJson("/v1/runs/" + NEXT_RUN + "/rounds/0");
    assertThat(baseline.get("revised_home_count").asInt()).isEqualTo(expectedRevisedCount);
    assertThat(baseline.get("total_watts").get(NIGHT_SLOT).asLong())
        .isEqualTo(roundZero.get("total_watts").get(NIGHT_SLOT).asLong() - expectedSubtractedWatts);
  }

  private void openRun(String date, String cutoff, String otherFields) {
    readSuccess(
        replica.sendRequest(
            "POST",
            "/v1/runs",
            "{'date': '%s', 'cutoff': '2027-01-11T%s+01:00'%s}"
                .formatted(date, cutoff, otherFields)));
  }

  private void setClock(String time) {
    replica.advanceClock("2027-01-11T" + time + ":00+01:00");
  }
}
