package org.treeplan.node.ledgerapi;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.node.http.TestServer.readSuccess;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.treeplan.core.cost.Limits;
import org.treeplan.node.http.Json;
import org.treeplan.protocol.crypto.Keys;
import org.treeplan.protocol.registry.AgentTable;
import org.treeplan.protocol.registry.RegistryCommand;

/**
 * Mixes reductions, inputs, schedules, withheld runs, new homes and grids on one date, and compares
 * each result with a model of the caps. No home moves, so every cap in force is violated.
 */
class CapHistoryTest {
  private static final String DATE = "2027-01-12";
  private static final List<String> NODE_IDS = List.of("t1", "t2");
  private static final int NODE_HOME_COUNT = 1000;
  private static final long LOOSE_LIMIT_WATTS = 900_000_000;
  private static final int STEP_COUNT = 30;

  @AutoClose private final TestReplica replica = new TestReplica();
  private final Map<Integer, Long> totalCaps = new HashMap<>();
  private final Map<String, Set<Integer>> cappedSlots = new HashMap<>();
  private final List<String> feederHomeIds = new ArrayList<>();
  private OffsetDateTime now = OffsetDateTime.parse("2027-01-11T09:00+01:00");
  private SplittableRandom random;
  private String resultId;
  private boolean hasAllHomesConnected = true;

  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("treeplan.historyCount", 8));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void aCommittedCapStaysUntilTheOperatorLiftsIt(int seed) throws IOException {
    random = new SplittableRandom(seed);
    enrollHomes("large", listHomeIds(0, 2 * NODE_HOME_COUNT));
    readSuccess(putGrid());
    resultId = readSuccess(openRun("")).get("id").asText();
    replica.joinFirstAgent();
    advanceClock(2);
    int scheduledStep = random.nextInt(STEP_COUNT);
    for (int step = 0; step < STEP_COUNT; step++) {
      switch (step == scheduledStep ? -1 : random.nextInt(8)) {
        case -1 -> completeScheduledRun();
        case 0, 1, 2 -> requestReduction();
        case 3 -> amendDate();
        case 4 -> addHome(step);
        case 5 -> changeGrid();
        case 6 -> discardRun();
        default -> replica.restartFromSnapshot();
      }
    }
    completeRun("", false);
  }

  @Test
  void aCapBelowTheScheduledLowerLimitDoesNotStopTheScheduledRun() {
    random = new SplittableRandom(0);
    enrollHomes("large", listHomeIds(0, 2 * NODE_HOME_COUNT));
    readSuccess(openRun(""));
    replica.joinFirstAgent();
    advanceClock(2);
    readSuccess(
        replica.sendRequest(
            "PUT",
            "/v1/schedule",
            "{'open_at': '12:00', 'start_at': '12:01', 'cutoff': '12:02', 'options': {'lower_limit_watts': %s}}"
                .formatted(Collections.nCopies(96, -1000))));
    readSuccess(openRun(", 'reduce': {'watts': 900000000, 'from': '19:00', 'to': '20:00'}"));
    advanceClock(2);

    advanceClock(176);

    JsonNode run = replica.getJson("/v1/runs?date=" + DATE).at("/runs/0");
    assertThat(run.get("opened_by").asText()).isEqualTo("(schedule)");
    Limits limits = replica.getObjective(run.get("id").asText()).limits();
    assertThat(limits.getUpperWatts(76)).isLessThan(-1000);
    assertThat(limits.getLowerWatts(75)).isEqualTo(-1000);
    assertThat(run.get("warnings").findValuesAsText("code")).contains("lower_limit_lifted");
  }

  private void requestReduction() {
    int hour = 15 + random.nextInt(6);
    long watts = 1000L + random.nextInt(9000);
    Optional<String> nodeId =
        Optional.of(NODE_IDS.get(random.nextInt(2))).filter(unused -> random.nextBoolean());
    JsonNode total = replica.getJson("/v1/runs/" + resultId + "/rounds/latest").get("total_watts");
    HttpResponse<String> response =
        openRun(
            ", 'reduce': {'watts': %d, 'from': '%d:00', 'to': '%d:00'%s}"
                .formatted(
                    watts, hour, hour + 2, nodeId.map(", 'node_id': '%s'"::formatted).orElse("")));
    if (response.statusCode() == 409 && nodeId.isPresent() && !hasAllHomesConnected) {
      return;
    }
    for (int slot = 4 * hour; slot < 4 * hour + 8; slot++) {
      if (nodeId.isPresent()) {
        cappedSlots.computeIfAbsent(nodeId.get(), id -> new TreeSet<>()).add(slot);
      } else {
        totalCaps.merge(slot, total.get(slot).asLong() - watts, Math::min);
      }
    }
    checkResult(finishRun(response), false);
  }

  private void amendDate() {
    boolean hadTotalCaps = !totalCaps.isEmpty();
    boolean hadCaps = hadTotalCaps || !cappedSlots.isEmpty();
    switch (random.nextInt(4)) {
      case 0 -> {
        totalCaps.clear();
        cappedSlots.clear();
        completeRun(", 'no_limits': true", hadCaps);
      }
      case 1 -> {
        totalCaps.clear();
        completeRun(", " + formatUpperLimit(), hadTotalCaps);
      }
      case 2 -> completeRun(", 'rolling': true", false);
      default -> completeRun("", false);
    }
  }

  private void completeScheduledRun() {
    Object[] times =
        IntStream.of(2, 3, 4).mapToObj(count -> now.plusMinutes(count).toLocalTime()).toArray();
    readSuccess(
        replica.sendRequest(
            "PUT",
            "/v1/schedule",
            "{'open_at': '%s', 'start_at': '%s', 'cutoff': '%s'%s}"
                .formatted(
                    times[0],
                    times[1],
                    times[2],
                    random.nextBoolean() ? ", 'options': {" + formatUpperLimit() + "}" : "")));
    if (random.nextBoolean()) {
      readSuccess(patchInputs());
    }
    advanceClock(2);
    if (random.nextBoolean()) {
      readSuccess(replica.sendRequest("DELETE", "/v1/inputs/" + DATE, ""));
    }
    advanceClock(2);
    JsonNode run = replica.getJson("/v1/runs?date=" + DATE).at("/runs/0");
    assertThat(run.get("opened_by").asText()).isEqualTo("(schedule)");
    checkResult(run, false);
  }

  /** A home at the feeder is too few for a zone of its own. */
  private void addHome(int step) {
    enrollHomes("new-" + step, List.of("new-" + step));
    feederHomeIds.add("new-" + step);
    readSuccess(putGrid());
    completeRun("", false);
  }

  /** Zones never split, so after a merge the nodes stay unenforced. */
  private void changeGrid() {
    if (cappedSlots.isEmpty() && random.nextInt(4) > 0) {
      return;
    }
    var merged =
        new GridBody.Node(
            "feeder", null, LOOSE_LIMIT_WATTS, 0, listHomeIds(0, 2 * NODE_HOME_COUNT));
    List<GridBody.Node> nodes = new ArrayList<>(List.of(merged));
    NODE_IDS.forEach(id -> nodes.add(new GridBody.Node(id, "feeder", 1, 0, List.of())));
    HttpResponse<String> response =
        replica.sendRequest("PUT", "/v1/grid", Json.format(new GridBody(nodes)));
    assertThat(response.statusCode()).isEqualTo(cappedSlots.isEmpty() ? 200 : 409);
    if (cappedSlots.isEmpty()) {
      hasAllHomesConnected = false;
      if (random.nextBoolean()) {
        completeRun("", false);
      }
    }
  }

  private void discardRun() {
    JsonNode result = replica.getJson("/v1/runs/" + resultId);
    JsonNode inputs = replica.getJson("/v1/inputs/" + DATE);
    String id =
        readSuccess(
                openRun(
                    ", '%s': true, %s"
                        .formatted(
                            random.nextBoolean() ? "dry_run" : "only_if_met",
                            random.nextBoolean()
                                ? "'no_limits': true"
                                : "'reduce': {'watts': 90000, 'from': '06:00', 'to': '23:00'}")))
            .get("id")
            .asText();
    assertThat(patchInputs().statusCode()).isEqualTo(409);
    advanceClock(2);

    assertThat(replica.getJson("/v1/runs/" + id).get("state").asText()).isEqualTo("discarded");
    assertThat(replica.getJson("/v1/runs/" + resultId)).isEqualTo(result);
    assertThat(replica.getJson("/v1/inputs/" + DATE)).isEqualTo(inputs);
  }

  private void completeRun(String fields, boolean liftsCaps) {
    checkResult(finishRun(openRun(fields)), liftsCaps);
  }

  private JsonNode finishRun(HttpResponse<String> opened) {
    String id = readSuccess(opened).get("id").asText();
    if (random.nextInt(3) == 0) {
      readSuccess(patchInputs());
    }
    advanceClock(2);
    return replica.getJson("/v1/runs/" + id);
  }

  private void checkResult(JsonNode run, boolean liftsCaps) {
    assertThat(run.get("state").asText()).isEqualTo("final");
    resultId = run.get("id").asText();
    Map<Integer, Long> limits = new HashMap<>();
    run.get("limit_violations")
        .forEach(slot -> limits.put(slot.get("slot").asInt(), slot.get("limit_watts").asLong()));
    assertThat(limits).as("the total's caps in run " + resultId).isEqualTo(totalCaps);
    Map<String, Set<Integer>> violatedSlots = new HashMap<>();
    for (JsonNode node : run.get("nodes")) {
      for (JsonNode slot : node.get("violations").findValues("slot")) {
        violatedSlots
            .computeIfAbsent(node.get("node_id").asText(), id -> new TreeSet<>())
            .add(slot.asInt());
      }
    }
    assertThat(violatedSlots).as("the nodes' caps in run " + resultId).isEqualTo(cappedSlots);
    assertThat(run.get("warnings").findValuesAsText("code").contains("caps_lifted"))
        .isEqualTo(liftsCaps);
    assertThat(Json.MAPPER.convertValue(run, RunView.class).meetsLimits())
        .isEqualTo(totalCaps.isEmpty() && cappedSlots.isEmpty());
  }

  private HttpResponse<String> patchInputs() {
    return replica.sendRequest("PATCH", "/v1/inputs/" + DATE, "{" + formatUpperLimit() + "}");
  }

  private String formatUpperLimit() {
    return "'upper_limit_watts': "
        + Collections.nCopies(96, LOOSE_LIMIT_WATTS + random.nextInt(1000));
  }

  private HttpResponse<String> putGrid() {
    List<String> standInIds =
        IntStream.range(0, TestReplica.HOST_COUNT * TestReplica.AGENTS_PER_HOST)
            .mapToObj(
                agent ->
                    "host-%d-%d"
                        .formatted(
                            agent / TestReplica.AGENTS_PER_HOST,
                            agent % TestReplica.AGENTS_PER_HOST))
            .toList();
    List<String> firstIds = new ArrayList<>(standInIds);
    firstIds.addAll(listHomeIds(0, NODE_HOME_COUNT));
    var grid =
        new GridBody(
            List.of(
                new GridBody.Node("feeder", null, LOOSE_LIMIT_WATTS, 0, feederHomeIds),
                new GridBody.Node("t1", "feeder", LOOSE_LIMIT_WATTS, 0, firstIds),
                new GridBody.Node(
                    "t2",
                    "feeder",
                    LOOSE_LIMIT_WATTS,
                    0,
                    listHomeIds(NODE_HOME_COUNT, 2 * NODE_HOME_COUNT))));
    return replica.sendRequest("PUT", "/v1/grid", Json.format(grid));
  }

  private HttpResponse<String> openRun(String fields) {
    return replica.sendRequest(
        "POST",
        "/v1/runs",
        "{'date': '%s', 'cutoff': '%s'%s}".formatted(DATE, now.plusMinutes(2), fields));
  }

  private void advanceClock(int minuteCount) {
    now = now.plusMinutes(minuteCount);
    replica.advanceClock(now.toInstant().toString());
  }

  private void enrollHomes(String hostName, List<String> ids) {
    List<AgentTable.Row> rows =
        ids.stream().map(id -> new AgentTable.Row(id, new byte[Keys.KEY_BYTES], 10_000)).toList();
    replica.administerRegistry(
        new RegistryCommand.AddHost(hostName, Optional.empty(), hostName, AgentTable.of(rows)));
  }

  private static List<String> listHomeIds(int first, int end) {
    return IntStream.range(first, end).mapToObj(String::valueOf).toList();
  }
}
