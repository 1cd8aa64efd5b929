package org.treeplan.node.ledgerapi;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.node.http.TestServer.readSuccess;

import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.treeplan.node.http.Json;

/** Each change of a node's inputs opens the date's joining run again. */
class ReopenedRunTest {
  private static final String RUN_ID = "2027-01-12-1";
  private static final int NODE_COUNT = 10;
  private static final int CURVE_BYTES = NODE_COUNT * 96 * Long.BYTES;

  @AutoClose private final TestReplica replica = new TestReplica();

  @BeforeEach
  void openRunWithCurves() {
    replica.enrollHomesWithLowFloor(20 * NODE_COUNT);
    List<GridBody.Node> nodes =
        IntStream.range(0, NODE_COUNT)
            .mapToObj(
                node ->
                    new GridBody.Node(
                        "t" + node,
                        null,
                        900_000L,
                        900_000L,
                        IntStream.range(20 * node, 20 * node + 20)
                            .mapToObj(home -> "" + home)
                            .toList()))
            .toList();
    readSuccess(replica.sendRequest("PUT", "/v1/grid", Json.format(new GridBody(nodes, 5))));
    IntStream.range(0, NODE_COUNT).forEach(node -> setUpperLimit(node, 400_000));
    openRun("2027-01-11T15:00:00+01:00");
  }

  @Test
  void replacedOpeningsKeepNoCurvesAndAreDeleted() throws IOException {
    int initialBytes = replica.captureSnapshot().length;

    IntStream.range(0, 50).forEach(index -> setUpperLimit(index % NODE_COUNT, 300_000 + index));

    assertThat(replica.captureSnapshot().length - initialBytes).isLessThan(50 * CURVE_BYTES / 2);
    replica.advanceClock("2027-01-11T10:00:00+01:00");
    setUpperLimit(0, 200_000);
    assertThat(replica.captureSnapshot().length - initialBytes).isLessThan(CURVE_BYTES);
    replica.restartFromSnapshot();
    replica.advanceClock("2027-01-11T15:00:00+01:00");
    assertThat(replica.listRunIds("")).containsExactly(RUN_ID);
    assertThat(replica.getRunGrid(RUN_ID).nodes())
        .filteredOn(node -> node.id().equals("t0"))
        .singleElement()
        .matches(node -> node.getImportLimitWatts(95) == 200_000);
  }

  @Test
  void runsOfADateShareTheirEqualCurvesAfterARestart() throws IOException {
    replica.advanceClock("2027-01-11T15:00:00+01:00");
    openRun("2027-01-11T16:00:00+01:00");

    replica.restartFromSnapshot();

    assertThat(replica.getRunGrid("2027-01-12-2").nodes().get(0).slots().importWatts())
        .isNotEmpty()
        .isSameAs(replica.getRunGrid(RUN_ID).nodes().get(0).slots().importWatts());
  }

  @Test
  void aLimitThatPassesMidnightDoesNotHideTheNextDates() {
    setUpperLimit("2027-01-12", 0, LongStream.generate(() -> 300_000).limit(192).toArray());
    setUpperLimit(
        "2027-01-13", 0, LongStream.range(0, 96).map(slot -> 60_000 * (1 + slot)).toArray());
    readSuccess(
        replica.sendRequest(
            "POST", "/v1/runs", "{'date': '2027-01-12', 'cutoff': '2027-01-11T16:00:00+01:00'}"));

    assertThat(replica.getRunGrid("2027-01-12-2").nodes())
        .filteredOn(node -> node.id().equals("t0"))
        .singleElement()
        .extracting(node -> node.getImportLimitWatts(96), node -> node.getImportLimitWatts(110))
        .containsExactly(60_000L, 300_000L);
  }

  private void openRun(String cutoff) {
    readSuccess(
        replica.sendRequest(
            "POST",
            "/v1/runs",
            "{'date': '2027-01-12', 'cutoff': '%s', 'lookahead_hours': 0}".formatted(cutoff)));
  }

  private void setUpperLimit(int node, long watts) {
    setUpperLimit("2027-01-12", node, LongStream.generate(() -> watts).limit(96).toArray());
  }

  private void setUpperLimit(String date, int node, long[] curve) {
    var body = new NodeInputsBody(List.of(new NodeInputsBody.Node("t" + node, curve, null, null)));
    readSuccess(replica.sendRequest("PATCH", "/v1/inputs/" + date + "/nodes", Json.format(body)));
  }
}
