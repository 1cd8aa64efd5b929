package org.treeplan.node.ledgerapi;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.node.http.TestServer.assertProblem;
import static org.treeplan.node.http.TestServer.readSuccess;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.treeplan.node.tls.Certificates;
import org.treeplan.protocol.crypto.Keys;
import org.treeplan.protocol.ledger.LedgerFormat;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.registry.AgentTable;
import org.treeplan.protocol.registry.Fingerprints;
import org.treeplan.protocol.registry.RegistryCommand;

/** Repeats each route that changes the ledger. A request is written as "METHOD PATH BODY". */
class RepeatedWriteTest {
  private static final String RUN =
      "POST /v1/runs {'date': '2027-01-12', 'cutoff': '2027-01-11T15:00:00+01:00'}";
  private static final String SCHEDULE =
      "PUT /v1/schedule {'open_at': '12:00', 'start_at': '14:30', 'cutoff': '15:00'}";
  private static final String INPUTS = "PATCH /v1/inputs/2027-01-13 {'cost': 'variance'}";
  private static final String GRID =
      "PUT /v1/grid {'nodes': [{'node_id': 'feeder', 'import_limit_watts': 500, 'export_limit_watts': 1, 'agent_ids': ['host-0-0']}]}";
  private static final String CREDENTIAL =
      "PUT /v1/credentials/second {'read_only': false, 'token_sha256': '%s'}";
  private static final String INVITATION =
      "POST /v1/invitations {'agents': [{'agent_id': 'home', 'daily_watt_hours': 9000}]}";

  @AutoClose private final TestReplica replica = new TestReplica();

  /** Lists every route. Most are followed by a request that a late attempt would undo. */
  private static List<String> listRequests() {
    return List.of(
        RUN,
        SCHEDULE,
        "DELETE /v1/schedule ",
        SCHEDULE.replace("14:30", "14:00"),
        INPUTS,
        "DELETE /v1/inputs/2027-01-13 ",
        INPUTS.replace("variance", "peak"),
        GRID,
        "DELETE /v1/grid ",
        GRID.replace("500", "300"),
        CREDENTIAL.formatted(Fingerprints.hashToken("a")),
        "DELETE /v1/credentials/second ",
        CREDENTIAL.formatted(Fingerprints.hashToken("b")),
        createGatewayRequest(),
        "DELETE /v1/gateways/edge ",
        createGatewayRequest(),
        INVITATION,
        "POST /v1/agents/home/revocation ",
        "POST /v1/agents/host-1-0/replacement ",
        "POST /v1/agents/host-2-0/revocation ",
        "DELETE /v1/agents/host-3-0 ");
  }

  @Test
  void givesTheSameResponseAfterALostOne() {
    for (String request : listRequests()) {
      JsonNode first = readResponse(request, false);
      assertThat(readResponse(request, false)).as(request).isEqualTo(first);
      assertThat(readResponse(request, true)).as(request).isEqualTo(first);
    }
  }

  @Test
  void ignoresDelayedAttemptsAfterARestart() throws IOException {
    List<String> requests = listRequests();
    requests.forEach(request -> readSuccess(sendRequest(request, true)));
    replica.restartFromSnapshot();
    byte[] expected = replica.captureSnapshot();

    for (String request : requests) {
      sendRequest(request, false);
      assertThat(replica.captureSnapshot()).as(request).isEqualTo(expected);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void keepsAHomeThatEnrollsAfterTheRetryOfItsRemoval(boolean wasEnrolled) {
    if (wasEnrolled) {
      enrollHome("first-key");
    }
    assertThat(sendRequest("DELETE /v1/agents/home ", true).statusCode())
        .isEqualTo(wasEnrolled ? 200 : 404);
    enrollHome("second-key");

    sendRequest("DELETE /v1/agents/home ", false);

    assertThat(listEnrolledHomes()).hasSize(1);
  }

  @Test
  void appliesARequestWhoseOnlyAttemptWasRefused() {
    assertProblem(sendRequest("DELETE /v1/agents/home ", false), 404, "not enrolled");
    enrollHome("first-key");

    readSuccess(sendRequest("DELETE /v1/agents/home ", false));

    assertThat(listEnrolledHomes()).isEmpty();
  }

  @Test
  void opensARunAgainThatARestoreAbandoned() {
    readSuccess(sendRequest(RUN, false));
    replica.append(LedgerFormat.encodeCommand(new Command.MarkRestored(1))).join();

    assertThat(readSuccess(sendRequest(RUN, false)).get("id").asText()).isEqualTo("2027-01-12-2");
  }

  @Test
  void repeatsTheRevocationOfTheCallersToken() {
    readSuccess(sendRequest(CREDENTIAL.formatted(Fingerprints.hashToken("a")), false));

    readSuccess(sendRequest("DELETE /v1/credentials/operator ", false));
    readSuccess(sendRequest("DELETE /v1/credentials/operator ", true));
    assertProblem(sendRequest("DELETE /v1/credentials/reader ", true), 401, "revoked");
  }

  @Test
  void refusesAChangeWhoseTokenIsRevokedBeforeItsEntry() {
    readSuccess(sendRequest(CREDENTIAL.formatted(Fingerprints.hashToken("a")), false));
    replica.beforeNextAppend.set(
        () ->
            replica.administerRegistry(
                new RegistryCommand.RevokeCredential(
                    Fingerprints.hashToken(TestReplica.OPERATOR_TOKEN))));

    assertProblem(sendRequest(SCHEDULE, false), 403, "revoked");
    assertThat(replica.getJson("/v1/schedule").hasNonNull("schedule")).isFalse();
  }

  @Test
  void revokesAKeyThatIsRenewedBeforeTheEntry() {
    enrollHome("first-key");
    replica.beforeNextAppend.set(() -> renewBeforeEachAppend("first-key"));

    readSuccess(sendRequest("POST /v1/agents/home/revocation ", false));

    assertThat(listEnrolledHomes().findValuesAsText("revoked")).containsExactly("true");
  }

  @Test
  void removesAHomeWhoseDeviceIsReplacedBeforeTheEntry() {
    enrollHome("first-key");
    replica.beforeNextAppend.set(
        () -> {
          replica.administerRegistry(
              new RegistryCommand.RemoveAgent(
                  TestReplica.HOST_COUNT * TestReplica.AGENTS_PER_HOST));
          enrollHome("second-key");
        });

    readSuccess(sendRequest("DELETE /v1/agents/home ", false));

    assertThat(listEnrolledHomes()).isEmpty();
  }

  /** Omits a gateway's certificate, which each attempt signs with a new serial number. */
  private JsonNode readResponse(String request, boolean isRetry) {
    return ((ObjectNode) readSuccess(sendRequest(request, isRetry))).without("certificate");
  }

  private void renewBeforeEachAppend(String key) {
    replica.administerRegistry(new RegistryCommand.RotateKey(key, key + "+"));
    replica.beforeNextAppend.set(() -> renewBeforeEachAppend(key + "+"));
  }

  private JsonNode listEnrolledHomes() {
    return replica
        .getJson("/v1/agents?from=" + TestReplica.HOST_COUNT * TestReplica.AGENTS_PER_HOST)
        .get("agents");
  }

  private void enrollHome(String key) {
    var agents = AgentTable.of(List.of(new AgentTable.Row("home", new byte[Keys.KEY_BYTES], 9000)));
    replica.administerRegistry(new RegistryCommand.AddHost("home", Optional.empty(), key, agents));
  }

  private static String createGatewayRequest() {
    return "PUT /v1/gateways/edge {'address': '127.0.0.1:2', 'tls_public_key': '%s'}"
        .formatted(
            Base64.getEncoder()
                .encodeToString(Certificates.generateKeyPair().getPublic().getEncoded()));
  }

  private HttpResponse<String> sendRequest(String request, boolean isRetry) {
    String[] fields = request.split(" ", 3);
    return replica.server.sendRequest(
        replica
            .server
            .createRequest(fields[1])
            .header("Authorization", "Bearer " + TestReplica.OPERATOR_TOKEN)
            .header("Idempotency-Key", "key")
            .header("Idempotency-Retry", Boolean.toString(isRetry))
            .method(fields[0], HttpRequest.BodyPublishers.ofString(fields[2].replace('\'', '"'))));
  }
}
