package org.treeplan.testkit.enrollment;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.treeplan.cli.client.ApiClient;
import org.treeplan.node.config.ClientConfig;
import org.treeplan.node.config.Endpoint;
import org.treeplan.node.config.GatewayConfig;
import org.treeplan.node.storage.DurableFiles;

/** Every replica moves to a new address, and no file is edited. */
@Timeout(600)
class ReplicaDiscoveryIT {
  private static final int REPLICA_COUNT = 3;

  @TempDir Path root;

  @Test
  void homesAGatewayAndTheOperatorFollowTheReplicas() throws Exception {
    try (var deployment = new TestDeployment(root)) {
      ApiClient ledger = deployment.startLedger();
      deployment.runAsOperator(
          "enroll gateway add north --output ~/north/config --address "
              + deployment.allocateAddress());
      deployment.startProcess("gateway", "north");
      startNewHome(deployment, "online");
      startNewHome(deployment, "absent");
      deployment.waitUntil(() -> root.resolve("absent/data/gateways.json").toFile().length() > 0);
      deployment.killProcess("absent");

      List<Endpoint> addresses = new ArrayList<>();
      for (int old = 0; old < REPLICA_COUNT; old++) {
        addresses.add(moveReplica(deployment, ledger, old));
      }
      assertThat(ClientConfig.read(root.resolve("operator")).replicas()).isEqualTo(addresses);
      assertThat(ledger.getJson("/v1/agents").get("agents")).hasSize(2);

      deployment.restartProcess("gateway", "north");
      ApiClient gateway =
          deployment.createClient(
              GatewayConfig.read(root.resolve("north/config")).apiAddress(), "");
      deployment.waitUntil(() -> gateway.getJson("/health").isObject());
      deployment.startProcess("host", "absent");
      deployment.waitUntil(() -> root.resolve("absent/config/replicas.json").toFile().exists());

      deployment.killProcess("north");
      deployment.killProcess("online");
      DurableFiles.deleteRecursively(root.resolve("online/data"));
      deployment.runCommand(0, "enroll renew --config ~/online/config");
      deployment.startProcess("host", "online");
      deployment.restartProcess("host", "absent");
      waitUntilConnected(deployment, "online");
      waitUntilConnected(deployment, "absent");
      startNewHome(deployment, "new");
    }
  }

  private Endpoint moveReplica(TestDeployment deployment, ApiClient ledger, int old)
      throws Exception {
    String address = deployment.allocateAddress();
    int added = old + REPLICA_COUNT;
    deployment.runAsOperator(
        "replica add --from ~/ledger-0/config --output ~/ledger-%s/config --address %s"
            .formatted(added, address));
    deployment.startProcess("ledger", "ledger-" + added);
    deployment.waitUntil(
        () ->
            ledger.getJson("/v1/replicas").at("/replicas/" + REPLICA_COUNT + "/voter").asBoolean());
    deployment.runAsOperator("replica remove " + old);
    deployment.killProcess("ledger-" + old);
    return Endpoint.parse(address);
  }

  private static void startNewHome(TestDeployment deployment, String name) throws Exception {
    String invitation = deployment.runAsOperator("enroll invite " + name + " --daily-kwh 9");
    deployment.joinHome(name, invitation.lines().findFirst().orElseThrow(), "");
    deployment.startProcess("host", name);
    waitUntilConnected(deployment, name);
  }

  private static void waitUntilConnected(TestDeployment deployment, String name)
      throws IOException, InterruptedException {
    ApiClient host = deployment.createHostClient(name);
    deployment.waitUntil(() -> host.getJson("/v1/status").path("connected").asBoolean());
  }
}
