package org.treeplan.testkit.enrollment;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.ZoneOffset;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.treeplan.cli.client.ApiClient;
import org.treeplan.node.config.Endpoint;
import org.treeplan.node.raft.BootstrapMarker;
import org.treeplan.node.storage.DurableFiles;

/** Starts a process whose files are from before a change of the replicas. */
@Timeout(300)
class ChangedReplicasIT {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  private TestDeployment deployment;

  @BeforeEach
  void createDeployment() throws IOException {
    deployment = new TestDeployment(directory);
  }

  @AfterEach
  void stopProcesses() throws IOException {
    deployment.close();
  }

  /** The ledger lists addresses only after a change; until then, the replicas' files have them. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void gatewayFindsALeaderWhoseAddressItLacks(boolean addsReplica) throws Exception {
    ApiClient ledger = deployment.startLedger();
    Endpoint address = Endpoint.parse(deployment.allocateAddress());
    deployment.runAsOperator(
        "enroll gateway add north --address " + address + " --output ~/north/config");
    if (addsReplica) {
      addReplica(3);
    }
    Path file = directory.resolve("north/config/gateway.json");
    for (JsonNode replica : ledger.getJson("/v1/replicas").get("replicas")) {
      if (replica.get("state").asText().equals("leader")) {
        Files.writeString(
            file,
            Files.readString(file)
                .replace(replica.get("transport_address").asText(), deployment.allocateAddress()));
      }
    }
    deployment.startProcess("gateway", "north");

    ApiClient gateway =
        deployment.createClient(Endpoint.createLoopback(address.port() + 1), "none");
    deployment.waitUntil(() -> gateway.getJson("/health").path("status").asText().equals("ok"));
  }

  @Test
  void formerOnlyReplicaReturnsFromASecondLedgerWithoutAnExit() throws Exception {
    ApiClient first = deployment.startSingleReplica(ZoneOffset.UTC);
    addReplica(1);
    deployment.startProcess("ledger", "ledger-1");
    deployment.waitUntil(() -> first.getJson("/v1/replicas").at("/replicas/1/voter").asBoolean());
    deployment.runAsOperator("enroll credential create monitor --output ~/monitor");
    deployment.killProcess("ledger-0");
    deployment.killProcess("ledger-1");
    DurableFiles.deleteRecursively(directory.resolve("ledger-0/data"));
    BootstrapMarker.create(directory.resolve("ledger-0/config"));
    deployment.startProcess("ledger", "ledger-0");
    deployment.waitUntil(() -> !first.getJson("/v1/credentials").toString().contains("monitor"));

    deployment.startProcess("ledger", "ledger-1");

    deployment.waitUntil(() -> first.getJson("/v1/credentials").toString().contains("monitor"));
    assertThat(directory.resolve("ledger-0/data/superseded")).isNotEmptyDirectory();
  }

  private void addReplica(int number) throws IOException {
    deployment.runAsOperator(
        "replica add --address %s --from ~/ledger-0/config --output ~/ledger-%d/config"
            .formatted(deployment.allocateAddress(), number));
  }
}
