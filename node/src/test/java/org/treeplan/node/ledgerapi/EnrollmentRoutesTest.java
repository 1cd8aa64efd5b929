package org.treeplan.node.ledgerapi;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.treeplan.node.http.TestServer.assertProblem;
import static org.treeplan.node.http.TestServer.readSuccess;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.time.OffsetDateTime;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.treeplan.node.enrollment.EnrollmentBodies;
import org.treeplan.node.enrollment.EnrollmentToken;
import org.treeplan.node.enrollment.RenewalSignature;
import org.treeplan.node.http.Json;
import org.treeplan.node.tls.Certificates;
import org.treeplan.node.tls.Pem;
import org.treeplan.protocol.member.AgentIdentity;

class EnrollmentRoutesTest {
  private static final String INVITATION =
      "{'agents': [{'agent_id': 'home', 'daily_watt_hours': 9000}]}";
  private static final byte[] AGENT_KEY = AgentIdentity.derivePublicKey(new byte[32]);

  @AutoClose private final TestReplica replica = new TestReplica();
  private final KeyPair firstKeys = Certificates.generateKeyPair();
  private final KeyPair secondKeys = Certificates.generateKeyPair();

  @Test
  void acceptsRetryButNotSecondDevice() {
    String secret = inviteHome();

    for (int attempt = 0; attempt < 2; attempt++) {
      assertThat(readSuccess(enrollDevice(secret, firstKeys, AGENT_KEY)).get("host_number").asInt())
          .isEqualTo(TestReplica.HOST_COUNT);
    }
    assertProblem(enrollDevice(secret, secondKeys, AGENT_KEY), 403, "already used");
    assertProblem(enrollDevice("unknown", firstKeys, AGENT_KEY), 403, "unknown");
  }

  @Test
  void refusesExpiredAndCancelledTokens() {
    String cancelled = inviteHome();
    readSuccess(replica.sendRequest("POST", "/v1/agents/home/revocation", ""));
    assertProblem(enrollDevice(cancelled, firstKeys, AGENT_KEY), 403, "cancelled");

    String expired = inviteHome();
    replica.advanceClock("2027-02-11T09:00:00+01:00");
    assertProblem(enrollDevice(expired, firstKeys, AGENT_KEY), 403, "expired");
  }

  @Test
  void keepsTokenAfterInvalidAgentKey() {
    String secret = inviteHome();

    assertProblem(enrollDevice(secret, firstKeys, new byte[32]), 400, "low-order");
    assertProblem(enrollDevice(secret, firstKeys, new byte[31]), 400, "31 bytes");
    readSuccess(enrollDevice(secret, firstKeys, AGENT_KEY));
  }

  @Test
  void renewsOnlyWithSignatureOfCurrentKey() throws GeneralSecurityException {
    readSuccess(enrollDevice(inviteHome(), firstKeys, AGENT_KEY));
    assertProblem(renewFirstKey(secondKeys, secondKeys), 403, "signature");

    // The second signer repeats an interrupted renewal that already replaced key.pem.
    for (KeyPair signer : List.of(firstKeys, secondKeys)) {
      String certificate =
          readSuccess(renewFirstKey(signer, secondKeys)).get("certificate").asText();
      assertThat(Pem.decodeCertificate(certificate).getPublicKey())
          .isEqualTo(secondKeys.getPublic());
    }
    assertProblem(renewFirstKey(firstKeys, Certificates.generateKeyPair()), 403, "revoked");
  }

  @Test
  void erasesARemovedHomeOnceNoRetainedRunListsIt() throws IOException {
    enrollAndRemoveHome();

    replica.advanceClock("2027-02-15T09:00:00+01:00");
    assertThat(replica.sendRequest("GET", "/v1/runs/2027-01-12-1/agents.csv", "").body())
        .contains("\nhome,");

    advanceClockPastRetention();
    assertThat(new String(replica.captureSnapshot(), StandardCharsets.ISO_8859_1))
        .contains("host-0-0", "feeder")
        .doesNotContain("home");
    replica.restartFromSnapshot();
    assertProblem(replica.sendRequest("DELETE", "/v1/agents/home", ""), 404, "home");
    readSuccess(enrollDevice(inviteHome(), secondKeys, AGENT_KEY));
  }

  @Test
  void erasesAHomeThatWasReplacedRemovedAndInvitedAgain() throws IOException {
    enrollAndRemoveHome();
    readSuccess(enrollDevice(inviteHome(), secondKeys, AGENT_KEY));
    readSuccess(replica.sendRequest("DELETE", "/v1/agents/home", ""));
    inviteHome();

    advanceClockPastRetention();

    assertThat(new String(replica.captureSnapshot(), StandardCharsets.ISO_8859_1))
        .contains("host-0-0", "feeder")
        .doesNotContain("home");
    for (String path :
        List.of("/v1/agents", "/v1/grid", "/v1/runs", "/v1/runs/2027-01-12-1/agents.csv")) {
      assertThat(replica.sendRequest("GET", path, "").body()).doesNotContain("\"home\"", "\nhome,");
    }
  }

  @Test
  void keepsTheGridNodeOfAnErasedHomeThatIsEnrolledAgain() {
    enrollAndRemoveHome();
    readSuccess(enrollDevice(inviteHome(), secondKeys, AGENT_KEY));

    advanceClockPastRetention();

    assertThat(replica.getJson("/v1/grid").at("/nodes/0/home_count").asInt()).isOne();
  }

  @Test
  void aChangeOfBilledEnergyKeepsTheAgentNumberAndTheTotalsOfDatesWithARun() throws IOException {
    JsonNode first = readSuccess(enrollDevice(inviteHome(), firstKeys, AGENT_KEY));
    completeRun("2027-01-12", "2027-01-11T10:00:00+01:00");
    JsonNode expected = replica.getJson("/v1/runs/2027-01-12-1/rounds/0").get("total_watts");
    long earlierWattHours = completeUnjoinedRun("2027-01-13", "2027-01-11T10:30:00+01:00");
    readSuccess(replica.sendRequest("DELETE", "/v1/agents/home", ""));
    replica.restartFromSnapshot();

    String secret = inviteHome(INVITATION.replace("9000", "33000"));
    JsonNode second = readSuccess(enrollDevice(secret, secondKeys, AGENT_KEY));
    replica.restartFromSnapshot();

    assertThat(second.get("agent_number")).isEqualTo(first.get("agent_number"));
    assertThat(second.get("host_number")).isEqualTo(first.get("host_number"));
    assertThat(replica.getJson("/v1/runs/2027-01-12-1/baseline").get("total_watts"))
        .isEqualTo(expected);
    assertThat(completeUnjoinedRun("2027-01-13", "2027-01-11T11:00:00+01:00"))
        .isEqualTo(earlierWattHours);
    assertThat(completeUnjoinedRun("2027-01-20", "2027-01-11T12:00:00+01:00"))
        .as("24 kWh more, plus the profile's margin of 5%")
        .isCloseTo(earlierWattHours + 25_200, within(24L));
  }

  /** Completes a run that nobody joins, and returns the energy of its total. */
  private long completeUnjoinedRun(String date, String cutoff) {
    String body = "{'date': '%s', 'cutoff': '%s'}".formatted(date, cutoff);
    String id = readSuccess(replica.sendRequest("POST", "/v1/runs", body)).get("id").asText();
    replica.advanceClock(cutoff);
    JsonNode watts = replica.getJson("/v1/runs/" + id + "/rounds/latest").get("total_watts");
    return watts.valueStream().mapToLong(JsonNode::asLong).sum() / 4;
  }

  /** The backups of a home's devices are bound to its agent number. */
  @Test
  void aRemovedHomeThatNoRunListsKeepsItsAgentNumberForHours() {
    JsonNode first = readSuccess(enrollDevice(inviteHome(), firstKeys, AGENT_KEY));
    readSuccess(replica.sendRequest("DELETE", "/v1/agents/home", ""));
    replica.advanceClock("2027-01-11T10:00:00+01:00");
    replica.advanceClock("2027-01-11T11:00:00+01:00");

    JsonNode second = readSuccess(enrollDevice(inviteHome(), secondKeys, AGENT_KEY));

    assertThat(second.get("agent_number")).isEqualTo(first.get("agent_number"));
  }

  @ParameterizedTest
  @CsvSource({"6, false, true", "8, false, false", "20, true, true", "40, true, false"})
  void aRemovedHomeThatNoRunListsStaysForAWeekOrWhileItIsInvited(
      int dayCount, boolean isInvited, boolean isRetained) throws IOException {
    replica.advanceClock("2027-01-11T10:00:00+01:00");
    JsonNode first = readSuccess(enrollDevice(inviteHome(), firstKeys, AGENT_KEY));
    readSuccess(replica.sendRequest("DELETE", "/v1/agents/home", ""));
    if (isInvited) {
      inviteHome();
    }
    replica.restartFromSnapshot();
    OffsetDateTime start = OffsetDateTime.parse("2027-01-11T10:00:00+01:00");
    for (int hourCount = 12; hourCount <= 24 * dayCount; hourCount += 12) {
      replica.advanceClock(start.plusHours(hourCount).toInstant().toString());
    }

    JsonNode second = readSuccess(enrollDevice(inviteHome(), secondKeys, AGENT_KEY));

    assertThat(second.get("agent_number").equals(first.get("agent_number"))).isEqualTo(isRetained);
  }

  @Test
  void aRemovedHomeWithAnotherSecretGetsANewAgentNumber() {
    JsonNode first = readSuccess(enrollDevice(inviteHome(), firstKeys, AGENT_KEY));
    readSuccess(replica.sendRequest("DELETE", "/v1/agents/home", ""));

    byte[] otherKey = AgentIdentity.derivePublicKey(new byte[] {1});
    JsonNode second = readSuccess(enrollDevice(inviteHome(), secondKeys, otherKey));

    assertThat(second.get("agent_number")).isNotEqualTo(first.get("agent_number"));
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 64})
  void aReplacementTokenProposesTheFloorOfTheOldDevice(int floor) {
    Map<String, Object> request =
        Map.of(
            "tls_public_key",
            firstKeys.getPublic().getEncoded(),
            "agent_public_key",
            AGENT_KEY,
            "min_movers",
            floor);
    readSuccess(
        replica.server.sendRequest("POST", "/v1/enrollments", inviteHome(), Json.format(request)));

    JsonNode issued = readSuccess(replica.sendRequest("POST", "/v1/agents/home/replacement", ""));

    assertThat(EnrollmentToken.parse(issued.get("token").asText()).proposedFloor()).hasValue(floor);
  }

  @Test
  void aHomeThatAnAmendmentAddsIsNoCarriedLoadInTheNextBaseline() {
    completeRun("2027-01-12", "2027-01-11T10:00:00+01:00");
    readSuccess(enrollDevice(inviteHome(), firstKeys, AGENT_KEY));
    completeRun("2027-01-12", "2027-01-11T11:00:00+01:00");
    completeRun("2027-01-13", "2027-01-11T12:00:00+01:00");
    JsonNode expected = replica.getJson("/v1/runs/2027-01-13-1/rounds/0").get("total_watts");

    assertThat(replica.getJson("/v1/runs/2027-01-13-1/baseline").get("total_watts"))
        .isEqualTo(expected);
    advanceClockPastRetention();
    completeRun("2027-02-19", "2027-02-18T10:00:00+01:00");
    assertThat(replica.getJson("/v1/runs/2027-01-13-1/baseline").get("total_watts"))
        .isEqualTo(expected);
  }

  private void completeRun(String date, String cutoff) {
    String id =
        readSuccess(
                replica.sendRequest(
                    "POST",
                    "/v1/runs",
                    "{'date': '%s', 'cutoff': '%s', 'prices': %s}"
                        .formatted(date, cutoff, Collections.nCopies(96, 1))))
            .get("id")
            .asText();
    if (replica.getRequest(id).findBase().isEmpty()) {
      replica.includeLookahead();
      replica.joinFirstAgent();
    }
    replica.advanceClock(cutoff);
  }

  /** The last three days pass hour by hour, because a single replica distrusts a clock step. */
  private void advanceClockPastRetention() {
    OffsetDateTime end = OffsetDateTime.parse("2027-02-18T09:00:00+01:00");
    for (int hourCount = 72; hourCount >= 0; hourCount--) {
      replica.advanceClock(end.minusHours(hourCount).toInstant().toString());
    }
  }

  /** Leaves a removed home that is in the grid and in the final run for 2027-01-12. */
  private void enrollAndRemoveHome() {
    readSuccess(enrollDevice(inviteHome(), firstKeys, AGENT_KEY));
    readSuccess(
        replica.sendRequest(
            "PUT",
            "/v1/grid",
            "{'nodes': [{'node_id': 'feeder', 'import_limit_watts': 1, 'export_limit_watts': 1, 'agent_ids': ['home']}]}"));
    readSuccess(
        replica.sendRequest(
            "POST", "/v1/runs", "{'date': '2027-01-12', 'cutoff': '2027-01-11T15:00:00+01:00'}"));
    replica.advanceClock("2027-01-11T15:00:00+01:00");
    readSuccess(replica.sendRequest("DELETE", "/v1/agents/home", ""));
  }

  @Test
  void refusesChangesByReadOnlyCredential() {
    for (String route :
        List.of(
            "POST /v1/invitations",
            "POST /v1/agents/host-0-0/replacement",
            "POST /v1/agents/host-0-0/revocation",
            "DELETE /v1/agents/host-0-0",
            "PUT /v1/credentials/new",
            "DELETE /v1/credentials/reader")) {
      String[] fields = route.split(" ", 2);
      assertProblem(
          replica.server.sendRequest(fields[0], fields[1], TestReplica.READER_TOKEN, "{}"),
          403,
          "read-only");
    }
  }

  @Test
  void namesInvalidFields() {
    assertProblem(
        replica.sendRequest("POST", "/v1/invitations", "{'agents': [{'agent_id': 'a'}]}"),
        400,
        "daily_watt_hours is missing");
    assertProblem(
        replica.sendRequest("POST", "/v1/invitations?valid_days=0", INVITATION),
        400,
        "valid_days is 0");
    assertProblem(
        replica.sendRequest("PUT", "/v1/credentials/a", "{}"), 400, "read_only is missing");
  }

  private String inviteHome() {
    return inviteHome(INVITATION);
  }

  private String inviteHome(String invitation) {
    return EnrollmentToken.parse(
            readSuccess(replica.sendRequest("POST", "/v1/invitations", invitation))
                .findValue("token")
                .asText())
        .secret();
  }

  private HttpResponse<String> enrollDevice(String secret, KeyPair tlsKeys, byte[] agentKey) {
    return replica.server.sendRequest(
        "POST",
        "/v1/enrollments",
        secret,
        Json.format(
            Map.of(
                "tls_public_key", tlsKeys.getPublic().getEncoded(), "agent_public_key", agentKey)));
  }

  private HttpResponse<String> renewFirstKey(KeyPair signer, KeyPair newKeys)
      throws GeneralSecurityException {
    byte[] newKey = newKeys.getPublic().getEncoded();
    var request =
        new EnrollmentBodies.RenewRequest(
            firstKeys.getPublic().getEncoded(),
            newKey,
            RenewalSignature.signKey(signer.getPrivate(), newKey));
    return replica.server.sendRequest("POST", "/v1/renewals", "", Json.format(request));
  }
}
