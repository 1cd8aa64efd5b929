package org.treeplan.testkit.enrollment;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.treeplan.cli.client.ApiClient;
import org.treeplan.node.config.Endpoint;
import org.treeplan.node.config.GatewayConfig;
import org.treeplan.node.config.LedgerConfig;
import org.treeplan.node.storage.DurableFiles;
import org.treeplan.node.tls.Credentials;

/** Moves a replica with an empty disk by editing the files, as earlier releases have documented. */
@Timeout(600)
class MovedReplicaIT {
  private static final int REPLICA_COUNT = 3;
  private static final String MOVED = "ledger-2";
  private static final String NEW_HOST = "127.0.0.9";

  @TempDir Path root;

  @Test
  void aGatewayReachesTheMovedReplicaWhenItLeads() throws Exception {
    try (var deployment = new TestDeployment(root)) {
      ApiClient ledger = deployment.startLedger();
      deployment.runAsOperator(
          "enroll gateway add north --output ~/north/config --address "
              + deployment.allocateAddress());
      waitForReplicas(deployment, ledger);

      deployment.killProcess(MOVED);
      DurableFiles.deleteRecursively(root.resolve(MOVED + "/data"));
      Files.delete(root.resolve(MOVED + ".log"));
      int port = getApiAddress(2).port();
      replaceHost("north/config/gateway.json", port);
      for (int index = 0; index < REPLICA_COUNT; index++) {
        replaceHost("ledger-" + index + "/config/ledger.json", port);
      }
      deployment.runCommand(0, "enroll renew --config ~/" + MOVED + "/config");
      deployment.startProcess("ledger", MOVED);
      deployment.waitUntil(
          () -> Files.readString(root.resolve(MOVED + ".log")).contains(" recovery in"));
      for (int index = 0; index < 2; index++) {
        deployment.restartProcess("ledger", "ledger-" + index);
        waitUntilHealthy(deployment, ledger.withServer(getApiAddress(index), ""));
      }
      for (int leader = waitForReplicas(deployment, ledger);
          leader != 2;
          leader = waitForReplicas(deployment, ledger)) {
        deployment.restartProcess("ledger", "ledger-" + leader);
      }
      deployment.startProcess("gateway", "north");

      waitUntilHealthy(
          deployment,
          deployment.createClient(
              GatewayConfig.read(root.resolve("north/config")).apiAddress(), ""));
      assertThat(waitForReplicas(deployment, ledger)).as("the leader").isEqualTo(2);
      assertThat(
              Credentials.read(root.resolve(MOVED + "/config"))
                  .certificate()
                  .getSubjectAlternativeNames())
          .anyMatch(name -> name.contains(NEW_HOST));
    }
  }

  private void replaceHost(String fileName, int firstPort) throws IOException {
    String text = Files.readString(root.resolve(fileName));
    for (int port = firstPort; port < firstPort + 3; port++) {
      text = text.replace("127.0.0.1:" + port + "\"", NEW_HOST + ":" + port + "\"");
    }
    Files.writeString(root.resolve(fileName), text);
  }

  private Endpoint getApiAddress(int index) throws IOException {
    return LedgerConfig.read(root.resolve("ledger-" + index + "/config")).getReplica().apiAddress();
  }

  /** Returns the index of the leader, once every replica is healthy. */
  private int waitForReplicas(TestDeployment deployment, ApiClient ledger) throws Exception {
    for (int index = 0; index < REPLICA_COUNT; index++) {
      waitUntilHealthy(deployment, ledger.withServer(getApiAddress(index), ""));
    }
    int[] leader = {-1};
    deployment.waitUntil(
        () -> {
          List<String> states =
              ledger.getJson("/v1/replicas").get("replicas").findValuesAsText("state");
          leader[0] = states.indexOf("leader");
          return leader[0] >= 0;
        });
    return leader[0];
  }

  private static void waitUntilHealthy(TestDeployment deployment, ApiClient client)
      throws InterruptedException {
    deployment.waitUntil(() -> client.getJson("/health").path("status").asText().equals("ok"));
  }
}
