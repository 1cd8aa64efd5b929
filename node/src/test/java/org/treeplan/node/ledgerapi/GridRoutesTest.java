package org.treeplan.node.ledgerapi;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.node.http.TestServer.assertProblem;
import static org.treeplan.node.http.TestServer.readSuccess;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.treeplan.core.cost.Objective;
import org.treeplan.node.http.Json;
import org.treeplan.node.http.Requests;
import org.treeplan.protocol.attendance.AgentCondition;
import org.treeplan.protocol.attendance.AttendanceUpdate;
import org.treeplan.protocol.crypto.Keys;
import org.treeplan.protocol.registry.AgentTable;
import org.treeplan.protocol.registry.Fingerprints;
import org.treeplan.protocol.registry.RegistryCommand;
import org.treeplan.protocol.run.TreeHealth;

/** No home joins, so every total consists of equal standard profiles. */
class GridRoutesTest {
  private static final String PATH = "/v1/grid";
  private static final String RUN_PATH = "/v1/runs/2027-01-12-1";
  private static final String CUTOFF = "2027-01-11T15:00:00+01:00";
  private static final long HIGH_LIMIT_WATTS = 9_000_000;

  @AutoClose private final TestReplica replica = new TestReplica();

  @BeforeEach
  void enrollAgents() {
    List<AgentTable.Row> agents =
        IntStream.range(0, 3000)
            .mapToObj(agent -> new AgentTable.Row("" + agent, new byte[Keys.KEY_BYTES], 10_000))
            .toList();
    replica.administerRegistry(
        new RegistryCommand.AddHost(
            "large", Optional.empty(), "large", AgentTable.of(agents).withFloor(5)));
  }

  @Test
  void countsTheWaitingHomesOfEachNode() {
    readSuccess(
        putGrid(
            createNode("feeder", "substation", HIGH_LIMIT_WATTS, 0, 1000),
            createNode("substation", null, HIGH_LIMIT_WATTS, 1000, 2000)));
    openRun();
    // The roster starts with 200 homes that are connected to no node.
    replica.recordAttendance(
        new AttendanceUpdate.Change(AgentCondition.HAS_PLANS, "", new int[] {0, 200, 1200, 1201}));
    assertThat(replica.getJson(RUN_PATH).findValuesAsText("offset_count")).containsOnly("0");

    replica.advanceClock(CUTOFF);

    assertThat(replica.getJson(RUN_PATH).findValuesAsText("offset_count"))
        .as("of the run, the substation and the feeder")
        .containsExactly("4", "3", "1");
    assertThat(replica.sendRequest("GET", "/metrics", "").body())
        .contains("treeplan_run_offset_agents 4.0");
  }

  @Test
  void appliesTheGridToAJoiningRunAndNamesAnUnmetLimit() throws IOException {
    openRun();
    readSuccess(
        putGrid(
            createNode("feeder", "substation", 600_000, 0, 1000),
            createNode("substation", null, HIGH_LIMIT_WATTS, 1000, 2000)));
    replica.restartFromSnapshot();
    replica.advanceClock(CUTOFF);
    readSuccess(replica.sendRequest("DELETE", PATH, ""));

    JsonNode round = replica.getJson(RUN_PATH + "/rounds/latest");
    JsonNode run = replica.getJson(RUN_PATH);
    JsonNode violation = run.at("/nodes/1/violations/0");
    int slot = violation.get("slot").asInt();
    long homeWatts = round.at("/total_watts/" + slot).asLong() / 3200;
    assertThat(round.findValuesAsText("node_id")).containsExactly("substation", "feeder");
    assertThat(round.at("/nodes/0/total_watts/" + slot).asLong()).isEqualTo(2000 * homeWatts);
    assertThat(violation.get("shortfall_watts").asLong()).isEqualTo(1000 * homeWatts - 600_000);
    assertThat(run.get("warnings").findValuesAsText("message"))
        .anyMatch(
            message ->
                message.matches(
                    "Node feeder exceeds its import limit of 600,000 W by up to [\\d,]+ W, in slots "
                        + slot
                        + "-\\d+ \\(\\d\\d:.*"));
    assertThat(replica.getJson(PATH).get("nodes")).isEmpty();
  }

  @Test
  void tellsWhichNodesAreNotEnforced() {
    JsonNode grid =
        readSuccess(
            putGrid(
                createNode("a", null, 1, 0, 1000),
                createNode("b", null, HIGH_LIMIT_WATTS, 1000, 2900),
                createNode("c", null, 1, 2900, 3000)));
    openRun();

    assertThat(grid.findValuesAsText("status")).containsExactly("enforced", "omitted", "too_small");
    assertThat(grid.get("unassigned_count").asInt()).isEqualTo(200);
    JsonNode stricterGrid = replica.getJson(PATH + "?min_movers=600");
    assertThat(stricterGrid.get("min_home_count").asInt()).isEqualTo(1200);
    assertThat(stricterGrid.findValuesAsText("status"))
        .containsExactly("too_small", "enforced", "too_small");
    assertThat(replica.getJson(RUN_PATH).at("/warnings/0/message").asText())
        .contains("not enforced at \"b\"");
    assertThat(replica.getJson(RUN_PATH).at("/warnings/1/message").asText())
        .contains("not checked at \"c\"");
    assertThat(replica.getJson(RUN_PATH).get("unchecked_node_ids")).hasToString("[\"b\",\"c\"]");
  }

  @Test
  void enforcesANewNodeThatHoldsEveryHomeInAnAmendment() {
    GridBody.Node feeder = createNode("feeder", null, HIGH_LIMIT_WATTS, 0, 1000);
    readSuccess(putGrid(feeder));
    openRun();
    replica.advanceClock(CUTOFF);
    GridBody.Node substation = createNode("substation", null, 1, 1000, 3000);
    listHostAgentIds().forEach(substation.agentIds()::add);
    readSuccess(putGrid(substation, createNode("feeder", "substation", HIGH_LIMIT_WATTS, 0, 1000)));
    String cutoff = "2027-01-11T16:00:00+01:00";
    openRun(cutoff);
    replica.advanceClock(cutoff);

    JsonNode round = replica.getJson("/v1/runs/2027-01-12-2/rounds/latest");
    assertThat(round.findValuesAsText("node_id")).containsExactly("substation", "feeder");
    assertThat(round.at("/nodes/0/total_watts")).isEqualTo(round.get("total_watts"));
    assertThat(round.at("/nodes/1"))
        .isEqualTo(replica.getJson(RUN_PATH + "/rounds/latest").at("/nodes/0"));
  }

  @Test
  void publishesNoTotalOfANodeThatHasGainedOrLostHomes() {
    List<String> cutoffs = List.of(CUTOFF, "2027-01-11T16:00:00+01:00");
    for (int index = 0; index < cutoffs.size(); index++) {
      readSuccess(
          putGrid(
              createNode("substation", null, 1, 1000, 2000 + 100 * index),
              createNode("feeder", "substation", HIGH_LIMIT_WATTS, 0, 1000)));
      openDayRun(cutoffs.get(index));
      replica.advanceClock(cutoffs.get(index));
    }

    JsonNode run = replica.getJson("/v1/runs/2027-01-12-2");
    assertThat(run.get("unchecked_node_ids")).hasToString("[\"substation\"]");
    assertThat(run.get("nodes").findValuesAsText("node_id")).containsExactly("feeder");
    assertThat(run.at("/nodes/0").hasNonNull("parent_id")).isFalse();
    assertThat(replica.getJson("/v1/runs/2027-01-12-2/rounds/latest").get("nodes"))
        .containsExactly(replica.getJson(RUN_PATH + "/rounds/latest").at("/nodes/1"));
    assertThat(run.get("warnings").findValuesAsText("code")).contains("node_limit_not_met");
    assertThat(replica.sendRequest("GET", "/metrics", "").body())
        .contains("treeplan_run_limit_unmet 1.0", "treeplan_run_peak_raised 0.0");
    assertThat(Json.MAPPER.convertValue(run, RunView.class).meetsLimits()).isFalse();
  }

  @Test
  void movesTheBaselineOfAFeederToItsNewParent() {
    List<String> cutoffs = List.of(CUTOFF, "2027-01-11T16:00:00+01:00");
    for (int index = 0; index < cutoffs.size(); index++) {
      readSuccess(
          putGrid(
              createNode("substation", null, HIGH_LIMIT_WATTS, 0, 1000),
              createNode(
                  "feeder", index == 0 ? null : "substation", HIGH_LIMIT_WATTS, 1000, 2000)));
      openRun(cutoffs.get(index));
      if (index == 0) {
        replica.joinFirstAgent();
      }
      replica.advanceClock(cutoffs.get(index));
    }

    JsonNode baseline = replica.getJson("/v1/runs/2027-01-12-2/baseline");
    assertThat(baseline.get("run").asText()).isEqualTo("2027-01-12-1");
    assertThat(baseline.get("nodes"))
        .hasSize(2)
        .isEqualTo(replica.getJson("/v1/runs/2027-01-12-2/rounds/latest").get("nodes"));
  }

  @Test
  void refusesInvalidGridsAndKeepsTheStoredOne() {
    GridBody.Node valid = createNode("a", null, 1, 0, 1000);
    JsonNode stored = readSuccess(putGrid(valid));

    assertProblem(
        putGrid(
            createNode("x", "b", 1, 0, 0),
            createNode("b", "c", 1, 0, 0),
            createNode("c", "b", 1, 0, 0)),
        400,
        "cycle through \"b\", \"c\"");
    assertProblem(putGrid(createNode("b", "c", 1, 0, 0)), 400, "parent_id \"c\" of node \"b\"");
    assertProblem(putGrid(valid, createNode("a", null, 1, 0, 0)), 400, "\"a\" occurs twice");
    assertProblem(putGrid(valid, createNode("b", null, 1, 7, 8)), 400, "\"7\" occurs twice");
    assertProblem(putGrid(createNode("b", null, 1, 0, 3001)), 400, "unknown agent_id: \"3000\"");
    assertProblem(putGrid(createNode("b", null, -1, 0, 0)), 400, "import_limit_watts");
    assertProblem(putGrid(createNode("b", null, 1, 0, 300_000)), 400, "and 296995 more");
    assertProblem(
        replica.sendRequest("PUT", PATH, " ".repeat(Requests.MAX_BUFFERED_BODY_BYTES + 1)),
        413,
        "limit");
    assertProblem(
        replica.sendRequest("PUT", PATH, "{'nodes': [{'node_id': 'a'}]}"),
        400,
        "import_limit_watts");
    assertProblem(replica.sendRequest("PUT", PATH, "{'nodes': [null]}"), 400, "nodes");
    assertProblem(
        replica.server.sendRequest("DELETE", PATH, TestReplica.READER_TOKEN, ""), 403, "read-only");
    assertThat(replica.getJson(PATH)).isEqualTo(stored);
  }

  @Test
  void givesTheTotalOfASmallNodeOnlyToTheOperator() {
    runWithSmallZones();

    for (String path : List.of("/rounds/latest", "/rounds/0", "/baseline")) {
      assertThat(
              readSuccess(replica.sendRequest("GET", RUN_PATH + path, ""))
                  .findValuesAsText("node_id"))
          .containsExactly("north", "feeder", "small", "south");
      // The total of north less that of the feeder would be the small node's.
      assertThat(replica.getJson(RUN_PATH + path).findValuesAsText("node_id"))
          .containsExactly("north", "south");
    }
    assertThat(replica.getJson(RUN_PATH + "/rounds/0").at("/cost/0").asLong())
        .isEqualTo(replica.getJson(RUN_PATH + "/rounds").at("/rounds/0/cost/0").asLong())
        .isEqualTo(Objective.MAX_CURVE_VALUE);
    JsonNode run = replica.getJson(RUN_PATH);
    assertThat(run.at("/nodes/2/exceeded").asBoolean()).isTrue();
    assertThat(run.findValues("shortfall_watts")).isEmpty();
    assertThat(run.get("warnings").findValuesAsText("message"))
        .contains("Node small exceeds a limit. Only the operator reads by how much.");
    assertThat(Json.MAPPER.convertValue(run, RunView.class).meetsLimits()).isFalse();
    assertThat(readSuccess(replica.sendRequest("GET", RUN_PATH, "")).at("/nodes/2/violations"))
        .isNotEmpty();
  }

  @Test
  void withholdsTotalsThatDifferFromTheAmendedOnesByASmallNode() {
    runWithSmallZones();
    putSmallZones("south");
    String cutoff = "2027-01-11T16:00:00+01:00";
    openDayRun(cutoff);
    replica.advanceClock(cutoff);

    String path = "/v1/runs/2027-01-12-2/rounds/latest";
    assertThat(readSuccess(replica.sendRequest("GET", path, "")).get("nodes")).hasSize(4);
    assertThat(replica.getJson(path).findValuesAsText("node_id")).isEmpty();
  }

  @Test
  void limitsAGridCredentialToItsNodesAndToNoHomeId() {
    runWithSmallZones();
    String body = "{'read_only': true, 'token_sha256': '%s', 'node_ids': ['%s']}";
    String hash = Fingerprints.hashToken("grid-token");
    assertProblem(
        replica.sendRequest("PUT", "/v1/credentials/grid", body.formatted(hash, "west")),
        400,
        "no node \"west\"");
    readSuccess(replica.sendRequest("PUT", "/v1/credentials/grid", body.formatted(hash, "north")));
    Function<String, HttpResponse<String>> get =
        path -> replica.server.sendRequest("GET", path, "grid-token", "");

    assertThat(readSuccess(get.apply(RUN_PATH + "/rounds/latest")).findValuesAsText("node_id"))
        .containsExactly("north");
    for (String path : List.of(PATH, RUN_PATH, "/v1/runs", "/v1/current-runs")) {
      assertThat(readSuccess(get.apply(path)).findValuesAsText("node_id"))
          .containsExactly("north", "feeder", "small");
      assertThat(get.apply(path).body()).doesNotContain("south", "host-");
    }
    assertThat(replica.getJson(RUN_PATH).at("/tree/root_agent_id").asText()).isEqualTo("host-0-0");
    for (String path :
        List.of(RUN_PATH + "/agents", "/v1/agents", "/v1/credentials", "/v1/replicas")) {
      assertProblem(get.apply(path), 403, "reads only runs and the totals of its nodes");
    }
  }

  @Test
  void givesTheDeliveryOfANodeToThoseWhoMayReadItsTotal() {
    runWithSmallZones();
    String path = "/v1/delivery?from=2027-01-12&to=2027-01-12&node=";

    JsonNode small = readSuccess(replica.sendRequest("GET", path + "small", "")).at("/days/0");

    JsonNode total =
        readSuccess(replica.sendRequest("GET", RUN_PATH + "/rounds/latest", ""))
            .at("/nodes/2/total_watts");
    assertThat(small.findValues("planned_watts")).containsExactlyElementsOf(total);
    assertThat(small.get("home_count").asInt()).isEqualTo(20);
    assertThat(replica.getJson(path + "north").get("days")).hasSize(1);
    for (String nodeId : List.of("small", "feeder", "unknown")) {
      assertThat(replica.getJson(path + nodeId).get("days")).isEmpty();
    }
  }

  @Test
  void refusesFewerThanFiveNodeMovers() {
    assertProblem(
        replica.sendRequest("PUT", PATH, "{'nodes': [], 'min_node_movers': 4}"),
        400,
        "min_node_movers");
  }

  /** The next date's morning would leave the night of a home that is offline for its run. */
  @Test
  void showsTheLookaheadOnlyToTheOperator() {
    openRun();
    replica.includeLookahead();
    replica.joinFirstAgent();
    replica.advanceClock(CUTOFF);

    for (String path : List.of("", "/rounds", "/rounds/latest", "/baseline")) {
      JsonNode own = readSuccess(replica.sendRequest("GET", RUN_PATH + path, ""));
      JsonNode read =
          readSuccess(
              replica.server.sendRequest("GET", RUN_PATH + path, TestReplica.READER_TOKEN, ""));
      String field = path.isEmpty() ? "lookahead_peak_watts" : "lookahead_watts";

      assertThat(own.findValues(field))
          .as(path)
          .isNotEmpty()
          .allMatch(value -> value.isNumber() || value.size() == 48);
      assertThat(read.findValues(field))
          .as(path)
          .isNotEmpty()
          .allMatch(value -> !value.isNumber() && value.isEmpty());
    }
  }

  @Test
  void appliesDatedLimitsAndOtherLoadToAJoiningRun() throws IOException {
    readSuccess(putGrid(createNode("feeder", null, HIGH_LIMIT_WATTS, 0, 1000)));
    openRun();
    long[] upperWatts = createCurve(Objective.MAX_CURVE_VALUE);
    upperWatts[70] = 1000;
    long[] otherWatts = createCurve(0);
    otherWatts[71] = HIGH_LIMIT_WATTS;
    readSuccess(
        patchInputs("2027-01-12", new NodeInputsBody.Node("feeder", upperWatts, null, null)));
    readSuccess(putGrid(createNode("feeder", null, HIGH_LIMIT_WATTS, 0, 1001)));
    readSuccess(
        patchInputs("2027-01-12", new NodeInputsBody.Node("feeder", null, null, otherWatts)));
    readSuccess(
        patchInputs(
            "2027-01-13", new NodeInputsBody.Node("feeder", createCurve(8_000_000), null, null)));
    replica.restartFromSnapshot();
    replica.includeLookahead();
    replica.advanceClock(CUTOFF);

    JsonNode node = replica.getJson(RUN_PATH + "/rounds/latest").at("/nodes/0");
    List<NodeView.Violation> violations =
        Json.MAPPER
            .convertValue(replica.getJson(RUN_PATH), RunView.class)
            .nodes()
            .get(0)
            .violations();
    assertThat(violations)
        .containsExactly(
            new NodeView.Violation(70, node.at("/total_watts/70").asLong() - 1000, 1000),
            new NodeView.Violation(71, node.at("/total_watts/71").asLong(), HIGH_LIMIT_WATTS));
    assertThat(node.at("/import_limits_watts/96").asLong())
        .as("from the next date")
        .isEqualTo(8_000_000);
  }

  @Test
  void refusesInvalidNodeInputsAndKeepsTheStoredOnes() {
    String date = "2027-01-12";
    readSuccess(putGrid(createNode("a", null, 1, 0, 1000)));
    JsonNode stored =
        readSuccess(patchInputs(date, new NodeInputsBody.Node("a", createCurve(5), null, null)));

    assertProblem(
        patchInputs(date, new NodeInputsBody.Node("b", createCurve(5), null, null)),
        400,
        "no node \"b\"");
    assertProblem(
        patchInputs(date, new NodeInputsBody.Node("a", null, createCurve(6), null)),
        400,
        "in slot 0");
    assertProblem(
        patchInputs(date, new NodeInputsBody.Node("a", null, null, new long[95])),
        400,
        "slot count of other_load_watts");
    assertProblem(
        patchInputs("2027-01-10", new NodeInputsBody.Node("a", null, null, null)), 400, "date is");
    assertThat(replica.getJson("/v1/inputs/" + date + "/nodes")).isEqualTo(stored);
    assertThat(
            readSuccess(patchInputs(date, new NodeInputsBody.Node("a", new long[0], null, null)))
                .get("nodes"))
        .isEmpty();
  }

  private HttpResponse<String> patchInputs(String date, NodeInputsBody.Node node) {
    return replica.sendRequest(
        "PATCH", "/v1/inputs/" + date + "/nodes", Json.format(new NodeInputsBody(List.of(node))));
  }

  private static long[] createCurve(long watts) {
    return LongStream.generate(() -> watts).limit(96).toArray();
  }

  @Test
  void keepsTheSmallZonesOfAResultUnderAGridWithoutThem() {
    runWithSmallZones();
    putGrid("north", null);
    String cutoff = "2027-01-11T16:00:00+01:00";
    openDayRun(cutoff);

    JsonNode amendment = replica.getJson("/v1/runs/2027-01-12-2");
    assertThat(amendment.get("unchecked_node_ids")).isEmpty();
    assertThat(amendment.at("/nodes/2/restricted").asBoolean()).isTrue();
  }

  private void runWithSmallZones() {
    putSmallZones("north");
    openDayRun(CUTOFF);
    replica.recordAttendance(
        new TreeHealth(0, new int[0], 2, 0, 0, 50, 0, 1, true, new int[0], false, 0, false));
    replica.advanceClock(CUTOFF);
  }

  private void openDayRun(String cutoff) {
    readSuccess(
        replica.sendRequest(
            "POST",
            "/v1/runs",
            "{'date': '2027-01-12', 'cutoff': '%s', 'lookahead_hours': 0}".formatted(cutoff)));
  }

  private void putSmallZones(String smallParentId) {
    putGrid(smallParentId, 5);
  }

  private void putGrid(String smallParentId, Integer minNodeMovers) {
    GridBody.Node south = createNode("south", null, HIGH_LIMIT_WATTS, 1020, 3000);
    var body =
        new GridBody(
            List.of(
                createNode("north", null, HIGH_LIMIT_WATTS, 0, 0),
                createNode("feeder", "north", HIGH_LIMIT_WATTS, 0, 1000),
                createNode("small", smallParentId, 1, 1000, 1020),
                south),
            minNodeMovers);

    listHostAgentIds().forEach(south.agentIds()::add);
    readSuccess(replica.sendRequest("PUT", PATH, Json.format(body)));
  }

  private static Stream<String> listHostAgentIds() {
    return IntStream.range(0, TestReplica.HOST_COUNT * TestReplica.AGENTS_PER_HOST)
        .mapToObj(
            agent ->
                "host-"
                    + agent / TestReplica.AGENTS_PER_HOST
                    + "-"
                    + agent % TestReplica.AGENTS_PER_HOST);
  }

  private void openRun() {
    openRun(CUTOFF);
  }

  private void openRun(String cutoff) {
    readSuccess(
        replica.sendRequest(
            "POST", "/v1/runs", "{'date': '2027-01-12', 'cutoff': '%s'}".formatted(cutoff)));
  }

  private HttpResponse<String> putGrid(GridBody.Node... nodes) {
    return replica.sendRequest("PUT", PATH, Json.format(new GridBody(List.of(nodes))));
  }

  private static GridBody.Node createNode(
      String id, String parentId, long limitWatts, int firstAgent, int endAgent) {
    return new GridBody.Node(
        id,
        parentId,
        limitWatts,
        0,
        IntStream.range(firstAgent, endAgent)
            .mapToObj(String::valueOf)
            .collect(Collectors.toCollection(ArrayList::new)));
  }
}
