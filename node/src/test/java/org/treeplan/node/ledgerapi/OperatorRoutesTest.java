package org.treeplan.node.ledgerapi;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.node.http.TestServer.assertProblem;
import static org.treeplan.node.http.TestServer.readSuccess;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.treeplan.core.grid.Grid;
import org.treeplan.core.optimize.Certificate;
import org.treeplan.core.search.LimitProof;
import org.treeplan.core.search.StopReason;
import org.treeplan.core.search.StopReport;
import org.treeplan.node.raft.ReplicaHealth;
import org.treeplan.protocol.attendance.AgentCondition;
import org.treeplan.protocol.attendance.AttendanceUpdate;
import org.treeplan.protocol.run.TreeHealth;

class OperatorRoutesTest {
  private static final String RUN = "/v1/runs/2027-01-12-1";

  @AutoClose private final TestReplica replica = new TestReplica();

  @Test
  void listsEachStatusAndKeepsItAcrossASnapshot() throws IOException {
    openRun(12);
    replica.recordAttendance(
        createChange(AgentCondition.HAS_PLANS, "1.0", 0, 1),
        createChange(AgentCondition.NO_PLANS, "1.1", 2),
        createChange(AgentCondition.FAULTY, "-1+1", 3),
        createChange(AgentCondition.WRONG_WIRE_VERSION, "wire-2", 4),
        createChange(AgentCondition.TOO_FEW_ENROLLED, "1.1", 5));
    replica.advanceClock("2027-01-11T10:00:00+01:00");
    replica.recordAttendance(createChange(AgentCondition.UNREACHABLE, "", 1));
    finalizeRun(12);
    replica.restartFromSnapshot();
    replica.advanceClock("2027-01-11T20:00:00+01:00");

    assertThat(replica.sendRequest("GET", RUN + "/agents.csv?limit=7", "").body())
        .isEqualTo(
            """
            agent_id,status,last_seen,version,missed_days,reason
            host-0-0,waiting,2027-01-11T15:00:00+01:00,1.0,1,its plans are not in a committed round
            host-0-1,offline,2027-01-11T10:00:00+01:00,1.0,1,contact lost before it joined
            host-0-2,no_plans,2027-01-11T15:00:00+01:00,1.1,1,no plans submitted for this date
            host-0-3,faulty,2027-01-11T15:00:00+01:00,'-1+1,1,excluded: wrong secret or invalid messages
            host-0-4,incompatible,2027-01-11T15:00:00+01:00,wire-2,1,its software has another wire version
            host-0-5,waiting,2027-01-11T15:00:00+01:00,1.1,1,the enrolled homes are fewer than twice min_movers
            host-0-6,offline,,,1,no answer in this run
            """);
    assertThat(listAgents(RUN, "").get(0).fieldNames())
        .toIterable()
        .containsExactly("agent_id", "status", "last_seen", "version");
    assertThat(listAgents(RUN, "status=faulty,no_plans").findValuesAsText("agent_id"))
        .containsExactly("host-0-2", "host-0-3");
    assertThat(listAgents(RUN, "search=T-3-4")).hasSize(11);
    assertThat(listAgents(RUN, "search=1.0")).hasSize(2);
    JsonNode run = replica.getJson(RUN);
    assertThat(run.at("/status_counts/offline").asInt()).isEqualTo(195);
    assertThat(run.get("warnings").findValuesAsText("code"))
        .containsExactly(
            "no_homes",
            "faulty",
            "wrong_wire_version",
            "too_few_enrolled",
            "offline",
            "no_plans",
            "waiting");
    assertThat(run.at("/warnings/3/next_step").asText()).contains("at least 64 homes");
  }

  @Test
  void warnsOfNoOfflineHomeBeforeTheFirstAnswer() {
    openRun(12);
    replica.recordAttendance(createHealth(0));
    assertThat(replica.getJson(RUN).get("warnings")).isEmpty();

    replica.recordAttendance(createChange(AgentCondition.HAS_PLANS, "1.0", 0));
    assertThat(replica.getJson(RUN).findValuesAsText("message")).contains("199 homes offline.");
  }

  @Test
  void warnsOfWaitingHomesOnlyOnceTheSearchHasBegun() {
    readSuccess(
        replica.sendRequest(
            "POST",
            "/v1/runs",
            "{'date': '2027-01-12', 'start_at': '2027-01-11T14:30Z', 'gate_closure': '2027-01-11T14:45Z', 'cutoff': '2027-01-11T15:00Z'}"));
    replica.advanceClock("2027-01-11T14:30:00Z");
    replica.joinFirstAgent();
    replica.recordAttendance(createChange(AgentCondition.HAS_PLANS, "1.0", 0, 1, 2));
    JsonNode run = replica.getJson(RUN);
    assertThat(run.get("offset_count").asInt()).isEqualTo(2);
    assertThat(run.findValuesAsText("code")).doesNotContain("waiting");

    replica.advanceClock("2027-01-11T14:45:10Z");
    replica.recordAttendance(createHealth(1));
    assertThat(replica.getJson(RUN).findValuesAsText("code")).contains("waiting");
  }

  private static TreeHealth createHealth(int iterationCount) {
    return new TreeHealth(
        0, new int[0], 2, 0, 0, 3, 0, iterationCount, false, new int[0], false, 0, false);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void reportsARiseThatDoesNotFitWithItsHomesAndTheNextStep(int revertedCount) {
    openRun(12);
    var health =
        new TreeHealth(
            0, new int[0], 2, 0, 0, 3, 0, 1, true, new int[0], false, revertedCount, false);
    replica.recordAttendance(health, createChange(AgentCondition.HAS_REVISION, "1.0", 1, 2, 3));
    finalizeRun(12);

    JsonNode run = replica.getJson(RUN);
    assertThat(run.get("offset_count").asInt()).isEqualTo(3);
    assertThat(
            run.get("warnings")
                .valueStream()
                .filter(warning -> warning.get("code").asText().equals("rise_not_counted")))
        .hasSize(revertedCount / 2)
        .allSatisfy(
            warning ->
                assertThat(warning.toString())
                    .contains(
                        "2 homes whose plans came after gate closure",
                        "amend the day with 'treeplan run"));
  }

  @Test
  void namesTheFixedAndWaitingHomesOfABoundAndAProof() {
    openRun(12);
    replica.joinFirstAgent();
    replica.commitClaims(
        new Certificate(100, 190, 4),
        new StopReport(
            StopReason.LIMIT_INFEASIBLE, List.of(new LimitProof(Grid.NO_NODE, 5, 180, 7))));
    finalizeRun(12);

    JsonNode run = replica.getJson(RUN);
    assertThat(
            Stream.of(
                "/lower_bound_fixed_count",
                "/lower_bound_waiting_count",
                "/infeasible_limits/0/fixed_count",
                "/infeasible_limits/0/waiting_count"))
        .map(path -> run.at(path).asInt())
        .containsExactly(10, 4, 20, 7);
    assertThat(replica.getJson(RUN + "/rounds/latest").get("lower_bound_waiting_count").asInt())
        .isEqualTo(4);
  }

  @Test
  void carriesTheLastContactThroughAWeekOfAbsence() {
    for (int day = 12; day <= 18; day++) {
      openRun(day);
      if (day == 12) {
        replica.recordAttendance(createChange(AgentCondition.NO_PLANS, "1.0", 0));
      }
      finalizeRun(day);
    }
    JsonNode agent = listAgents("/v1/runs/2027-01-18-1", "missed_days=7").get(0);
    assertThat(agent.get("last_seen").asText()).isEqualTo("2027-01-11T15:00:00+01:00");
    assertThat(agent.get("version").asText()).isEqualTo("1.0");
    assertThat(listAgents("/v1/runs/2027-01-17-1", "missed_days=7")).isEmpty();
    assertThat(replica.getJson("/v1/savings?from=2027-01-01&to=2027-01-13").findValuesAsText("run"))
        .containsExactly("2027-01-12-1", "2027-01-13-1");
  }

  @Test
  void countsNoMissedDayWhileAnUnfinishedRunHasTheHomesPlans() {
    openRun(12);
    finalizeRun(12);
    openRun(13);
    replica.recordAttendance(
        createChange(AgentCondition.HAS_PLANS, "1.0", IntStream.range(1, 200).toArray()),
        createChange(AgentCondition.NO_PLANS, "1.0", 0));

    JsonNode agents = listAgents("/v1/runs/2027-01-13-1", "missed_days=1&details=true");

    assertThat(agents.findValuesAsText("agent_id")).containsExactly("host-0-0");
    assertThat(agents.findValuesAsText("missed_days")).containsExactly("2");
  }

  @Test
  void sortsByMissedDaysBeforeItAppliesTheLimit() {
    openRun(12);
    finalizeRun(12);
    openRun(13);
    replica.recordAttendance(
        createChange(AgentCondition.HAS_PLANS, "1.0", IntStream.range(0, 199).toArray()));

    assertThat(
            listAgents("/v1/runs/2027-01-13-1", "sort=missed_days&limit=2")
                .findValuesAsText("agent_id"))
        .containsExactly("host-3-49", "host-0-0");
  }

  @Test
  void findsTheHomesOfAHostThatWasUpgradedAfterTheRun() {
    openRun(12);
    replica.recordAttendance(createChange(AgentCondition.HAS_PLANS, "1.0", 0, 50));
    finalizeRun(12);

    replica.reportHostVersion(1, "1.1");

    assertThat(listAgents(RUN, "search=1.1").findValuesAsText("version"))
        .hasSize(TestReplica.AGENTS_PER_HOST)
        .containsOnly("1.1");
    assertThat(listAgents(RUN, "search=1.0").findValuesAsText("agent_id"))
        .containsExactly("host-0-0");
  }

  @Test
  void namesTheTimeInTheWarningsOfAFinalRun() {
    openRun(12);
    replica.recordAttendance(createChange(AgentCondition.NO_PLANS, "1.0", 0));
    assertThat(replica.getJson(RUN).findValuesAsText("message")).contains("199 homes offline.");

    finalizeRun(12);

    assertThat(replica.getJson(RUN).findValuesAsText("message"))
        .contains("When the run ended at 15:00 on 2027-01-11, it had 199 homes offline.");
  }

  @Test
  void monitorsTheNextDaysRunBesideAnAmendment() {
    openRun(12);
    finalizeRun(12);
    openRun(13);
    replica.advanceClock("2027-01-12T13:00:00+01:00");
    readSuccess(
        replica.sendRequest(
            "POST", "/v1/runs", "{'date': '2027-01-12', 'cutoff': '2027-01-12T13:05:00+01:00'}"));
    assertCurrentRuns("2027-01-12-1", "2027-01-12-2", "2027-01-13-1");

    finalizeRun(13);
    assertCurrentRuns("2027-01-12-2", "2027-01-13-1");

    openRun(14);
    replica.advanceClock("2027-01-13T00:00:00+01:00");
    assertCurrentRuns("2027-01-13-1", "2027-01-14-1");
  }

  private void assertCurrentRuns(String... expectedIds) {
    assertThat(
            Pattern.compile("treeplan_current_run_agents\\{.*run=\"(.*)\"} 200")
                .matcher(replica.sendRequest("GET", "/metrics", "").body())
                .results()
                .map(match -> match.group(1)))
        .containsExactlyInAnyOrder(expectedIds);
    assertThat(replica.getJson("/v1/current-runs").findValuesAsText("id"))
        .containsExactly(expectedIds);
  }

  @Test
  void refusesReadOnlyTokensAndBadParameters() {
    openRun(12);
    for (String path : List.of("/agents", "/agents.csv")) {
      assertProblem(
          replica.server.sendRequest("GET", RUN + path, TestReplica.READER_TOKEN, ""),
          403,
          "read-only");
    }
    assertProblem(replica.sendRequest("GET", "/v1/runs/x/agents", ""), 404, "no run");
    Map.of(
            RUN + "/agents?status=gone",
            "status is 'gone', expected one of [selected,",
            RUN + "/agents?missed_days=-1",
            "missed_days is '-1'",
            RUN + "/agents?sort=id",
            "sort is 'id'",
            RUN + "/agents?details=yes",
            "details is 'yes'",
            "/v1/savings?from=2027-01-01",
            "to is ''",
            "/v1/savings?from=2027-01-02&to=2027-01-01",
            "1 to 366 days",
            "/v1/savings?from=2020-01-01&to=2027-01-01",
            "1 to 366 days")
        .forEach(
            (path, detail) -> assertProblem(replica.sendRequest("GET", path, ""), 400, detail));
  }

  @Test
  void namesTheReplicaThatBlocksRecovery() {
    List<ReplicaHealth> replicas =
        List.of(
            new ReplicaHealth(0, "a", ReplicaHealth.Role.CANDIDATE, 1, 1, "no leader"),
            new ReplicaHealth(1, "b", ReplicaHealth.Role.RECOVERING, 0, 0, "start c"),
            new ReplicaHealth(2, "c", ReplicaHealth.Role.UNREACHABLE, 0, 0, ""));
    assertThat(ReplicaWarnings.listWarnings(replicas).get(0).message())
        .isEqualTo("Replica 2 is unreachable and blocks the recovery of the ledger.");
  }

  private JsonNode listAgents(String runPath, String query) {
    return readSuccess(replica.sendRequest("GET", runPath + "/agents?" + query, "")).get("agents");
  }

  private void openRun(int dayOfMonth) {
    readSuccess(
        replica.sendRequest(
            "POST",
            "/v1/runs",
            "{'date': '2027-01-%s', 'cutoff': '%s'}".formatted(dayOfMonth, getCutoff(dayOfMonth))));
  }

  private void finalizeRun(int dayOfMonth) {
    replica.advanceClock(getCutoff(dayOfMonth));
  }

  private static String getCutoff(int dayOfMonth) {
    return "2027-01-" + (dayOfMonth - 1) + "T15:00:00+01:00";
  }

  private static AttendanceUpdate.Change createChange(
      AgentCondition condition, String version, int... agents) {
    return new AttendanceUpdate.Change(condition, version, agents);
  }
}
