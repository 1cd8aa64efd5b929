package org.treeplan.node.ledgerapi;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.node.http.TestServer.assertProblem;
import static org.treeplan.node.http.TestServer.readSuccess;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.introspect.BeanPropertyDefinition;
import io.swagger.v3.oas.models.media.Schema;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.treeplan.node.http.Json;
import org.treeplan.protocol.registry.Fingerprints;
import org.treeplan.protocol.registry.RegistryCommand;

class LedgerApiTest {
  private static final String CUTOFF = "2027-01-11T15:00:00+01:00";
  private static final String REQUIRED = "'date': '2027-01-12', 'cutoff': '" + CUTOFF + "'";
  private static final String RUN = "/v1/runs/2027-01-12-1";

  @AutoClose private final TestReplica replica = new TestReplica();

  @Test
  void servesEachStateOfRun() {
    assertThat(openRun(REQUIRED).get("state").asText()).isEqualTo("joining");
    assertProblem(replica.sendRequest("GET", RUN + "/rounds/latest", ""), 404, "not committed");

    replica.advanceClock("2027-01-11T14:30:00+01:00");
    assertThat(replica.getJson(RUN).get("state").asText())
        .as("nobody has joined")
        .isEqualTo("joining");

    replica.advanceClock(CUTOFF);
    JsonNode round = replica.getJson(RUN + "/rounds/latest");
    assertThat(round.get("final").asBoolean()).isTrue();
    assertThat(round.get("total_watts")).hasSize(96);
    assertThat(round.at("/cost/0").textValue()).isEqualTo(round.get("peak_watts").asText());
    assertThat(round.get("standard_profile_count").asInt())
        .isEqualTo(TestReplica.HOST_COUNT * TestReplica.AGENTS_PER_HOST);
    assertThat(replica.getJson(RUN + "/rounds").get("rounds")).containsExactly(round);
    assertThat(replica.getJson(RUN + "/rounds?from=1").get("rounds")).isEmpty();
    assertProblem(replica.sendRequest("GET", RUN + "/rounds/1", ""), 404, "not committed");
    assertProblem(replica.sendRequest("GET", RUN + "/rounds/-1", ""), 400, "non-negative");
    assertThat(replica.getJson(RUN + "/rounds/0").get("final").asBoolean()).isTrue();
  }

  @Test
  void finalizedAtFollowsASlowCommitInEveryResponse() {
    openRun(REQUIRED);
    replica.getJson(RUN);
    replica.commitDeadlinesSlowly(CUTOFF, Duration.ofMinutes(1));
    replica.hasQuorum = false;
    assertProblem(replica.sendRequest("GET", RUN, ""), 503, "quorum");
    replica.hasQuorum = true;
    assertThat(Instant.parse(replica.getJson(RUN).get("finalized_at").asText()))
        .isEqualTo(Instant.parse(CUTOFF).plusSeconds(60));
  }

  @Test
  void servesOnlyFinalRunsAndReplicaHealthWithoutQuorum() {
    openRun(REQUIRED);
    openRun("'date': '2027-01-12', 'cutoff': '2027-01-11T15:10:00+01:00'");
    replica.advanceClock(CUTOFF);
    replica.hasQuorum = false;

    assertThat(replica.getJson(RUN + "/rounds/latest").get("final").asBoolean()).isTrue();
    assertThat(replica.getJson("/v1/replicas").get("replicas")).hasSize(1);
    for (String suffix : List.of("", "/rounds", "/rounds/0", "/rounds/latest")) {
      assertProblem(
          replica.sendRequest("GET", "/v1/runs/2027-01-12-2" + suffix, ""), 503, "quorum");
    }
    for (String path : List.of("/health", "/v1/runs", "/v1/runs/2027-01-12-3", "/v1/schedule")) {
      assertProblem(replica.sendRequest("GET", path, ""), 503, "quorum");
    }
  }

  @Test
  void acceptsNoTokenBetweenARestartAndTheFirstQuorum() throws IOException {
    openRun(REQUIRED);
    replica.advanceClock(CUTOFF);
    replica.hasQuorum = false;
    replica.restartFromSnapshot();

    for (String path : List.of("/v1/replicas", RUN, RUN + "/rounds/latest")) {
      assertProblem(replica.sendRequest("GET", path, ""), 503, "quorum");
    }
  }

  @Test
  void enforcesRolesAndRevocation() {
    openRun(REQUIRED);
    replica.advanceClock(CUTOFF);
    Map.of("POST", "/v1/runs", "PUT", "/v1/schedule", "DELETE", "/v1/schedule")
        .forEach(
            (method, path) ->
                assertProblem(
                    replica.server.sendRequest(method, path, TestReplica.READER_TOKEN, ""),
                    403,
                    "read-only"));

    replica.administerRegistry(
        new RegistryCommand.RevokeCredential(Fingerprints.hashToken(TestReplica.READER_TOKEN)));
    for (String path :
        List.of(
            "/v1/runs",
            RUN,
            RUN + "/rounds",
            RUN + "/rounds/0",
            RUN + "/rounds/latest",
            "/v1/schedule",
            "/v1/replicas")) {
      assertProblem(
          replica.server.sendRequest("GET", path, TestReplica.READER_TOKEN, ""), 401, "revoked");
    }
  }

  @Test
  void opensOneRunPerIdempotencyKeyAndListsNewestFirst() {
    for (String key : List.of("first", "first", "second")) {
      readSuccess(
          replica.server.sendRequest(
              replica
                  .server
                  .createRequest("/v1/runs")
                  .headers(
                      "Authorization",
                      "Bearer " + TestReplica.OPERATOR_TOKEN,
                      "Idempotency-Key",
                      key)
                  .POST(
                      HttpRequest.BodyPublishers.ofString(
                          "{" + REQUIRED.replace('\'', '"') + "}"))));
    }
    openRun(REQUIRED.replace("01-12", "01-13"));
    assertThat(replica.listRunIds("?date=2027-01-12"))
        .containsExactly("2027-01-12-2", "2027-01-12-1");
    assertThat(replica.listRunIds("?limit=1")).containsExactly("2027-01-13-1");
  }

  @ParameterizedTest
  @CsvSource({
    "15:00:00,cutoff,14:30:00",
    "15:00:00,converged,09:00:30",
    "09:10:00,cutoff,09:00:30",
    "09:00:20,cutoff,09:00:05"
  })
  void derivesStartAt(String cutoff, String finalization, String expectedStart) {
    JsonNode run =
        openRun(REQUIRED.replace("15:00:00", cutoff) + ", 'finalize': '" + finalization + "'");
    assertThat(run.get("start_at").asText()).isEqualTo("2027-01-11T" + expectedStart + "+01:00");
  }

  @Test
  void appliesOptionalSettings() throws IOException {
    String tree =
        "'fanout': 3, 'cohort_size': 64, 'min_movers': 8, 'seed': 5, 'subtree_feedback': true, 'holder_count': 3, 'close_fraction': 0.9";
    JsonNode run = openRun(REQUIRED + ", 'cost': 'variance', 'slot_count': 144, " + tree);
    assertThat(run.get("settings"))
        .isEqualTo(Json.MAPPER.readTree("{" + tree.replace('\'', '"') + "}"));
    assertThat(run.get("cost").asText()).isEqualTo("variance");
    assertThat(run.get("slot_seconds").asInt()).isEqualTo(600);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
      {%s, 'fan_out': 4}                                    | fan_out: unknown field
      {%s, 'fanout': 0}                                     | fanout is 0
      {%s, 'fanout': 2.5}                                   | fanout: expected an integer
      {%s, 'slot_count': 0}                                 | slot count is 0
      {%s, 'cost': 'cheap'}                                 | cheap
      {%s, 'finalize': 'soon'}                              | converged
      {%s, 'min_movers': 5000}                              | min_movers
      {%s, 'start_at': '2027-01-11T16:00:00+01:00'}         | is not before cutoff
      {%s, 'date': '2027-01-13'}                            | Duplicate field
      {%s                                                   | malformed JSON
      {'date': '2027-01-12'}                                | cutoff: required
      {'date': '2027-02-30', 'cutoff': '2027-01-11T15:00Z'} | date: expected an ISO 8601 date
      {'date': '2027-01-12', 'cutoff': '2027-01-11T15:00'}  | with an offset
      {'date': '2027-01-12', 'cutoff': '2027-01-10T15:00Z'} | is not after
      {'date': '2027-01-12', 'cutoff': '2072-01-11T15:00Z'} | in the next
      null                                                  | JSON object
      ""                                                    | JSON object
      """)
  void refusesInvalidRun(String body, String expectedDetail) {
    assertProblem(
        replica.sendRequest("POST", "/v1/runs", body.formatted(REQUIRED)), 400, expectedDetail);
    assertThat(replica.listRunIds("")).isEmpty();
  }

  @Test
  void documentsEveryRouteAndField() {
    var schemas = replica.server.verifyOpenApi().getComponents().getSchemas();
    Map.ofEntries(
            Map.entry("Run", RunView.class),
            Map.entry("Tree", RunView.Tree.class),
            Map.entry("Round", RoundView.class),
            Map.entry("RunOptions", RunOptions.class),
            Map.entry("Schedule", DailySchedule.class),
            Map.entry("RunAgent", AgentView.class),
            Map.entry("Baseline", BaselineView.class),
            Map.entry("Warning", Warning.class),
            Map.entry("Version", VersionView.class),
            Map.entry("Savings", SavingsView.class),
            Map.entry("Replica", ReplicaView.class))
        .forEach(
            (name, type) -> {
              Schema<?> schema = schemas.get(name);
              assertThat(
                      Json.MAPPER
                          .getSerializationConfig()
                          .introspect(Json.MAPPER.constructType(type))
                          .findProperties())
                  .extracting(BeanPropertyDefinition::getName)
                  .as(name)
                  .hasSameElementsAs(schema.getProperties().keySet());
            });
  }

  @Test
  void exportsEveryMetricOfExampleAlerts() throws IOException {
    assertThat(replica.sendRequest("GET", "/metrics", "").body())
        .contains("treeplan_run_agents NaN");
    openRun(REQUIRED);
    String alerts = Files.readString(Path.of("../docs/prometheus-alerts.yml"));
    assertThat(replica.sendRequest("GET", "/metrics", "").body())
        .contains("treeplan_run_agents 200.0", "treeplan_run_final 0.0")
        .contains(
            Pattern.compile("treeplan_\\w+")
                .matcher(alerts)
                .results()
                .map(MatchResult::group)
                .map(name -> "# TYPE " + name + " ")
                .toList());
  }

  @Test
  void amendsAResultAndFreezesTheSlotsBeforeItsCutoff() {
    openRun(REQUIRED);
    replica.includeLookahead();
    replica.advanceClock("2027-01-12T17:00:00+01:00");
    String fields = "'date': '2027-01-12', 'cutoff': '2027-01-12T17:12:00+01:00'";

    assertThat(
            replica.sendRequest("POST", "/v1/runs", "{" + fields + ", 'lead_minutes': 400}").body())
        .contains("every slot of 2027-01-12 begins before");
    JsonNode amendment = openRun(fields);
    assertThat(replica.sendRequest("POST", "/v1/runs", "{" + fields + "}").statusCode())
        .isEqualTo(409);
    JsonNode fresh = openRun(fields + ", 'fresh': true");

    assertThat(amendment.get("amends").asText()).isEqualTo("2027-01-12-1");
    assertThat(amendment.get("frozen_slot_count").asInt()).isEqualTo(70);
    assertThat(fresh.hasNonNull("amends")).isFalse();
    assertThat(fresh.get("frozen_slot_count").asInt()).isZero();
  }

  @Test
  void anAmendmentDefaultsToTheBurdenWeightAndMinMoversOfItsBase() {
    openRun(REQUIRED + ", 'burden_weight': 0.25, 'min_movers': 5");
    String fields = "'date': '2027-01-12', 'cutoff': '2027-01-12T%s:12:00+01:00'";

    replica.advanceClock("2027-01-12T16:00:00+01:00");
    JsonNode inherited = openRun(fields.formatted(16));
    replica.advanceClock("2027-01-12T17:00:00+01:00");
    JsonNode overridden = openRun(fields.formatted(17) + ", 'burden_weight': 0");
    JsonNode fresh = openRun(fields.formatted(17) + ", 'fresh': true");

    assertThat(inherited.get("burden_weight").asDouble()).isEqualTo(0.25);
    assertThat(inherited.at("/settings/min_movers").asInt()).isEqualTo(5);
    assertThat(overridden.get("burden_weight").asDouble()).isZero();
    assertThat(fresh.get("burden_weight").asDouble()).isZero();
  }

  @Test
  void anAmendmentKeepsTheCostOfItsBaseUnlessItNamesAnother() {
    openRun(REQUIRED + ", 'lookahead_hours': 6, 'prices': " + Collections.nCopies(96, 0.25));
    String fields = "'date': '2027-01-12', 'cutoff': '2027-01-12T%s:12:00+01:00'";

    replica.advanceClock("2027-01-12T16:00:00+01:00");
    JsonNode capped =
        openRun(fields.formatted(16) + ", 'upper_limit_watts': " + Collections.nCopies(96, 9000));
    replica.advanceClock("2027-01-12T17:00:00+01:00");
    JsonNode overridden = openRun(fields.formatted(17) + ", 'cost': 'peak'");

    assertThat(capped.get("cost").asText()).isEqualTo("price");
    assertThat(overridden.get("cost").asText()).isEqualTo("peak");
  }

  private JsonNode openRun(String fields) {
    return replica.getJson(
        "/v1/runs/"
            + readSuccess(replica.sendRequest("POST", "/v1/runs", "{" + fields + "}"))
                .get("id")
                .asText());
  }
}
