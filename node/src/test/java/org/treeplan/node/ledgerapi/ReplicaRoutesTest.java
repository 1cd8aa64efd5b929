package org.treeplan.node.ledgerapi;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.node.http.TestServer.assertProblem;
import static org.treeplan.node.http.TestServer.readSuccess;

import java.net.http.HttpResponse;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class ReplicaRoutesTest {
  private static final String PATH = "/v1/replicas";

  @AutoClose private final TestReplica replica = new TestReplica();

  @Test
  void repeatedAdditionKeepsItsNumberWhichIsNeverReused() {
    assertThat(readSuccess(addReplica("one")).get("number").asInt()).isEqualTo(1);
    assertThat(readSuccess(addReplica("one")).get("cluster").get("replicas")).hasSize(2);
    readSuccess(replica.sendRequest("DELETE", PATH + "/1", ""));
    assertThat(readSuccess(addReplica("one")).get("number").asInt()).isEqualTo(2);
  }

  @Test
  void removalNeedsAMajorityOfTheOthers() {
    assertProblem(replica.sendRequest("DELETE", PATH + "/0", ""), 409, "last replica");
    readSuccess(addReplica("one"));
    assertProblem(replica.sendRequest("DELETE", PATH + "/0", ""), 409, "only 0 of the other 1");
    assertProblem(replica.sendRequest("DELETE", PATH + "/7", ""), 404, "replica 7 does not exist");
  }

  @Test
  void invalidAndUnauthorizedRequestsAreRefused() {
    assertProblem(
        replica.sendRequest("POST", PATH, "{'api_address': 'a:1'}"), 400, "transport_address");
    assertProblem(addReplica("[::2]"), 400, "IPv6");
    assertProblem(addReplica("a_b"), 400, "DNS name");
    assertProblem(
        replica.sendRequest(
            "POST",
            PATH,
            "{'api_address': '127.0.0.1:1', 'transport_address': 'a:2', 'raft_address': 'a:3'}"),
        409,
        "already belongs");
    assertProblem(
        replica.server.sendRequest("DELETE", PATH + "/0", TestReplica.READER_TOKEN, ""),
        403,
        "read-only");
  }

  private HttpResponse<String> addReplica(String host) {
    return replica.sendRequest(
        "POST",
        PATH,
        "{'api_address': '%1$s:1', 'transport_address': '%1$s:2', 'raft_address': '%1$s:3'}"
            .formatted(host));
  }
}
